//! A checkpoint on the peers is there when members say so, and an attempt resumes where it should.
//!
//! These checks go by the log, and by the snapshots and copies that executors really hold.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use lockstep_protocol::{
    Attempt, CheckpointId, Incarnation, JobKey, JobStatus, PartitionId, Phase, Progress, Rank,
};
use lockstep_recovery::Item;

use super::{AttemptFacts, Checks, JobFacts, Verdict, judge, moves};
use crate::coverage::Seen;
use crate::executor::Holdings;
use crate::scenario::Theme;
use crate::world::{Dice, Host, Process, World};

/// An executor that has begun an attempt.
pub(super) struct Participant {
    pub process: u32,
    pub host: Host,
    pub holdings: Rc<Holdings>,
}

/// A coordinator tells a worker that it has no job. One that has notice cannot wait for the end of a pause, so a job that
/// is paused at this moment may let it go, once it has nothing to hand on, or neither an heir nor the store could get it.
pub fn letting_go(world: &World, worker: Incarnation) {
    let Checks { reach, jobs, .. } = &world.checks;
    let is_excused_by = |job: &JobFacts| {
        job.attempts.last().is_some_and(|last| {
            let is_reserve = last.roster.reserves.iter().any(|it| it.seat.worker.incarnation == worker);
            last.has_paused
                && (last.has_member(worker) || is_reserve)
                && (can_spare_leavers(world, job)
                    || !(has_heir(world, last) || can_salvage(world, job, last))
                    || note_successor(world, job))
        })
    };
    if reach.is_leaving(worker) && !world.scenario.keeps_segments {
        reach.excuses.borrow_mut().entry(worker).or_insert_with(|| jobs.borrow().values().any(is_excused_by));
    }
}

/// Whether the store or the workers that stay have all of the newest checkpoint.
fn can_spare_leavers(world: &World, job: &JobFacts) -> bool {
    let newest = newest_on_peers(&job.attempts).filter(|(_, id)| job.newest_ever_stored < Some(*id));
    let Some((copied_in, copied)) = newest else { return true };
    let (mut keepers, mut staying) = (copied_in.keepers.clone(), BTreeSet::new());
    for attempt in &job.attempts {
        for (rank, member) in &attempt.participants {
            if world.checks.reach.is_staying(attempt.roster.seats[rank.index()].worker.incarnation) {
                add_keeper(&mut keepers, copied, member);
                staying.insert(member.process);
            }
        }
    }
    keepers.iter().all(|keepers| !keepers.is_disjoint(&staying))
}

/// A checkpoint that was never complete on the peers, but that donors have handed on in place of an older one that was.
pub(super) struct Successor {
    superstep: u64,
    /// By partition, the executors that have had a sound state of it.
    keepers: Vec<BTreeSet<u32>>,
}

impl Successor {
    /// Returns the checkpoint of the `agreed` superstep, if that is newer than `copied` and the `members` have all of it.
    fn find(
        copied: CheckpointId,
        agreed: u64,
        members: &[&Participant],
        partitions: usize,
    ) -> Option<Successor> {
        let held = members.iter().flat_map(|member| member.holdings.checkpoints());
        let id = held.filter(|id| id.superstep == agreed && agreed > copied.superstep).max()?;
        let mut keepers = vec![BTreeSet::new(); partitions];
        members.iter().for_each(|member| add_keeper(&mut keepers, id, member));
        keepers.iter().all(|keepers| !keepers.is_empty()).then_some(Successor { superstep: agreed, keepers })
    }
}

/// Returns whether the members that stay have a successor of the newest checkpoint. If so, the job is held to that from now on.
fn note_successor(world: &World, job: &JobFacts) -> bool {
    let Some(((copied_in, copied), last)) = newest_on_peers(&job.attempts).zip(job.attempts.last()) else {
        return false;
    };
    let staying = last.participants.iter().filter(|(rank, member)| {
        world.checks.reach.is_staying(last.roster.seats[rank.index()].worker.incarnation)
            && world.is_alive(member.process)
    });
    let staying = Vec::from_iter(staying.map(|(_, member)| member));
    let find = |agreed| Successor::find(copied, agreed, &staying, copied_in.keepers.len());
    last.agreed_superstep.and_then(find).map(|it| copied_in.successor.replace(Some(it))).is_some()
}

/// Whether a member stays that could take states over. Spares do not count, since other jobs may have a claim to them.
fn has_heir(world: &World, attempt: &AttemptFacts) -> bool {
    attempt.participants.iter().any(|(rank, member)| {
        world.checks.reach.is_staying(attempt.roster.seats[rank.index()].worker.incarnation)
            && world.is_alive(member.process)
            && world.checks.reach.is_spared_since(world, member.host, attempt.logged_at)
    })
}

/// Whether the members have all of the newest checkpoint, so that they could save it. A member counts only if no fault has hit it
/// in this attempt, and if that checkpoint is from before its notice, since a job need not save what it computes later.
fn can_salvage(world: &World, job: &JobFacts, attempt: &AttemptFacts) -> bool {
    let Some((copied_in, copied)) = newest_on_peers(&job.attempts) else { return false };
    let reach = &world.checks.reach;
    let mut keepers = vec![BTreeSet::new(); copied_in.keepers.len()];
    for (rank, member) in &attempt.participants {
        let worker = attempt.roster.seats[rank.index()].worker.incarnation;
        if world.is_alive(member.process)
            && !reach.had_notice_at(worker, copied_in.copied_at)
            && reach.has_lasted_since(world, worker, attempt.logged_at)
            && reach.is_spared_since(world, member.host, attempt.logged_at)
        {
            add_keeper(&mut keepers, copied, member);
        }
    }
    keepers.iter().all(|keepers| !keepers.is_empty())
}

/// For faults that aim at copies.
impl Checks {
    /// Returns the hosts that have one partition's state in the first job's newest checkpoint on the peers.
    pub fn keepers_of_a_partition(&self, dice: &Dice) -> Vec<Host> {
        if self.jobs.borrow().get(&0).is_some_and(JobFacts::keeps_segments) {
            return self.keepers_of_a_segment(dice);
        }
        let jobs = self.jobs.borrow();
        let Some((attempt, id)) = jobs.get(&0).and_then(|job| newest_on_peers(&job.attempts)) else {
            return Vec::new();
        };
        let partition = PartitionId(dice.among(0..=attempt.roster.owners.len() - 1) as u32);
        let keepers =
            attempt.participants.values().filter(|it| it.holdings.states(id).any(|held| held == partition));
        keepers.map(|keeper| keeper.host).collect()
    }

    /// Returns the members' hosts for each job whose present attempt has a checkpoint on the peers.
    pub fn teams_with_copies(&self) -> Vec<Vec<Host>> {
        let jobs = self.jobs.borrow();
        let attempts =
            jobs.values().filter_map(|job| job.attempts.last()).filter(|it| !it.on_peers.is_empty());
        attempts.map(|attempt| attempt.participants.values().map(|member| member.host).collect()).collect()
    }

    pub fn damage_copies(&self, is_hit: impl Fn() -> bool) {
        for job in self.jobs.borrow_mut().values_mut() {
            let members = job.attempts.last().into_iter().flat_map(|attempt| attempt.participants.values());
            let mut spoilt = Vec::new();
            for member in members {
                for copy in member.holdings.copies().into_iter().filter(|_| is_hit()) {
                    copy.is_damaged.set(true);
                    spoilt.push((member.process, copy.content.item()));
                }
            }
            job.has_damaged_state |= !spoilt.is_empty();
            for (process, item) in spoilt {
                let Item::State(id, partition) = item else { continue };
                for attempt in job.attempts.iter_mut().filter(|it| it.on_peers.last() == Some(&id)) {
                    attempt.keepers[partition.index()].remove(&process);
                }
            }
        }
    }
}

/// Returns the newest checkpoint that a member has called complete on the peers, and the attempt in which it did.
fn newest_on_peers(attempts: &[AttemptFacts]) -> Option<(&AttemptFacts, CheckpointId)> {
    attempts.iter().rev().find_map(|attempt| Some((attempt, *attempt.on_peers.last()?)))
}

/// A member that begins an attempt may have been given more of the newest checkpoint since that was complete.
pub(super) fn count_keeper(earlier: &mut [AttemptFacts], member: &Participant) {
    if let Some(attempt) = earlier.iter_mut().rfind(|it| !it.keepers.is_empty()) {
        add_keeper(&mut attempt.keepers, attempt.on_peers[attempt.on_peers.len() - 1], member);
    }
}

fn add_keeper(keepers: &mut [BTreeSet<u32>], id: CheckpointId, member: &Participant) {
    member
        .holdings
        .sound_states(id)
        .for_each(|partition| _ = keepers[partition.index()].insert(member.process));
}

impl AttemptFacts {
    /// Whether the members of these ranks could all be lost at once: they are one, or share one of several machines.
    fn can_fail_together(&self, ranks: &BTreeSet<usize>) -> bool {
        let machine = |rank: usize| &self.roster.seats[rank].worker.machine;
        let Some(&first) = ranks.first() else { return true };
        ranks.len() == 1
            || (ranks.iter().all(|&rank| machine(rank) == machine(first))
                && (0..self.roster.seats.len()).any(|rank| machine(rank) != machine(first)))
    }
}

/// This is called after each event that a member handles, and whenever it waits.
pub fn progress_shown(executor: &Process, key: JobKey, rank: Rank, progress: &Progress) {
    if executor.world.checks.is_lost(executor) {
        return;
    }
    let mut jobs = executor.world.checks.jobs.borrow_mut();
    let job = jobs.values_mut().find(|job| job.key == key).expect("its attempt is in the log");
    if progress.resumed_superstep.is_some() {
        job.attempts[progress.attempt.0 as usize - 1].witnesses.insert(executor.id);
    }
    judge(&executor.world, check_progress(&executor.world, job, rank, progress));
}

fn check_progress(world: &World, job: &mut JobFacts, rank: Rank, progress: &Progress) -> Verdict {
    let is_newest = progress.attempt.0 as usize == job.attempts.len();
    let attempt = &mut job.attempts[progress.attempt.0 as usize - 1];
    attempt.agreed_superstep = attempt.agreed_superstep.or(progress.resumed_superstep);
    attempt.has_run |= progress.phase > Phase::Loading;
    attempt.furthest = attempt.furthest.max(progress.superstep + u64::from(progress.phase >= Phase::Halted));
    if progress.stopped.is_some_and(|stopped| attempt.stops.insert((rank, stopped.superstep))) {
        world.see(Seen::MemberStopped);
    }
    let Some(superstep) = progress.peer_checkpoint else { return Ok(()) };
    if attempt.on_peers.iter().any(|id| id.superstep == superstep) {
        return Ok(());
    }
    let held = attempt.participants.values().flat_map(|member| member.holdings.checkpoints());
    let Some(id) = held.filter(|id| id.superstep == superstep).max() else {
        return Err(format!("a member names a checkpoint of superstep {superstep}, which no member has"));
    };
    attempt.on_peers.push(id);
    attempt.copied_at = world.now();
    attempt.keepers = vec![BTreeSet::new(); attempt.roster.owners.len()];
    attempt.participants.values().for_each(|member| add_keeper(&mut attempt.keepers, id, member));
    world.see(Seen::PeerCheckpointComplete);
    // Members that have died, or have turned to a newer attempt, have let go of what they held.
    if !is_newest || attempt.participants.values().any(|member| !world.is_alive(member.process)) {
        return Ok(());
    }
    let mut keepers = vec![BTreeSet::new(); attempt.roster.owners.len()];
    for (rank, member) in &attempt.participants {
        member.holdings.states(id).for_each(|partition| _ = keepers[partition.index()].insert(rank.index()));
    }
    match keepers.iter().position(|ranks| attempt.can_fail_together(ranks)) {
        Some(partition) => Err(format!(
            "{id:?} is called complete on the peers, but one loss would take partition {partition}"
        )),
        None => Ok(()),
    }
}

/// A status names only checkpoints that exist. One on the peers must have been complete in the status's own attempt,
/// since the members that an earlier one has lost may have taken it with them.
pub(super) fn check_status(world: &World, job: &JobFacts, status: &JobStatus) -> Verdict {
    if job.keeps_segments() {
        return super::segments::check_status(world, job, status);
    }
    // The checkpoint after the last superstep shows as that superstep.
    let last = world.scenario.jobs[job.index].last_superstep;
    let is_named = |shown: u64, superstep: u64| shown == superstep || (shown, superstep) == (last, last + 1);
    let is_stored = |shown| job.stored_supersteps.iter().any(|&superstep| is_named(shown, superstep));
    ensure!(status.checkpoint_superstep.is_none_or(is_stored), "the store has no such checkpoint");
    let Some(shown) = status.peer_checkpoint_superstep else { return Ok(()) };
    let attempts = job.attempts.iter().filter(|attempt| attempt.may_show_as(status.attempt));
    let mut on_peers = attempts.flat_map(|attempt| &attempt.on_peers);
    ensure!(on_peers.any(|id| is_named(shown, id.superstep)), "the members have no such checkpoint");
    world.see(Seen::PeerCheckpointShown);
    Ok(())
}

/// A member is about to send the store a file of this checkpoint.
pub fn uploading(executor: &Process, key: JobKey, attempt: Attempt, checkpoint: CheckpointId) {
    if executor.world.checks.is_lost(executor) {
        return;
    }
    let mut jobs = executor.world.checks.jobs.borrow_mut();
    let job = jobs.values_mut().find(|job| job.key == key).expect("its attempt is in the log");
    let attempt = &mut job.attempts[attempt.0 as usize - 1];
    attempt.uploaded = attempt.uploaded.max(Some(checkpoint));
}

/// A member is about to restore this checkpoint, or to start from superstep 0.
pub fn resuming(executor: &Process, key: JobKey, attempt: Attempt, checkpoint: Option<CheckpointId>) {
    if executor.world.checks.is_lost(executor) {
        return;
    }
    let mut jobs = executor.world.checks.jobs.borrow_mut();
    let job = jobs.values_mut().find(|job| job.key == key).expect("its attempt is in the log");
    let index = attempt.0 as usize - 1;
    let verdict = match job.attempts[index].resumed_from.replace(checkpoint) {
        None => check_resumption(&executor.world, job, index, checkpoint),
        Some(other) if other == checkpoint => Ok(()),
        Some(other) => Err(format!("another member resumes from {other:?}")),
    };
    judge(
        &executor.world,
        verdict.map_err(|it| format!("attempt {attempt} resumes from {checkpoint:?}, but {it}")),
    );
}

fn check_resumption(
    world: &World,
    job: &JobFacts,
    index: usize,
    checkpoint: Option<CheckpointId>,
) -> Verdict {
    let (earlier, attempt) = (&job.attempts[..index], &job.attempts[index]);
    let superstep = |id: Option<CheckpointId>| id.map_or(0, |id| id.superstep);
    ensure!(superstep(checkpoint) >= superstep(attempt.restore), "the store has {:?}", attempt.restore);
    moves::check_resumption(world, job, index, checkpoint)?;
    if checkpoint != attempt.restore {
        world.see(Seen::ResumedFromPeers);
        // An attempt that has run has abandoned all earlier checkpoints but the one that it resumed from, and one that led to
        // that and either had no complete successor or was still on its way to the store.
        let (index, last_run) =
            earlier.iter().enumerate().rfind(|(_, it)| it.has_run).ok_or("no attempt has run")?;
        let is_its_own = checkpoint.is_some_and(|id| id.attempt.0 as usize > index);
        let later = &earlier[checkpoint.map_or(0, |id| id.attempt.0 as usize).min(earlier.len())..];
        let is_fallback = later.iter().all(|it| !it.has_run || it.resumed_from >= Some(checkpoint))
            && newest_on_peers(&earlier[..index]).map(|(_, id)| id) <= checkpoint;
        let origin = |id: &CheckpointId| earlier[id.attempt.0 as usize - 1].resumed_from.flatten();
        let mut line = std::iter::successors(last_run.resumed_from.flatten(), origin);
        let is_carried_on = last_run.uploaded == checkpoint && line.any(|id| Some(id) == checkpoint);
        ensure!(
            is_its_own || is_fallback || is_carried_on || last_run.resumed_from == Some(checkpoint),
            "attempt {} has abandoned that",
            index + 1
        );
    }

    let present = BTreeSet::from_iter(attempt.participants.values().map(|member| member.process));
    // An attempt that never ran has abandoned the checkpoints that it went back behind, if any member is left to say so.
    let last_known = earlier.iter().enumerate().rfind(|(_, it)| !it.witnesses.is_disjoint(&present));
    if let Some(((index, known), id)) = last_known.zip(checkpoint.filter(|_| checkpoint != attempt.restore)) {
        ensure!(
            id.attempt.0 as usize > index || known.agreed_superstep >= Some(id.superstep),
            "attempt {} has agreed to go back behind that",
            index + 1
        );
    }
    let is_present = |member: &Participant| present.contains(&member.process);
    if attempt.restore.is_some() && !earlier.iter().flat_map(|it| it.participants.values()).any(is_present) {
        ensure!(checkpoint == attempt.restore, "no member is left that could have it");
        world.see(Seen::ResumedFromStoreWithNoSurvivor);
    }

    let Some((copied_in, copied)) = newest_on_peers(earlier) else { return Ok(()) };
    if superstep(checkpoint) < copied.superstep {
        world.see(Seen::PeerCheckpointLost);
        return check_loss(world, job, &job.attempts[..=index], copied_in, copied);
    }
    let lost = copied_in.participants.iter().filter(|(_, member)| !is_present(member));
    let lost = BTreeSet::from_iter(lost.map(|(rank, _)| rank.index()));
    if lost.len() > 1 && checkpoint != attempt.restore {
        world.see(match copied_in.can_fail_together(&lost) {
            true => Seen::ResumedFromPeersWithoutAMachine,
            false => Seen::ResumedFromPeersWithoutAPair,
        });
    }
    Ok(())
}

/// The last of `attempts` goes back behind the newest checkpoint that was complete on the peers. It may only if every
/// executor that has had a sound state of some partition is gone.
fn check_loss(
    world: &World,
    job: &JobFacts,
    attempts: &[AttemptFacts],
    copied_in: &AttemptFacts,
    copied: CheckpointId,
) -> Verdict {
    // A job that saves nothing keeps a checkpoint only for the length of a move. A newer one in the store replaces it,
    // although that may turn out to be damaged.
    if world.scenario.jobs[job.index].spec.checkpoint_every == Some(0)
        || job.newest_ever_stored > Some(copied)
        || world.times_seen(Seen::StoreRestored) > 0
    {
        return Ok(());
    }
    ensure!(world.scenario.theme != Theme::Outage, "{copied:?} was complete, and no worker has failed");
    // If an attempt in between has agreed to go further back, then what counts is who was missing from that one.
    let mut since = attempts.iter().skip_while(|it| !std::ptr::eq(*it, copied_in)).skip(1);
    let judged = since.find(|it| it.agreed_superstep.is_some_and(|at| at < copied.superstep));
    let judged = judged.unwrap_or(&attempts[attempts.len() - 1]);
    let mut left = BTreeSet::from_iter(judged.participants.values().map(|member| member.process));
    let has_all = |left: &BTreeSet<u32>| copied_in.keepers.iter().all(|keepers| !keepers.is_disjoint(left));
    ensure!(!has_all(&left), "{copied:?} was complete, and its members have had every partition of that");
    // Nor may the leader have left out an executor that it could have had, though it cannot know of damage to the others' copies.
    if job.has_damaged_state {
        return Ok(());
    }
    let passed_over = judged.within_reach.iter().filter(|(process, (host, since))| {
        !left.contains(process) && world.checks.reach.is_spared_since(world, *host, *since)
    });
    let passed_over = Vec::from_iter(passed_over.map(|(process, _)| *process));
    left.extend(&passed_over);
    ensure!(!has_all(&left), "{copied:?} was complete, and the sound executors {passed_over:?} are left out");
    if let Some(Successor { superstep, keepers }) = &*copied_in.successor.borrow() {
        ensure!(
            *superstep < copied.superstep || keepers.iter().any(|keepers| keepers.is_disjoint(&left)),
            "leavers have handed superstep {superstep} on, and sound executors have had every partition of that"
        );
    }
    Ok(())
}

/// Returns the executors whose workers the leader has heard ever since their last attempt began, each with its host and that time.
pub(super) fn within_reach(world: &World, job: &JobFacts) -> BTreeMap<u32, (Host, Duration)> {
    let mut within_reach = BTreeMap::new();
    for attempt in &job.attempts {
        if attempt.has_run {
            // Former members are let go once the job computes without them.
            within_reach.clear();
        }
        for (rank, member) in &attempt.participants {
            let worker = attempt.roster.seats[rank.index()].worker.incarnation;
            if attempt.roster.seats.len() == 1 {
                // A lone member has nobody to hand its state to.
                within_reach.remove(&member.process);
            } else if world.checks.reach.has_lasted_since(world, worker, attempt.logged_at) {
                within_reach.insert(member.process, (member.host, attempt.logged_at));
            }
        }
    }
    within_reach
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::executor::Content;
    use crate::graph::Vertex;

    #[test]
    fn only_a_whole_and_sound_checkpoint_that_is_newer_and_agreed_on_takes_the_place_of_a_complete_one() {
        let id = |superstep| CheckpointId { attempt: Attempt(1), superstep };
        let [first, second] =
            [0, 1].map(|process| Participant { process, host: Host(0), holdings: Rc::default() });
        let give = |member: &Participant, superstep, partition| {
            let vertex = Vertex { id: PartitionId(partition), value: 0, inbox: 0 };
            member.holdings.new_copy(Content::State(id(superstep), vertex))
        };
        let keepers = |copied, agreed| {
            Successor::find(id(copied), agreed, &[&first, &second], 2).map(|successor| successor.keepers)
        };

        let _parts_of_two_checkpoints = [give(&first, 2, 0), give(&second, 1, 1)];
        assert_eq!(keepers(1, 2), None);

        let rest = give(&second, 2, 1);
        assert_eq!(keepers(1, 2), Some(vec![[0].into(), [1].into()]));
        assert_eq!([keepers(1, 1), keepers(1, 3), keepers(2, 2), keepers(3, 2)], [const { None }; 4]);

        rest.is_damaged.set(true);
        assert_eq!(keepers(1, 2), None);
    }
}
