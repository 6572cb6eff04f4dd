//! A full disk holds a job up, and says so, until there is room.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;

use lockstep_protocol::{JobState, JobStatus};

use super::admission::advised_memory;
use crate::support::storage_rig::*;
use crate::support::{Process, Site, eventually, graphs};

const NO_SPACE: &str = "No space left on device";

/// A folder of the volume that is a small file system of its own, in a mount namespace that needs no
/// privileges. Where that is not allowed, the taps refuse new files instead.
struct Disk {
    folder: String,
    mount: Option<(Process, PathBuf)>,
}

impl Disk {
    fn at(rig: &StorageRig, name: &str) -> Disk {
        Disk::mounted(rig, name, 8).unwrap_or_else(|why| {
            // Not through `eprintln!`, which a passing test hides.
            let _ = write!(io::stderr(), "a full disk is only imitated, by failing to create files: {why}");
            Disk { folder: format!("/volume/{name}"), mount: None }
        })
    }

    /// For a test in which the disk's size matters, since an imitated one has none.
    fn mounted(rig: &StorageRig, name: &str, mib: u64) -> Result<Disk, String> {
        let (site, folder) = (&rig.cluster.site, format!("/volume/{name}"));
        fs::create_dir(site.path("mount")).unwrap();
        let mut unshare = site.program("sh");
        let script =
            format!("mount -t tmpfs -o size={mib}m tmpfs mount && echo mounted >&2 && exec sleep 1000");
        unshare.args(["-c", "exec unshare --map-root-user --mount sh -c \"$0\"", &script]);
        let holder = Process::spawn(unshare);
        let said =
            eventually(|| Some(holder.log()).filter(|log| log.ends_with('\n')).ok_or("silence".into()));
        if said != "mounted\n" {
            return Err(said);
        }
        let root = PathBuf::from(format!("/proc/{}/cwd/mount", holder.pid().as_raw_nonzero()));
        symlink(&root, site.path(&folder[1..])).unwrap();
        Ok(Disk { folder, mount: Some((holder, root.join("filler"))) })
    }

    fn fill(&self, rig: &StorageRig) {
        let Some((_, filler)) = &self.mount else {
            return rig.taps().iter().for_each(|tap| tap.refuse_space(&self.folder));
        };
        let error = io::copy(&mut io::repeat(1), &mut File::create(filler).unwrap()).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
    }

    fn free(&self, rig: &StorageRig) {
        match &self.mount {
            Some((_, filler)) => fs::remove_file(filler).unwrap(),
            None => rig.taps().iter().for_each(|tap| tap.heal()),
        }
    }
}

const FOLDERS: [Setting; 2] = [SETTINGS[0], SETTINGS[2]];

#[test]
fn a_full_store_stops_checkpoints_and_the_commit_but_not_the_computation() {
    in_each(FOLDERS, |rig| {
        let disk = Disk::at(rig, "store");
        rig.start("", 2);
        let job = rig.submit("--workers 2 --checkpoint-every 2");
        // Otherwise the deletion of an old checkpoint could make room.
        let [_, newest] = rig.freeze_checkpoints(&job);
        disk.fill(rig);
        rig.worker_tap.release_holds();
        let later = job.statuses.until(|status| status.superstep > newest + 20);
        assert_eq!((later.state, later.checkpoint_superstep), (JobState::Running, Some(newest)));
        rig.release_brake();
        job.until_reason(JobState::Paused, NO_SPACE);
        disk.free(rig);
        assert_eq!(rig.finish(&job).attempt.0, 1);
    });
}

#[test]
fn the_status_and_the_log_say_that_checkpoints_have_stopped_for_as_long_as_that_lasts() {
    in_each([FOLDER], |rig| {
        let disk = Disk::at(rig, "store");
        rig.start("", 2);
        let job = rig.submit("--workers 2 --checkpoint-every 2");
        rig.freeze_checkpoints(&job);
        disk.fill(rig);
        rig.worker_tap.release_holds();
        let is_full = |why: &String| why.contains(NO_SPACE);
        let stopped = job.statuses.until(|status| status.saving.obstacle.as_ref().is_some_and(is_full));
        assert_eq!(stopped.state, JobState::Running);
        assert!(rig.cluster.coordinators[0].log().contains("is saving no checkpoints"));
        disk.free(rig);
        job.statuses.until(|status| {
            status.saving.obstacle.is_none() && status.checkpoint_superstep > Some(stopped.superstep)
        });
        assert_eq!(rig.finish(&job).saving.obstacle, None);
    });
}

#[test]
fn a_cancel_that_waits_for_a_full_store_says_so() {
    in_each([FOLDER], |rig| {
        let disk = Disk::at(rig, "store");
        rig.start("", 0);
        let _job = rig.submit("--workers 2");
        disk.fill(rig);
        let cancel = rig.cluster.spawn("cancel job");
        cancel.await_log(&format!(
            "is waiting to write the log to the store: cannot write {}",
            rig.volume.url()
        ));
        assert!(cancel.log().contains(NO_SPACE));
        disk.free(rig);
        cancel.finish().succeeded();
    });
}

#[test]
fn a_full_output_disk_holds_a_job_up_before_it_starts_and_when_it_writes() {
    in_each(FOLDERS, |rig| {
        let disk = Disk::at(rig, "results");
        rig.start("", 2);
        disk.fill(rig);
        let job = rig.submit("--workers 2");
        job.until_reason(JobState::Queued, NO_SPACE);
        disk.free(rig);
        job.until_state(JobState::Running);
        disk.fill(rig);
        rig.release_brake();
        job.until_reason(JobState::Paused, NO_SPACE);
        assert!(job.output.now().is_empty());
        disk.free(rig);
        assert_eq!(rig.finish(&job).attempt.0, 1);
    });
}

#[test]
fn loading_needs_no_scratch_space() {
    in_each(FOLDERS, |rig| {
        let disk = Disk::at(rig, "scratch");
        disk.fill(rig);
        rig.start("", 1);
        rig.add_worker("cramped", &format!("--scratch {}/scratch", rig.volume.url()));
        let job = rig.submit("--workers 2");
        let report = rig.finish(&job);
        assert_eq!(report.attempt.0, 1);
        assert!(report.input_bytes_read > rig.volume.head(INPUT).unwrap().bytes, "nothing was read twice");
    });
}

#[test]
fn a_job_goes_on_without_a_worker_that_has_no_room_to_spill() {
    in_each([FOLDER], |rig| {
        // Far more messages for one vertex than fit in the memory that loading needs.
        rig.volume.put(INPUT, graphs::star(1_000).reversed().tsv().repeat(8_000).into()).unwrap();
        rig.program = "checksum --iterations 2".into();
        let options = "--workers 1 --no-combiner --checkpoint-every 0";
        rig.start("", 0);
        let memory = advised_memory(rig, 1, options).to_string();
        let disk = Disk::at(rig, "scratch");
        disk.fill(rig);
        rig.add_worker("w0", &format!("{memory} --scratch {}/scratch", rig.volume.url()));
        let job = rig.submit(options);
        job.until_reason(JobState::Paused, NO_SPACE);
        rig.add_worker("roomy", &memory);
        let report = rig.finish(&job);
        assert!(report.workers[0].name == "roomy" && report.spilled_bytes > 0, "{report:?}");
    });
}

/// Two workers share a scratch disk, and one of them spills about 30 MiB in each superstep.
fn start_spilling_workers(rig: &mut StorageRig) {
    rig.volume.put(INPUT, graphs::star(1_000).reversed().tsv().repeat(3_000).into()).unwrap();
    rig.program = "checksum --iterations 4".into();
    rig.start("", 0);
    rig.release_brake();
    let options = format!("--memory 72MiB --scratch {}/scratch", rig.volume.url());
    ["w0", "w1"].iter().for_each(|name| rig.add_worker(name, &options));
    rig.cluster.await_workers(2);
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn checkpoints_give_their_scratch_space_up_to_messages() {
    in_each([FOLDER], |rig| {
        let _disk = Disk::mounted(rig, "scratch", 44).unwrap();
        start_spilling_workers(rig);
        let report = rig.finish(&rig.submit("--workers 2 --no-combiner --checkpoint-every 1"));
        assert!(report.attempt.0 == 1 && report.spilled_bytes > 88 << 20, "{report:?}");
    });
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_job_whose_messages_outgrow_the_scratch_disks_fails_and_says_so() {
    in_each([FOLDER], |rig| {
        let _disk = Disk::mounted(rig, "scratch", 4).unwrap();
        start_spilling_workers(rig);
        let job = rig.submit("--workers 2 --no-combiner");
        rig.assert_ends_without_output(
            &job,
            JobState::Failed,
            &["outgrew the scratch disks", "a disk of 4 MiB"],
        );
    });
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_job_whose_pages_outgrow_a_shared_scratch_disk_fails_and_says_so() {
    in_each([FOLDER], |rig| {
        // The pages of either worker would fit, but not those of both.
        let _disk = Disk::mounted(rig, "scratch", 40).unwrap();
        rig.start("", 0);
        let volume = rig.volume.url().to_owned();
        let options = format!("--memory 150MiB --scratch {volume}/scratch --scratch-limit 1GiB");
        ["w0", "w1"].iter().for_each(|name| rig.add_worker(name, &options));
        rig.cluster.await_workers(2);
        let job = rig.cluster.submit(&format!(
            "pagerank --weighted --iterations 2 --input generated:web?scale=19 --output {volume}/out --workers 2 \
             --checkpoint-every 0"
        ));
        // Each attempt follows a longer pause, so each has a wait of its own.
        let mut status = rig.cluster.status(&job);
        while !status.state.has_ended() {
            assert!(status.attempt.0 <= 8, "{status:?}");
            status = rig.cluster.await_status(&job, |it| it.state.has_ended() || it.attempt > status.attempt);
        }
        assert_eq!(status.state, JobState::Failed);
        assert!(status.reason.as_ref().unwrap().contains("outgrew the scratch disks"), "{status:?}");
    });
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn spools_leave_room_on_their_disk_and_go_when_the_output_needs_more() {
    in_each([FOLDER], |rig| {
        let disk = Disk::mounted(rig, "disk", 8).unwrap();
        // The spools would take more than the disk, and the ranks take over half of it.
        rig.volume.put(INPUT, graphs::random(200_000, 3_000_000).tsv().into()).unwrap();
        rig.start("", 0);
        let volume = rig.volume.url().to_owned();
        rig.add_worker("w0", &format!("--scratch {volume}/disk/scratch"));
        let submit = |output: &str, iterations: u64| {
            rig.cluster.submit(&format!(
                "pagerank --input {volume}/{INPUT} --output {volume}/{output} --output-format tsv --workers 1 \
                 --checkpoint-every 0 --iterations {iterations}"
            ))
        };
        let free_mib = || {
            let disk = rustix::fs::statvfs(disk.mount.as_ref().unwrap().1.parent().unwrap()).unwrap();
            (disk.f_bavail * disk.f_frsize) >> 20
        };

        let endless = submit("elsewhere", 1_000_000_000);
        rig.cluster.await_status(&endless, |status| status.superstep > 0);
        assert!(free_mib() > 0);
        disk.fill(rig);
        eventually(|| (free_mib() >= 5).then_some(()).ok_or("the spools are still there".into()));
        rig.cluster.lockstep(&format!("cancel {endless}")).succeeded();
        disk.free(rig);

        assert_eq!(rig.cluster.await_done(&submit("disk/out", 2)).attempt.0, 1);
    });
}

#[test]
fn short_of_memory_and_with_a_full_scratch_disk_a_loss_costs_no_checkpoint() {
    in_each_case([(FOLDER, false), (FOLDER, true)], |rig, is_full| {
        rig.start("", 0);
        let memory = advised_memory(rig, 2, "--workers 2");
        let disk = Disk::at(rig, "scratch");
        if is_full {
            disk.fill(rig);
        }
        rig.set_brake(Duration::from_millis(50));
        let options = format!("{memory} --scratch {}/scratch", rig.volume.url());
        ["w0", "w1", "spare"].iter().for_each(|name| rig.add_worker(name, &options));
        rig.cluster.await_workers(3);
        let job = rig.submit("--workers 2 --checkpoint-every 2");
        let [_, stored] = rig.freeze_checkpoints(&job);
        let before = job.statuses.until(|it| it.peer_checkpoint_superstep > Some(stored));
        rig.worker_tap.hold_reads_too(CHECKPOINTS);
        rig.kill_worker(&before.workers[0].name);
        assert!(Some(job.until_running_after(&before).superstep) >= before.peer_checkpoint_superstep);
        rig.worker_tap.hold_reads(CHECKPOINTS);
        assert_eq!(rig.finish(&job).attempt.0, 2);
    });
}

#[test]
fn a_graph_that_is_too_large_to_be_saved_does_not_fail_its_job() {
    let site = Site::new();
    // A slow upload ends its file after any partition, so each of them is over twice as large as a file may be.
    site.write("edges.tsv", graphs::random(2_000, 4_000_000).tsv());
    let mut command = site.program("bash");
    let job = "run checksum --input edges.tsv --output out --workers 2 --iterations 200 --checkpoint-every 5";
    let line = format!("trap '' XFSZ; ulimit -f 100; exec \"$0\" {job} --report report.json");
    command.args(["-c", &line]).arg(env!("CARGO_BIN_EXE_lockstep"));
    Process::spawn(command).finish().succeeded();
    let report: JobStatus = serde_json::from_slice(&fs::read(site.path("report.json")).unwrap()).unwrap();
    assert_eq!((report.attempt.0, report.saving.graph_bytes), (1, 0));
}
