//! The simulator's own run in the test suite. `scripts/planted-bugs` shows that it can fail.

use std::cell::RefCell;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::rc::Rc;

use lockstep_sim::{Measure, Scale, Seen, run, run_all};
use xxhash_rust::xxh3::Xxh3;

/// The faults and paths that [`Scale::Peers`] is there for. The last two are rare.
const COPIES_AND_MOVES: [Seen; 16] = [
    Seen::MachineLost,
    Seen::OwnerAndHoldersKilled,
    Seen::AllWorkersKilled,
    Seen::CopyDamaged,
    Seen::DamagedCopyFound,
    Seen::WorkerSlowed,
    Seen::MachineGivenNotice,
    Seen::WorkerStartedLate,
    Seen::MovedToJoiner,
    Seen::MovedFromLeaver,
    Seen::MovedForSpeed,
    Seen::NoRoomForCopy,
    Seen::CheckpointShed,
    Seen::ReplacedDuringCheckpoint,
    Seen::MoveFailed,
    Seen::UploadCarriedOn,
];

/// And those of [`Scale::LostParts`].
const LOST_PARTS: [Seen; 5] =
    [Seen::CommittedPartSpoilt, Seen::Retracting, Seen::PartErased, Seen::Retracted, Seen::MarkerReplaced];

/// And those of [`Scale::LogFiles`].
const LOG_FILES: [Seen; 3] = [Seen::LogFileSpoilt, Seen::LogFileRepaired, Seen::ZombieFilledHole];

#[test]
fn every_promise_holds_in_five_hundred_runs() {
    let summary = run_all(10_000..10_500, Scale::Small);
    let failures = Vec::from_iter(summary.failures.iter().map(ToString::to_string));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for event in [Seen::ReplacedInMidFrame, Seen::ReplacedTwiceInAFrame, Seen::OldConnectionDeliveredLate] {
        assert!(summary.coverage.count(event) > 0, "no run had {event:?}");
    }
}

#[test]
fn a_job_whose_three_members_all_hear_nobody_tries_its_spares() {
    for seed in [925, 1227] {
        let summary = run(seed, Scale::Small, None);
        assert!(summary.failures.is_empty(), "{}", summary.failures[0]);
    }
}

#[test]
fn a_hundred_and_fifty_workers_come_through_their_faults() {
    let summary = run(0, Scale::Wide(150), None);
    assert!(summary.failures.is_empty(), "{}", summary.failures[0]);
    assert!(summary.coverage.count(Seen::Rollback) > 0 && summary.coverage.count(Seen::Done) > 0);
}

#[test]
fn a_hundred_and_fifty_workers_on_uneven_machines_come_through_their_faults() {
    let summary = run(0, Scale::WideSharing(150), None);
    assert!(summary.failures.is_empty(), "{}", summary.failures[0]);
    for event in [Seen::RelayedOnUnevenMachines, Seen::Rollback, Seen::Done] {
        assert!(summary.coverage.count(event) > 0, "the run had no {event:?}");
    }
}

#[test]
fn every_promise_holds_in_ten_thousand_runs_that_take_every_path() {
    let summary = run_all(0..10_000, Scale::Small);
    println!("{}", summary.coverage);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    // These runs have no priorities, so only a job that has passed another is preempted.
    // No job may lose its output after its commit here. The races for outputs have those that do.
    // Restores have runs of their own too, and so have lost records, without which no upload is an orphan.
    // So has the fallback to an older checkpoint or to the start, because here the workers nearly always have the newest.
    let usual = Seen::ALL.iter().filter(|event| {
        ![
            Seen::DiskLost,
            Seen::ZoneLost,
            Seen::SegmentDecoded,
            Seen::StoredWhilePaused,
            Seen::Preempted,
            Seen::LostRaceToPublish,
            Seen::StoreRestored,
            Seen::OrphanAborted,
            Seen::FellBackOneCheckpoint,
            Seen::FellBackToStart,
        ]
        .contains(event)
    });
    let usual =
        usual.filter(|event| ![&COPIES_AND_MOVES[..], &LOST_PARTS, &LOG_FILES].concat().contains(event));
    let unseen: Vec<_> = usual.filter(|&&event| summary.coverage.count(event) == 0).collect();
    assert!(unseen.is_empty(), "no run had {unseen:?}");
}

#[test]
fn every_promise_holds_in_three_hundred_runs_with_copies_and_moves() {
    check_copies_and_moves(10_000..10_300, &COPIES_AND_MOVES[..COPIES_AND_MOVES.len() - 2]);
}

#[test]
fn every_promise_holds_in_five_thousand_runs_whose_faults_aim_at_copies_and_moves() {
    check_copies_and_moves(0..5000, &COPIES_AND_MOVES);
}

fn check_copies_and_moves(seeds: Range<u64>, expected: &[Seen]) {
    let summary = run_all(seeds, Scale::Peers);
    let failures = Vec::from_iter(summary.failures.iter().map(ToString::to_string));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let unseen = Vec::from_iter(expected.iter().filter(|&&event| summary.coverage.count(event) == 0));
    assert!(unseen.is_empty(), "no run had {unseen:?}");
}

#[test]
fn a_job_that_goes_back_to_a_checkpoint_on_its_way_to_the_store_gives_the_right_answer() {
    let summary = run(1_880_007_703, Scale::Peers, None);
    assert!(summary.failures.is_empty(), "{}", summary.failures[0]);
}

#[test]
fn a_job_that_needs_half_of_its_workers_finds_the_only_three_that_reach_each_other() {
    let summary = run(1_880_014_159, Scale::Small, None);
    assert!(summary.failures.is_empty(), "{}", summary.failures[0]);
}

#[test]
fn every_promise_holds_in_a_thousand_races_for_outputs_that_overlap() {
    let summary = run_all(0..1000, Scale::Overlapping);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for event in [Seen::LostRaceForOutput, Seen::LostRaceToPublish, Seen::Done] {
        assert!(summary.coverage.count(event) > 0, "no run had {event:?}");
    }
}

#[test]
fn a_job_has_the_whole_answer_although_its_store_is_put_back_to_an_earlier_copy() {
    let summary = run_all(0..300, Scale::Restore);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.count(Seen::StoreRestored) > 100 && summary.coverage.count(Seen::Done) > 100);
}

#[test]
fn a_job_has_the_whole_answer_although_a_file_is_lost_after_its_commit() {
    let summary = run_all(0..500, Scale::LostParts);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(LOST_PARTS.iter().all(|&event| summary.coverage.count(event) > 50), "{}", summary.coverage);
    assert!(summary.coverage.count(Seen::OrphanAborted) > 0, "{}", summary.coverage);
}

#[test]
fn every_promise_holds_although_entries_of_the_log_lose_one_of_their_files() {
    let summary = run_all(0..300, Scale::LogFiles);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(LOG_FILES.iter().all(|&event| summary.coverage.count(event) > 0), "{}", summary.coverage);
}

#[test]
fn control_connections_that_stall_or_are_reset_cost_no_attempt() {
    let summary = run_all(0..200, Scale::BadControlConnections);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.count(Seen::ConnectionsReset) > 0 && summary.coverage.count(Seen::Done) > 0);
}

#[test]
fn a_member_that_nobody_hears_is_given_up_soon_and_other_silences_cost_no_attempt() {
    let summary = run_all(0..300, Scale::Silence);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.count(Seen::Rollback) > 0 && summary.coverage.count(Seen::Done) > 0);
}

#[test]
fn a_silent_executor_does_not_make_its_machine_a_suspect() {
    for seed in [3881000063, 3881001259, 3881001850, 3881001911] {
        assert_eq!(run(seed, Scale::Silence, None).failures.first().map(ToString::to_string), None);
    }
}

#[test]
fn an_outage_of_the_whole_network_never_costs_the_checkpoint_on_the_peers() {
    let summary = run_all(0..300, Scale::Outage);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(
        summary.coverage.count(Seen::NetworkDown) > 0 && summary.coverage.count(Seen::ResumedFromPeers) > 0
    );
}

#[test]
fn a_job_neither_goes_back_nor_stops_saving_for_bad_disks_or_workers_that_return_late() {
    let summary = run_all(0..100, Scale::BadDisks);
    assert!(summary.failures.is_empty(), "{}", summary.failures[0]);
    assert!(summary.coverage.count(Seen::ResumedFromPeers) > 50, "{}", summary.coverage);
}

#[test]
fn a_job_keeps_its_checkpoint_when_machines_or_a_zone_go_with_their_disks_or_every_process_restarts() {
    let summary = run_all(0..100, Scale::Disks);
    let failures = Vec::from_iter(summary.failures.iter().map(ToString::to_string));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for event in [
        Seen::MachineLost,
        Seen::ZoneLost,
        Seen::EverythingKilled,
        Seen::WorkerGivenNotice,
        Seen::SegmentDecoded,
    ] {
        assert!(summary.coverage.count(event) > 5, "{}", summary.coverage);
    }
}

#[test]
fn a_job_keeps_its_build_through_a_rolling_upgrade_and_ends_once_that_is_taken_back() {
    let summary = run_all(0..100, Scale::Upgrade);
    let failures = Vec::from_iter(summary.failures.iter().map(ToString::to_string));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(
        [Seen::Paused, Seen::Done].iter().all(|&it| summary.coverage.count(it) > 50),
        "{}",
        summary.coverage
    );
}

#[test]
fn a_worker_that_is_stuck_in_a_write_as_its_holder_dies_still_hands_its_copies_on() {
    check_that_no_holder_is_left_out(Scale::HungWrite);
}

#[test]
fn an_unfit_worker_whose_holder_has_no_room_for_its_states_still_hands_them_on() {
    check_that_no_holder_is_left_out(Scale::FullDisks);
}

#[test]
fn workers_whose_leader_freezes_as_it_drops_them_take_no_checkpoint_that_is_abandoned() {
    let summary = run_all(0..100, Scale::Unled);
    let failures = Vec::from_iter(summary.failures.iter().map(ToString::to_string));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let [takeovers, rollbacks, abandoned] =
        [Seen::Takeover, Seen::Rollback, Seen::WholeCheckpointAbandoned].map(|it| summary.coverage.count(it));
    assert!(takeovers > 50 && rollbacks > 50 && abandoned == 0, "{}", summary.coverage);
    // The members are halted while they load, so there is no checkpoint to lose or to resume from.
    let counts = [Seen::PeerCheckpointLost, Seen::ResumedFromPeers].map(|it| summary.coverage.count(it));
    assert_eq!(counts, [0, 0], "{}", summary.coverage);
}

fn check_that_no_holder_is_left_out(scale: Scale) {
    let summary = run_all(0..100, scale);
    let failures = Vec::from_iter(summary.failures.iter().map(ToString::to_string));
    assert!(summary.coverage.count(Seen::ResumedFromPeers) > 50, "{}", summary.coverage);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn workers_that_return_with_a_checkpoint_which_the_job_has_given_up_do_not_bring_it_back() {
    let summary = run_all(0..100, Scale::Abandonment);
    let failures = Vec::from_iter(summary.failures.iter().map(ToString::to_string));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.count(Seen::PeerCheckpointLost) > 50, "{}", summary.coverage);
}

#[test]
fn a_job_that_restarts_on_old_disks_resumes_from_the_newer_checkpoint_in_the_store() {
    let summary = run_all(0..40, Scale::OldDisks);
    let failures = Vec::from_iter(summary.failures.iter().map(ToString::to_string));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.count(Seen::RestoredFromStore) > 20, "{}", summary.coverage);
}

#[test]
fn a_job_whose_newest_checkpoint_is_damaged_everywhere_falls_back_to_the_one_before() {
    let summary = run_all(0..100, Scale::Fallback);
    let failures = Vec::from_iter(summary.failures.iter().map(ToString::to_string));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for event in [Seen::FellBackOneCheckpoint, Seen::RestoredFromStore, Seen::Done] {
        assert!(summary.coverage.count(event) > 50, "{}", summary.coverage);
    }
}

#[test]
fn a_job_whose_only_checkpoint_is_damaged_everywhere_starts_again() {
    let summary = run_all(0..20, Scale::FalseStart);
    assert_eq!(Vec::from_iter(summary.failures.iter().map(ToString::to_string)), [""; 0]);
    assert!(summary.coverage.count(Seen::FellBackToStart) > 5, "{}", summary.coverage);
}

#[test]
fn four_jobs_that_compete_for_workers_all_end() {
    let summary = run_all(0..100, Scale::Crowd);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.count(Seen::Paused) > 30 && summary.coverage.count(Seen::Done) > 200);
}

#[test]
fn a_job_that_yields_its_workers_keeps_the_checkpoint_that_they_had() {
    let summary = run_all(0..100, Scale::Rivals);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.count(Seen::StoredWhilePaused) > 30, "{}", summary.coverage);
}

#[test]
fn jobs_preempt_only_those_after_them_and_all_end() {
    let summary = run_all(0..200, Scale::Priorities);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.count(Seen::Preempted) > 20, "{}", summary.coverage);
}

#[test]
fn workers_that_were_started_for_one_job_serve_no_other_and_all_jobs_end() {
    let summary = run_all(0..100, Scale::Runs);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.count(Seen::Paused) > 30, "{}", summary.coverage);
}

#[test]
fn the_workers_of_a_paused_job_save_its_checkpoint_before_they_all_leave() {
    let summary = run_all(0..100, Scale::Exodus);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(summary.coverage.count(Seen::StoredWhilePaused) > 30, "{}", summary.coverage);
}

#[test]
fn the_lead_settles_on_the_coordinator_that_reaches_most_workers() {
    let summary = run_all(0..100, Scale::Divide);
    let failures: Vec<String> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let [takeovers, done, cancelled] =
        [Seen::Takeover, Seen::Done, Seen::Cancelled].map(|it| summary.coverage.count(it));
    assert!(takeovers > 100 && done + cancelled == 100 && done > 4 * cancelled, "{}", summary.coverage);
}

/// The bounds are in `src/checks/load.rs`, and what each fault may cost in `src/faults/wide.rs`.
#[test]
fn two_thousand_workers_come_through_their_faults_without_flooding_the_coordinator_or_the_store() {
    let summary = run(0, Scale::Wide(2000), None);
    println!("{}{}", summary.coverage, summary.load);
    assert!(summary.failures.is_empty(), "{}", summary.failures[0]);
    assert_eq!(summary.coverage.count(Seen::WorkerKilled), 11);
    assert!(summary.coverage.count(Seen::Rollback) >= 5, "a loss came after the job's end");
    for event in [Seen::SpreadOverSurvivors, Seen::RestoredFromStore, Seen::Takeover, Seen::Done] {
        assert!(summary.coverage.count(event) > 0, "the run had no {event:?}");
    }
    let unmeasured = Measure::ALL.into_iter().find(|&measure| summary.load.peak(measure) == 0);
    assert_eq!(unmeasured, None);
}

#[test]
fn the_seeds_that_have_shown_stale_permits_and_hasty_choices_hold() {
    for (seed, scale) in [
        (2730000576, Scale::Disks),
        (2730009527, Scale::Small),
        (2730001172, Scale::Rivals),
        (2730014137, Scale::Small),
        (870, Scale::Crowd),
        (1799452823016, Scale::Peers),
    ] {
        assert_eq!(run(seed, scale, None).failures.first().map(ToString::to_string), None);
    }
}

#[test]
fn a_seed_replays_exactly_and_no_two_are_alike() {
    let hash_of_trace = |seed| {
        let hasher = Rc::new(RefCell::new(Xxh3::new()));
        let sink = hasher.clone();
        run(seed, Scale::Small, Some(Box::new(move |line| sink.borrow_mut().update(line.as_bytes()))));
        hasher.borrow().digest()
    };
    let mut hashes: Vec<u64> = (0..100).map(hash_of_trace).collect();
    assert_eq!(hashes, Vec::from_iter((0..100).map(hash_of_trace)));
    hashes.sort_unstable();
    hashes.dedup();
    assert_eq!(hashes.len(), 100);
}

#[test]
fn each_planted_bug_still_has_exactly_one_place_in_the_code() {
    let this_crate = Path::new(env!("CARGO_MANIFEST_DIR"));
    for bug in fs::read_dir(this_crate.join("planted")).unwrap() {
        let bug = fs::read_to_string(bug.unwrap().path()).unwrap();
        for substitution in bug.split("\n\n") {
            let [path, sound, _buggy] = substitution.lines().collect::<Vec<_>>()[..] else {
                panic!("a substitution is a path, the sound text and the buggy text: {substitution}")
            };
            let code = fs::read_to_string(this_crate.join("../..").join(path)).unwrap();
            assert_eq!(code.matches(sound).count(), 1, "{path} should have this once: {sound}");
        }
    }
}

fn check_full_links(seeds: Range<u64>, machines: usize) {
    let summary = run_all(seeds, Scale::FullLinks(machines));
    assert!(summary.failures.is_empty(), "{}", summary.failures[0]);
    assert_eq!(summary.coverage.count(Seen::Rollback), 0);
    assert!(summary.coverage.count(Seen::CopyBegun) > 0 && summary.coverage.count(Seen::Done) > 0);
}

#[test]
fn links_that_the_job_has_filled_cost_no_machine_and_no_attempt() {
    check_full_links(0..10, 16);
    check_full_links(0..1, 100);
}

#[test]
fn links_that_the_job_has_filled_cost_none_of_a_thousand_machines() {
    check_full_links(0..1, 1000);
}

#[test]
fn no_sound_machine_is_even_put_on_trial_for_the_jobs_own_files() {
    check_full_links(10..50, 16);
}
