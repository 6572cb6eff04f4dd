//! One libFuzzer binary with a target for each of Lockstep's decoders. `scripts/fuzz` builds and runs it.
//!
//! A target fails by a panic, a hang, a large allocation, an access that AddressSanitizer objects to, or an
//! answer that differs from its oracle's. An input's first byte usually chooses among a target's variants.

#![no_main]

mod cluster;
mod control;
mod handshake;
mod hostile;
mod inputs;
mod kept_files;
mod mesh;
mod parquet;
mod pieces;
mod saved;
mod segments;
mod text;

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs, panic, process};

use libfuzzer_sys::{Corpus, fuzz_mutator, fuzz_target, fuzzer_mutate};

type Seeds = Vec<Vec<u8>>;

struct Target {
    name: &'static str,
    /// Valid inputs, from the real encoders.
    seeds: fn() -> Seeds,
    /// Gives `None` if the input was refused.
    run: fn(&[u8]) -> Option<()>,
}

const TARGETS: &[Target] = &[
    Target { name: "handshake", seeds: handshake::seeds, run: handshake::first_bytes },
    Target { name: "control", seeds: control::message_seeds, run: control::message },
    Target { name: "log", seeds: control::log_seeds, run: control::log },
    Target { name: "segments", seeds: segments::seeds, run: segments::connections },
    Target { name: "frames", seeds: mesh::frame_seeds, run: mesh::frames },
    Target { name: "supersteps", seeds: mesh::superstep_seeds, run: mesh::supersteps },
    Target { name: "shuffle", seeds: mesh::shuffle_seeds, run: mesh::shuffle },
    Target { name: "bundle", seeds: saved::bundle_seeds, run: saved::bundle },
    Target { name: "kept-files", seeds: kept_files::seeds, run: kept_files::connections },
    Target { name: "checkpoint", seeds: saved::checkpoint_seeds, run: saved::checkpoint },
    Target { name: "partition", seeds: saved::partition_seeds, run: saved::partition },
    Target { name: "prepared", seeds: saved::prepared_seeds, run: saved::prepared },
    Target { name: "text", seeds: text::edge_seeds, run: text::edges },
    Target { name: "strings", seeds: text::string_seeds, run: text::strings },
    Target { name: "dimacs", seeds: text::dimacs_seeds, run: text::dimacs },
    Target { name: "compressed", seeds: text::compressed_seeds, run: text::compressed },
    Target { name: "parquet", seeds: parquet::seeds, run: parquet::read },
    Target { name: "webgraph", seeds: inputs::webgraph_seeds, run: inputs::webgraph },
    Target { name: "generated", seeds: inputs::generated_seeds, run: inputs::generated },
    Target { name: "hostile", seeds: hostile::seeds, run: hostile::read },
];

/// Without a known one, the binary lists them.
static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("LOCKSTEP_FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(0)
    })
});
static SEEDS: LazyLock<Seeds> = LazyLock::new(|| (TARGET.seeds)());

/// Coverage varies a little with threads and hash tables, and so would all inputs that it guides. A run
/// that must repeat exactly keeps nothing that it finds, and makes each input from a seed.
static IS_REPEATABLE: LazyLock<bool> = LazyLock::new(|| env::var_os("LOCKSTEP_FUZZ_REPEATABLE").is_some());

fn start() {
    // Rust's `main` ignores this signal, but libFuzzer's does not, so a `writev` to a closed socket would end the run.
    // SAFETY: ignoring a signal installs no handler.
    unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
    // A program may panic on state or messages that it never made. The engine catches that, and fails the job.
    let abort = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let programs = ["crates/programs/", "crates/lockstep/examples/"];
        if !panic.location().is_some_and(|place| programs.iter().any(|it| place.file().contains(it))) {
            abort(panic);
        }
    }));
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
    for (number, seed) in SEEDS.iter().enumerate() {
        assert!((TARGET.run)(seed).is_some(), "seed {number} is refused, so the target would test little");
        if let Some(corpus) = env::var_os("LOCKSTEP_FUZZ_CORPUS") {
            fs::write(Path::new(&corpus).join(format!("seed-{number}")), seed).unwrap();
        }
    }
}

fuzz_target!(init: start(), |input: &[u8]| -> Corpus {
    (TARGET.run)(input);
    if *IS_REPEATABLE { Corpus::Reject } else { Corpus::Keep }
});

fuzz_mutator!(|buffer: &mut [u8], bytes: usize, most_bytes: usize, random: u32| {
    if !*IS_REPEATABLE {
        return fuzzer_mutate(buffer, bytes, most_bytes);
    }
    let (seed, changes) = (&SEEDS[random as usize / 4 % SEEDS.len()], 1 + random % 4);
    let bytes = seed.len().min(most_bytes);
    buffer[..bytes].copy_from_slice(&seed[..bytes]);
    (0..changes).fold(bytes, |bytes, _| fuzzer_mutate(buffer, bytes, most_bytes))
});
