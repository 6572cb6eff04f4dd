//! A cluster's status as text: what is going on first, and no more than fits a screen.

use std::cmp::Reverse;

use indicatif::{HumanBytes, HumanCount};
use lockstep_protocol::{ClusterStatus, JobState, JobStatus, WorkerStatus};

use super::{state_and_reason, superstep, table};

/// A terminal of 24 lines has room for this many jobs and workers, beside the headings, a warning and the prompt.
const ROWS: usize = 15;
const MOST_WORKER_ROWS: usize = 5;
const MOST_STATE_CHARACTERS: usize = 60;

/// Unless it `is_complete`, it counts what does not fit.
pub fn cluster_text(status: &ClusterStatus, is_complete: bool) -> String {
    let mut jobs = Vec::from_iter(&status.jobs);
    // The queue keeps its order, and the newest of the ended jobs come first.
    jobs.sort_by_key(|job| {
        let ended = job.ended_unix_seconds.unwrap_or_default().to_bits();
        (job.state.has_ended(), job.state == JobState::Queued, Reverse(ended))
    });
    let workers =
        if is_complete || status.workers.len() <= MOST_WORKER_ROWS { &status.workers[..] } else { &[] };
    let (listed, unlisted) =
        jobs.split_at(if is_complete { jobs.len() } else { jobs.len().min(ROWS - workers.len()) });

    let mut parts = vec![match listed {
        [] => "No jobs".to_owned(),
        _ => {
            table("JOB\tPROGRAM\tSUPERSTEP\tTIME\tSTATE", listed.iter().map(|job| job_row(job, is_complete)))
        }
    }];
    let open = unlisted.iter().filter(|job| !job.state.has_ended()).count() as u64;
    let older = status.older_jobs.done + status.older_jobs.failed + status.older_jobs.cancelled;
    if let more @ 1.. = unlisted.len() as u64 + older {
        parts[0] += &format!(
            "\nNot listed: {} open jobs and {} ended ones",
            HumanCount(open),
            HumanCount(more - open)
        );
    }
    parts.push(match workers {
        [] => totals(&status.workers),
        _ => table("WORKER\tADDRESS\tTHREADS\tMEMORY\tBUILD\tJOB", workers.iter().map(worker_row)),
    });
    parts.extend(status.build_warning().map(|warning| format!("WARNING: {warning}")));
    let is_abridged = !unlisted.is_empty() || workers.len() < status.workers.len();
    parts.join("\n\n") + if is_abridged { "\nAdd --all for the full lists." } else { "" }
}

fn job_row(job: &JobStatus, is_complete: bool) -> String {
    let mut state = state_and_reason(job).replace(['\n', '\t'], " ");
    if !is_complete && let Some((end, _)) = state.char_indices().nth(MOST_STATE_CHARACTERS) {
        state.replace_range(end.., "...");
    }
    format!("{}\t{}\t{}\t{:.1} s\t{state}", job.job, job.program, superstep(job), job.seconds.total)
}

fn worker_row(worker: &WorkerStatus) -> String {
    let job = worker.job.as_ref().map_or("standing by", |job| &job.0);
    let memory = HumanBytes(worker.memory_bytes);
    format!("{}\t{}\t{}\t{memory}\t{}\t{job}", worker.name, worker.address, worker.threads, worker.build)
}

fn totals(workers: &[WorkerStatus]) -> String {
    if workers.is_empty() {
        return "No workers".to_owned();
    }
    let sum = |of: fn(&WorkerStatus) -> u64| workers.iter().map(of).sum();
    format!(
        "{} workers with {} threads and {} of memory; {} standing by",
        HumanCount(sum(|_| 1)),
        HumanCount(sum(|it| it.threads.into())),
        HumanBytes(sum(|it| it.memory_bytes)),
        HumanCount(sum(|it| it.job.is_none().into()))
    )
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::JobId;

    use super::*;

    fn job(id: String, state: JobState, ended_unix_seconds: Option<f64>) -> JobStatus {
        JobStatus {
            job: JobId(id),
            state,
            ended_unix_seconds,
            reason: Some("why\n".repeat(99)),
            ..JobStatus::default()
        }
    }

    #[test]
    fn open_jobs_come_first_and_any_cluster_fits_a_screen() {
        for (workers, queued) in [(0, 2), (5, 2), (800, 2), (5, 300), (800, 300)] {
            let ended = (0..100).map(|nth| job(format!("old-{nth}"), JobState::Done, Some(nth.into())));
            let waiting = (0..queued).map(|nth| job(format!("next-{nth}"), JobState::Queued, None));
            let status = ClusterStatus {
                jobs: ended.chain(waiting).chain([job("now".into(), JobState::Running, None)]).collect(),
                workers: vec![WorkerStatus::default(); workers],
                ..ClusterStatus::default()
            };
            let text = cluster_text(&status, false);
            let names = Vec::from_iter(text.lines().skip(1).take(4).filter_map(|it| it.split(' ').next()));
            assert_eq!(names, ["now", "next-0", "next-1", if queued == 2 { "old-99" } else { "next-2" }]);
            assert!(text.lines().count() < 22 && text.lines().all(|it| it.len() <= 120), "{text}");
            assert!(text.contains("Not listed") && text.contains("--all"), "{text}");
            assert!(cluster_text(&status, true).lines().count() > 100 + queued + workers);
        }
    }
}
