//! A peer that only waits for its turn on a core is not taken for frozen.

use std::cell::Cell;
use std::net::{TcpListener, TcpStream};
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use lockstep_protocol::Exchange::Direct;
use lockstep_protocol::{Rank, Tls};
use lockstep_security::{Identity, Secret, Stream};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

use super::{A, frames, has_passed_in_a_process_of_its_own, pair_options};
use crate::frame::Path;
use crate::{Error, Mesh, fair_share};

const B: Rank = Rank(1);
const FAILURE_TIMEOUT: Duration = Duration::from_millis(200);
const BUSY_THREADS: usize = 64;

/// Keeps the calling thread, and all that it starts from now on, to one core. Returns that and one more, if there is one.
fn keep_to_one_core() -> CpuSet {
    let (allowed, own, mut cores) = (sched_getaffinity(None).unwrap(), sched_getcpu(), CpuSet::new());
    cores.set(own);
    sched_setaffinity(None, &cores).unwrap();
    cores.set((0..CpuSet::MAX_CPU).find(|&core| core != own && allowed.is_set(core)).unwrap_or(own));
    cores
}

/// Beside the busy threads this takes several failure timeouts.
fn work() {
    fair_share::holds_for(Duration::from_millis(20), || true);
}

/// Runs `worker` and `waiter` beside the busy threads, and returns what `waiter` does. It alone may use `cores`.
fn overloaded(
    cores: CpuSet,
    worker: impl FnOnce() + Send,
    waiter: impl FnOnce() -> Result<(), Error>,
) -> Result<(), Error> {
    let (is_over, started) = (AtomicBool::new(false), Barrier::new(BUSY_THREADS + 1));
    thread::scope(|scope| {
        for _ in 0..BUSY_THREADS {
            scope.spawn(|| {
                started.wait();
                while !is_over.load(Ordering::Relaxed) {
                    std::hint::spin_loop();
                }
            });
        }
        started.wait();
        scope.spawn(worker);
        sched_setaffinity(None, &cores).unwrap();
        let result = waiter();
        is_over.store(true, Ordering::Relaxed);
        result
    })
}

#[test]
fn a_member_that_waits_for_a_core_while_it_holds_a_link_is_not_accused_of_silence() {
    if has_passed_in_a_process_of_its_own() {
        return;
    }
    let cores = keep_to_one_core();
    let meshes = Mesh::on_loopback(2, Direct, FAILURE_TIMEOUT).unwrap();
    let hold_the_link = || {
        // A frame of an older attempt counts for nothing, and its header is made under the link's lock.
        let header = || {
            work();
            frames(0)[0]
        };
        meshes[1].0.transport.send(0, header, Path { from: B, to: A }, Default::default(), 0);
        let _only_the_waiter_is_judged = meshes[1].barrier();
    };
    let wait = || meshes[0].barrier().inspect_err(|_| meshes[1].abandon());
    assert_eq!(overloaded(cores, hold_the_link, wait), Ok(()));
}

#[test]
fn a_link_whose_making_waits_for_a_core_is_not_given_up() {
    if has_passed_in_a_process_of_its_own() {
        return;
    }
    let cores = keep_to_one_core();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mesh = Mesh::start(pair_options(
        A,
        [(B, listener.local_addr().unwrap().to_string())].into(),
        FAILURE_TIMEOUT / 4,
        Identity::of(&Secret::random(), Tls::Auto),
    ))
    .unwrap();
    let make_the_link = || {
        work();
        mesh.adopt(B, Stream::clear(socket)).unwrap();
    };
    assert_eq!(overloaded(cores, make_the_link, || mesh.wait_until_linked()), Ok(()));
}

#[test]
fn a_hundred_members_on_one_core_do_not_hold_up_each_others_complaints_for_long() {
    keep_to_one_core();
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (members, before) = (100, used());
    (0..members).for_each(|_| assert!(fair_share::outlasts(members, || true)));
    // Under the default failure timeout the coordinator waits this long for more complaints.
    assert!(used() - before < Duration::from_secs(1), "{:?}", used() - before);
}

#[test]
fn a_member_that_gets_almost_no_processor_time_still_gives_a_link_up() {
    let looks = Cell::new(0);
    let is_stuck = || {
        assert!(looks.replace(looks.get() + 1) < 2, "it is still waiting");
        thread::sleep(fair_share::LONGEST_WAIT * u32::from(looks.get() == 1));
        true
    };
    assert!(fair_share::outlasts(2, is_stuck));
}
