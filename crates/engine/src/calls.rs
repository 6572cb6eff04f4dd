//! Which call of the program each thread is in, for the report of a panic, and for a watchdog on another thread.
//!
//! A loop over vertices pays one plain store for each call. All else is done once for the whole loop, a *stint*.
//! The engine also calls the program to combine messages and send them along edges. Those calls are too many to
//! note, so they are known only by their *chore*: one thread's share of such work.

use std::cell::OnceCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use parking_lot::Mutex;

use crate::error::how_stopped;
use crate::{Error, Plan, Result};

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
    /// How many it is in. They nest.
    chores: AtomicU32,
    /// How many stints and chores it has begun, and the stint that it is in.
    stint: Mutex<(u64, Option<Stint>)>,
}

/// Stays the same for as long as one call lasts, or one chore.
#[derive(Clone, Copy, PartialEq)]
pub struct CallId {
    serial: u64,
    vertex: usize,
    pub is_chore: bool,
}

pub(crate) enum Stint {
    /// Its vertices are numbered through the plan's shards, from the start of `first_shard`.
    Vertices {
        superstep: u64,
        plan: Arc<Plan>,
        first_shard: usize,
    },
    Master {
        superstep: u64,
    },
}

impl Stint {
    /// A panic in `calls` fails the job.
    #[inline]
    pub fn run<T>(self, calls: impl FnOnce(&Caller) -> T) -> Result<T> {
        let caller = Caller::own();
        caller.begin(self);
        let outcome = catch_unwind(AssertUnwindSafe(|| calls(caller))).map_err(|panic| {
            let (stopped, why) = how_stopped(&*panic);
            Error::fatal(format!("{}: {why}", caller.tell(stopped).expect("the stint has begun")))
        });
        caller.stint.lock().1 = None;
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
                chores: AtomicU32::new(0),
                stint: Mutex::default(),
            }));
            CALLERS.lock().push(caller);
            caller
        };
        OWN.with(|own| *own.get_or_init(register))
    }

    fn begin(&self, stint: Stint) {
        let mut current = self.stint.lock();
        self.vertex.store(NO_VERTEX, Relaxed);
        *current = (current.0 + 1, Some(stint));
    }

    #[inline(always)]
    pub(crate) fn turn_to(&self, vertex: usize) {
        self.vertex.store(vertex, Relaxed);
    }

    pub(crate) fn chore<T>(work: impl FnOnce() -> T) -> T {
        let caller = Caller::own();
        caller.stint.lock().0 += 1;
        caller.chores.fetch_add(1, Relaxed);
        let outcome = work();
        caller.chores.fetch_sub(1, Relaxed);
        outcome
    }

    /// For what the engine does within a call that may have to wait for a peer.
    pub(crate) fn waiting<T>(wait: impl FnOnce() -> T) -> T {
        let caller = Caller::own();
        caller.is_waiting.store(true, Relaxed);
        let outcome = wait();
        caller.is_waiting.store(false, Relaxed);
        outcome
    }

    /// If so, it is not the program's doing that the thread sleeps.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting.load(Relaxed)
    }

    pub fn call(&self) -> Option<CallId> {
        let current = self.stint.lock();
        let (serial, is_chore) = (current.0, current.1.is_none());
        (!is_chore || self.chores.load(Relaxed) > 0).then(|| CallId {
            serial,
            vertex: self.vertex.load(Relaxed),
            is_chore,
        })
    }

    /// Says where the program did a `deed`: "the program aborted at vertex 7 in superstep 2".
    pub fn tell(&self, deed: &str) -> Option<String> {
        Some(match self.stint.lock().1.as_ref()? {
            Stint::Master { superstep } => {
                format!("the program's master step {deed} after superstep {superstep}")
            }
            Stint::Vertices { superstep, plan, first_shard } => {
                let mut vertex = self.vertex.load(Relaxed);
                for shard in &plan.shards[*first_shard..] {
                    if vertex < shard.ids.len() {
                        let id = plan.signedness.number(shard.names().get(vertex));
                        return Some(format!("the program {deed} at vertex {id} in superstep {superstep}"));
                    }
                    vertex -= shard.ids.len();
                }
                format!("the program {deed} in superstep {superstep}")
            }
        })
    }
}
