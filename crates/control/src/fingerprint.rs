//! Whether a job's output and input are still the files that it wrote and read.
//!
//! The log holds a fingerprint of each. It is made from names, sizes and the store's versions, so checking it
//! takes one listing and reads little or no content. A file that is rewritten with the same bytes may count as changed.

use std::time::Duration;

use lockstep_protocol::Finding;
use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};
use xxhash_rust::xxh3::xxh3_64;

use crate::io::{Answer, Io, Operation, Task};
use crate::ledger::{Content, Fingerprint, JobRecord};
use crate::output::Output;

/// A client waits only so long for a reply.
const TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) fn check_output(io: &Io, record: &JobRecord) -> Task<Finding> {
    let (published, url) = (record.published, record.spec.output.clone());
    let output = Output::of(record).by_name();
    let knows_only_names = record.legacy.as_ref().is_some_and(|legacy| legacy.knows_only_names);
    let ended_unix_seconds = record.tally.status.ended_unix_seconds.filter(|_| knows_only_names);
    Task::start(io, |io| async move {
        let Some(published) = published else { return Finding::Unknown("the job is not done".to_owned()) };
        let files = match io.within(TIMEOUT, output_files(&io, &output)).await {
            None => return Finding::Unknown(format!("listing {url} takes too long")),
            Some(Ok(files)) => files,
            // A bucket's refusal may pass, as credentials are renewed.
            Some(Err(Error::Refused(why))) if url.starts_with('/') => {
                return Finding::Changed(format!("its output {url} cannot be read: {why}"));
            }
            Some(Err(error)) => return Finding::Unknown(error.to_string()),
        };
        let (found, expected) = (files.len() as u64, published.files);
        let how = match found {
            _ if of(&files) == published => return Finding::Unchanged,
            _ if ended_unix_seconds
                .is_some_and(|end| files.iter().all(|file| file.modified_unix_seconds as f64 <= end))
                && of_names(files.iter().map(|file| &*file.path)) == published =>
            {
                return Finding::Unchanged;
            }
            0 => "is gone".to_owned(),
            _ if !files.iter().any(|file| file.path == SUCCESS) => {
                format!("is incomplete: {SUCCESS} is gone")
            }
            _ if found < expected => {
                format!(
                    "is incomplete or has been replaced: it has {found} files, and the job wrote {expected}"
                )
            }
            _ => "has been replaced or changed since the job wrote it".to_owned(),
        };
        Finding::Changed(format!("its output {url} {how}"))
    })
}

pub(crate) fn find_input(io: &Io, record: &JobRecord) -> Task<Result<Fingerprint, String>> {
    let url = record.spec.input.edges.clone();
    let find = Operation::FindInput { input: record.spec.input.clone(), ignore_fstab: record.ignore_fstab };
    Task::start(io, |io| async move {
        match io.within(TIMEOUT, io.start(find)).await {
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
