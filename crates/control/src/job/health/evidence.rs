//! What is wrong with an attempt at one moment: its members' failures, and their standing with the coordinator.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{FailureReason, InputFault, Phase, Rank};

use super::handover::Handover;
use super::links::broken::{BrokenLinks, Complaint};
use super::table::{Cause, Finding};
use super::verdict::describe_workers;
use crate::job::attempt::LiveAttempt;
use crate::membership::{Liveness, Membership};

#[derive(Default)]
pub(super) struct Evidence {
    /// Those that had finished are left out unless a peer misses them, as their parts are durable.
    pub lost: Vec<Rank>,
    /// How many of those are still there, but leaving.
    leaving: usize,
    /// The first failure that a member has with itself rather than with a peer.
    pub own_failure: Option<String>,
    pub unfit: Vec<Finding>,
    /// The failures for which either a worker or the job may be to blame.
    pub failures: BTreeMap<Cause, Vec<Finding>>,
    pub failed_rebuilds: Vec<Finding>,
    /// What members have met in the input.
    pub input_faults: BTreeSet<Cause>,
    pub links: Vec<Complaint>,
    /// Whether there are broken links and nothing else to explain them.
    pub only_links: bool,
    was_halted: bool,
    /// Whether some member, or a spare on the machine of a lost one, may yet turn out to be lost.
    pub anyone_in_doubt: bool,
}

impl Evidence {
    pub fn gather(
        attempt: &LiveAttempt,
        handover: Handover,
        earlier: &BrokenLinks,
        membership: &Membership,
    ) -> Evidence {
        let mut evidence = Evidence::default();
        for (rank, failure) in attempt.failures().filter(|(rank, _)| !attempt.is_lost(*rank, membership)) {
            evidence.add_failure(attempt, rank, failure);
        }
        // A member complains only of the first peer that it misses. Its other silent peers count if they complain too.
        let complainers = BTreeSet::from_iter(evidence.links.iter().map(|link| link.0));
        for (reporter, named) in evidence.links.clone() {
            let silent =
                attempt.progress(reporter).and_then(|it| it.silent_peers.as_ref()).into_iter().flatten();
            let others = silent.filter(|&peer| *peer != named && complainers.contains(peer));
            evidence.links.extend(others.map(|&peer| (reporter, peer)));
        }
        // Complaints come apart in time. So a member that is missed need not complain if its links have broken before.
        if !complainers.is_empty() {
            let (suspects, mut links) =
                (earlier.members(attempt), BTreeSet::from_iter(evidence.links.clone()));
            for (reporter, work) in attempt.reports() {
                for &peer in work.progress.silent_peers.iter().flatten() {
                    if suspects.contains(&peer) && links.insert((reporter, peer)) {
                        evidence.links.push((reporter, peer));
                    }
                }
            }
        }
        let why = "what it saves does not reach the store, so it may see an old copy of that";
        for rank in attempt.savers_elsewhere() {
            evidence.add_failure(attempt, rank, &FailureReason::Unfit(why.to_owned()));
        }
        if let Some((rank, progress)) = attempt.unreconciled() {
            let (sent, received) = (progress.totals.messages_sent, progress.totals.messages_received);
            let mismatch = format!("{sent} messages were sent, but {received} received");
            evidence.add_failure(attempt, rank, &FailureReason::Broken(mismatch.clone()));
            // The counts are the whole job's, so they tell against no member more than another.
            let all =
                attempt.ranks().map(|rank| Cause::Breakdown.of(rank, format!("broke down: {mismatch}")));
            evidence.failures.insert(Cause::Breakdown, all.collect());
        }
        let rejection =
            |(rank, why): &(Rank, String)| format!("worker {} wrote a part, but {why}", attempt.name(*rank));
        if let Some(flaw) = attempt.rejected().map(rejection).or_else(|| attempt.shortfall()) {
            // Only a rejected part tells against one member more than the others.
            let is_suspect = |rank: &Rank| attempt.rejected().is_none_or(|(writer, _)| writer == rank);
            let suspects = attempt
                .ranks()
                .filter(is_suspect)
                .map(|it| Cause::Breakdown.of(it, format!("broke down: {flaw}")));
            evidence.failures.entry(Cause::Breakdown).or_default().extend(suspects);
            evidence.own_failure.get_or_insert(flaw);
        }
        for (rank, member) in attempt.ranks().zip(attempt.members()) {
            let has_finished = attempt.phase(rank) == Phase::Finished;
            match membership.liveness(&member.worker) {
                Liveness::Lost if !has_finished || !evidence.links.is_empty() => evidence.lost.push(rank),
                Liveness::Leaving
                    if (handover.lets_leavers_go() && !has_finished) || !evidence.links.is_empty() =>
                {
                    evidence.lost.push(rank);
                    evidence.leaving += 1;
                }
                Liveness::Quiet | Liveness::Expected => evidence.anyone_in_doubt = true,
                Liveness::Lost | Liveness::Leaving | Liveness::Present => {}
            }
        }
        evidence.anyone_in_doubt |=
            evidence.lost.iter().any(|&rank| membership.awaits_word_from(&attempt.worker(rank).machine));
        evidence.was_halted = attempt.reports().any(|(_, work)| work.halted);
        evidence.only_links = !evidence.links.is_empty()
            && evidence.lost.is_empty()
            && evidence.own_failure.is_none()
            && !evidence.was_halted;
        evidence
    }

    fn add_failure(&mut self, attempt: &LiveAttempt, rank: Rank, failure: &FailureReason) {
        let broke_down = |why: &str| format!("broke down: {why}");
        let damaged = |why: &str| format!("found the checkpoint damaged: {why}");
        let (cause, what) = match failure {
            FailureReason::Unreachable(peer) if peer.index() < attempt.members().len() => {
                return self.links.push((rank, *peer));
            }
            FailureReason::Unreachable(peer) => {
                (Some(Cause::Breakdown), format!("complains of rank {peer}, which does not exist"))
            }
            FailureReason::Broken(why) | FailureReason::ListingDamaged(why) => {
                (Some(Cause::Breakdown), broke_down(why))
            }
            FailureReason::RebuildFailed(why) => {
                self.failed_rebuilds.push(Cause::Breakdown.of(rank, broke_down(why)));
                (None, broke_down(why))
            }
            FailureReason::Fatal(why) | FailureReason::Crashed(why) => (Some(Cause::Crash), broke_down(why)),
            FailureReason::Refused(why)
            | FailureReason::Unreadable { fault: InputFault::Denied, why, .. } => {
                (Some(Cause::Refusal), format!("was refused: {why}"))
            }
            FailureReason::Unreadable { fault, why, .. } => {
                self.input_faults.insert(Cause::of_input(*fault));
                (None, format!("cannot read the input: {why}"))
            }
            FailureReason::Overflow(why) | FailureReason::CrowdedOut(why) => {
                (Some(Cause::Overflow), format!("has too little scratch space: {why}"))
            }
            // The diagnosis looks for these files, and so knows whether the member is at fault.
            FailureReason::CheckpointMissing(why) => (None, damaged(why)),
            FailureReason::SegmentUnreadable(why) => (None, format!("cannot read the checkpoint: {why}")),
            FailureReason::CodeMissing { why, .. } => (None, broke_down(why)),
            FailureReason::CheckpointDamaged(why) | FailureReason::StoredSegmentCorrupt { why, .. } => {
                (attempt.plan().resume_from.is_none().then_some(Cause::Breakdown), damaged(why))
            }
            FailureReason::OutOfMemory(footprint) => {
                let (worker, held) = (attempt.worker(rank), attempt.partition_counts()[rank.index()].into());
                // If by its own figures it has room, no other placement follows from them.
                let has_room = footprint.capacity(worker.memory_bytes, worker.scratch_bytes) >= held;
                let lacks_memory = has_room || footprint.memory_bytes(held) > worker.memory_bytes;
                let lacking = if lacks_memory { "memory" } else { "scratch space" };
                (
                    has_room.then_some(Cause::Breakdown),
                    format!("has too little {lacking} for {held} partitions"),
                )
            }
            FailureReason::Unfit(why) => {
                self.unfit.push(Cause::Unfit.of(rank, format!("is unfit: {why}")));
                (None, format!("is unfit: {why}"))
            }
        };
        self.own_failure.get_or_insert_with(|| format!("worker {} {what}", attempt.name(rank)));
        if let Some(cause) = cause {
            self.failures.entry(cause).or_default().push(cause.of(rank, what));
        }
    }

    /// Adds the members that have found fault with stored files that are sound.
    pub fn add_mistaken(&mut self, mistaken: Vec<Finding>, attempt: &LiveAttempt) {
        let Some(first) = mistaken.first() else { return };
        self.own_failure = Some(first.sentence(attempt));
        // What the members have met in the input on that account tells against none of them, nor against the job.
        self.failures.retain(|cause, _| !matches!(cause, Cause::Refusal | Cause::Breakdown | Cause::Crash));
        (self.failed_rebuilds, self.input_faults) = Default::default();
        self.unfit.extend(mistaken);
    }

    pub fn causes(&self) -> impl Iterator<Item = Cause> {
        let links = self.only_links.then_some(Cause::CutOff);
        self.failures.keys().chain(&self.input_faults).copied().chain(links)
    }

    /// Whether a member has gone without notice.
    pub fn has_sudden_losses(&self) -> bool {
        self.lost.len() > self.leaving
    }

    /// The most telling thing that is wrong, if anything is.
    pub fn symptom(&self, attempt: &LiveAttempt) -> Option<String> {
        let verbs =
            if self.has_sudden_losses() { ["was lost", "were lost"] } else { ["is leaving", "are leaving"] };
        let loss = describe_workers(self.lost.iter().map(|&rank| attempt.worker(rank)), verbs);
        let link = |&(reporter, named): &Complaint| {
            format!("worker {} cannot reach worker {}", attempt.name(reporter), attempt.name(named))
        };
        loss.or_else(|| self.own_failure.clone())
            .or_else(|| self.links.first().map(link))
            .or_else(|| self.was_halted.then(|| "an earlier coordinator paused the job".to_owned()))
    }
}
