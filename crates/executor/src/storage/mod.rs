//! What every stage needs that reads or writes the store, the input or the output.

pub mod failure;
pub mod overlap;
pub mod probe;
