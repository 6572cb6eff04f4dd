//! Numbers the ranges of ids so that any run of partitions is a fair share of edges *and* of vertices.
//!
//! Workers are assigned runs of partitions, and each range costs the same, edges and vertices together.
//! But a stretch of dangling pages costs it all in vertices, and its worker would have few edges and much
//! state. So unlike ranges are shuffled together like packs of cards, each kind staying in id order.
//!
//! For a job in which a front moves through the graph, like ranges are *interleaved* instead: each run is half from
//! the lower ids and half from the upper, so that the front keeps more workers busy.

use std::collections::BTreeMap;

/// No worker is assigned fewer at the start, unless over 256 share a graph that is too small to strain them.
const RUN: usize = 16;

/// Returns the ranges, whose `edges` and `vertices` are in id order, in the order of their partitions' numbers.
pub fn order(edges: &[u64], vertices: &[u64], is_interleaved: bool) -> Vec<usize> {
    // Neighbouring ranges share edges, so they are parted only if that is needed.
    if unevenness(edges) <= 1.1 && unevenness(vertices) <= 1.3 {
        return even_order(edges.len(), is_interleaved);
    }
    let mut order: Vec<usize> = (0..edges.len()).collect();
    let most = edges.iter().copied().max().unwrap_or(0).max(1);
    let mut kinds: BTreeMap<u64, Vec<usize>> = BTreeMap::new();
    order.iter().for_each(|&range| kinds.entry(edges[range] * 4 / most).or_default().push(range));
    let mut places = vec![0.0; edges.len()];
    for ranges in kinds.values() {
        (0..)
            .zip(ranges)
            .for_each(|(nth, &range)| places[range] = (f64::from(nth) + 0.5) / ranges.len() as f64);
    }
    order.sort_by(|&a, &b| f64::total_cmp(&places[a], &places[b]));
    order
}

/// Returns what `order` does for so many `ranges` that are alike.
pub fn even_order(ranges: usize, is_interleaved: bool) -> Vec<usize> {
    let mut order = Vec::from_iter(0..ranges);
    order.sort_by_key(|&range| if is_interleaved { range * 2 % ranges } else { range });
    order
}

/// The fullest run over the mean one.
fn unevenness(counts: &[u64]) -> f64 {
    let fullest = counts.chunks_exact(RUN).map(|run| run.iter().sum::<u64>()).max().unwrap_or(0);
    fullest as f64 * counts.len() as f64 / (RUN as f64 * counts.iter().sum::<u64>().max(1) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn like_ranges_stay_in_id_order() {
        assert!(order(&[100, 104].repeat(32), &[9, 8].repeat(32), false).into_iter().eq(0..64));
    }

    #[test]
    fn an_interleaved_run_has_two_stretches_far_apart() {
        assert_eq!(order(&[100; 32], &[9; 32], true)[..6], [0, 16, 1, 17, 2, 18]);
    }

    #[test]
    fn a_stretch_of_dangling_pages_is_shared_by_all() {
        let (edges, vertices) = ([vec![80; 90], vec![0; 38]].concat(), [vec![5; 90], vec![25; 38]].concat());
        let order = order(&edges, &vertices, false);
        for counts in [edges, vertices] {
            assert!(unevenness(&order.iter().map(|&range| counts[range]).collect::<Vec<_>>()) < 1.1);
        }
        assert!(order.iter().filter(|&&range| range < 90).is_sorted());
    }
}
