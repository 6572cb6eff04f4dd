//! The simulator's driver for the executor's real state machine, [`lockstep_recovery::Member`].
//!
//! It decides nothing. It performs the machine's tasks on the small graph of `graph.rs`, on the simulated store, and
//! on links that are the real `Link` and `Barrier`. This file is the channel to the worker, on a thread of its own.

mod assignment;
mod attempt;
mod connection;
mod control_channel;
mod error;
mod holdings;
mod mesh;
mod neighbour;
mod probe;
mod replay;
mod replicas;
mod round;
mod save;
mod traffic;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use lockstep_protocol::{AttemptPlan, FailureReason, PeerHello, Progress, Rank, ToExecutor};
use lockstep_recovery::Member;

use self::assignment::Assignment;
use self::attempt::Executor;
use self::control_channel::{ControlChannel, Event, REPORT_EVERY};
use self::error::{Error, Result};
use self::holdings::Data;
use self::neighbour::Neighbour;
use crate::node::Node;
use crate::world::network::{PeerSocket, Received, Socket};
use crate::world::{Disk, Process, until};

pub enum FromWorker {
    Instruction(ToExecutor),
    Call(PeerHello, PeerSocket),
}

struct Listener {
    control_channel: Rc<ControlChannel>,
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
    let control_channel = Rc::new(ControlChannel {
        node,
        disk,
        process: process.clone(),
        member: RefCell::new(Member::new(job.clone())),
        job,
        resources,
        report_by: Cell::default(),
        stale_links: RefCell::default(),
    });
    process.spawn(probe::watch(control_channel.clone()));
    let next = Rc::default();
    process.spawn(run_attempts(Executor::new(&control_channel), Rc::clone(&next)));
    let mut listener = Listener { control_channel, worker, current: None, next, early_calls: Vec::new() };
    until(|| listener.take_turn()).await;
    process.kill();
}

async fn run_attempts(mut executor: Executor, next: Rc<Cell<Option<Rc<Assignment>>>>) {
    loop {
        run_attempt(&mut executor, &until(|| next.take()).await).await;
    }
}

async fn run_attempt(executor: &mut Executor, assignment: &Rc<Assignment>) {
    let failure = match executor.run(assignment).await {
        Ok(()) | Err(Error::Interrupted) => return,
        Err(Error::FailureReason(failure)) => failure,
        Err(Error::Unavailable(why)) => FailureReason::Broken(why.into()),
    };
    assignment.control_channel.process.trace(format_args!("gives up: {failure:?}"));
    assignment.tell(Event::GaveUp(failure));
}

impl Listener {
    /// Returns `Some` once the worker is gone.
    fn take_turn(&mut self) -> Option<()> {
        let control_channel = self.control_channel.clone();
        while let Some(received) = self.worker.receive(&control_channel.process) {
            let Received::Message(message) = received else { return Some(()) };
            self.heed(message);
        }
        if control_channel.member.borrow().is_report_urgent()
            || control_channel.process.has_reached(control_channel.report_by.get())
        {
            let mut progress = control_channel.member.borrow_mut().take_report();
            self.current.iter().for_each(|current| current.report_silence(&mut progress));
            self.current.iter().for_each(|current| current.report_traffic(&mut progress));
            self.worker.send(progress);
            // The real one repeats itself ten times a second, which would take most of a run's time.
            let scenario = &control_channel.process.world.scenario;
            let is_frequent = scenario.has_one_silence
                || scenario.has_bad_control_connections
                || scenario.links.have_queues;
            let pause = if is_frequent { REPORT_EVERY } else { control_channel.job.failure_timeout / 5 };
            control_channel.report_by.set(control_channel.process.now() + pause);
            control_channel.process.has_reached(control_channel.report_by.get());
        }
        None
    }

    fn heed(&mut self, message: FromWorker) {
        match message {
            FromWorker::Instruction(ToExecutor::Begin(plan, rank)) => self.begin(plan, rank),
            FromWorker::Instruction(ToExecutor::Orders(orders)) => {
                self.control_channel.member.borrow_mut().handle_orders(orders)
            }
            FromWorker::Call(hello, link) => self.early_calls.push((hello, link)),
            FromWorker::Instruction(_) => {}
        }
        let Some(current) = &self.current else { return };
        for (hello, link) in self.early_calls.extract_if(.., |(it, _)| it.attempt <= current.plan.attempt) {
            current.accept(hello, link);
        }
        if !self.control_channel.member.borrow().is_live(current.plan.attempt) {
            current.abandon();
        }
    }

    fn begin(&mut self, plan: Arc<AttemptPlan>, rank: Rank) {
        let control_channel = &self.control_channel;
        if !control_channel.member.borrow_mut().handle_begin(plan.clone(), rank) {
            return;
        }
        control_channel.process.trace(format_args!("begins attempt {} at rank {rank}", plan.attempt));
        crate::checks::attempt_begun(&control_channel.process, control_channel.job.key, &plan, rank);
        if let Some(older) = self.current.take() {
            older.abandon();
            older.retire_links();
        }
        let assignment = Rc::new(Assignment::new(control_channel.clone(), plan, rank));
        assignment.connect();
        self.next.set(Some(assignment.clone()));
        self.current = Some(assignment);
    }
}
