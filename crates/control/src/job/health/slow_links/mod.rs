//! Finds machines whose network link is so slow or lossy that the job is better off without their workers.
//!
//! Members report the bytes and the time in transit on each of their links. The coordinator cuts these counters into
//! windows of time rather than of supersteps, since a lossy link can make one superstep take minutes, and loading has
//! none. The `observations` of a window show which traffic took longer than it should have, and the `inquiry` finds the
//! machines that explain this. The job's `own_traffic` is never evidence against a machine.

mod inquiry;
pub(super) mod observations;
mod own_traffic;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{LinkUse, Progress, Rank, Transit, Work};

use self::inquiry::{Circumstances, Finding, Inquiry};
use self::observations::{Flow, Machine, Observations, Path};
use super::cost::{Rollback, are_few};
use super::loss;
use super::table::Cause;
use super::trials::Proposal;
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::checkpoints::is_graph_saved;
use crate::job::durability::Durability;
use crate::job::pace::Pace;
use crate::job::placement::Placer;
use crate::job::status::Congestion;
use crate::periods::report_gap;

const WINDOW: Duration = Duration::from_millis(500);

/// Users are told of a path that has traffic in transit for this share of a window.
const BUSY_SHARE: f64 = 0.5;

#[derive(Default)]
pub(super) struct SlowLinks {
    window_began: Option<Tick>,
    /// When the members were last looked at, and for how many seconds of the window the mean one has been blocked.
    blocked: (Tick, f64),
    /// The counters of each link when the window began, by the member that reports them and its peer.
    counters: BTreeMap<(Rank, Rank), LinkUse>,
    /// Each member's [`file_bytes`] when the window began, or in its first report if that came later.
    file_bytes: BTreeMap<Rank, [u64; 3]>,
    busiest: Option<Path>,
    inquiry: Inquiry,
    /// These are as of the latest window, with the shortest span first.
    findings: Vec<Finding>,
    /// When each machine was last in a finding.
    suspected_at: BTreeMap<Machine, Tick>,
    /// The seconds that slow machines have added to this attempt's loading.
    lost_while_loading: f64,
}

impl SlowLinks {
    pub fn begin_attempt(&mut self) {
        *self = SlowLinks { inquiry: self.inquiry.for_next_attempt(), ..SlowLinks::default() };
    }

    pub fn observe(&mut self, now: Tick, attempt: &LiveAttempt, pace: &Pace, durability: &Durability) {
        let blocked = attempt.ranks().filter(|&rank| attempt.wait(rank).is_some()).count();
        let (looked_at, blocked_seconds) = self.blocked;
        let share = blocked as f64 / attempt.members().len() as f64;
        self.blocked = (now, blocked_seconds + (now - looked_at).as_secs_f64() * share);
        // What a member moves before the end of its first window counts too.
        if self.file_bytes.len() < attempt.members().len() {
            for (rank, work) in attempt.reports() {
                self.file_bytes.entry(rank).or_insert_with(|| file_bytes(&work.progress));
            }
        }
        let length = self.window_began.map(|began| now - began);
        if length.is_some_and(|length| length < WINDOW.max(2 * report_gap(attempt.members().len() as u32))) {
            return;
        }
        self.window_began = Some(now);
        let blocked_seconds = std::mem::take(&mut self.blocked.1);
        // A member's first report to a new leader has the traffic of the whole attempt, which belongs in no window.
        for (rank, work) in attempt.reports().filter(|_| attempt.is_inherited()) {
            for link in &work.progress.links {
                self.counters.entry((rank, link.peer)).or_insert(*link);
            }
        }
        let mut observations = self.take_observations(attempt, length.unwrap_or_default());
        self.add_files(&mut observations, attempt, durability);
        observations.losing_packets = loss::heavily_lossy(&loss::packets(attempt));
        if length.is_none() {
            return;
        }
        self.busiest = observations.busiest().filter(|&(_, share)| share >= BUSY_SHARE).map(|(path, _)| path);
        let circumstances = Circumstances {
            blocked_share: blocked_seconds / observations.seconds,
            superstep: attempt.furthest().map(|progress| progress.superstep),
            usual: pace.usual(),
        };
        self.findings = self.inquiry.hear(&observations, circumstances);
        self.suspected_at.extend(self.findings.iter().flat_map(|it| &it.machines).map(|&it| (it, now)));
        if circumstances.superstep.is_none() {
            let losses = self.findings.iter().map(|finding| finding.loss.total);
            self.lost_while_loading = losses.fold(self.lost_while_loading, f64::max);
        }
    }

    pub fn congestion(&self, attempt: &LiveAttempt) -> Option<Congestion> {
        let name = |machine| machine_name(attempt, machine).to_owned();
        match self.findings.iter().max_by_key(|finding| finding.strength) {
            Some(finding) => Some(Congestion::At {
                machines: finding.machines.iter().copied().map(name).collect(),
                is_proven: finding.strength > 0,
            }),
            None => self.busiest.map(|path| Congestion::Between([path.observer, path.subject].map(name))),
        }
    }

    /// Returns the machines that their peers have found slow within `period`, proven or not.
    pub fn recent_suspects(&self, now: Tick, period: Duration) -> Vec<Machine> {
        self.suspected_at.iter().filter(|&(_, &at)| now - at <= period).map(|(&it, _)| it).collect()
    }

    /// Whether some machine has been found slow in the later half of this attempt.
    pub fn has_suspects(&self, now: Tick, attempt: &LiveAttempt) -> bool {
        !self.recent_suspects(now, (now - attempt.known_since()) / 2).is_empty()
    }

    pub fn examine(&self, placer: &Placer, pace: &Pace, caution: u32) -> Option<Proposal> {
        let (attempt, machines, now) = (placer.attempt, placer.attempt.machines(), placer.context.io.now());
        let rollback = |finding: &Finding| {
            let mut rollback = Rollback::of(placer.record, attempt, pace);
            if pace.usual().is_none() || attempt.furthest().is_none() {
                // The next attempt would have to do again all that this one has done.
                let lost = Duration::from_secs_f64(finding.loss.total);
                rollback.last_took = Some((now - attempt.known_since()).saturating_sub(lost));
            } else if placer.record.newest_checkpoint().is_none() || !is_graph_saved(placer.record, attempt) {
                // It would have to load the input again.
                let loading = pace.computing_since().map(|since| since - attempt.known_since());
                let lost = Duration::from_secs_f64(self.lost_while_loading);
                rollback.last_took = loading.map(|took| took.saturating_sub(lost));
            } else {
                // The last restart went over the same bad link, and the next will not.
                let share = 1.0 - finding.loss.delay / finding.loss.pace;
                rollback.last_took = rollback.last_took.map(|took| took.mul_f64(share.max(0.0)));
            }
            rollback
        };
        let is_worth = |finding: &Finding| finding.loss.is_worth(&rollback(finding), caution);
        let is_few = |finding: &Finding| are_few(finding.machines.len(), attempt.machine_count());
        let proven = self.findings.iter().filter(|it| it.strength >= caution && is_few(it) && is_worth(it));
        // The one with the most machines names all that the trial may have to move.
        let finding = proven.rev().max_by_key(|finding| finding.machines.len())?;
        let names = Vec::from_iter(finding.machines.iter().map(|&machine| machine_name(attempt, machine)));
        if !placer.can_do_without(|worker| names.contains(&&*worker.machine)) {
            return None;
        }
        let eviction = |rank| {
            let machine = &attempt.worker(rank).machine;
            Cause::SlowLink.of(rank, format!("is on machine {machine}, whose network link is slow or lossy"))
        };
        let ranks_on = |&machine| attempt.ranks().filter(move |rank| machines[rank.index()] == machine);
        let lossy = loss::heavily_lossy(&loss::packets(attempt));
        let is_direct = finding.machines.iter().all(|machine| lossy.contains(machine));
        Some(Proposal {
            findings: finding.machines.iter().flat_map(ranks_on).map(eviction).collect(),
            loss: finding.loss,
            pace: attempt.furthest().filter(|_| !is_direct).map(|_| finding.pace),
            rollback: rollback(finding),
            is_direct,
        })
    }

    /// Adds the files that the job has moved over the same links since the last call. Messages within a machine count
    /// as files too if its workers are on several hosts, since they then cross those hosts' links.
    fn add_files(&mut self, window: &mut Observations, attempt: &LiveAttempt, durability: &Durability) {
        let addresses = attempt.workers().map(|worker| &worker.address);
        let machine_at = BTreeMap::from_iter(addresses.zip(attempt.machines().iter().copied()));
        let mut hosts: BTreeMap<Machine, BTreeSet<&str>> = BTreeMap::new();
        for (address, &machine) in &machine_at {
            hosts.entry(machine).or_default().insert(address.rsplit_once(':').map_or(address, |it| it.0));
        }
        for (rank, Work { progress, .. }) in attempt.reports() {
            let counts = file_bytes(progress);
            let before = self.file_bytes.insert(rank, counts).unwrap_or(counts);
            let [sent, read, within] = [0, 1, 2].map(|way| counts[way].saturating_sub(before[way]) as f64);
            let machine = attempt.machines()[rank.index()];
            *window.saved_bytes.entry(machine).or_default() += sent;
            *window.fetched_bytes.entry(machine).or_default() += read;
            if within > 0.0 && hosts.get(&machine).is_some_and(|hosts| hosts.len() > 1) {
                *window.fetched_bytes.entry(machine).or_default() += within;
            }

            let orders = durability.orders(attempt.worker(rank).incarnation);
            let targets = Vec::from_iter(orders.iter().flat_map(|it| &it.protect).flat_map(|it| &it.targets));
            if progress.wants_permit || !targets.is_empty() || orders.is_some_and(|it| it.upload.is_some()) {
                window.moving_files.insert(machine);
            }
            for &target in targets.iter().filter_map(|(_, address)| machine_at.get(address)) {
                *window.fetched_bytes.entry(target).or_default() += sent / targets.len() as f64;
                window.moving_files.insert(target);
            }
        }
    }

    /// Returns the traffic that members have reported since the last call.
    fn take_observations(&mut self, attempt: &LiveAttempt, length: Duration) -> Observations {
        let mut observations = Observations { seconds: length.as_secs_f64(), ..Observations::default() };
        let (machines, mut links) = (attempt.machines(), Vec::new());
        for (rank, work) in attempt.reports() {
            let observer = machines[rank.index()];
            for link in &work.progress.links {
                if machines.get(link.peer.index()).is_none_or(|&it| it == observer) {
                    continue;
                }
                let before = self.counters.insert((rank, link.peer), *link);
                let before = before.map_or([Transit::default(); 2], |it| [it.to_peer, it.from_peer]);
                let flows =
                    [(link.to_peer, before[0]), (link.from_peer, before[1])].map(|(now, before)| Flow {
                        bytes: now.bytes.saturating_sub(before.bytes) as f64,
                        seconds: now.micros.saturating_sub(before.micros) as f64 / 1e6,
                    });
                links.push(LinkTraffic { observer, peer: link.peer, flows });
            }
        }
        let is_paused = paused_members(&links, machines);
        for LinkTraffic { observer, peer, flows } in links {
            for (is_outbound, flow) in [true, false].into_iter().zip(flows) {
                let path = Path { observer, is_outbound, subject: machines[peer.index()] };
                let sum = observations.flows.entry(path).or_default();
                sum.bytes += flow.bytes;
                if !is_paused[peer.index()] {
                    sum.seconds = sum.seconds.max(flow.seconds);
                }
            }
        }
        observations
    }
}

/// Returns the bytes of files that a member has sent and read, and of its messages within its machine.
fn file_bytes(Progress { own, background_bytes, .. }: &Progress) -> [u64; 3] {
    let within = own.network_bytes.saturating_sub(own.network_bytes_between_machines);
    [*background_bytes, own.input_bytes_read, within]
}

/// What a member on the machine `observer` has measured on one link in one window, to the peer and from it.
struct LinkTraffic {
    observer: Machine,
    peer: Rank,
    flows: [Flow; 2],
}

/// Says by rank which members are silent to most of their peers while another on the same machine is not. They share
/// its link, so the fault is their own. Links leave a peer's absence out, but learn of it only once it is over.
fn paused_members(links: &[LinkTraffic], machines: &[Machine]) -> Vec<bool> {
    let mut majorities = vec![0; machines.len()];
    for LinkTraffic { peer, flows, .. } in links {
        let is_silent = flows.iter().all(|it| it.bytes == 0.0) && flows.iter().any(|it| it.seconds > 0.0);
        majorities[peer.index()] += if is_silent { 1 } else { -1 };
    }
    let members = || machines.iter().zip(&majorities).map(|(machine, &majority)| (machine, majority > 0));
    let heard =
        BTreeSet::from_iter(members().filter(|(_, is_silent)| !is_silent).map(|(machine, _)| machine));
    members().map(|(machine, is_silent)| is_silent && heard.contains(machine)).collect()
}

/// Returns all the traffic that members have reported in this attempt, as if it had taken `length`.
pub(super) fn observations_so_far(attempt: &LiveAttempt, length: Duration) -> Observations {
    SlowLinks::default().take_observations(attempt, length)
}

fn machine_name(attempt: &LiveAttempt, machine: Machine) -> &str {
    let rank = attempt.machines().iter().position(|&it| it == machine).expect("every machine has a member");
    &attempt.members()[rank].worker.machine
}
