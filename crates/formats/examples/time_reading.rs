//! Times one thread reading an input, and prints a sum by which two formats of a graph can be compared.
//!
//! `cargo run --release -p lockstep-formats --example time_reading -- URL [--weights] [--strings]`

use std::error::Error;
use std::ops::ControlFlow;
use std::time::Instant;

use lockstep_formats::{Batch, Listing, Reader, Weights};
use lockstep_protocol::{Ids, InputSpec};
use xxhash_rust::xxh3::xxh3_64;

const TRIALS: usize = 5;
const SPLITS: usize = 4;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let edges = lockstep_store::absolute_url(
        &arguments.next().ok_or("usage: time_reading URL [--weights] [--strings]")?,
    )?;
    let flags = Vec::from_iter(arguments);
    let has = |flag: &str| flags.iter().any(|given| given == flag);
    let weights = if has("--weights") { Weights::Any } else { Weights::Ignored };
    let ids = if has("--strings") { Ids::String } else { Ids::Number };
    let input = InputSpec { edges, ids, ..InputSpec::default() };
    let start = Instant::now();
    let listing = Listing::list(&input)?;
    println!("listed in {:.3} s", start.elapsed().as_secs_f64());
    let reader = Reader::new(&listing, &input, weights)?;
    for _ in 0..TRIALS {
        let (start, mut edges, mut sum) = (Instant::now(), 0, 0u64);
        for split in listing.splits(SPLITS) {
            let sink = &mut |batch: Batch| {
                if let Batch::Edges { sources, targets, .. } = batch {
                    edges += sources.len();
                    sum = sources.iter().chain(targets).fold(sum, |sum, &id| sum.wrapping_add(id));
                }
                ControlFlow::Continue(())
            };
            match ids {
                Ids::Number => reader.read(&split, sink)?,
                Ids::String | Ids::Binary => {
                    reader.read_strings(&split, &|id| xxh3_64(id.as_bytes()), sink)?
                }
            }
        }
        let nanoseconds = start.elapsed().as_nanos() as f64 / edges as f64;
        println!("{nanoseconds:.2} ns an edge, {edges} edges, ids sum to {sum}");
    }
    Ok(())
}
