//! A machine's only view of the world: the time it was handed, a seeded generator, and operations.
//!
//! A procedure of several operations, such as a claim or a commit, is an `async fn` run as a `Task`.
//! There is no runtime: the task's owner polls it in the machine's step, and each `await` is a point
//! at which a driver can delay an answer, fail it, or freeze the whole process.

mod operation;
mod remote;
mod silence;
mod task;

use lockstep_protocol::Place;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

pub use self::operation::*;
pub(crate) use self::remote::Remote;
pub(crate) use self::task::Task;
use lockstep_store::Error;

use self::silence::Silence;
use crate::time::{Clock, Tick, WAKE_INTERVAL};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
const LONGEST_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Clones belong to the same machine.
#[derive(Clone)]
pub(crate) struct Io {
    shared: Rc<RefCell<Shared>>,
    /// The error that the task which holds this handle is now retrying past.
    obstacle: Rc<RefCell<Option<String>>>,
    /// That task's calls to folders.
    silence: Rc<RefCell<Silence>>,
}

struct Shared {
    clock: Clock,
    /// When the next step is due, in awake time.
    alarm: Tick,
    /// See [`Io::step_shortly`].
    gap_ends: Tick,
    random: fastrand::Rng,
    operations_started: u64,
    unsent: VecDeque<(OperationId, Operation)>,
    awaited: BTreeMap<OperationId, Option<Outcome>>,
    /// When each awaited operation last said that it was advancing, if it has.
    advanced_at: BTreeMap<OperationId, Tick>,
    /// The store and the path of each unanswered put or copy, even of one that nobody awaits any more.
    puts_in_flight: BTreeMap<OperationId, (String, String)>,
}

/// These methods are for the machine that owns the handle.
impl Shared {
    fn is_pending(&self, id: OperationId) -> bool {
        matches!(self.awaited.get(&id), Some(None))
    }
}

impl Io {
    pub fn new(now: Tick, seed: u64) -> Io {
        let shared = Shared {
            clock: Clock::new(now),
            alarm: now,
            gap_ends: now,
            random: fastrand::Rng::with_seed(seed),
            operations_started: 0,
            unsent: VecDeque::new(),
            awaited: BTreeMap::new(),
            advanced_at: BTreeMap::new(),
            puts_in_flight: BTreeMap::new(),
        };
        Io { shared: Rc::new(RefCell::new(shared)), obstacle: Rc::default(), silence: Rc::default() }
    }

    pub fn advance(&self, now: Tick) {
        self.shared.borrow_mut().clock.advance(now);
    }

    pub fn answer(&self, id: OperationId, outcome: Outcome) {
        let mut shared = self.shared.borrow_mut();
        if outcome == Ok(Answer::Advancing) {
            let sign = shared.is_pending(id).then_some((id, shared.clock.awake));
            return shared.advanced_at.extend(sign);
        }
        shared.puts_in_flight.remove(&id);
        if let Some(slot) = shared.awaited.get_mut(&id) {
            *slot = Some(outcome);
        }
        shared.alarm = shared.clock.awake;
    }

    /// Whether a step is due. If so, the step sets anew every alarm that it still needs.
    pub fn begin_step(&self) -> bool {
        let mut shared = self.shared.borrow_mut();
        let is_due = shared.alarm <= shared.clock.awake;
        if is_due {
            shared.alarm = shared.clock.awake + WAKE_INTERVAL;
        }
        is_due
    }

    pub fn next_operation(&self) -> Option<(OperationId, Operation)> {
        self.shared.borrow_mut().unsent.pop_front()
    }

    pub fn wake_at(&self) -> Tick {
        let shared = self.shared.borrow();
        shared.clock.real + (shared.alarm - shared.clock.awake)
    }
}

/// These methods are for the machine's parts and tasks.
impl Io {
    pub fn clock(&self) -> Clock {
        self.shared.borrow().clock
    }

    /// The time, less this process's own pauses.
    pub fn now(&self) -> Tick {
        self.clock().awake
    }

    /// Asks for a step as soon as the driver has handed over its events.
    pub fn step_soon(&self) {
        let mut shared = self.shared.borrow_mut();
        shared.alarm = shared.clock.awake;
    }

    /// Asks for a step once the gap that the last one left has passed, so that a burst of news shares it.
    pub fn step_shortly(&self) {
        let mut shared = self.shared.borrow_mut();
        shared.alarm = shared.alarm.min(shared.gap_ends);
    }

    pub fn leave_gap(&self, gap: Duration) {
        let mut shared = self.shared.borrow_mut();
        shared.gap_ends = shared.clock.awake + gap;
    }

    /// Whether the deadline has come. If not, there will be a step when it does.
    pub fn has_reached(&self, deadline: Tick) -> bool {
        let mut shared = self.shared.borrow_mut();
        let reached = deadline <= shared.clock.awake;
        if !reached {
            shared.alarm = shared.alarm.min(deadline);
        }
        reached
    }

    pub fn nonce(&self) -> u64 {
        self.shared.borrow_mut().random.u64(..)
    }

    /// Up to `longest`, at random.
    pub fn jitter(&self, longest: Duration) -> Duration {
        longest * (self.nonce() % 1024) as u32 / 1024
    }

    /// The operation goes out at once, awaited or not: to overlap several, start all and then await each.
    pub fn start(&self, operation: Operation) -> Pending {
        let mut shared = self.shared.borrow_mut();
        shared.operations_started += 1;
        let id = OperationId(shared.operations_started);
        let written = match &operation {
            Operation::Store {
                place: Place { url, .. },
                path,
                call: StoreCall::Put(_) | StoreCall::PutLabelled(_) | StoreCall::MakeStaging { .. },
                ..
            } => Some((url.clone(), path.clone())),
            Operation::Store { place: Place { url, .. }, call: StoreCall::Publish { to }, .. } => {
                Some((url.clone(), to.clone()))
            }
            _ => None,
        };
        shared.puts_in_flight.extend(written.map(|place| (id, place)));
        self.silence.borrow_mut().begin(shared.clock.awake, |it| shared.is_pending(it), id, &operation);
        shared.unsent.push_back((id, operation));
        shared.awaited.insert(id, None);
        Pending { shared: self.shared.clone(), id }
    }

    /// Runs a probe. One that fails proves nothing.
    pub async fn is_gone(&self, probe: Operation) -> bool {
        self.start(probe).await == Ok(Answer::Gone(true))
    }

    pub async fn sleep(&self, duration: Duration) {
        self.sleep_unless(duration, || false).await;
    }

    /// The sleep ends early in the first step in which `is_woken` holds.
    pub async fn sleep_unless(&self, duration: Duration, is_woken: impl Fn() -> bool) {
        let deadline = self.now() + duration;
        until(|| is_woken() || self.has_reached(deadline)).await;
    }

    /// Returns `None` if the procedure has not ended in time.
    pub async fn within<T>(&self, timeout: Duration, procedure: impl Future<Output = T>) -> Option<T> {
        let (deadline, mut procedure) = (self.now() + timeout, pin!(procedure));
        poll_fn(|context| match procedure.as_mut().poll(context) {
            Poll::Pending if self.has_reached(deadline) => Poll::Ready(None),
            poll => poll.map(Some),
        })
        .await
    }

    /// Waits for the puts begun so far in one folder of a store, so that a delete does not overtake them.
    pub async fn await_puts(&self, url: &str, folder: &str) {
        let is_inside = |(store, path): &(String, String)| store == url && path.starts_with(folder);
        let newest = OperationId(self.shared.borrow().operations_started);
        until(|| self.shared.borrow().puts_in_flight.range(..=newest).all(|(_, put)| !is_inside(put))).await;
    }

    /// Tries again for as long as the error is one that may pass.
    pub async fn persist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        try_once: impl FnMut() -> F,
    ) -> F::Output {
        self.retry_unless(|error| !matches!(error, Error::Unavailable(_)), try_once).await
    }

    /// Tries again with backoff after each error, until one `is_final`.
    pub async fn retry_unless<T, F: Future<Output = Result<T, Error>>>(
        &self,
        mut is_final: impl FnMut(&Error) -> bool,
        mut try_once: impl FnMut() -> F,
    ) -> F::Output {
        let mut retries = self.retries();
        loop {
            match try_once().await {
                Err(error) if !is_final(&error) => retries.after(&error).await,
                result => return result,
            }
        }
    }

    /// Asks about all the items, so many `at_once`, and outlasts outages. The answers have the order of the items.
    pub async fn ask_each<I, T, F: Future<Output = Result<T, Error>>>(
        &self,
        items: &[I],
        at_once: usize,
        ask: impl Fn(&I) -> F,
    ) -> Vec<F::Output> {
        let mut answers = Vec::new();
        for batch in items.chunks(at_once) {
            for (item, question) in Vec::from_iter(batch.iter().map(|item| (item, ask(item)))) {
                answers.push(match question.await {
                    Err(Error::Unavailable(_)) => self.persist(|| ask(item)).await,
                    answer => answer,
                });
            }
        }
        answers
    }

    pub fn retries(&self) -> Retries<'_> {
        Retries { io: self, delay: FIRST_RETRY_DELAY, has_failed: false }
    }
}

/// Runs the procedures at the same time, and returns their results in their order.
pub(crate) async fn side_by_side<F: Future>(procedures: impl IntoIterator<Item = F>) -> Vec<F::Output> {
    let mut procedures = Vec::from_iter(procedures.into_iter().map(|it| (Box::pin(it), None)));
    poll_fn(|context| {
        for (procedure, result) in procedures.iter_mut().filter(|(_, result)| result.is_none()) {
            if let Poll::Ready(output) = procedure.as_mut().poll(context) {
                *result = Some(output);
            }
        }
        if procedures.iter().all(|(_, result)| result.is_some()) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    procedures.into_iter().filter_map(|(_, result)| result).collect()
}

async fn until(mut condition: impl FnMut() -> bool) {
    poll_fn(|_| if condition() { Poll::Ready(()) } else { Poll::Pending }).await;
}

/// Since when a condition has held at every look.
#[derive(Default)]
pub(crate) struct Streak(Option<Tick>);

impl Streak {
    /// Notes whether the condition `holds` now, and returns whether it has done so for longer than `limit`.
    pub fn exceeds(&mut self, io: &Io, holds: bool, limit: Duration) -> bool {
        self.extend(io, holds).is_some_and(|lasted| lasted > limit)
    }

    /// Notes whether the condition `holds` now, and if so returns for how long it has.
    pub fn extend(&mut self, io: &Io, holds: bool) -> Option<Duration> {
        self.0 = self.0.or(Some(io.now())).filter(|_| holds);
        self.0.map(|since| io.now() - since)
    }
}

/// Growing delays between tries. While it lasts, the last error shows as its task's obstacle.
pub(crate) struct Retries<'a> {
    io: &'a Io,
    delay: Duration,
    has_failed: bool,
}

impl Retries<'_> {
    pub async fn after(&mut self, error: &Error) {
        self.has_failed = true;
        if self.io.obstacle.replace(Some(error.to_string())).is_none() {
            tracing::warn!("{error}; trying again");
        }
        self.io.sleep(self.delay).await;
        self.delay = LONGEST_RETRY_DELAY.min(2 * self.delay);
    }
}

impl Drop for Retries<'_> {
    fn drop(&mut self) {
        // Otherwise the obstacle is that of a larger step, which is still being retried.
        if self.has_failed {
            self.io.obstacle.take();
        }
    }
}

/// The outcome of an operation. Dropping it does not stop the operation.
pub(crate) struct Pending {
    shared: Rc<RefCell<Shared>>,
    id: OperationId,
}

impl Pending {
    /// Waits for whichever of `several` is answered first, and takes it out. `None` if there are none.
    pub async fn first_of<T>(several: &mut Vec<(Pending, T)>) -> Option<(Outcome, T)> {
        poll_fn(|_| {
            let mut outcomes = several.iter().enumerate();
            match outcomes.find_map(|(index, (pending, _))| Some((index, pending.take_outcome()?))) {
                Some((index, outcome)) => Poll::Ready(Some((outcome, several.swap_remove(index).1))),
                None if several.is_empty() => Poll::Ready(None),
                None => Poll::Pending,
            }
        })
        .await
    }

    fn take_outcome(&self) -> Option<Outcome> {
        self.shared.borrow_mut().awaited.get_mut(&self.id)?.take()
    }
}

impl Future for Pending {
    type Output = Outcome;

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Outcome> {
        self.take_outcome().map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        let mut shared = self.shared.borrow_mut();
        shared.awaited.remove(&self.id);
        shared.advanced_at.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_silent_only_once_a_long_call_has_stopped_advancing() {
        let (io, mut now) = (Io::new(Tick::default(), 0), Tick::default());
        let (url, path) = ("/data", "part".into());
        let read = Operation::Store { place: url.into(), path, call: StoreCall::Checksum };
        let mut task = Task::start(&io, |io| async move { io.start(read).await });
        task.poll();
        let (id, _) = io.next_operation().unwrap();
        for step in 0..600 {
            now = now + Duration::from_millis(100);
            io.advance(now);
            if step <= 300 {
                io.answer(id, Ok(Answer::Advancing));
            }
            assert!(task.poll().is_none());
            assert_eq!(task.obstacle().is_some(), step > 400, "{step}");
        }
    }

    #[test]
    fn an_obstacle_outlasts_the_steps_that_succeed_between_its_tries() {
        let (io, full) = (Io::new(Tick::default(), 0), Error::Unavailable("the disk is full".into()));
        let expected = full.to_string();
        let mut task = Task::start(&io, |io| async move {
            let mut retries = io.retries();
            retries.after(&full).await;
            io.persist(|| async { Ok(()) }).await.unwrap();
            std::future::pending::<()>().await;
        });
        io.advance(Tick::default() + LONGEST_RETRY_DELAY);
        task.poll();
        assert_eq!(task.obstacle(), Some(expected));
    }
}
