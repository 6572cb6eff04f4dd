//! What a program gives on a graph.

use std::cmp::Reverse;

use lockstep_protocol::{InputSpec, VertexTable};

use crate::graph::Graph;
use crate::program::Program;
use crate::vertices::{IdSet, Vertices};
use crate::{Error, algorithms, hyperball, neighbourhoods, strong_components, tables};

/// This many edges of a generated graph take 64 MiB, and holding them is far quicker than making them for each iteration.
const MOST_HELD_EDGES: u64 = 1 << 24;
/// Grouping the edges by their targets takes this many passes over them.
const PASSES_TO_HOLD: u64 = 2;

pub(crate) struct Answer {
    pub vertices: Vertices,
    pub edges: u64,
    /// By index. Of a float, its bits.
    pub values: Vec<u64>,
    /// The other numbers of updates after which PageRank with a tolerance may rightly stop.
    pub close_calls: Vec<u64>,
}

impl Answer {
    /// An input that `is_generated` may be of any size, so a large one is made again for each pass if that will do.
    pub fn compute(program: &Program, input: &InputSpec, is_generated: bool) -> Result<Answer, Error> {
        let graph = Graph::read(input, program.weights())?;
        let mut close_calls = Vec::new();
        let values = match *program {
            Program::PageRank { iterations, damping, tolerance, ref bias } => {
                let mut seeds = tables::read(input, &graph, VertexTable::Seeds)?;
                for vertex in graph.indices_of_sources(bias.seeds.as_ref().unwrap_or(&Default::default()))? {
                    seeds.get_or_insert_with(|| vec![None; graph.vertices.len()])[vertex] = Some(1.0);
                }
                let initial = tables::read(input, &graph, VertexTable::Initial)?;
                let ranks;
                (ranks, close_calls) =
                    algorithms::pagerank(&graph, iterations, damping, tolerance, seeds, initial)?;
                bytemuck::cast_vec(ranks)
            }
            Program::Sssp { ref sources, .. } => {
                bytemuck::cast_vec(algorithms::sssp(&graph, &graph.all_sources(sources, input)?)?)
            }
            Program::Bfs { ref sources } => algorithms::bfs(&graph, &graph.all_sources(sources, input)?)?,
            Program::Search(_) => {
                let why = "a search with a limit, targets or sources in its rows has no shares; verify without --share";
                return Err(Error::BadProgram(why.into()));
            }
            Program::Louvain { .. } => {
                return Err(Error::BadProgram(
                    "louvain has many right answers; verify without --share".into(),
                ));
            }
            Program::Cdlp { iterations } => neighbourhoods::cdlp(&graph, iterations)?,
            Program::Lcc => bytemuck::cast_vec(neighbourhoods::lcc(&graph)?),
            Program::Harmonic { registers, seed } => {
                bytemuck::cast_vec(hyperball::harmonic(&graph, registers, seed)?)
            }
            Program::Triangles => neighbourhoods::triangles(&graph)?,
            Program::Kcore => neighbourhoods::kcore(&graph)?,
            Program::Scc { .. } => strong_components::scc(&graph)?,
            Program::Wcc { .. } => algorithms::wcc(&graph)?,
            Program::Checksum { iterations }
                if is_generated && (graph.edges > MOST_HELD_EDGES || iterations <= PASSES_TO_HOLD) =>
            {
                algorithms::streamed_checksum(&graph, iterations)?
            }
            Program::Checksum { iterations } => algorithms::checksum(&graph, iterations)?,
        };
        let answer = Answer { vertices: graph.vertices, edges: graph.edges, values, close_calls };
        Ok(match program {
            Program::Wcc { largest: true, .. } | Program::Scc { largest: true } => answer.largest_component(),
            _ => answer,
        })
    }

    /// The values must be labels.
    fn largest_component(self) -> Answer {
        let (mut labels, signedness, mut ids) =
            (self.values.clone(), self.vertices.signedness, IdSet::default());
        labels.sort_unstable();
        let components = labels.chunk_by(u64::eq);
        let largest =
            components.min_by_key(|it| (Reverse(it.len()), signedness.number(it[0]))).unwrap_or_default();
        let members = (0..self.values.len()).filter(|&vertex| self.values[vertex] == largest[0]);
        members.for_each(|vertex| ids.insert(self.vertices.id_of(vertex) as u64));
        Answer { vertices: ids.into_vertices(signedness), values: largest.to_vec(), ..self }
    }
}
