//! The coordinator and the worker as pure state machines.
//!
//! A [`Machine`] is handed events and the time, and gives actions. Nothing here touches a socket, a
//! clock, a thread or a store, and all randomness comes from a seed, so the same events always give the
//! same actions. `lockstep-node` drives these machines with real I/O, and a simulator can drive them too.
//!
//! | Module | Subject |
//! |---|---|
//! | [`coordinator`] | Leadership, the leader's step, and answers to clients |
//! | `membership` | Which workers are there, and what each is told |
//! | `permits` | The semaphore that bounds transfers to and from the store |
//! | `scheduler` | Which job gets which workers |
//! | `job` | One job: its attempts, their health and placement, checkpoints and status |
//! | `output` | The claim on an output folder, and the commit |
//! | `opinion` | Whether a file that one machine finds fault with is sound on another |
//! | [`log`], [`ledger`] | The create-only log of decisions, and what its entries add up to |
//! | [`sealed`] | The versioned encoding of the log and the histories |
//! | [`worker`] | Finding the leader, and minding the executor |
//! | [`io`] | Single store operations, and tasks made of several |

mod action;
mod config;
pub mod coordinator;
pub mod fingerprint;
pub mod io;
mod job;
pub mod ledger;
pub mod log;
mod membership;
mod opinion;
mod output;
mod periods;
mod permits;
mod scheduler;
pub mod sealed;
mod time;
pub mod worker;

pub use fingerprint::of as fingerprint_of;
pub use job::status::describe;
pub use time::{GRACE, Tick};

/// Names one connection between a coordinator and a worker or client, at one of its ends. Never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A driver hands over the events that it has, takes actions until there are none, and then waits for
/// the next event or for [`Machine::wake_at`]. Time never goes back.
pub trait Machine {
    type Event;
    type Action;

    /// Only takes note, in time that does not grow with the cluster. Decisions wait for `poll_action`,
    /// so that a burst of events is judged once.
    fn handle(&mut self, now: Tick, event: Self::Event);
    fn poll_action(&mut self, now: Tick) -> Option<Self::Action>;
    fn wake_at(&self) -> Tick;
}
