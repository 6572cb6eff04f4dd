//! Whole machines are lost, with their disks, from a job that computes from disk.

use std::time::Duration;

use lockstep_protocol::{JobState, JobStatus};

use crate::support::storage_rig::{FOLDER, STAGING, StorageRig, in_each_case};
use crate::support::{Limits, Signal};

const MACHINES: usize = 8;
const QUESTION: &str = "pagerank --iterations 12 --input generated:web?scale=16&ids=random&copies=48";

/// Returns what is advised for so many workers, but with hardly more scratch space than admits the job.
fn with_least_scratch(rig: &StorageRig, workers: usize) -> Limits {
    let advice = Limits::TINY.advice_for(&rig.cluster.site, QUESTION, workers);
    let with = |mebibytes| Limits { scratch_mebibytes: Some(mebibytes), ..advice };
    let is_enough = |&mebibytes: &u64| {
        let cluster = with(mebibytes).start(&rig.cluster.site, &format!("store-{mebibytes}"), workers);
        let job = cluster.submit(&format!("{QUESTION} --output trial --workers {workers}"));
        cluster.await_status(&job, |status| status.state.has_ended()).state == JobState::Done
    };
    // Around 72 MiB a first plan fits only by luck, and from 84 MiB on the survivors have room. The steps avoid both.
    with((6..).map(|step| 8 * step + 4).find(is_enough).expect("the advice is enough"))
}

fn add_machine(rig: &mut StorageRig, number: usize, limits: Limits) {
    rig.add_worker(&format!("w{number}"), &format!("--machine m{number} --scratch disk{number} {limits}"));
}

#[test]
fn a_quarter_of_the_machines_is_spread_over_the_rest_or_waited_for_if_their_disks_are_too_small() {
    in_each_case([(FOLDER, true), (FOLDER, false)], |rig, survivors_have_room| {
        let limits = match survivors_have_room {
            true => Limits::TINY.advice_for(&rig.cluster.site, QUESTION, MACHINES - 2),
            false => with_least_scratch(rig, MACHINES),
        };
        rig.set_brake(Duration::from_millis(100));
        rig.worker_tap.hold_writes(STAGING);
        rig.start("", 0);
        (0..MACHINES).for_each(|number| add_machine(rig, number, limits));
        rig.cluster.await_workers(MACHINES);
        let output = format!("--output {}/results/out", rig.volume.url());
        let job = rig
            .cluster
            .submit(&format!("{QUESTION} {output} --workers {MACHINES} --checkpoint-every 2 --repeatable"));
        let computes_on = |workers: usize| {
            move |status: &JobStatus| {
                let edges: u64 = status.workers.iter().map(|worker| worker.edges).sum();
                status.workers.len() == workers
                    && edges == status.edges
                    && status.checkpoint_superstep >= Some(2)
            }
        };

        rig.cluster.await_status(&job, |status| status.state != JobState::Queued);
        rig.kill_worker("w0");
        rig.cluster
            .await_status(&job, |status| status.workers.len() < MACHINES || status.state == JobState::Paused);
        add_machine(rig, MACHINES, limits);
        rig.cluster.await_status(&job, |status| {
            (computes_on(MACHINES)(status) || computes_on(MACHINES - 1)(status))
                && status.workers.iter().all(|worker| worker.disk_seconds > 0.0)
        });

        rig.cluster.workers["w1"].signal_group(Signal::TERM);
        rig.cluster.workers["w2"].signal_group(Signal::STOP);
        if survivors_have_room {
            let spread = rig.cluster.await_status(&job, computes_on(MACHINES - 2));
            assert!(spread.workers.iter().all(|worker| worker.edges > spread.edges / 7), "{spread:?}");
            limits.assert_kept(&spread);
        } else {
            let lacks_room =
                |status: &JobStatus| status.reason.iter().any(|it| it.contains("of scratch space"));
            rig.cluster.await_status(&job, |status| status.state == JobState::Paused && lacks_room(status));
        }
        (MACHINES + 1..MACHINES + 3).for_each(|number| add_machine(rig, number, limits));
        rig.release_brake();
        rig.worker_tap.heal();

        let report = rig.cluster.await_done(&job);
        rig.cluster.site.lockstep(&format!("verify {QUESTION} {output}")).succeeded();
        limits.assert_kept(&report);
        assert!(report.supersteps_redone < 12, "{report:?}");
    });
}
