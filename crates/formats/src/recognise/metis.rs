//! Telling a METIS graph from a list of edges.
//!
//! A METIS file has no mark. It is a line `N M [FORMAT [WEIGHTS]]` and then the neighbours of each vertex from
//! 1 to N on a line of their own. But it lists every edge at both ends, and the lines of a list of edges do not
//! refer to each other's positions in that way.

use std::collections::BTreeSet;

use crate::text::declared::{whole_number, words};

/// The start of a longer file must show this many edges from both ends before chance is ruled out.
const CONVINCING_EDGES: usize = 4;

/// `top` is the start of a file, and `is_whole` says that nothing follows it. The smallest METIS graphs are
/// also plausible lists of edges, so they count only if the file `is_named` like one.
pub(super) fn is_metis(top: &[u8], is_whole: bool, is_named: bool) -> bool {
    let edges = edges_listed_at_both_ends(top, is_whole);
    edges.is_some_and(|edges| edges >= if is_named && is_whole { 1 } else { CONVINCING_EDGES })
}

/// Whether the start of a longer file keeps to the format, but shows too few edges from both ends. That is usual for
/// a large METIS graph, while a list of edges soon has an id above its first.
pub(super) fn is_in_doubt(top: &[u8]) -> bool {
    edges_listed_at_both_ends(top, false).is_some_and(|edges| edges < CONVINCING_EDGES)
}

/// Returns `None` if anything in `top` breaks the format's rules.
fn edges_listed_at_both_ends(top: &[u8], is_whole: bool) -> Option<usize> {
    let text = if is_whole { top } else { &top[..memchr::memrchr(b'\n', top)?] };
    let lines = text.split_inclusive(|&byte| byte == b'\n').filter(|line| !line.starts_with(b"%"));
    let mut lines = lines.map(|line| words(line).map(whole_number).collect::<Option<Vec<u64>>>());
    let (vertices, edges, format, vertex_weights) = match lines.next()??[..] {
        [vertices, edges] => (vertices, edges, 0, 1),
        [vertices, edges, format] => (vertices, edges, format, 1),
        [vertices, edges, format, vertex_weights] => (vertices, edges, format, vertex_weights),
        _ => return None,
    };
    // Each vertex has a line, so a number such as a hash is no count of them.
    if ![0, 1, 10, 11, 100, 101, 110, 111].contains(&format) || vertices > u32::MAX.into() {
        return None;
    }
    // The format's three digits say whether there are vertex sizes, vertex weights and edge weights.
    let leading = (format / 100).checked_add(format / 10 % 10 * vertex_weights)? as usize;
    let (last, mut in_sight) = (lines.clone().count() as u64, BTreeSet::new());
    for (vertex, numbers) in (1..).zip(lines) {
        for &neighbour in numbers?.iter().skip(leading).step_by(1 + format as usize % 10) {
            let most = if is_whole { vertices.min(last) } else { vertices };
            if neighbour == vertex || !(1..=most).contains(&neighbour) || vertex > vertices {
                return None;
            }
            in_sight.extend((neighbour <= last).then_some((vertex as u32, neighbour as u32)));
        }
    }
    let is_symmetric = in_sight.iter().all(|&(vertex, neighbour)| in_sight.contains(&(neighbour, vertex)));
    (is_symmetric && (!is_whole || in_sight.len() as u64 / 2 == edges)).then_some(in_sight.len() / 2)
}
