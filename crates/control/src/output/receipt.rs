//! How a leader recognises a job's own finished output, although the log has lost the entries of its end.
//!
//! An output holds nothing but parts and an empty `_SUCCESS`, so the receipt is that marker's
//! [label](lockstep_store::Store::put_labelled). It appears in one step with the marker, and lasts as long.

use std::collections::BTreeSet;

use lockstep_protocol::{JobKey, JobStatus, Part};
use lockstep_store::Error;
use lockstep_store::outputs::SUCCESS;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Output, published_name};
use crate::fingerprint;
use crate::io::Io;
use crate::ledger::{Commit, Fingerprint, JobRecord, Landmark};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub key: JobKey,
    /// A hash of the parts' names and sizes.
    parts: u64,
    /// Of the files that the job has read. Earlier releases left it out.
    pub input: Option<Fingerprint>,
    pub vertices: u64,
    pub edges: u64,
    pub superstep: u64,
    pub messages: u64,
}

impl Receipt {
    pub fn new(record: &JobRecord, parts: &[Part], status: &JobStatus) -> Receipt {
        let parts = digest(parts.iter().map(|part| (published_name(&part.path), part.bytes)));
        let JobStatus { vertices, edges, superstep, messages_sent: messages, .. } = *status;
        let input = Some(record.started().input);
        Receipt { key: record.key, parts, input, vertices, edges, superstep, messages }
    }

    /// The marker's name in the staging tells the commits of one job apart.
    pub(super) fn label_of(&self, marker: &str) -> String {
        serde_json::to_string(&(marker, self)).expect("a receipt is plain data")
    }
}

/// Gives the job's receipt and its files, if its output is whole. `commit` is the one that the log has.
pub(crate) async fn find(
    io: &Io,
    output: &Output,
    key: JobKey,
    commit: Option<Commit>,
    is_retracting: bool,
    retracted_files: &BTreeSet<String>,
) -> Result<Option<(Receipt, Fingerprint)>, Error> {
    let (store, label) = (io.store(&output.parent_url), io.persist(|| read(io, output)).await?);
    let Some((marker, receipt)) = label.filter(|(_, receipt)| receipt.key == key) else { return Ok(None) };
    // Such a marker has come late, and says nothing of the parts beside it.
    if retracted_files.contains(&marker) {
        return Ok(None);
    }
    // That commit's parts may be damaged, or its marker may not be durable yet.
    if commit.is_some_and(|commit| commit.marker == marker) {
        let staged = format!("{}/{marker}", output.staging(key));
        if is_retracting || !matches!(io.persist(|| store.head(&staged)).await, Err(Error::NotFound(_))) {
            return Ok(None);
        }
    }
    output.check_folder(io).await?;
    let files = io.persist(|| fingerprint::output_files(io, output)).await?;
    let parts = files.iter().filter(|file| file.path != SUCCESS).map(|file| (file.path.as_str(), file.bytes));
    let is_whole = digest(parts) == receipt.parts && files.iter().any(|file| file.path == SUCCESS);
    Ok(is_whole.then(|| (receipt, fingerprint::of(&files))))
}

/// Takes a missing marker for no receipt only if the output's disk is there.
pub(crate) async fn unless_out_of_sight<T>(
    io: &Io,
    output: &Output,
    landmark: Option<&Landmark>,
    find: impl Future<Output = Result<Option<T>, Error>>,
) -> Result<Option<T>, Error> {
    // The probe comes first, since the disk may be mounted between the two.
    let is_in_sight = match landmark {
        Some(landmark) => landmark.is_in_sight(io).await?,
        None => true,
    };
    match find.await {
        Err(Error::NotFound(_)) if is_in_sight => Ok(None),
        Err(Error::NotFound(_)) => Err(Error::Unavailable(format!(
            "the output {} is out of sight, and may show that the job is done; mount its disk again, or cancel the job",
            output.url
        ))),
        found => found,
    }
}

/// Gives the label of the output's marker, if it has one.
pub(super) async fn read(io: &Io, output: &Output) -> Result<Option<(String, Receipt)>, Error> {
    let label = io.store(&output.parent_url).label(&format!("{}/{SUCCESS}", output.name)).await?;
    Ok(serde_json::from_slice(&label).ok())
}

fn digest<'a>(files: impl Iterator<Item = (&'a str, u64)>) -> u64 {
    files.map(|(name, bytes)| xxh3_64(format!("{name}\0{bytes}").as_bytes())).fold(0, u64::wrapping_add)
}
