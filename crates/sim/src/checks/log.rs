//! What must hold whenever an entry lands in a cluster's log.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_control::ledger::{Assignment, Entry, JobEvent, MemberRecord, Start};
use lockstep_control::log;
use lockstep_protocol::{Attempt, Checkpoint, CheckpointId, JobKey, JobSpec, PartitionId, SavedFile};

use super::prepared::uses_prepared;
use super::{Verdict, ending, judge, moves, output, scheduling, segments, wide};
use crate::coverage::Seen;
use crate::facts::{AttemptFacts, JobFacts};
use crate::graph::{File, Graph};
use crate::scenario::{AMPLE_MEMORY_BYTES, STORES, Theme};
use crate::world::{Process, World, seconds};

/// When nothing goes wrong, a checkpoint that is no longer one of the last two is gone by then.
const SWEEP_TIME: Duration = seconds(2);

pub fn before_write(writer: &Process, cluster: usize, path: &str, bytes: Option<&[u8]>) -> Verdict {
    let world = &writer.world;
    let mut facts = world.checks.logs.borrow()[cluster].clone();
    ensure!(path.ends_with(&log::path(facts.positions)), "{path} leaves a gap in the log");
    let entries =
        bytes.and_then(|bytes| log::decode(facts.positions, bytes)).ok_or("an entry is unreadable")?;
    let in_sight = world.checks.reach.memories_in_sight(facts.term, &log::path(facts.positions));
    facts.positions += 1;
    for entry in entries {
        if let Entry::Leader(leadership) = &entry {
            ensure!(leadership.term.0 == facts.term.0 + 1, "term {} follows {}", leadership.term, facts.term);
            writer.trace(format_args!("leads in term {}", leadership.term));
            if facts.leader.replace(writer.id).is_some() {
                ensure!(world.scenario.theme != Theme::Calm, "a sound leader is deposed");
                world.see(Seen::Takeover);
                wide::check_takeover(world)?;
            }
            (facts.term, facts.term_began) = (leadership.term, world.now());
        }
        ensure!(facts.leader == Some(writer.id), "{} adds to the log but does not lead", writer.name);
        world.checks.logs.borrow_mut()[cluster] = facts.clone();
        apply(world, cluster, entry, &in_sight)?;
    }
    Ok(())
}

fn apply(world: &World, cluster: usize, entry: Entry, memories_in_sight: &[u64]) -> Verdict {
    let mut jobs = world.checks.jobs.borrow_mut();
    match entry {
        Entry::Leader(_) => {}
        Entry::Submitted { id, key, spec, .. } => {
            let (index, store_url) = (world.scenario.job_of(&spec), STORES[cluster]);
            let job = JobFacts {
                index,
                key,
                store_url,
                folder: format!("{store_url}/jobs/{id}"),
                ..JobFacts::default()
            };
            ensure!(jobs.insert(index, job).is_none(), "one submission of {id} makes two jobs");
            world.checks.submitted.borrow_mut().push(index);
            world.see(Seen::Submitted);
        }
        Entry::Migrated { .. }
        | Entry::SilentWorkers(_)
        | Entry::Relocated { .. }
        | Entry::Adopted { .. }
        | Entry::Restored { .. }
        | Entry::Resumed { .. } => {
            return Err("no operator has migrated or adopted this store".into());
        }
        Entry::Job { id, events, tally } => {
            let index = world.scenario.jobs.iter().position(|job| job.cluster == cluster && job.id == id);
            let job = index.and_then(|index| jobs.get_mut(&index)).ok_or("an entry names no job")?;
            for event in events {
                let is_end = event == JobEvent::Ended;
                if job.is_active() {
                    job.memories_in_sight = memories_in_sight.to_vec();
                }
                apply_event(world, job, event).map_err(|complaint| format!("{id}: {complaint}"))?;
                if is_end {
                    job.end = Some((tally.status.state, world.now()));
                    ending::job_ended(world, job, &tally.status).map_err(|it| format!("{id}: {it}"))?;
                }
            }
        }
    }
    Ok(())
}

fn apply_event(world: &World, job: &mut JobFacts, event: JobEvent) -> Verdict {
    let plan = &world.scenario.jobs[job.index];
    ensure!(job.end.is_none(), "{event:?} is logged after the job's end");
    let is_of_ending = matches!(
        event,
        JobEvent::Stopping { .. } | JobEvent::Published(_) | JobEvent::Unsettled | JobEvent::Ended
    );
    let is_of_commit = matches!(
        event,
        JobEvent::Committed(_)
            | JobEvent::Spoilt(_)
            | JobEvent::Verified(_)
            | JobEvent::Retracting(_)
            | JobEvent::Retracted
            | JobEvent::Yielded
    );
    let is_of_ending = is_of_ending || (is_of_commit && job.commit.is_some() && !job.is_stopping);
    ensure!(job.is_active() || is_of_ending, "{event:?} is logged after the job's fate was decided");
    if let JobEvent::Attempt { assignment, .. } | JobEvent::Move { assignment, .. } = &event {
        let only_job = |member: &MemberRecord| world.scenario.only_job_on(&member.worker.machine);
        let other = assignment.members.iter().filter_map(only_job).find(|id| **id != plan.id);
        ensure!(other.is_none(), "an attempt has a worker that serves only {other:?}");
    }
    match event {
        JobEvent::InputPinned(_) => {
            ensure!(job.start.is_none(), "a job that has started pins its input");
        }
        JobEvent::ClusterGrew(_) => {
            ensure!(job.start.is_none(), "a job that has started logs the cluster's size");
        }
        JobEvent::Started(start) => {
            let graph =
                Graph { job: job.key, vertices: start.partitions, last_superstep: plan.last_superstep };
            job.reference = graph.reference();
            ensure!(job.start.replace(start).is_none(), "the job starts twice");
        }
        JobEvent::Attempt { assignment, resume_from, reason } => {
            scheduling::check_preemption(world, job, reason.as_deref())?;
            let term = world.checks.logs.borrow()[plan.cluster].term;
            segments::check_choice(world, job, term, resume_from)
                .map_err(|it| format!("an attempt is to resume from {resume_from:?}, but {it}"))?;
            check_assignment(job, &plan.spec, &assignment)?;
            check_succession(world, job, &assignment)?;
            wide::check_attempt(world, job, &assignment)?;
            world.see(if job.attempts.is_empty() { Seen::Started } else { Seen::Rollback });
            job.attempts.push(AttemptFacts::next(world.now(), job, assignment, None, resume_from));
        }
        JobEvent::Move { assignment, superstep, .. } => {
            check_assignment(job, &plan.spec, &assignment)?;
            wide::check_attempt(world, job, &assignment)?;
            let stop = Some(CheckpointId { attempt: Attempt(job.attempts.len() as u32), superstep });
            let term = world.checks.logs.borrow()[plan.cluster].term;
            segments::check_choice(world, job, term, stop)
                .map_err(|it| format!("a move is to resume from {stop:?}, but {it}"))?;
            let attempt = AttemptFacts::next(world.now(), job, assignment, Some(superstep), stop);
            moves::check_move(world, job, &attempt)?;
            job.attempts.push(attempt);
        }
        JobEvent::Reshared { .. } => {
            return Err("shares change in a load that has shown no speeds".to_owned());
        }
        JobEvent::Recounted | JobEvent::Safeguarded(_) | JobEvent::Waited(_) => {}
        JobEvent::Held(doubt) => return Err(format!("a job that has its listing is held, since {doubt}")),
        JobEvent::Requeued => {
            ensure!(world.scenario.theme == Theme::Upgrade, "a job is queued again without an upgrade");
            let last = job
                .attempts
                .last_mut()
                .filter(|_| job.start.take().is_some())
                .ok_or("a queued job is queued again")?;
            let has_member = last
                .assignment
                .members
                .iter()
                .any(|it| world.checks.reach.is_led(world, it.worker.incarnation));
            ensure!(!has_member, "a job is queued again, although a worker of its build is left");
            last.has_paused = true;
            (job.graph, job.checkpoints, job.newest_ever_stored) = Default::default();
            job.segments.forget_after(job.attempts.len());
        }
        JobEvent::MoveFailed { resumed_superstep } => moves::check_failure(world, job, resumed_superstep)?,
        JobEvent::GraphSaved(files) => {
            ensure!(!uses_prepared(world, job), "a prepared graph is saved again");
            files.iter().try_for_each(|file| check_file(world, job, file, 0))?;
            job.graph.extend(files);
        }
        JobEvent::CheckpointComplete(checkpoint) => {
            check_checkpoint(world, job, &checkpoint)?;
            segments::check_recency(world, job, checkpoint.id)?;
            world.see(Seen::CheckpointLogged);
            job.stored_supersteps.insert(checkpoint.id.superstep);
            job.newest_ever_stored = job.newest_ever_stored.max(Some(checkpoint.id));
            job.checkpoints.push(checkpoint);
            if job.checkpoints.len() > 2 {
                job.superseded.push((job.checkpoints.remove(0).id, world.now()));
            }
        }
        JobEvent::CheckpointDamaged(id) => {
            let damaged = world.checks.damaged.borrow();
            let folder = format!("{}/", id.folder(&job.folder));
            ensure!(
                damaged.iter().any(|path| path.starts_with(&folder)),
                "sound checkpoint {id:?} is given up"
            );
            job.has_damaged_state = true;
            job.checkpoints.retain(|checkpoint| checkpoint.id != id);
            world.see(if job.checkpoints.is_empty() {
                Seen::FellBackToStart
            } else {
                Seen::FellBackOneCheckpoint
            });
        }
        JobEvent::Committed(commit) if job.commit.is_some() => {
            output::check_new_marker(world, job, &commit)?;
            job.committed_paths = output::staged(world, job, &commit).into_iter().collect();
            (job.commit, job.is_verified) = (Some(commit), false);
            world.see(Seen::MarkerReplaced);
        }
        JobEvent::Committed(commit) => {
            ensure!(!job.must_notice_input, "the job is committed although its input changed while it ran");
            output::check_commit(world, job, &commit)?;
            job.committed_paths = output::staged(world, job, &commit).into_iter().collect();
            (job.commit, job.decided_at) = (Some(commit), Some(world.now()));
            world.see(Seen::Committed);
        }
        JobEvent::Verified(_) => {
            output::check_verified(world, job)?;
            job.is_verified = true;
        }
        JobEvent::Retracting(_) => {
            ensure!(!job.has_published_success, "a commit is taken back after _SUCCESS");
            ensure!(job.has_lost_part, "a sound commit is taken back");
            job.retracted_attempt = job.attempts.len();
            (job.is_retracting, job.is_verified) = (true, false);
            world.see(Seen::Retracting);
        }
        JobEvent::Retracted => {
            ensure!(job.is_retracting, "a retraction ends that has not begun");
            output::check_retracted(world, job)?;
            (job.commit, job.decided_at, job.has_lost_part, job.is_retracting) = Default::default();
            (job.committed_paths, job.published_paths) = Default::default();
            job.attempts.last_mut().expect("a committed job has had one").has_paused = true;
            world.see(Seen::Retracted);
        }
        JobEvent::Published(_) => {
            ensure!(job.has_published_success, "the log says published, but there is no _SUCCESS");
        }
        JobEvent::Stopping { reason, .. } => {
            ensure!(!job.has_published_success, "the job is stopped after _SUCCESS: {reason:?}");
            let has_lost_output = job.commit.is_some()
                && !job.is_stopping
                && reason.as_ref().is_some_and(|it| it.contains("written by another job"))
                && output::is_taken_under_another_name(world, job);
            ensure!(
                job.is_active() || has_lost_output,
                "the job is stopped after its fate was decided: {reason:?}"
            );
            (job.decided_at, job.is_stopping) = (Some(world.now()), true);
            world.see(Seen::Stopping);
        }
        JobEvent::Yielded => world.see(Seen::Yielded),
        JobEvent::Paused(_) => {
            job.attempts.last_mut().ok_or("a job pauses before its start")?.has_paused = true;
        }
        JobEvent::Spoilt(_) => {
            ensure!(job.is_verified && job.has_lost_part, "a sound output is given up");
        }
        JobEvent::Unsettled | JobEvent::Ended => {}
    }
    Ok(())
}

fn least_owners(spec: &JobSpec, start: &Start) -> u32 {
    spec.min_workers.unwrap_or(spec.workers.unwrap_or(start.workers).div_ceil(2))
}

/// A member is about to run a superstep, or to write its part of the output.
pub fn computing(executor: &Process, key: JobKey, attempt: Attempt) {
    let world = &executor.world;
    if world.checks.is_lost(executor) {
        return;
    }
    let jobs = world.checks.jobs.borrow();
    let job = jobs.values().find(|job| job.key == key).expect("its attempt is in the log");
    let assignment = &job.attempts[attempt.0 as usize - 1].assignment;
    let start = job.start.as_ref().expect("an attempt comes after the start");
    let (owners, least) =
        (assignment.members.len(), least_owners(&world.scenario.jobs[job.index].spec, start));
    if owners < least as usize {
        judge(world, Err(format!("attempt {attempt} computes on {owners} members, and needs {least}")));
    }
}

fn check_assignment(job: &JobFacts, spec: &JobSpec, assignment: &Assignment) -> Verdict {
    let start = job.start.as_ref().ok_or("an attempt comes before the start")?;
    let members = assignment.members.len() as u32;
    let owners = BTreeSet::from_iter(assignment.owners.iter());
    ensure!(owners.len() as u32 == members, "a member owns no partition");
    let workers = spec.workers.unwrap_or(start.workers);
    let least = least_owners(spec, start);
    // A job that has not said how many workers it wants may take more for their memory.
    let is_tight = assignment.members.iter().any(|member| member.worker.memory_bytes < AMPLE_MEMORY_BYTES);
    let workers = if spec.workers.is_none() && is_tight { start.partitions } else { workers };
    ensure!(
        (least..=workers).contains(&members),
        "an attempt has {members} members, not {least} to {workers}"
    );
    ensure!(assignment.owners.len() as u32 == start.partitions, "not every partition has an owner");
    let names: BTreeSet<_> = assignment.members.iter().map(|member| &member.worker.name).collect();
    ensure!(names.len() == assignment.members.len(), "a worker has two ranks");
    let build = job.start.as_ref().ok_or("a job has an attempt before its start")?.build;
    ensure!(
        assignment.members.iter().all(|it| it.worker.build == build),
        "a member has another build than the job"
    );
    Ok(())
}

/// A rollback disturbs the survivors as little as it can.
fn check_succession(world: &World, job: &JobFacts, assignment: &Assignment) -> Verdict {
    let members = &assignment.members;
    let names: BTreeSet<_> = members.iter().map(|member| &member.worker.name).collect();
    let Some(before) = job.attempts.last().map(|attempt| &attempt.assignment.members) else { return Ok(()) };
    let is_ample = |assignment: &Assignment| {
        assignment.members.iter().all(|it| it.worker.memory_bytes == AMPLE_MEMORY_BYTES)
    };
    let first = &job.attempts[0].assignment;
    let has_moved_by_speed = world.times_seen(Seen::MovedForSpeed) > 0;
    if job.attempts.iter().all(|attempt| attempt.assignment.members.len() == members.len())
        && is_ample(first)
        && !has_moved_by_speed
    {
        // Sums are taken by rank, so this is what keeps PageRank's bits.
        ensure!(assignment.owners == first.owners, "workers are replaced one for one, but partitions move");
    }
    if members.len() < before.len() {
        world.see(Seen::SpreadOverSurvivors);
        let is_new = |(new, old): &(&MemberRecord, &MemberRecord)| new.worker.name != old.worker.name;
        let moved = members.iter().zip(before).filter(is_new);
        let displaced = moved.filter(|(_, old)| names.contains(&old.worker.name)).count();
        ensure!(displaced == 0 || !is_ample(first), "{displaced} survivors lose a rank that is still there");
    } else if members.iter().zip(before).any(|(new, old)| new.worker.name != old.worker.name) {
        world.see(Seen::SpareTookOver);
    }
    Ok(())
}

fn check_checkpoint(world: &World, job: &JobFacts, checkpoint: &Checkpoint) -> Verdict {
    let id = checkpoint.id;
    ensure!(job.checkpoints.last().is_none_or(|last| last.id < id), "checkpoint {id:?} is not the newest");
    if id.attempt.0 as usize != job.attempts.len() {
        // The job's line goes back from each attempt to the checkpoint that it resumed from.
        let origin = |attempt: usize| job.attempts[attempt - 1].resume_from;
        let mut line = std::iter::successors(origin(job.attempts.len()), |it| origin(it.attempt.0 as usize));
        ensure!(
            line.any(|it| it.attempt == id.attempt && it.superstep >= id.superstep),
            "checkpoint {id:?} is of an older attempt, which this one has abandoned"
        );
        world.see(Seen::UploadCarriedOn);
    }
    check_files(world, job, &checkpoint.files, id.superstep)
        .map_err(|it| format!("checkpoint {id:?} {it}"))?;
    if job.attempts.last().is_some_and(|it| it.has_paused) {
        world.see(Seen::StoredWhilePaused);
    } else if uses_prepared(world, job) {
        world.see(Seen::CheckpointOfPreparedGraph);
    }
    if world.scenario.theme == Theme::Calm {
        for (old, _) in job.superseded.iter().filter(|(_, since)| world.now() > *since + SWEEP_TIME) {
            ensure!(world.storage.list(&old.folder(&job.folder)).is_empty(), "old checkpoint {old:?} stays");
        }
    }
    Ok(())
}

/// Together the files must be durable, and hold every vertex as it is at the start of `superstep`.
fn check_files(world: &World, job: &JobFacts, files: &[SavedFile], superstep: u64) -> Verdict {
    let mut is_held = vec![false; job.reference[0].len()];
    for file in files {
        check_file(world, job, file, superstep)?;
        file.partitions.iter().for_each(|id| is_held[id.index()] = true);
    }
    let missing = (0..).map(PartitionId).zip(is_held).find(|(_, is_held)| !is_held);
    missing.map_or(Ok(()), |(id, _)| Err(format!("lacks partition {id}")))
}

fn check_file(world: &World, job: &JobFacts, file: &SavedFile, superstep: u64) -> Verdict {
    let path = job.path_of(file);
    if !world.checks.damaged.borrow().contains(&path) {
        let content = world.storage.get(&path).and_then(|bytes| File::decode(&bytes));
        let vertices = content.ok_or_else(|| format!("names {path}, which is not durable"))?.vertices;
        let right = file.partitions.iter().map(|id| job.reference[superstep as usize][id.index()]);
        ensure!(vertices.into_iter().eq(right), "has wrong values in {path}");
    }
    Ok(())
}
