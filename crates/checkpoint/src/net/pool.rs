//! A few threads that serve all of a worker's connections for files. See journal/fragment-connections.md.
//!
//! A connection has a thread only for a *turn*, which ends as soon as its caller would have to be waited for. So a caller that is
//! idle, slow or frozen takes none. A hung disk never gives a thread back, so each turn that is stuck makes room for two more.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_security::Stream;
use lockstep_store::start_thread;
use parking_lot::{Mutex, MutexGuard};
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};

use super::server::Session;
use super::{IDLE_BUFFER_BYTES, SILENCE_TIMEOUT, STREAM_BUFFER_BYTES};

const MOST_TURNS_AT_ONCE: usize = 4;
const STEPS_IN_A_TURN: usize = 16;
const STUCK_AFTER: Duration = Duration::from_millis(500);

/// Callers beyond this number are hung up on. After a loss, every member of a job may read from one worker at once, and their
/// workers too.
const MOST_CONNECTIONS: usize = 4096;

/// A thread that has had no turn for this long ends, unless it is the last.
const TICK: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub(crate) struct Pool {
    epoll: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    arrivals: u64,
    /// Each connection is either here with its deadline, or in a turn.
    waiting: BTreeMap<u64, (Box<Connection>, Instant)>,
    /// When each turn began.
    turns: BTreeMap<u64, Instant>,
    free_threads: usize,
    /// How many of the free threads wait for a connection. The others wait for room among the turns.
    polling_threads: usize,
}

struct Connection {
    stream: Stream,
    session: Session,
}

impl Pool {
    pub fn new() -> io::Result<Arc<Pool>> {
        Ok(Arc::new(Pool { epoll: epoll::create(CreateFlags::CLOEXEC)?, state: Mutex::default() }))
    }

    pub fn admit(self: &Arc<Self>, stream: Stream, session: Session) -> io::Result<()> {
        stream.socket().set_nonblocking(true)?;
        let mut state = self.state.lock();
        if state.waiting.len() + state.turns.len() >= MOST_CONNECTIONS {
            return Err(io::Error::other("there are too many connections"));
        }
        self.keep_a_thread_free(&mut state)?;
        state.arrivals += 1;
        // The stream may hold a request already, so its first turn comes at once.
        let (number, events) = (state.arrivals, EventFlags::OUT | EventFlags::ONESHOT);
        epoll::add(&self.epoll, stream.socket(), EventData::new_u64(number), events)?;
        state
            .waiting
            .insert(number, (Box::new(Connection { stream, session }), Instant::now() + SILENCE_TIMEOUT));
        Ok(())
    }

    fn keep_a_thread_free(self: &Arc<Self>, state: &mut State) -> io::Result<()> {
        if state.free_threads == 0 {
            let pool = self.clone();
            start_thread("files", move || pool.serve())?;
            state.free_threads += 1;
        }
        Ok(())
    }

    fn serve(self: &Arc<Self>) {
        let mut events = Vec::with_capacity(1);
        loop {
            self.await_room();
            let _only_interrupted = epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&TICK));
            let mut state = self.state.lock();
            state.polling_threads -= 1;
            if let Some(event) = events.pop() {
                self.give_turn(state, event.data.u64());
                continue;
            }
            state.hang_up_on_the_silent(Instant::now());
            if state.free_threads > 1 || (state.waiting.is_empty() && state.turns.is_empty()) {
                state.free_threads -= 1;
                return;
            }
        }
    }

    fn await_room(&self) {
        let mut state = self.state.lock();
        loop {
            let stuck = state.turns.values().filter(|began| began.elapsed() >= STUCK_AFTER).count();
            if state.turns.len() + state.polling_threads < MOST_TURNS_AT_ONCE + 2 * stuck {
                state.polling_threads += 1;
                return;
            }
            MutexGuard::unlocked(&mut state, || thread::sleep(STUCK_AFTER / 4));
        }
    }

    fn give_turn(self: &Arc<Self>, mut state: MutexGuard<State>, number: u64) {
        let Some((mut connection, _)) = state.waiting.remove(&number) else { return };
        state.turns.insert(number, Instant::now());
        state.free_threads -= 1;
        let _or_the_others_take_longer = self.keep_a_thread_free(&mut state);
        drop(state);

        // Dropping a connection may delete a file, so that belongs to the turn too.
        let next = connection.take_turn().ok().zip(Some(connection));
        let mut state = self.state.lock();
        state.turns.remove(&number);
        state.free_threads += 1;
        if let Some((events, connection)) = next {
            let (socket, data) = (connection.stream.socket(), EventData::new_u64(number));
            epoll::modify(&self.epoll, socket, data, events | EventFlags::ONESHOT)
                .expect("the socket is registered");
            state.waiting.insert(number, (connection, Instant::now() + SILENCE_TIMEOUT));
        }
    }
}

impl State {
    /// Each then gets a last turn, which fails.
    fn hang_up_on_the_silent(&self, now: Instant) {
        let silent = self.waiting.values().filter(|(_, deadline)| *deadline <= now);
        silent.for_each(|(connection, _)| drop(connection.stream.socket().shutdown(Shutdown::Both)));
    }
}

impl Connection {
    /// Returns what its next turn waits for.
    fn take_turn(&mut self) -> io::Result<EventFlags> {
        let Connection { stream, session } = self;
        let step = |_| {
            stream.resize_buffers(if session.is_idle() { IDLE_BUFFER_BYTES } else { STREAM_BUFFER_BYTES });
            session.step(&*stream)
        };
        match (0..STEPS_IN_A_TURN).try_for_each(step) {
            // It may have more in its buffers, or more to send.
            Ok(()) => Ok(EventFlags::IN | EventFlags::OUT),
            Err(error) if !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                Err(error)
            }
            Err(_) if session.is_sending() => Ok(EventFlags::OUT),
            Err(_) => Ok(EventFlags::IN),
        }
    }
}
