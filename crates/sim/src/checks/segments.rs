//! The invariants of the checkpoints that workers keep.
//!
//! 1. A worker deletes a file only on the order of the highest term that it has heard.
//! 2. A leader releases a checkpoint only if it is abandoned or can never be whole, or a later one has reached its level, or the job is over. It never
//!    chooses one that it has released.
//! 3. An attempt restores what its entry names, and that belongs to the job's history.
//! 4. An attempt resumes at or after the newest checkpoint that has been called safe, unless too many of its files are out of reach.
//! 5. A checkpoint that is called safe is stored, or can be read without any one machine.
//! 6. A worker that has notice is let go only if the safe checkpoint is stored, or can be read without it.
//! 7. The store lags by two uploads at most.
//! 8. One bad disk neither keeps a job with a spare from protecting checkpoints, nor makes files pile up on the others.
//!
//! These checks go by the log, and by the files that are really on the workers' disks.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use lockstep_control::GRACE;
use lockstep_protocol::{
    Attempt, CheckpointId, CheckpointName, Directive, FileName, Fragment, FromCoordinator, Incarnation,
    JobKey, JobStatus, Rank, Term, WorkerInfo,
};

use super::{Verdict, judge, moves};
use crate::coverage::Seen;
use crate::facts::{Checks, JobFacts, SegmentFacts, Written};
use crate::scenario::Theme;
use crate::world::{Dice, Disk, Host, Process, World, millis};

/// A leader has heard of a file by this time, if nothing has happened to its worker.
const REPORT_TIME: Duration = millis(500);

/// A leaver that has heard no leader for this long may have given its search for one up.
const LONELY_TIME: Duration = millis(1500);

/// No job has a use for more checkpoints at once.
const MOST_KEPT_CHECKPOINTS: usize = 7;

/// Whether the hosts that are left have been given one segment whole, or enough fragments of one code.
fn is_enough(files: &[(Option<Fragment>, Host)], is_left: impl Fn(Host) -> bool) -> bool {
    let mut by_code = BTreeMap::<_, BTreeSet<_>>::new();
    files.iter().filter(|(_, host)| is_left(*host)).any(|(fragment, _)| {
        fragment.is_none_or(|Fragment { code, index }| {
            let indices = by_code.entry(code).or_default();
            indices.insert(index);
            indices.len() >= code.data.into()
        })
    })
}

pub fn worker_joined(worker: &WorkerInfo, disk: &Rc<Disk>) {
    let world = &disk.worker.world;
    world.joined_disks.borrow_mut().insert(worker.incarnation, Rc::downgrade(disk));
    world.checks.disks.machines.borrow_mut().insert(disk.worker.host, worker.machine.clone());
    world.checks.disks.dismissed.borrow_mut().remove(&disk.worker.host);
}

/// A frozen worker may share its host with the process that has replaced it, and outlast that.
fn dismiss(leaver: &Process) {
    let disks = leaver.world.joined_disks.borrow();
    let mut others = disks.values().filter_map(Weak::upgrade).filter(|it| it.worker.id != leaver.id);
    if !others.any(|it| it.worker.host == leaver.host && it.worker.is_alive()) {
        leaver.world.checks.disks.dismissed.borrow_mut().insert(leaver.host);
    }
}

fn is_on_any_disk(world: &World, job: &JobFacts, id: CheckpointId) -> bool {
    let is_of_it =
        |name: &FileName| job.has_taken(name.segment.checkpoint) && name.segment.checkpoint.id() == id;
    world.live_disks().iter().any(|(_, disk)| disk.files.borrow().keys().any(is_of_it))
}

impl JobFacts {
    /// Follows the job's history back from its newest attempt, by the checkpoint that each attempt was to resume from.
    fn descends_from(&self, id: CheckpointId) -> bool {
        let origin = |attempt: usize| self.attempts.get(attempt.checked_sub(1)?)?.resume_from;
        let mut line = std::iter::successors(origin(self.attempts.len()), |it| origin(it.attempt.0 as usize));
        id.attempt.0 as usize == self.attempts.len()
            || line.any(|it| it.attempt == id.attempt && it.superstep >= id.superstep)
    }

    /// A log that has been put back gives an attempt's number out again, under another author.
    fn has_taken(&self, name: CheckpointName) -> bool {
        let attempt = self.attempts.get(name.attempt.0 as usize - 1);
        self.key == name.job && attempt.is_some_and(|attempt| attempt.author == Some(name.author))
    }
}

pub fn file_written(worker: &Process, FileName { segment, fragment }: FileName) {
    let (world, id) = (&worker.world, segment.checkpoint.id());
    let mut jobs = world.checks.jobs.borrow_mut();
    let Some(job) = jobs.values_mut().find(|job| job.has_taken(segment.checkpoint)) else { return };
    let members = job.attempts[id.attempt.0 as usize - 1].assignment.members.len();
    let new = || Written {
        hosts: vec![BTreeSet::new(); members],
        counts: [0; 2],
        files: vec![Vec::new(); members],
        whole_at: None,
    };
    let written = job.segments.written.entry(id).or_insert_with(new);
    written.files[segment.rank.index()].push((fragment, worker.host));
    let hosts = &mut written.hosts[segment.rank.index()];
    if hosts.insert(worker.host) && hosts.len() <= 2 {
        written.counts[hosts.len() - 1] += 1;
        if written.is_whole() {
            written.whole_at.get_or_insert(world.now());
        }
        let is_whole = written.is_whole();
        if written.is_spread() {
            job.attempts[id.attempt.0 as usize - 1].has_spread = true;
            world.see(Seen::PeerCheckpointComplete);
        }
        if is_whole && !job.descends_from(id) {
            world.see(Seen::WholeCheckpointAbandoned);
        }
    }
}

pub fn segment_refused(worker: &Process, name: CheckpointName) {
    for job in worker.world.checks.jobs.borrow_mut().values_mut().filter(|job| job.has_taken(name)) {
        job.segments.refused.insert(name.id());
    }
}

/// What one worker process has been ordered to delete, and when it last heard its leader.
#[derive(Default)]
pub struct Releases {
    highest_term: Term,
    ordered: BTreeSet<CheckpointName>,
    /// When the leader of that term was last heard.
    heard_at: Duration,
}

impl Releases {
    pub fn hear(&mut self, world: &World, message: &FromCoordinator) {
        let FromCoordinator::Directive(Directive { term, files, .. }) = message else { return };
        // A store that is put back has its old terms again.
        if *term >= self.highest_term || world.times_seen(Seen::StoreRestored) > 0 {
            (self.highest_term, self.heard_at) = (*term, world.now());
            self.ordered.extend(files.release.iter().chain(&files.shed));
            if !files.shed.is_empty() {
                world.see(Seen::CheckpointShed);
            }
        }
    }

    pub fn check_deletion(&self, worker: &Process, name: FileName) {
        if !self.ordered.contains(&name.segment.checkpoint) {
            judge(
                &worker.world,
                Err(format!("{} deletes {} without its leader's order", worker.name, name.segment)),
            );
        }
    }

    /// The worker is about to leave. It is let go, unless its notice is up or it has no leader.
    pub fn check_departure(&self, worker: &Process, notice_at: Duration) {
        let world = &worker.world;
        // Its clock may run fast, and it allows itself some time to exit.
        if world.now() >= notice_at + GRACE * 4 / 5 || world.now() >= self.heard_at + LONELY_TIME {
            return;
        }
        dismiss(worker);
        for job in world.checks.jobs.borrow().values().filter(|job| job.is_active()) {
            let verdict = check_dismissal(world, job);
            judge(world, verdict.map_err(|it| format!("{} is let go, but {it}", worker.name)));
        }
    }
}

/// A leader may not know yet of a loss, so only the workers that it has let go count as gone.
fn check_dismissal(world: &World, job: &JobFacts) -> Verdict {
    let Some((safe, _)) = job.segments.safe.filter(|(id, _)| Some(*id) > job.newest_ever_stored) else {
        return Ok(());
    };
    let disks = Vec::from_iter(world.live_disks().into_iter().map(|(_, disk)| disk));
    if !job.descends_from(safe) || !is_readable(job, safe, &disks) {
        return Ok(());
    }
    world.see(Seen::LeaverLetGo);
    let dismissed = world.checks.disks.dismissed.borrow();
    let is_left = |host| !dismissed.contains(&host);
    let mut candidates = job.segments.written.range(safe..).filter(|(id, _)| job.descends_from(**id));
    ensure!(
        candidates.any(|(_, written)| written.files.iter().all(|files| is_enough(files, is_left))),
        "{safe:?} is safe, and neither it nor a later one can be read without that worker"
    );
    Ok(())
}

/// A leader may not know yet of a loss, so this goes by where the files have been written. Workers stand for machines if only
/// one machine can take files.
fn check_safety(world: &World, job: &JobFacts, safe: CheckpointId) -> Verdict {
    if Some(safe) <= job.newest_ever_stored {
        return Ok(());
    }
    let written = job.segments.written.get(&safe).ok_or("it has no files")?;
    let (Checks { disks, reach, .. }, since) = (&world.checks, written.whole_at.ok_or("it is not whole")?);
    let (machines, dismissed) = (disks.machines.borrow(), disks.dismissed.borrow());
    let takes_files = |(worker, disk): &(Incarnation, Rc<Disk>)| {
        let (host, plan) = (disk.worker.host, &world.scenario.jobs[job.index]);
        plan.cluster == 0
            && reach.is_led(world, *worker)
            && reach.has_followed_since(world, *worker, since.saturating_sub(REPORT_TIME))
            && reach.is_spared_since(world, host, Duration::ZERO)
            && world.times_seen(Seen::ScratchFull) == 0
            && world.scenario.only_job_on(&machines[&host]).is_none_or(|id| *id == plan.id)
    };
    let keepers = world.live_disks().into_iter().filter(takes_files);
    let has_machines = BTreeSet::from_iter(keepers.map(|(_, disk)| &machines[&disk.worker.host])).len() > 1;
    if has_machines {
        world.see(Seen::SafeAcrossMachines);
    }
    for (rank, files) in written.files.iter().enumerate() {
        // The segment outlasts any machine but that of a worker which has it whole.
        let holder = files.iter().find(|(fragment, host)| fragment.is_none() && !dismissed.contains(host));
        let suspects = holder.map_or(&files[..], std::slice::from_ref);
        for (_, lost) in suspects {
            let is_lost = |host| host == *lost || (has_machines && machines[&host] == machines[lost]);
            ensure!(
                is_enough(files, |host| !is_lost(host) && !dismissed.contains(&host)),
                "segment {rank} would be lost with {}",
                machines[lost]
            );
        }
    }
    Ok(())
}

/// The log is about to get this checkpoint. Its upload began after the last one had ended, so it must be the newest that the
/// members had then. The store thus lags by two uploads at most, unless a fault has intervened.
pub(super) fn check_recency(world: &World, job: &mut JobFacts, id: CheckpointId) -> Verdict {
    let Some(ready_at) = job.segments.stored_at.replace(world.now()) else { return Ok(()) };
    let is_known = |written: &Written| written.whole_at.is_some_and(|at| at + REPORT_TIME <= ready_at);
    let Some((&newest, written)) = job.segments.written.iter().rfind(|(_, it)| is_known(it)) else {
        return Ok(());
    };
    let (reach, since) = (&world.checks.reach, written.whole_at.expect("it is whole"));
    let attempt = job.attempts.last().expect("a checkpoint comes after an attempt");
    let disks = || Vec::from_iter(world.live_disks().into_iter().map(|(_, disk)| disk));
    let is_undisturbed = newest.attempt.0 as usize == job.attempts.len()
        && !job.has_damaged_state
        && (!job.segments.shed.contains(&newest) || is_readable(job, newest, &disks()))
        && world.checks.logs.borrow()[0].term_began < since
        && attempt
            .assignment
            .members
            .iter()
            .all(|it| reach.has_followed_since(world, it.worker.incarnation, since))
        && attempt.participants.values().all(|it| reach.is_spared_since(world, it.host, since));
    if is_undisturbed {
        if Some(newest) > job.newest_ever_stored {
            world.see(Seen::StoreLagged);
        }
        ensure!(id >= newest, "the store gets {id:?}, but {newest:?} was whole before it got the last one");
    }
    Ok(())
}

/// A file is about to be deleted from the store. Uploading it again would hide a mistake here.
pub(super) fn check_sweep(world: &World, job: &JobFacts, path: &str) -> Verdict {
    let may_be_logged = |id: &&CheckpointId| Some(**id) > job.newest_ever_stored && job.descends_from(**id);
    let mut uploads = job.segments.written.keys().filter(may_be_logged);
    let is_of_upload = uploads.any(|id| path.starts_with(&format!("{}/", id.folder(&job.folder))));
    // The leader of a log that has been put back may be left over from the history that is lost.
    ensure!(
        !is_of_upload || world.times_seen(Seen::StoreRestored) > 0,
        "{path} is deleted while its checkpoint may yet be logged"
    );
    Ok(())
}

/// A coordinator is about to send this.
pub fn directing(world: &World, coordinator: &Process, message: &FromCoordinator) {
    let FromCoordinator::Directive(Directive { term, job_directive, files, .. }) = message else { return };
    let leads =
        world.checks.logs.borrow().iter().any(|log| (log.leader, log.term) == (Some(coordinator.id), *term));
    let mut jobs = world.checks.jobs.borrow_mut();
    for job in jobs.values_mut().filter(|job| job.is_active() && leads) {
        let orders = job_directive.filter(|it| it.job == job.key).map(|job_directive| job_directive.orders);
        judge(world, orders.map_or(Ok(()), |it| super::prepared::check_prepared_graph(world, job, &it)));
        if let Some(safe) = orders.and_then(|it| it.safe).filter(|&it| job.descends_from(it))
            && job.segments.safe.is_none_or(|(before, _)| safe > before)
        {
            job.segments.safe = Some((safe, world.now()));
            judge(
                world,
                check_safety(world, job, safe).map_err(|it| format!("{safe:?} is called safe, but {it}")),
            );
        }
        let shed =
            Vec::from_iter(files.shed.iter().filter(|&&name| job.has_taken(name)).map(|name| name.id()));
        job.segments.shed.extend(shed);
        for &name in &files.release {
            if job.has_taken(name) && job.segments.released.insert((*term, name.id())) {
                judge(
                    world,
                    check_release(job, name.id()).map_err(|it| format!("{name:?} is released, but {it}")),
                );
            }
        }
    }
}

fn check_release(job: &JobFacts, id: CheckpointId) -> Verdict {
    let facts = &job.segments;
    let is_hopeless = facts.refused.contains(&id) && !facts.written.get(&id).is_some_and(Written::is_whole);
    if !job.descends_from(id) || is_hopeless {
        return Ok(());
    }
    let later = || facts.written.range(id..).filter(|(it, _)| **it > id).map(|(_, written)| written);
    ensure!(later().any(Written::is_whole), "no later one is whole");
    let is_protected = facts.safe.is_some_and(|(safe, _)| safe == id) && job.newest_ever_stored < Some(id);
    ensure!(!is_protected || later().any(Written::is_spread), "it is protected, and no later one is");
    Ok(())
}

/// The log is about to get an attempt that resumes from `choice`.
pub(super) fn check_choice(
    world: &World,
    job: &mut JobFacts,
    term: Term,
    choice: Option<CheckpointId>,
) -> Verdict {
    let (stored, superstep) = (job.checkpoints.last().map(|it| it.id), choice.map_or(0, |id| id.superstep));
    ensure!(choice >= stored, "the store has {stored:?}");
    if let Some(id) = choice.filter(|_| choice != stored) {
        ensure!(job.descends_from(id), "the log has abandoned that");
        ensure!(job.segments.written.get(&id).is_some_and(Written::is_whole), "that was never whole");
        ensure!(!job.segments.released.contains(&(term, id)), "its leader has released that");
        world.see(Seen::ResumedFromPeers);
    } else if choice.is_some_and(|id| !is_on_any_disk(world, job, id)) {
        world.see(Seen::ResumedFromStoreWithNoSurvivor);
    }
    let is_passed_over =
        |(&id, it): (&CheckpointId, &Written)| Some(id) > choice && it.is_whole() && job.descends_from(id);
    if job.segments.written.iter().any(is_passed_over) {
        world.see(Seen::WholeCheckpointAbandoned);
    }
    ensure!(superstep >= job.segments.floor, "superstep {} had to survive", job.segments.floor);
    let Some((safe, since)) = job.segments.safe.take_if(|(safe, _)| Some(*safe) > choice) else {
        return Ok(());
    };
    world.see(Seen::PeerCheckpointLost);
    ensure!(world.scenario.theme != Theme::Outage, "{safe:?} was safe, and no worker has failed");
    let reach = &world.checks.reach;
    let is_within_reach = |(worker, disk): &(Incarnation, Rc<Disk>)| {
        reach.has_followed_since(world, *worker, since)
            && reach.is_spared_since(world, disk.worker.host, since)
    };
    let disks = Vec::from_iter(world.live_disks().into_iter().filter(is_within_reach).map(|(_, it)| it));
    ensure!(!is_readable(job, safe, &disks), "{safe:?} was safe, and sound workers have all of it");
    Ok(())
}

fn is_readable(job: &JobFacts, id: CheckpointId, disks: &[Rc<Disk>]) -> bool {
    let mut sound = BTreeMap::<(Rank, _), BTreeSet<_>>::new();
    for disk in disks {
        for (FileName { segment, fragment }, kept) in &*disk.files.borrow() {
            if !kept.is_damaged && job.has_taken(segment.checkpoint) && segment.checkpoint.id() == id {
                sound.entry((segment.rank, fragment.map(|it| it.code))).or_default().insert(*fragment);
            }
        }
    }
    sound.retain(|(_, code), files| files.len() >= code.map_or(1, |code| code.data.into()));
    let ranks = BTreeSet::from_iter(sound.keys().map(|(rank, _)| rank));
    ranks.len() == job.attempts[id.attempt.0 as usize - 1].assignment.members.len()
}

/// A member is about to restore this checkpoint, or to start from superstep 0.
pub fn restoring(executor: &Process, key: JobKey, attempt: Attempt, checkpoint: Option<CheckpointId>) {
    if executor.world.checks.is_lost(executor) {
        return;
    }
    let mut jobs = executor.world.checks.jobs.borrow_mut();
    let job = jobs.values_mut().find(|job| job.key == key).expect("its attempt is in the log");
    let index = attempt.0 as usize - 1;
    let logged = job.attempts[index].resume_from;
    let verdict = match checkpoint == logged {
        true => moves::check_resumption(&executor.world, job, index, checkpoint),
        false => Err(format!("its entry names {logged:?}")),
    };
    judge(
        &executor.world,
        verdict.map_err(|it| format!("attempt {attempt} resumes from {checkpoint:?}, but {it}")),
    );
}

/// A member's disk has been bad from before `since` until now.
pub fn saving_has_gone_on(world: &World, since: Duration) {
    let check = || {
        for (_, disk) in world.live_disks() {
            let count = BTreeSet::from_iter(disk.files.borrow().keys().map(|it| it.segment.checkpoint)).len();
            ensure!(count <= MOST_KEPT_CHECKPOINTS, "{} keeps {count} checkpoints", disk.worker.name);
        }
        ensure!(world.checks.safe_since() > Some(since), "one bad disk has ended all protection");
        Ok(())
    };
    if world.checks.jobs.borrow().values().all(JobFacts::is_active) {
        judge(world, check());
    }
}

/// A status names only checkpoints that exist.
pub(super) fn check_status(world: &World, job: &JobFacts, status: &JobStatus) -> Verdict {
    // The checkpoint after the last superstep shows as that superstep.
    let last = world.scenario.jobs[job.index].last_superstep;
    let is_named = |shown: u64, superstep: u64| shown == superstep || (shown, superstep) == (last, last + 1);
    let is_stored = |shown| job.stored_supersteps.iter().any(|&superstep| is_named(shown, superstep));
    ensure!(status.checkpoint_superstep.is_none_or(is_stored), "the store has no such checkpoint");
    let Some(shown) = status.peer_checkpoint_superstep else { return Ok(()) };
    let mut spread = job.segments.written.iter().filter(|(_, written)| written.is_spread());
    ensure!(spread.any(|(id, _)| is_named(shown, id.superstep)), "the workers have no such checkpoint");
    world.see(Seen::PeerCheckpointShown);
    Ok(())
}

/// For faults that aim at checkpoints.
impl Checks {
    /// From now on no job may resume before the newest checkpoint that has been called safe.
    pub fn hold_jobs_to_safe_checkpoints(&self) {
        for SegmentFacts { safe, floor, .. } in
            self.jobs.borrow_mut().values_mut().map(|job| &mut job.segments)
        {
            *floor = safe.map_or(0, |(id, _)| id.superstep).max(*floor);
        }
    }

    /// From now on no job may resume before the newest checkpoint that is whole on the disks.
    pub fn hold_jobs_to_local_checkpoints(&self, world: &World) {
        let disks = Vec::from_iter(world.live_disks().into_iter().map(|(_, disk)| disk));
        for job in self.jobs.borrow_mut().values_mut() {
            let mut ids = job.segments.written.keys().copied();
            let local = ids.rfind(|&id| job.descends_from(id) && is_readable(job, id, &disks));
            job.segments.floor = local.map_or(0, |id| id.superstep).max(job.segments.floor);
        }
    }

    /// Returns when the first job's newest safe checkpoint was first called that.
    pub fn safe_since(&self) -> Option<Duration> {
        Some(self.jobs.borrow().get(&0)?.segments.safe?.1)
    }

    /// Returns the hosts that have had files of one segment in the first job's newest checkpoint that is on several.
    pub fn keepers_of_a_segment(&self, dice: &Dice) -> Vec<Host> {
        let jobs = self.jobs.borrow();
        let newest = jobs.get(&0).and_then(|job| job.segments.written.values().rfind(|it| it.is_spread()));
        newest.map_or(Vec::new(), |written| dice.pick(&written.hosts).into_iter().collect())
    }

    /// Returns the members' hosts for each job whose present attempt has a checkpoint that is on several.
    pub fn worker_sets_with_copies(&self) -> Vec<Vec<Host>> {
        let jobs = self.jobs.borrow();
        let attempts = jobs.values().filter_map(|job| job.attempts.last()).filter(|it| it.has_spread);
        attempts.map(|attempt| attempt.participants.values().map(|member| member.host).collect()).collect()
    }

    pub fn damage_files(&self, world: &World, is_hit: impl Fn() -> bool) {
        for (_, disk) in world.live_disks() {
            disk.files.borrow_mut().values_mut().for_each(|kept| kept.is_damaged |= is_hit());
        }
        self.jobs.borrow_mut().values_mut().for_each(|job| job.has_damaged_state = true);
    }
}

/// Once all jobs have ended, a worker that follows a leader keeps nothing.
pub(super) fn check_tidiness(world: &World) -> Verdict {
    for (_, disk) in world.live_disks().iter().filter(|(it, _)| world.checks.reach.is_led(world, *it)) {
        let left = disk.files.borrow().keys().next().map(|name| name.segment);
        ensure!(left.is_none(), "{} still keeps {left:?}", disk.worker.name);
    }
    Ok(())
}
