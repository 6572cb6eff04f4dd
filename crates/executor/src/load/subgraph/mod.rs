//! Turns the input into the graph that the job has asked for, with `--within`, `--without` and `--distinct`.
//!
//! Vertices are left out as each split is read (`sifter.rs`), so the spools and all later stages see only the subgraph.
//! The members agree beforehand which those are (`sieve.rs`). Repeated edges are left out later (`repeats.rs`).

mod key_set;
mod marks;
mod questions;
mod repeats;
mod sieve;
mod sifter;

pub use self::repeats::{Merging, Repeats};
pub use self::sieve::{Ask, Sieve};
pub use self::sifter::Sifter;
