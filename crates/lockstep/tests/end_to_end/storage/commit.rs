//! What happens to staged parts, to the output's surroundings and to `run` on the way to `_SUCCESS`.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown, symlink};
use std::path::Path;
use std::time::{Duration, Instant};

use lockstep_protocol::{JobState, JobStatus};
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::support::Cluster;
use crate::support::storage_rig::*;
use crate::support::{ENDLESS, Process, Signal, Site, eventually, signal};

const COMPANIONS: &str = "results/.out.lockstep";

fn missing_token(status: &JobStatus) -> Option<&Path> {
    Some(Path::new(status.reason.as_ref()?.split_once("make the empty file ")?.1.split("; ").next()?))
}

/// Waits until the job says that it lacks its token, and makes that as its status advises.
fn make_missing_token(cluster: &Cluster, job: &str) {
    let status = cluster.await_status(job, |it| missing_token(it).is_some());
    let token = missing_token(&status).unwrap();
    assert!(!token.with_file_name(".out.lockstep").exists());
    fs::create_dir_all(token.parent().unwrap()).unwrap();
    fs::write(token, "").unwrap();
}

#[test]
fn a_staged_part_that_is_cut_short_or_deleted_with_its_folder_is_written_again() {
    in_each_case(on_each_storage([true, false]), |rig, is_cut| {
        rig.start("", 2);
        let job = rig.submit("--workers 2");
        job.until_state(JobState::Running);
        // The commit needs the marker, which the coordinator stages.
        rig.coordinator_tap.hold_writes(STAGING);
        rig.release_brake();
        let parts = eventually(|| {
            let mut paths = rig.paths_in(COMPANIONS);
            paths.retain(|path| path.contains("/part-"));
            (paths.len() == 2).then_some(paths).ok_or("the parts are not staged".to_owned())
        });
        let first = format!("{COMPANIONS}/{}", parts.iter().find(|it| it.contains("part-00000")).unwrap());
        match is_cut {
            true => rig.volume.put(&first, rig.volume.get(&first).unwrap().slice(..20)).unwrap(),
            // A write that is under way may add a name during the deletion.
            false => eventually(|| {
                rig.volume.delete_folder(first.rsplitn(3, '/').last().unwrap()).map_err(|it| it.to_string())
            }),
        }
        rig.coordinator_tap.heal();
        rig.finish(&job);
    });
}

#[test]
fn a_staged_part_that_is_altered_but_keeps_its_size_is_written_again() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        let job = rig.submit("--workers 2");
        job.until_state(JobState::Running);
        rig.coordinator_tap.hold_writes(STAGING);
        rig.release_brake();
        let first = eventually(|| {
            let found = rig.paths_in(COMPANIONS).into_iter().find(|path| path.contains("/part-00000"));
            found.map(|path| format!("{COMPANIONS}/{path}")).ok_or("the part is not staged".to_owned())
        });
        let size = rig.volume.head(&first).unwrap().bytes as usize;
        rig.volume.put(&first, vec![0; size].into()).unwrap();
        rig.coordinator_tap.heal();
        rig.finish(&job);
    });
}

#[test]
fn a_part_that_is_replaced_in_a_bucket_before_its_writer_has_looked_at_it_is_written_again() {
    in_each([BUCKET], |rig| {
        rig.start("", 1);
        rig.worker_tap.hold_reads("/part-00000");
        let job = rig.submit("");
        rig.release_brake();
        rig.worker_tap.await_struck("/part-00000");
        let first = rig.paths_in(COMPANIONS).into_iter().find(|path| path.contains("/part-00000")).unwrap();
        let first = format!("{COMPANIONS}/{first}");
        rig.volume.put(&first, vec![0; rig.volume.head(&first).unwrap().bytes as usize].into()).unwrap();
        rig.worker_tap.heal();
        rig.finish(&job);
    });
}

#[test]
fn an_output_that_loses_a_part_after_the_commit_is_written_again_from_the_last_checkpoint() {
    in_each_case(on_each_storage(["part-00000", "last part", "all"]), |rig, victim| {
        rig.start("", 3);
        let question = rig.question("out");
        let job = rig.cluster.submit(&format!("{question} --workers 3"));
        rig.hold_publishing();
        let staged = rig.paths_in(COMPANIONS).into_iter().filter(|path| path.contains("/part-"));
        let staged = Vec::from_iter(staged.map(|path| format!("{COMPANIONS}/{path}")));
        let named = |name: &str| staged.iter().find(|path| path.contains(name)).unwrap();
        match victim {
            "part-00000" => {
                let size = rig.volume.head(named(victim)).unwrap().bytes as usize;
                rig.volume.put(named(victim), vec![0; size].into()).unwrap();
            }
            "last part" => {
                rig.volume.delete(staged.iter().max_by_key(|it| it.rsplit('/').next()).unwrap()).unwrap()
            }
            _ => rig.volume.delete_folder(COMPANIONS).unwrap(),
        }
        // The next attempt divides the vertices differently.
        rig.kill_worker("w1");
        rig.coordinator_tap.heal();
        let report = rig.cluster.await_done(&job);
        assert!(report.attempt.0 > 1 && report.supersteps_redone == 0, "{report:?}");
        rig.cluster.site.lockstep(&format!("verify {question}")).succeeded();
        assert_eq!(rig.volume.list_uploads("results").unwrap(), []);
    });
}

#[test]
fn a_job_that_has_lost_its_staging_removes_the_part_that_it_has_published_but_no_equal_one() {
    in_each_case(on_each_storage([true, false]), |rig, is_replaced| {
        rig.start("", 2);
        rig.coordinator_tap.hold_writes("results/out/part-00016");
        let question = rig.question("out");
        let job = rig.cluster.submit(&format!("{question} --workers 2 --repeatable"));
        rig.release_brake();
        rig.coordinator_tap.await_struck("results/out/part-00016");
        let first = format!("results/out/{}", rig.paths_in("results/out")[0]);
        if is_replaced {
            rig.volume.put(&first, rig.volume.get(&first).unwrap()).unwrap();
        }
        rig.volume.delete_folder(COMPANIONS).unwrap();
        rig.coordinator_tap.heal();
        if is_replaced {
            let wait = rig.cluster.lockstep(&format!("wait {job}"));
            wait.exited_with(1, &["was written by another job or program"]);
            assert_eq!(rig.paths_in("results/out").len(), 1);
        } else {
            assert!(rig.cluster.await_done(&job).attempt.0 > 1);
            rig.cluster.site.lockstep(&format!("verify {question}")).succeeded();
        }
    });
}

#[test]
fn a_job_that_has_lost_its_staging_neither_marks_nor_removes_another_file_of_its_parts_size_and_time() {
    in_each_case(["part-00016", "_SUCCESS"].map(|held| (FOLDER, held)), |rig, held| {
        rig.start("", 2);
        rig.coordinator_tap.hold_writes(&format!("results/out/{held}"));
        let job = rig.cluster.submit(&format!("{} --workers 2 --repeatable", rig.question("out")));
        rig.release_brake();
        rig.coordinator_tap.await_struck(&format!("results/out/{held}"));
        let published = rig.paths_in("results/out");
        let first = format!("results/out/{}", published[0]);
        let file = format!("{}/{first}", rig.volume.url());
        let own = fs::metadata(&file).unwrap();
        rig.volume.put(&first, vec![0; own.len() as usize].into()).unwrap();
        fs::File::open(file).unwrap().set_modified(own.modified().unwrap()).unwrap();
        rig.volume.delete_folder(COMPANIONS).unwrap();
        rig.coordinator_tap.heal();
        let wait = rig.cluster.lockstep(&format!("wait {job}"));
        wait.exited_with(1, &["was written by another job or program"]);
        // The job's own parts stay only if their marker has been tried.
        let kept = if held == "_SUCCESS" { published.len() } else { 1 };
        assert_eq!(rig.paths_in("results/out"), published[..kept]);
    });
}

#[test]
fn a_job_that_is_put_back_to_its_commit_marks_its_parts_again_and_needs_no_worker() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        let question = rig.question("out");
        let job = rig.cluster.submit(&format!("{question} --workers 2"));
        rig.hold_publishing();
        let log = rig.paths_in("store/log");
        rig.coordinator_tap.heal();
        rig.cluster.await_done(&job);
        rig.kill_everything();
        rig.volume.delete_folder("store/coordinators").unwrap();
        for entry in rig.paths_in("store/log").into_iter().filter(|entry| !log.contains(entry)) {
            rig.volume.delete(&format!("store/log/{entry}")).unwrap();
            rig.volume.delete(&format!("store/log-copy/{entry}")).unwrap();
        }
        rig.volume.delete("results/out/_SUCCESS").unwrap();
        rig.start("", 0);
        if rig.volume.is_local() {
            make_missing_token(&rig.cluster, &job);
        }
        rig.cluster.await_done(&job);
        rig.cluster.site.lockstep(&format!("verify {question}")).succeeded();
    });
}

#[test]
fn a_published_part_that_another_program_replaces_with_one_of_its_size_gets_no_marker() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        rig.coordinator_tap.hold_writes("results/out/part-00016");
        let job = rig.cluster.submit(&format!("{} --workers 2 --repeatable", rig.question("out")));
        rig.release_brake();
        rig.coordinator_tap.await_struck("results/out/part-00016");
        let first = format!("results/out/{}", rig.paths_in("results/out")[0]);
        rig.volume.put(&first, vec![0; rig.volume.head(&first).unwrap().bytes as usize].into()).unwrap();
        rig.coordinator_tap.heal();
        rig.cluster
            .lockstep(&format!("wait {job}"))
            .exited_with(1, &["was written by another job or program"]);
        assert!(!rig.paths_in("results/out").contains(&"_SUCCESS".into()));
    });
}

#[test]
fn no_command_succeeds_if_another_program_has_replaced_a_part_during_the_markers_copy() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        rig.coordinator_tap.hold_writes("results/out/_SUCCESS");
        let job = rig.cluster.submit(&format!("{} --workers 2 --repeatable", rig.question("out")));
        rig.release_brake();
        rig.coordinator_tap.await_struck("results/out/_SUCCESS");
        let parts = rig.paths_in("results/out");
        rig.volume.put(&format!("results/out/{}", parts[0]), "another's".into()).unwrap();
        rig.coordinator_tap.heal();
        rig.cluster.lockstep(&format!("wait {job}")).exited_with(1, &["written by another job or program"]);
        assert_eq!(rig.cluster.status(&job).state, JobState::Failed);
        assert_eq!(rig.paths_in("results/out"), parts);
    });
}

/// Returns a cluster without processes, on a copy of the rig's store.
fn adopt_a_copy(rig: &StorageRig) -> Cluster {
    for folder in ["log", "jobs"] {
        for path in rig.paths_in(&format!("store/{folder}")) {
            let content = rig.volume.get(&format!("store/{folder}/{path}")).unwrap();
            rig.volume.put(&format!("copy/{folder}/{path}"), content).unwrap();
        }
    }
    let drill = Cluster::new(&rig.cluster.site, &format!("{}/copy", rig.volume.url()));
    drill.lockstep("store adopt").succeeded();
    drill
}

#[test]
fn a_job_is_not_resumed_in_a_copy_while_the_original_cluster_runs_it() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        let job = rig.submit("--checkpoint-every 0");
        job.until_state(JobState::Running);
        let drill = adopt_a_copy(rig).with_processes(0, "");
        drill.lockstep(&format!("resume {}", job.id)).exited_with(1, &["is still running job"]);
        rig.finish(&job);
    });
}

/// Resumes a job in the copy while the original seems to be gone.
fn resume_unnoticed(rig: &StorageRig, copy: &Cluster, job: &str) {
    let claim = rig.paths_in(COMPANIONS).into_iter().find(|name| name.starts_with("claim-")).unwrap();
    let claim = format!("{COMPANIONS}/{claim}");
    let content = rig.volume.get(&claim).unwrap();
    rig.volume.put(&claim, String::from_utf8_lossy(&content).replace("/store", "/unmounted").into()).unwrap();
    copy.lockstep(&format!("resume {job}")).succeeded();
}

#[test]
fn a_job_and_its_resumed_copy_that_publish_at_once_are_both_done_with_the_parts_of_one() {
    in_each_case(on_each_storage(["part-00000", "part-00016", "_SUCCESS"]), |rig, copy_is_held_at| {
        let [live_file, copys_file] = ["part-00000", copy_is_held_at].map(|name| format!("{OUTPUT}{name}"));
        rig.start("", 2);
        let job = rig.submit("--checkpoint-every 0 --workers 3 --min-workers 2");
        job.until_state(JobState::Running);
        let (mut copy, copys_tap) = (adopt_a_copy(rig), Tap::new(rig.storage));
        rig.coordinator_tap.hold_writes(&live_file);
        rig.release_brake();
        rig.coordinator_tap.await_struck(&live_file);
        // The copy has one more worker, so none of its parts has the same rows as one of the live job's.
        copys_tap.hold_writes(&copys_file);
        copy.add_coordinator_in("c0", "", &copys_tap.env());
        (0..3).for_each(|number| copy.add_worker(&format!("x{number}"), "--threads 1"));
        copy.await_workers(3);
        resume_unnoticed(rig, &copy, &job.id);
        copys_tap.await_struck(&copys_file);
        [&rig.coordinator_tap, &copys_tap].into_iter().for_each(Tap::heal);

        [&rig.cluster, &copy].into_iter().for_each(|cluster| _ = cluster.await_done(&job.id));
        rig.cluster.site.lockstep(&format!("verify {}", rig.question("out"))).succeeded();
        job.output.assert_sound_but_for(0);
    });
}

#[test]
fn a_running_job_is_done_although_a_cluster_on_a_copy_of_the_store_finishes_its_output_first() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        let job = rig.submit("--checkpoint-every 0");
        job.until_state(JobState::Running);
        rig.set_brake(Duration::from_secs(1));
        let drill = adopt_a_copy(rig).with_processes(2, "");
        resume_unnoticed(rig, &drill, &job.id);
        drill.await_done(&job.id);
        let written = rig.volume.list("results/out").unwrap();
        rig.release_brake();
        rig.cluster.await_done(&job.id);
        assert_eq!(rig.volume.list("results/out").unwrap(), written);
    });
}

#[test]
fn a_job_is_done_with_its_counts_although_the_store_is_put_back_to_a_time_before_its_end() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        let job = rig.submit("");
        job.until_state(JobState::Running);
        let log = rig.paths_in("store/log");
        let report = rig.finish(&job);
        rig.kill_everything();
        rig.volume.delete_folder("store/coordinators").unwrap();
        for entry in rig.paths_in("store/log").into_iter().filter(|entry| !log.contains(entry)) {
            rig.volume.delete(&format!("store/log/{entry}")).unwrap();
            rig.volume.delete(&format!("store/log-copy/{entry}")).unwrap();
        }
        rig.start("", 0);
        let again = rig.cluster.await_done(&job.id);
        assert_eq!(
            (again.vertices, again.edges, again.superstep),
            (report.vertices, report.edges, report.superstep)
        );
    });
}

#[test]
fn a_job_whose_folder_above_the_output_is_deleted_makes_nothing_and_says_how_to_go_on() {
    in_each([FOLDER], |rig| {
        rig.start("", 2);
        let job = rig.submit("");
        job.until_state(JobState::Running);
        rig.volume.delete_folder("results").unwrap();
        rig.release_brake();
        make_missing_token(&rig.cluster, &job.id);
        rig.finish(&job);
    });
}

#[test]
fn an_input_whose_first_looks_fail_in_every_process_is_listed_in_the_end() {
    in_each([FOLDER], |rig| {
        rig.start("", 1);
        rig.coordinator_tap.make_stale_at_first(INPUT);
        let job = rig.submit("");
        rig.coordinator_tap.await_struck(INPUT);
        rig.finish(&job);
    });
}

#[test]
fn a_job_whose_claim_and_staging_are_gone_claims_its_output_again() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        let job = rig.submit("");
        job.until_state(JobState::Running);
        rig.volume.delete_folder(COMPANIONS).unwrap();
        rig.finish(&job);
    });
}

#[test]
fn an_output_is_not_claimed_again_in_the_empty_folder_that_a_mount_has_left() {
    in_each([FOLDER], |rig| {
        rig.start("", 2);
        let job = rig.submit("");
        job.until_state(JobState::Running);
        let [results, away] = ["volume/results", "away"].map(|it| rig.cluster.site.path(it));
        fs::rename(&results, &away).unwrap();
        fs::create_dir(&results).unwrap();
        rig.release_brake();
        job.until_reason(JobState::Paused, "mount its disk again");
        // The coordinator looks every two seconds.
        std::thread::sleep(Duration::from_secs(3));
        fs::rename(&away, &results).expect("nothing has been written to the mount point");
        rig.finish(&job);
    });
}

#[test]
fn a_claim_that_never_returns_holds_up_no_later_job() {
    in_each([FOLDER], |rig| {
        rig.start("", 1);
        rig.release_brake();
        rig.coordinator_tap.hold_writes(".stuck.lockstep");
        let stuck = rig.cluster.submit(&rig.question("stuck"));
        rig.cluster.await_done(&rig.cluster.submit(&rig.question("out")));
        rig.coordinator_tap.heal();
        rig.cluster.await_done(&stuck);
    });
}

#[test]
fn a_file_of_a_prepared_graph_that_is_cut_short_or_altered_is_written_again() {
    in_each_case([(FOLDER, true), (FOLDER, false), (BUCKET, false)], |rig, is_cut| {
        rig.start("", 1);
        rig.worker_tap.hold_reads(INPUT);
        let url = rig.volume.url();
        let prepare = rig.cluster.spawn(&format!("prepare --input {url}/{INPUT} --output {url}/results/out"));
        rig.worker_tap.await_struck(INPUT);
        rig.coordinator_tap.hold_writes(STAGING);
        rig.worker_tap.heal();
        let manifest = eventually(|| {
            let found = rig.paths_in(COMPANIONS).into_iter().find(|path| path.ends_with("manifest.prepared"));
            found.ok_or("the graph is not staged".to_owned())
        });
        let manifest = format!("{COMPANIONS}/{manifest}");
        let size = if is_cut { 5 } else { rig.volume.head(&manifest).unwrap().bytes as usize };
        rig.volume.put(&manifest, vec![0; size].into()).unwrap();
        rig.coordinator_tap.heal();
        prepare.finish().succeeded();
        rig.cluster
            .await_done(&rig.cluster.submit(&format!("wcc --input {url}/results/out --output {url}/wcc")));
    });
}

#[test]
fn a_stale_mount_or_a_deleted_input_just_before_the_commit_fails_no_job() {
    in_each_case(
        ["results/out", "link.tsv", "elsewhere.tsv"].map(|victim| (FOLDER, victim)),
        |rig, victim| {
            let (url, site) = (rig.volume.url().to_owned(), &rig.cluster.site);
            rig.volume.put("elsewhere.tsv", "1\t2\n".into()).unwrap();
            symlink("../elsewhere.tsv", site.path("volume/input/link.tsv")).unwrap();
            rig.start("", 2);
            let job = rig
                .cluster
                .submit(&format!("{} --input {url}/input --output {url}/results/out", rig.program));
            rig.cluster.await_status(&job, |status| status.superstep > 0);
            let is_deleted = victim == "elsewhere.tsv";
            match is_deleted {
                true => rig.volume.delete(victim).unwrap(),
                false => rig.coordinator_tap.make_stale(victim),
            }
            rig.release_brake();
            if !is_deleted {
                rig.coordinator_tap.await_struck(victim);
                rig.coordinator_tap.heal();
            }
            rig.cluster.await_done(&job);
        },
    );
}

#[test]
fn a_job_that_has_its_answer_waits_while_its_leader_may_not_look_at_the_input() {
    let cases = ["members keep the right", "members regain it", "the leader regains it"];
    in_each_case(cases.map(|case| (FOLDER, case)), |rig, case| {
        rig.start("", 2);
        let job = rig.submit("");
        job.until_state(JobState::Running);
        rig.coordinator_tap.deny_looks(INPUT);
        // Members that may look vouch for the input, which ends the wait too soon for it to be seen.
        if case != "members keep the right" {
            rig.worker_tap.deny_looks(INPUT);
            rig.release_brake();
            job.until_reason(JobState::Paused, "Permission denied");
            rig.worker_tap.await_struck(INPUT);
            assert!(job.output.now().is_empty());
            if case == "members regain it" { &rig.worker_tap } else { &rig.coordinator_tap }.heal();
        }
        rig.finish(&job);
        rig.coordinator_tap.await_struck(INPUT);
    });
}

#[test]
fn a_run_that_is_interrupted_after_its_commit_finishes_the_job() {
    in_each([FOLDER], |rig| {
        let site = &rig.cluster.site;
        let mut command =
            site.command(&format!("run {} --workers 2 --report report.json", rig.question("out")));
        rig.coordinator_tap.attach(&mut command);
        rig.coordinator_tap.hold_writes(OUTPUT);
        let mut run = Process::spawn(command);
        rig.coordinator_tap.await_struck(OUTPUT);
        signal(run.pid(), Signal::TERM);
        run.await_log("the job is finishing");
        // That is longer than `run` waits for a cancellation.
        let deadline = Instant::now() + Duration::from_secs(11);
        eventually(|| (Instant::now() > deadline || run.has_exited()).then_some(()).ok_or(String::new()));
        rig.coordinator_tap.heal();
        run.finish().succeeded();
        assert_eq!(site.report("report.json").state, JobState::Done);
    });
}

#[test]
fn a_run_keeps_its_claim_when_its_coordinator_is_replaced() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n2\t1\n");
    let _run = site.spawn(&format!("run {ENDLESS} --input edges.tsv --output out --workers 1"));
    eventually(|| site.processes_running("execute").pop().ok_or("the job has not started".to_owned()));
    let first = site.processes_running("coordinator")[0].pid;
    signal(first, Signal::KILL);
    eventually(|| {
        let next = site.processes_running("coordinator").into_iter().find(|it| it.pid != first);
        next.ok_or("the coordinator is not replaced".to_owned())
    });
    site.lockstep("run wcc --input edges.tsv --output out --workers 1").exited_with(1, &["is in use"]);
}

#[test]
fn pipes_that_a_stranger_has_left_above_an_output_hold_up_no_job() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    fs::create_dir_all(site.path("shared/.home.lockstep")).unwrap();
    for name in ["shared/_SUCCESS", "shared/.home.lockstep/claim-0000000000000001"] {
        mkfifoat(CWD, site.path(name), Mode::RWXU).unwrap();
    }
    site.lockstep("run wcc --input edges.tsv --output shared/home/out --workers 1").succeeded();
}

#[test]
fn folders_that_a_stranger_has_made_for_an_output_in_a_public_place_are_refused() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    for planted in [".out.lockstep", "out"] {
        let path = site.path("public").join(planted);
        fs::create_dir_all(&path).unwrap();
        fs::set_permissions(site.path("public"), Permissions::from_mode(0o1777)).unwrap();
        // Only root can give a folder away. Any other user can still plant a link.
        let mut phrase = "belongs to another user";
        if chown(&path, Some(61_002), None).is_err() {
            fs::remove_dir(&path).unwrap();
            fs::remove_file(site.path("public/.out.lockstep")).ok();
            symlink("..", site.path("public/.out.lockstep")).unwrap();
            phrase = "is a link";
        }
        site.lockstep("run wcc --input edges.tsv --output public/out --workers 1").exited_with(1, &[phrase]);
        fs::remove_dir_all(site.path("public")).unwrap();
    }
}

#[test]
fn folders_that_a_member_of_the_group_has_made_for_an_output_in_a_public_place_are_used() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    let is_root = rustix::process::geteuid().is_root();
    for path in ["public/.out.lockstep", "public/out"].map(|it| site.path(it)) {
        fs::create_dir_all(&path).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o770)).unwrap();
        // Only root can give a folder away.
        chown(&path, is_root.then_some(61_002), None).unwrap();
    }
    fs::set_permissions(site.path("public"), Permissions::from_mode(0o1777)).unwrap();
    let run = |umask: &str| {
        let mut command = site.program("sh");
        let line =
            format!("umask {umask}; exec \"$0\" run wcc --input edges.tsv --output public/out --workers 1");
        command.args(["-c", &line]).arg(env!("CARGO_BIN_EXE_lockstep"));
        Process::spawn(command).finish()
    };
    if is_root {
        run("022").exited_with(1, &["belongs to another user"]);
    }
    run("007").succeeded();
}

#[test]
fn an_output_whose_name_the_bucket_changes_or_hides_is_refused_before_the_job_starts() {
    in_each([BUCKET], |rig| {
        rig.start("", 1);
        for name in ["a\\b", ".uploads", "a.versions"] {
            let job = rig.cluster.submit(&rig.question(name));
            let status = rig.cluster.await_status(&job, |status| status.state.has_ended());
            assert_eq!((status.state, status.superstep), (JobState::Failed, 0), "{name}");
            assert!(status.reason.unwrap().contains("cannot be published"), "{name}");
            assert_eq!(rig.volume.list("results/.a").unwrap(), [], "{name}");
        }
    });
}
