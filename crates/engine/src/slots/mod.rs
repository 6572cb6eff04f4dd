//! The way of a busy superstep's messages, which travel without ids.
//!
//! A member has a *slot* for each distinct target of its edges. The edge loop (`totals.rs`) combines the messages of
//! each row, and those totals are folded into the rows' slots (`rows.rs`), a stripe of them at a time (`stripe.rs`).
//! Totals that a stripe would be slow to compute are left for it in bins (`bins.rs`). All this reads pages in order (`wave.rs`). A relay may combine slots again
//! (`relay.rs`), and the target's owner folds them into its vertices (`inflow.rs`). The plan has fixed what each slot
//! stands for.

pub mod bins;
pub mod inflow;
pub mod lane;
pub mod outgoing;
pub mod relay;
pub mod rows;
pub mod stripe;
pub mod totals;
pub mod wave;
