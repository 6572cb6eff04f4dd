//! The coordinator is killed, frozen or cut off, and another takes over from the store alone.
//! In each test, one `lockstep wait` rides through it all.

use lockstep_protocol::{Attempt, JobState};

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{
    CHECKSUM, CHECKSUM_UNCOMBINED, CLIENT, NetworkRig, OFTEN, PAGERANK, Target,
};
use crate::support::{Signal, eventually, side_by_side};

#[derive(Clone, Copy, Debug)]
enum Loss {
    Killed,
    Frozen,
    /// From workers and clients, and from the store if that is a bucket.
    CutOff,
}

#[test]
fn a_standby_takes_over_a_running_job() {
    let cases = [
        (Folder, Loss::Killed, CHECKSUM),
        (Bucket, Loss::Killed, PAGERANK),
        (Folder, Loss::Frozen, CHECKSUM_UNCOMBINED),
        (Folder, Loss::CutOff, PAGERANK),
        (Bucket, Loss::CutOff, CHECKSUM),
    ];
    side_by_side(cases, |(storage, loss, program)| {
        let mut rig = NetworkRig::start(storage, 2);
        rig.add_standby();
        let mut job = rig.submit("job", program, [2, 2], OFTEN);
        job.advance_past_checkpoint(10);
        match loss {
            Loss::Killed => rig.kill("c0", Target::Parent),
            Loss::Frozen => assert!(rig.signal("c0", Target::Parent, Signal::STOP)),
            Loss::CutOff => rig.cut_off("c0"),
        }
        rig.await_log("c1", "leading in term 2");
        // A zombie wakes while the job still runs, and believes that it leads.
        rig.signal("c0", Target::Parent, Signal::CONT);
        job.finish_with_the_same_bits();
    });
}

#[test]
fn a_restarted_coordinator_carries_on_while_loading_running_and_recovering() {
    side_by_side([Folder, Bucket], |storage| {
        let mut rig = NetworkRig::start(storage, 3);
        let mut job = rig.submit("job", CHECKSUM, [2, 3], OFTEN);
        let restart = |rig: &mut NetworkRig| {
            rig.kill("c0", Target::Parent);
            rig.launch("c0");
            rig.await_log("c0", "leading in term");
        };
        job.until(|status| status.state == JobState::Loading);
        restart(&mut rig);
        job.advance_past_checkpoint(10);
        restart(&mut rig);
        let before = job.advance_past_checkpoint(60);
        assert_eq!(before.attempt, Attempt(1), "the workers had no reason to roll back");
        rig.kill("w0", Target::Both);
        job.until(|status| status.attempt > before.attempt && status.state == JobState::Recovering);
        restart(&mut rig);
        assert_eq!(job.finish().workers.len(), 2);
    });
}

#[test]
fn a_worker_that_dies_while_no_coordinator_lives_is_missed_by_the_next() {
    let mut rig = NetworkRig::start(Folder, 3);
    let mut job = rig.submit("job", CHECKSUM, [2, 3], OFTEN);
    job.advance_past_checkpoint(10);
    rig.kill("c0", Target::Parent);
    rig.kill("w2", Target::Both);
    rig.launch("c1");
    assert_eq!(job.finish().workers.len(), 2);
}

#[test]
fn a_commit_that_one_coordinator_began_is_finished_by_the_next() {
    side_by_side(["/out/part-", "/out/_SUCCESS"], |held| {
        let mut rig = NetworkRig::start(Bucket, 2);
        rig.hold_writes("c0", held);
        let mut job = rig.submit("job", CHECKSUM, [2, 2], "");
        rig.network().set_gate_open(true);
        rig.await_write("c0", held);
        // The commit needs no worker.
        rig.names().iter().for_each(|name| rig.kill(name, Target::Both));
        assert!(!job.output.now().contains_key("_SUCCESS"));
        rig.launch("c1");
        assert_eq!(job.finish().attempt, Attempt(1));
    });
}

#[test]
fn a_submit_whose_reply_dies_with_the_coordinator_makes_one_job() {
    side_by_side([Folder, Bucket], |storage| {
        let mut rig = NetworkRig::start(storage, 2);
        rig.add_standby();
        rig.network().block("c0", CLIENT);
        let question =
            format!("checksum --input {} --output {}", rig.place.url("edges"), rig.place.url("out"));
        let submit = rig.place.spawn(&format!("submit {question} --workers 2"));
        eventually(|| rig.executor("w0").ok_or("the job has not begun".into()));
        rig.kill("c0", Target::Parent);

        let id = submit.finish().succeeded().stdout;
        rig.network().set_gate_open(true);
        rig.place.spawn(&format!("wait {id}")).finish().succeeded();
        rig.place.site.lockstep(&format!("verify {question}")).succeeded();
        let jobs = rig.place.await_cluster(|_| true).jobs;
        assert_eq!(jobs.iter().map(|status| &*status.job.0).collect::<Vec<_>>(), [id.trim_end()]);
    });
}
