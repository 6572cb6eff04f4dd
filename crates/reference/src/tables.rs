//! A job's initial values, seeds and targets, all in memory.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use lockstep_formats::{Listing, TableReader};
use lockstep_protocol::{InputSpec, VertexTable};

use crate::Error;
use crate::graph::Graph;

/// By index, with `None` for a vertex that the files do not name. `None` if the job has no such table.
pub(crate) fn read(
    input: &InputSpec,
    graph: &Graph,
    table: VertexTable,
) -> Result<Option<Vec<Option<f64>>>, Error> {
    let Some(reader) = TableReader::new(&Listing::list(input)?, input, table)? else { return Ok(None) };
    let (vertices, mut missing, mut repeated) = (&graph.vertices, 0, None);
    let mut values = vec![None; vertices.len()];
    let number_of = graph.dictionary().map(|dictionary| |id: &str| dictionary.number_of(id));
    for split in reader.splits() {
        reader.read_each(
            &split,
            graph.id_type,
            number_of.as_ref().map(|it| it as _),
            &mut |id, number| {
                match id.ok().and_then(|id| vertices.index_of(id)) {
                    Some(vertex)
                        if values[vertex].replace(number.into()).is_some_and(|earlier| {
                            table != VertexTable::Seeds || earlier != f64::from(number)
                        }) =>
                    {
                        repeated = Some(vertex)
                    }
                    Some(_) => {}
                    None => missing += 1,
                }
                ControlFlow::Continue(())
            },
        )?;
    }
    let may_miss = table == VertexTable::Initial || table == VertexTable::Seeds && input.skips_missing_seeds;
    let why = match repeated {
        Some(vertex) if reader.has_values() => format!("gives vertex {} two values", vertices.id_of(vertex)),
        _ if missing > 0 && !may_miss => format!("has {missing} rows whose ids are not vertices"),
        _ => return Ok(Some(values)),
    };
    Err(Error::BadProgram(format!("{} {why}", table.option())))
}

impl Graph {
    /// Returns the ascending indices of the sources that are `named`, and of those in the job's table of seeds.
    pub fn all_sources(&self, named: &BTreeSet<i128>, input: &InputSpec) -> Result<Vec<usize>, Error> {
        let seeds = read(input, self, VertexTable::Seeds)?.unwrap_or_default();
        let listed = (0..seeds.len()).filter(|&vertex| seeds[vertex].is_some());
        Ok(BTreeSet::from_iter(listed.chain(self.indices_of_sources(named)?)).into_iter().collect())
    }
}
