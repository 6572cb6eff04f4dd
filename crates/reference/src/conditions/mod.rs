//! Whether an output is the shortest distances, decided without computing them.
//!
//! An edge is *tight* if its source's distance plus its weight, rounded, is its target's finite distance.
//!
//! 1. Every vertex appears once, and each source is at 0.
//! 2. No edge improves a distance. Rounded addition is monotone, so no distance is then above the true one.
//! 3. Tight edges lead from a source to every vertex with a finite distance, so none is below it. If
//!    there are predecessors, only the edges that they name count.
//!
//! For the third, a tight edge from a nearer vertex is enough, by induction on the distance. A tight edge
//! between equal distances is *level*, and a cycle of those could vouch for itself. So a vertex that has
//! no other must be traced along level edges to one that has, or to a source. Such vertices are all *founded*.

mod claims;
mod level;

use std::sync::OnceLock;

use lockstep_protocol::InputSpec;

use self::claims::Claims;
use crate::graph::{Edge, Graph};
use crate::marks::Marks;
use crate::output::Parts;
use crate::program::Program;
use crate::{Error, Verified};

/// What may be spent on following level edges.
#[derive(Clone, Copy)]
pub(crate) struct Effort {
    /// In one batch, of which each thread holds at most one, at 16 bytes an edge.
    pub held_edges: usize,
    pub passes: u32,
}

impl Effort {
    pub const USUAL: Effort = Effort { held_edges: 1 << 24, passes: 100 };
}

pub(crate) fn check(
    program: &Program,
    input: &InputSpec,
    parts: &Parts,
    effort: Effort,
) -> Result<Verified, Error> {
    let Program::Sssp { sources, .. } = program else {
        return Err(Error::BadProgram(
            "only sssp that writes every vertex once can be checked by conditions".into(),
        ));
    };
    let graph = Graph::read(input, program.weights())?;
    let sources = graph.all_sources(sources, input)?;
    let claims = Claims::read(program, &graph.vertices, parts)?;
    let vertices = graph.vertices.len() as u64;

    let founded = Marks::new(vertices);
    found_roots(&claims, &sources, &founded)?;
    check_edges(&graph, &claims, &founded)?;
    let mut left = vertices - founded.count();
    for _ in 0..effort.passes {
        if left == 0 {
            break;
        }
        level::follow(&graph, &claims, &founded, effort.held_edges)?;
        let left_before = std::mem::replace(&mut left, vertices - founded.count());
        if left == left_before {
            return Err(unfounded(&claims, &founded));
        }
    }
    if left > 0 {
        return Err(Error::Undecided { passes: effort.passes, vertices: left });
    }
    Ok(Verified { vertices, edges: graph.edges, worst_relative_error: 0.0 })
}

/// The sources and the vertices at infinity, which need no edge and must name none.
fn found_roots(claims: &Claims, sources: &[usize], founded: &Marks) -> Result<(), Error> {
    if let Some(&source) = sources.iter().find(|&&source| claims.distance(source) != 0.0) {
        return Err(Error::Wrong(format!("{} is a source, and so should be at 0", claims.describe(source))));
    }
    let unreached = (0..claims.len()).filter(|&vertex| claims.distance(vertex) == f64::INFINITY);
    for root in unreached.chain(sources.iter().copied()) {
        if claims.predecessor(root).is_some_and(|predecessor| predecessor != root) {
            return Err(Error::Wrong(format!("{} should be its own predecessor", claims.describe(root))));
        }
        founded.insert(root as u64);
    }
    Ok(())
}

/// Checks that no edge improves a distance, and founds the targets of tight edges from nearer vertices.
fn check_edges(graph: &Graph, claims: &Claims, founded: &Marks) -> Result<(), Error> {
    let shortcut = OnceLock::new();
    graph.scan(|edges| {
        for edge in edges {
            let (from, to) = (claims.distance(edge.source), claims.distance(edge.target));
            if from + edge.weight < to {
                shortcut.get_or_init(|| *edge);
            } else if from < to && claims.rests_on(edge) {
                founded.insert(edge.target as u64);
            }
        }
    })?;
    shortcut.into_inner().map_or(Ok(()), |Edge { source, target, weight }| {
        let (source, target) = (claims.describe(source), claims.describe(target));
        Err(Error::Wrong(format!("an edge of weight {weight:?} from {source} improves {target}")))
    })
}

fn unfounded(claims: &Claims, founded: &Marks) -> Error {
    let vertex = founded.missing().next().expect("some are left") as usize;
    let edges =
        if claims.predecessor(vertex).is_some() { "tight edges from predecessors" } else { "tight edges" };
    Error::Wrong(format!("no path of {edges} leads from a source to {}", claims.describe(vertex)))
}
