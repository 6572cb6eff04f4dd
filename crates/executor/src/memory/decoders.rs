//! Memory for the large pages and windows of an input's files, which no plan can foresee.
//!
//! A decoder is admitted only if every thread could take as much. A read that is refused lets go of all that it holds,
//! waits for the others to end, and starts again alone. If that is refused too, the worker is too small for the file.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use lockstep_engine::{Error, Result};
use lockstep_formats::{self as formats, Room};
use parking_lot::RwLock;

use super::Budget;
use crate::storage::failure;

pub struct Decoders {
    budget: Budget,
    /// Every read holds it, and one that must be alone holds it exclusively.
    turn: RwLock<()>,
    is_alone: Arc<AtomicBool>,
}

impl Decoders {
    pub fn new(budget: Budget) -> Decoders {
        Decoders { budget, turn: RwLock::default(), is_alone: Arc::default() }
    }

    /// For the reader that [`Self::run`] will call.
    pub fn room(&self) -> Room {
        let (budget, is_alone) = (self.budget, self.is_alone.clone());
        Room::new(move |bytes| {
            let threads = if is_alone.load(Relaxed) { 1 } else { rayon::current_num_threads() as u64 };
            budget.room_to_decode(bytes * threads)
        })
    }

    /// `read` may be called twice.
    pub fn run<T>(&self, mut read: impl FnMut() -> formats::Result<T>) -> Result<T> {
        let shared = self.turn.read();
        let mut result = read();
        drop(shared);
        if let Err(formats::Error::NoRoom { .. }) = result {
            let _exclusive = self.turn.write();
            self.is_alone.store(true, Relaxed);
            result = read();
            self.is_alone.store(false, Relaxed);
        }
        result.map_err(|error| match error {
            // Nothing that the worker holds is to blame, so the reason names the file.
            formats::Error::NoRoom { why, bytes, .. } if bytes > self.budget.limit_bytes() => {
                Error::refused(why)
            }
            error => failure::of_input(error),
        })
    }
}
