//! Strong components, by the textbook's serial algorithm. It returns one value for each vertex, by index.

use crate::Error;
use crate::adjacency::{Adjacency, Direction};
use crate::graph::Graph;

/// Returns the smallest id in each vertex's strong component, by Kosaraju's two searches.
pub(crate) fn scc(graph: &Graph) -> Result<Vec<u64>, Error> {
    let finished = finishing_order(&Adjacency::read(graph, Direction::Out)?, graph.vertices.len());
    let (sources, ids) = (Adjacency::read(graph, Direction::In)?, Vec::from_iter(graph.vertices.ids()));
    let (mut labels, mut is_seen) = (vec![0; ids.len()], vec![false; ids.len()]);
    let mut is_new = |vertex: &usize| !std::mem::replace(&mut is_seen[*vertex], true);
    for start in finished.into_iter().rev() {
        let (mut component, mut next) = (Vec::from_iter(Some(start).filter(&mut is_new)), 0);
        while let Some(&vertex) = component.get(next) {
            component.extend(sources.of(vertex).filter(&mut is_new));
            next += 1;
        }
        if let Some(&least) = component.iter().min() {
            component.into_iter().for_each(|vertex| labels[vertex] = ids[least]);
        }
    }
    Ok(labels)
}

/// Returns the vertices in the order in which a depth-first search leaves them.
fn finishing_order(targets: &Adjacency, vertices: usize) -> Vec<usize> {
    let (mut finished, mut is_seen) = (Vec::new(), vec![false; vertices]);
    let mut enter = |vertex: usize| {
        (!std::mem::replace(&mut is_seen[vertex], true)).then(|| (vertex, targets.of(vertex)))
    };
    for start in 0..vertices {
        let mut path = Vec::from_iter(enter(start));
        while let Some((vertex, unseen)) = path.last_mut() {
            match unseen.find_map(&mut enter) {
                Some(deeper) => path.push(deeper),
                None => {
                    finished.push(*vertex);
                    path.pop();
                }
            }
        }
    }
    finished
}
