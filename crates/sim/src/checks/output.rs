//! An output folder only ever holds committed parts of one job, and `_SUCCESS` means the right answer.

use lockstep_control::ledger::Commit;
use lockstep_store::Bytes;

use super::Verdict;
use crate::coverage::Seen;
use crate::facts::{Checks, JobFacts};
use crate::graph::File;
use crate::scenario::LINK;
use crate::world::World;
use crate::world::storage::Stored;

/// Where the job's claim and staging lie.
pub fn companions(world: &World, job: &JobFacts) -> String {
    let (parent, name) = world.scenario.jobs[job.index].spec.output.rsplit_once('/').expect("it is absolute");
    format!("{parent}/.{name}.lockstep")
}

/// The paths of the files that the commit names.
pub fn staged(world: &World, job: &JobFacts, commit: &Commit) -> Vec<String> {
    let staging = format!("{}/staging-{:016x}", companions(world, job), job.key.0);
    commit
        .parts
        .iter()
        .map(|part| &part.path)
        .chain([&commit.marker])
        .map(|name| format!("{staging}/{name}"))
        .collect()
}

/// The files in the job's output, and in one above or inside it. Claims and its own staging do not count.
fn published(world: &World, job: &JobFacts) -> impl Iterator<Item = Stored> + use<> {
    let files = world.storage.list(&world.scenario.jobs[job.index].outermost_output());
    let own = companions(world, job);
    files
        .into_iter()
        .filter(move |(path, _)| !path.contains("/claim-") && !path.starts_with(&own))
        .map(|(_, stored)| stored)
}

/// This is the only reason for which a committed job may fail: the claims could not keep two names of its
/// folder apart, and everything that has been published there is the other job's.
pub fn is_taken_under_another_name(world: &World, job: &JobFacts) -> bool {
    let is_own = |file: &Stored| file.source.as_ref().is_some_and(|it| job.committed_paths.contains(it));
    let files = Vec::from_iter(published(world, job));
    world.scenario.jobs.iter().any(|plan| plan.spec.output == LINK)
        && world.scenario.has_rival(job.index)
        && !files.is_empty()
        && !files.iter().any(is_own)
}

pub fn check_commit(world: &World, job: &JobFacts, commit: &Commit) -> Verdict {
    let files = staged(world, job, commit).into_iter().map(|path| world.storage.get(&path));
    let mut files: Vec<Bytes> = files.collect::<Option<_>>().ok_or("a committed file is not durable")?;
    files.pop();
    ensure!(is_the_answer(job, &files), "the committed parts are not the answer");
    Ok(())
}

/// A second commit may only replace a marker that has been lost.
pub fn check_new_marker(world: &World, job: &JobFacts, commit: &Commit) -> Verdict {
    let old = job.commit.as_ref().expect("the job is committed");
    ensure!(job.has_lost_part && !job.is_retracting, "a marker is replaced out of turn");
    ensure!(commit.parts == old.parts, "a second commit has other parts");
    let is_staged = |it| staged(world, job, it).last().is_some_and(|path| world.storage.get(path).is_some());
    ensure!(!is_staged(old), "a marker is replaced that can still be published");
    ensure!(is_staged(commit), "a committed marker is not durable");
    Ok(())
}

/// A part that is lost after the leader's look may be missing by the time that this is logged.
pub fn check_verified(world: &World, job: &JobFacts) -> Verdict {
    ensure!(job.commit.is_some() && !job.is_retracting, "parts are verified out of turn");
    let parts = Vec::from_iter(published(world, job).map(|it| it.bytes).filter(|it| !it.is_empty()));
    ensure!(job.has_lost_part || is_the_answer(job, &parts), "the verified parts are not the answer");
    Ok(())
}

pub fn check_retracted(world: &World, job: &JobFacts) -> Verdict {
    ensure!(published(world, job).next().is_none(), "a file of the retracted commit stays in the output");
    Ok(())
}

pub fn before_change(world: &World, path: &str, bytes: Option<&[u8]>, source: Option<&str>) -> Verdict {
    let (folder, name) = path.rsplit_once('/').expect("paths are absolute");
    let mut jobs = world.checks.jobs.borrow_mut();
    if folder.contains("/.") {
        // It could come back after the staging is deleted, for a zombie to publish.
        let is_rewritten = bytes.is_some() && jobs.values().any(|job| job.committed_paths.contains(path));
        ensure!(!is_rewritten, "{path} is written after it was committed");
        return Ok(());
    }
    if let Some(eraser) = source.filter(|source| source.contains("/eraser-")) {
        let job = jobs.values().find(|job| eraser.contains(&format!("/staging-{:016x}/", job.key.0)));
        let job = job
            .filter(|job| job.is_retracting || job.is_stopping)
            .ok_or_else(|| format!("{path} is erased out of turn"))?;
        ensure!(!job.has_published_success, "{path} is erased after _SUCCESS");
        world.see(Seen::PartErased);
        return Ok(());
    }
    let (Some(bytes), Some(source)) = (bytes, source) else {
        return Err(format!("{path} is changed by something other than a copy from staging"));
    };
    let job = jobs.values_mut().find(|job| job.committed_paths.contains(source));
    let job = job.ok_or_else(|| format!("{path} is copied from {source}, which is not committed"))?;
    ensure!(world.scenario.jobs[job.index].real_output() == folder, "{path} is in another job's output");
    ensure!(job.end.is_none(), "{path} is published after its job has ended");
    ensure!(!job.has_published_success, "{path} is published after _SUCCESS");

    let parts: Vec<Bytes> = published(world, job).map(|stored| stored.bytes).collect();
    let answer = job.reference.last().expect("a committed job has started");
    let is_own = |part| {
        File::decode(part).is_some_and(|it| answer.get(it.vertices[0].id.index()) == Some(&it.vertices[0]))
    };
    let is_spoilt = |part: &[u8]| job.has_lost_part && File::decode(part).is_none();
    ensure!(
        parts.iter().all(|part| is_spoilt(part) || is_own(part)),
        "{path} joins the files of another job"
    );
    job.published_paths.insert(source.to_owned());
    if name == "_SUCCESS" {
        ensure!(job.is_verified, "{path} appears before the log says that the parts are verified");
        ensure!(bytes.is_empty() && is_the_answer(job, &parts), "{path} appears without the whole answer");
        job.has_published_success = true;
    }
    world.see(if name == "_SUCCESS" { Seen::Success } else { Seen::PartPublished });
    Ok(())
}

pub fn before_abort(world: &World, staged: &str) -> Verdict {
    let owns = |job: &JobFacts| staged.contains(&format!("/staging-{:016x}/", job.key.0));
    let may_publish = |job: &JobFacts| job.end.is_none() && !job.is_stopping && !job.has_published_success;
    let attempt = staged.rsplit('/').nth(1).and_then(|folder| folder.split('-').next()?.parse().ok());
    let attempt: usize = attempt.expect("a part is staged under its attempt's number");
    let is_needed = |job: &JobFacts| owns(job) && may_publish(job) && attempt > job.retracted_attempt;
    let is_needed = world.checks.jobs.borrow().values().any(is_needed);
    ensure!(!is_needed, "the upload of {staged} is aborted while its job may need it");
    world.see(Seen::OrphanAborted);
    Ok(())
}

/// Every vertex exactly once, with its last value.
fn is_the_answer(job: &JobFacts, parts: &[Bytes]) -> bool {
    let Some(files) = parts.iter().map(|part| File::decode(part)).collect::<Option<Vec<_>>>() else {
        return false;
    };
    let mut vertices: Vec<_> = files.into_iter().flat_map(|file| file.vertices).collect();
    vertices.sort_by_key(|vertex| vertex.id);
    Some(&vertices) == job.reference.last()
}

impl Checks {
    /// Picks a staged or a published file of the first job to spoil. Once all parts have been published, a leader may be
    /// past its last look at them, and nothing could stop its marker.
    pub fn pick_committed_file(&self, world: &World) -> Option<String> {
        let mut jobs = self.jobs.borrow_mut();
        let job = jobs.get_mut(&0).filter(|job| job.published_paths.len() + 1 < job.committed_paths.len())?;
        if std::mem::replace(&mut job.has_lost_part, true) {
            return None;
        }
        let published =
            world.storage.list(&world.scenario.jobs[0].real_output()).into_iter().map(|(path, _)| path);
        Some(world.dice.pick(&Vec::from_iter(job.committed_paths.iter().cloned().chain(published))))
    }
}
