//! The way of a busy superstep's messages, which travel without ids.
//!
//! A member has a *slot* for each distinct target of its edges. The edge loop (`rows.rs`) folds messages into
//! the slots, a stripe of them at a time (`stripe.rs`). A relay may combine them again (`relay.rs`), and the
//! target's owner folds them into its vertices (`inflow.rs`). The plan has fixed what each slot stands for.

pub mod inflow;
pub mod relay;
pub mod rows;
pub mod stripe;
