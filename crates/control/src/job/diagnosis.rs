//! Whether an attempt is over, and who is to blame.
//!
//! One failure shows in many ways at slightly different times: a killed worker closes its connection, and
//! its peers find it unreachable. So a verdict waits until the evidence is in, and blames a link only when
//! nothing else explains it. Invariant: every symptom leads to a verdict within a failure timeout, and no
//! cause is retried for ever unless the job advances in between.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{Incarnation, Phase, Progress, Rank, Trouble};

use super::handover::Handover;
use super::placement::needed_bytes;
use super::vertex_cover::vertex_cover;
use super::{Context, LiveAttempt};
use crate::Tick;
use crate::coordinator::membership::{Membership, Standing};
use crate::io::Io;
use crate::ledger::{JobRecord, Seat};

/// Lets workers that were killed together be noticed together.
const SETTLE: Duration = Duration::from_millis(2);

/// The same, when the last verdict proved too hasty, and for a broken link's far end to be found dead.
const LONG_SETTLE: Duration = Duration::from_millis(100);

/// The more members there are, the more a hasty attempt costs, and the longer a wave of losses takes.
const WAVE_GAP_PER_MEMBER: Duration = Duration::from_micros(500);

const MOST_BREAKDOWNS_WITHOUT_PROGRESS: u32 = 5;
const MOST_LINK_RETRIES_WITHOUT_PROGRESS: u32 = 2;
const LONGEST_BAR_TIMEOUTS: u32 = 8;
const STORE_SILENCE_TIMEOUTS: u32 = 3;

#[derive(Clone)]
pub(super) enum Health {
    Sound,
    /// Something is wrong, and the evidence is still coming in.
    Failing(String),
    /// The attempt must be replaced.
    Over(String),
    /// The job must fail.
    Hopeless(String),
}

/// Keeps an evicted worker out of the job, unless the job cannot go on without it and `until` has passed.
pub(super) struct Bar {
    pub until: Tick,
    pub reason: String,
}

#[derive(Default)]
pub(super) struct Diagnosis {
    failing_since: Option<Tick>,
    /// How many members this attempt has lost, and since when it has been that many.
    losses: (usize, Tick),
    verdict: Option<Health>,
    bars: BTreeMap<Incarnation, Bar>,
    evictions: BTreeMap<Incarnation, u32>,
    /// The furthest superstep, and that of the furthest checkpoint, in any attempt.
    frontier: (Option<u64>, Option<u64>),
    setbacks: Setbacks,
    /// When the store last answered too few workers for the job.
    store_was_scarce_at: Tick,
}

/// Since the frontier last moved.
#[derive(Default)]
struct Setbacks {
    breakdowns: u32,
    link_retries: u32,
    broken_links: BTreeSet<[Incarnation; 2]>,
    /// Those that have cost an eviction, from the worker that complained to the one that it named.
    lasting_links: BTreeSet<(Incarnation, Incarnation)>,
}

impl Diagnosis {
    pub fn bars(&self) -> &BTreeMap<Incarnation, Bar> {
        &self.bars
    }

    pub fn begin_attempt(&mut self, seats: &[Seat]) {
        (self.failing_since, self.losses, self.verdict) = Default::default();
        for seat in seats {
            self.bars.remove(&seat.worker.incarnation);
        }
    }

    pub fn examine(
        &mut self,
        io: &Io,
        record: &JobRecord,
        attempt: &LiveAttempt,
        handover: Handover,
        context: &Context,
    ) -> Health {
        self.note_progress(record, attempt);
        if let Some((rank, Trouble::Fatal(reason))) =
            attempt.troubles().find(|(_, it)| matches!(it, Trouble::Fatal(_)))
        {
            return Health::Hopeless(format!("{reason} (on worker {})", attempt.name(rank)));
        }
        if let Some(verdict) = &self.verdict {
            return verdict.clone();
        }
        if let Some(reason) = record.paused_for() {
            return Health::Over(reason.clone());
        }
        let cut_off = self.cut_off_from_store(io.now(), record, attempt, context);
        let evidence = Evidence::gather(attempt, &cut_off, handover, context.membership);
        let Some(reason) = evidence.symptom(attempt) else {
            self.failing_since = None;
            return Health::Sound;
        };
        let since = *self.failing_since.get_or_insert(io.now());
        let timeout = context.config.failure_timeout;
        let links_persist = evidence.only_links && self.links_persist(&evidence, attempt, timeout);
        if evidence.lost.len() != self.losses.0 {
            self.losses = (evidence.lost.len(), io.now());
        }
        let wave_gap = LONG_SETTLE.max(WAVE_GAP_PER_MEMBER * attempt.seats().len() as u32);
        let is_aftershock = attempt.plan().attempt.0 > 1 && since - attempt.known_since() < wave_gap;
        let patience = if evidence.anyone_in_doubt {
            timeout
        } else if links_persist {
            timeout / 5
        } else if is_aftershock {
            (self.losses.1 - since + wave_gap).min(timeout)
        } else if evidence.only_links {
            LONG_SETTLE
        } else {
            SETTLE
        };
        if !io.has_reached(since + patience) {
            return Health::Failing(reason);
        }
        let mut evicted = evidence.unfit.clone();
        if links_persist {
            let cut_off = |rank| (rank, "cannot reach all of its peers".to_owned());
            evicted.extend(self.blame(&evidence, attempt).into_iter().map(cut_off));
        }
        for (rank, why) in evicted {
            self.bar(&attempt.seats()[rank.index()], &why, io.now(), timeout);
        }
        let verdict = self.count_setback(&evidence, attempt, reason);
        self.verdict.insert(verdict).clone()
    }

    /// Ends an attempt that is sound, to be rid of one of its members.
    pub fn evict(&mut self, io: &Io, seat: &Seat, why: &str, context: &Context) {
        self.bar(seat, why, io.now(), context.config.failure_timeout);
        self.verdict = Some(Health::Over(format!("worker {} {why}", seat.worker.name)));
        io.step_soon();
    }

    fn note_progress(&mut self, record: &JobRecord, attempt: &LiveAttempt) {
        let reached = attempt.furthest().map(|progress| progress.superstep);
        let saved = record.newest_checkpoint().map(|id| id.superstep);
        let frontier = (reached.max(self.frontier.0), saved.max(self.frontier.1));
        if std::mem::replace(&mut self.frontier, frontier) != frontier {
            self.setbacks = Setbacks::default();
        }
    }

    /// The members to which the store has long been silent, while it answered us and enough others to go
    /// on without them. Short of that they may as well compute on.
    fn cut_off_from_store(
        &mut self,
        now: Tick,
        record: &JobRecord,
        attempt: &LiveAttempt,
        context: &Context,
    ) -> Vec<Rank> {
        let timeout = context.config.failure_timeout;
        let silent_for = |least: Duration| {
            let is_silent = move |it: &Progress| it.phase != Phase::Finished && it.store_silence > least;
            attempt.reports().filter(move |(_, work)| is_silent(&work.progress)).map(|(rank, _)| rank)
        };
        let others = attempt.seats().len() - silent_for(timeout).count() + context.free.len();
        if record.start.as_ref().is_some_and(|start| others < start.min_workers as usize) {
            self.store_was_scarce_at = now;
        }
        // When an outage ends, some learn of it before others.
        let limit = timeout * STORE_SILENCE_TIMEOUTS;
        let has_served_others = context.store_contact.min(now - self.store_was_scarce_at) > limit;
        silent_for(limit).filter(|_| has_served_others).collect()
    }

    /// A link that was reset may well work at the next try. One that was silent has had its chance.
    fn links_persist(&self, evidence: &Evidence, attempt: &LiveAttempt, timeout: Duration) -> bool {
        self.setbacks.link_retries >= MOST_LINK_RETRIES_WITHOUT_PROGRESS
            || evidence.links.iter().any(|&link| {
                attempt.stalled_for(link.0) > timeout * 3 / 4
                    || self.setbacks.broken_links.contains(&ends(attempt, link))
            })
    }

    /// One broken link does not say which end is at fault. So the earlier ones are judged again with the
    /// new, and a worker that was evicted for another's fault is let off.
    fn blame(&mut self, evidence: &Evidence, attempt: &LiveAttempt) -> Vec<Rank> {
        let worker = |rank: Rank| attempt.seats()[rank.index()].worker.incarnation;
        let links = &mut self.setbacks.lasting_links;
        // A member names only the first peer that it misses, so one that hears nobody accuses a sound one.
        // A complaint that no other member bears out, though one could, is turned on the one that made it.
        let stands_alone = |named| {
            attempt.seats().len() > 2 && evidence.links.iter().filter(|link| link.1 == named).count() == 1
        };
        links.extend(evidence.links.iter().map(|&(reporter, named)| match stands_alone(named) {
            true => (worker(named), worker(reporter)),
            false => (worker(reporter), worker(named)),
        }));
        let culprits = vertex_cover(links.iter().copied().collect());
        let is_let_off = |it: &Incarnation| {
            !culprits.contains(it) && links.iter().any(|(reporter, named)| it == reporter || it == named)
        };
        self.bars.retain(|worker, _| !is_let_off(worker));
        culprits.into_iter().filter_map(|culprit| attempt.rank_of(culprit)).collect()
    }

    fn count_setback(&mut self, evidence: &Evidence, attempt: &LiveAttempt, reason: String) -> Health {
        let setbacks = &mut self.setbacks;
        if evidence.only_links {
            setbacks.link_retries += 1;
            setbacks.broken_links.extend(evidence.links.iter().map(|&link| ends(attempt, link)));
        }
        setbacks.breakdowns += u32::from(evidence.has_breakdown);
        if setbacks.breakdowns >= MOST_BREAKDOWNS_WITHOUT_PROGRESS {
            return Health::Hopeless(format!(
                "{} attempts broke down without progress: {reason}; look in that worker's log, and if its \
                 machine ran out of memory, lower its --memory",
                setbacks.breakdowns
            ));
        }
        Health::Over(reason)
    }

    fn bar(&mut self, seat: &Seat, why: &str, now: Tick, timeout: Duration) {
        let evictions = self.evictions.entry(seat.worker.incarnation).or_default();
        let until = now + timeout * 2u32.saturating_pow(*evictions).min(LONGEST_BAR_TIMEOUTS);
        *evictions += 1;
        let reason = format!("worker {} {why}", seat.worker.name);
        tracing::warn!(event = "evicted", worker = seat.worker.name, "evicted: {reason}");
        self.bars.insert(seat.worker.incarnation, Bar { until, reason });
    }
}

fn ends(attempt: &LiveAttempt, (reporter, named): (Rank, Rank)) -> [Incarnation; 2] {
    let [a, b] = [reporter, named].map(|rank| attempt.seats()[rank.index()].worker.incarnation);
    [a.min(b), a.max(b)]
}

/// What is wrong with an attempt at one moment.
#[derive(Default)]
struct Evidence {
    /// Those that had finished are left out unless a peer misses them, as their parts are durable.
    lost: Vec<Rank>,
    /// How many of those are still there, but leaving.
    leaving: usize,
    /// The first trouble that a member has with itself rather than with a peer.
    own_trouble: Option<String>,
    unfit: Vec<(Rank, String)>,
    has_breakdown: bool,
    /// From the member that complained to the one that it named.
    links: Vec<(Rank, Rank)>,
    /// Whether there are broken links and nothing else to explain them.
    only_links: bool,
    was_halted: bool,
    /// Whether some member may yet turn out to be lost.
    anyone_in_doubt: bool,
}

impl Evidence {
    fn gather(
        attempt: &LiveAttempt,
        cut_off_from_store: &[Rank],
        handover: Handover,
        membership: &Membership,
    ) -> Evidence {
        let mut evidence = Evidence::default();
        for (rank, trouble) in attempt.troubles().filter(|(rank, _)| !attempt.is_lost(*rank, membership)) {
            evidence.add_trouble(attempt, rank, trouble);
        }
        for &rank in cut_off_from_store {
            evidence.add_trouble(attempt, rank, &Trouble::Unfit("it cannot reach the store".to_owned()));
        }
        if let Some((rank, progress)) = attempt.unreconciled() {
            let (sent, received) = (progress.totals.messages_sent, progress.totals.messages_received);
            let mismatch = format!("{sent} messages were sent, but {received} received");
            evidence.add_trouble(attempt, rank, &Trouble::Broken(mismatch));
        }
        for (rank, seat) in attempt.ranks().zip(attempt.seats()) {
            let has_finished =
                attempt.progress(rank).is_some_and(|progress| progress.phase == Phase::Finished);
            match membership.standing(&seat.worker) {
                Standing::Lost if !has_finished || !evidence.links.is_empty() => evidence.lost.push(rank),
                Standing::Leaving
                    if (handover == Handover::Over && !has_finished) || !evidence.links.is_empty() =>
                {
                    evidence.lost.push(rank);
                    evidence.leaving += 1;
                }
                Standing::Quiet | Standing::Expected => evidence.anyone_in_doubt = true,
                Standing::Lost | Standing::Leaving | Standing::Present => {}
            }
        }
        evidence.was_halted = attempt.reports().any(|(_, work)| work.halted);
        evidence.only_links = !evidence.links.is_empty()
            && evidence.lost.is_empty()
            && evidence.own_trouble.is_none()
            && !evidence.was_halted;
        evidence
    }

    fn add_trouble(&mut self, attempt: &LiveAttempt, rank: Rank, trouble: &Trouble) {
        let what = match trouble {
            Trouble::Unreachable(peer) if peer.index() < attempt.seats().len() => {
                return self.links.push((rank, *peer));
            }
            Trouble::Unreachable(peer) => {
                self.has_breakdown = true;
                format!("complains of rank {peer}, which does not exist")
            }
            Trouble::Fatal(why) | Trouble::Broken(why) => {
                self.has_breakdown = true;
                format!("broke down: {why}")
            }
            Trouble::CheckpointDamaged(why) => {
                self.has_breakdown |= attempt.plan().restore.is_none();
                format!("found the checkpoint damaged: {why}")
            }
            Trouble::OutOfMemory(footprint) => {
                let held = attempt.plan().owners.iter().filter(|owner| **owner == rank).count() as u32;
                // If by its own figures it has room, no other placement follows from them.
                self.has_breakdown |=
                    needed_bytes(*footprint, held) <= attempt.seats()[rank.index()].worker.memory_bytes;
                format!("has too little memory for {held} partitions")
            }
            Trouble::Unfit(why) => {
                self.unfit.push((rank, format!("is unfit: {why}")));
                format!("is unfit: {why}")
            }
        };
        self.own_trouble.get_or_insert_with(|| format!("worker {} {what}", attempt.name(rank)));
    }

    /// The most telling thing that is wrong, if anything is.
    fn symptom(&self, attempt: &LiveAttempt) -> Option<String> {
        let [one, several] = if self.leaving == self.lost.len() {
            ["is leaving", "are leaving"]
        } else {
            ["was lost", "were lost"]
        };
        let loss = self.lost.split_first().map(|(first, others)| match others.len() {
            0 => format!("worker {} {one}", attempt.name(*first)),
            others => format!("worker {} and {others} more {several}", attempt.name(*first)),
        });
        let link = |&(reporter, named): &(Rank, Rank)| {
            format!("worker {} cannot reach worker {}", attempt.name(reporter), attempt.name(named))
        };
        loss.or_else(|| self.own_trouble.clone())
            .or_else(|| self.links.first().map(link))
            .or_else(|| self.was_halted.then(|| "an earlier coordinator paused the job".to_owned()))
    }
}
