//! How values that grow on the heap, and calls that need much working memory, ask their worker for it.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{PoisonError, RwLock};

use crate::fail;

/// What a thread asks of the [`MemoryGuard`].
#[derive(Clone, Copy)]
pub struct MemoryRequest {
    /// Every thread may be about to take this much.
    pub thread_bytes: u64,
    /// The process is about to take this much besides.
    pub process_bytes: u64,
    /// The call will hold this much working memory, or 0 if the request is for a value or a message.
    pub call_bytes: u64,
}

/// Returns whether the request is granted.
pub type MemoryGuard = Box<dyn Fn(MemoryRequest) -> bool + Send + Sync>;

/// A thread asks for this much beyond its need, since the guard takes tens of microseconds to answer.
const CREDIT_BYTES: usize = 256 << 10;

static GUARD: RwLock<Option<MemoryGuard>> = RwLock::new(None);
/// This much working memory has been asked for, and is not yet resident.
static PROMISED_BYTES: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static CREDIT: Cell<usize> = const { Cell::new(CREDIT_BYTES) };
}

/// Call this before a value or a message takes so many `bytes` more on the heap. If the worker has no room, the superstep ends
/// here, and the job says what memory it needs, by the program's [growth](crate::Program::growth).
pub fn reserve_memory(bytes: usize) {
    if !use_credit(bytes) {
        ask(MemoryRequest { thread_bytes: (bytes + CREDIT_BYTES) as u64, process_bytes: 0, call_bytes: 0 });
    }
}

/// As [`reserve_memory`], for `bytes` that `fill` writes at once, and that last only for a call which has `held_bytes` so far.
/// One call's need says nothing of the other threads', so only those count that ask at the same time.
pub fn take_working_memory<T>(held_bytes: usize, bytes: usize, fill: impl FnOnce() -> T) -> T {
    struct Promise(usize);
    impl Drop for Promise {
        fn drop(&mut self) {
            PROMISED_BYTES.fetch_sub(self.0, Relaxed);
        }
    }

    if use_credit(bytes) {
        return fill();
    }
    let (promised_bytes, _promise) = (PROMISED_BYTES.fetch_add(bytes, Relaxed) + bytes, Promise(bytes));
    ask(MemoryRequest {
        thread_bytes: CREDIT_BYTES as u64,
        process_bytes: promised_bytes as u64,
        call_bytes: (held_bytes + bytes) as u64,
    });
    fill()
}

fn use_credit(bytes: usize) -> bool {
    CREDIT.get().checked_sub(bytes).map(|left_bytes| CREDIT.set(left_bytes)).is_some()
}

/// Renews the thread's credit, or ends the superstep.
fn ask(request: MemoryRequest) {
    let guard = GUARD.read().unwrap_or_else(PoisonError::into_inner);
    if guard.as_ref().is_some_and(|has_room| !has_room(request)) {
        fail("the program's data do not fit in memory");
    }
    CREDIT.set(CREDIT_BYTES);
}

/// Sets whom [`reserve_memory`] asks, on all threads of the process. Without a guard, everything is granted.
pub fn set_memory_guard(guard: Option<MemoryGuard>) {
    *GUARD.write().unwrap_or_else(PoisonError::into_inner) = guard;
}
