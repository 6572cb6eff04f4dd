//! Runs many seeds on all cores, or traces one.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;

/// Drives Lockstep's control code through simulated faults. RAYON_NUM_THREADS limits the threads.
#[derive(Parser)]
struct Options {
    /// The first seed to run
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    /// Run only this seed, and print all that happens
    #[arg(long, value_name = "SEED", conflicts_with_all = ["from", "seeds"])]
    trace: Option<u64>,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let failures = match options.trace {
        Some(seed) => {
            // The machines' own log lines fall between the trace's.
            tracing_subscriber::fmt()
                .without_time()
                .with_ansi(false)
                .with_max_level(tracing::Level::DEBUG)
                .init();
            Vec::from_iter(lockstep_sim::run(seed, Some(Box::new(|line| println!("{line}")))).err())
        }
        None => {
            let began = Instant::now();
            let summary = lockstep_sim::run_all(options.from..options.from + options.seeds);
            print!("{}", summary.coverage);
            println!(
                "{} of {} seeds failed, in {:.1?}",
                summary.failures.len(),
                options.seeds,
                began.elapsed()
            );
            summary.failures
        }
    };
    failures.iter().for_each(|failure| println!("{failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
