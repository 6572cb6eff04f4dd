//! Machines whose links are slow, lossy or broken, and what a job says while it is held up.

use std::time::Duration;

use lockstep_protocol::JobState::{Recovering, Running};
use lockstep_protocol::{FailureReason, JobSpec, LinkUse, Packets, Phase, Rank, Transit, Wait};

use crate::world::*;

const SLOW: Host = Host { bytes_per_second: 7.5e6, ..HOST };
const LOSSY: Host = Host { stall_chance: 0.7, ..HOST };

/// Eight machines that have run without a fault for two seconds.
fn eight(workers: usize) -> NetworkJob {
    let mut job = NetworkJob::new(vec![HOST; 8], workers);
    assert_eq!(job.run(2), None);
    job
}

/// Frequent checkpoints make a rollback cheap, so that only the evidence decides whether a machine stays.
fn keeps_all_despite_checkpoints(job: &mut NetworkJob, seconds: u32) -> bool {
    (0..seconds / 2).all(|_| {
        let superstep = job.world.status().superstep;
        job.world.checkpoint(superstep);
        job.keeps_all(2)
    })
}

/// Eight machines that have run for three seconds, and whose shares never change.
fn repeatable(workers: usize, min_workers: usize) -> NetworkJob {
    let spec =
        JobSpec { repeatable: true, min_workers: Some(min_workers as u32), ..spec("out", workers as u32) };
    let mut job = NetworkJob::of(World::on_machines(8, workers, spec), vec![HOST; 8]);
    assert_eq!(job.run(3), None);
    job
}

fn only_moves(job: &mut NetworkJob) -> u32 {
    let status = job.world.status();
    assert_eq!((status.attempt.0, status.supersteps_redone), (1, 0));
    status.moves
}

fn supersteps_in(job: &mut NetworkJob, seconds: u64) -> f64 {
    let before = job.world.status().superstep;
    job.run_on(seconds);
    (job.world.status().superstep - before) as f64
}

#[test]
fn a_machine_with_a_slow_link_gets_a_share_that_suits_it_and_gets_all_back_when_it_recovers() {
    for (slowness, bytes, most_slowdown) in
        [(2.0, HOST.bytes, 1.16), (6.7, HOST.bytes, 1.25), (6.7, 5e6, 1.25)]
    {
        let mut job = NetworkJob::new(vec![Host { bytes, ..HOST }; 8], 16);
        let calm = supersteps_in(&mut job, 10);
        job.hosts[3].bytes_per_second /= slowness;
        job.run_on(40);
        let (slowdown, share) = (calm / supersteps_in(&mut job, 10), job.share(3));
        assert!(slowdown < most_slowdown && share > 0.0 && share < 1.3 / slowness, "{slowdown} with {share}");
        job.hosts[3].bytes_per_second = HOST.bytes_per_second;
        job.run_on(60);
        assert_eq!(job.share(3), 1.0);
        assert!(only_moves(&mut job) <= 4);
    }
}

/// The other links save up for bursts while they wait, so the slow one seems far slower than it is.
#[test]
fn a_link_at_half_speed_among_token_buckets_gets_about_half_a_share_by_one_move() {
    let mut job = NetworkJob::new(vec![Host { bytes: 5e6, ..HOST }; 8], 8);
    job.burst_bytes = 30e6;
    job.run_on(20);
    job.hosts[3].bytes_per_second /= 2.0;
    job.run_on(100);
    assert!((0.4..0.6).contains(&job.share(3)), "{}", job.share(3));
    assert_eq!(only_moves(&mut job), 1);
}

#[test]
fn a_machine_that_a_smaller_share_leaves_late_goes_with_all_its_workers_and_its_spare_is_not_taken() {
    let mut job = NetworkJob::of(World::on_machines(8, 16, spec("out", 16)), vec![HOST; 8]);
    job.world.add_worker_with(|config| config.machine = "m3".to_owned());
    job.run(2);
    job.hosts[3] = LOSSY;
    job.run_on(30);
    assert_eq!((job.machines(), job.world.plan().members), (vec![0, 1, 2, 4, 5, 6, 7], 14));
    assert_eq!(only_moves(&mut job), 2);
}

#[test]
fn a_machine_that_holds_the_supersteps_up_with_one_partition_goes_although_it_is_no_slower_than_it_was() {
    for slowness in [30.0, 40.0, 60.0] {
        let mut job = NetworkJob::new(vec![HOST; 8], 8);
        let calm = supersteps_in(&mut job, 10);
        job.hosts[3].bytes_per_second /= slowness;
        job.run_on(90);
        let slowdown = calm / supersteps_in(&mut job, 10);
        assert!(job.share(3) == 0.0 && slowdown < 1.25, "{slowness}: {slowdown} with {}", job.share(3));
        assert!(only_moves(&mut job) <= 2);
    }
}

#[test]
fn a_machine_with_a_slow_link_leaves_a_repeatable_job() {
    let mut job = repeatable(16, 8);
    job.hosts[3] = SLOW;
    job.run_on(8);
    assert_eq!((job.machines(), only_moves(&mut job)), (vec![0, 1, 2, 4, 5, 6, 7], 1));
}

#[test]
fn a_machine_whose_link_lets_no_superstep_end_is_left_behind() {
    let mut job = eight(8);
    (job.hosts[3].bytes_per_second, job.world.ignores_stops) = (1e3, true);
    job.run_on(15);
    assert_eq!((job.machines(), job.world.status().attempt.0), (vec![0, 1, 2, 4, 5, 6, 7], 2));
}

#[test]
fn two_slow_machines_are_relieved_together() {
    let mut job = eight(8);
    (job.hosts[2], job.hosts[5]) = (SLOW, SLOW);
    assert!(job.run(10).is_some());
    assert!(job.share(2) < 0.25 && job.share(5) < 0.25);
    assert!(job.keeps_all(100));
}

#[test]
fn two_lossy_machines_leave_and_stay_out_whether_or_not_they_count_packets() {
    for (counts_packets, seconds) in [(false, 30), (true, 20)] {
        let mut job = eight(8);
        job.counts_packets = counts_packets;
        // So little computing gives the job no other reason to try them again.
        (job.hosts[2], job.hosts[5], job.computing) = (LOSSY, LOSSY, Duration::from_millis(5));
        job.run_on(seconds);
        assert_eq!(job.machines(), [0, 1, 3, 4, 6, 7]);
        assert_eq!(job.run(100), None);
    }
}

#[test]
fn a_new_leader_knows_that_a_quarter_of_the_machines_have_been_left_out() {
    let mut job = NetworkJob::of(World::on_machines(10, 10, spec("out", 8)), vec![HOST; 10]);
    job.counts_packets = true;
    for machine in [2, 5] {
        job.run_on(4);
        job.hosts[machine] = LOSSY;
        job.run_on(20);
        assert_eq!(job.share(machine), 0.0);
    }
    job.world.kill_coordinator(0);
    job.world.add_coordinator();
    job.world.run(2 * TIMEOUT);
    assert_eq!(job.run(4), None);
    job.hosts[3] = LOSSY;
    job.run_on(90);
    assert!(job.share(3) > 0.0);
}

#[test]
fn a_slow_link_is_found_while_loading_and_without_the_machines_own_reports() {
    let mut job = NetworkJob::new(vec![HOST; 8], 8);
    (job.hosts[3], job.is_loading) = (SLOW, true);
    job.world.executor(3).progress.phase = Phase::Loading;
    job.world.run(MOMENT);
    job.world.executor(3).is_frozen = true;
    assert!(job.run(7).is_some());
    assert_eq!(job.world.member_names(), ["w0", "w1", "w2", "w7", "w4", "w5", "w6"]);
    // It is in reserve until the members compute.
    job.is_loading = false;
    job.run(1);
    assert_eq!(job.machines(), [0, 1, 2, 4, 5, 6, 7]);
}

#[test]
fn a_machine_with_more_bytes_to_move_stays() {
    let mut job = NetworkJob::new(vec![Host { bytes: 50e3, ..HOST }; 8], 8);
    job.hosts[3].bytes = 2e6;
    assert!(job.keeps_all(30));
    assert!(keeps_all_despite_checkpoints(&mut job, 30));
    // One move halves its share, and with it the supersteps of 0.32 s.
    assert_eq!(only_moves(&mut job), 1);
    assert!((0.4..0.6).contains(&job.share(3)) && supersteps_in(&mut job, 10) > 55.0);
}

/// Short bursts pass faster than a link can sustain, which the model shows by giving the others faster links.
#[test]
fn a_machine_whose_bytes_crowd_its_link_stays() {
    let mut job = eight(8);
    job.hosts[3] = Host { bytes: 4.0 * HOST.bytes, bytes_per_second: HOST.bytes_per_second / 4.0, ..HOST };
    assert!(keeps_all_despite_checkpoints(&mut job, 30));
    // With its first share, a superstep took over a second.
    assert!(only_moves(&mut job) <= 2 && supersteps_in(&mut job, 10) > 75.0);
}

#[test]
fn a_machine_whose_link_is_as_slow_without_being_crowded_gets_a_smaller_share_or_leaves_a_repeatable_job() {
    for (mut job, shares) in [(eight(8), 0.1..0.35), (repeatable(8, 4), 0.0..f64::MIN_POSITIVE)] {
        job.hosts[3].bytes_per_second /= 4.0;
        for _ in 0..15 {
            let superstep = job.world.status().superstep;
            job.world.checkpoint(superstep);
            job.run_on(2);
        }
        assert!(shares.contains(&job.share(3)), "{}", job.share(3));
        assert_eq!(only_moves(&mut job), 1);
    }
}

/// A store server on a machine takes much of its link while the graph is first saved.
#[test]
fn before_the_first_checkpoint_a_slow_machine_stays_until_it_has_cost_as_much_as_loading() {
    let mut world = World::with_workers(0);
    world.begins_by_loading = true;
    let mut job = NetworkJob::of(
        world.run_on_machines(8, 8, JobSpec { repeatable: true, ..spec("out", 8) }),
        vec![HOST; 8],
    );
    job.is_loading = true;
    assert_eq!(job.run(20), None);
    job.is_loading = false;
    assert_eq!(job.run(1), None);
    job.hosts[3] = SLOW;
    assert_eq!(job.run(15), None);
    assert!(job.run(30).is_some());
}

#[test]
fn machines_that_differ_by_a_factor_of_two_and_lose_a_few_packets_all_stay() {
    let host = |index: usize| Host {
        bytes_per_second: if index == 7 { 120e6 } else { 200e6 + 80e6 * index as f64 / 24.0 },
        stall_chance: if index.is_multiple_of(7) { 0.1 } else { 0.001 },
        bytes: 10e6,
    };
    let mut job = NetworkJob::new((0..25).map(host).collect(), 25);
    job.computing = 700 * SECOND / 1000;
    for _ in 0..10 {
        assert!(job.keeps_all(10));
        let superstep = job.world.status().superstep;
        job.world.checkpoint(superstep);
    }
    // Only the machine at half speed gives up partitions.
    assert!(only_moves(&mut job) <= 1 && job.share(7) > 0.5);
    assert!((0..25).all(|machine| machine == 7 || job.share(machine) >= 1.0));
}

#[test]
fn nobody_is_evicted_from_an_evenly_lossy_network() {
    for (machines, bytes, stall_chance) in [(8, 500e3, 0.2), (8, 1e3, 0.02), (4, 1e3, 0.02), (3, 1e3, 0.02)] {
        let mut job = NetworkJob::new(vec![Host { stall_chance, bytes, ..HOST }; machines], machines);
        assert!(job.keeps_all(120), "on {machines} machines");
        assert!(keeps_all_despite_checkpoints(&mut job, 120), "on {machines} machines");
        assert_eq!(only_moves(&mut job), 0, "on {machines} machines");
    }
}

#[test]
fn a_machine_whose_link_is_silent_for_a_moment_stays() {
    let mut job = eight(8);
    job.hosts[3].bytes_per_second = 1e-3;
    assert_eq!(job.run(4), None);
    job.hosts[3] = HOST;
    assert_eq!(job.run(20), None);
}

/// For eight seconds, the links to the worker `w03` always have bytes in transit, and deliver `bytes` every tenth of a
/// second. So do those to the other worker on its machine, if `is_shared`. All other links are fast.
fn keeps_the_machine_of_a_late_worker(bytes: u64, is_shared: bool) -> bool {
    let mut world = World::on_machines(8, 16, spec("out", 16));
    world.run(SECOND);
    let ranks = Vec::from_iter(world.executors.iter().map(|(&worker, it)| (worker, it.rank)));
    for tenth in 1..=80 {
        for (own, executor) in &mut world.executors {
            let link = |&(worker, peer): &(usize, Rank)| {
                let is_late = worker == 3 || (is_shared && worker == 11);
                let (bytes, micros) = if is_late { (bytes, 100_000) } else { (100_000, 1_000) };
                let transit = Transit { bytes: bytes * tenth, micros: micros * tenth };
                LinkUse {
                    peer,
                    awaited: Default::default(),
                    to_peer: transit,
                    from_peer: transit,
                    packets: Default::default(),
                }
            };
            executor.progress.links = ranks.iter().filter(|it| it.0 % 8 != own % 8).map(link).collect();
            executor.progress.wait = Some(Wait { peers: Vec::new(), lasted: SECOND / 10 * tenth as u32 });
        }
        world.run(SECOND / 10);
    }
    world.plan().members == 16
}

#[test]
fn a_worker_that_is_silent_while_another_on_its_machine_is_heard_is_not_taken_for_a_slow_link() {
    assert!(keeps_the_machine_of_a_late_worker(0, false));
    assert!(!keeps_the_machine_of_a_late_worker(100_000, true));
}

#[test]
fn a_slow_machine_stays_if_the_job_needs_it_and_the_status_names_it() {
    let mut job = repeatable(8, 8);
    job.hosts[3] = SLOW;
    assert_eq!(job.run(20), None);
    job.world.assert_job(Running, 1, "waits for the slow or lossy network link of machine m3 (worker w03)");
    job.hosts[3] = HOST;
    job.run(4);
    assert_eq!(job.world.status().reason, None);
}

/// The slowness has shown by superstep 35. A move costs a second, and saves 0.4 s in each superstep.
#[test]
fn a_slow_machine_keeps_its_share_in_a_job_that_is_nearly_done_and_the_status_names_it() {
    let slowed = |last_superstep| {
        let spec = JobSpec { min_workers: Some(4), ..spec("out", 8) };
        let mut job = NetworkJob::of(World::on_machines(8, 8, spec), vec![HOST; 8]);
        job.world.executors.values_mut().for_each(|it| it.progress.last_superstep = Some(last_superstep));
        job.run(3);
        job.hosts[3] = SLOW;
        job.run_on(6);
        job
    };
    assert_eq!(only_moves(&mut slowed(45)), 1);
    let mut job = slowed(36);
    job.world.assert_job(Running, 1, "waits for the slow or lossy network link of machine m3 (worker w03)");
    job.hosts[3] = HOST;
    job.run(4);
    assert_eq!((job.world.status().reason, only_moves(&mut job)), (None, 0));
}

#[test]
fn the_link_of_a_machine_whose_cores_are_slow_too_is_not_blamed() {
    let mut job = repeatable(8, 4);
    job.hosts[3] = SLOW;
    let mut reasons = Vec::new();
    for _ in 0..30 {
        job.world.executor(3).progress.own.busy += SECOND / 2;
        assert_eq!(job.run(1), None);
        reasons.extend(job.world.status().reason);
    }
    assert!(reasons.iter().all(|it| !it.contains("link")), "{reasons:?}");
    assert!(
        reasons.iter().any(|it| it.ends_with("the slow cores of machine m3 (worker w03)")),
        "{reasons:?}"
    );
}

/// Each complaint is of one worker about another, after the job has stood still for the failure timeout.
fn break_links(world: &mut World, complaints: impl IntoIterator<Item = (usize, usize)>) {
    world.run(TIMEOUT);
    for (worker, peer) in complaints {
        let rank = world.executor(peer).rank;
        world.complain(worker, FailureReason::Unreachable(rank));
    }
    world.run(SECOND + MOMENT);
}

#[test]
fn a_machine_that_is_cut_off_goes_whole_and_the_worker_that_it_accuses_stays() {
    let mut world = World::on_machines(4, 12, spec("out", 12));
    break_links(&mut world, (0..12).map(|worker| (worker, if worker % 4 == 3 { 0 } else { 3 })));
    assert_eq!(Vec::from_iter(world.executors.keys().copied()), [0, 1, 2, 4, 5, 6, 8, 9, 10]);
}

#[test]
fn of_two_machines_that_miss_only_each_other_the_one_with_fewer_members_goes() {
    // Workers 0 and 3 share a machine, and the others have one each.
    for complaints in [[(0, 1), (3, 1), (1, 0)], [(0, 2), (3, 2), (2, 3)]] {
        let mut world = World::on_machines(3, 4, spec("out", 4));
        break_links(&mut world, complaints);
        assert_eq!((world.plan().members, world.executors.contains_key(&complaints[0].1)), (3, false));
    }
}

#[test]
fn one_worker_that_misses_all_of_a_smaller_machine_goes_alone() {
    // Workers 0, 3 and 6 share a machine, and workers 1 and 4 another.
    for peer in [1, 4] {
        let mut world = World::on_machines(3, 7, spec("out", 7));
        break_links(&mut world, [(0, peer), (1, 0), (4, 0)]);
        assert_eq!(Vec::from_iter(world.executors.keys().copied()), [1, 2, 3, 4, 5, 6]);
    }
}

#[test]
fn one_broken_link_does_not_take_a_machine_that_has_just_lost_a_worker() {
    let mut world = World::on_machines(4, 12, spec("out", 12));
    break_links(&mut world, [0, 1, 2, 4, 5].map(|worker| (worker, 3)));
    assert_eq!(world.executors.len(), 11);
    break_links(&mut world, [(7, 0)]);
    assert_eq!(Vec::from_iter(world.executors.keys().copied()), [0, 1, 2, 4, 5, 6, 8, 9, 10, 11]);
}

#[test]
fn one_worker_that_is_cut_off_does_not_take_its_machine_with_it() {
    let mut world = World::on_machines(4, 12, spec("out", 12));
    break_links(&mut world, (0..12).map(|worker| (worker, if worker == 3 { 0 } else { 3 })));
    assert_eq!((world.plan().members, world.executors.contains_key(&3)), (11, false));
}

#[test]
fn two_workers_with_a_broken_link_each_do_not_take_their_machine_with_them() {
    let mut world = World::on_machines(4, 12, spec("out", 12));
    break_links(&mut world, [(3, 0), (7, 1)]);
    assert_eq!((world.plan().members, world.executors.contains_key(&11)), (10, true));
}

#[test]
fn of_a_broken_links_two_ends_the_one_on_a_slow_machine_goes_unless_that_is_long_over() {
    for (complaint, sound_seconds, evicted) in [((0, 3), 0, 3), ((3, 0), 0, 3), ((0, 3), 30, 0)] {
        let mut job = repeatable(8, 4);
        job.hosts[3] = SLOW;
        assert_eq!(job.run(4), None);
        job.world.assert_job(Running, 1, "the slow or lossy network link of machine m3");
        job.hosts[3] = HOST;
        assert_eq!(job.run(sound_seconds), None);
        break_links(&mut job.world, [complaint]);
        assert_eq!(job.machines(), Vec::from_iter((0..8).filter(|&machine| machine != evicted)));
    }
}

#[test]
fn a_sound_worker_stays_although_two_workers_of_a_machine_that_is_both_slow_and_lossy_name_it() {
    // Machine 3 has workers 3, 11 and 19, and the job cannot do without all three.
    let mut job = repeatable(24, 22);
    job.hosts[3] = SLOW;
    assert_eq!(job.run(4), None);
    job.world.assert_job(Running, 1, "the slow or lossy network link of machine m3");
    let lossy = [3, 11, 19].map(|worker| job.world.executor(worker).rank);
    for link in job.world.executors.values_mut().flat_map(|it| &mut it.progress.links) {
        link.packets = Packets { sent: 20, retransmitted: if lossy.contains(&link.peer) { 9 } else { 0 } };
    }
    break_links(&mut job.world, [(3, 0), (11, 0)]);
    assert_eq!(Vec::from_iter((0..24).filter(|it| !job.world.executors.contains_key(it))), [3, 11]);
}

#[test]
fn of_a_broken_links_two_ends_the_one_that_loses_packets_goes_before_any_traffic_is_timed() {
    for complaint in [(0, 3), (3, 0)] {
        let mut world = World::on_machines(6, 6, spec("out", 6));
        for executor in world.executors.values_mut() {
            let link = |peer| LinkUse {
                awaited: Default::default(),
                peer: Rank(peer),
                to_peer: Transit::default(),
                from_peer: Transit::default(),
                packets: Packets { sent: 10, retransmitted: if peer == 3 { 2 } else { 0 } },
            };
            executor.progress.links = (0..6).filter(|&peer| peer != executor.rank.0).map(link).collect();
        }
        break_links(&mut world, [complaint]);
        assert_eq!(Vec::from_iter(world.executors.keys().copied()), [0, 1, 2, 4, 5]);
    }
}

/// Three members stand in the rows `0 2` and `1`. Rank 2 sends its values for rank 1 through rank 0, so the path from
/// 2 to 1 carries only notes. Every link is full, and all are equally fast.
#[test]
fn the_busiest_relay_is_not_taken_for_a_slow_link() {
    let mut world = World::on_machines(3, 3, spec("out", 3));
    for tenth in 1..=300 {
        let transit = |from, to| match (from, to) {
            (2, 1) => Transit { bytes: 100 * tenth, micros: 0 },
            (1, _) => Transit { bytes: 80_000 * tenth, micros: 60_000 * tenth },
            _ => Transit { bytes: 125_000 * tenth, micros: 100_000 * tenth },
        };
        for executor in world.executors.values_mut() {
            let own = executor.rank.0;
            let peers = (0..3).filter(|&peer| peer != own);
            let link = |peer| LinkUse {
                awaited: Default::default(),
                peer: Rank(peer),
                to_peer: transit(own, peer),
                from_peer: transit(peer, own),
                packets: Packets::default(),
            };
            executor.progress.links = peers.clone().map(link).collect();
            executor.progress.wait = Some(Wait { peers: peers.map(Rank).collect(), lasted: SECOND / 10 });
            executor.progress.superstep = tenth / 2;
        }
        // Fresh checkpoints make an eviction cheap.
        for worker in (0..3).filter(|_| tenth % 20 == 0) {
            world.save_graph(worker);
            world.save_snapshot(worker, tenth / 2);
        }
        world.run(SECOND / 10);
        let status = world.status();
        assert_eq!((status.state, status.attempt.0, status.reason), (Running, 1, None));
    }
}

/// Has a worker, of which each machine has one, load and wait for its peers. `sent` gives each rank's traffic to any other.
fn report_loading(world: &mut World, worker: usize, sent: impl Fn(Rank) -> Transit) {
    let members = world.plan().members;
    let executor = world.executor(worker);
    let own = executor.rank;
    let peers = (0..members).map(Rank).filter(|&peer| peer != own);
    let link = |peer| LinkUse {
        peer,
        awaited: Default::default(),
        to_peer: sent(own),
        from_peer: sent(peer),
        packets: Packets::default(),
    };
    executor.progress.links = peers.clone().map(link).collect();
    executor.progress.wait = Some(Wait { peers: peers.collect(), lasted: SECOND / 10 });
}

fn loading_on_machines(machines: usize) -> World {
    let mut world = World::with_workers(0);
    world.begins_by_loading = true;
    world.run_on_machines(machines, machines, spec("out", machines as u32))
}

/// All links are equally narrow, but the others' few bytes pass as bursts, which take almost no time.
#[test]
fn a_machine_that_fills_its_link_while_loading_stays_if_it_moves_the_most() {
    for (bytes, members) in [(60_000, 5), (20_000, 4)] {
        let mut world = loading_on_machines(5);
        for tenth in 1..=100 {
            let sent = |rank| match rank {
                Rank(3) => Transit { bytes: bytes * tenth, micros: 100_000 * tenth },
                _ => Transit { bytes: 20_000 * tenth, micros: 1_000 * tenth },
            };
            if world.plan().attempt.0 == 1 {
                (0..5).for_each(|worker| report_loading(&mut world, worker, sent));
            }
            world.run(SECOND / 10);
        }
        assert_eq!(world.plan().members, members, "with {bytes} bytes");
    }
}

#[test]
fn a_new_leader_does_not_take_a_members_earlier_traffic_for_that_of_one_moment() {
    let mut world = loading_on_machines(9);
    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    for worker in 0..9 {
        let micros = |rank| if rank == Rank(3) { 2_000_000 } else { 10_000 };
        (0..9).for_each(|it| {
            world.executor(it).progress.wait = Some(Wait { peers: Vec::new(), lasted: SECOND })
        });
        report_loading(&mut world, worker, |rank| Transit { bytes: 1 << 20, micros: micros(rank) });
        world.run(SECOND / 2);
        assert_eq!(world.plan().members, 9);
        assert!(!world.status().reason.is_some_and(|it| it.contains("slow or lossy")));
    }
}

#[test]
fn links_that_break_everywhere_cost_one_worker_while_the_job_advances_but_a_partition_still_ends() {
    let mut world = World::running(16, spec("out", 16));
    for round in 0..12 {
        world.advance_to(round as u64 + 1);
        break_links(&mut world, [(round, 14)]);
    }
    assert_eq!((world.plan().members, world.plan().attempt.0), (15, 13));
    world.advance_to(20);
    for members in [15, 14] {
        break_links(&mut world, [(1, 2)]);
        assert_eq!(world.plan().members, members);
    }
}

/// All members but `busy` wait for it for `seconds`.
fn wait_for(world: &mut World, busy: usize, seconds: u32) {
    for tenth in 1..=10 * seconds {
        for (_, executor) in world.executors.iter_mut().filter(|(worker, _)| **worker != busy) {
            executor.progress.wait =
                Some(Wait { peers: vec![Rank(busy as u32)], lasted: tenth * SECOND / 10 });
        }
        world.run(Duration::from_millis(100));
    }
}

#[test]
fn a_long_superstep_says_whose_computing_it_waits_for_but_a_usual_one_says_nothing() {
    let mut world = World::running(3, spec("out", 3));
    for superstep in 1..=4 {
        wait_for(&mut world, 1, 3);
        assert_eq!(world.status().reason, None);
        world.advance_to(superstep);
    }
    wait_for(&mut world, 1, 12);
    let reason = "superstep 4 takes far longer than the usual 3.4s, and waits for the computing of worker w1";
    world.assert_job(Running, 1, reason);
}

/// Workers 1 and 2 wait for each other for eight seconds. Worker 1 is stopped in the tenths for which `is_stopped` holds.
fn wait_for_each_other(is_stopped: impl Fn(u32) -> bool) -> Vec<String> {
    let mut world = World::running(3, spec("out", 3));
    world.advance_to(1);
    let mut reasons = Vec::new();
    for tenth in 1..=80 {
        for (worker, peer) in [(0, 1), (1, 2), (2, 1)] {
            if worker != 1 || !is_stopped(tenth) {
                let wait = Wait { peers: vec![Rank(peer)], lasted: tenth * SECOND / 10 };
                world.executor(worker).progress.wait = Some(wait);
            }
        }
        world.run(SECOND / 10);
        reasons.extend(world.status().reason);
    }
    reasons
}

#[test]
fn links_are_blamed_when_members_that_run_wait_for_each_other() {
    let reasons = wait_for_each_other(|_| false);
    let blame = "waits for the network links of workers w1, w2, which deliver too little";
    assert!(reasons.last().is_some_and(|it| it.ends_with(blame)), "{reasons:?}");
}

#[test]
fn links_are_not_blamed_for_a_wait_that_a_members_pauses_made_long() {
    let in_short_spells = wait_for_each_other(|tenth| tenth % 6 != 0);
    let after_one_pause = wait_for_each_other(|tenth| (10..60).contains(&tenth));
    for reasons in [in_short_spells, after_one_pause] {
        assert!(!reasons.iter().any(|it| it.contains("network link")), "{reasons:?}");
        let exchange = "waits for the exchange of messages with workers w1, w2";
        assert!(reasons.iter().any(|it| it.ends_with(exchange)), "{reasons:?}");
    }
}

#[test]
fn a_superstep_that_the_whole_network_holds_up_says_so() {
    let mut job = eight(8);
    job.hosts.fill(Host { bytes_per_second: 1e5, ..HOST });
    assert_eq!(job.run(4), None);
    job.world.assert_job(Running, 1, "waits for the network, above all the link between machines");
}

#[test]
fn loading_that_stands_still_says_who_waits_for_the_store() {
    let mut world = World::running(3, spec("out", 3));
    world.executors.values_mut().for_each(|executor| executor.progress.phase = Phase::Loading);
    world.executor(2).progress.wants_permit = true;
    wait_for(&mut world, 2, 7);
    world.assert_job(Recovering, 1, "loading waits for the store, from which worker w2 must read");
}

#[test]
fn a_sound_worker_stays_although_two_workers_of_a_lossy_machine_lose_their_links_to_it() {
    // Machine 2 has workers 2, 5 and 8.
    let mut world = World::on_machines(3, 9, spec("out", 9));
    for lossy in [2, 5] {
        let members = Vec::from_iter(world.executors.iter().map(|(worker, it)| (worker % 3, it.rank)));
        for (worker, executor) in &mut world.executors {
            let link = |&(machine, peer): &(usize, Rank)| LinkUse {
                peer,
                awaited: Default::default(),
                to_peer: Transit::default(),
                from_peer: Transit::default(),
                packets: Packets { sent: 20, retransmitted: if machine == 2 { 9 } else { 0 } },
            };
            executor.progress.links = members.iter().filter(|it| it.0 != worker % 3).map(link).collect();
        }
        world.run(TIMEOUT);
        let named = world.executor(lossy).rank;
        world.complain(0, FailureReason::Unreachable(named));
        world.run(2 * SECOND);
    }
    assert_eq!(Vec::from_iter((0..9).filter(|it| !world.executors.contains_key(it))), [2, 5]);
}

/// Worker 0 reaches neither worker 1 nor worker 4, which share a machine, but not all three complain each time.
#[test]
fn one_worker_that_misses_a_smaller_machine_goes_alone_although_the_complaints_come_apart() {
    let mut world = World::on_machines(3, 7, spec("out", 7));
    for peer in [1, 4] {
        if world.executors.contains_key(&0) {
            break_links(&mut world, [(peer, 0)]);
        }
    }
    assert_eq!(Vec::from_iter(world.executors.keys().copied()), [1, 2, 3, 4, 5, 6], "a sound worker is lost");
}

#[test]
fn the_smaller_side_of_a_partition_goes_at_once_although_each_member_names_only_one_peer() {
    let mut world = World::on_machines(16, 16, spec("out", 16));
    let smaller_side = Vec::from_iter((11..16).map(|worker| world.executor(worker).rank));
    (0..11).for_each(|worker| world.executor(worker).progress.silent_peers = Some(smaller_side.clone()));
    break_links(&mut world, (0..16).map(|worker| (worker, if worker < 11 { 11 } else { 0 })));
    assert_eq!(Vec::from_iter(world.executors.keys().copied()), Vec::from_iter(0..11));
}
