//! An executor's side of recovery, as one state machine that has no I/O and no clock.
//!
//! A [`Member`] lasts as long as its executor. It is handed events and the time, and it decides which attempt
//! is current, what to do next, what to keep between attempts, and what to report. The executor and the
//! simulator each have a driver that performs its [`Task`]s and [`Upload`]s. A driver has three threads:
//!
//! | Thread | Hands in | Asks for |
//! |---|---|---|
//! | The channel to the worker | [`Member::handle_begin`], [`Member::handle_orders`] | [`Member::is_live`], [`Member::take_report`] |
//! | The computation | The [`Event`] that ends each task | [`Member::poll_task`], [`Member::vote`] |
//! | The uploader | The [`Event`] that ends each upload | [`Member::poll_upload`] |
//!
//! Every call names the attempt that its caller works for, because a thread may still be busy with an
//! attempt that a newer one has replaced.

mod attempt;
mod costs;
pub mod inventory;
mod kept;
mod member;
mod outcome;
mod partitions;
pub mod replay;
mod replicas;
mod retry;
mod schedule;
mod stop;
mod task;
mod transfers;

pub use self::costs::{GraphCosts, InputCosts};
pub use self::member::{Member, Released};
pub use self::outcome::Outcome;
pub use self::retry::{Need, Retry};
pub use self::stop::Stopping;
pub use self::task::{Data, Event, Next, Outgoing, Source, Task, Upload};
pub use self::transfers::Item;
