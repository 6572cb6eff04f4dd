//! A user's program that goes wrong as `--fault` says, at vertex `--at` in the first superstep after 0.
//! It also sleeps for ever in the function that `--stuck-in` names. It settles, unless the job is `--strict`.

use std::cmp::Ordering;
use std::hint::black_box;
use std::os::fd::AsRawFd;
use std::process::{self, ExitCode};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{env, fs, thread};

use lockstep::{
    Column, Datum, Delivery, Fold, Messages, NamedColumn, Output, Parameters, Program, Vertex, VertexId,
};

static HAS_COMPUTED: AtomicBool = AtomicBool::new(false);
static STUCK_IN: OnceLock<Option<String>> = OnceLock::new();

fn enter(function: &str) {
    // The client builds the program too.
    if STUCK_IN.get().is_some_and(|it| it.as_deref() == Some(function))
        && env::args().any(|it| it == "execute")
    {
        thread::sleep(Duration::MAX);
    }
}

#[derive(Clone, Default)]
struct Value;

impl Drop for Value {
    fn drop(&mut self) {
        if HAS_COMPUTED.load(Relaxed) {
            enter("drop-value");
        }
    }
}

impl Datum for Value {
    fn encode(&self, out: &mut Vec<u8>) {
        enter("encode");
        out.push(0);
    }

    fn decode(input: &mut &[u8]) -> Option<Value> {
        enter("decode");
        u8::decode(input).map(|_| Value)
    }

    fn order(&self, _: &Value) -> Ordering {
        Ordering::Equal
    }
}

impl Output for Value {
    fn columns(values: &[Value]) -> Vec<NamedColumn> {
        // Setting the program up asks for the columns of no values.
        if !values.is_empty() {
            enter("columns");
        }
        vec![("value", Column::U64(vec![0; values.len()]))]
    }
}

struct Least;

impl Fold for Least {
    type Item = u64;

    fn identity() -> u64 {
        u64::MAX
    }

    fn fold(into: &mut u64, item: u64) {
        enter("combiner");
        *into = item.min(*into);
    }
}

/// Counts the vertices.
struct Count;

impl Fold for Count {
    type Item = u64;

    fn identity() -> u64 {
        0
    }

    fn fold(into: &mut u64, item: u64) {
        *into += item;
        // No worker has so many alone.
        if *into >= 3000 {
            enter("aggregator");
        }
    }

    fn describe(_: &u64, _: &mut Vec<String>) {
        enter("describe");
    }
}

struct Faulty {
    fault: String,
    at: VertexId,
    /// How many messages that vertex goes on to send, if it can.
    then_send: u64,
}

impl Program for Faulty {
    type Value = Value;
    type Message = u64;
    type Combiner = Least;
    type Aggregator = Count;

    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let stuck_in = parameters.optional("stuck-in")?;
        STUCK_IN.get_or_init(|| stuck_in);
        enter("new");
        let then_send = parameters.optional("then-send")?.unwrap_or(0);
        Ok(Faulty { then_send, fault: parameters.required("fault")?, at: parameters.required("at")? })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
        if vertex.superstep() == 0 {
            HAS_COMPUTED.store(true, Relaxed);
            vertex.aggregate(1);
            return vertex.send_to_neighbours(0);
        }
        if vertex.id() == self.at {
            if self.fault == "stay-awake" {
                return thread::sleep(Duration::from_millis(10));
            }
            self.go_wrong();
            (0..self.then_send).for_each(|nth| vertex.send_to_neighbours(nth));
        }
        vertex.vote_to_halt();
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        if self.fault == "abort-at-start" {
            process::abort();
        }
        Vec::new()
    }
}

impl Drop for Faulty {
    fn drop(&mut self) {
        enter("drop");
    }
}

impl Faulty {
    fn go_wrong(&self) {
        match &*self.fault {
            "none" => {}
            "read-input" => assert_eq!(std::io::stdin().lines().count(), 0),
            fault @ ("lost-code-once" | "segfault-once") if fs::File::create_new(fault).is_err() => {}
            "panic" => panic!("as asked"),
            // SAFETY: there is none. Nothing is mapped there, and the crash is what is wanted.
            "segfault" | "segfault-once" => unsafe { (black_box(8_usize) as *mut u64).write_volatile(1) },
            "bus-error" => read_beyond_a_mapped_file(false),
            "lost-code" | "lost-code-once" => read_beyond_a_mapped_file(true),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: the instruction only crashes, since no 64-bit processor has it.
            "unknown-instruction" => unsafe { std::arch::asm!(".byte 0x06") },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: the instruction only crashes.
            "trap" => unsafe { std::arch::asm!("ud2") },
            "abort" => process::abort(),
            "overflow" => _ = black_box(recurse(0)),
            "exit" => process::exit(0),
            "spin" => (0..=u64::MAX).for_each(|turn| _ = black_box(turn)),
            "sleep" => thread::sleep(Duration::MAX),
            "allocate" => (0..2048).for_each(|_| _ = black_box(vec![1_u8; 1 << 20].leak())),
            // No fault: it says that it has come, and works until it is told to go on.
            "linger" => {
                fs::write("lingering", format!("{}\n", process::id())).unwrap();
                while !fs::exists("go-on").unwrap() {}
            }
            other => unreachable!("there is no fault {other}"),
        }
    }
}

fn read_beyond_a_mapped_file(is_code: bool) {
    unsafe extern "C" {
        fn mmap(
            address: usize,
            length: usize,
            protection: i32,
            flags: i32,
            file: i32,
            offset: i64,
        ) -> *const u8;
    }
    let (readable, executable, shared) = (1, 4, 1);
    let protection = if is_code { readable | executable } else { readable };
    fs::write("empty", "").unwrap();
    let file = fs::File::open("empty").unwrap();
    // SAFETY: there is none. The file has no such page, and the crash is what is wanted.
    black_box(unsafe { mmap(0, 1, protection, shared, file.as_raw_fd(), 0).read_volatile() });
}

fn recurse(depth: u64) -> u64 {
    let frame = black_box([depth; 64]);
    if frame[0] == u64::MAX { 0 } else { recurse(depth + 1) + black_box(&frame)[1] }
}

fn main() -> ExitCode {
    lockstep::main::<Faulty>()
}
