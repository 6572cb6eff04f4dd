//! Runs many seeds on all cores, or traces one.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use lockstep_sim::{Scale, Summary};

/// With `--until-failure`, this many seeds run between looks at the outcome.
const BATCH_SEEDS: u64 = 500;

/// Drives Lockstep's control code through simulated faults. RAYON_NUM_THREADS limits the threads.
#[derive(Parser)]
struct Options {
    // The flags that choose a suite aim all faults at one subject, which finds its bugs in fewer seeds. That gain
    // was not measured for all of them. They are off because each leaves the other faults out, so give one after
    // a change to its subject. The other flags only change what is run or shown. See journal/simulator.md.
    /// The first seed to run
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    /// Run one job on this many workers in each seed, and bound the load on the coordinator and the store
    #[arg(long, group = "suite", value_parser = clap::value_parser!(u32).range(100..))]
    workers: Option<u32>,
    /// Put those workers on machines of up to eight each
    #[arg(long, requires = "workers")]
    sharing: bool,
    /// Run one job on this many machines, whose links its own files fill, which must cost no machine and no attempt
    #[arg(long, group = "suite", value_name = "MACHINES", value_parser = clap::value_parser!(u32).range(8..))]
    full_links: Option<u32>,
    /// Race two jobs for one output in each seed, through a link or for a folder inside it
    #[arg(long, group = "suite")]
    overlapping: bool,
    /// Only stall and reset the connections between workers and coordinators, which must cost no attempt
    #[arg(long, group = "suite")]
    bad_control_connections: bool,
    /// Run one longer job in each seed, with faults that aim at its copies on peers and at its moves
    #[arg(long, group = "suite")]
    peers: bool,
    /// Only silence one member, which must be noticed soon if nobody hears it, and otherwise cost no attempt
    #[arg(long, group = "suite")]
    silence: bool,
    /// Only take the whole network down for a while, which must not cost the checkpoint on the peers
    #[arg(long, group = "suite")]
    outage: bool,
    /// Put the store back to an earlier copy in the middle of one job
    #[arg(long, group = "suite")]
    restore: bool,
    /// Cut each coordinator off from some workers, which must leave the lead with the one that reaches most
    #[arg(long, group = "suite")]
    divide: bool,
    /// Also lose or damage a file of the output after its commit
    #[arg(long, group = "suite")]
    lost_parts: bool,
    /// Also lose or damage one of the two files of some entries of the log
    #[arg(long, group = "suite")]
    log_files: bool,
    /// Hang one member's write of its part and kill its holder, which must not cost the checkpoint on the peers
    #[arg(long, group = "suite")]
    hung_write: bool,
    /// Kill a member and fill the scratch disks of the others, which must not cost that checkpoint either
    #[arg(long, group = "suite")]
    full_disks: bool,
    /// Have four jobs that can spare no member compete for the workers
    #[arg(long, group = "suite")]
    crowd: bool,
    /// Have workers return with all of a checkpoint that the job has given up, which it must not resume from
    #[arg(long, group = "suite")]
    abandonment: bool,
    /// Restart everything on earlier copies of the disks, whose checkpoint must not beat the store's newer one
    #[arg(long, group = "suite")]
    old_disks: bool,
    /// Damage the newest checkpoint in the store and all files on workers, so that the job needs the one before
    #[arg(long, group = "suite")]
    fallback: bool,
    /// Damage the first checkpoint in the same way, so that the job must start again
    #[arg(long, group = "suite")]
    false_start: bool,
    /// Take a member from each of several jobs for long, so that the younger must save their checkpoints and yield
    #[arg(long, group = "suite")]
    rivals: bool,
    /// Freeze the leader as it drops members that load, which must take no checkpoint that is then abandoned
    #[arg(long, group = "suite")]
    unled: bool,
    /// As --rivals, but all jobs except the first have workers of their own, which no other job may get
    #[arg(long, group = "suite")]
    runs: bool,
    /// Give notice to all workers of paused jobs, which must save their checkpoints before they leave
    #[arg(long, group = "suite")]
    exodus: bool,
    /// Lose machines or a zone with their disks, or every process, which must not cost the checkpoint that is called safe
    #[arg(long, group = "suite")]
    disks: bool,
    /// Have disks fill up or fail in passing, or workers stay away for long, which must neither cost a checkpoint nor end saving
    #[arg(long, group = "suite")]
    bad_disks: bool,
    /// Have five jobs of different priorities and sizes compete, so that they backfill and preempt each other
    #[arg(long, group = "suite")]
    priorities: bool,
    /// Restart the processes one by one with another build, and go back, while a job keeps to its own or starts again
    #[arg(long, group = "suite")]
    upgrade: bool,
    /// Stop soon after the first seed that fails
    #[arg(long)]
    until_failure: bool,
    /// Run only this seed, and print all that happens
    #[arg(long, value_name = "SEED", conflicts_with_all = ["from", "seeds"])]
    trace: Option<u64>,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let small = match options {
        Options { full_links: Some(machines), .. } => Scale::FullLinks(machines as usize),
        Options { overlapping: true, .. } => Scale::Overlapping,
        Options { bad_control_connections: true, .. } => Scale::BadControlConnections,
        Options { peers: true, .. } => Scale::Peers,
        Options { silence: true, .. } => Scale::Silence,
        Options { outage: true, .. } => Scale::Outage,
        Options { lost_parts: true, .. } => Scale::LostParts,
        Options { log_files: true, .. } => Scale::LogFiles,
        Options { restore: true, .. } => Scale::Restore,
        Options { unled: true, .. } => Scale::Unled,
        Options { hung_write: true, .. } => Scale::HungWrite,
        Options { full_disks: true, .. } => Scale::FullDisks,
        Options { abandonment: true, .. } => Scale::Abandonment,
        Options { old_disks: true, .. } => Scale::OldDisks,
        Options { fallback: true, .. } => Scale::Fallback,
        Options { false_start: true, .. } => Scale::FalseStart,
        Options { divide: true, .. } => Scale::Divide,
        Options { crowd: true, .. } => Scale::Crowd,
        Options { priorities: true, .. } => Scale::Priorities,
        Options { rivals: true, .. } => Scale::Rivals,
        Options { runs: true, .. } => Scale::Runs,
        Options { exodus: true, .. } => Scale::Exodus,
        Options { bad_disks: true, .. } => Scale::BadDisks,
        Options { disks: true, .. } => Scale::Disks,
        Options { upgrade: true, .. } => Scale::Upgrade,
        _ => Scale::Small,
    };
    let wide = if options.sharing { Scale::WideSharing } else { Scale::Wide };
    let scale = options.workers.map_or(small, |workers| wide(workers as usize));
    let failures = match options.trace {
        Some(seed) => {
            // The machines' own log lines fall between the trace's.
            tracing_subscriber::fmt()
                .without_time()
                .with_ansi(false)
                .with_max_level(tracing::Level::DEBUG)
                .init();
            lockstep_sim::run(seed, scale, Some(Box::new(|line| println!("{line}")))).failures
        }
        None => {
            let began = Instant::now();
            let (mut summary, mut done) = (Summary::default(), 0);
            let batch = if options.until_failure { BATCH_SEEDS } else { options.seeds };
            while done < options.seeds && summary.failures.is_empty() {
                let first = options.from + done;
                done = options.seeds.min(done + batch);
                summary = summary.merge(lockstep_sim::run_all(first..options.from + done, scale));
            }
            print!("{}{}", summary.coverage, summary.load);
            println!("{} of {} seeds failed, in {:.1?}", summary.failures.len(), done, began.elapsed());
            summary.failures
        }
    };
    failures.iter().for_each(|failure| println!("{failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
