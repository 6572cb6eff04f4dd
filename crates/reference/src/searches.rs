//! Checks `sssp` and `bfs` where a vertex may have no row or several, or its row has a source. All rows are held.

use lockstep_formats::{Part, Values, Weights};
use lockstep_protocol::{InputSpec, VertexTable};
use rayon::prelude::*;

use crate::adjacency::{Adjacency, Direction};
use crate::algorithms::{dijkstra, lower_distances};
use crate::graph::Graph;
use crate::output::Parts;
use crate::program::Search;
use crate::search_rows::{Row, routes};
use crate::{Error, Verified, pairs, tables};

const SHOWN_PATH_VERTICES: usize = 20;

pub(crate) fn check(
    search: &Search,
    weights: Weights,
    input: &InputSpec,
    parts: &Parts,
) -> Result<Verified, Error> {
    let graph = Graph::read(input, weights)?;
    let mut found = parts.map_columns(|part, path| rows_in(part, path, search, &graph))?.concat();
    let mut expected = answer(search, input, &graph)?;
    found.par_sort_unstable();
    expected.par_sort_unstable();
    let describe = |row: &Row| {
        let vertex = |word, vertex: Option<usize>| {
            vertex.map(|it| format!("{word}vertex {}", graph.vertices.id_of(it)))
        };
        let distance = Some(format!(" at {:?}", f64::from_bits(row.distance_bits)));
        let parts = [
            vertex("", Some(row.vertex)),
            distance,
            vertex(" from ", row.source),
            vertex(" after ", row.predecessor),
            search.has_paths.then(|| {
                format!(
                    " by a path of {} vertices{}",
                    row.path.len(),
                    String::from_iter(
                        row.path.iter().take(SHOWN_PATH_VERTICES).filter_map(|&it| vertex(", ", Some(it)))
                    )
                )
            }),
        ];
        String::from_iter(parts.into_iter().flatten())
    };
    let same = found.iter().zip(&expected).take_while(|(found, expected)| found == expected).count();
    let why = match (found.get(same), expected.get(same)) {
        (None, None) => {
            let vertices = graph.vertices.len() as u64;
            return Ok(Verified { vertices, edges: graph.edges, worst_relative_error: 0.0 });
        }
        (Some(found), Some(expected)) if found.vertex == expected.vertex => {
            format!("it has {} instead of {}", describe(found), describe(expected))
        }
        (Some(found), expected) if expected.is_none_or(|it| found < it) => {
            format!("it should not have {}", describe(found))
        }
        _ => format!("it lacks {}", describe(&expected[same])),
    };
    Err(Error::Wrong(why))
}

fn answer(search: &Search, input: &InputSpec, graph: &Graph) -> Result<Vec<Row>, Error> {
    let (vertices, edges) = (graph.vertices.len(), Adjacency::read(graph, Direction::Out)?);
    if search.has_pairs {
        return pairs::answer(search, input, graph, &edges);
    }
    let sources = graph.all_sources(&search.sources, input)?;
    let targets = tables::read(input, graph, VertexTable::Targets)?;
    let stop_at = search.stop_at.as_ref().map(|ids| graph.indices_of_sources(ids)).transpose()?;
    let written_from = |sources: &[usize]| {
        let distances = dijkstra(&edges, vertices, sources, search.max_distance.unwrap_or(f64::INFINITY));
        let limits =
            search.max_distance.into_iter().chain(stop_at.iter().flatten().map(|&stop| distances[stop]));
        let limit = limits.reduce(f64::min);
        let is_written = |&vertex: &usize| {
            targets.as_ref().is_none_or(|targets| targets[vertex].is_some())
                && limit.is_none_or(|limit| distances[vertex] <= limit && distances[vertex].is_finite())
        };
        let row = |vertex: usize| Row {
            vertex,
            source: None,
            distance_bits: distances[vertex].to_bits(),
            predecessor: None,
            path: Vec::new(),
        };
        (Vec::from_iter((0..vertices).filter(is_written).map(row)), distances)
    };
    if search.each_source {
        let of_source = |&source| {
            written_from(&[source]).0.into_iter().map(move |row| Row { source: Some(source), ..row })
        };
        return Ok(sources.par_iter().flat_map_iter(of_source).collect());
    }
    let (rows, distances) = written_from(&sources);
    if search.nearest && !search.predecessors {
        let nearest = smallest_sources(&edges, &distances, &sources);
        return Ok(rows.into_iter().map(|row| Row { source: Some(nearest[row.vertex]), ..row }).collect());
    }
    let routes = routes(&edges, &distances, &sources, search.nearest);
    let with_route = |row: Row| {
        let (source, predecessor) = routes[row.vertex].unwrap_or((row.vertex, row.vertex));
        Row {
            source: search.nearest.then_some(source),
            predecessor: search.predecessors.then_some(predecessor),
            ..row
        }
    };
    Ok(rows.into_iter().map(with_route).collect())
}

/// Returns the smallest source that gives each vertex its distance. A source, or a vertex that is not reached, is its own.
///
/// It searches from one source after another, in ascending order. Each search turns back where an earlier one was as near,
/// or where it is farther behind than the rounding of any path could make up for.
fn smallest_sources(edges: &Adjacency, distances: &[f64], sources: &[usize]) -> Vec<usize> {
    let farthest = distances.iter().copied().filter(|it| it.is_finite()).fold(0.0, f64::max);
    let rounding = 8.0 * f64::EPSILON * distances.len() as f64 * farthest;
    let mut to_beat = Vec::from_iter(distances.iter().map(|distance| (distance + rounding).next_up()));
    let mut nearest = Vec::from_iter(0..distances.len());
    for &source in sources {
        lower_distances(edges, &mut to_beat, &[source], farthest, |vertex, distance| {
            if distance == distances[vertex] && sources.binary_search(&vertex).is_err() {
                nearest[vertex] = source;
            }
        });
    }
    nearest
}

fn rows_in(part: Part, path: &str, search: &Search, graph: &Graph) -> Result<Vec<Row>, Error> {
    const UNREACHED_HOPS: i128 = (1 << 63) - 1;
    let foreign = || Error::Wrong(format!("{path} does not have the columns that these options give"));
    if part.ids.is_empty() {
        return Ok(Vec::new());
    }
    if part.columns.len()
        != 1 + usize::from(search.has_sources()) + usize::from(search.predecessors || search.has_paths)
    {
        return Err(foreign());
    }
    let integers = |column: &Values| match column {
        Values::U64(all) => Ok(Vec::from_iter(all.iter().map(|&it| i128::from(it)))),
        Values::I64(all) => Ok(all.iter().map(|&it| i128::from(it)).collect()),
        _ => Err(foreign()),
    };
    let index_of = |id: i128| {
        let index = graph.vertices.signedness.id(id).and_then(|id| graph.vertices.index_of(id));
        index.ok_or_else(|| Error::Wrong(format!("{id} is not a vertex")))
    };
    let distances = match (&part.columns[0], search.counts_hops) {
        (Values::F64(distances), false) => distances.clone(),
        (hops, true) => integers(hops)?
            .iter()
            .map(|&it| if it == UNREACHED_HOPS { f64::INFINITY } else { it as f64 })
            .collect(),
        _ => return Err(foreign()),
    };
    let sources = search.has_sources().then(|| integers(&part.columns[1])).transpose()?;
    let predecessors =
        search.predecessors.then(|| integers(&part.columns[part.columns.len() - 1])).transpose()?;
    let paths = search
        .has_paths
        .then(|| {
            pairs::paths_in(&part, graph)
                .ok_or_else(|| Error::Wrong(format!("{path} has a path that is no list of vertices")))
        })
        .transpose()?;
    let row = |row: usize| {
        let vertex_in =
            |column: &Option<Vec<i128>>| column.as_ref().map(|ids| index_of(ids[row])).transpose();
        Ok(Row {
            vertex: index_of(part.signedness.number(part.ids[row]))?,
            source: vertex_in(&sources)?,
            distance_bits: distances[row].to_bits(),
            predecessor: vertex_in(&predecessors)?,
            path: paths.as_ref().map_or_else(Vec::new, |paths| paths[row].clone()),
        })
    };
    (0..part.ids.len()).map(row).collect()
}
