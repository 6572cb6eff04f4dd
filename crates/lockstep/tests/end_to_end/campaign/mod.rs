//! The random campaign: rounds of concurrent jobs under random faults, each held to the promises.
//!
//! A round's suite and seed fix its graphs, its jobs, its faults and the progress at which each strikes.
//! They do not fix how real processes interleave, so a seed that failed may need several runs to fail again.

mod client;
mod fault;
mod long_graphs;
mod plan;
mod programs;
mod round;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::{env, fs, thread};

use lockstep_protocol::{JobState, JobStatus};
use parking_lot::Mutex;

use self::plan::Suite;
use self::round::Round;
use crate::support::side_by_side;

#[derive(Default)]
struct Summary {
    counts: BTreeMap<String, usize>,
    failed_seeds: Vec<u64>,
}

impl Summary {
    fn add(&mut self, round: &Round) {
        let mut count = |what: String, more: usize| *self.counts.entry(what).or_default() += more;
        count(format!("rounds on a {}", round.storage), 1);
        for record in &round.records {
            let was_struck = round.strikes.iter().any(|strike| strike.status.job.0 == record.id);
            let rollbacks = record.statuses.last().map_or(0, |status| status.attempt.0.saturating_sub(1));
            count("jobs".into(), 1);
            count(format!("jobs faulted on a {}", round.storage), was_struck.into());
            count("jobs faulted with relayed exchange".into(), (was_struck && round.is_relayed).into());
            count("jobs that rolled back".into(), (rollbacks > 0).into());
            count("jobs compared byte for byte".into(), record.must_keep_bits.into());
            count("jobs that settled".into(), record.has_settled.into());
            count("jobs that always compress".into(), record.submitted.contains("--compress always").into());
            count("jobs with string ids".into(), record.submitted.contains("--ids string").into());
            count("jobs with initial values".into(), record.submitted.contains("--initial").into());
            let program = record.submitted.split(' ').next().unwrap();
            let resumed = record.statuses.array_windows().filter(|[before, after]| {
                after.attempt > before.attempt && is_saved_midway(after, record.statuses.last().unwrap())
            });
            count(
                "jobs compared with a strict run's rows".into(),
                record.clean.as_ref().is_some_and(|it| it.strict_rows.is_some()).into(),
            );
            count(format!("jobs of {program}"), 1);
            count(format!("jobs of {program} faulted"), was_struck.into());
            count(format!("rollbacks of {program} to a checkpoint midway"), resumed.count());
            count(
                "jobs that found regions".into(),
                record.statuses.iter().any(|it| it.phases.regions > 0.0).into(),
            );
            count("rollbacks".into(), rollbacks as usize);
            count("statuses checked".into(), record.statuses.len());
            count("listings checked".into(), record.listings.len());
        }
        for strike in &round.strikes {
            count("faults".into(), 1);
            count(format!("faults of kind {:?}", strike.kind), 1);
            count(format!("faults while {:?}", strike.status.state), 1);
            let JobStatus { state, phases, .. } = strike.status;
            let is_in_regions = state == JobState::Loading && phases.regions > 0.0 && phases.shuffle == 0.0;
            count("faults while finding regions".into(), is_in_regions.into());
        }
        count("violations".into(), round.violations.len());
    }
}

/// Whether a job has a checkpoint that is neither of its start nor of its `end`.
fn is_saved_midway(status: &JobStatus, end: &JobStatus) -> bool {
    status.checkpoint_superstep.is_some_and(|superstep| (2..end.superstep).contains(&superstep))
}

/// Leaves each round's record in `folder`, and fails if any promise was broken.
fn campaign(suite: Suite, seeds: Range<u64>, at_once: u64, folder: &Path) -> BTreeMap<String, usize> {
    fs::create_dir_all(folder).unwrap();
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let next_seed = || seeds.lock().next();
    side_by_side(0..at_once, |_| {
        while let Some(seed) = next_seed() {
            let file = folder.join(format!("{suite:?}-{seed}.json"));
            let playing =
                thread::Builder::new().name(format!("seed {seed}")).spawn(move || round::play(suite, seed));
            let violations = playing.unwrap().join().map_or(vec!["the round panicked".into()], |round| {
                fs::write(&file, serde_json::to_vec(&round).unwrap()).unwrap();
                summary.lock().add(&round);
                round.violations
            });
            if !violations.is_empty() {
                eprintln!("seed {seed} failed: {violations:#?}\nIts record is in {}", file.display());
                summary.lock().failed_seeds.push(seed);
            }
        }
    });
    let Summary { counts, failed_seeds } = summary.into_inner();
    println!("{suite:?}:");
    counts.iter().for_each(|(what, count)| println!("{count:8} {what}"));
    assert!(failed_seeds.is_empty(), "{failed_seeds:?} failed; repeat one with `scripts/campaign 1 SEED`");
    counts
}

#[test]
fn a_short_campaign_breaks_no_promise() {
    let counts =
        campaign(Suite::Strict, 1..4, 3, &Path::new(env!("CARGO_TARGET_TMPDIR")).join("short-campaign"));
    assert!(counts["jobs faulted on a folder"] > 0 && counts["jobs faulted on a bucket"] > 0);
    assert!(counts["jobs faulted with relayed exchange"] > 0);
}

#[test]
fn a_short_campaign_on_long_graphs_breaks_no_promise() {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("short-campaign");
    let counts = campaign(Suite::LongGraphs, 1..2, 1, &folder);
    assert!(counts["jobs of sssp faulted"] > 0 && counts["jobs that found regions"] > 0);
}

#[test]
#[ignore = "takes minutes; run it with scripts/campaign"]
fn a_long_campaign_of_strict_jobs_breaks_no_promise() {
    long_campaign(Suite::Strict);
}

#[test]
#[ignore = "takes minutes; run it with scripts/campaign"]
fn a_long_campaign_on_long_graphs_breaks_no_promise() {
    long_campaign(Suite::LongGraphs);
}

#[test]
#[ignore = "takes minutes; run it with scripts/campaign"]
fn a_long_campaign_of_users_programs_breaks_no_promise() {
    long_campaign(Suite::Programs);
}

fn long_campaign(suite: Suite) {
    let setting = |name: &str, default: u64| env::var(name).map_or(default, |value| value.parse().unwrap());
    let (first_seed, rounds) = (setting("CAMPAIGN_FIRST_SEED", 1), setting("CAMPAIGN_ROUNDS", 100));
    let at_once = setting("CAMPAIGN_AT_ONCE", thread::available_parallelism().unwrap().get() as u64);
    campaign(
        suite,
        first_seed..first_seed + rounds,
        at_once,
        &Path::new(env!("CARGO_TARGET_TMPDIR")).join("campaign"),
    );
}
