//! The promises, checked against what happens in the stores and what clients are told.
//!
//! The checks keep their own account of each job, in `facts`. They never look inside a coordinator,
//! and share no logic with its ledger.
//!
//! | Module | Checked |
//! |---|---|
//! | `log` | At each entry: leadership, attempts, checkpoints, the commit. At each superstep: the attempt's worker set |
//! | `members` | When an executor begins an attempt, and after each superstep |
//! | `writes` | At each change in storage |
//! | `moves` | When a move is logged, and while its attempt begins |
//! | `output` | At each change to an output folder |
//! | `segments` | When a checkpoint is called safe, stored, released, deleted, chosen or restored, and when a worker leaves |
//! | `permits` | At the start of each transfer |
//! | `replies` | At each answer that a client accepts |
//! | `restore` | Only a restore takes a saved file before it is logged. The account then goes back with the store |
//! | `ending` | When a job ends, and when the run does |
//! | `load`, `wide` | On a wide cluster: at each request, message and attempt |

/// Returns from the function with this complaint, unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($complaint:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($complaint)+));
        }
    };
}

mod ending;
mod load;
mod log;
mod log_files;
mod members;
mod moves;
mod output;
mod permits;
mod prepared;
mod reach;
mod replies;
mod restore;
mod scheduling;
mod segments;
mod verdict;
mod wide;
mod writes;

pub use self::ending::at_the_end;
pub use self::load::{coordinator_hears, coordinator_says, linked, store_asked};
pub use self::log::computing;
pub use self::members::{attempt_begun, progress_shown, state_reached};
pub use self::moves::loading;
pub use self::replies::ReplyChecker;
pub use self::restore::check_losses;
pub use self::segments::{
    Releases, directing, file_written, restoring, saving_has_gone_on, segment_refused, worker_joined,
};
use self::verdict::Verdict;
pub use self::verdict::judge;
pub use self::writes::{before_change, upload_aborted};
