//! Drives the real [`Worker`], and hands its peers' calls to its executor.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use lockstep_checkpoint::keeper::{self, TransferId};
use lockstep_control::worker::{Action, Config, Event, ExecutorId, Worker};
use lockstep_control::{ConnectionId, Machine};
use lockstep_protocol::TransferFailure;
use lockstep_protocol::{FromCoordinator, Incarnation, Orders, Progress, ToCoordinator, ToExecutor};

use super::{Answers, Clock, Node, Notice};
use crate::checks::Releases;
use crate::coverage::Seen;
use crate::executor::{self, FromWorker};
use crate::scenario::ZONES;
use crate::world::network::{Listener, PeerMessage, PeerSocket, Received, Socket, socket_pair};
use crate::world::{Disk, Process, until};

struct WorkerDriver {
    machine: Worker,
    node: Rc<Node>,
    process: Rc<Process>,
    disk: Rc<Disk>,
    releases: Releases,
    /// The transfers of files that have been neither finished nor cancelled.
    transfers: Rc<RefCell<BTreeSet<TransferId>>>,
    clock: Clock,
    answers: Answers,
    notice: Rc<Notice>,
    /// When the first notice came, in the world's time.
    notice_at: Option<Duration>,
    /// This is known once the worker has greeted a coordinator.
    incarnation: Option<Incarnation>,
    listener: Rc<Listener<PeerMessage, PeerMessage>>,
    /// Those whose greeting has yet to come.
    callers: Vec<PeerSocket>,
    coordinators: BTreeMap<ConnectionId, Socket<ToCoordinator, FromCoordinator>>,
    executors: BTreeMap<ExecutorId, ExecutorHandle>,
}

struct ExecutorHandle {
    process: Rc<Process>,
    channel: Socket<FromWorker, Progress>,
}

pub fn start(node: &Rc<Node>, disk: Rc<Disk>, address: String, memory_bytes: u64, machine: usize) {
    let process = &disk.worker.clone();
    let zone = process.world.scenario.has_zones.then(|| format!("zone{}", machine % ZONES));
    let (world, clock) = (&process.world, Clock::draw(process));
    let listener = world.network.workers.listen(process, &address);
    let (store_url, name) = (node.store_url.to_owned(), node.name.clone());
    let (scratch, build) = (Default::default(), node.build.get());
    let machine = format!("machine{machine}");
    let only_job = world.scenario.only_job_on(&machine).cloned();
    let config = Config {
        is_ephemeral: false,
        store_url,
        name,
        address,
        machine,
        zone,
        local_address: String::new(),
        notice: lockstep_control::GRACE,
        threads: 1,
        memory_bytes,
        scratch_bytes: u64::MAX,
        scratch,
        build,
        only_job,
    };
    let mut driver = WorkerDriver {
        machine: Worker::new(config, world.dice.seed(), clock.now()),
        node: node.clone(),
        process: process.clone(),
        disk,
        releases: Releases::default(),
        transfers: Rc::default(),
        clock,
        answers: Answers::default(),
        notice: node.notice.borrow().clone(),
        notice_at: None,
        incarnation: None,
        listener,
        callers: Vec::new(),
        coordinators: BTreeMap::new(),
        executors: BTreeMap::new(),
    };
    process.spawn(until(move || {
        driver.hand_over_events();
        driver.take_actions();
        driver.pass_calls_on();
        None
    }));
}

impl WorkerDriver {
    fn hand_over_events(&mut self) {
        let now = self.clock.now();
        let mut handle = |event| self.machine.handle(now, event);
        if self.notice.take(&self.process) {
            self.notice_at.get_or_insert(self.process.world.now());
            handle(Event::Notice);
        }
        while let Some((id, outcome)) = self.answers.next() {
            handle(Event::Answered(id, outcome));
        }
        while let Some(event) = self.disk.next_event() {
            handle(Event::Files(event));
        }
        self.coordinators.retain(|&id, socket| {
            while let Some(received) = socket.receive(&self.process) {
                let Received::Message(message) = received else {
                    handle(Event::Closed(id));
                    return false;
                };
                self.releases.hear(&self.process.world, &message);
                handle(Event::Received(id, message));
            }
            true
        });
        self.executors.retain(|&id, executor| {
            while let Some(received) = executor.channel.receive(&self.process) {
                let Received::Message(progress) = received else {
                    handle(Event::ExecutorExited(id, "was killed".to_owned()));
                    return false;
                };
                handle(Event::Progress(id, Box::new(progress)));
            }
            true
        });
    }

    fn take_actions(&mut self) {
        let (now, process) = (self.clock.now(), self.process.clone());
        while let Some(action) = self.machine.poll_action(now) {
            match action {
                Action::Dial(id, address) => {
                    self.coordinators.insert(id, process.world.network.coordinators.dial(&process, &address));
                }
                Action::Send(id, message) => {
                    if let ToCoordinator::Hello(_, worker) = &message {
                        self.incarnation = Some(worker.incarnation);
                        crate::checks::worker_joined(worker, &self.disk);
                    }
                    if let Some(socket) = self.coordinators.get(&id) {
                        socket.send(message);
                    }
                }
                Action::Close(id) => drop(self.coordinators.remove(&id)),
                Action::Perform(id, operation) => self.answers.ask(&process, id, operation),
                Action::StartExecutor(_) if self.notice.is_taken() => process
                    .world
                    .conclude(Err(format!("{} starts an executor after its notice", process.name))),
                Action::StartExecutor(id) => self.start_executor(id),
                Action::Files(action) => self.act_on_files(action),
                Action::Leave => {
                    self.releases
                        .check_departure(&process, self.notice_at.expect("only a notice ends a worker"));
                    process.world.checks.reach.strike(process.host, process.world.now());
                    return process.kill();
                }
                Action::Instruct(id, instruction) => {
                    if self.notice.is_taken()
                        && matches!(instruction, ToExecutor::Orders(Orders { stop: Some(_), .. }))
                    {
                        process.world.see(Seen::CheckpointOrderedWhileLeaving);
                    }
                    if let Some(executor) = self.executors.get(&id) {
                        executor.channel.send(FromWorker::Instruction(instruction));
                    }
                }
                Action::KillExecutor(id) => {
                    self.executors.get(&id).inspect(|executor| executor.process.kill());
                }
            }
        }
        self.clock.wake_at(self.machine.wake_at());
    }

    fn act_on_files(&mut self, action: keeper::Action) {
        let (disk, process) = (self.disk.clone(), &self.process);
        match &action {
            keeper::Action::Upload(id, order) => {
                process.trace(format_args!("begins {id:?} to {}", order.path))
            }
            keeper::Action::Cancel(id) => process.trace(format_args!("cancels {id:?}")),
            _ => {}
        }
        match action {
            keeper::Action::Delete(name) => {
                self.releases.check_deletion(process, name);
                disk.files.borrow_mut().remove(&name);
            }
            keeper::Action::Note(_) => {}
            keeper::Action::Protect(id, order) => self.transfer(id, async move { disk.protect(order).await }),
            keeper::Action::Upload(id, order) => {
                let (worker, store_url) = (self.incarnation.expect("it has a leader"), self.node.store_url);
                self.transfer(id, async move {
                    let _in_progress =
                        disk.worker.world.checks.permits.begin_upload(&disk.worker, worker, &order);
                    disk.upload(order, store_url).await
                });
            }
            keeper::Action::Cancel(id) => {
                self.transfers.borrow_mut().remove(&id);
                process.wake();
            }
        }
    }

    /// Runs `work` on a thread of its own, until it ends or is cancelled.
    fn transfer(&self, id: TransferId, work: impl Future<Output = Result<u64, TransferFailure>> + 'static) {
        let (disk, transfers) = (self.disk.clone(), self.transfers.clone());
        transfers.borrow_mut().insert(id);
        self.process.spawn(async move {
            let mut work = pin!(work);
            until(|| {
                if transfers.borrow().contains(&id) {
                    let Poll::Ready(outcome) = work.as_mut().poll(&mut Context::from_waker(Waker::noop()))
                    else {
                        return None;
                    };
                    transfers.borrow_mut().remove(&id);
                    disk.tell(keeper::Event::Ended(id, outcome));
                }
                Some(())
            })
            .await
        });
    }

    fn start_executor(&mut self, id: ExecutorId) {
        let (world, host) = (&self.process.world, self.process.host);
        let process = world.start_process(format!("executor{}", host.0), host);
        let (channel, to_worker) = socket_pair(world, host, host);
        executor::start(&self.node, &self.disk, &process, to_worker);
        self.node.executor.replace(Some(process.clone()));
        self.executors.insert(id, ExecutorHandle { process, channel });
        self.process.wake();
    }

    fn pass_calls_on(&mut self) {
        self.callers.extend(std::iter::from_fn(|| self.listener.accept()));
        for link in std::mem::take(&mut self.callers) {
            match link.receive(&self.process) {
                None => self.callers.push(link),
                Some(Received::Message(PeerMessage::Hello(hello))) => {
                    let id = self.machine.executor_for(hello.job);
                    if let Some(executor) = id.and_then(|id| self.executors.get(&id)) {
                        executor.channel.send(FromWorker::Call(hello, link));
                    }
                }
                Some(_) => {}
            }
        }
    }
}
