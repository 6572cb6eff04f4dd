//! A model of `lockstep-executor`, file for file, around its real `Cadence`, `Barrier` and `Link`.
//!
//! This file is its `line.rs`: one thread takes orders and reports progress, while another runs attempts.

mod assignment;
mod attempt;
mod connection;
mod mesh;
mod probe;
mod round;
mod save;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lockstep_net::Frame;
use lockstep_protocol::{
    AttemptPlan, JobSetup, Orders, PeerHello, Progress, Rank, Resources, Share, ToExecutor, Trouble,
};

use self::assignment::Assignment;
use self::attempt::Executor;
use self::mesh::{End, Neighbour};
pub use self::mesh::{PeerMessage, PeerSocket};
use crate::node::Node;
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

/// What an executor's threads share.
struct Line {
    node: Rc<Node>,
    process: Rc<Process>,
    job: Arc<JobSetup>,
    resources: Resources,
    progress: RefCell<Progress>,
    /// When the next report goes out, at the latest.
    report_by: Cell<Duration>,
    orders: Cell<Orders>,
    /// How many threads are using storage, or waiting to try again.
    storage_calls: Cell<usize>,
    /// From earlier attempts, each with the frame that is held back. See [`round`].
    stale_links: RefCell<Vec<(Rank, End, Option<Frame>)>>,
}

struct Listener {
    line: Rc<Line>,
    worker: Socket<Progress, FromWorker>,
    current: Option<Rc<Assignment>>,
    /// The attempt that the computation has yet to turn to.
    next: Rc<Cell<Option<Rc<Assignment>>>>,
    early_calls: Vec<(PeerHello, PeerSocket)>,
}

pub fn start(node: &Rc<Node>, process: &Rc<Process>, worker: Socket<Progress, FromWorker>) {
    process.spawn(serve(node.clone(), process.clone(), worker));
}

async fn serve(node: Rc<Node>, process: Rc<Process>, worker: Socket<Progress, FromWorker>) {
    let Received::Message(FromWorker::Instruction(ToExecutor::Setup(job, resources))) =
        until(|| worker.receive(&process)).await
    else {
        return process.kill();
    };
    let line = Rc::new(Line {
        node,
        process: process.clone(),
        job,
        resources,
        progress: RefCell::default(),
        report_by: Cell::default(),
        orders: Cell::default(),
        storage_calls: Cell::default(),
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
        let assignment = until(|| next.take()).await;
        let trouble = match executor.run(&assignment).await {
            Ok(()) | Err(Error::Interrupted) => continue,
            Err(Error::Trouble(trouble)) => trouble,
            Err(Error::Unavailable(why)) => Trouble::Broken(why),
        };
        assignment.line.process.trace(format_args!("gives up: {trouble:?}"));
        assignment.announce(|progress| progress.trouble = Some(trouble));
    }
}

impl Listener {
    /// Gives `Some` once the worker is gone.
    fn take_turn(&mut self) -> Option<()> {
        let line = self.line.clone();
        while let Some(received) = self.worker.receive(&line.process) {
            let Received::Message(message) = received else { return Some(()) };
            self.heed(message);
        }
        if line.process.has_reached(line.report_by.get()) {
            let silent_peers = self.current.as_ref().and_then(|current| current.silent_peers());
            self.worker.send(Progress { silent_peers, ..line.progress.borrow().clone() });
            // The real one repeats itself ten times a second, which would take most of a run's time.
            line.report_by.set(line.process.now() + line.job.failure_timeout / 5);
            line.process.has_reached(line.report_by.get());
        }
        None
    }

    fn heed(&mut self, message: FromWorker) {
        let attempt = self.line.progress.borrow().attempt;
        match message {
            FromWorker::Instruction(ToExecutor::Begin(plan, rank)) if plan.attempt > attempt => {
                self.begin(plan, rank);
            }
            FromWorker::Instruction(ToExecutor::Orders(orders))
                if orders.attempt >= self.line.orders.get().attempt =>
            {
                self.line.orders.set(orders);
            }
            FromWorker::Call(hello, link) => self.early_calls.push((hello, link)),
            FromWorker::Instruction(_) => {}
        }
        let Some(current) = &self.current else { return };
        for (hello, link) in self.early_calls.extract_if(.., |(it, _)| it.attempt <= current.plan.attempt) {
            current.accept(hello, link);
        }
        if current.orders().halt {
            current.abandon();
        }
    }

    fn begin(&mut self, plan: Arc<AttemptPlan>, rank: Rank) {
        let line = &self.line;
        line.process.trace(format_args!("begins attempt {} at rank {rank}", plan.attempt));
        crate::checks::attempt_begun(&line.process, line.job.key, &plan, rank);
        if let Some(older) = self.current.take() {
            older.abandon();
            older.retire_links();
        }
        let Progress { graph, own: Share { footprint, .. }, .. } = line.progress.take();
        let own = Share { footprint, ..Share::default() };
        line.progress.replace(Progress { attempt: plan.attempt, graph, own, ..Progress::default() });
        line.report_by.set(Duration::ZERO);
        let assignment = Rc::new(Assignment::new(line.clone(), plan, rank));
        assignment.connect();
        self.next.set(Some(assignment.clone()));
        self.current = Some(assignment);
    }
}
