//! Whether a job is taken in. One that is submitted again with the same spec is the same job.

use std::time::Duration;

use lockstep_protocol::{
    JobId, JobKey, JobSpec, Refusal, Reply, SubmittedInput, Submitter, check_worker_counts,
};

use super::decision::{SubmissionDecision, Validation};
use super::view::View;
use crate::Tick;
use crate::config::Config;
use crate::io::{Io, Task};
use crate::ledger::{Entry, JobRecord, Ledger, Stage};
use crate::log::check_readable;
use crate::output::{Output, claim};

/// If the output's store is too slow to validate, the job is accepted, and its claim has the last word.
const VALIDATION_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether a job that is in the log is not yet acknowledged, since the coordinator is listing its input. An outage of a
/// bucket holds no submitter up, because no other files can appear in the bucket's place.
fn awaits_pin(view: &View, record: &JobRecord) -> bool {
    let is_held_up = || view.jobs.iter().any(|job| *job.id() == record.id && job.is_held_up_here());
    record.awaits_pin()
        && !record.is_held
        && !(record.spec.input.urls().all(|url| url.contains("://")) && is_held_up())
}

/// Decides on a submission whose id is in the log already. Returns `None` if it is to take that job's place.
pub(super) fn rule_again(
    view: &View,
    record: &JobRecord,
    spec: &JobSpec,
    submitter: Submitter,
) -> Option<SubmissionDecision> {
    let is_own = record.submission == submitter.key;
    let is_about_to_fail =
        matches!(record.input, SubmittedInput::Bad(_)) && record.stage == Stage::Active && !record.is_held;
    let answer = if record.earlier_runs.iter().any(|run| run.submission == submitter.key) {
        return Some(SubmissionDecision::Tell(Reply::Submitted));
    } else if awaits_pin(view, record) || is_about_to_fail && !is_own {
        return Some(SubmissionDecision::Wait);
    } else if submitter.may_retry && !is_own && record.has_stopped() {
        return (record.stage != Stage::Ended).then_some(SubmissionDecision::Wait);
    } else if !asks_for_the_same(record, spec) {
        let what = if record.spec.program.code == spec.program.code { "options" } else { "code" };
        Reply::Refused(
            Refusal::IdTaken,
            format!("job {} exists, with other {what}; choose another id", record.id),
        )
    } else if is_own {
        return Some(SubmissionDecision::Tell(Reply::Submitted));
    } else {
        Reply::SubmittedBefore(Box::new(view.job(record)), record.input_files())
    };
    Some(SubmissionDecision::TellIfStillLeading(answer))
}

/// Each release derives the layout of a prepared graph from the user's options in its own way.
fn asks_for_the_same(record: &JobRecord, spec: &JobSpec) -> bool {
    let mut spec = spec.clone();
    // This follows from the program, and earlier releases did not record it.
    spec.input.ignores_direction = record.spec.input.ignores_direction;
    // This only ever refuses an input.
    spec.input.are_ids_inferred = record.spec.input.are_ids_inferred;
    let directions = |spec: &JobSpec| spec.prepare.map(|layout| layout.both_ways);
    match record.legacy.is_some() && directions(&record.spec) == directions(&spec) {
        true => record.spec == JobSpec { prepare: record.spec.prepare, ..spec },
        false => record.spec == spec,
    }
}

/// For an id that is not in the log, or whose job is retried.
pub(super) fn rule(
    io: &Io,
    &View { config, membership, .. }: &View,
    ledger: &Ledger,
    (id, spec, submitter @ Submitter { key: submission, .. }, input): (
        &JobId,
        &JobSpec,
        Submitter,
        &SubmittedInput,
    ),
    (since, is_retry): (Tick, bool),
    validation: &mut Option<Validation>,
) -> SubmissionDecision {
    let checked = id.check().and(check_worker_counts(spec.workers, spec.min_workers));
    let output = match checked.and(Output::at(&spec.output)) {
        Ok(output) => output,
        Err(reason) => return SubmissionDecision::Tell(Reply::Refused(Refusal::Other, reason)),
    };
    if let Err((refusal, reason)) = check_room(config, ledger, spec) {
        return SubmissionDecision::TellIfStillLeading(Reply::Refused(refusal, reason));
    }
    let output = output.submitted_as(submission, submitter.ignore_fstab);
    let validate = |io| claim::validate(io, output);
    match validation.get_or_insert_with(|| Task::start(io, validate)).poll() {
        Some(Err(error)) => {
            SubmissionDecision::TellIfStillLeading(Reply::Refused(Refusal::Other, error.to_string()))
        }
        None if !io.has_reached(since + VALIDATION_TIMEOUT) => SubmissionDecision::Wait,
        _ => {
            let entry = Entry::Submitted {
                id: id.clone(),
                key: JobKey(io.nonce()),
                submission,
                folder: submitter.folder(id),
                spec: Box::new(spec.clone()),
                input: input.clone(),
                unix_seconds: config.unix_seconds(io) - (io.now() - since).as_secs_f64(),
                cluster_workers: membership.unlogged_size(ledger),
                ignore_fstab: submitter.ignore_fstab,
                is_retry,
            };
            match check_readable(&entry) {
                Ok(()) => SubmissionDecision::Log(entry),
                Err(reason) => SubmissionDecision::Tell(Reply::Refused(Refusal::Other, reason)),
            }
        }
    }
}

fn check_room(config: &Config, ledger: &Ledger, spec: &JobSpec) -> Result<(), (Refusal, String)> {
    if let Some(holder) = ledger.open_records().find(|job| job.spec.output == spec.output) {
        return Err((
            Refusal::Other,
            format!(
                "the output {} is in use: it is claimed by job {}; wait for that job, cancel it, or choose \
             another folder",
                spec.output, holder.id
            ),
        ));
    }
    // One that is being cancelled is shown as queued until it has ended, so it counts. One that an upgrade has set back does not.
    let queued = ledger.open_records().filter(|job| job.start.is_none() && job.last_attempt.0 == 0).count();
    if queued >= config.max_queued_jobs as usize && !ledger.open_jobs.is_empty() {
        let reason = format!("the cluster is full, and so is its queue of {queued} jobs; try again later");
        return Err((Refusal::QueueFull, reason));
    }
    Ok(())
}
