//! Checks `sssp` and `bfs` with a table of pairs, by a whole search from each source.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::ops::ControlFlow;

use lockstep_formats::{Listing, Part, Values};
use lockstep_protocol::InputSpec;
use rayon::prelude::*;

use crate::Error;
use crate::adjacency::Adjacency;
use crate::algorithms::dijkstra;
use crate::graph::Graph;
use crate::program::Search;
use crate::search_rows::{Row, routes};

pub(crate) fn answer(
    search: &Search,
    input: &InputSpec,
    graph: &Graph,
    edges: &Adjacency,
) -> Result<Vec<Row>, Error> {
    let limit = search.max_distance.unwrap_or(f64::INFINITY);
    let rows_from = |(source, targets): (usize, BTreeSet<usize>)| {
        let distances = dijkstra(edges, graph.vertices.len(), &[source], limit);
        let tree = search.has_paths.then(|| routes(edges, &distances, &[source], false));
        let row = |vertex: usize| {
            let before = |&it: &usize| Some(tree.as_ref()?[it]?.1).filter(|_| it != source);
            let last = Some(vertex).filter(|_| search.has_paths && distances[vertex].is_finite());
            let mut path = Vec::from_iter(successors(last, before));
            path.reverse();
            Row {
                vertex,
                source: Some(source),
                distance_bits: distances[vertex].to_bits(),
                predecessor: None,
                path,
            }
        };
        let is_written =
            |&vertex: &usize| search.max_distance.is_none() || distances[vertex] <= limit.min(f64::MAX);
        Vec::from_iter(targets.into_iter().filter(is_written).map(row))
    };
    Ok(targets_by_source(input, graph)?.into_par_iter().flat_map_iter(rows_from).collect())
}

fn targets_by_source(input: &InputSpec, graph: &Graph) -> Result<BTreeMap<usize, BTreeSet<usize>>, Error> {
    let (mut pairs, mut missing) = (BTreeMap::<_, BTreeSet<_>>::new(), 0);
    let number_of = graph.dictionary().map(|dictionary| |id: &str| dictionary.number_of(id));
    let ids = (graph.id_type, number_of.as_ref().map(|it| it as _));
    Listing::list(input)?.read_pairs(input, ids, Default::default(), |sources, targets| {
        for (&source, &target) in sources.iter().zip(targets) {
            match graph.vertices.index_of(source).zip(graph.vertices.index_of(target)) {
                Some((source, target)) => _ = pairs.entry(source).or_default().insert(target),
                None => missing += 1,
            }
        }
        ControlFlow::Continue(())
    })?;
    match missing {
        0 => Ok(pairs),
        _ => Err(Error::BadProgram(format!("--pairs has {missing} rows whose ids are not vertices"))),
    }
}

/// Returns the vertices on the path of each of a part's rows, unless its last column is anything else.
pub(crate) fn paths_in(part: &Part, graph: &Graph) -> Option<Vec<Vec<usize>>> {
    let Values::Text(lists) = part.columns.last()? else { return None };
    let index_of = |id: &serde_json::Value| {
        let id = match graph.dictionary() {
            Some(dictionary) => dictionary.number_of(id.as_str()?),
            None => graph.vertices.signedness.id(id.as_number()?.as_i128()?)?,
        };
        graph.vertices.index_of(id)
    };
    let path = |list: &String| serde_json::from_str::<Vec<_>>(list).ok()?.iter().map(index_of).collect();
    lists.iter().map(path).collect()
}
