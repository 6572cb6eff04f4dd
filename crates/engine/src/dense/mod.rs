//! Delivers the messages of a dense superstep, which is a sparse matrix-vector product. They travel without ids.
//!
//! As in Gemini, a member has a *mirror* of each distinct target of its edges, in which it combines that target's messages.
//! The plan has fixed which vertex each mirror stands for. A *row* is the list of a block's edges to one target, and a *stripe* has
//! the rows of as many mirrors as fit in the cache.
//!
//! 1. Each vertex leaves the one value that it sends to all its neighbours (`outgoing.rs`).
//! 2. The edge loop combines the values along each row into a total (`totals.rs`). It reads the edges' pages in order (`wave.rs`).
//! 3. The totals are folded into their mirrors (`rows.rs`), one stripe at a time (`stripe.rs`). Totals that a stripe would be slow to
//!    compute are left for it in bins beforehand, which is propagation blocking (`bins.rs`).
//! 4. A relay may combine the mirrors of its worker row again (`relay.rs`).
//! 5. The target's owner folds what arrives into its vertices' inboxes (`receive_map.rs`).

pub mod bins;
pub mod lane;
mod non_temporal;
pub mod outgoing;
pub mod receive_map;
pub mod relay;
pub mod rows;
pub mod stripe;
pub mod totals;
pub mod wave;
