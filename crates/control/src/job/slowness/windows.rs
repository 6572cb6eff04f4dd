//! Cuts the members' counters into windows of whole supersteps, and says how slow each member was in a window.
//!
//! Two windows in a row make one of the next *level*. A slowness that is slight, or that comes in bursts, shows steadily only in
//! the longer ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lockstep_protocol::Phase;

use super::machines::{LEAST_BUSY_SHARE, awaited_by_machine, relative};
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::pace::median;

/// A window of the lowest level lasts at least this long, and until every member has finished a superstep.
const WINDOW: Duration = Duration::from_millis(500);

/// A slowness has lasted when it shows in this many windows in a row.
const IN_A_ROW: usize = 3;

/// A member that has left cannot be measured, and a few lost packets or late wake-ups make the others wait. So it takes the
/// evidence of so many seconds to leave, or to shed partitions for anything but slow cores.
const LASTING_SECONDS: f64 = 3.0;

/// All cores are crowded if the median member has waited for one for this share of the time for which it had one.
const CROWDED_SHARE: f64 = 0.5;

/// So many windows of the lowest level are kept. A move costs tens of supersteps at most, and these show a loss of a tenth of each.
const MOST_PAST: usize = 512;

#[derive(Default)]
pub(in crate::job) struct Windows {
    /// When the open window began, and the counters at that time.
    open: Option<(Tick, Counters)>,
    /// The machines that have used the store in the open window.
    uploaders: BTreeSet<u32>,
    /// The seconds of the windows in which each machine has.
    upload_seconds: BTreeMap<u32, f64>,
    /// For each level, its latest windows, oldest first, and how many it has had.
    levels: Vec<(Vec<Counters>, u64)>,
    /// The latest windows of the lowest level, newest first.
    past: VecDeque<Window>,
}

/// What an attempt has done so far, or in one window.
#[derive(Clone)]
struct Counters {
    seconds: f64,
    /// By rank, the supersteps, the busy seconds, the work, and the seconds that its threads ran and that they waited for a core.
    members: Vec<[f64; 5]>,
    /// By machine, the seconds for which it was awaited, and the bytes that its link carried.
    machines: Vec<[f64; 2]>,
}

/// What one window shows.
pub(in crate::job) struct Window {
    pub supersteps: f64,
    /// The seconds of a mean superstep.
    pub pace: f64,
    /// The part of it for which the median machine was busy.
    pub busy_share: f64,
    /// The bytes a second that the median machine's link carried.
    pub throughput: f64,
    /// This is by rank.
    pub members: Vec<Speed>,
}

impl Window {
    pub fn seconds(&self) -> f64 {
        self.supersteps * self.pace
    }
}

pub(in crate::job) fn have_lasted(windows: &[Window]) -> bool {
    windows.iter().map(Window::seconds).sum::<f64>() >= LASTING_SECONDS
}

pub(in crate::job) struct Speed {
    /// How far into a mean superstep the others had all that the member owed them.
    pub seconds: f64,
    /// That time for a unit of work, or the next figure if it is larger. The median member has 1.
    pub slowness: f64,
    /// The same for its own busy time alone. It is at most 1 if that is too small a part of a superstep to tell.
    pub of_cores: f64,
    /// How many times the usual time its machine would have taken with the usual computing. It is 1 if that carried more than most.
    pub lateness: f64,
}

impl Windows {
    /// Returns the number of levels, from the lowest, at which a window has just ended.
    pub fn observe(&mut self, now: Tick, attempt: &LiveAttempt) -> usize {
        self.uploaders.extend(attempt.store_users().iter().map(|rank| attempt.machines()[rank.index()]));
        let has_advanced = |(rank, before): (_, &[f64; 5])| {
            attempt.progress(rank).is_some_and(|it| it.superstep as f64 > before[0])
        };
        let is_open = |(began, before): &(Tick, Counters)| {
            now - *began < WINDOW || !attempt.ranks().zip(&before.members).all(has_advanced)
        };
        if self.open.as_ref().is_some_and(is_open) {
            return 0;
        }
        let (counters, mut uploaders) = (Counters::of(now, attempt), std::mem::take(&mut self.uploaders));
        let Some((_, before)) = self.open.replace((now, counters.clone())) else { return 0 };
        let mut window = counters.combined(&before, |now, before| (now - before).max(0.0));
        window.excuse_crowding(attempt.machines());
        // The job itself fills the links of the few machines that upload, but not for far longer than others have needed.
        uploaders.iter().for_each(|&it| *self.upload_seconds.entry(it).or_default() += window.seconds);
        let finished = self.upload_seconds.iter().filter(|(it, _)| !uploaders.contains(it));
        let longest = finished.map(|(_, &seconds)| seconds).reduce(f64::max).unwrap_or(f64::INFINITY);
        if 2 * uploaders.len() <= attempt.machine_count() {
            uploaders.retain(|it| self.upload_seconds[it] <= 2.0 * longest);
            window.excuse(&uploaders, attempt.machines());
        }
        self.past.truncate(MOST_PAST - 1);
        self.past.push_front(window.judge(attempt.machines(), &attempt.partition_counts()));
        for level in 0.. {
            if self.levels.len() == level {
                self.levels.push(Default::default());
            }
            let (windows, count) = &mut self.levels[level];
            windows.push(window);
            windows.drain(..windows.len().saturating_sub(IN_A_ROW));
            *count += 1;
            match &windows[..] {
                [.., earlier, later] if *count % 2 == 0 => {
                    window = earlier.clone().combined(later, |a, b| a + b)
                }
                _ => return level + 1,
            }
        }
        unreachable!("a new level has only one window")
    }

    pub fn past(&self) -> impl Iterator<Item = &Window> + Clone {
        self.past.iter()
    }

    /// Returns the latest windows of a level, once it has had enough to judge by.
    pub fn latest(&self, level: usize, attempt: &LiveAttempt) -> Option<[Window; IN_A_ROW]> {
        let windows: &[Counters; IN_A_ROW] = self.levels[level].0[..].try_into().ok()?;
        Some(windows.each_ref().map(|it| it.judge(attempt.machines(), &attempt.partition_counts())))
    }
}

impl Counters {
    fn of(now: Tick, attempt: &LiveAttempt) -> Counters {
        let mut machines = Vec::from_iter(awaited_by_machine(attempt).into_iter().map(|it| [it, 0.0]));
        machines.resize(attempt.machine_count(), [0.0; 2]);
        let mut members = vec![[0.0; 5]; attempt.members().len()];
        for (rank, work) in attempt.reports().filter(|(_, work)| work.progress.phase >= Phase::Running) {
            let (progress, own) = (&work.progress, &work.progress.own);
            let [busy, running, queued] =
                [own.busy, own.cores.running, own.cores.queued].map(|it| it.as_secs_f64());
            members[rank.index()] = [progress.superstep as f64, busy, own.work as f64, running, queued];
            let bytes: u64 = progress.links.iter().map(|it| it.to_peer.bytes + it.from_peer.bytes).sum();
            machines[attempt.machines()[rank.index()] as usize][1] += bytes as f64;
        }
        Counters { seconds: (now - attempt.known_since()).as_secs_f64(), members, machines }
    }

    fn combined(mut self, other: &Counters, combine: fn(f64, f64) -> f64) -> Counters {
        let own = self.members.as_flattened_mut().iter_mut().chain(self.machines.as_flattened_mut());
        let others = other.members.as_flattened().iter().chain(other.machines.as_flattened());
        own.zip(others).for_each(|(own, &other)| *own = combine(*own, other));
        Counters { seconds: combine(self.seconds, other.seconds), ..self }
    }

    /// Leaves the waits for a core out of what members take beyond the usual time, if most of them have to wait. The scheduler
    /// then decides who is last, and a move would only make another one last. A few that wait while most do not are slow.
    fn excuse_crowding(&mut self, machines: &[u32]) {
        let usual = |figure: fn(&[f64; 5]) -> f64| median(self.members.iter().map(figure).collect());
        if usual(|&[.., running, queued]| queued - running * CROWDED_SHARE) <= 0.0 {
            return;
        }
        let (busy_for_work, usual_wait) = (usual(|&[_, busy, work, ..]| busy / work.max(1.0)), self.usual(0));
        let excuse =
            |seconds: &mut f64, queued: f64, usual: f64| *seconds = seconds.min(usual).max(*seconds - queued);
        let longest_queued = self.by_machine(machines, self.members.iter().map(|it| it[4]), f64::max);
        for ([awaited, _], queued) in self.machines.iter_mut().zip(longest_queued) {
            excuse(awaited, queued, usual_wait);
        }
        for [_, busy, work, _, queued] in &mut self.members {
            excuse(busy, *queued, busy_for_work * *work);
        }
    }

    /// Lets these machines answer only for the waits that their computing explains.
    fn excuse(&mut self, uploaders: &BTreeSet<u32>, machines: &[u32]) {
        let busiest = self.by_machine(machines, self.members.iter().map(|it| it[1]), f64::max);
        let (usual_busy, usual_wait) = (median(busiest.clone()), self.usual(0));
        for &machine in uploaders {
            let awaited = &mut self.machines[machine as usize][0];
            *awaited = awaited.min(usual_wait + (busiest[machine as usize] - usual_busy).max(0.0));
        }
    }

    fn usual(&self, figure: usize) -> f64 {
        median(self.machines.iter().map(|it| it[figure]).collect())
    }

    fn by_machine(
        &self,
        machines: &[u32],
        by_rank: impl Iterator<Item = f64>,
        fold: fn(f64, f64) -> f64,
    ) -> Vec<f64> {
        let mut all = vec![0.0; self.machines.len()];
        machines.iter().zip(by_rank).for_each(|(&it, own)| all[it as usize] = fold(all[it as usize], own));
        all
    }

    fn judge(&self, machines: &[u32], partitions: &[u32]) -> Window {
        // Members' reports are of different ages, so each one's own figures are divided by its own supersteps.
        let each = |figure: usize| Vec::from_iter(self.members.iter().map(|it| it[figure] / it[0]));
        let (busy, work, supersteps) =
            (each(1), each(2), median(self.members.iter().map(|it| it[0]).collect()));
        let partitions = Vec::from_iter(partitions.iter().map(|&it| f64::from(it)));
        let busiest = self.by_machine(machines, busy.iter().copied(), f64::max);
        let shares = relative(self.by_machine(machines, partitions.iter().copied(), |a, b| a + b));
        let bytes = relative(self.machines.iter().map(|it| it[1]).collect());
        let (usual_busy, usual_wait) = (median(busiest.clone()), self.usual(0) / supersteps);

        // The others begin to wait when they have computed. A machine is not slow for having more than its share to carry.
        let awaited = |machine: usize| {
            self.machines[machine][0] / supersteps / (bytes[machine] / shares[machine].max(1.0)).max(1.0)
        };
        let seconds = Vec::from_iter(busy.iter().zip(machines).map(|(&own, &machine)| {
            let busiest = busiest[machine as usize];
            own + (awaited(machine as usize) - (busiest - usual_busy).max(0.0)).max(0.0)
        }));
        // A member is slow only if it takes longer both for a partition and for a unit of work. So neither the owner of a
        // hub's inbox is, nor a member with nearly nothing to do.
        let slownesses = |seconds: &[f64]| {
            let per = |units: &[f64]| {
                relative(seconds.iter().zip(units).map(|(it, of)| it / of.max(1.0)).collect())
            };
            Vec::from_iter(per(&partitions).into_iter().zip(per(&work)).map(|(a, b)| median(vec![1.0, a, b])))
        };
        // Some work does not shrink with the share, and where that is all the work, a small share looks like slow cores.
        let pace = self.seconds / supersteps;
        let if_telling =
            |(it, &busy): (f64, &f64)| if busy >= pace * LEAST_BUSY_SHARE { it } else { it.min(1.0) };
        let of_cores = Vec::from_iter(slownesses(&busy).into_iter().zip(&busy).map(if_telling));
        let in_all = slownesses(&seconds);
        let speed = |(rank, &machine): (usize, &u32)| Speed {
            seconds: seconds[rank],
            slowness: in_all[rank].max(of_cores[rank]),
            of_cores: of_cores[rank],
            lateness: match bytes[machine as usize] <= 1.0 {
                true => (usual_busy + seconds[rank] - busy[rank]) / (usual_busy + usual_wait),
                false => 1.0,
            },
        };
        Window {
            supersteps,
            pace,
            busy_share: usual_busy / pace,
            throughput: self.usual(1) / self.seconds,
            members: machines.iter().enumerate().map(speed).collect(),
        }
    }
}
