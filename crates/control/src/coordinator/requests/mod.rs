//! Answers to clients.
//!
//! What the ledger holds of a job that is named by its key stays true, so "submitted" and that job's end are told at once.
//! A successor's ledger may have more jobs, and may have given an id to a retry. So "no such job", "the queue is full" and all
//! that is said of a stopped job by its id alone wait until the log has confirmed that we still lead.
//! A status is told even when the store is down, marked as in doubt. A caller that needs proof gets it without that mark only
//! after the same confirmation.

mod decision;
mod forgotten;
mod held;
mod lookups;
mod submission;
mod view;

use std::collections::BTreeMap;
use std::time::Duration;

use decision::SubmissionDecision;
use forgotten::Recalls;
use lockstep_protocol::{Finding, Fingerprint, JobHistory, JobId, JobRef, JobState, Refusal, Reply, Request};
use lockstep_store::Error;
pub(super) use view::View;

use crate::action::{Outbox, reply};
use crate::io::{Io, Task};
use crate::job::history;
use crate::ledger::{Entry, JobRecord, Ledger, Stage};
use crate::log::{Log, Ticket};
use crate::output::inspection::{self, Look, Readings};
use crate::{ConnectionId, Tick, fingerprint};

const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// How long an answer waits for proof that we lead, before it goes out as in doubt.
const PROOF_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Requests {
    io: Io,
    callers: BTreeMap<ConnectionId, Caller>,
    readings: Readings,
    recalls: Recalls,
}

struct Caller {
    request: Request,
    needs_proof: bool,
    /// Whether the request came without a key. It gets that of the job that it first finds, and so follows no retry.
    is_by_id: bool,
    since: Tick,
    validation: Option<decision::Validation>,
    recalling: Option<Task<Result<JobHistory, Error>>>,
    checking: Option<Task<Look>>,
    finding_input: Option<Task<Result<Fingerprint, String>>>,
    forgotten: forgotten::Forgotten,
    ticket: Option<Ticket>,
    scrub: Option<Ticket>,
}

impl Requests {
    pub fn new(io: &Io) -> Requests {
        Requests {
            io: io.clone(),
            callers: BTreeMap::new(),
            readings: Readings::default(),
            recalls: Recalls::default(),
        }
    }

    pub fn receive(&mut self, connection: ConnectionId, request: Request, needs_proof: bool) {
        self.callers.insert(
            connection,
            Caller {
                request,
                needs_proof,
                is_by_id: false,
                since: self.io.now(),
                validation: None,
                recalling: None,
                checking: None,
                finding_input: None,
                forgotten: Default::default(),
                ticket: None,
                scrub: None,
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

    pub fn cancellations<'a>(&self, ledger: &'a Ledger) -> impl Iterator<Item = &'a JobId> {
        self.callers.values().filter_map(|caller| match &caller.request {
            Request::Cancel(job) => ledger.find(job).filter(|it| it.stage != Stage::Ended).map(|it| &it.id),
            _ => None,
        })
    }

    /// Returns one submission at most, so that each is judged with all before it in the ledger.
    pub fn step(&mut self, view: &View, log: &mut Log, outbox: &mut Outbox) -> Option<Entry> {
        let mut submission = None;
        self.recalls.step(&self.io, log);
        self.callers.retain(|connection, caller| {
            // No successor could read a job that is logged behind a hole.
            let awaits_scrub =
                matches!(caller.request, Request::Submit(..)) && !log.has_scrubbed(&mut caller.scrub);
            let decision = caller.rule(&self.io, view, log, &mut self.readings, &mut self.recalls);
            let answer = match self.recalls.complete(&self.io, log, caller.since, decision) {
                SubmissionDecision::Log(_) if awaits_scrub => None,
                SubmissionDecision::Wait => None,
                SubmissionDecision::Tell(answer) => caller.prove(&self.io, log, answer),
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

fn job_of(request: &mut Request) -> Option<&mut JobRef> {
    match request {
        Request::Status(job)
        | Request::Resolve(job)
        | Request::Watch(job)
        | Request::Cancel(job)
        | Request::Resume(job)
        | Request::History(job)
        | Request::CheckOutput(job)
        | Request::FindInput(job) => Some(job),
        Request::Submit(..) | Request::Cluster | Request::Obstacle | Request::Beat(_) => None,
    }
}

impl Caller {
    /// Whether we are known to have led after the request came.
    fn is_confirmed(&mut self, log: &mut Log) -> bool {
        let ticket = *self.ticket.get_or_insert_with(|| log.ticket());
        log.has_confirmed(ticket)
    }

    /// Holds back an answer that a successor may have outdated, until it is confirmed or marked.
    fn prove(&mut self, io: &Io, log: &mut Log, mut answer: Reply) -> Option<Reply> {
        let may_be_retried = self.is_by_id
            && job_of(&mut self.request)
                .and_then(|job| log.ledger().find(job).or(self.forgotten.found.as_deref()))
                .is_some_and(JobRecord::has_stopped);
        // A reader over HTTP never sees the mark.
        if may_be_retried && (self.needs_proof || self.request.is_a_change()) {
            return self.is_confirmed(log).then_some(answer);
        }
        let in_doubt = match &mut answer {
            _ if !(may_be_retried || self.needs_proof || matches!(self.request, Request::Resolve(_))) => {
                return Some(answer);
            }
            Reply::Job { status, .. } if status.state.has_ended() && !may_be_retried => return Some(answer),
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

    fn rule(
        &mut self,
        io: &Io,
        view: &View,
        log: &Log,
        readings: &mut Readings,
        recalls: &mut Recalls,
    ) -> SubmissionDecision {
        let ledger = log.ledger();
        let subject = match &mut self.request {
            Request::Submit(id, ..) => Some(JobRef { id: id.clone(), key: None }),
            request => job_of(request).cloned(),
        };
        let forgotten =
            match subject.map(|job| recalls.find(io, log, &job, (self.since, &mut self.forgotten))) {
                Some(Err(decision)) => return *decision,
                Some(Ok(found)) => found,
                None => None,
            };
        let job = match &self.request {
            Request::Submit(id, spec, submitter, input) => {
                let earlier = ledger.jobs.get(id).or(forgotten.as_deref());
                let again = earlier.and_then(|it| submission::rule_again(view, it, spec, *submitter));
                let (call, past) = ((id, &**spec, *submitter, input), (self.since, earlier.is_some()));
                return again
                    .unwrap_or_else(|| submission::rule(io, view, ledger, call, past, &mut self.validation));
            }
            Request::Beat(_) => unreachable!("the coordinator answers for its beacon"),
            Request::Obstacle => {
                let unpinned = || view.job(ledger.open_records().find(|it| it.awaits_pin())?).reason;
                let listing = || unpinned().map(|why| format!("listing the input of a new job: {why}"));
                return SubmissionDecision::Tell(Reply::Obstacle(log.obstacle().or_else(listing)));
            }
            Request::Cluster => {
                return SubmissionDecision::Tell(Reply::Cluster {
                    status: view.cluster(log),
                    in_doubt: view.in_doubt,
                });
            }
            _ => job_of(&mut self.request).expect("the other requests are about a job"),
        };
        let Some(record @ JobRecord { id, .. }) = ledger.find(job).or(forgotten.as_deref()) else {
            return SubmissionDecision::TellIfStillLeading(Reply::NoSuchJob);
        };
        self.is_by_id |= job.key.replace(record.submission).is_none();
        if record.is_held
            && let Some(decision) = held::rule(io, view.config, &self.request, record, &mut self.validation)
        {
            return decision;
        }
        let is_open = record.stage != Stage::Ended;
        let is_stuck = || view.jobs.iter().any(|job| job.id() == id && job.is_stuck());
        let is_too_late = || match record.stage {
            Stage::Committed | Stage::Verified(_) | Stage::Retracting(_) => !is_stuck(),
            Stage::Published => true,
            _ => record.tally.status.state == JobState::Done,
        };
        match self.request {
            Request::History(_) => self.rule_history(io, view, record),
            Request::CheckOutput(_) => self.rule_check(io, record, readings),
            Request::FindInput(_) => {
                let found =
                    self.finding_input.get_or_insert_with(|| fingerprint::find_input(io, record)).poll();
                found
                    .cloned()
                    .map(Reply::InputFound)
                    .map_or(SubmissionDecision::Wait, SubmissionDecision::Tell)
            }
            Request::Cancel(_) if is_too_late() => SubmissionDecision::Tell(Reply::Refused(
                Refusal::Committed,
                format!("job {id} cannot be cancelled: its output is committed"),
            )),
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
    fn rule_check(&mut self, io: &Io, record: &JobRecord, readings: &mut Readings) -> SubmissionDecision {
        let finding = match self.checking.get_or_insert_with(|| inspection::look(io, record)).poll() {
            None => None,
            Some(Look::Settled(finding)) => Some(finding.clone()),
            Some(Look::Doubtful(files)) => readings.judge(io, record, files),
        };
        if let Some(finding) = finding.clone() {
            self.checking = Some(Task::start(io, |_| async { Look::Settled(finding) }));
        }
        match finding {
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
        if let Some(job) = view.jobs.iter().find(|job| job.key() == record.key) {
            return tell(job.history(view.membership), view.in_doubt);
        }
        let recall = || history::recall(io, &view.config.store_url, record);
        let past =
            match view.history_recorders.iter().find(|history_recorder| history_recorder.job() == record.key)
            {
                Some(history_recorder) => Some(Ok(history_recorder.history(None, view.membership))),
                None => self.recalling.get_or_insert_with(recall).poll().cloned(),
            };
        match past {
            None => SubmissionDecision::Wait,
            Some(Ok(history)) => tell(history::conclude(history, &record.tally.status), false),
            Some(Err(error)) => SubmissionDecision::Tell(Reply::Refused(
                Refusal::Other,
                format!("cannot read the history of job {}: {error}", record.id),
            )),
        }
    }
}
