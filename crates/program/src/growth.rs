//! How values that grow on the heap ask their worker for memory.

use std::cell::Cell;
use std::sync::{PoisonError, RwLock};

use crate::fail;

/// Returns whether each thread may take so many bytes more.
pub type MemoryGuard = Box<dyn Fn(u64) -> bool + Send + Sync>;

/// A thread asks for this much beyond its need, since the guard takes tens of microseconds to answer.
const CREDIT_BYTES: usize = 256 << 10;

static GUARD: RwLock<Option<MemoryGuard>> = RwLock::new(None);

thread_local! {
    static CREDIT: Cell<usize> = const { Cell::new(CREDIT_BYTES) };
}

/// Call this before a value or a message takes so many `bytes` more on the heap. If the worker has no room, the superstep ends
/// here, and the job says what memory it needs, by the program's [growth](crate::Program::growth).
pub fn reserve_memory(bytes: usize) {
    CREDIT.set(CREDIT.get().checked_sub(bytes).unwrap_or_else(|| {
        let guard = GUARD.read().unwrap_or_else(PoisonError::into_inner);
        if guard.as_ref().is_some_and(|has_room| !has_room((bytes + CREDIT_BYTES) as u64)) {
            fail("the values do not fit in memory");
        }
        CREDIT_BYTES
    }));
}

/// Sets whom [`reserve_memory`] asks, on all threads of the process. Without a guard, everything is granted.
pub fn set_memory_guard(guard: Option<MemoryGuard>) {
    *GUARD.write().unwrap_or_else(PoisonError::into_inner) = guard;
}
