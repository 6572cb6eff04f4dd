//! How a leader recognises a job's own finished output, although the log has lost the entries of its end.
//!
//! An output holds nothing but parts and an empty `_SUCCESS`, so the receipt is that marker's
//! [label](lockstep_store::Store::put_labelled). It appears in one step with the marker, and lasts as long.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use lockstep_protocol::{JobKey, JobStatus, Part, Summary, TextColumn};
use lockstep_store::outputs::{SUCCESS, digest_of_files};
use lockstep_store::{Error, MOST_LABEL_BYTES, Object};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::retry::MOST_COPIES_AT_ONCE;
use super::{Output, published_name};
use crate::fingerprint;
use crate::io::Io;
use crate::ledger::{Commit, Fingerprint, JobRecord};

const TOKEN_RECHECK: Duration = Duration::from_secs(2);

/// Anybody who can write beside the output can replace the file of findings, so it is read with a bound.
const MOST_FINDINGS_BYTES: u64 = 64 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub key: JobKey,
    /// A hash of the parts' names and sizes.
    parts: u64,
    /// A hash of their names and origins, if each has one.
    origins: Option<u64>,
    /// A hash of their names and checksums, if each has one.
    checksums: Option<u64>,
    /// The fingerprint of the files that the job has read.
    pub input: Option<Fingerprint>,
    pub vertices: u64,
    pub edges: u64,
    pub rows: Option<u64>,
    /// A later job reads the parts by these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub text_columns: Vec<TextColumn>,
    pub superstep: u64,
    pub messages: u64,
    #[serde(default)]
    pub summary: Summary,
    /// A hash of the whole summary, if this one is abridged. That then lies in a file beside the output.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    findings: Option<u64>,
}

impl Receipt {
    pub fn new(record: &JobRecord, parts: &[Part], status: &JobStatus) -> Receipt {
        let names = || parts.iter().map(|part| published_name(&part.path));
        let origins = digest_if_complete(names().zip(parts.iter().map(|part| part.origin.as_ref())));
        let checksums = digest_if_complete(names().zip(parts.iter().map(Part::checksum)));
        let parts = digest_of_files(names().zip(parts.iter().map(|part| part.bytes)));
        let JobStatus { vertices, edges, rows, superstep, messages_sent: messages, .. } = *status;
        let input = Some(record.started().input);
        Receipt {
            key: record.key,
            parts,
            origins,
            checksums,
            input,
            vertices,
            edges,
            rows,
            text_columns: status.text_columns.clone(),
            superstep,
            messages,
            findings: None,
            summary: Summary {
                aggregators: status.aggregators.clone(),
                string_aggregators: status.string_aggregators.clone(),
                converged: status.converged,
                missing_seeds: status.missing_seeds.clone(),
                subgraph: status.subgraph,
            },
        }
    }

    /// Returns the label for a marker, whose name in the staging tells the commits of one job apart. A summary that does not fit
    /// is first written beside the output. That is tried only once, since it serves only after a restore.
    pub(super) async fn label_for(&self, io: &Io, output: &Output, marker: &str) -> String {
        let (receipt, store, path) = (self.abridged_for(marker), output.parent(io), findings_path(output));
        if receipt.findings.is_some() {
            store.delete(&path).await.ok();
            if let Err(error) = store.create_private(&path, to_ascii_json(&self.summary).into()).await {
                tracing::warn!("committing without a copy of the job's large aggregators: {error}");
            }
        }
        to_ascii_json(&(marker, &receipt))
    }

    /// Puts back what the label has left out, unless somebody has removed or replaced that file.
    async fn unabridged(self, io: &Io, output: &Output) -> Receipt {
        let Some(hash) = self.findings else { return self };
        let (store, path) = (output.by_name().parent(io), findings_path(output));
        let content = io.persist(|| store.peek(&path, MOST_FINDINGS_BYTES)).await.unwrap_or_default();
        match (xxh3_64(&content) == hash).then(|| serde_json::from_slice(&content)) {
            Some(Ok(summary)) => Receipt { summary, findings: None, ..self },
            _ => self,
        }
    }

    /// A label is short, so it may have to leave out the examples of missing seeds, and then the largest aggregators.
    /// It leaves out columns that would take more than half of it.
    fn abridged_for(&self, marker: &str) -> Receipt {
        let mut receipt = self.clone();
        if to_ascii_json(&receipt.text_columns).len() > MOST_LABEL_BYTES / 2 {
            receipt.text_columns.clear();
        }
        loop {
            let label = to_ascii_json(&(marker, &receipt));
            let Summary { aggregators, string_aggregators, missing_seeds, .. } = &mut receipt.summary;
            let largest = aggregators.iter().max_by_key(|it| to_ascii_json(it).len()).map(|it| it.0.clone());
            if label.len() <= MOST_LABEL_BYTES
                || (missing_seeds.examples.pop().is_none()
                    && largest.and_then(|it| aggregators.remove(&it)).is_none())
            {
                return receipt;
            }
            string_aggregators.retain(|name| aggregators.contains_key(name));
            receipt.findings.get_or_insert_with(|| xxh3_64(to_ascii_json(&self.summary).as_bytes()));
        }
    }

    /// Whether it has more than the parts' names and sizes.
    pub(super) fn has_proof(&self) -> bool {
        self.origins.or(self.checksums).is_some()
    }

    /// Whether these parts are still what the job has written. They are read only if their origins are not the same, as after
    /// they have been copied back from a backup.
    pub(super) async fn vouches_for(
        &self,
        io: &Io,
        output: &Output,
        parts: &[&Object],
    ) -> Result<bool, Error> {
        let (store, names) = (output.parent(io), || parts.iter().map(|part| part.path.as_str()));
        let paths = Vec::from_iter(names().map(|name| output.path_of(name)));
        if digest_of_files(names().zip(parts.iter().map(|part| part.bytes))) != self.parts {
            return Ok(false);
        }
        if self.origins.is_some() {
            let origins = io.ask_each(&paths, MOST_COPIES_AT_ONCE, |path| store.origin(path)).await;
            let origins = Result::<Vec<_>, _>::from_iter(origins)?;
            if digest_if_complete(names().zip(origins)) == self.origins {
                return Ok(true);
            }
        }
        let Some(expected) = self.checksums else { return Ok(self.origins.is_none()) };
        let read = || async {
            let checksums = io.ask_each(&paths, MOST_COPIES_AT_ONCE, |path| store.checksum(path)).await;
            Ok::<_, Error>(
                digest_of_files(names().zip(Result::<Vec<_>, _>::from_iter(checksums)?)) == expected,
            )
        };
        // One bad reading may be the reader's fault.
        Ok(read().await? || read().await?)
    }
}

/// Returns the job's receipt, if its output is whole or the job has ended with it. The fingerprint of its files is missing if they
/// have changed since. `commit` is the one that the log has.
///
/// A job's end removes its token, and its own receipt proves the disk as well. So without the token this looks by name,
/// and anything but that receipt is an outage.
pub(crate) async fn find(
    io: &Io,
    output: &Output,
    key: JobKey,
    commit: Option<Commit>,
    is_retracting: bool,
    retracted_files: &BTreeSet<String>,
) -> Result<Option<(Receipt, Option<Fingerprint>)>, Error> {
    let proven = output;
    let output = &match read(io, output).await {
        Err(Error::NotFound(_)) => return Ok(None),
        Err(outage) if outage.lacks_token() && is_left_by(io, output, key).await => output.by_name(),
        label => label.map(|_| output.clone())?,
    };
    let (store, label) = (output.parent(io), io.persist(|| read(io, output)).await?);
    let Some((marker, receipt)) = label.filter(|(_, receipt)| receipt.key == key) else { return Ok(None) };
    // Such a marker has come late, and says nothing of the parts beside it.
    if retracted_files.contains(&marker) {
        return Ok(None);
    }
    let staged = format!("{}/{marker}", output.staging(key));
    let is_staged = !matches!(io.persist(|| store.head(&staged)).await, Err(Error::NotFound(_)));
    // That commit's parts may be damaged, or its marker may not be durable yet.
    if commit.as_ref().is_some_and(|commit| commit.marker == marker) && (is_retracting || is_staged) {
        return Ok(None);
    }
    // A commit that the log has may have deleted its marker's source in order to turn away from it.
    let has_ended = !is_staged && (commit.is_none() || proven.is_released_by(io, key).await?);
    if !has_ended {
        output.check_folder(io).await?;
    }
    let files = io.persist(|| fingerprint::output_files(io, output)).await?;
    let (markers, parts): (Vec<_>, Vec<_>) = files.iter().partition(|file| file.path == SUCCESS);
    let is_whole = !markers.is_empty() && receipt.vouches_for(io, output, &parts).await?;
    let receipt = receipt.unabridged(io, output).await;
    Ok((is_whole || has_ended).then(|| (receipt, is_whole.then(|| fingerprint::of(&files)))))
}

/// Returns the job's own marker, once that is there and the job's token is not. The job has then ended before, in entries that
/// the log has lost or in a cluster on a copy of the store, and would wait for its token for ever.
pub(crate) async fn watch_for_earlier_end(io: Io, output: Output, key: JobKey) -> Object {
    loop {
        io.sleep(TOKEN_RECHECK).await;
        if output.is_on_a_disk()
            && output.companions(&io).await.is_err_and(|it| it.lacks_token())
            && is_left_by(&io, &output, key).await
            && let Ok(marker) = output.by_name().parent(&io).head(&output.path_of(SUCCESS)).await
        {
            return marker;
        }
    }
}

/// Whether the marker that the output's name leads to has the receipt of this job.
pub(super) async fn is_left_by(io: &Io, output: &Output, key: JobKey) -> bool {
    read(io, &output.by_name()).await.is_ok_and(|label| label.is_some_and(|(_, it)| it.key == key))
}

/// Returns the label of the output's marker, if it has one.
pub(super) async fn read(io: &Io, output: &Output) -> Result<Option<(String, Receipt)>, Error> {
    let label = output.parent(io).label(&output.path_of(SUCCESS)).await?;
    Ok(serde_json::from_slice(&label).ok())
}

fn findings_path(output: &Output) -> String {
    format!("{}-findings", output.claims())
}

/// A label travels in a header of HTTP, which has only ASCII and does not keep runs of spaces.
fn to_ascii_json(value: &impl Serialize) -> String {
    let escape = |unit: u16| match u8::try_from(unit) {
        Ok(byte) if byte.is_ascii_graphic() => char::from(byte).to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    serde_json::to_string(value).expect("a receipt is plain data").encode_utf16().map(escape).collect()
}

fn digest_if_complete<'a>(files: impl Iterator<Item = (&'a str, Option<impl Display>)>) -> Option<u64> {
    let files: Option<Vec<_>> = files.map(|(name, fact)| Some((name, fact?))).collect();
    files.map(|files| digest_of_files(files.into_iter()))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Returns a summary with this aggregator, and what a label keeps of it.
    fn through_a_label(aggregator: serde_json::Value) -> (Summary, Summary) {
        let summary = json!({
            "aggregators": {"größe  eins": 1.5, "other": aggregator},
            "converged": false,
            "missing_seeds": {"count": 1, "examples": ["🦀"]},
        });
        let counts = json!({"key": 1, "parts": 2, "vertices": 3, "edges": 4, "superstep": 5, "messages": 6});
        let summary = serde_json::from_value(summary).unwrap();
        let receipt = Receipt { summary, ..serde_json::from_value(counts).unwrap() };
        let label = to_ascii_json(&("success-0", receipt.abridged_for("success-0")));
        assert!(label.len() <= MOST_LABEL_BYTES && label.bytes().all(|it| it.is_ascii_graphic()));
        (receipt.summary, serde_json::from_str::<(String, Receipt)>(&label).unwrap().1.summary)
    }

    #[test]
    fn a_receipt_keeps_the_jobs_findings_in_any_script() {
        let (summary, kept) = through_a_label(json!(["é", 2]));
        assert_eq!(summary, kept);
    }

    #[test]
    fn a_label_has_all_of_the_columns_or_none() {
        for (count, kept) in [(3, 3), (200, 0)] {
            let columns = vec![("value", "floats"); count];
            let receipt = json!({
                "key": 1, "parts": 2, "vertices": 3, "edges": 4, "superstep": 5, "messages": 6, "text_columns": columns,
            });
            let receipt: Receipt = serde_json::from_value(receipt).unwrap();
            assert_eq!(receipt.abridged_for("success-0").text_columns.len(), kept);
        }
    }

    #[test]
    fn a_label_leaves_out_only_the_aggregator_that_is_too_large() {
        let (_, kept) = through_a_label(Vec::from_iter(0..1000).into());
        assert_eq!((kept.converged, kept.missing_seeds.count), (Some(false), 1));
        assert_eq!(Vec::from_iter(kept.aggregators.keys()), ["größe  eins"]);
    }
}
