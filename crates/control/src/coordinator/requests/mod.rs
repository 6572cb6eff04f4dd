//! Answers to clients.
//!
//! What the ledger holds stays true, so "submitted" and a job's end are told at once. What it lacks may
//! be in a successor's, so "no such job" and "the queue is full" wait until the log has confirmed that
//! we still lead. A running job's status is told even when the store is down, marked as in doubt.
//! A caller that needs proof gets it without that mark only after the same confirmation.

mod held;
mod submission;
mod view;

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Finding, JobHistory, JobId, JobState, Reply, Request};
use lockstep_store::Error;
use submission::SubmissionDecision;
pub(super) use view::View;

use crate::action::{Outbox, reply};
use crate::io::{Io, Task};
use crate::job::history;
use crate::ledger::{Entry, JobRecord, Stage};
use crate::log::{Log, Ticket};
use crate::{ConnectionId, Tick, fingerprint};

const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// How long an answer waits for proof that we lead, before it goes out as in doubt.
const PROOF_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Requests {
    io: Io,
    callers: BTreeMap<ConnectionId, Caller>,
}

struct Caller {
    request: Request,
    needs_proof: bool,
    since: Tick,
    validation: Option<submission::Validation>,
    recalling: Option<Task<Result<JobHistory, Error>>>,
    checking: Option<Task<Finding>>,
    ticket: Option<Ticket>,
}

impl Requests {
    pub fn new(io: &Io) -> Requests {
        Requests { io: io.clone(), callers: BTreeMap::new() }
    }

    pub fn receive(&mut self, connection: ConnectionId, request: Request, needs_proof: bool) {
        self.callers.insert(
            connection,
            Caller {
                request,
                needs_proof,
                since: self.io.now(),
                validation: None,
                recalling: None,
                checking: None,
                ticket: None,
            },
        );
        self.io.step_soon();
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.callers.remove(&connection);
    }

    pub fn close(self, outbox: &mut Outbox) {
        outbox.extend(self.callers.into_keys().map(|connection| reply(connection, Reply::NotLeader)));
    }

    pub fn cancellations(&self) -> impl Iterator<Item = &JobId> {
        self.callers.values().filter_map(|caller| match &caller.request {
            Request::Cancel(id) => Some(id),
            _ => None,
        })
    }

    /// Returns one submission at most, so that each is judged with all before it in the ledger.
    pub fn step(&mut self, view: &View, log: &mut Log, outbox: &mut Outbox) -> Option<Entry> {
        let mut submission = None;
        self.callers.retain(|connection, caller| {
            let answer = match caller.rule(&self.io, view, log) {
                SubmissionDecision::Wait => None,
                SubmissionDecision::Tell(answer) if caller.needs_proof => caller.prove(&self.io, log, answer),
                SubmissionDecision::Tell(answer) => Some(answer),
                SubmissionDecision::TellIfStillLeading(answer) => caller.is_confirmed(log).then_some(answer),
                SubmissionDecision::Log(entry) => {
                    submission.get_or_insert(entry);
                    None
                }
            };
            answer.map(|answer| outbox.push_back(reply(*connection, with_doubt_told(answer)))).is_none()
        });
        submission
    }
}

/// A deposed leader loses its workers to its successor, and then takes jobs for paused that are not. Whoever reads that must
/// know before they act on it.
fn with_doubt_told(mut answer: Reply) -> Reply {
    let statuses = match &mut answer {
        Reply::Job { status, in_doubt: true } => std::slice::from_mut(&mut **status),
        Reply::Cluster { status, in_doubt: true } => &mut status.jobs[..],
        _ => &mut [],
    };
    let failed = statuses.iter_mut().filter(|it| matches!(it.state, JobState::Paused | JobState::Recovering));
    for reason in failed.filter_map(|status| status.reason.as_mut()) {
        reason.push_str(
            "; this may be out of date, since the coordinator cannot see in the store that it still leads",
        );
    }
    answer
}

impl Caller {
    /// Whether we are known to have led after the request came.
    fn is_confirmed(&mut self, log: &mut Log) -> bool {
        let ticket = *self.ticket.get_or_insert_with(|| log.ticket());
        log.has_confirmed(ticket)
    }

    /// Holds back an answer that a successor may have outdated, until it is confirmed or marked.
    fn prove(&mut self, io: &Io, log: &mut Log, mut answer: Reply) -> Option<Reply> {
        let in_doubt = match &mut answer {
            Reply::Job { status, .. } if status.state.has_ended() => return Some(answer),
            Reply::Job { in_doubt, .. }
            | Reply::Cluster { in_doubt, .. }
            | Reply::History { in_doubt, .. } => in_doubt,
            _ => return Some(answer),
        };
        if self.is_confirmed(log) {
            return Some(answer);
        }
        // A leader that is in doubt already waits too: it may just have woken, with the store at hand.
        *in_doubt = true;
        io.has_reached(self.since + PROOF_TIMEOUT).then_some(answer)
    }

    fn rule(&mut self, io: &Io, view: &View, log: &Log) -> SubmissionDecision {
        let ledger = log.ledger();
        let id = match &self.request {
            Request::Submit(id, spec, submitter, input) => {
                return match ledger.jobs.get(id) {
                    Some(record)
                        if record.submission == submitter.key && submission::awaits_pin(view, record) =>
                    {
                        SubmissionDecision::Wait
                    }
                    Some(record) if !submission::is_retry(record, *submitter) => {
                        SubmissionDecision::Tell(submission::rule_again(view, record, spec, submitter.key))
                    }
                    Some(record) if record.stage != Stage::Ended => SubmissionDecision::Wait,
                    _ => submission::rule(
                        io,
                        view,
                        ledger,
                        (id, spec, *submitter, input),
                        self.since,
                        &mut self.validation,
                    ),
                };
            }
            Request::Beat(_) => unreachable!("the coordinator answers for its beacon"),
            Request::Obstacle => {
                let unpinned = || view.job(ledger.open_records().find(|it| it.awaits_pin())?).reason;
                let listing = || unpinned().map(|why| format!("listing the input of a new job: {why}"));
                return SubmissionDecision::Tell(Reply::Obstacle(log.obstacle().or_else(listing)));
            }
            Request::Cluster => {
                return SubmissionDecision::Tell(Reply::Cluster {
                    status: view.cluster(ledger),
                    in_doubt: view.in_doubt,
                });
            }
            Request::Status(id)
            | Request::Watch(id)
            | Request::Cancel(id)
            | Request::Resume(id)
            | Request::History(id)
            | Request::CheckOutput(id)
            | Request::CheckInput(id) => id,
        };
        let Some(record) = ledger.jobs.get(id) else {
            return SubmissionDecision::TellIfStillLeading(Reply::NoSuchJob);
        };
        if record.is_held
            && let Some(entry) = held::entry_for(&self.request, record, view.config.unix_seconds(io))
        {
            return SubmissionDecision::Log(entry);
        }
        let is_open = record.stage != Stage::Ended;
        let is_stuck = || view.jobs.iter().any(|job| job.id() == id && job.is_stuck());
        let is_too_late = || match record.stage {
            Stage::Committed => !is_stuck(),
            Stage::Verified(_) | Stage::Retracting(_) | Stage::Published => true,
            _ => record.tally.status.state == JobState::Done,
        };
        match self.request {
            Request::History(_) => self.rule_history(io, view, record),
            Request::CheckOutput(_) => self.rule_check(|| fingerprint::check_output(io, record)),
            Request::CheckInput(_) => self.rule_check(|| fingerprint::check_input(io, record)),
            // The Python package looks for "its output is committed", and then waits for the job's end.
            Request::Cancel(_) if is_too_late() => SubmissionDecision::Tell(Reply::Refused(format!(
                "job {id} cannot be cancelled: its output is committed"
            ))),
            Request::Cancel(_) if is_open => SubmissionDecision::Wait,
            Request::Watch(_) if is_open && !io.has_reached(self.since + WATCH_INTERVAL) => {
                SubmissionDecision::Wait
            }
            _ => SubmissionDecision::Tell(Reply::Job {
                status: Box::new(view.job(record)),
                in_doubt: view.in_doubt && is_open,
            }),
        }
    }

    /// A deposed leader may not know yet that the job is done, so its failure to check is not final.
    fn rule_check(&mut self, start: impl FnOnce() -> Task<Finding>) -> SubmissionDecision {
        match self.checking.get_or_insert_with(start).poll().cloned() {
            None => SubmissionDecision::Wait,
            Some(unknown @ Finding::Unknown(_)) => {
                SubmissionDecision::TellIfStillLeading(Reply::Checked(unknown))
            }
            Some(finding) => SubmissionDecision::Tell(Reply::Checked(finding)),
        }
    }

    fn rule_history(&mut self, io: &Io, view: &View, record: &JobRecord) -> SubmissionDecision {
        let tell = |history, in_doubt| {
            SubmissionDecision::Tell(Reply::History { history: Box::new(history), in_doubt })
        };
        if let Some(job) = view.jobs.iter().find(|job| *job.id() == record.id) {
            return tell(job.history(view.membership), view.in_doubt);
        }
        let recall = || history::recall(io, &view.config.store_url, record);
        let past =
            match view.history_recorders.iter().find(|history_recorder| *history_recorder.job() == record.id)
            {
                Some(history_recorder) => Some(Ok(history_recorder.history(None, view.membership))),
                None => self.recalling.get_or_insert_with(recall).poll().cloned(),
            };
        match past {
            None => SubmissionDecision::Wait,
            Some(Ok(history)) => tell(history::conclude(history, &record.tally.status), false),
            Some(Err(error)) => SubmissionDecision::Tell(Reply::Refused(format!(
                "cannot read the history of job {}: {error}",
                record.id
            ))),
        }
    }
}
