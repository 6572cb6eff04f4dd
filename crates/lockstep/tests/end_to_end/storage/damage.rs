//! Saved state that has gone bad is noticed, and got some other way.

use lockstep_protocol::{JobState, JobStatus};

use crate::support::storage_rig::*;
use crate::support::{Signal, graphs};

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlippedBit,
    Truncated,
    Deleted,
    /// Overwritten by a sound file of another worker.
    Swapped,
}

#[derive(Clone, Copy, Debug)]
pub enum Loss {
    /// The member of rank 1, whose files are the ones damaged.
    OneWorker,
    /// The members of ranks 1 and 2, and the checkpoints on all disks, which only the third worker's readers find out.
    /// The second comes back.
    TwoWorkersAndAllDisks,
    /// All processes and their disks. One worker fewer comes back.
    Everything,
}

const CASES: [(Damage, Loss); 4] = [
    (Damage::FlippedBit, Loss::TwoWorkersAndAllDisks),
    (Damage::Truncated, Loss::Everything),
    (Damage::Swapped, Loss::Everything),
    (Damage::Deleted, Loss::TwoWorkersAndAllDisks),
];

/// Damages the second file in a folder of the job's.
pub fn damage(rig: &StorageRig, folder: &str, how: Damage) {
    let files = rig.volume.list(&format!("store/jobs/job/{folder}")).unwrap();
    let (path, content) = (&files[1].path, |nth: usize| rig.volume.get(&files[nth].path).unwrap().to_vec());
    let mut bytes = content(1);
    let middle = bytes.len() / 2;
    match how {
        Damage::FlippedBit => bytes[middle] ^= 1,
        Damage::Truncated => bytes.truncate(middle),
        Damage::Deleted => return rig.volume.delete(path).unwrap(),
        Damage::Swapped => bytes = content(0),
    }
    rig.volume.put(path, bytes.into()).unwrap();
}

/// Starts a job on three workers, and keeps it at two checkpoints, whose supersteps it gives.
pub fn start_and_freeze(rig: &mut StorageRig) -> (Job, [u64; 2]) {
    rig.start("", 3);
    let job = rig.submit("--workers 3 --checkpoint-every 2");
    let checkpoints = rig.freeze_checkpoints(&job);
    // Until the workers have a newer one, their files of the store's newest would stand in for those in the store.
    let copied = job.statuses.until(|status| status.peer_checkpoint_superstep > Some(checkpoints[1]));
    job.statuses.until(|status| status.superstep > copied.superstep + 1);
    (job, checkpoints)
}

/// Returns the status from just before.
pub fn lose(rig: &mut StorageRig, job: &Job, loss: Loss) -> JobStatus {
    let before = rig.cluster.status(&job.id);
    match loss {
        Loss::OneWorker => rig.kill_worker(&before.workers[1].name),
        Loss::TwoWorkersAndAllDisks => {
            // The coordinator is stopped meanwhile, so that no attempt can begin between the losses.
            rig.cluster.coordinators.iter().for_each(|it| it.signal_group(Signal::STOP));
            before.workers[1..].iter().for_each(|member| rig.kill_worker(&member.name));
            rig.empty_disks();
            rig.cluster.coordinators.iter().for_each(|it| it.signal_group(Signal::CONT));
            rig.add_worker(&before.workers[2].name, "");
        }
        Loss::Everything => {
            rig.kill_everything();
            rig.empty_disks();
            rig.start("", 2);
        }
    }
    before
}

/// Checks from which checkpoint the job goes on, and then its answer.
#[track_caller]
fn assert_resumes_from(rig: &mut StorageRig, job: &Job, loss: Loss, checkpoint: Option<u64>) -> JobStatus {
    let before = lose(rig, job, loss);
    let resumed = job.until_running_after(&before);
    assert_eq!(resumed.checkpoint_superstep, checkpoint);
    assert!(resumed.superstep >= checkpoint.unwrap_or(0));
    rig.worker_tap.reset();
    job.statuses
        .until(|status| status.state == JobState::Running && status.checkpoint_superstep > checkpoint);
    let report = rig.finish(job);
    JobStatus { input_bytes_read: report.input_bytes_read - before.input_bytes_read, ..report }
}

#[test]
fn a_damaged_checkpoint_falls_back_to_the_one_before() {
    in_each_case(on_each_storage(CASES), |rig, (how, loss)| {
        let (job, [older, newer]) = start_and_freeze(rig);
        damage(rig, &format!("checkpoints/1-{newer}"), how);
        assert_eq!(assert_resumes_from(rig, &job, loss, Some(older)).input_bytes_read, 0);
    });
}

#[test]
fn one_lost_worker_whose_saved_files_are_damaged_costs_no_checkpoint() {
    let cases = [
        (Damage::FlippedBit, true),
        (Damage::Deleted, true),
        (Damage::FlippedBit, false),
        (Damage::Deleted, false),
    ];
    in_each_case(on_each_storage(cases), |rig, (how, is_graph)| {
        let (job, checkpoints) = start_and_freeze(rig);
        match is_graph {
            true => damage(rig, "graph", how),
            false => checkpoints.iter().for_each(|it| damage(rig, &format!("checkpoints/1-{it}"), how)),
        }
        let before = lose(rig, &job, Loss::OneWorker);
        let resumed = job.until_running_after(&before);
        assert!(resumed.superstep > checkpoints[1], "{resumed:?}");
        let history = rig.cluster.history(&job.id);
        let mut rollbacks = history.events.iter().filter_map(|event| event.to_superstep);
        assert!(rollbacks.next_back() >= before.peer_checkpoint_superstep, "{history:?}");
        rig.worker_tap.reset();
        rig.finish(&job);
    });
}

#[test]
fn with_both_checkpoints_damaged_the_job_starts_over() {
    in_each_case(on_each_storage([CASES[3], CASES[1]]), |rig, (how, loss)| {
        let (job, [older, newer]) = start_and_freeze(rig);
        damage(rig, &format!("checkpoints/1-{newer}"), how);
        damage(rig, &format!("checkpoints/1-{older}"), Damage::FlippedBit);
        assert_resumes_from(rig, &job, loss, None);
    });
}

#[test]
fn a_damaged_graph_file_is_rebuilt_from_the_input_and_the_checkpoint_is_kept() {
    in_each_case(on_each_storage(CASES), |rig, (how, loss)| {
        let (job, [_, newer]) = start_and_freeze(rig);
        damage(rig, "graph", how);
        assert!(assert_resumes_from(rig, &job, loss, Some(newer)).input_bytes_read > 0);
    });
}

#[test]
fn a_checkpoint_still_fits_when_the_whole_saved_graph_is_lost() {
    in_each([FOLDER], |rig| {
        // So many edges that the cuts come from a sample, which fewer workers must draw alike.
        rig.put_input(&graphs::random(2_000, 50_000).and(graphs::star(5_000)));
        let (job, [_, newer]) = start_and_freeze(rig);
        rig.volume.delete_folder("store/jobs/job/graph").unwrap();
        assert!(assert_resumes_from(rig, &job, Loss::Everything, Some(newer)).input_bytes_read > 0);
    });
}

fn damage_list_of_input_files(rig: &StorageRig, how: Damage) {
    let mut names = rig.paths_in("store/jobs/job");
    names.retain(|name| name.starts_with("input-"));
    assert_eq!(names.len(), 2);
    names.iter().for_each(|name| damage_copy_of_the_list(rig, name, how));
}

fn damage_copy_of_the_list(rig: &StorageRig, name: &str, how: Damage) {
    let path = format!("store/jobs/job/{name}");
    let mut listing = rig.volume.get(&path).unwrap().to_vec();
    // The size of the file follows its name. Believing a smaller one would drop edges.
    let size = listing.windows(9).rposition(|bytes| bytes == b"edges.tsv").unwrap() + 9;
    listing[size] ^= 1 << listing[size].trailing_zeros().min(6);
    match how {
        Damage::Deleted => rig.volume.delete(&path).unwrap(),
        _ => rig.volume.put(&path, listing.into()).unwrap(),
    }
}

const LIST_CASES: [(Setting, Damage); 2] = [(FOLDER, Damage::FlippedBit), (FOLDER, Damage::Deleted)];

#[test]
fn a_damaged_or_missing_list_of_input_files_is_made_again_for_a_rebuild() {
    in_each_case(LIST_CASES, |rig, how| {
        let (job, [_, newer]) = start_and_freeze(rig);
        damage_list_of_input_files(rig, how);
        damage(rig, "graph", Damage::Deleted);
        assert!(assert_resumes_from(rig, &job, Loss::Everything, Some(newer)).input_bytes_read > 0);
    });
}

#[test]
fn a_damaged_or_missing_list_of_input_files_does_not_keep_a_job_from_its_commit() {
    in_each_case(LIST_CASES, |rig, how| {
        let (job, _) = start_and_freeze(rig);
        damage_list_of_input_files(rig, how);
        rig.worker_tap.reset();
        assert_eq!(rig.finish(&job).attempt.0, 1);
    });
}

#[test]
fn a_changed_input_fails_a_job_clearly_although_its_list_of_input_files_is_damaged_or_missing() {
    let cases = [true, false].map(|rebuilds| LIST_CASES.map(|(setting, how)| (setting, (how, rebuilds))));
    in_each_case(cases.into_iter().flatten(), |rig, (how, rebuilds)| {
        let (job, _) = start_and_freeze(rig);
        damage_list_of_input_files(rig, how);
        rig.put_input(&graphs::star(50));
        if rebuilds {
            damage(rig, "graph", Damage::Deleted);
            lose(rig, &job, Loss::Everything);
        } else {
            rig.worker_tap.reset();
            rig.release_brake();
        }
        rig.assert_ends_without_output(&job, JobState::Failed, &["list of input files", "has changed"]);
    });
}
