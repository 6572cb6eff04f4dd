//! Writes a graph as files, side by side. In the order of their names they hold the edges in the order
//! of their sources' positions.

use std::io::{self, Write};
use std::ops::Range;

use lockstep_formats::EdgeWriter;
use lockstep_protocol::OutputFormat;
use lockstep_store::Store;
use rayon::prelude::*;

use crate::{Edge, Error, Graph, GraphSpec};

const BATCH_EDGES: usize = 1 << 14;
/// How much work at most is wasted after a write has failed.
const STRIDE_POSITIONS: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Generated {
    pub edges: u64,
    /// A good source for shortest paths.
    pub source: u64,
}

/// The folder must be new or empty, since whatever else is in it would be read as part of the graph.
pub fn generate(
    spec: &GraphSpec,
    output_url: &str,
    files: u32,
    format: OutputFormat,
) -> Result<Generated, Error> {
    let graph = Graph::new(spec)?;
    if files == 0 {
        return Err(Error::BadSpec("a graph needs at least one file".into()));
    }
    let folder = Store::open(output_url)?;
    if !folder.list("")?.is_empty() {
        return Err(Error::OutputInUse(output_url.into()));
    }
    let first_position =
        |file: u32| (u128::from(graph.positions()) * u128::from(file) / u128::from(files)) as u64;
    let write_file = |file: u32| -> Result<u64, Error> {
        let object = folder.writer(&format!("part-{file:05}.{}", format.extension()))?;
        let mut writer = EdgeWriter::new(format, graph.is_weighted(), object)?;
        let edges = write_edges(&graph, first_position(file)..first_position(file + 1), &mut writer)?;
        writer.finish()?.finish()?;
        Ok(edges)
    };
    let edges = (0..files).into_par_iter().with_max_len(1).map(write_file).sum::<Result<_, _>>()?;
    Ok(Generated { edges, source: graph.source() })
}

fn write_edges(
    graph: &Graph,
    positions: Range<u64>,
    writer: &mut EdgeWriter<impl Write + Send>,
) -> io::Result<u64> {
    let mut batch = Batch::default();
    for start in positions.clone().step_by(STRIDE_POSITIONS as usize) {
        let mut outcome = Ok(());
        graph.edges(start..positions.end.min(start + STRIDE_POSITIONS), |edge| {
            if outcome.is_ok() {
                outcome = batch.push(edge, writer);
            }
        });
        outcome?;
    }
    batch.flush(writer)?;
    Ok(batch.edges_written)
}

#[derive(Default)]
struct Batch {
    sources: Vec<u64>,
    targets: Vec<u64>,
    weights: Vec<f64>,
    edges_written: u64,
}

impl Batch {
    fn push(&mut self, edge: Edge, writer: &mut EdgeWriter<impl Write + Send>) -> io::Result<()> {
        self.sources.push(edge.source);
        self.targets.push(edge.target);
        self.weights.push(edge.weight);
        if self.sources.len() == BATCH_EDGES { self.flush(writer) } else { Ok(()) }
    }

    fn flush(&mut self, writer: &mut EdgeWriter<impl Write + Send>) -> io::Result<()> {
        writer.write(&self.sources, &self.targets, &self.weights)?;
        self.edges_written += self.sources.len() as u64;
        self.sources.clear();
        self.targets.clear();
        self.weights.clear();
        Ok(())
    }
}
