//! Which call of the program each thread is in, for the report of a panic, and for a watchdog on another thread.
//!
//! A loop over vertices pays one plain store for each call. All else is done once for the whole loop, a *compute scope*.
//! The engine also calls the program to build it, to combine, fold and encode its data, to write its values, and to drop
//! any of them. Those calls are too many to note, so they are known only by their [`CallScope`]: one thread's share of such work.
//!
//! Invariant: a thread in a compute scope or a call scope waits for a peer, a disk or the store only within [`Caller::waiting`].

use std::cell::OnceCell;
use std::mem::{ManuallyDrop, needs_drop};
use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::Mutex;

use crate::error::how_stopped;
use crate::{Error, Result};

const NO_VERTEX: usize = usize::MAX;

static CALLERS: Mutex<Vec<&'static Caller>> = Mutex::new(Vec::new());

thread_local! {
    static OWN: OnceCell<&'static Caller> = const { OnceCell::new() };
}

/// A thread that has called the program. It has its cache lines to itself.
#[repr(align(128))]
pub struct Caller {
    /// The kernel's id for it.
    pub thread: i32,
    vertex: AtomicUsize,
    is_waiting: AtomicBool,
    work: Mutex<Work>,
}

#[derive(Default)]
struct Work {
    /// Counts the compute scopes and the outermost call scopes that have begun.
    serial: u64,
    compute_scope: Option<ComputeScope>,
    /// Call scopes nest, and this is the outermost.
    call_scope: Option<CallScope>,
}

/// Work that calls the program, other than for a vertex or for the master step.
#[derive(Clone, Copy, PartialEq)]
pub enum CallScope {
    Building,
    /// Sending, receiving, saving or restoring values and messages.
    Data,
    Aggregating,
    Writing,
    Dropping,
}

impl CallScope {
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let caller = Caller::own();
        let mut current = caller.work.lock();
        let is_outermost = current.compute_scope.is_none() && current.call_scope.is_none();
        if is_outermost {
            (current.serial, current.call_scope) = (current.serial + 1, Some(self));
        }
        drop(current);
        let _region = Region::enter(caller, false, is_outermost);
        work()
    }

    /// Names the parts of a program that it calls.
    pub fn callees(self) -> &'static str {
        match self {
            CallScope::Building => "setting itself up",
            CallScope::Data => "encoding, decoding, a combiner or along_edge",
            CallScope::Aggregating => "an aggregator",
            CallScope::Writing => "writing its values",
            CallScope::Dropping => "a destructor",
        }
    }
}

/// Holds a program or some of its data, so that it is dropped in a call scope wherever it happens.
#[derive(Default)]
pub struct Watched<T>(ManuallyDrop<T>);

impl<T> Watched<T> {
    pub fn new(inner: T) -> Watched<T> {
        Watched(ManuallyDrop::new(inner))
    }

    pub(crate) fn into_inner(self) -> T {
        // SAFETY: the wrapper is never dropped, so nothing uses the value in it after this.
        unsafe { ManuallyDrop::take(&mut ManuallyDrop::new(self).0) }
    }
}

impl<T> Deref for Watched<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Watched<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T> Drop for Watched<T> {
    fn drop(&mut self) {
        if needs_drop::<T>() {
            // SAFETY: nothing uses the value after this.
            CallScope::Dropping.run(|| unsafe { ManuallyDrop::drop(&mut self.0) });
        }
    }
}

/// A call scope or a wait, which ends when this is dropped, even by a panic.
struct Region {
    caller: &'static Caller,
    was_waiting: bool,
    ends_call_scope: bool,
}

impl Region {
    fn enter(caller: &'static Caller, is_waiting: bool, ends_call_scope: bool) -> Region {
        Region { caller, was_waiting: caller.is_waiting.swap(is_waiting, Relaxed), ends_call_scope }
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        self.caller.is_waiting.store(self.was_waiting, Relaxed);
        if self.ends_call_scope {
            self.caller.work.lock().call_scope = None;
        }
    }
}

/// Stays the same for as long as one call lasts, or one call scope.
#[derive(Clone, Copy, PartialEq)]
pub struct CallId {
    serial: u64,
    vertex: usize,
    /// It is `None` within a compute scope.
    pub call_scope: Option<CallScope>,
}

pub(crate) enum ComputeScope {
    /// Its vertices are numbered through the plan's shards, from the start of `first_shard`.
    Vertices {
        superstep: u64,
        plan: Arc<dyn VertexLocator>,
        first_shard: usize,
    },
    Master {
        superstep: u64,
    },
}

/// Finds the user's id of the vertex that a thread is computing.
pub(crate) trait VertexLocator: Send + Sync {
    /// `vertex` is counted through the shards, from the start of `first_shard`.
    fn original_id(&self, first_shard: usize, vertex: usize) -> Option<i128>;
}

impl ComputeScope {
    /// A panic in `calls` fails the job.
    #[inline]
    pub fn run<T>(self, calls: impl FnOnce(&Caller) -> T) -> Result<T> {
        let caller = Caller::own();
        caller.begin(self);
        let outcome = catch_unwind(AssertUnwindSafe(|| calls(caller))).map_err(|panic| {
            if let Some(error) = panic.downcast_ref::<Error>() {
                return error.clone();
            }
            let (stopped, why) = how_stopped(&*panic);
            Error::fatal(format!("{}: {why}", caller.tell(stopped).expect("the compute scope has begun")))
        });
        caller.work.lock().compute_scope = None;
        outcome
    }
}

impl Caller {
    pub fn all() -> Vec<&'static Caller> {
        CALLERS.lock().clone()
    }

    /// Never freed, so that it outlasts the destructors that `exit` runs.
    fn own() -> &'static Caller {
        let register = || {
            let caller: &Caller = Box::leak(Box::new(Caller {
                thread: rustix::thread::gettid().as_raw_pid(),
                vertex: AtomicUsize::new(NO_VERTEX),
                is_waiting: AtomicBool::new(false),
                work: Mutex::default(),
            }));
            CALLERS.lock().push(caller);
            caller
        };
        OWN.with(|own| *own.get_or_init(register))
    }

    fn begin(&self, compute_scope: ComputeScope) {
        let mut current = self.work.lock();
        self.vertex.store(NO_VERTEX, Relaxed);
        (current.serial, current.compute_scope) = (current.serial + 1, Some(compute_scope));
    }

    #[inline(always)]
    pub(crate) fn turn_to(&self, vertex: usize) {
        self.vertex.store(vertex, Relaxed);
    }

    /// Notes that this thread now waits for another process to compute the `vertex` of its compute scope.
    pub fn attend(vertex: usize) {
        Caller::own().turn_to(vertex);
    }

    /// For what the engine does within a call or a call scope that may have to wait for a peer or a disk.
    pub fn waiting<T>(wait: impl FnOnce() -> T) -> T {
        let _region = Region::enter(Caller::own(), true, false);
        wait()
    }

    /// If so, it is not the program's doing that the thread sleeps.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting.load(Relaxed)
    }

    pub fn call(&self) -> Option<CallId> {
        let Work { serial, ref compute_scope, call_scope } = *self.work.lock();
        let call_scope = call_scope.filter(|_| compute_scope.is_none());
        (compute_scope.is_some() || call_scope.is_some()).then(|| CallId {
            serial,
            vertex: self.vertex.load(Relaxed),
            call_scope,
        })
    }

    /// Returns the id of the vertex that it is computing, and the superstep.
    pub fn vertex(&self) -> Option<(i128, u64)> {
        let Some(ComputeScope::Vertices { superstep, plan, first_shard }) = &self.work.lock().compute_scope
        else {
            return None;
        };
        Some((plan.original_id(*first_shard, self.vertex.load(Relaxed))?, *superstep))
    }

    /// Says where the program did a `deed`: "the program aborted at vertex 7 in superstep 2".
    pub fn tell(&self, deed: &str) -> Option<String> {
        Some(match self.work.lock().compute_scope.as_ref()? {
            ComputeScope::Master { superstep } => {
                format!("the program's master step {deed} after superstep {superstep}")
            }
            ComputeScope::Vertices { superstep, plan, first_shard } => {
                match plan.original_id(*first_shard, self.vertex.load(Relaxed)) {
                    Some(id) => format!("the program {deed} at vertex {id} in superstep {superstep}"),
                    None => format!("the program {deed} in superstep {superstep}"),
                }
            }
        })
    }
}
