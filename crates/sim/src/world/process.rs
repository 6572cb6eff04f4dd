//! A process: threads that are paused, woken and killed together.
//!
//! A thread is a future. It is polled at each of its process's turns, and before it waits it sets the
//! process's alarm or leaves it with whoever will have news.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use super::Alarm;

/// What a process needs of the world that it runs in.
pub trait Environment {
    fn now(&self) -> Duration;
    fn trace(&self, who: &str, what: fmt::Arguments);
    fn note_pause(&self, host: Host);
}

/// A machine. Partitions lie between hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Host(pub usize);

impl Host {
    /// Where users, faults and the store's server are.
    pub const OUTSIDE: Host = Host(0);
}

type Thread = Pin<Box<dyn Future<Output = ()>>>;

pub struct Process<W> {
    pub world: Rc<W>,
    pub id: u32,
    pub name: String,
    pub host: Host,
    pub alarm: Alarm,
    threads: RefCell<Vec<Thread>>,
    is_alive: Cell<bool>,
    /// Pauses may overlap.
    pauses: Cell<u32>,
    paused_at: Cell<Duration>,
    paused_for: Cell<Duration>,
}

impl<W: Environment> Process<W> {
    pub(super) fn new(world: Rc<W>, id: u32, name: String, host: Host, alarm: Alarm) -> Self {
        Process {
            alarm,
            world,
            id,
            name,
            host,
            threads: RefCell::default(),
            is_alive: Cell::new(true),
            pauses: Cell::default(),
            paused_at: Cell::default(),
            paused_for: Cell::default(),
        }
    }

    pub fn spawn(&self, thread: impl Future<Output = ()> + 'static) {
        self.threads.borrow_mut().push(Box::pin(thread));
        self.wake();
    }

    pub fn wake(&self) {
        self.alarm.ring_by(self.world.now());
    }

    /// The world's time, less this process's pauses.
    pub fn now(&self) -> Duration {
        self.world.now() - self.paused_for.get()
    }

    /// If not, the process has a turn when it has.
    pub fn has_reached(&self, deadline: Duration) -> bool {
        let has_reached = deadline <= self.now();
        if !has_reached {
            self.alarm.ring_by(deadline + self.paused_for.get());
        }
        has_reached
    }

    pub async fn sleep(&self, duration: Duration) {
        let deadline = self.now() + duration;
        until(|| self.has_reached(deadline).then_some(())).await;
    }

    pub fn trace(&self, what: fmt::Arguments) {
        self.world.trace(&self.name, what);
    }

    pub fn is_alive(&self) -> bool {
        self.is_alive.get()
    }

    /// Its sockets close, but what it has sent still arrives.
    pub fn kill(&self) {
        self.trace(format_args!("ends"));
        self.is_alive.set(false);
        self.wake();
    }

    pub fn is_paused(&self) -> bool {
        self.pauses.get() > 0
    }

    pub fn pause(&self) {
        self.trace(format_args!("is paused"));
        self.world.note_pause(self.host);
        if self.pauses.replace(self.pauses.get() + 1) == 0 {
            self.paused_at.set(self.world.now());
        }
    }

    pub fn resume(&self) {
        if self.pauses.replace(self.pauses.get() - 1) == 1 {
            self.trace(format_args!("wakes"));
            self.paused_for.update(|before| before + (self.world.now() - self.paused_at.get()));
            self.wake();
        }
    }

    /// One that is paused misses its turn, and gets another when it wakes.
    pub(super) fn takes_turn_at(&self, time: Duration) -> bool {
        self.alarm.rings_at(time) && (self.pauses.get() == 0 || !self.is_alive())
    }

    pub(super) fn take_turn(&self) {
        let (mut threads, mut context) = (self.threads.take(), Context::from_waker(Waker::noop()));
        threads.retain_mut(|thread| self.is_alive() && thread.as_mut().poll(&mut context).is_pending());
        threads.append(&mut self.threads.borrow_mut());
        if self.is_alive() {
            self.threads.replace(threads);
        }
    }

    pub(super) fn is_over(&self) -> bool {
        !self.is_alive() && self.threads.borrow().is_empty()
    }

    pub(super) fn drop_threads(&self) {
        self.threads.take();
    }
}

/// Tries `ready` at each of the calling process's turns.
pub async fn until<T>(mut ready: impl FnMut() -> Option<T>) -> T {
    poll_fn(|_| ready().map_or(Poll::Pending, Poll::Ready)).await
}
