//! Mounts that vanish, or that only some machines have.

use std::fs;
use std::os::unix::fs::symlink;

use lockstep_protocol::{ClusterStatus, JobState, JobStatus};

use crate::support::storage_rig::{STAGING, Tap};
use crate::support::{Cluster, ENDLESS, Process, Site, Storage, graphs};

/// A link plays the mount: the folder `mount` shows this one.
fn mount(site: &Site, folder: &str) {
    fs::create_dir_all(site.path(folder)).unwrap();
    symlink(folder, site.path("next")).unwrap();
    fs::rename(site.path("next"), site.path("mount")).unwrap();
}

#[test]
fn a_leader_whose_mount_has_vanished_confirms_nothing_until_it_is_back() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    mount(&site, "store");
    let _leader = site.spawn("coordinator --store mount");
    let cluster = Cluster::new(&site, "store");
    cluster.submit("wcc --input edges.tsv --output out --job-id unwanted");

    mount(&site, "bare");
    let cancel = cluster.spawn("cancel unwanted");
    cancel.await_log("check that it is mounted");
    assert_eq!(site.names_in("bare"), [""; 0]);
    mount(&site, "store");
    cancel.finish().succeeded();
    assert_eq!(cluster.status("unwanted").state, JobState::Cancelled);
}

#[test]
fn a_worker_whose_mount_has_vanished_saves_nothing_there_and_is_left_out() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(100).tsv());
    mount(&site, "store");
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 2s");
    cluster.add_worker("sound", "--threads 1");
    let _worker = site.spawn("worker --store mount --name unmounted --threads 1");
    cluster.await_workers(2);
    let options = "--workers 2 --min-workers 1 --checkpoint-every 20 --repeatable";
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out {options}"));
    cluster.await_status(&job, |status| status.checkpoint_superstep.is_some());

    mount(&site, "bare");
    cluster.await_status(&job, |status| {
        assert!(site.store("bare").list("").unwrap().is_empty());
        status.state == JobState::Running && status.workers.iter().map(|worker| &worker.name).eq(["sound"])
    });
}

/// Runs a script in a mount namespace of its own, where `$0` is the command and `/etc/fstab` has only `line`.
fn with_fstab(site: &Site, line: &str, script: &str) -> Process {
    let script = format!("mount -t tmpfs tmpfs /etc && echo /dev/none $PWD/{line} > /etc/fstab && {script}");
    let mut unshare = site.program("unshare");
    unshare.args(["--map-root-user", "--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_lockstep")]);
    Process::spawn(unshare)
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_run_keeps_its_temporary_store_in_a_mount_point_whose_disk_is_missing() {
    let script = "mkdir disk && TMPDIR=$PWD/disk exec $0 run wcc --input generated:web?scale=8 --output out --workers 1";
    with_fstab(&Site::new(), "disk auto nofail", script).finish().succeeded();
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn every_command_refuses_a_path_whose_listed_disk_is_missing_unless_it_is_told_to_ignore_that() {
    let site = Site::new();
    site.write("in/edges.tsv", "1\t2\n");
    site.write("in/disk/old.tsv", "2\t3\n");
    let cluster = Cluster::start(&site, 1);
    let lockstep =
        |words: &str| with_fstab(&site, "in/disk auto nofail", &format!("exec $0 {words}")).finish();
    let phrases = ["line 1 of /etc/fstab", "in/disk, and nothing is mounted there", "--ignore-fstab"];
    let places = [
        "--input in --output out",
        "--input in/disk/old.tsv --output out",
        "--input in/edges.tsv --output in/disk/out",
    ];
    for command in ["run wcc --workers 1", "submit wcc --store store", "prepare --store store"] {
        for places in places {
            lockstep(&format!("{command} {places}")).exited_with(1, &phrases);
        }
    }
    // The Python package runs these on a lasting cluster. Their standard input must stay open.
    for command in ["submit wcc", "prepare"] {
        let script = format!(
            "mkfifo /etc/input && LOCKSTEP_DRIVEN=1 exec $0 {command} --store store {} <>/etc/input",
            places[2]
        );
        with_fstab(&site, "in/disk auto nofail", &script).finish().exited_with(1, &phrases);
    }
    assert!(cluster.lockstep("status --json").json::<ClusterStatus>().jobs.is_empty());
    let run = "run wcc --workers 1 --input in/edges.tsv --output out";
    for command in [run, "cluster --workers 1"] {
        lockstep(&format!("{command} --store in/disk/store")).exited_with(1, &phrases);
    }
    assert!(lockstep("doctor --store in/disk/store").exited_with(1, &[]).stdout.contains("/etc/fstab"));
    with_fstab(&site, "in/disk auto", "exec $0 coordinator --store in/disk/store").await_log(phrases[1]);
    lockstep("generate web --scale 8 --output in/disk/made").exited_with(1, &phrases);
    lockstep("generate --base in/edges.tsv --scale 8 --output made --vertices-output in/disk/made")
        .exited_with(1, &phrases);
    assert_eq!(site.names_in("in/disk"), ["old.tsv"]);

    lockstep("generate web --scale 8 --output in/disk/made --ignore-fstab").succeeded();
    lockstep(&format!("{run} --store in/disk/store --ignore-fstab")).succeeded();
    lockstep("prepare --store store --input in/disk/old.tsv --output in/disk/out --ignore-fstab").succeeded();
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_job_runs_in_the_folder_that_cloud_init_lists_for_a_disk_that_the_machine_lacks() {
    let site = Site::new();
    site.write("mnt/edges.tsv", "1\t2\n");
    let script = "exec $0 run wcc --input mnt/edges.tsv --output mnt/out --store mnt/store --workers 1";
    with_fstab(&site, "mnt auto defaults,nofail,comment=cloudconfig 0 2", script).finish().succeeded();
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn an_input_with_an_empty_disk_is_listed_although_other_mounts_keep_changing() {
    let site = Site::new();
    (0..3000).for_each(|it| site.write(&format!("in/first/{it}.tsv"), "1\t2\n"));
    let script = "mkdir in/empty other && mount -t tmpfs tmpfs in/empty && \
                  { while kill -0 $$ && mount -t tmpfs tmpfs other; do umount other; done >/dev/null 2>&1 & } && \
                  exec $0 run wcc --input in --output out --workers 1";
    with_fstab(&site, "in/empty tmpfs defaults", script).finish().succeeded();
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_job_writes_nothing_if_only_its_submitter_has_the_outputs_disk_and_is_refused_if_that_may_not_write_there()
 {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    fs::create_dir(site.path("disk")).unwrap();
    let cluster = Cluster::start(&site, 1);
    let submit = |mode: &str| {
        let script = format!(
            "mount -t tmpfs -o {mode} tmpfs disk && exec $0 submit wcc --store store --input edges.tsv --output disk/out --job-id {mode}"
        );
        let mut unshare = site.program("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_lockstep")]);
        Process::spawn(unshare).finish()
    };
    submit("rw").succeeded();
    cluster.await_status("rw", |it| it.reason.as_ref().is_some_and(|it| it.contains("was submitted with")));
    cluster.lockstep("cancel rw").succeeded();
    assert_eq!(site.names_in("disk"), [""; 0]);

    submit("ro").exited_with(1, &["must be able to write to"]);
    cluster.lockstep("status ro").exited_with(1, &[]);
    assert_eq!(site.names_in("disk"), [""; 0]);
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn an_output_that_is_a_mount_point_only_for_its_submitter_is_refused() {
    let site = Site::new();
    let _cluster = Cluster::start(&site, 0);
    let script = "mkdir out && mount -t tmpfs tmpfs out && \
                  exec $0 submit wcc --store store --input generated:web?scale=8 --output out";
    with_fstab(&site, "other auto noauto", script).finish().exited_with(1, &["is a mount point"]);
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_running_cluster_waits_for_a_listed_disk_that_uncovers_a_copy_of_its_store_or_of_an_outputs_token() {
    for (store, output) in [("point/store", "out"), ("store", "point/out")] {
        let script = format!(
            r#"set -e; mkdir point disk; mount --bind disk point
            start() {{ setpriv --pdeathsig KILL $0 "$@" --store {store} >>log 2>&1 & }}
            start coordinator; until grep -qs "leading in term" log; do sleep 0.05; done
            $0 submit wcc --input generated:web?scale=8 --output {output} --job-id job --store {store}
            mkdir under; mount --bind . under; until cp -a disk/. under/point; do :; done; cp -a under/point before
            umount -l point; start worker --threads 1
            until grep -q "line 1 of /etc/fstab" log; do sleep 0.05; done
            mount --bind disk point; $0 wait job --store {store}; diff -r before under/point
            $0 verify wcc --input generated:web?scale=8 --output {output}"#
        );
        with_fstab(&Site::new(), "point none bind", &script).finish().succeeded();
    }
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_job_that_is_told_to_ignore_a_stale_line_runs_on_a_cluster_that_is_not() {
    let script = r#"set -e; mkdir point
        setpriv --pdeathsig KILL $0 cluster --store store --workers 1 --threads 1 >log 2>&1 &
        $0 submit wcc --input generated:web?scale=8 --output point/out --job-id job --store store --ignore-fstab
        $0 wait job --store store; kill $! && wait"#;
    with_fstab(&Site::new(), "point auto nofail", script).finish().succeeded();
}

#[test]
fn a_job_whose_disk_goes_while_it_is_queued_never_answers_for_the_old_copy_and_outlasts_an_empty_point() {
    for uncovered in ["old", "bare"] {
        let site = Site::new();
        site.write("old/edges.tsv", "1\t2\n");
        site.write("disk/edges.tsv", "1\t2\n2\t3\n7\t8\n");
        mount(&site, "disk");
        let mut cluster = Cluster::new(&site, "store");
        let first_leader = cluster.spawn("coordinator");
        let job = cluster.submit("wcc --input mount/edges.tsv --output out --workers 1");
        drop(first_leader);
        mount(&site, uncovered);
        cluster.add_coordinator("");
        cluster.add_worker("only", "--threads 1");
        if uncovered == "old" {
            cluster.lockstep(&format!("wait {job}")).exited_with(1, &["has changed since the job listed it"]);
        } else {
            cluster.await_status(&job, |status| status.state == JobState::Paused);
            mount(&site, "disk");
            assert_eq!(cluster.await_done(&job).vertices, 5);
        }
    }
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn an_input_on_a_disk_is_the_submitters_whatever_the_cluster_has_at_its_path() {
    let site = Site::new();
    site.write("disk/edges.tsv", "1\t2\n");
    let cluster = Cluster::start(&site, 1);
    let submit_after = |setup: &str, job: &str| {
        let script = format!(
            "mount -t tmpfs tmpfs disk && {setup} && \
             exec $0 submit wcc --store store --input disk/edges.tsv --vertices disk/ids --output {job} --job-id {job}"
        );
        with_fstab(&site, "other auto noauto", &script).finish()
    };
    site.write("disk/ids", "1\n");
    let own_files = "echo 3 4 > disk/edges.tsv && echo 3 > disk/ids";
    submit_after(own_files, "own-disk").succeeded();
    cluster.lockstep("wait own-disk").exited_with(1, &["has changed since the job listed it"]);
    for (setup, job) in [("true", "no-files"), ("echo 3 4 > disk/edges.tsv", "one-table")] {
        submit_after(setup, job).succeeded();
        cluster.lockstep(&format!("wait {job}")).exited_with(1, &["only files that its submitter sees"]);
    }

    submit_after("umount disk", "shared").succeeded();
    cluster.await_done("shared");
    submit_after(own_files, "shared").exited_with(1, &["its input has changed"]);
    submit_after("true", "shared").succeeded();
    site.write("disk/edges.tsv", "1\t23\n");
    submit_after("true", "shared").exited_with(1, &["its input has changed"]);
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn jobs_write_whole_outputs_and_nothing_else_while_their_disk_is_remounted_all_the_time() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(100).tsv());
    // The bare point has the outputs' parent too, as an earlier accident would leave it.
    let script = r#"
        mkdir -p disk/results point/results && mount --bind disk point
        setpriv --pdeathsig KILL $0 cluster --store store --workers 2 --threads 1 &
        cluster=$!
        for job in 1 2 3 4; do
            $0 submit wcc --store store --input edges.tsv --output point/results/$job --job-id $job
            rm -f calm
            until [ -e calm ]; do umount -l point; sleep 0.003; mount --bind disk point; sleep 0.02; done &
            until [ -e disk/results/$job/_SUCCESS ]; do $0 status $job --store store | grep -qvz failed; sleep 0.05; done
            touch calm && wait $!
            $0 wait $job --store store
        done
        kill $cluster && wait
    "#;
    let mut unshare = site.program("unshare");
    unshare.args(["--map-root-user", "--mount", "sh", "-ec", script, env!("CARGO_BIN_EXE_lockstep")]);
    Process::spawn(unshare).finish_in_steps().succeeded();
    assert_eq!(site.names_in("point/results"), [""; 0]);
    for job in 1..=4 {
        site.lockstep(&format!("verify wcc --input edges.tsv --output disk/results/{job}")).succeeded();
    }
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_job_is_done_although_its_coordinator_alone_has_an_old_copy_of_the_input() {
    let site = Site::new();
    site.write("disk/edges.tsv", "1\t2\n2\t3\n");
    let script =
        "mount -t tmpfs tmpfs disk && echo 1 2 > disk/edges.tsv && exec $0 coordinator --store store";
    let _leader = with_fstab(&site, "other auto noauto", script);
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_worker("sound", "--threads 1");
    assert_eq!(cluster.check("wcc --input disk/edges.tsv", "--workers 1").vertices, 3);
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn an_old_input_under_a_listed_disk_that_is_away_fails_no_job_as_it_loads_or_as_it_ends() {
    let (site, brake) = (Site::new(), Tap::new(Storage::Folder));
    site.write("disk/edges.tsv", "1\t2\n2\t3\n");
    site.write("point/edges.tsv", "1\t2\n");
    brake.hold_writes(STAGING);
    let env = String::from_iter(brake.env().iter().map(|(name, value)| format!("{name}={value} ")));
    let script = format!(
        "mount --bind disk point || exit
        setpriv --pdeathsig KILL $0 coordinator --store store &
        $0 submit wcc --store store --input point/edges.tsv --output volume/out --job-id job --workers 1 && umount -l point
        {env} setpriv --pdeathsig KILL $0 worker --store store --threads 1 &
        for step in 1 2 3; do
            until [ -e step-$step ]; do sleep 0.05; done
            if [ $step = 2 ]; then umount -l point; else mount --bind disk point; fi && echo took step $step >&2
        done
        wait"
    );
    let (machine, cluster) = (with_fstab(&site, "point auto nofail", &script), Cluster::new(&site, "store"));
    let take_step = |step| {
        site.write(&format!("step-{step}"), "");
        machine.await_log(&format!("took step {step}"));
    };
    let await_outage = || {
        let blames_the_disk = |it: &JobStatus| it.reason.as_ref().is_some_and(|it| it.contains("/etc/fstab"));
        let status = cluster.await_status("job", |it| it.state.has_ended() || blames_the_disk(it));
        assert!(!status.state.has_ended(), "{status:?}");
    };
    machine.await_log("is submitted");
    await_outage();
    take_step(1);
    brake.await_struck(STAGING);
    cluster.await_status("job", |status| status.state == JobState::Writing && status.reason.is_none());
    take_step(2);
    brake.heal();
    await_outage();
    take_step(3);
    assert_eq!(cluster.await_done("job").vertices, 3);
}

#[test]
fn processes_that_start_while_their_store_is_behind_a_loop_of_links_wait_for_it() {
    let site = Site::new();
    symlink("mount", site.path("mount")).unwrap();
    let cluster = Cluster::new(&site, "mount/store");
    let processes = ["coordinator", "worker --threads 1"].map(|command| cluster.spawn(command));
    processes.iter().for_each(|process| process.await_log("waiting for the store"));
    mount(&site, "disk");
    cluster.check("wcc --input generated:web?scale=8", "--workers 1");
}

#[test]
fn a_coordinator_that_starts_while_its_stores_unlisted_disk_is_away_acknowledges_nothing() {
    let site = Site::new();
    let cluster = Cluster::new(&site, "mount/store");
    let submit = |job: &str| {
        cluster.lockstep(&format!("submit wcc --input generated:web?scale=8 --output {job} --job-id {job}"))
    };
    mount(&site, "disk");
    let first_leader = cluster.spawn("coordinator");
    submit("first").succeeded();
    drop(first_leader);
    mount(&site, "bare");
    let leader = cluster.spawn("coordinator");
    leader.await_log("was last served at");
    assert!(submit("second").stdout.is_empty(), "a job was acknowledged in the bare point");
    assert_eq!(site.names_in("bare"), [""; 0]);
    mount(&site, "disk");
    leader.await_log("leading in term 2");
    assert_eq!(cluster.status("first").state, JobState::Queued);
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn another_store_is_served_at_a_url_only_while_its_disk_is_there_or_once_its_note_is_deleted() {
    let script = r#"set -ex; export XDG_STATE_HOME=$PWD/state; mkdir disk point; ln -s point link
        run() { $0 run wcc --input generated:web?scale=8 --output $1 --workers 1 --store point/store; }
        refuses() { $0 doctor --store $1 | grep -q "was last served on a disk at $PWD/point,"; }
        mount --bind disk point; run first; rm -r point/store; run afresh; umount point
        refuses point/store; refuses link/store; test -z "$(ls -A point)"
        cp -a disk/store point; refuses point/store
        rm state/lockstep/stores$PWD/point/store.json; run moved; rm -r point/store; run last"#;
    with_fstab(&Site::new(), "other auto noauto", script).finish().succeeded();
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_job_whose_output_has_no_extended_attributes_is_still_done_after_a_restore() {
    let script = r#"set -e; mkdir results; mount -t ramfs ramfs results
        run() { $0 run wcc --input generated:chain?length=9 --output results/out --workers 1 --store store --job-id job; }
        run; rm -r store/coordinators store/log-copy; ls store/log | tail -n +3 | (cd store/log && xargs rm)
        setpriv --pdeathsig KILL $0 coordinator --store store >log 2>&1 &
        $0 wait job --store store --report report.json; grep -q '"vertices": *9' report.json"#;
    with_fstab(&Site::new(), "other auto noauto", script).finish().succeeded();
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_repeated_submission_renews_the_token_of_a_deleted_folder_but_not_in_an_unlisted_bare_point() {
    let script = r#"set -e; mkdir point disk; mount --bind disk point
        start() { setpriv --pdeathsig KILL $0 "$@" --store store >>log 2>&1 & }
        submit() { $0 submit wcc --input generated:web?scale=8 --output point/results/out --job-id job --store store; }
        start coordinator; submit; umount -l point; submit; test -z "$(ls -A point)"
        mv disk/results deleted; mount --bind disk point; submit
        start worker --threads 1; $0 wait job --store store; test "$(ls -A disk/results)" = out"#;
    with_fstab(&Site::new(), "other auto noauto", script).finish().succeeded();
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_receipt_beside_an_output_is_closed_to_other_users() {
    let script = r#"set -e; umask 022; mkdir results; mount -t ramfs ramfs results
        $0 run wcc --input generated:chain?length=9 --output results/out --workers 1
        test $(stat -c %a results/.out.lockstep-receipt) = 600"#;
    with_fstab(&Site::new(), "other auto noauto", script).finish().succeeded();
}
