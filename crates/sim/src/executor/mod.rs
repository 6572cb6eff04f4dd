//! The simulator's driver for the executor's real state machine, [`lockstep_recovery::Member`].
//!
//! It decides nothing. It performs the machine's tasks on the small graph of `graph.rs`, on the simulated store, and
//! on links that are the real `Link` and `Barrier`. This file is the channel to the worker, on a thread of its own.

mod assignment;
mod attempt;
mod connection;
mod holdings;
mod mesh;
mod probe;
mod replicas;
mod round;
mod save;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lockstep_net::Frame;
use lockstep_protocol::{AttemptPlan, JobSetup, PeerHello, Progress, Rank, Resources, ToExecutor, Trouble};
use lockstep_recovery::Member;

use self::assignment::Assignment;
use self::attempt::Executor;
use self::holdings::Data;
use self::mesh::{End, Neighbour};
pub use self::mesh::{PeerMessage, PeerSocket};
pub use self::round::Exchanges;
use crate::node::{Disk, Node};
use crate::world::network::{Received, Socket};
use crate::world::{Process, millis, until};

const REPORT_EVERY: Duration = millis(100);

pub enum FromWorker {
    Instruction(ToExecutor),
    Call(PeerHello, PeerSocket),
}

enum Error {
    Interrupted,
    Unavailable(String),
    Trouble(Trouble),
}

type Result<T> = std::result::Result<T, Error>;

type Event = lockstep_recovery::Event<Data>;

/// What an executor's threads share.
struct Line {
    node: Rc<Node>,
    /// Its worker's.
    disk: Rc<Disk>,
    process: Rc<Process>,
    job: Arc<JobSetup>,
    resources: Resources,
    member: RefCell<Member<Data>>,
    /// When the next report goes out, at the latest.
    report_by: Cell<Duration>,
    /// From earlier attempts, each with the frame that is held back. See [`round`].
    stale_links: RefCell<Vec<(Rank, End, Option<Frame>)>>,
}

impl Line {
    /// Calls the state machine with the time. If a report is then urgent, the thread that sends it gets a turn.
    fn drive<T>(&self, call: impl FnOnce(&mut Member<Data>, Duration) -> T) -> T {
        let mut member = self.member.borrow_mut();
        let result = call(&mut member, self.process.now());
        drop(member.take_released());
        if member.is_report_urgent() {
            self.process.wake();
        }
        result
    }
}

struct Listener {
    line: Rc<Line>,
    worker: Socket<Progress, FromWorker>,
    current: Option<Rc<Assignment>>,
    /// The attempt that the computation has yet to turn to.
    next: Rc<Cell<Option<Rc<Assignment>>>>,
    early_calls: Vec<(PeerHello, PeerSocket)>,
}

pub fn start(node: &Rc<Node>, disk: &Rc<Disk>, process: &Rc<Process>, worker: Socket<Progress, FromWorker>) {
    process.spawn(serve(node.clone(), disk.clone(), process.clone(), worker));
}

async fn serve(node: Rc<Node>, disk: Rc<Disk>, process: Rc<Process>, worker: Socket<Progress, FromWorker>) {
    let Received::Message(FromWorker::Instruction(ToExecutor::Setup(job, resources))) =
        until(|| worker.receive(&process)).await
    else {
        return process.kill();
    };
    let line = Rc::new(Line {
        node,
        disk,
        process: process.clone(),
        member: RefCell::new(Member::new(job.clone())),
        job,
        resources,
        report_by: Cell::default(),
        stale_links: RefCell::default(),
    });
    process.spawn(probe::watch(line.clone()));
    let next = Rc::default();
    process.spawn(run_attempts(Executor::new(&line), Rc::clone(&next)));
    let mut listener = Listener { line, worker, current: None, next, early_calls: Vec::new() };
    until(|| listener.take_turn()).await;
    process.kill();
}

async fn run_attempts(mut executor: Executor, next: Rc<Cell<Option<Rc<Assignment>>>>) {
    loop {
        run_attempt(&mut executor, &until(|| next.take()).await).await;
    }
}

async fn run_attempt(executor: &mut Executor, assignment: &Rc<Assignment>) {
    let trouble = match executor.run(assignment).await {
        Ok(()) | Err(Error::Interrupted) => return,
        Err(Error::Trouble(trouble)) => trouble,
        Err(Error::Unavailable(why)) => Trouble::Broken(why),
    };
    assignment.line.process.trace(format_args!("gives up: {trouble:?}"));
    assignment.tell(Event::GaveUp(trouble));
}

impl Listener {
    /// Gives `Some` once the worker is gone.
    fn take_turn(&mut self) -> Option<()> {
        let line = self.line.clone();
        while let Some(received) = self.worker.receive(&line.process) {
            let Received::Message(message) = received else { return Some(()) };
            self.heed(message);
        }
        if line.member.borrow().is_report_urgent() || line.process.has_reached(line.report_by.get()) {
            let silent_peers = self.current.as_ref().and_then(|current| current.silent_peers());
            self.worker.send(Progress { silent_peers, ..line.member.borrow_mut().take_report() });
            // The real one repeats itself ten times a second, which would take most of a run's time.
            let scenario = &line.process.world.scenario;
            let is_frequent = scenario.has_one_silence || scenario.has_bad_control_connections;
            let pause = if is_frequent { REPORT_EVERY } else { line.job.failure_timeout / 5 };
            line.report_by.set(line.process.now() + pause);
            line.process.has_reached(line.report_by.get());
        }
        None
    }

    fn heed(&mut self, message: FromWorker) {
        match message {
            FromWorker::Instruction(ToExecutor::Begin(plan, rank)) => self.begin(plan, rank),
            FromWorker::Instruction(ToExecutor::Orders(orders)) => {
                self.line.member.borrow_mut().handle_orders(orders)
            }
            FromWorker::Call(hello, link) => self.early_calls.push((hello, link)),
            FromWorker::Instruction(_) => {}
        }
        let Some(current) = &self.current else { return };
        for (hello, link) in self.early_calls.extract_if(.., |(it, _)| it.attempt <= current.plan.attempt) {
            current.accept(hello, link);
        }
        if !self.line.member.borrow().is_live(current.plan.attempt) {
            current.abandon();
        }
    }

    fn begin(&mut self, plan: Arc<AttemptPlan>, rank: Rank) {
        let line = &self.line;
        if !line.member.borrow_mut().handle_begin(plan.clone(), rank) {
            return;
        }
        line.process.trace(format_args!("begins attempt {} at rank {rank}", plan.attempt));
        crate::checks::attempt_begun(&line.process, line.job.key, &plan, rank);
        if let Some(older) = self.current.take() {
            older.abandon();
            older.retire_links();
        }
        let assignment = Rc::new(Assignment::new(line.clone(), plan, rank));
        assignment.connect();
        self.next.set(Some(assignment.clone()));
        self.current = Some(assignment);
    }
}
