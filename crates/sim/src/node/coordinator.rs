//! Drives the real [`Coordinator`].

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use lockstep_control::coordinator::{Action, Config, Coordinator, Event};
use lockstep_control::io::{Operation, StoreCall};
use lockstep_control::{ConnectionId, Machine};
use lockstep_protocol::{FromCoordinator, Report, ToCoordinator, WorkerInfo};

use super::{Answers, Clock, Node, Notice};
use crate::world::network::{Listener, Received, Socket};
use crate::world::{Process, until};

struct CoordinatorDriver {
    machine: Coordinator,
    process: Rc<Process>,
    clock: Clock,
    answers: Answers,
    notice: Rc<Notice>,
    listener: Rc<Listener<ToCoordinator, FromCoordinator>>,
    sockets: BTreeMap<ConnectionId, Socket<FromCoordinator, ToCoordinator>>,
    accepted: u64,
    /// Who has said hello on which connection.
    workers: BTreeMap<ConnectionId, WorkerInfo>,
}

/// So short that jobs expire, and sweeps meet every fault, within a run.
const RETENTION: Duration = Duration::from_secs(20);

pub fn start(node: &Node, process: &Rc<Process>, address: String) {
    let (world, clock) = (&process.world, Clock::draw(process));
    let listener = world.network.coordinators.listen(process, &address);
    let config = Config {
        store_url: node.store_url.to_owned(),
        url: format!("http://{address}"),
        address,
        build: node.build.get(),
        failure_timeout: world.scenario.failure_timeout,
        suspicion_timeout: world.scenario.failure_timeout / 5,
        protocol: lockstep_protocol::VERSION,
        max_queued_jobs: world.scenario.max_queued_jobs,
        max_store_transfers: world.scenario.max_store_transfers,
        store_bytes_per_second: world.scenario.store_bytes_per_second,
        retention: RETENTION,
        started_workers: 0,
        ephemeral: None,
        store_id: Default::default(),
        original_url: None,
        unix_time_at_zero: Default::default(),
    };
    let mut driver = CoordinatorDriver {
        machine: Coordinator::new(config, world.dice.seed(), clock.now()),
        process: process.clone(),
        clock,
        answers: Answers::default(),
        notice: node.notice.borrow().clone(),
        listener,
        sockets: BTreeMap::new(),
        accepted: 0,
        workers: BTreeMap::new(),
    };
    process.spawn(until(move || {
        driver.hand_over_events();
        driver.take_actions();
        None
    }));
}

impl CoordinatorDriver {
    fn hand_over_events(&mut self) {
        let (now, process) = (self.clock.now(), &self.process);
        if self.notice.take(&self.process) {
            self.machine.handle(now, Event::Notice);
        }
        while let Some(socket) = self.listener.accept() {
            self.accepted += 1;
            self.sockets.insert(ConnectionId(self.accepted), socket);
        }
        while let Some((id, outcome)) = self.answers.next() {
            self.machine.handle(now, Event::Answered(id, outcome));
        }
        let reach = &process.world.checks.reach;
        self.sockets.retain(|&id, socket| {
            while let Some(received) = socket.receive(process) {
                let Received::Message(message) = received else {
                    self.workers.remove(&id).inspect(|worker| reach.dropped(process, worker.incarnation));
                    self.machine.handle(now, Event::Closed(id));
                    return false;
                };
                crate::checks::coordinator_hears(&process.world, &message);
                if let ToCoordinator::Report(Report { is_leaving: true, .. }) = &message {
                    self.workers.get(&id).inspect(|worker| reach.hear_of_notice(worker.incarnation));
                }
                match &message {
                    ToCoordinator::Hello(_, worker) => drop(self.workers.insert(id, worker.clone())),
                    ToCoordinator::Report(Report { following: Some(term), .. }) => {
                        reach.followed(process, &self.workers[&id], *term)
                    }
                    _ => {}
                }
                self.machine.handle(now, Event::Received(id, message));
            }
            true
        });
    }

    fn take_actions(&mut self) {
        let (now, process) = (self.clock.now(), &self.process);
        let reach = &process.world.checks.reach;
        while let Some(action) = self.machine.poll_action(now) {
            match action {
                Action::Send(id, message) => {
                    crate::checks::coordinator_says(&process.world, &message);
                    crate::checks::directing(&process.world, process, &message);
                    crate::checks::check_losses(&process.world, &message);
                    if let Some(socket) = self.sockets.get(&id) {
                        socket.send(message);
                    }
                }
                Action::Close(id) => {
                    self.sockets.remove(&id);
                    self.workers.remove(&id).inspect(|worker| reach.dropped(process, worker.incarnation));
                }
                Action::Perform(id, operation) => {
                    match &operation {
                        Operation::Store { path, call: StoreCall::Create(_), .. } => {
                            reach.proposes(process, path)
                        }
                        Operation::Store { path, call: StoreCall::Get, .. } => reach.reads(process, path),
                        _ => {}
                    }
                    self.answers.ask(process, id, operation)
                }
                Action::Leave => return process.kill(),
                Action::Exit(reason) => {
                    process.world.conclude(Err(format!("a coordinator exited: {reason}")))
                }
            }
        }
        self.clock.wake_at(self.machine.wake_at());
    }
}
