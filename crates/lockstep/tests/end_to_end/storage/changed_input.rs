//! A job never answers for a mixture of two inputs, nor for one that has since been replaced.

use std::fs::{self, File};

use lockstep_protocol::JobState;

use super::damage::{Damage, Loss, damage, lose, start_and_freeze};
use crate::support::Storage;
use crate::support::storage_rig::*;

/// Keeps the size, and leaves a sound file.
fn change_one_edge(rig: &StorageRig) {
    let mut text = rig.volume.get(INPUT).unwrap().to_vec();
    text[0] = if text[0] == b'1' { b'2' } else { b'1' };
    rig.volume.put(INPUT, text.into()).unwrap();
}

/// Replaces a file of the volume by one of the same size and modification time.
fn replace_in_disguise(rig: &StorageRig, name: &str, change: impl Fn(&str) -> String) {
    let (path, draft) = (rig.cluster.site.path("volume").join(name), rig.cluster.site.path("draft"));
    fs::write(&draft, change(&fs::read_to_string(&path).unwrap())).unwrap();
    let modified = fs::metadata(&path).unwrap().modified().unwrap();
    File::options().write(true).open(&draft).unwrap().set_modified(modified).unwrap();
    fs::rename(draft, path).unwrap();
}

/// Every part of the file then has other edges, between the same vertices.
fn reverse_edges(text: &str) -> String {
    let reverse = |line: &str| {
        let [source, target, weight] = Vec::from_iter(line.split('\t'))[..] else { panic!("{line}") };
        format!("{target}\t{source}\t{weight}\n")
    };
    text.lines().map(reverse).collect()
}

#[test]
fn a_rebuild_from_other_edges_fails_the_job_although_the_size_and_time_are_the_same() {
    let cases = [Loss::TwoWorkersAndAllDisks, Loss::Everything];
    in_each_case(cases.map(|loss| (FOLDER, loss)), |rig, loss| {
        let (job, _) = start_and_freeze(rig);
        // With everything lost, only the checkpoint is left to tell what was read.
        rig.volume.delete_folder("store/jobs/job/graph").unwrap();
        replace_in_disguise(rig, INPUT, reverse_edges);
        lose(rig, &job, loss);
        rig.worker_tap.reset();
        rig.release_brake();
        rig.assert_ends_without_output(&job, JobState::Failed, &["changed since the job first read it"]);
    });
}

#[test]
fn a_file_that_is_replaced_in_disguise_while_loading_fails_the_job_unless_it_is_equal() {
    in_each_case([true, false].map(|is_equal| (FOLDER, is_equal)), |rig, is_equal| {
        rig.start("", 1);
        let late = Tap::new(rig.storage);
        late.hold_reads(INPUT);
        rig.add_worker_through(&late, "late");
        rig.release_brake();
        let job = rig.submit("--workers 2");
        job.statuses.until(|status| status.input_bytes_read > 0);
        replace_in_disguise(rig, INPUT, |text| if is_equal { text.to_owned() } else { reverse_edges(text) });
        late.heal();
        if is_equal {
            rig.finish(&job);
        } else {
            rig.assert_ends_without_output(&job, JobState::Failed, &["changed since the job first read it"]);
        }
    });
}

#[test]
fn initial_values_that_are_replaced_in_disguise_while_they_are_read_fail_the_job() {
    in_each([(Storage::Folder, "pagerank")], |rig| {
        rig.volume.put("ranks/a.tsv", "1\t5\n".into()).unwrap();
        rig.volume.put("ranks/b.tsv", "2\t5\n".into()).unwrap();
        rig.start("", 1);
        rig.worker_tap.hold_reads("ranks/b.tsv");
        let job = rig.submit(&format!("--initial {}/ranks", rig.volume.url()));
        // The worker has one thread, so it has read the first file.
        rig.worker_tap.await_struck("ranks/b.tsv");
        for name in ["ranks/a.tsv", "ranks/b.tsv"] {
            replace_in_disguise(rig, name, |text| text.replace('5', "7"));
        }
        rig.worker_tap.heal();
        rig.assert_ends_without_output(&job, JobState::Failed, &["changed since the job first read it"]);
    });
}

#[test]
fn an_input_that_changes_while_loading_fails_the_job() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        rig.worker_tap.hold_reads(INPUT);
        let job = rig.submit("--workers 2");
        rig.worker_tap.await_struck(INPUT);
        change_one_edge(rig);
        rig.worker_tap.heal();
        assert_eq!(rig.assert_ends_without_output(&job, JobState::Failed, &[INPUT, "changed"]).superstep, 0);
    });
}

#[test]
fn an_input_that_changes_after_loading_fails_the_job() {
    in_each_case(on_each_storage(["while iterating", "while writing"]), |rig, when| {
        rig.start("", 2);
        let job = rig.submit("--workers 2 --checkpoint-every 0");
        job.until_state(JobState::Running);
        if when == "while writing" {
            rig.hold_writing();
            job.until_state(JobState::Writing);
        }
        change_one_edge(rig);
        rig.worker_tap.heal();
        rig.release_brake();
        rig.assert_ends_without_output(&job, JobState::Failed, &[INPUT, "changed"]);
    });
}

#[test]
fn a_rebuild_from_an_input_that_has_changed_fails_the_job() {
    in_each([FOLDER, BUCKET], |rig| {
        let (job, _) = start_and_freeze(rig);
        damage(rig, "graph", Damage::Truncated);
        change_one_edge(rig);
        let before = lose(rig, &job, Loss::TwoWorkersAndAllDisks);
        rig.assert_ends_without_output(&job, JobState::Failed, &[INPUT, "changed"]);
        let statuses = job.statuses.statuses();
        assert!(!statuses.iter().any(|it| it.attempt > before.attempt && it.state == JobState::Running));
    });
}

#[test]
fn a_rebuild_from_an_input_that_has_gone_pauses_the_job_until_it_is_back() {
    in_each([FOLDER, BUCKET], |rig| {
        let (job, _) = start_and_freeze(rig);
        damage(rig, "graph", Damage::Truncated);
        rig.volume.publish(INPUT, "aside").and_then(|_| rig.volume.delete(INPUT)).unwrap();
        let before = lose(rig, &job, Loss::TwoWorkersAndAllDisks);
        job.statuses
            .until(|it| it.state == JobState::Paused && it.reason.as_ref().unwrap().contains("vanished"));
        let statuses = job.statuses.statuses();
        assert!(!statuses.iter().any(|it| it.attempt > before.attempt && it.state == JobState::Running));
        rig.volume.publish("aside", INPUT).unwrap();
        rig.worker_tap.reset();
        rig.release_brake();
        rig.finish(&job);
    });
}
