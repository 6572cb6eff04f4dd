//! Finds members that are frozen or cut off, before the failure timeout has passed.
//!
//! A member is given up early only when neither the coordinator nor any of its peers hears from it. As in Rapid
//! (Suresh et al., 2018) that takes the word of many peers, and as in Lifeguard (Dadgar et al., 2018) the wait is
//! shorter the more of them agree. The workers of a machine share its link and its cores, so they are one observer.
//!
//! | The member's reports are overdue, and | It is given up after |
//! |---|---|
//! | Most observers miss it, and at least two | The suspicion timeout |
//! | Fewer observers miss it, and the rest cannot tell | The mean of that and the failure timeout |
//! | Some peer still hears it, or none can tell | The failure timeout, by the `membership` |
//!
//! As in an accrual failure detector, the suspicion timeout grows with the silences that have lately ended by
//! themselves, so a machine that is short of processor time or loses packets is given longer. A silence that most
//! members have shared counts for all of them, since some are always the last to come back from an outage.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{Phase, Rank, WorkerInfo};

use super::case::memory;
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::placement::Placer;
use crate::membership::Liveness;
use crate::periods::longest_report_gap;

/// A member is given this many times the longest silence that has lately ended on its machine.
const MARGIN: u32 = 3;

/// After a false alarm, every member is given this many times the silence that raised it.
const FALSE_ALARM_MARGIN: u32 = 2;

/// A member is given a second for so many of its edges, which take some tens of seconds to rebuild after a false alarm.
const EDGES_A_SECOND: f64 = 200e6;

#[derive(Default)]
pub(super) struct Silences {
    /// For how long each member of this attempt was overdue at the last look, if it was.
    overdue: BTreeMap<Rank, Duration>,
    /// Whether some member is overdue and missed by a peer, and has not been given up yet.
    has_suspects: bool,
    by_machine: BTreeMap<String, RecentMaximum>,
    false_alarms: RecentMaximum,
    /// The silences that most members have shared, and when the last of them that was of note went on.
    shared: RecentMaximum,
    shared_at: Option<Tick>,
    /// The members of this attempt that hear nobody at another site, as of just before the first gave it up.
    isolated: BTreeSet<Rank>,
    /// The workers that were given up less than a failure timeout ago, and when their reports were due.
    absent: Vec<(WorkerInfo, Tick)>,
    /// The leader has yet to pass these on to the membership.
    given_up: Vec<(WorkerInfo, Tick)>,
}

/// What the peers of an overdue member say of it.
struct PeerReports {
    observers: usize,
    accusers: usize,
    /// Whether some peer still hears it.
    is_heard: bool,
}

impl Silences {
    pub fn begin_attempt(&mut self) {
        self.overdue.clear();
        self.isolated.clear();
        self.has_suspects = false;
    }

    pub fn has_suspects(&self) -> bool {
        self.has_suspects
    }

    /// Whether most members were silent to the leader or to each other so lately that the links which are now found broken may have broken then.
    pub fn was_shared(&self, now: Tick, failure_timeout: Duration) -> bool {
        self.shared_at.is_some_and(|at| now - at < failure_timeout)
    }

    /// Returns the members that were cut off from all other sites when they gave the attempt up, if most were.
    pub fn isolated_majority(&self, attempt: &LiveAttempt) -> Option<Vec<Rank>> {
        are_most(self.isolated.len(), attempt).then(|| self.isolated.iter().copied().collect())
    }

    pub fn take_given_up(&mut self) -> Vec<(WorkerInfo, Tick)> {
        std::mem::take(&mut self.given_up)
    }

    pub fn examine(&mut self, placer: &Placer) {
        let Placer { attempt, context, .. } = *placer;
        let (io, now, timeout) = (context.io, context.io.now(), context.config.failure_timeout);
        self.count_false_alarms(now, placer);
        self.observe(now, placer);

        let (mut expired, mut missed_by_most) = (BTreeSet::new(), BTreeSet::new());
        // Most reports that are overdue are only a little late.
        let is_absent = |peer| {
            self.overdue.get(&peer).is_some_and(|&overdue| overdue > context.config.suspicion_timeout / 2)
                || attempt.is_lost(peer, context.membership)
        };
        // All reports are overdue when the coordinator is short of time, so only the accused are looked into.
        let accusations = attempt.progresses().filter_map(|it| it.silent_peers.as_ref());
        let accused = BTreeSet::from_iter(accusations.flatten());
        self.has_suspects = false;
        for (&rank, &overdue) in self.overdue.iter().filter(|(rank, _)| accused.contains(rank)) {
            let PeerReports { observers, accusers, is_heard } = PeerReports::gather(attempt, rank, is_absent);
            self.has_suspects |= accusers > 0;
            if accusers == 0 || is_heard {
                continue;
            }
            let mut wait = self.suspicion_timeout(now, attempt.worker(rank), placer);
            if accusers >= 2 && 2 * accusers > observers {
                missed_by_most.insert(rank);
            } else {
                wait = (wait + timeout) / 2;
            }
            if wait < timeout && io.has_reached(now + wait.saturating_sub(overdue)) {
                expired.insert(rank);
            }
        }
        if expired.is_empty() {
            return;
        }
        // The workers of a machine freeze together, but their last reports may lie a whole gap apart.
        let machines = BTreeSet::from_iter(expired.iter().map(|rank| attempt.machines()[rank.index()]));
        expired.extend(
            missed_by_most.iter().filter(|rank| machines.contains(&attempt.machines()[rank.index()])),
        );
        // A job that would only pause does better to wait, since the members may yet wake.
        if placer.can_spare(&Vec::from_iter(expired.iter().copied())) {
            for rank in expired {
                let overdue = self.overdue.remove(&rank).unwrap_or_default();
                let absentee = (attempt.worker(rank).clone(), now.before(overdue));
                self.given_up.push(absentee.clone());
                self.absent.push(absentee);
            }
            io.step_soon();
        }
    }

    fn suspicion_timeout(&self, now: Tick, worker: &WorkerInfo, placer: &Placer) -> Duration {
        let config = placer.context.config;
        let on_machine = self.by_machine.get(&worker.machine).map_or(Duration::ZERO, |it| it.get(now));
        let learned = (on_machine * MARGIN).max(self.false_alarms.get(now) * FALSE_ALARM_MARGIN);
        let learned = learned.max(self.shared.get(now) * MARGIN);
        let edges = placer.record.start.as_ref().map_or(0, |start| start.estimated_edges);
        let by_size = edges as f64 / placer.attempt.members().len() as f64 / EDGES_A_SECOND;
        learned
            .max(Duration::from_secs_f64(by_size))
            .max(config.suspicion_timeout)
            .min(config.failure_timeout)
    }

    /// Finds the members that are overdue, and learns from those that were and are no longer.
    fn observe(&mut self, now: Tick, placer: &Placer) {
        let Placer { attempt, context, .. } = *placer;
        let gap = longest_report_gap(attempt.members().len() as u32);
        let overdue = |rank| {
            let overdue = now - (attempt.alive_at(rank)? + gap);
            (!overdue.is_zero() && !attempt.is_lost(rank, context.membership)).then_some((rank, overdue))
        };
        let before = std::mem::replace(&mut self.overdue, attempt.ranks().filter_map(overdue).collect());
        let mut longest_first = Vec::from_iter(self.overdue.values().copied());
        longest_first.sort_unstable_by(|a, b| b.cmp(a));
        if let Some(&shared) = longest_first.get(attempt.members().len() / 2) {
            self.shared.note(now, shared, memory(context));
            self.shared_at = self.shared_at.max((shared > context.config.failure_timeout / 2).then_some(now));
        }
        self.shared_at = self.shared_at.max(are_most_isolated(attempt).then_some(now));
        // Members that give the attempt up close their links, which leaves sound ones alone too.
        if attempt.failures().next().is_none() {
            self.isolated =
                attempt.reports().filter(|(_, it)| it.progress.is_isolated).map(|it| it.0).collect();
        }
        for (rank, lasted) in before {
            // Each report of a worker whose executor is silent dates that silence a little differently.
            let has_ended = self.overdue.get(&rank).is_none_or(|&overdue| overdue < lasted / 2);
            if has_ended && !attempt.is_lost(rank, context.membership) {
                let machine = self.by_machine.entry(attempt.worker(rank).machine.clone()).or_default();
                machine.note(now, lasted, memory(context));
            }
        }
    }

    /// An alarm was false if the worker is back before the failure timeout would have given it up.
    fn count_false_alarms(&mut self, now: Tick, placer: &Placer) {
        let (membership, timeout) = (placer.context.membership, placer.context.config.failure_timeout);
        self.absent.retain(|(_, due_at)| now - *due_at < timeout);
        let is_back = |(worker, _): &mut (WorkerInfo, Tick)| membership.liveness(worker) == Liveness::Present;
        for (_, due_at) in self.absent.extract_if(.., is_back) {
            self.false_alarms.note(now, now - due_at, memory(placer.context));
        }
    }
}

/// Whether most members hear nobody at another site. That is an outage of the network between them, even if the leader hears all.
/// A member names only the first peer that it misses, so their complaints would all point at the same few.
fn are_most_isolated(attempt: &LiveAttempt) -> bool {
    // A member that is still making its links hears nobody either.
    let isolated = attempt
        .progresses()
        .filter(|it| it.is_isolated && (it.phase > Phase::Loading || it.failure.is_some()));
    are_most(isolated.count(), attempt)
}

fn are_most(isolated: usize, attempt: &LiveAttempt) -> bool {
    let members = attempt.members().len();
    let sites = if attempt.routes().is_one_machine() { members } else { attempt.machine_count() };
    // Between two sites, an outage is the same as one broken link.
    sites > 2 && 2 * isolated > members
}

impl PeerReports {
    /// A peer `is_absent` if it is lost or its own reports are long overdue. Its last word then counts neither way.
    fn gather(attempt: &LiveAttempt, subject: Rank, is_absent: impl Fn(Rank) -> bool) -> PeerReports {
        let machine = |rank: Rank| attempt.machines()[rank.index()];
        let is_one_machine = attempt.routes().is_one_machine();
        let observer = |peer: Rank| if is_one_machine { peer.0 } else { machine(peer) };
        let (mut observers, mut accusers, mut is_heard) = (BTreeSet::new(), BTreeSet::new(), false);
        for peer in attempt.routes().neighbours(subject) {
            // A machine that is silent as a whole does not count as an observer of its own workers.
            if is_one_machine || !is_absent(peer) || machine(peer) != machine(subject) {
                observers.insert(observer(peer));
            }
            let progress = attempt.progress(peer).filter(|_| !is_absent(peer));
            match progress.and_then(|progress| progress.silent_peers.as_ref()) {
                Some(silent_peers) if silent_peers.contains(&subject) => _ = accusers.insert(observer(peer)),
                Some(_) => is_heard = true,
                None => {}
            }
        }
        PeerReports { observers: observers.len(), accusers: accusers.len(), is_heard }
    }
}

/// The largest of the durations that have not expired.
#[derive(Default)]
struct RecentMaximum {
    /// Each has the time at which it expires. The times ascend, and the durations descend.
    candidates: Vec<(Tick, Duration)>,
}

impl RecentMaximum {
    fn note(&mut self, now: Tick, duration: Duration, lifetime: Duration) {
        self.candidates.retain(|&(expires_at, earlier)| expires_at > now && earlier > duration);
        self.candidates.push((now + lifetime, duration));
    }

    fn get(&self, now: Tick) -> Duration {
        let current = self.candidates.iter().find(|&&(expires_at, _)| expires_at > now);
        current.map_or(Duration::ZERO, |&(_, duration)| duration)
    }
}
