//! The store of every release is migrated with all of its jobs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;

use lockstep_protocol::{EventKind, JobState};
use serde_json::Value;

use super::{MIGRATED_RELEASES, RECENT_RELEASES, unpack};
use crate::support::scripts::shell;
use crate::support::{Cluster, Outcome, Process, Site, Storage, side_by_side};

const ENDED_JOBS: [&str; 4] = ["done", "done-python", "failed", "cancelled"];

/// A release's files, at the path that its log has for them. One test at a time can have them there.
struct Recording {
    release: &'static str,
    root: String,
    store: String,
    _lock: File,
}

impl Recording {
    fn of(release: &'static str) -> Recording {
        let root = format!("/tmp/lockstep-release-{release}");
        let lock = File::create(format!("{root}.lock")).unwrap();
        lock.lock().unwrap();
        let recording = Recording { release, store: format!("{root}/store"), root, _lock: lock };
        recording.restore();
        recording
    }

    fn restore(&self) {
        fs::remove_dir_all(&self.root).ok();
        fs::create_dir(&self.root).unwrap();
        unpack(self.release, Path::new(&self.root));
    }

    /// Migrates the store as the machine that made it would have. Unpacking has renewed the change times of its inputs.
    fn migrate_in_place(&self, site: &Site) -> Outcome {
        site.write("in_place.c", include_str!("in_place.c"));
        shell(site, "cc -shared -fPIC -o in_place.so in_place.c").finish().succeeded();
        let mut command = site.command(&format!("store migrate --store {}", self.store));
        command.env("LD_PRELOAD", site.path("in_place.so"));
        Process::spawn(command).finish()
    }

    /// Returns the size of each file, by its path. It leaves out the unfinished files of a writer that was killed.
    fn files(&self, site: &Site) -> BTreeMap<String, u64> {
        let files = site.store(&self.root).list("").unwrap().into_iter();
        files.filter(|file| file.path != "store/identity").map(|file| (file.path, file.bytes)).collect()
    }

    /// Asserts that the cluster has the ended jobs as they were, and waits for the right answers of the open ones.
    fn assert_whole(&self, site: &Site, cluster: &Cluster) {
        for job in ENDED_JOBS {
            let old = fs::read(format!("{}/{job}.json", self.root)).unwrap();
            let new = cluster.lockstep(&format!("status {job} --json")).json();
            assert_contains(&new, &serde_json::from_slice(&old).unwrap(), job);
        }
        site.await_cluster(&self.store, |status| (status.log.scrubbed_entries > 0).then_some(()));
        for name in self.files(site).keys().filter_map(|path| path.strip_prefix("store/log/")).take(20) {
            let [original, copy] =
                ["log", "log-copy"].map(|it| fs::read(format!("{}/{it}/{name}", self.store)).ok());
            assert!(original == copy, "entry {name} has no copy");
        }
        let supersteps: u64 = cluster.history("done").supersteps.iter().map(|span| span.count).sum();
        assert_eq!(supersteps, cluster.await_done("done").superstep + 1);
        assert!(cluster.history("failed").first_error.unwrap().message.contains("bad.tsv"));
        let (code, phrase) = match self.release {
            "cfb7f4f" => (1, "no record of the job's files"),
            _ => (0, "no new job was started"),
        };
        cluster.lockstep(&self.repeated_submission()).exited_with(code, &[phrase]);

        let programs =
            [("committed", "sssp --source 1"), ("running", "checksum --iterations 20000"), ("queued", "wcc")];
        for (job, program) in programs {
            cluster.await_done(job);
            self.verify(site, job, program);
        }
        // A library runs only if it was compiled for the present interface. Either way it is found, and holds nothing up.
        let python = cluster.await_status("queued-python", |status| status.state.has_ended());
        match python.state {
            JobState::Done => self.verify(site, "queued-python", "wcc"),
            _ => assert!(python.reason.as_ref().unwrap().contains("compiled for interface"), "{python:?}"),
        }
    }

    /// Returns the command that submitted the job `done`.
    fn repeated_submission(&self) -> String {
        let root = &self.root;
        format!(
            "submit pagerank --input {root}/small.tsv --workers 2 --iterations 7 --damping 0.8 --output-format tsv \
             --job-id done --output {root}/done"
        )
    }

    fn verify(&self, site: &Site, job: &str, program: &str) {
        let root = &self.root;
        site.lockstep(&format!("verify {program} --input {root}/small.tsv --output {root}/{job}"))
            .succeeded();
    }
}

impl Drop for Recording {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.root).ok();
    }
}

/// Asserts that `new` has all that `old` has.
fn assert_contains(new: &Value, old: &Value, path: &str) {
    match old {
        Value::Object(fields) => {
            fields.iter().for_each(|(name, old)| assert_contains(&new[name], old, &format!("{path}.{name}")))
        }
        Value::Array(items) => {
            assert_eq!(new.as_array().map(Vec::len), Some(items.len()), "{path}");
            items.iter().enumerate().for_each(|(index, old)| assert_contains(&new[index], old, path))
        }
        _ => assert_eq!(new, old, "{path}"),
    }
}

#[test]
fn a_store_of_any_release_keeps_its_ended_jobs_and_finishes_its_open_ones() {
    side_by_side(MIGRATED_RELEASES, |release| {
        let recording = Recording::of(release);
        let site = Site::new();
        let cluster = Cluster::new(&site, &recording.store);
        let before = recording.files(&site);
        let run = format!("run wcc --input {}/small.tsv --output out", recording.root);
        for command in ["coordinator", "worker", "status", "wait done", "store alias", &run] {
            let refused = cluster.lockstep(command).exited_with(1, &["run `lockstep store migrate"]);
            assert!(!refused.stderr.contains("resume"), "{}", refused.stderr);
        }
        assert_eq!(recording.files(&site), before);

        let notes = ["job running runs again", "job committed runs again", "job queued stays queued"];
        recording.migrate_in_place(&site).exited_with(0, &notes);
        cluster.lockstep("store migrate").exited_with(0, &["is up to date"]);
        let cluster = cluster.with_processes(3, "--threads 1");

        recording.assert_whole(&site, &cluster);
        assert!(cluster.status("committed").supersteps_redone > 0);
        assert!(cluster.status("committed").attempt.0 > 1);
        assert!(cluster.history("committed").events.iter().any(|event| event.kind == EventKind::Rollback));
        let is_left = |path: &&String| path.starts_with("store/jobs/") || path.contains(".lockstep/");
        let after = recording.files(&site);
        let left =
            before.keys().filter(is_left).find(|path| after.contains_key(*path) && !path.contains("/code/"));
        assert_eq!(left, None);
    });
}

#[test]
fn a_store_of_a_recent_release_is_served_as_it_is() {
    side_by_side(RECENT_RELEASES, |release| {
        let recording = Recording::of(release);
        let site = Site::new();
        let (cluster, before) = (Cluster::new(&site, &recording.store), recording.files(&site));
        cluster.lockstep("store migrate").exited_with(0, &["is up to date"]);
        assert_eq!(recording.files(&site), before);
        recording.assert_whole(&site, &cluster.with_processes(3, "--threads 1"));
    });
}

#[test]
fn a_job_that_a_recent_release_has_queued_waits_for_an_input_that_is_away() {
    let (recording, site) = (Recording::of("eff07101"), Site::new());
    let rename = |from: &str, to: &str| {
        for input in ["small", "small.tsv"].map(|name| format!("{}/{name}", recording.root)) {
            fs::rename(format!("{input}{from}"), format!("{input}{to}")).unwrap();
        }
    };
    rename("", ".away");
    let cluster = Cluster::new(&site, &recording.store).with_processes(3, "--threads 1");
    // Only the earlier build's listing can tell that a file has vanished.
    for (job, why) in
        [("queued", "waiting to list the input again"), ("queued-python", "small.tsv has vanished")]
    {
        let status = cluster.await_status(job, |it| it.reason.iter().any(|it| it.contains(why)));
        assert_eq!(status.state, JobState::Queued);
    }
    cluster.lockstep("cancel running").succeeded();
    rename(".away", "");
    cluster.await_done("queued");
    recording.verify(&site, "queued", "wcc");
}

#[test]
fn a_migration_that_is_killed_at_any_step_is_finished_by_the_next() {
    side_by_side(MIGRATED_RELEASES, |release| {
        let recording = Recording::of(release);
        let site = Site::new();
        site.write("interrupt.c", include_str!("interrupt.c"));
        shell(&site, "cc -shared -fPIC -o interrupt.so interrupt.c").finish().succeeded();
        let migrate = format!("store migrate --store {}", recording.store);
        // Without beacons, the command does not spend seconds watching them.
        let restore = || {
            recording.restore();
            fs::remove_dir_all(format!("{}/coordinators", recording.store)).unwrap();
        };
        restore();
        site.lockstep(&migrate).succeeded();
        let expected = recording.files(&site);

        for step in 1.. {
            restore();
            let mut command = site.command(&migrate);
            command.env("LD_PRELOAD", site.path("interrupt.so")).env("KILL_AT_SYNC", step.to_string());
            if command.output().unwrap().status.success() {
                assert!(step > 30, "only {step} steps were interrupted");
                break;
            }
            if !Path::new(&recording.store).join("identity").exists() {
                site.lockstep(&format!("coordinator --store {}", recording.store))
                    .exited_with(1, &["migrate"]);
            }
            site.lockstep(&migrate).succeeded();
            assert_eq!(recording.files(&site), expected, "after a kill at step {step}");
        }
    });
}

#[test]
fn a_migration_deletes_no_file_of_a_user_and_follows_no_link() {
    side_by_side(MIGRATED_RELEASES, |release| {
        let recording = Recording::of(release);
        let (site, root) = (Site::new(), &recording.root);
        let in_store =
            ["graph/2024-11", "checkpoints/2025-1/7"].map(|name| format!("store/jobs/running/{name}"));
        let own = [&in_store[0], &in_store[1], "archive/1-0"];
        own.iter().for_each(|path| site.write(&format!("{root}/{path}"), "1 2\n"));
        fs::create_dir_all(format!("{root}/store/jobs/done")).unwrap();
        std::os::unix::fs::symlink(format!("{root}/archive"), format!("{root}/store/jobs/done/graph"))
            .unwrap();

        Cluster::new(&site, &recording.store).lockstep("store migrate").succeeded();
        let files = recording.files(&site);
        assert_eq!(own.into_iter().find(|path| !files.contains_key(*path)), None);
    });
}

#[test]
fn a_job_whose_marker_was_published_but_not_logged_is_done() {
    side_by_side(MIGRATED_RELEASES, |release| {
        let recording = Recording::of(release);
        let site = Site::new();
        let cluster = Cluster::new(&site, &recording.store);
        let part = format!("{}/committed/part-00000.parquet", recording.root);
        let written = fs::metadata(&part).unwrap().modified().unwrap();
        fs::write(format!("{}/committed/_SUCCESS", recording.root), "").unwrap();

        cluster.lockstep("store migrate").exited_with(0, &["job committed is done"]);
        cluster.with_processes(0, "").await_done("committed");
        assert!(!Path::new(&recording.root).join(".committed.lockstep").exists());
        recording.verify(&site, "committed", "sssp --source 1");
        assert_eq!(fs::metadata(&part).unwrap().modified().unwrap(), written);
    });
}

#[test]
fn a_queued_job_that_had_not_yet_claimed_its_output_is_held_and_runs_once_it_is_resumed() {
    side_by_side(MIGRATED_RELEASES, |release| {
        let recording = Recording::of(release);
        let site = Site::new();
        let cluster = Cluster::new(&site, &recording.store);
        fs::remove_dir_all(format!("{}/.queued.lockstep", recording.root)).unwrap();
        recording.migrate_in_place(&site).exited_with(0, &["job queued is held", "no claim"]);
        let cluster = cluster.with_processes(3, "--threads 1");
        cluster.lockstep("cancel running");
        cluster.await_done("committed");
        assert!(cluster.status("queued").reason.unwrap().contains("no claim"));
        cluster.lockstep("resume queued").succeeded();
        cluster.await_done("queued");
        recording.verify(&site, "queued", "wcc");
    });
}

#[test]
fn no_job_answers_for_an_input_that_has_changed_before_or_after_the_migration() {
    side_by_side(MIGRATED_RELEASES, |release| {
        for changes_first in [true, false] {
            let recording = Recording::of(release);
            let site = Site::new();
            let cluster = Cluster::new(&site, &recording.store);
            let change = || fs::write(format!("{}/small.tsv", recording.root), "1 2\n").unwrap();
            changes_first.then(change);
            recording.migrate_in_place(&site).succeeded();
            (!changes_first).then(change);
            let cluster = cluster.with_processes(3, "--threads 1");
            cluster.lockstep("wait running").exited_with(1, &["changed"]);
            cluster.lockstep("wait committed").exited_with(1, &["changed"]);
            assert!(!recording.files(&site).keys().any(|path| path.starts_with("committed/")));
            cluster.lockstep(&recording.repeated_submission()).exited_with(1, &["input"]);
        }
    });
}

#[test]
fn a_job_of_the_first_release_whose_input_has_been_restored_is_held_and_runs_once_it_is_resumed() {
    let (recording, site) = (Recording::of("cfb7f4f"), Site::new());
    let cluster = Cluster::new(&site, &recording.store);
    let notes = ["job committed is held", "small.tsv has been moved, restored or touched"];
    cluster.lockstep("store migrate").exited_with(0, &notes);
    let cluster = cluster.with_processes(3, "--threads 1");
    cluster.lockstep(&recording.repeated_submission()).exited_with(1, &["no record of the job's files"]);
    cluster.await_done("done");
    cluster.lockstep("resume committed").succeeded();
    cluster.await_done("committed");
    recording.verify(&site, "committed", "sssp --source 1");
}

#[test]
fn a_job_of_the_first_release_fails_if_this_version_would_take_other_columns() {
    for (header, fate) in [
        ("target_id,source_id,weight", "is failed: this version would take other columns"),
        ("src,dst,minutes,length", "is failed: this version would take other columns"),
        ("src,dst,id", "is failed: this version would take other columns"),
        ("dst,src,weight", "runs again"),
        ("source_id,target_id", "runs again"),
    ] {
        let recording = Recording::of("cfb7f4f");
        let input = format!("{}/small.tsv", recording.root);
        let written = fs::metadata(&input).unwrap().modified().unwrap();
        let row = ["1", "2", "3", "4"][..header.split(',').count()].join(",");
        fs::write(&input, format!("{header}\n{row}\n").replace(',', "\t")).unwrap();
        File::open(&input).unwrap().set_modified(written).unwrap();
        fs::remove_dir_all(format!("{}/coordinators", recording.store)).unwrap();
        let site = Site::new();
        // An input that has been touched would only hold the job.
        let outcome = match header.ends_with("length") {
            true => site.lockstep(&format!("store migrate --store {}", recording.store)),
            false => recording.migrate_in_place(&site),
        };
        outcome.exited_with(0, &[&format!("job committed {fate}")]);
    }
}

#[test]
fn a_store_is_not_migrated_while_a_started_job_lacks_its_claim() {
    let recording = Recording::of("8565f6d");
    let site = Site::new();
    let cluster = Cluster::new(&site, &recording.store);
    let [claim, away] = [".running.lockstep", "away"].map(|name| format!("{}/{name}", recording.root));
    fs::rename(&claim, &away).unwrap();
    let before = recording.files(&site);
    cluster.lockstep("store migrate").exited_with(1, &["job running", "mount that disk", "store adopt"]);
    assert_eq!(recording.files(&site), before);
    fs::rename(&away, &claim).unwrap();
    cluster.lockstep("store migrate").exited_with(0, &["job running runs again"]);
}

#[test]
fn a_copy_of_an_old_store_is_migrated_only_by_adoption_and_leaves_the_originals_outputs_alone() {
    let recording = Recording::of("8565f6d");
    let site = Site::new();
    shell(&site, &format!("cp -a {} copy && rm -r copy/coordinators", recording.store)).finish().succeeded();
    let (cluster, before) = (Cluster::new(&site, "copy"), recording.files(&site));

    cluster.lockstep("store migrate").exited_with(1, &["belongs to the store", "lockstep store adopt"]);
    cluster.lockstep("store adopt").exited_with(0, &["job running is held"]);
    let cluster = cluster.with_processes(1, "--threads 1");
    assert_eq!(["done", "running"].map(|job| cluster.status(job).state), [JobState::Done, JobState::Paused]);
    cluster.lockstep("cancel committed").succeeded();
    cluster.check(&format!("wcc --input {}/small.tsv", recording.root), "");
    assert_eq!(recording.files(&site), before);
}

#[test]
fn an_old_store_is_converted_in_a_bucket_too() {
    let recording = Recording::of("2fdcd74");
    let (site, bucket) = Storage::Bucket.site();
    let cluster = Cluster::new(&site, &format!("{}/store", bucket.unwrap()));
    let (from, to) = (site.store(&recording.store), site.store(&cluster.store));
    for file in from.list("").unwrap() {
        to.put(&file.path, from.get(&file.path).unwrap()).unwrap();
    }

    cluster.lockstep("store adopt").exited_with(0, &["job running is held"]);
    let left = Vec::from_iter(to.list("jobs").unwrap().into_iter().map(|file| file.path));
    assert!(matches!(&left[..], [code] if code.starts_with("jobs/queued-python/code/lockstep-")), "{left:?}");
    let cluster = cluster.with_processes(0, "");
    cluster.await_done("done");
    assert!(!cluster.history("done").supersteps.is_empty());
}

#[test]
fn an_old_log_that_is_damaged_or_has_lost_an_entry_is_not_migrated() {
    let recording = Recording::of("8565f6d");
    let site = Site::new();
    let last = site.store(&recording.store).list("log").unwrap().pop().unwrap().path;
    let cases = [("log/000000000003", Some("x")), ("log/000000000003", None), (&*last, None)];
    for (entry, content) in cases {
        recording.restore();
        let path = format!("{}/{entry}", recording.store);
        content.map_or_else(|| fs::remove_file(&path), |content| fs::write(&path, content)).unwrap();
        let (before, what) = (recording.files(&site), if content.is_some() { "damaged" } else { "missing" });
        let migrate = format!("store migrate --store {}", recording.store);
        site.lockstep(&migrate).exited_with(1, &[&format!("{entry} is {what}")]);
        assert_eq!(recording.files(&site), before);
    }
}

#[test]
fn the_jobs_that_a_migration_sets_back_take_no_room_in_the_queue() {
    let (recording, site) = (Recording::of("8565f6d"), Site::new());
    let mut cluster = Cluster::new(&site, &recording.store);
    cluster.lockstep("store migrate").succeeded();
    cluster.add_coordinator("--max-queued-jobs 3");
    cluster.submit("wcc --input generated:chain?length=9 --output third");
    cluster.lockstep("submit wcc --input generated:chain?length=9 --output fourth").exited_with(1, &["full"]);
}

#[test]
fn a_job_whose_input_the_migration_does_not_see_is_held_with_that_reason() {
    let (recording, site) = (Recording::of("2fdcd74"), Site::new());
    let cluster = Cluster::new(&site, &recording.store);
    let [input, away] = ["small.tsv", "away"].map(|name| format!("{}/{name}", recording.root));
    fs::rename(&input, &away).unwrap();
    cluster.lockstep("store migrate").exited_with(0, &["job committed is held", "small.tsv"]);
    fs::rename(&away, &input).unwrap();
    let cluster = cluster.with_processes(3, "--threads 1");
    assert_eq!(cluster.status("committed").state, JobState::Paused);
    cluster.lockstep("resume committed").succeeded();
    cluster.await_done("committed");
    recording.verify(&site, "committed", "sssp --source 1");
}
