//! `bench/main-job`, run small. No time is asserted.

use serde_json::Value;

use crate::support::{Process, Site};

/// Returns the trials that the last line lists. The script fails unless it has verified each.
fn main_job(options: &str) -> Vec<Value> {
    let site = Site::new();
    let mut command = site.program(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/main-job"));
    command.args(["--binary", env!("CARGO_BIN_EXE_lockstep")]).args(options.split(' '));
    let stdout = Process::spawn(command).finish().succeeded().stdout;
    assert_eq!(site.names_in("tmp"), [""; 0]);
    let result: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    result["trials"].as_array().unwrap().clone()
}

#[test]
fn every_trial_is_reported_with_its_phases_and_memory() {
    // A few iterations could fall between two reports to the coordinator, and be counted as no time.
    let trials = main_job(
        "--kind power-law --scale 10 --workers 2 --iterations 2000 --trials 2 -- --output-format tsv",
    );
    assert_eq!(trials.len(), 2);
    for trial in trials {
        assert_eq!(trial["edges"], 16 << 10);
        for figure in ["load", "compute", "write", "total", "command", "bytes_an_edge"] {
            assert!(trial[figure].as_f64() > Some(0.0), "{trial}");
        }
    }
}

/// On a graph this small, loading and writing may pass unseen, but thousands of iterations cannot.
#[test]
fn the_schedule_of_faults_costs_the_job_workers() {
    let trial = &main_job("--scale 10 --workers 4 --iterations 20000 --trials 1 --faults")[0];
    assert!(trial["faults"].as_array().unwrap().iter().any(|fault| fault["signal"] == "SIGSTOP"), "{trial}");
    assert!(trial["attempt"].as_u64() > Some(1) && trial["workers_left"].as_u64() < Some(4), "{trial}");
}
