//! Delivers the messages of a dense superstep, which is a sparse matrix-vector product. They travel without ids.
//!
//! As in Gemini, a member has a *mirror* of each distinct target of its edges, in which it combines that target's messages.
//! The edge loop (`totals.rs`) combines the messages of
//! each row, and those totals are folded into the rows' mirrors (`rows.rs`), a stripe of them at a time (`stripe.rs`).
//! Totals that a stripe would be slow to compute are left for it in bins (`bins.rs`). All this reads pages in order (`wave.rs`). A relay may combine mirrors again
//! (`relay.rs`), and the target's owner folds them into its vertices (`receive_map.rs`). The plan has fixed what each mirror
//! stands for.

pub mod bins;
pub mod lane;
pub mod outgoing;
pub mod receive_map;
pub mod relay;
pub mod rows;
pub mod stripe;
pub mod totals;
pub mod wave;
