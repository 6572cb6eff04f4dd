//! Whether a job's output and input are still the files that it wrote and read.
//!
//! The log holds a fingerprint of each. It is made from names, sizes and the store's versions, so checking it
//! takes one listing and reads little or no content. An input file that is rewritten with the same bytes may count as changed.

use std::time::Duration;

use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};
use xxhash_rust::xxh3::xxh3_64;

use crate::io::{Answer, Io, Operation, Task};
use crate::ledger::{Content, Fingerprint, JobRecord};
use crate::output::Output;

/// A client waits only so long for a reply.
pub(crate) const LISTING_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) fn find_input(io: &Io, record: &JobRecord) -> Task<Result<Fingerprint, String>> {
    let url = record.spec.input.edges.clone();
    let find = Operation::FindInput {
        input: Box::new(record.spec.input.clone()),
        ignore_fstab: record.ignore_fstab,
    };
    Task::start(io, |io| async move {
        match io.within(LISTING_TIMEOUT, io.start(find)).await {
            Some(Ok(Answer::Objects(files))) => Ok(of(&files)),
            Some(Ok(other)) => panic!("the driver answered a listing with {other:?}"),
            Some(Err(error)) => Err(error.to_string()),
            None => Err(format!("listing {url} takes too long")),
        }
    })
}

/// Leaves out what readers and other tools put beside an output, unless its name could be that of a part or of a
/// prepared graph's file. They may do so as soon as `_SUCCESS` appears, which is before the job is done.
pub(crate) async fn output_files(io: &Io, output: &Output) -> Result<Vec<Object>, Error> {
    let mut files = output.files(io).await?;
    files.retain(|file| is_of_output(&file.path));
    Ok(files)
}

/// Whether a file with this name in an output's folder counts as one of the output's.
pub fn is_of_output(name: &str) -> bool {
    name == SUCCESS
        || !name.starts_with(['.', '_']) && (name.starts_with("part") || name.ends_with(".prepared"))
}

pub(crate) fn of_file(file: &Object) -> u64 {
    xxh3_64(format!("{}\0{}\0{}", file.path, file.bytes, file.version).as_bytes())
}

/// Returns the fingerprint of those files and one more.
pub(crate) fn with(others: Fingerprint, file: &Object) -> Fingerprint {
    Fingerprint { files: others.files + 1, digest: others.digest.wrapping_add(of_file(file)) }
}

/// The order of the files does not matter.
pub fn of(files: &[Object]) -> Fingerprint {
    files.iter().fold(Fingerprint::default(), with)
}

/// Returns a fingerprint that goes by the files' names alone.
pub fn of_names<'a>(names: impl Iterator<Item = &'a str>) -> Fingerprint {
    Content::digest(names.map(|name| (name, 0)))
}
