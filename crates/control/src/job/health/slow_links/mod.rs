//! Finds machines whose network link is so slow or lossy that the job is better off without their workers.
//!
//! Members report the bytes and the time in transit on each of their links. The coordinator cuts these counters into
//! windows of time rather than of supersteps, since a lossy link can make one superstep take minutes, and loading has
//! none. An *episode* begins with the first window whose `testimony` accuses a machine. From then on the testimony of
//! the whole episode is judged, because lost packets stall one connection after another and seldom all at once.
//! The episode ends when it accuses nobody, or when the accused have stopped holding the job up.

mod testimony;

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{LinkUse, Rank, Transit};

use self::testimony::{Accusation, Machine, Path, Testimony};
use super::Verdict;
use super::cost::{Loss, Rollback, are_few};
use crate::Tick;
use crate::job::LiveAttempt;
use crate::job::pace::Pace;
use crate::job::staffing::Prospects;
use crate::job::status::Congestion;
use crate::periods::report_gap;

const WINDOW: Duration = Duration::from_millis(500);

/// A machine is slow once it has held the job up in this many windows, and its witnesses have said so this many times
/// in all. A few witnesses agree by chance more easily than many, so they must agree for longer.
const LEAST_WINDOWS: u32 = 4;
const LEAST_ACCUSATIONS: usize = 20;

/// The episode must also have lasted for this many of the job's usual supersteps.
const LEAST_SUPERSTEPS: u32 = 4;

/// The accused hold the job up if the others wait for them for this share of the time.
const DELAY_SHARE: f64 = 0.35;

/// Users are told of a path that has traffic in transit for this share of a window.
const BUSY_SHARE: f64 = 0.5;

#[derive(Default)]
pub(super) struct SlowLinks {
    window_began: Option<Tick>,
    /// When the members were last looked at, and for how many seconds of the window the mean one has been blocked.
    blocked: (Tick, f64),
    /// The counters of each link when the window began, by the member that reports them and its peer.
    counters: BTreeMap<(Rank, Rank), LinkUse>,
    busiest: Option<Path>,
    inquiry: Inquiry,
    /// This counts machines, and is the only field that outlasts an attempt.
    evicted: usize,
}

/// One window, as the members report it.
struct Window {
    testimony: Testimony,
    /// The share of the time for which the mean member was blocked on its peers.
    blocked_share: f64,
    /// The superstep at its end, unless the job was loading.
    superstep: Option<u64>,
    usual: Option<Duration>,
}

#[derive(Default)]
struct Inquiry {
    /// All testimony since the attempt began to load, or to compute.
    background: Testimony,
    superstep: Option<u64>,
    episode: Option<Episode>,
}

#[derive(Default)]
struct Episode {
    testimony: Testimony,
    accused: BTreeMap<Machine, Accusation>,
    /// For each machine, the windows in which it was accused and held the job up, but was not silent. Silence is
    /// left to the failure timeout, so that a machine which pauses for a moment stays.
    windows: BTreeMap<Machine, u32>,
    /// For how long the accused have not held the job up.
    calm_seconds: f64,
    lost_seconds: f64,
    supersteps: u64,
    /// The usual time of a superstep when the episode began.
    usual: Option<Duration>,
}

impl SlowLinks {
    pub fn begin_attempt(&mut self) {
        *self = SlowLinks { evicted: self.evicted, ..SlowLinks::default() };
    }

    pub fn observe(&mut self, now: Tick, attempt: &LiveAttempt, pace: &Pace) {
        let blocked = attempt.ranks().filter(|&rank| attempt.wait(rank).is_some()).count();
        let (looked_at, blocked_seconds) = self.blocked;
        let share = blocked as f64 / attempt.seats().len() as f64;
        self.blocked = (now, blocked_seconds + (now - looked_at).as_secs_f64() * share);
        let length = self.window_began.map(|began| now - began);
        if length.is_some_and(|length| length < WINDOW.max(2 * report_gap(attempt.seats().len() as u32))) {
            return;
        }
        self.window_began = Some(now);
        let blocked_seconds = std::mem::take(&mut self.blocked.1);
        let testimony = self.take_testimony(attempt, length.unwrap_or_default());
        if length.is_none() {
            return;
        }
        self.busiest = testimony.busiest().filter(|&(_, share)| share >= BUSY_SHARE).map(|(path, _)| path);
        self.inquiry.hear(Window {
            blocked_share: blocked_seconds / testimony.seconds,
            testimony,
            superstep: attempt.furthest().map(|progress| progress.superstep),
            usual: pace.usual(),
        });
    }

    pub fn congestion(&self, attempt: &LiveAttempt) -> Option<Congestion> {
        let episode = self.inquiry.episode.as_ref().filter(|episode| episode.holds_job_up());
        let slow = episode.map(|episode| episode.suspects(LEAST_WINDOWS / 2)).unwrap_or_default();
        let name = |machine| machine_name(attempt, machine).to_owned();
        match slow.is_empty() {
            true => self.busiest.map(|path| Congestion::Between([path.witness, path.subject].map(name))),
            false => Some(Congestion::At(slow.into_iter().map(name).collect())),
        }
    }

    pub fn examine(
        &mut self,
        now: Tick,
        prospects: &Prospects,
        pace: &Pace,
        caution: u32,
    ) -> Option<Verdict> {
        let (attempt, episode) = (prospects.attempt, self.inquiry.episode.as_ref()?);
        let slow = episode.culprits(caution)?;
        let (loss, mut rollback) = (episode.loss(), Rollback::of(prospects, pace));
        if pace.usual().is_none() || attempt.furthest().is_none() {
            // The next attempt would have to do again all that this one has done.
            let lost = Duration::from_secs_f64(loss.total);
            rollback.last_took = Some((now - attempt.known_since()).saturating_sub(lost));
        }
        let machines = attempt.machines();
        let names: Vec<&str> = slow.iter().map(|&machine| machine_name(attempt, machine)).collect();
        let pays = are_few(self.evicted + slow.len(), *machines.iter().max()? as usize + 1)
            && loss.is_worth(&rollback, caution)
            && prospects.can_do_without(|worker| names.contains(&&*worker.machine));
        pays.then(|| {
            self.evicted += slow.len();
            let eviction = |rank: Rank| {
                let why = format!(
                    "is on machine {}, whose network link is {:.1} times as slow as the others",
                    attempt.worker(rank).machine,
                    episode.accused[&machines[rank.index()]].slowdown
                );
                (rank, why)
            };
            let ranks = attempt.ranks().filter(|rank| slow.contains(&machines[rank.index()]));
            let pace = attempt.furthest().map(|_| episode.pace());
            Verdict { evictions: ranks.map(eviction).collect(), bars_machines: true, pace }
        })
    }

    /// Gives the traffic that members have reported since the last call.
    fn take_testimony(&mut self, attempt: &LiveAttempt, length: Duration) -> Testimony {
        let mut testimony = Testimony { seconds: length.as_secs_f64(), ..Testimony::default() };
        let machines = attempt.machines();
        for (rank, work) in attempt.reports() {
            let witness = machines[rank.index()];
            for link in &work.progress.links {
                let Some(&subject) = machines.get(link.peer.index()).filter(|&&it| it != witness) else {
                    continue;
                };
                let before = self.counters.insert((rank, link.peer), *link);
                let before = before.map_or([Transit::default(); 2], |it| [it.to_peer, it.from_peer]);
                for (is_outbound, now, before) in
                    [(true, link.to_peer, before[0]), (false, link.from_peer, before[1])]
                {
                    let flow = testimony.flows.entry(Path { witness, is_outbound, subject }).or_default();
                    flow.bytes += now.bytes.saturating_sub(before.bytes) as f64;
                    flow.seconds = flow.seconds.max(now.micros.saturating_sub(before.micros) as f64 / 1e6);
                }
            }
        }
        testimony
    }
}

fn machine_name(attempt: &LiveAttempt, machine: Machine) -> &str {
    let rank = attempt.machines().iter().position(|&it| it == machine).expect("every machine has a member");
    &attempt.seats()[rank].worker.machine
}

impl Inquiry {
    fn hear(&mut self, window: Window) {
        let Window { testimony, blocked_share, superstep, usual } = window;
        let before = std::mem::replace(&mut self.superstep, superstep);
        if before.is_none() && superstep.is_some() {
            self.background = Testimony::default();
        }
        self.background.extend(&testimony);

        let mut episode = self.episode.take().unwrap_or(Episode { usual, ..Episode::default() });
        episode.testimony.extend(&testimony);
        episode.accused = episode.testimony.accusations(&self.background);
        episode.supersteps += superstep.zip(before).map_or(0, |(now, before)| now.saturating_sub(before));
        // Traffic that is in transit while the members compute costs nothing.
        let delay = testimony.delay(|machine| episode.accused.contains_key(&machine)) * blocked_share;
        episode.lost_seconds += delay;
        episode.calm_seconds += testimony.seconds;
        if delay >= testimony.seconds * DELAY_SHARE {
            episode.calm_seconds = 0.0;
            for &machine in episode.accused.keys().filter(|&&machine| testimony.has_moved(machine)) {
                *episode.windows.entry(machine).or_default() += 1;
            }
        }
        let longest_calm = (WINDOW * LEAST_WINDOWS).max(2 * usual.unwrap_or_default());
        let goes_on = !episode.accused.is_empty() && episode.calm_seconds < longest_calm.as_secs_f64();
        self.episode = goes_on.then_some(episode);
    }
}

impl Episode {
    fn holds_job_up(&self) -> bool {
        self.lost_seconds >= self.testimony.seconds * DELAY_SHARE
    }

    /// The accused that have held the job up in so many windows.
    fn suspects(&self, windows: u32) -> Vec<Machine> {
        let has_lasted = |machine: &Machine| self.windows.get(machine).is_some_and(|&it| it >= windows);
        self.accused.keys().copied().filter(has_lasted).collect()
    }

    /// Once one machine is proven slow, those with half as much against them go too, which saves a second rollback.
    fn culprits(&self, caution: u32) -> Option<Vec<Machine>> {
        let witnesses = self.accused.values().map(|accusation| accusation.witnesses).max()?;
        let windows = LEAST_WINDOWS.max(LEAST_ACCUSATIONS.div_ceil(witnesses) as u32) * caution;
        let is_proven = !self.suspects(windows).is_empty()
            && self.testimony.seconds >= (self.usual.unwrap_or_default() * LEAST_SUPERSTEPS).as_secs_f64()
            && self.holds_job_up()
            && self.calm_seconds == 0.0;
        is_proven.then(|| self.suspects(windows / 2))
    }

    /// The seconds that a superstep takes, or at least takes if none has ended.
    fn pace(&self) -> f64 {
        self.testimony.seconds / self.supersteps.max(1) as f64
    }

    fn loss(&self) -> Loss {
        let delay = self.lost_seconds / self.supersteps.max(1) as f64;
        // The rest of the time is what a superstep would take without the accused, if whole ones were seen.
        let rest = self.pace() - delay;
        let without = match self.usual.map(|usual| usual.as_secs_f64()) {
            Some(usual) if self.supersteps < 2 => usual,
            usual => rest.min(usual.unwrap_or(rest)),
        };
        Loss { pace: without + delay, delay, total: self.lost_seconds }
    }
}
