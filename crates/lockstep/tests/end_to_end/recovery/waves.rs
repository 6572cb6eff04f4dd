//! A loss in the shuffle of rows in no order.

use lockstep_protocol::{JobState, JobStatus};

use crate::support::Storage::Folder;
use crate::support::network_rig::{FAILURE_TIMEOUT, NetworkRig, Target};
use crate::support::{graphs, side_by_side};

/// Each of three workers has enough splits for waves.
const FILES: usize = 120;

/// The shuffle takes the load from 0.35 to 0.6, so at this point the workers are sending its third wave of four.
fn is_in_third_wave(status: &JobStatus) -> bool {
    status.loaded_fraction > 0.5
}

#[test]
fn survivors_keep_the_waves_that_they_have_with_a_spare_or_without_and_with_pages_on_scratch() {
    side_by_side([(3, ""), (4, "--memory 56M")], |(workers, memory)| {
        let mut rig = NetworkRig::with_timeout(Folder, 0, FAILURE_TIMEOUT);
        (0..workers).for_each(|nth| rig.launch_with(&format!("w{nth}"), memory));
        rig.await_workers(workers);
        rig.put_edges_in(FILES, &graphs::random(30_000, 600_000).tsv());
        let mut job = rig.submit("job", ("checksum --iterations 3", ""), [2, 3], "");
        let before = job.step_until(16 << 10, is_in_third_wave);
        assert_eq!((before.state, before.phases.build), (JobState::Loading, 0.0));
        rig.kill(&before.workers[1].name, Target::Both);
        assert!(job.finish().attempt > before.attempt);
        assert!(rig.logs().values().any(|log| log.contains("the workers have kept waves")));
    });
}
