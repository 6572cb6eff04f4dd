//! What each kind of loss costs, with a store that is too slow to help.

use std::fs;
use std::io::Write;

use lockstep_protocol::{JobState, JobStatus, Reached};
use rustix::fs::{CWD, Mode, RenameFlags, mkfifoat, renameat_with};

use crate::support::Storage::Bucket;
use crate::support::graphs;
use crate::support::network_rig::{CHECKSUM, Job, NetworkRig, PAGERANK, PLAIN_WCC, SSSP, Target, WCC};
use crate::support::own_programs::compile_example;
use crate::support::{Signal, eventually, side_by_side};

const IN_PYTHON: (&str, &str) = ("pagerank.so --iterations 300 --damping 0.99", "");
const PROGRAMS: [(&str, &str); 4] = [PAGERANK, SSSP, PLAIN_WCC, IN_PYTHON];

/// One worker on each machine, and three zones if `has_zones`.
struct Fleet {
    rig: NetworkRig,
    has_zones: bool,
}

impl Fleet {
    fn start(machines: usize, has_zones: bool) -> Fleet {
        let mut fleet = Fleet { rig: NetworkRig::start(Bucket, 0), has_zones };
        (0..machines).for_each(|number| fleet.launch(number));
        fleet.rig.await_workers(machines);
        fleet
    }

    fn launch(&mut self, number: usize) {
        let zone = if self.has_zones { format!("--zone z{}", number % 3) } else { String::new() };
        self.rig.launch_with(&name(number), &format!("--machine m{number} {zone}"));
        self.rig.hold_writes(&name(number), "/jobs/job/");
    }

    /// Brings a job to a standstill past a protected checkpoint.
    fn run(&self, program: (&str, &str), workers: [u32; 2], how: &str) -> (Job, JobStatus) {
        if program == IN_PYTHON {
            compile_example(&self.rig.place.site, "pagerank");
        } else if program == PLAIN_WCC {
            self.rig.put_edges(graphs::chain(3000).renamed(|place| place * 337 % 3001).tsv());
        } else if program == WCC {
            self.rig.put_edges(graphs::shuffled_chains().tsv());
        }
        let job = self.rig.submit("job", program, workers, how);
        let (tick_bytes, superstep) =
            if [PLAIN_WCC, WCC].contains(&program) { (512, 1) } else { (usize::MAX, 20) };
        job.advance_by(tick_bytes, |status| status.superstep >= superstep);
        let status = job.creep_until(|_| 64, |status| status.peer_checkpoint_superstep > Some(0));
        assert_eq!((status.state, status.checkpoint_superstep), (JobState::Running, None));
        (job, status)
    }

    fn lose_with_disks(&mut self, numbers: &[usize]) {
        self.rig.lose_with_disks(&Vec::from_iter(numbers.iter().copied().map(name)));
    }
}

fn name(number: usize) -> String {
    format!("w{number}")
}

/// Finishes the job, and checks that it has rolled back, but never to before `superstep`.
#[track_caller]
fn finish_from(job: &mut Job, superstep: Option<u64>) -> JobStatus {
    let (report, resumed) = (job.finish(), job.resumed_supersteps());
    assert!(
        resumed.iter().min().copied() >= superstep.max(Some(1)),
        "resumed from {resumed:?}, not {superstep:?}"
    );
    report
}

#[test]
fn the_loss_of_all_executors_or_of_every_process_costs_the_work_since_the_last_local_checkpoint() {
    let cases = PROGRAMS.into_iter().chain([WCC]).flat_map(|it| [(it, Target::Executor), (it, Target::Both)]);
    side_by_side(cases, |(program, target)| {
        let mut fleet = Fleet::start(3, false);
        let (mut job, before) = fleet.run(program, [3, 3], "--checkpoint-every 1");
        if target == Target::Both {
            fleet.rig.kill("c0", Target::Parent);
        }
        // The deaths come moments apart, so that the leader hears of one before the others.
        (0..3).for_each(|number| fleet.rig.kill(&name(number), target));
        if target == Target::Both {
            (0..3).for_each(|number| fleet.launch(number));
            fleet.rig.launch("c0");
        }
        // No member begins a superstep before all have ended the one before, and so have written the checkpoint before that.
        finish_from(&mut job, Some(before.superstep.saturating_sub(1)).max(before.peer_checkpoint_superstep));
    });
}

#[test]
fn a_restart_of_every_process_counts_what_is_redone_from_the_workers_disks() {
    let mut fleet = Fleet::start(3, false);
    fleet.rig.hold_writes("c0", "/history/");
    let mut job =
        fleet.rig.submit("job", ("checksum --iterations 390", ""), [3, 3], "--checkpoint-every 200");
    job.advance_until(|status| status.superstep >= 210);
    let before = job.until(|status| status.peer_checkpoint_superstep == Some(200) && status.superstep >= 210);
    let noted = |number| {
        let note = fs::read(fleet.rig.kept_files(&name(number)).first()?.with_file_name("reached")).ok()?;
        Some(postcard::from_bytes::<Reached>(&note).ok()?.superstep)
    };
    eventually(|| {
        // The status shows the furthest member, and the others may stand a superstep behind it.
        let reached = (0..3).filter_map(noted).max();
        (reached >= Some(before.superstep)).then_some(()).ok_or(format!("the disk has {reached:?}"))
    });
    fleet.rig.kill("c0", Target::Parent);
    (0..3).for_each(|number| fleet.rig.kill(&name(number), Target::Both));
    (0..3).for_each(|number| fleet.launch(number));
    fleet.rig.launch("c1");
    let redone = finish_from(&mut job, Some(200)).supersteps_redone;
    assert!(redone >= before.superstep - 200, "{redone} after superstep {}", before.superstep);
}

#[test]
fn any_two_machines_of_four_are_lost_with_their_disks() {
    let pairs = [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]];
    side_by_side(
        pairs.into_iter().zip(PROGRAMS.into_iter().cycle()).chain([([0, 2], WCC)]),
        |(victims, program)| {
            let mut fleet = Fleet::start(4, false);
            let (mut job, before) = fleet.run(program, [2, 4], "");
            fleet.lose_with_disks(&victims);
            assert_eq!(finish_from(&mut job, before.peer_checkpoint_superstep).workers.len(), 2);
        },
    );
}

#[test]
fn a_small_job_loses_one_of_its_machines_and_all_others() {
    let mut fleet = Fleet::start(6, false);
    let (mut job, before) = fleet.run(CHECKSUM, [1, 2], "");
    fleet.lose_with_disks(&Vec::from_iter((0..6).filter(|&it| name(it) != before.workers[0].name)));
    assert_eq!(finish_from(&mut job, before.peer_checkpoint_superstep).workers.len(), 1);
}

#[test]
fn a_quarter_of_the_machines_or_one_zone_of_three_is_lost_with_its_disks() {
    for (has_zones, victims) in [(false, &[4, 5, 6][..]), (true, &[1, 4, 7, 10])] {
        let mut fleet = Fleet::start(12, has_zones);
        let (mut job, before) = fleet.run(("pagerank --iterations 80 --damping 0.99", ""), [8, 12], "");
        fleet.lose_with_disks(victims);
        assert_eq!(finish_from(&mut job, before.peer_checkpoint_superstep).workers.len(), 12 - victims.len());
    }
}

#[test]
fn notice_to_any_share_of_the_workers_costs_nothing() {
    side_by_side(
        [&[1][..], &[0, 2], &[0, 1, 3]].into_iter().zip([PAGERANK, SSSP, IN_PYTHON]),
        |(leavers, program)| {
            let mut fleet = Fleet::start(4, false);
            let (mut job, _) = fleet.run(program, [1, 4], "");
            leavers.iter().for_each(|&it| assert!(fleet.rig.signal(&name(it), Target::Both, Signal::TERM)));
            let moved = job.advance_until(|status| status.workers.len() == 4 - leavers.len());
            job.advance_until(|status| status.superstep > moved.superstep);
            leavers.iter().for_each(|&number| {
                _ = fleet.rig.await_exit(&name(number)).exited_with(0, &["no job needs it"])
            });
            assert_eq!(job.finish().supersteps_redone, 0);
        },
    );
}

#[test]
fn workers_that_all_get_notice_and_come_back_with_their_disks_lose_nothing() {
    let mut fleet = Fleet::start(3, false);
    let (mut job, before) = fleet.run(CHECKSUM, [3, 3], "");
    (0..3).for_each(|number| assert!(fleet.rig.signal(&name(number), Target::Both, Signal::TERM)));
    fleet.rig.network().set_gate_open(true);
    (0..3).for_each(|number| _ = fleet.rig.await_exit(&name(number)).succeeded());
    (0..3).for_each(|number| fleet.launch(number));
    assert_eq!(finish_from(&mut job, Some(before.superstep)).supersteps_redone, 0);
}

#[test]
fn machines_that_are_replaced_one_after_another_never_set_the_job_back_beyond_its_protected_checkpoint() {
    let mut fleet = Fleet::start(4, false);
    let (mut job, mut before) = fleet.run(CHECKSUM, [4, 4], "");
    for number in 0..5 {
        fleet.lose_with_disks(&[number]);
        fleet.launch(number + 4);
        let after = job.await_recovery(&before);
        assert!(Some(after.superstep) >= before.peer_checkpoint_superstep, "{after:?} after {before:?}");
        before = job
            .advance_by(2048, |status| status.peer_checkpoint_superstep > before.peer_checkpoint_superstep);
    }
    finish_from(&mut job, None);
}

#[test]
fn damaged_and_foreign_files_on_a_returning_worker_are_not_used() {
    type Damage = fn(&mut Vec<u8>, &[u8]);
    let damages: [Damage; 3] = [
        |bytes, _| bytes[0] ^= 1,
        |bytes, _| bytes.truncate(bytes.len() / 2),
        // The content of another rank's file gets this one's trailer.
        |bytes, other| {
            let shared = bytes.len().min(other.len()).saturating_sub(128);
            bytes[..shared].copy_from_slice(&other[..shared]);
        },
    ];
    side_by_side(damages, |damage| {
        let mut fleet = Fleet::start(4, false);
        let (mut job, before) = fleet.run(CHECKSUM, [4, 4], "");
        [0, 1].into_iter().for_each(|number| fleet.rig.kill(&name(number), Target::Both));
        let contents =
            |number| fleet.rig.kept_files(&name(number)).into_iter().map(|it| (fs::read(&it).unwrap(), it));
        let (other, _) = contents(0).max_by_key(|(bytes, _)| bytes.len()).unwrap();
        for (mut bytes, path) in contents(1).filter(|(bytes, _)| !bytes.is_empty()) {
            damage(&mut bytes, &other);
            fs::write(path, bytes).unwrap();
        }
        [0, 1].into_iter().for_each(|number| fleet.launch(number));
        finish_from(&mut job, before.peer_checkpoint_superstep);
    });
}

#[test]
fn a_member_whose_own_files_are_damaged_takes_its_state_from_the_fragments() {
    let mut fleet = Fleet::start(4, false);
    let (mut job, before) = fleet.run(CHECKSUM, [4, 4], "");
    for path in fleet.rig.kept_files("w0") {
        // The file may have been released since it was listed.
        fs::File::options().write(true).open(path).and_then(|mut file| file.write_all(b"damage")).ok();
    }
    fleet.rig.kill("w1", Target::Executor);
    finish_from(&mut job, before.peer_checkpoint_superstep);
}

#[test]
fn a_member_whose_disk_hangs_on_all_its_checkpoints_costs_none_of_them() {
    let mut fleet = Fleet::start(4, false);
    let (mut job, before) = fleet.run(CHECKSUM, [2, 4], "");
    for path in fleet.rig.kept_files("w0") {
        // Opening a pipe waits for its other end.
        let pipe = path.with_extension("pipe");
        mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
        fs::rename(pipe, path).unwrap();
    }
    fleet.rig.kill("w1", Target::Executor);
    finish_from(&mut job, before.peer_checkpoint_superstep);
}

#[test]
fn a_member_that_can_exchange_no_files_costs_no_checkpoint_when_another_is_lost() {
    side_by_side([(4, 2), (6, 4)], |(machines, min_workers)| {
        let mut fleet = Fleet::start(machines, false);
        let (mut job, before) = fleet.run(CHECKSUM, [min_workers, 4], "");
        let [blocked, lost] = [0, 1].map(|rank| &before.workers[rank].name);
        for other in (0..machines).map(name).filter(|other| other != blocked) {
            fleet.rig.network().block_files(blocked, &other);
            fleet.rig.network().block_files(&other, blocked);
        }
        let later = job.advance_until(|status| status.superstep > before.superstep + 20);
        assert_eq!(later.attempt, before.attempt);
        fleet.rig.lose_with_disks(&[lost]);
        finish_from(&mut job, later.peer_checkpoint_superstep.max(before.peer_checkpoint_superstep));
    });
}

#[test]
fn workers_whose_scratch_folders_have_vanished_make_them_again() {
    let mut fleet = Fleet::start(4, false);
    let (mut job, before) = fleet.run(CHECKSUM, [2, 4], "");
    for scratch in (0..4).map(|number| fleet.rig.scratch(&name(number))) {
        fs::rename(&scratch, scratch.with_extension("gone")).unwrap();
    }
    let later = job.advance_until(|status| status.peer_checkpoint_superstep > Some(before.superstep + 20));
    [1, 2].into_iter().for_each(|number| fleet.rig.kill(&name(number), Target::Both));
    [0, 3].into_iter().for_each(|number| assert!(fleet.rig.scratch(&name(number)).is_dir()));
    finish_from(&mut job, later.peer_checkpoint_superstep);
}

#[test]
fn workers_that_cannot_make_their_scratch_folders_again_recover_from_checkpoints_in_memory() {
    let mut fleet = Fleet::start(4, false);
    let (mut job, before) = fleet.run(CHECKSUM, [2, 4], "");
    for scratch in (0..4).map(|number| fleet.rig.scratch(&name(number))) {
        let file = scratch.with_extension("gone");
        fs::write(&file, "").unwrap();
        renameat_with(CWD, &file, CWD, &scratch, RenameFlags::EXCHANGE).unwrap();
    }
    let later = job.advance_until(|status| status.peer_checkpoint_superstep > Some(before.superstep + 20));
    [1, 2].into_iter().for_each(|number| fleet.rig.kill(&name(number), Target::Both));
    finish_from(&mut job, later.peer_checkpoint_superstep);
}

#[test]
fn a_jobs_files_are_deleted_at_its_end_and_when_a_worker_returns_after_that() {
    let mut fleet = Fleet::start(3, false);
    let (mut job, _) = fleet.run(CHECKSUM, [2, 3], "");
    fleet.rig.kill("w1", Target::Both);
    job.finish();
    assert!(!fleet.rig.kept_files("w1").is_empty());
    fleet.launch(1);
    eventually(|| {
        let left =
            Vec::from_iter((0..3).flat_map(|it| fleet.rig.place.site.names_in(&format!("scratch-w{it}"))));
        left.is_empty().then_some(()).ok_or(format!("{left:?} are left"))
    });
}
