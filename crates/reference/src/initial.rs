//! A job's initial values, all in memory.

use lockstep_formats::{InitialReader, Listing};
use lockstep_protocol::InputSpec;

use crate::Error;
use crate::graph::Graph;

/// By index, with `None` for a vertex that the files do not name. `None` if the job has no such files.
pub(crate) fn read(input: &InputSpec, graph: &Graph) -> Result<Option<Vec<Option<f64>>>, Error> {
    let Some(reader) = InitialReader::new(&Listing::list(input)?, input)? else { return Ok(None) };
    let vertices = &graph.vertices;
    let mut values = vec![None; vertices.len()];
    for split in reader.splits() {
        for (id, number) in reader.read(&split, graph.id_type)? {
            if vertices.index_of(id).is_some_and(|vertex| values[vertex].replace(number.into()).is_some()) {
                let id = vertices.signedness.number(id);
                return Err(Error::BadProgram(format!("--initial gives {id} two values")));
            }
        }
    }
    Ok(Some(values))
}
