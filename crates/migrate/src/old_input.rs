//! Whether the input of an old job is still the one that it read, and whether this version reads it in the same way.
//!
//! Format 0 has no record of a job's files, and format 1 has their names, sizes and times. This version's fingerprint has more
//! than that, so it is taken here, but only of files that the old evidence shows to be unchanged.

use std::fs;
use std::time::UNIX_EPOCH;

use lockstep_control::fingerprint;
use lockstep_formats::{Listing, find_files, urls_of, with_strict_versions};
use lockstep_protocol::{ChosenColumn, ColumnRole, Fingerprint, InputSpec, JobSpec};
use lockstep_store::Object;

use crate::old_log::OldJob;
use crate::traces::Traces;

/// Format 0 took the ends of an edge by these names, and otherwise by position.
const KNOWN_ENDS: [(&str, &str); 3] = [("src", "dst"), ("source", "target"), ("from", "to")];

/// Why a job cannot simply run again.
pub(crate) enum Objection {
    /// It would answer another question.
    Certain(String),
    /// This machine does not see the input, or cannot tell whether it has changed.
    Doubt(String),
}

/// Returns this version's fingerprint of the files that the job has read, if it has read any. The error says why there is none.
pub(crate) fn identify(job: &OldJob) -> Result<Option<Fingerprint>, Objection> {
    let Some(started) = job.started_unix_seconds.filter(|_| job.format < 2) else { return Ok(job.input) };
    let doubt =
        |why| Objection::Doubt(format!("the migration could not tell whether its input has changed: {why}"));
    let files = find_files(&job.spec.input).map_err(|error| doubt(error.to_string()))?;
    if files.is_empty() && !job.spec.input.edges.starts_with("generated:") {
        return Err(doubt(format!("it found no files at {}", job.spec.input.edges)));
    }
    let is_unchanged = match job.input {
        Some(read) => fingerprint::of(&files) == read,
        None => files.iter().all(|file| modified_unix_seconds(file) <= started),
    };
    if !is_unchanged {
        return Err(Objection::Certain("its input has changed since it started".to_owned()));
    }
    if job.input.is_none() {
        check_same_files(job, &files, started).map_err(doubt)?;
    }
    Ok(Some(fingerprint::of(&with_strict_versions(files))))
}

/// Fails if an open job cannot simply run again. A doubt hides no certain objection, since a resumed job is not checked again.
pub(crate) fn check(job: &OldJob) -> Result<(), Objection> {
    match (identify(job), check_meaning(job)) {
        (Err(Objection::Doubt(_)), certain @ Err(Objection::Certain(_))) => certain,
        (identified, meaning) => identified.and(meaning),
    }
}

/// Whether the job has read files and kept no record of them. Another disk or parent folder leaves no trace on those.
pub(crate) fn may_have_been_exchanged(job: &OldJob) -> bool {
    job.input.is_none() && !find_files(&job.spec.input).is_ok_and(|files| files.is_empty())
}

/// Files that are older than the job may still have taken the place of its own, or be only some of them.
fn check_same_files(job: &OldJob, files: &[Object], started: f64) -> Result<(), String> {
    let traces = Traces::since(started, [&job.store_url, &job.spec.output]);
    let paths = || files.iter().map(|file| file.path.as_str());
    for url in urls_of(&job.spec.input) {
        if url.starts_with('/') {
            if let Some(place) = traces.find(&url, paths().filter(|path| path.starts_with('/'))) {
                let place = place.display();
                return Err(format!("{place} has been moved, restored or touched since the job started"));
            }
        } else if !paths().any(|path| path == url) {
            return Err(format!("a bucket does not show whether a file has left {url}"));
        }
    }
    Ok(())
}

/// A listing has whole seconds, which is all that a bucket keeps.
fn modified_unix_seconds(file: &Object) -> f64 {
    let exact = fs::metadata(&file.path).and_then(|it| it.modified()).ok();
    let exact = exact.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    exact.map_or(file.modified_unix_seconds as f64, |time| time.as_secs_f64())
}

/// Refuses a job of format 0 if this version would take other columns than that one did.
fn check_meaning(job: &OldJob) -> Result<(), Objection> {
    if job.format > 0 {
        return Ok(());
    }
    let listing = Listing::list(&job.spec.input).map_err(|why| {
        Objection::Doubt(format!("the migration could not tell which columns it reads: {why}"))
    })?;
    match are_as_in_format_0(&job.spec, &listing.reading().columns) {
        true => Ok(()),
        false => Err(Objection::Certain(
            "this version would take other columns of its input, so they must be named".to_owned(),
        )),
    }
}

fn are_as_in_format_0(spec: &JobSpec, columns: &[ChosenColumn]) -> bool {
    let column = |role| columns.iter().find(|column| column.role == role);
    let is_at = |role, position| column(role).is_none_or(|column| column.position == position);
    let is_named = |role, name: &str| {
        column(role).and_then(|column| column.name.as_ref()).is_some_and(|it| it.eq_ignore_ascii_case(name))
    };
    let has_same_ends = is_at(ColumnRole::Source, 1) && is_at(ColumnRole::Target, 2)
        || KNOWN_ENDS
            .iter()
            .any(|(from, to)| is_named(ColumnRole::Source, from) && is_named(ColumnRole::Target, to));
    let program = &spec.program;
    let may_weigh =
        program.code.is_some() || program.name == "sssp" || program.parameters.contains_key("weighted");
    let ends_lead =
        [ColumnRole::Source, ColumnRole::Target].into_iter().all(|end| is_at(end, 1) || is_at(end, 2));
    let by_position = InputSpec { columns: ["1", "2", "3"].map(String::from).into(), ..spec.input.clone() };
    let has_same_weight = || match column(ColumnRole::Weight) {
        Some(weight) => is_named(ColumnRole::Weight, "weight") || ends_lead && weight.position == 3,
        None => column(ColumnRole::Source).is_none() || !ends_lead || Listing::list(&by_position).is_err(),
    };
    (!spec.input.columns.is_empty() || has_same_ends && (!may_weigh || has_same_weight()))
        && is_at(ColumnRole::Vertex, 1)
        && is_at(ColumnRole::InitialId, 1)
        && is_at(ColumnRole::InitialValue, 2)
}
