//! A user's program that goes wrong as `--fault` says, at vertex `--at` in the first superstep after 0.
//! It settles, unless the job is `--strict`.

use std::hint::black_box;
use std::process::{self, ExitCode};
use std::time::Duration;
use std::{fs, thread};

use lockstep::{Delivery, Messages, Min, Parameters, Program, Vertex, VertexId};

struct Faulty {
    fault: String,
    at: VertexId,
    /// How many messages that vertex goes on to send, if it can.
    then_send: u64,
}

impl Program for Faulty {
    type Value = u64;
    type Message = u64;
    type Combiner = Min<u64>;
    type Aggregator = ();

    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let then_send = parameters.optional("then-send")?.unwrap_or(0);
        Ok(Faulty { then_send, fault: parameters.required("fault")?, at: parameters.required("at")? })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
        if vertex.superstep() == 0 {
            return vertex.send_to_neighbours(0);
        }
        if vertex.id() == self.at {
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

impl Faulty {
    fn go_wrong(&self) {
        match &*self.fault {
            "panic" => panic!("as asked"),
            // SAFETY: there is none. Nothing is mapped there, and the crash is what is wanted.
            "segfault" => unsafe { (black_box(8_usize) as *mut u64).write_volatile(1) },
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

fn recurse(depth: u64) -> u64 {
    let frame = black_box([depth; 64]);
    if frame[0] == u64::MAX { 0 } else { recurse(depth + 1) + black_box(&frame)[1] }
}

fn main() -> ExitCode {
    lockstep::main::<Faulty>()
}
