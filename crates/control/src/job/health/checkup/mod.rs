//! Puts together what the members of a checkup find, and names who is at fault.
//!
//! It stands in for the diagnosis of an ordinary job, which gets round a fault by another attempt on other
//! workers. Invariant: a checkup has one attempt, and is sound only if every member finishes it with
//! nothing to complain of. Any symptom leads to a verdict within a few failure timeouts, and the
//! time limit ends the checkup with what is known by then.

mod machines;
mod observations;

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{FailureReason, Findings, MachineFault, Phase, Problem, Rank};

use self::machines::MachineCheck;
use super::verdict::Health;
use super::vertex_cover::vertex_cover;
use crate::Tick;
use crate::io::Io;
use crate::job::attempt::LiveAttempt;
use crate::job::history::barrier;
use crate::job::placement::Placer;
use crate::job::status::{Meter, list};
use crate::ledger::JobRecord;

/// How long a verdict waits for members that are still trying the store.
const LONGEST_INQUIRY_TIMEOUTS: u32 = 4;
/// Shorter waits are part of every round.
const NOTABLE_WAIT_SECONDS: f64 = 0.25;
/// Keep a log entry and a screen small when a whole cluster is broken.
const MOST_PROBLEMS_OF_A_KIND: usize = 10;

const LINK_ADVICE: &str =
    "check --listen and --advertise, any firewall on the way, and that large packets get through";

/// Gives the reason to end a job if it is a checkup that has reached its time limit, and notes that in its status.
pub(in crate::job) fn enforce_time_limit(io: &Io, record: &JobRecord, meter: &mut Meter) -> Option<String> {
    let left = record.spec.checkup.as_ref()?.time_limit.saturating_sub(meter.age());
    io.has_reached(io.now() + left).then(|| {
        meter.checkup().is_out_of_time = true;
        "the checkup reached its time limit".to_owned()
    })
}

#[derive(Default)]
pub(super) struct Checkup {
    /// One that has come back since is no less at fault.
    lost: BTreeSet<Rank>,
    failing_since: Option<Tick>,
    survey: MachineCheck,
}

impl Checkup {
    pub fn examine(&mut self, placer: &Placer, meter: &mut Meter) -> Health {
        let Placer { record, attempt, context, .. } = *placer;
        let io = context.io;
        self.lost.extend(attempt.ranks().filter(|&rank| attempt.is_lost(rank, context.membership)));
        let is_unfinished = attempt.common_phase() < Phase::Finished;
        let overdue = if is_unfinished { enforce_time_limit(io, record, meter) } else { None };
        let status = meter.checkup();
        if let Some(first) = findings(attempt, Rank(0)) {
            (status.position, status.measurements) = (first.position, first.measurements.clone());
        }
        status.waiting_for = awaited(attempt, io.now());
        self.survey.update(io.now(), record, attempt, status, !is_unfinished || overdue.is_some());
        if !self.lost.is_empty() || attempt.failures().next().is_some() {
            // A member or a link that has stopped looks slow to its peers, and is named for what it is.
            status.machines.iter_mut().for_each(|fault| (fault.slow_in, fault.slow_out) = (None, None));
            status.machines.retain(|fault| fault.lossy_in.or(fault.lossy_out).is_some());
        }
        if let Some(reason) = overdue {
            // Members stop at the limit by themselves, so a symptom that shows only now may be of their stopping.
            status.problems = match self.failing_since {
                Some(_) => self.problems(attempt, &status.machines),
                None => store_refusals(attempt),
            };
            return Health::Hopeless(reason);
        }
        if is_unfinished {
            if self.lost.is_empty() && attempt.failures().next().is_none() {
                return Health::Sound;
            }
            // The far end of a link, or the loss of a frozen worker, takes up to a timeout longer to show.
            let (since, timeout) =
                (*self.failing_since.get_or_insert(io.now()), context.config.failure_timeout);
            let all_have_spoken =
                attempt.ranks().all(|rank| self.is_down(attempt, rank) || has_tried_store(attempt, rank));
            if !io.has_reached(since + timeout * if all_have_spoken { 1 } else { LONGEST_INQUIRY_TIMEOUTS }) {
                return Health::Failing("finding out what is wrong".to_owned());
            }
        }
        status.problems = self.problems(attempt, &status.machines);
        status.problems.first().map_or(Health::Sound, |first| Health::Hopeless(first.text.clone()))
    }

    /// Waiting in vain is evidence only if nothing else explains it.
    fn problems(&self, attempt: &LiveAttempt, machines: &[MachineFault]) -> Vec<Problem> {
        let mut problems = [self.workers_down(attempt), self.broken_links(attempt, machines)].concat();
        if problems.is_empty() {
            let unheard =
                all_findings(attempt).flat_map(|(rank, it)| it.unheard.iter().map(move |&peer| (rank, peer)));
            problems = blame(attempt, unheard, "far too slow");
        }
        if problems.is_empty() {
            let failures = attempt.failures().map(|(rank, failure)| (rank, what_of(failure)));
            problems = grouped(attempt, failures, |who, what| {
                format!("on {who}, {what}; look for an overloaded machine or network, or ask for fewer bytes")
            });
        }
        problems.extend(store_refusals(attempt));
        problems
    }

    fn is_down(&self, attempt: &LiveAttempt, rank: Rank) -> bool {
        let failure = attempt.progress(rank).and_then(|progress| progress.failure.as_ref());
        self.lost.contains(&rank)
            || matches!(failure, Some(FailureReason::Broken(_) | FailureReason::Unfit(_)))
    }

    fn workers_down(&self, attempt: &LiveAttempt) -> Vec<Problem> {
        let how = |rank| match attempt.progress(rank).and_then(|progress| progress.failure.as_ref()) {
            Some(failure) if !self.lost.contains(&rank) => (rank, what_of(failure)),
            _ => (rank, "the coordinator lost touch".to_owned()),
        };
        grouped(attempt, attempt.ranks().filter(|&rank| self.is_down(attempt, rank)).map(how), |who, how| {
            format!("{who} dropped out: {how}; look at the machine and at the worker's log")
        })
    }

    fn broken_links(&self, attempt: &LiveAttempt, machines: &[MachineFault]) -> Vec<Problem> {
        let unlinked =
            all_findings(attempt).flat_map(|(rank, it)| it.unlinked.iter().map(move |&peer| (rank, peer)));
        let broken = attempt.failures().filter_map(|(rank, failure)| match failure {
            FailureReason::Unreachable(peer) => Some((rank, *peer)),
            _ => None,
        });
        let is_unexplained = |&(a, b): &(Rank, Rank)| !self.is_down(attempt, a) && !self.is_down(attempt, b);
        // A link to a machine that loses packets says nothing against its other end.
        let is_faulty = |rank: &Rank| machines.iter().any(|it| it.machine == attempt.worker(*rank).machine);
        let (explained, rest): (Vec<_>, Vec<_>) =
            unlinked.chain(broken).filter(is_unexplained).partition(|(a, b)| is_faulty(a) || is_faulty(b));
        let ends = BTreeSet::from_iter(explained.into_iter().flat_map(|(a, b)| [a, b]).filter(is_faulty));
        let mut problems = grouped(attempt, ends.into_iter().map(|rank| (rank, String::new())), |who, _| {
            format!("a connection of {who} fell silent, most likely from the loss of packets at that end")
        });
        problems.extend(blame(attempt, rest.into_iter(), "broken"));
        problems
    }
}

/// Gives the names of the members that hold the others up.
fn awaited(attempt: &LiveAttempt, now: Tick) -> Vec<String> {
    let late: Vec<Rank> = attempt.ranks().filter(|&rank| !has_tried_store(attempt, rank)).collect();
    if !late.is_empty() {
        return names(attempt, &late);
    }
    let barrier = barrier::status(attempt, now).filter(|it| it.seconds >= NOTABLE_WAIT_SECONDS);
    let mut awaited = barrier.map(|it| it.waiting_for).unwrap_or_default();
    // A member behind a slow link waits for all its peers as they wait for it, but it has by far the most waiters.
    let mut waiters: BTreeMap<&str, usize> = BTreeMap::new();
    let peers = attempt.ranks().filter_map(|rank| attempt.wait(rank)).flat_map(|(wait, _)| &wait.peers);
    for &peer in peers.filter(|peer| peer.index() < attempt.members().len()) {
        *waiters.entry(attempt.name(peer)).or_default() += 1;
    }
    let count = |name: &String| waiters.get(name.as_str()).copied().unwrap_or_default();
    let most = awaited.iter().map(count).max().unwrap_or_default();
    awaited.retain(|name| 2 * count(name) > most);
    awaited
}

fn has_tried_store(attempt: &LiveAttempt, rank: Rank) -> bool {
    findings(attempt, rank).is_some_and(|it| it.store.is_some())
}

fn store_refusals(attempt: &LiveAttempt) -> Vec<Problem> {
    let refusals = all_findings(attempt).filter_map(|(rank, it)| Some((rank, it.store.clone()?.err()?)));
    grouped(attempt, refusals, |who, why| {
        format!("{who} cannot use the store: {why}; check the way there, the credentials, or the mount")
    })
}

/// Names a worker that has several bad links, and both ends of a link that is the only bad one of either.
fn blame(attempt: &LiveAttempt, complaints: impl Iterator<Item = (Rank, Rank)>, fault: &str) -> Vec<Problem> {
    let mut links: BTreeSet<(Rank, Rank)> = complaints.map(|(a, b)| (a.min(b), a.max(b))).collect();
    let located = |rank: Rank| format!("{} ({})", attempt.name(rank), attempt.worker(rank).address);
    let culprits = vertex_cover(links.iter().copied().collect());
    abridged(culprits.into_iter().map(|culprit| {
        let own = links.extract_if(.., |&(a, b)| a == culprit || b == culprit);
        let peers: Vec<Rank> = own.map(|(a, b)| if a == culprit { b } else { a }).collect();
        let (at_fault, what) = match peers[..] {
            [peer] => {
                let (a, b) = (peer.min(culprit), peer.max(culprit));
                (vec![a, b], format!("the link between workers {} and {} is", located(a), located(b)))
            }
            _ => (
                vec![culprit],
                format!("the links of worker {} to {} are", located(culprit), who(attempt, &peers)),
            ),
        };
        Problem { workers: names(attempt, &at_fault), text: format!("{what} {fault}; {LINK_ADVICE}") }
    }))
}

/// One problem for all members of which the same is said.
fn grouped(
    attempt: &LiveAttempt,
    statements: impl Iterator<Item = (Rank, String)>,
    text: impl Fn(String, String) -> String,
) -> Vec<Problem> {
    let mut groups: BTreeMap<String, Vec<Rank>> = BTreeMap::new();
    statements.for_each(|(rank, what)| groups.entry(what).or_default().push(rank));
    let problem = |(what, ranks): (String, Vec<Rank>)| Problem {
        workers: names(attempt, &ranks),
        text: text(who(attempt, &ranks), what),
    };
    abridged(groups.into_iter().map(problem))
}

/// The last stands for all that are left out, and has their workers' names.
fn abridged(mut problems: impl Iterator<Item = Problem>) -> Vec<Problem> {
    let mut told: Vec<Problem> = problems.by_ref().take(MOST_PROBLEMS_OF_A_KIND).collect();
    let rest: Vec<Vec<String>> = problems.map(|problem| problem.workers).collect();
    if !rest.is_empty() {
        let text = format!("there are {} more problems of this kind; --json names their workers", rest.len());
        told.push(Problem { workers: BTreeSet::from_iter(rest.concat()).into_iter().collect(), text });
    }
    told
}

fn who(attempt: &LiveAttempt, ranks: &[Rank]) -> String {
    list("worker", ranks.iter().map(|&rank| attempt.name(rank)).collect())
}

fn names(attempt: &LiveAttempt, ranks: &[Rank]) -> Vec<String> {
    ranks.iter().map(|&rank| attempt.name(rank).to_owned()).collect()
}

fn what_of(failure: &FailureReason) -> String {
    match failure {
        FailureReason::Fatal(what)
        | FailureReason::Broken(what)
        | FailureReason::Unfit(what)
        | FailureReason::Refused(what) => what.clone(),
        other => format!("{other:?}"),
    }
}

fn findings(attempt: &LiveAttempt, rank: Rank) -> Option<&Findings> {
    attempt.progress(rank)?.findings.as_deref()
}

fn all_findings(attempt: &LiveAttempt) -> impl Iterator<Item = (Rank, &Findings)> {
    attempt.ranks().filter_map(|rank| Some((rank, findings(attempt, rank)?)))
}
