//! Finds the machines whose network link loses packets, or is so slow that the job does not get to a barrier.
//!
//! A link that the job has filled looks just like a slow one, and its load follows the partitions. So as long as supersteps end,
//! a slow link only gets its machine a smaller share. Here the members' reports of their time in transit are cut into windows of
//! time, since a bad link can make one superstep take minutes, and loading has none.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Rank, Transit};
use rustc_hash::FxHashMap;

use super::case::Case;
use super::cost;
use super::loss::{self, Machine};
use super::table::{Cause, Finding};
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::pace::median;
use crate::job::slowness::{self, TOLERANCE};
use crate::job::status::{Congestion, LinkState};
use crate::periods::report_gap;

const WINDOW: Duration = Duration::from_millis(500);

/// A link is *clogged* if most of its peers have had traffic with it in transit for half of a window, and for this many times
/// as long as with the median machine.
const CLOGGED: f64 = 3.0;

/// Links carry alike unless their bytes differ by this factor.
const LIKE_BYTES: f64 = 1.02;

/// A link must have delayed the job by so many seconds before it is named.
const NOTABLE_SECONDS: f64 = 1.5;

/// While a machine uses the store, the job itself may have clogged its link. The delay then counts by this share.
const SHARE_BESIDE_FILES: f64 = 0.125;

#[derive(Default)]
pub(super) struct BadLinks {
    /// When the open window began, and in which superstep.
    open: Option<(Tick, Option<u64>)>,
    /// The counters of each link at that time, by the member that reports them and its peer.
    counters: FxHashMap<(Rank, Rank), [Transit; 2]>,
    /// This is by machine.
    links: Vec<Link>,
    /// The two machines between which traffic was in transit for longest in the last window, if that was for most of it.
    busiest: Option<[Machine; 2]>,
}

#[derive(Clone, Default)]
struct Link {
    /// The seconds by which its slowest traffic has taken longer than the median machine's usual one in this attempt.
    delay: f64,
    /// The seconds by which its usual traffic has, while the link has been clogged.
    clogged: f64,
    /// The part of those in which the shares could not be changed.
    stuck: f64,
    /// The bytes that it has carried beyond that machine's, since the window before it was clogged.
    more_bytes: f64,
    clogged_at: Option<Tick>,
    /// The input that its members have read.
    input_bytes: u64,
    uses_store: bool,
    is_lossy: bool,
    /// Whether the machine's cores are slow as well. They then explain its link, which needs them.
    has_slow_host: bool,
}

/// What a machine's peers have reported of its link in one window.
#[derive(Clone, Copy)]
struct Traffic {
    /// These are the seconds in transit with its median peer, and with its slowest.
    seconds: f64,
    longest: f64,
    bytes: f64,
}

impl Link {
    fn is_clogged(&self) -> bool {
        self.clogged >= NOTABLE_SECONDS
    }

    /// Whether it is worse than the others, and has not merely more to carry.
    fn is_bad(&self) -> bool {
        !self.has_slow_host && (self.is_lossy || (self.is_clogged() && self.more_bytes <= 0.0))
    }
}

impl BadLinks {
    pub fn observe(&mut self, &Case { record, attempt, context, pace, .. }: &Case) {
        let (now, superstep) = (context.io.now(), attempt.furthest().map(|it| it.superstep));
        let length = WINDOW.max(2 * report_gap(attempt.members().len() as u32));
        if self.open.is_some_and(|(began, _)| now - began < length) {
            return;
        }
        let (began, first_superstep) = self.open.replace((now, superstep)).unwrap_or((now, superstep));
        let seconds = (now - began).as_secs_f64();
        let traffic = self.take_traffic(attempt, seconds);
        let usual = |figure: fn(&Traffic) -> f64| median(traffic.iter().map(figure).collect());
        let (usual_seconds, usual_bytes) = (usual(|it| it.seconds), usual(|it| it.bytes));
        let (lossy, cores) = (
            loss::heavily_lossy(&loss::packets(attempt)),
            slowness::of_cores(attempt, pace.computing_since().map(|it| now - it)),
        );
        // With two machines, nothing tells whose link is at fault.
        for ((machine, link), own) in (0..).zip(&mut self.links).zip(&traffic).filter(|_| traffic.len() > 2) {
            let more_bytes = own.bytes - usual_bytes * LIKE_BYTES;
            link.delay += (own.longest - usual_seconds).max(0.0);
            let uses_store = attempt.store_users().iter().any(|it| attempt.machines()[it.index()] == machine);
            if std::mem::replace(&mut link.uses_store, uses_store) && !uses_store {
                link.clogged = 0.0;
            }
            link.has_slow_host = cores[machine as usize] >= TOLERANCE;
            // A full queue drops packets too.
            link.is_lossy = lossy.contains(&machine) && link.delay >= NOTABLE_SECONDS && more_bytes <= 0.0;
            link.more_bytes += more_bytes;
            if superstep != first_superstep && (link.uses_store || !record.spec.repeatable) {
                link.stuck = 0.0;
            }
            if own.seconds > (seconds / 2.0).max(CLOGGED * usual_seconds) {
                let delay = own.seconds - usual_seconds;
                (link.clogged, link.clogged_at) = (link.clogged + delay, Some(now));
                link.stuck += if link.uses_store { delay * SHARE_BESIDE_FILES } else { delay };
            } else if link.clogged_at != Some(began) {
                (link.clogged, link.stuck, link.more_bytes) = (0.0, 0.0, more_bytes);
            }
        }
    }

    /// Returns each machine's traffic since the last call, `seconds` ago.
    fn take_traffic(&mut self, attempt: &LiveAttempt, seconds: f64) -> Vec<Traffic> {
        let (machines, count) = (attempt.machines(), attempt.machine_count());
        let mut traffic = vec![Traffic { seconds: f64::MAX, longest: 0.0, bytes: 0.0 }; count];
        let mut by_observer = vec![BTreeMap::<Machine, f64>::new(); machines.len()];
        let (mut busiest, mut read) = ((seconds / 2.0, None), vec![0; count]);
        for (rank, work) in attempt.reports() {
            let observer = machines[rank.index()];
            read[observer as usize] += work.progress.own.input_bytes_read;
            for link in &work.progress.links {
                let Some(&subject) = machines.get(link.peer.index()).filter(|&&it| it != observer) else {
                    continue;
                };
                // A member's first report to a new leader has the traffic of the whole attempt, which belongs in no window.
                let now = [link.to_peer, link.from_peer];
                let before = self.counters.insert((rank, link.peer), now).unwrap_or(now);
                let longest = by_observer[link.peer.index()].entry(observer).or_default();
                for (now, before) in now.into_iter().zip(before) {
                    traffic[subject as usize].bytes += now.bytes.saturating_sub(before.bytes) as f64;
                    *longest =
                        longest.max(seconds.min(now.micros.saturating_sub(before.micros) as f64 / 1e6));
                }
                if *longest > busiest.0 {
                    busiest = (*longest, Some([observer, subject]));
                }
            }
        }
        self.busiest = busiest.1;
        self.links.resize(count, Link::default());
        for ((link, own), read) in self.links.iter_mut().zip(&mut traffic).zip(read) {
            own.bytes += read.saturating_sub(std::mem::replace(&mut link.input_bytes, read)) as f64;
        }
        for (&machine, observed) in machines.iter().zip(by_observer).filter(|(_, it)| !it.is_empty()) {
            let own = &mut traffic[machine as usize];
            own.longest = observed.values().copied().fold(own.longest, f64::max);
            // The workers of a machine share its link, so one that is late alone has a fault of its own.
            own.seconds = own.seconds.min(median(observed.into_values().collect()));
        }
        traffic.iter_mut().for_each(|it| it.seconds = it.seconds.min(it.longest));
        traffic
    }

    fn those(&self, holds: impl Fn(&Link) -> bool) -> Vec<Machine> {
        (0..).zip(&self.links).filter(|(_, link)| holds(link)).map(|(machine, _)| machine).collect()
    }

    pub fn congestion(&self) -> Option<Congestion> {
        let at =
            |state, machines: Vec<Machine>| (!machines.is_empty()).then_some(Congestion::At(machines, state));
        let slow_ends =
            self.busiest.into_iter().flatten().filter(|&it| self.links[it as usize].has_slow_host);
        at(LinkState::Bad, self.those(|it| it.is_bad() && (it.is_lossy || !it.uses_store)))
            .or_else(|| at(LinkState::OfSlowHost, self.those(|it| it.has_slow_host && it.is_clogged())))
            .or_else(|| at(LinkState::Full, self.those(Link::is_clogged)))
            .or_else(|| at(LinkState::OfSlowHost, slow_ends.collect()))
            .or(self.busiest.map(Congestion::Between))
    }

    /// Returns the machines whose links have been clogged within `period`, whatever the cause.
    pub fn recent_suspects(&self, now: Tick, period: Duration) -> Vec<Machine> {
        self.those(|link| link.clogged_at.is_some_and(|at| now - at <= period))
    }

    /// Reports the members of the machines whose bad links have cost as much as going on without them will.
    pub fn examine(&self, case @ &Case { attempt, context, .. }: &Case) -> Vec<Finding> {
        let patience = context.config.failure_timeout.as_secs_f64();
        let machines = self.those(|link| {
            link.is_bad()
                && ((link.is_lossy && link.delay >= cost::of_restart(case, link.delay))
                    || link.stuck >= cost::of_rollback(case, link.delay).max(patience))
        });
        // If ever more machines seem bad, the cause more likely lies in the network.
        let are_few = machines.len() <= attempt.machine_count().div_ceil(4);
        let finding = |rank| {
            let machine = &attempt.worker(rank).machine;
            Cause::BadLink.of(rank, format!("is on machine {machine}, whose network link is slow or lossy"))
        };
        attempt
            .ranks()
            .filter(|rank| are_few && machines.contains(&attempt.machines()[rank.index()]))
            .map(finding)
            .collect()
    }
}
