//! Whether broken links are worth another try, and if not, which of their ends to evict.
//!
//! The workers of a machine share its network link. So they count as one observer, and they go together when the
//! fault is not that of a single one.

use std::collections::BTreeSet;

use lockstep_protocol::{Incarnation, Rank};

use crate::job::attempt::LiveAttempt;
use crate::job::health::case::Case;
use crate::job::health::loss::{self, Machine};
use crate::job::health::table::{Cause, Finding};
use crate::job::health::vertex_cover::{small_vertex_cover, vertex_cover};
use crate::job::placement::Exclusions;
use crate::periods::{heartbeat_interval, report_gap};

const MOST_RETRIES: u32 = 2;

/// So many broken links may be on one machine by chance, so they do not count against its other workers.
const MOST_COINCIDING_LINKS: usize = 2;

/// From the member that complained to the one that it named.
pub type Complaint = (Rank, Rank);

/// Those that have ended attempts since the job last advanced.
#[derive(Clone, Default)]
pub struct BrokenLinks {
    retries: u32,
    broken: BTreeSet<[Incarnation; 2]>,
    /// Those that have cost an eviction, each with the end that is more likely at fault second.
    lasting: BTreeSet<(End, End)>,
    /// The ends of those that retransmissions have shown to be at fault. They go even if fewer other ends would do.
    lossy: BTreeSet<Incarnation>,
    /// The workers that the latest verdict has evicted, other than with their machines.
    evicted_workers: Vec<Incarnation>,
    /// The machines that have been evicted whole.
    evicted_machines: BTreeSet<String>,
    /// Whether the job has had to take one of those back. From then on only workers are evicted, which leaves it more.
    needs_every_machine: bool,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct End {
    worker: Incarnation,
    machine: String,
}

impl BrokenLinks {
    /// For an attempt that ends with nothing else to explain these.
    pub fn count(&mut self, complaints: &[Complaint], attempt: &LiveAttempt) {
        self.retries += 1;
        self.broken.extend(complaints.iter().map(|&link| ends(attempt, link)));
    }

    /// Whether attempt after attempt has ended with them.
    pub fn have_lasted(&self) -> bool {
        self.retries >= MOST_RETRIES
    }

    /// Returns the members that have been at an end of one of these links.
    pub fn members(&self, attempt: &LiveAttempt) -> BTreeSet<Rank> {
        self.broken.iter().flatten().filter_map(|&worker| attempt.rank_of(worker)).collect()
    }

    /// Whether the same members should try again, even if their links have had their chance. That is so if the links broke
    /// in an outage that most members shared, or if they would cost the job workers on several machines at once.
    pub fn are_excused(
        &self,
        complaints: &[Complaint],
        slow_machines: &[Machine],
        attempt: &LiveAttempt,
        follow_an_outage: bool,
    ) -> bool {
        let cost_several = || {
            let findings = self.clone().blame(complaints, slow_machines, attempt, &mut Exclusions::default());
            let evicted = BTreeSet::from_iter(findings.iter().map(|it| it.rank));
            let routes = attempt.routes();
            let are_apart = |&a: &Rank, &b: &Rank| routes.is_one_machine() || !routes.share_a_machine(a, b);
            attempt.local_superstep().is_some()
                && evicted.first().is_some_and(|first| evicted.iter().skip(1).any(|it| are_apart(first, it)))
        };
        self.retries < MOST_RETRIES && (follow_an_outage || cost_several())
    }

    /// A link that was reset may well work at the next try. One that was silent has had its chance.
    ///
    /// After evictions that did not help, it takes `caution` attempts without progress to evict again. That does not
    /// protect a worker that most of its peers name, or one that the last eviction left under suspicion.
    pub fn persist(
        &self,
        complaints: &[Complaint],
        &Case { attempt, context, .. }: &Case,
        caution: u32,
    ) -> bool {
        // A member's last advance is heard of only with its next report, which makes its stall look that much shorter.
        let (members, timeout) = (attempt.members().len() as u32, context.config.failure_timeout);
        let least_stall = timeout * 3 / 4 - report_gap(members).min(heartbeat_interval(timeout, members));
        let has_had_its_chance = |&link: &Complaint| {
            attempt.stalled_for(link.0) > least_stall || self.broken.contains(&ends(attempt, link))
        };
        let is_suspected = |&link: &Complaint| {
            let ends = ends(attempt, link);
            self.lasting.iter().any(|(a, b)| ends.contains(&a.worker) || ends.contains(&b.worker))
        };
        let is_named_by_most = |&link: &Complaint| {
            let (observers, peers) = observers(link, complaints, attempt);
            observers >= 2 && 2 * observers > peers
        };
        (self.retries >= MOST_RETRIES || complaints.iter().any(has_had_its_chance))
            && (self.retries + 1 >= caution
                || complaints.iter().any(|it| is_suspected(it) || is_named_by_most(it)))
    }

    /// One broken link does not say which end is at fault. So the earlier ones are judged again with the
    /// new, and a worker that was evicted for another's fault is let off.
    pub fn blame(
        &mut self,
        complaints: &[Complaint],
        slow_machines: &[Machine],
        attempt: &LiveAttempt,
        exclusions: &mut Exclusions,
    ) -> Vec<Finding> {
        let end = |rank| {
            let worker = attempt.worker(rank);
            End { worker: worker.incarnation, machine: worker.machine.clone() }
        };
        // If the job has had to take a worker back, more links could only cost it more. But an earlier one may have healed.
        let is_member = |worker: Incarnation| attempt.rank_of(worker).is_some();
        if self.evicted_workers.iter().copied().any(is_member) {
            self.lasting.retain(|(a, b)| !is_member(a.worker) || !is_member(b.worker));
        }
        // A member names only the first peer that it misses, so one that hears nobody accuses a sound one.
        // If another observer could confirm a complaint and none does, the one that made it is the suspect.
        // But if only one end is on a machine that its peers have found slow, they have borne the complaint out.
        // An attempt that has only just begun has no such finding, but the retransmissions of its handshakes and
        // pings show as well which end is on a lossy machine.
        let loss = loss::MachineLoss::new(loss::packets(attempt));
        self.lasting.extend(complaints.iter().map(|&(reporter, named)| {
            let [near, far] = [reporter, named].map(|rank| attempt.machines()[rank.index()]);
            let mut is_suspect = [near, far].map(|machine| slow_machines.contains(&machine));
            let is_lossy = [(near, far), (far, near)].map(|(a, b)| loss.is_far_lossier(a, b));
            if is_suspect[0] == is_suspect[1] {
                is_suspect = is_lossy;
            }
            let lossy = (0..2).filter(|&nth| is_suspect[nth] && is_lossy[nth]);
            self.lossy.extend(lossy.map(|nth| end([reporter, named][nth]).worker));
            match (is_suspect, observers((reporter, named), complaints, attempt)) {
                ([false, true], _) => (end(reporter), end(named)),
                ([false, false] | [true, true], (1, 2..))
                    if names_smaller_accuser((reporter, named), complaints, attempt) =>
                {
                    (end(reporter), end(named))
                }
                ([true, false], _) | (_, (1, 2..)) => (end(named), end(reporter)),
                _ => (end(reporter), end(named)),
            }
        }));
        self.needs_every_machine |= attempt.workers().any(|it| self.evicted_machines.contains(&it.machine));
        let machines =
            if self.needs_every_machine { Vec::new() } else { faulty_machines(&self.lasting, attempt) };
        self.evicted_machines.extend(machines.iter().map(|&machine| machine.to_owned()));
        let is_on_those = |end: &End| machines.contains(&&*end.machine);
        let unexplained = self.lasting.iter().filter(|(a, b)| !is_on_those(a) && !is_on_those(b));
        let (with_lossy_end, others): (Vec<_>, _) = unexplained
            .map(|(a, b)| (a.worker, b.worker))
            .partition(|(_, suspect)| self.lossy.contains(suspect));
        let mut workers = Vec::from_iter(with_lossy_end.iter().map(|&(_, suspect)| suspect));
        let is_left = |(a, b): &(_, _)| !workers.contains(a) && !workers.contains(b);
        workers.extend(small_vertex_cover(others.into_iter().filter(is_left).collect()));
        for end in self.lasting.iter().flat_map(|(a, b)| [a, b]) {
            if !is_on_those(end) && !workers.contains(&end.worker) {
                exclusions.lift(end.worker, &end.machine);
            }
        }
        self.evicted_workers.clone_from(&workers);
        let with_machine = attempt.ranks().filter(|&rank| is_on_those(&end(rank))).map(|rank| {
            let why = format!("is on machine {}, which cannot reach all of its peers", end(rank).machine);
            Cause::MachineCutOff.of(rank, why)
        });
        let alone = attempt.ranks().filter(|&rank| workers.contains(&end(rank).worker));
        with_machine
            .chain(alone.map(|rank| Cause::CutOff.of(rank, "cannot reach all of its peers")))
            .collect()
    }
}

/// How many observers make this complaint, and how many could. They are machines, and the complaint is of a machine,
/// if the link crosses the network and a third machine can bear it out. Otherwise they are workers.
///
/// A member complains only of a peer that it is waiting for, so one that merely misses the same peer is an observer too.
fn observers(
    (reporter, named): Complaint,
    complaints: &[Complaint],
    attempt: &LiveAttempt,
) -> (usize, usize) {
    let machine = |rank: Rank| attempt.machines()[rank.index()];
    let machines = attempt.machine_count();
    let missed = attempt.reports().flat_map(|(rank, work)| {
        let silent_peers = work.progress.silent_peers.iter().flatten();
        silent_peers.filter(|&&peer| peer == named).map(move |&peer| (rank, peer))
    });
    let links = complaints.iter().copied().chain(missed);
    if machines <= 2 || machine(reporter) == machine(named) {
        let alike = links.filter(|link| link.1 == named);
        return (BTreeSet::from_iter(alike).len(), attempt.members().len() - 1);
    }
    let alike = links.filter(|link| machine(link.1) == machine(named));
    (BTreeSet::from_iter(alike.map(|link| machine(link.0))).len(), machines - 1)
}

/// Whether the complaint is of a machine that alone complains of the reporter's in turn, and has fewer members on the broken
/// links between the two. Nothing then tells which side is at fault, and the job loses less without the smaller.
fn names_smaller_accuser(
    (reporter, named): Complaint,
    complaints: &[Complaint],
    attempt: &LiveAttempt,
) -> bool {
    let machine = |rank: Rank| attempt.machines()[rank.index()];
    let involved = |near: Rank, far: Rank| {
        let links = complaints.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
        let between = links.filter(|&(a, b)| machine(a) == machine(near) && machine(b) == machine(far));
        BTreeSet::from_iter(between.map(|link| link.0)).len()
    };
    let is_reverse =
        |link: &&Complaint| (machine(link.0), machine(link.1)) == (machine(named), machine(reporter));
    involved(named, reporter) < involved(reporter, named)
        && complaints.iter().find(is_reverse).is_some_and(|&link| observers(link, complaints, attempt).0 == 1)
}

/// The machines that explain the links which cross the network, and that have several workers at fault. If those have
/// very few broken links, they must be all of the machine's members. One worker at the far end of them all explains them better.
fn faulty_machines<'a>(links: &'a BTreeSet<(End, End)>, attempt: &LiveAttempt) -> Vec<&'a str> {
    let crossing = || links.iter().filter(|(a, b)| a.machine != b.machine);
    let mut machines = vertex_cover(crossing().map(|(a, b)| (&*a.machine, &*b.machine)).collect());
    machines.retain(|machine| {
        let broken = Vec::from_iter(crossing().filter(|(_, end)| end.machine == *machine));
        let at_fault = BTreeSet::from_iter(broken.iter().map(|(_, end)| end.worker));
        let mut members = attempt.workers().filter(|it| it.machine == *machine);
        // A worker that has been evicted alone explains its own links, so together they count as one.
        let is_member = |worker: Incarnation| attempt.rank_of(worker).is_some();
        let count = broken.iter().filter(|(_, end)| is_member(end.worker)).count()
            + at_fault.iter().filter(|&&worker| !is_member(worker)).count();
        let far_ends = BTreeSet::from_iter(broken.iter().map(|(end, _)| end.worker));
        at_fault.len() > 1
            && far_ends.len() > 1
            && (count > MOST_COINCIDING_LINKS || members.all(|it| at_fault.contains(&it.incarnation)))
    });
    machines
}

fn ends(attempt: &LiveAttempt, (reporter, named): Complaint) -> [Incarnation; 2] {
    let [a, b] = [reporter, named].map(|rank| attempt.worker(rank).incarnation);
    [a.min(b), a.max(b)]
}
