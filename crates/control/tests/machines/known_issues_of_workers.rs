//! The README's known issues in which a job loses a sound worker. Each test is expected to fail at its last assertion.

use lockstep_protocol::JobState::Running;

use crate::world::*;

/// Starvation is played as a freeze, since others see the same of both. See journal/bugs/a-starved-worker-is-taken-for-lost.md.
#[test]
#[should_panic(expected = "4 halves of a timeout without a processor cost a rollback")]
fn a_worker_that_only_waits_for_a_processor_stays() {
    for halves in [1, 4] {
        let mut world = World::running(3, spec("out", 3));
        world.checkpoint(4);
        world.advance_to(9);
        (world.workers[1].is_frozen, world.executor(1).is_frozen) = (true, true);
        world.run(halves * TIMEOUT / 2);
        (world.workers[1].is_frozen, world.executor(1).is_frozen) = (false, false);
        world.run(4 * TIMEOUT);
        let status = world.status();
        assert_eq!(status.state, Running);
        assert_eq!(status.superstep, 9, "{halves} halves of a timeout without a processor cost a rollback");
    }
}

/// All links are alike, and two carry a fifth more. See journal/bugs/a-full-link-passes-for-a-slow-one.md.
#[test]
#[should_panic(expected = "a sound machine is moved out after 0 s of even traffic")]
fn a_machine_stays_whose_link_is_full_from_the_first_moment() {
    let narrow = Host { bytes_per_second: 40e3, bytes: 1e3, ..HOST };
    for seconds in [2, 0] {
        let mut job = NetworkJob::new(vec![narrow; 16], 16);
        job.burst_bytes = 32e3;
        assert_eq!(job.run(seconds), None);
        [3, 9].into_iter().for_each(|machine| job.hosts[machine].bytes *= 1.2);
        assert_eq!(job.run(40), None, "a sound machine is moved out after {seconds} s of even traffic");
    }
}
