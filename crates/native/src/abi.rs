//! The C interface between the engine and a library. `python/lockstep` generates the other side.
//!
//! All data are *words*: the 8 bytes of an `f64`, `i64` or `u64`. A record is its fields' words in order, and an array
//! is its items' words. The last field of a value or a message may be a list, which is its length and then its items.
//! The symbol `lockstep_manifest` is an array of JSON that ends in NUL. Each function below is the symbol of
//! its name, such as `lockstep_along_edge`. It may be called by many threads at once, and does not unwind by
//! itself. A callback may unwind, as when a combiner raises, and so may an [`Allocate`]. The library has nothing to clean up, and lets that pass.
//!
//! The engine sets the word `lockstep_signed_ids` to 1 for a graph with a negative id, and to 2 for one of strings. The library then
//! reads every id as an `i64`, and `lockstep_signed_manifest` or `lockstep_string_manifest` describes it instead. The least `i64`
//! stands for the empty string. A library that takes ids for numbers has no manifest for strings. If the library has the word
//! `lockstep_allocate`, the engine sets it to an [`Allocate`].

use std::ffi::{CStr, c_char};

/// Goes up with any change that a library compiled before it would misread.
pub const VERSION: u64 = 6;

pub type Word = u64;

/// What every function returns: null, or if it raised, a text that ends in NUL and outlives the call.
#[must_use]
#[repr(transparent)]
pub struct Raised(*const c_char);

impl Raised {
    #[inline]
    pub fn into_result(self) -> Result<(), String> {
        if self.0.is_null() { Ok(()) } else { Err(self.text()) }
    }

    /// An exception fails the job. The engine adds the vertex and the superstep.
    #[inline]
    pub fn unwind(self) {
        if !self.0.is_null() {
            lockstep_program::fail(self.text());
        }
    }

    #[cold]
    fn text(self) -> String {
        // SAFETY: only a library's functions make a `Raised`, and this is their side of the interface.
        unsafe { CStr::from_ptr(self.0) }.to_string_lossy().into_owned()
    }
}

/// Returns so many zeros, aligned to 16 bytes, which last until the library's function returns to the engine.
pub type Allocate = extern "C-unwind" fn(words: u64) -> *mut Word;

pub type Compute = unsafe extern "C-unwind" fn(call: *mut Call) -> Raised;
/// `combine`, for messages, and `fold_aggregates`, for the words of all aggregators at once.
pub type Fold = unsafe extern "C-unwind" fn(into: *mut Word, item: *const Word) -> Raised;
pub type AlongEdge =
    unsafe extern "C-unwind" fn(parameters: *const Word, message: *mut Word, weight: f64) -> Raised;
pub type Priority =
    unsafe extern "C-unwind" fn(parameters: *const Word, message: *const Word, out: *mut f64) -> Raised;
pub type IsSuperseded = unsafe extern "C-unwind" fn(
    parameters: *const Word,
    message: *const Word,
    value: *const Word,
    out: *mut u64,
) -> Raised;
/// Replaces the `own` value of a contracted vertex by its result.
pub type Expand =
    unsafe extern "C-unwind" fn(parameters: *const Word, own: *mut Word, of_group: *const Word) -> Raised;
/// The master step. It may change the aggregate, and sets `end_job` to end the job.
pub type Master = unsafe extern "C-unwind" fn(
    parameters: *const Word,
    superstep: u64,
    vertex_count: u64,
    aggregated: *mut Word,
    end_job: *mut u64,
) -> Raised;
/// Writes the relative error that the program allows for these parameters, or 0 if its results must be exact.
pub type RelativeError = unsafe extern "C-unwind" fn(parameters: *const Word, out: *mut f64) -> Raised;
/// Writes the program's teleport term for these parameters.
pub type Teleport = unsafe extern "C-unwind" fn(parameters: *const Word, out: *mut f64) -> Raised;
/// Writes the superstep until which the program lumps its sinks with these parameters.
pub type LumpsSinksUntil = unsafe extern "C-unwind" fn(parameters: *const Word, out: *mut i64) -> Raised;
/// Raises to refuse a job's options.
pub type Check = unsafe extern "C-unwind" fn(parameters: *const Word) -> Raised;

/// One call of `compute`. Flags are 0 or 1.
#[repr(C)]
pub struct Call {
    pub superstep: u64,
    pub vertex_count: u64,
    pub out_degree: u64,
    pub parameters: *const Word,
    pub aggregated: *const Word,
    /// Holds other vertices' contributions already. The library folds this one's into it.
    pub aggregate: *mut Word,
    /// A value with a list is only read. The library points this at the new one, in memory from [`Allocate`].
    pub value: *mut Word,
    /// With a combiner, all messages merged, or its identity if there are none.
    pub message: *const Word,
    /// To send to all neighbours, the library calls `flush` if `sent` is set, writes here, and sets `sent`.
    /// If messages have a list, it points this at one and calls `flush`.
    pub outgoing: *mut Word,
    /// Whether `message` is one that the vertex was sent. Whoever takes it clears this.
    pub has_message: u64,
    pub sent: u64,
    pub halted: u64,
    pub callbacks: *const Callbacks,
}

/// The less usual things that a vertex asks for. Each takes the call that is under way.
#[repr(C)]
pub struct Callbacks {
    pub id: unsafe extern "C-unwind" fn(*mut Call) -> u64,
    /// Gives 0 when there are no more. With a combiner there is one at most.
    pub next_message: unsafe extern "C-unwind" fn(*mut Call, out: *mut Word) -> u64,
    /// Sends `outgoing` to all neighbours, and clears `sent`.
    pub flush: unsafe extern "C-unwind" fn(*mut Call),
    pub send: unsafe extern "C-unwind" fn(*mut Call, to: u64, message: *const Word),
    /// Writes the target and the weight of an edge, whose number is below the out-degree.
    pub edge: unsafe extern "C-unwind" fn(*mut Call, nth: u64, out: *mut [Word; 2]),
    pub request: unsafe extern "C-unwind" fn(*mut Call, of: u64),
    /// A value that lasts for the call, or null.
    pub response: unsafe extern "C-unwind" fn(*mut Call) -> *const Word,
    /// Writes the vertex's initial value, in the type of the value's first field. Gives 0 if it has none, and
    /// after superstep 0.
    pub initial: unsafe extern "C-unwind" fn(*mut Call, out: *mut Word) -> u64,
    /// Gives the next 64 bits of the call's random stream. Only its first use in a call reads the seed.
    pub random: unsafe extern "C-unwind" fn(*mut Call, seed: u64) -> u64,
    pub in_degree: unsafe extern "C-unwind" fn(*mut Call) -> u64,
    pub send_to_in_neighbours: unsafe extern "C-unwind" fn(*mut Call, message: *const Word),
    /// Writes the vertex's properties. Gives 0 if it has none.
    pub properties: unsafe extern "C-unwind" fn(*mut Call, out: *mut Word) -> u64,
    /// Writes the target and the properties of an edge, whose number is below the out-degree.
    pub edge_properties: unsafe extern "C-unwind" fn(*mut Call, nth: u64, out: *mut Word),
    /// Writes the source and the weight of an in-edge, whose number is below the in-degree.
    pub in_edge: unsafe extern "C-unwind" fn(*mut Call, nth: u64, out: *mut [Word; 2]),
    pub remove_edges: unsafe extern "C-unwind" fn(*mut Call, target: u64),
    pub add_edge: unsafe extern "C-unwind" fn(*mut Call, target: u64, weight: Word),
    pub contract_with: unsafe extern "C-unwind" fn(*mut Call, other: u64),
    pub remove: unsafe extern "C-unwind" fn(*mut Call),
    /// As `next_message`, for messages with a list. Gives one that lasts until the next is asked for, or null.
    pub lend_message: unsafe extern "C-unwind" fn(*mut Call) -> *const Word,
}
