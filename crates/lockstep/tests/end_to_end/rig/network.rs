//! The network between a cluster's processes, with switches for each ordered pair of them.
//!
//! Every process advertises a front that belongs to this network. A front learns who calls from the first
//! message: a worker names itself to a coordinator, and gives a peer its rank, whose holder the network
//! has seen in the coordinator's assignment. Bytes are late or cut off, but never lost from the middle.
//!
//! Links between executors also pass a *gate*. While it is shut they trickle, a byte at a time, so that a
//! job stands still with every link alive, and moves on only as the test [ticks](Network::tick).

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::{
    Attempt, Directive, FromCoordinator, JobKey, PeerHello, Rank, ToCoordinator, channel,
};
use parking_lot::{Condvar, Mutex};

/// The name of every caller that is not a worker.
pub const CLIENT: &str = "client";

const TRICKLE_INTERVAL: Duration = Duration::from_millis(150);
const BUFFER_BYTES: usize = 256 << 10;

/// From one process to another, by their names.
type Route = (String, String);

#[derive(Default)]
pub struct Network {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    blocked: Vec<Route>,
    gate_is_open: bool,
    ticks: u64,
    tick_bytes: usize,
    members: BTreeMap<(JobKey, Attempt, Rank), String>,
    connections: Vec<(Route, Weak<[TcpStream; 2]>)>,
    fronts: Vec<SocketAddr>,
    is_dismantled: bool,
}

impl Network {
    /// Gives the address that the process of this name, listening at `target`, should advertise.
    pub fn front(self: &Arc<Self>, name: &str, target: SocketAddr, is_coordinator: bool) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, network, name) = (listener.local_addr().unwrap(), self.clone(), name.to_owned());
        self.state.lock().fronts.push(address);
        thread::spawn(move || {
            for caller in listener.incoming().flatten().take_while(|_| !network.state.lock().is_dismantled) {
                let (network, name) = (network.clone(), name.clone());
                thread::spawn(move || network.serve(caller, name, target, is_coordinator));
            }
        });
        address
    }

    /// Lets nothing through in one direction, not even the news that a connection has closed.
    pub fn block(&self, from: &str, to: &str) {
        self.change(|state| state.blocked.push((from.into(), to.into())));
    }

    /// Undoes one [`Network::block`]. What was sent meanwhile arrives now.
    pub fn unblock(&self, from: &str, to: &str) {
        self.change(|state| {
            let index = state.blocked.iter().position(|route| *route == (from.into(), to.into()));
            state.blocked.swap_remove(index.expect("the route is blocked"));
        });
    }

    /// Closes the connections that two processes have now, and says how many there were.
    pub fn disconnect(&self, one: &str, other: &str) -> usize {
        self.connections(one, other).iter().map(|ends| close(ends)).count()
    }

    pub fn are_linked(&self, one: &str, other: &str) -> bool {
        !self.connections(one, other).is_empty()
    }

    fn connections(&self, one: &str, other: &str) -> Vec<Arc<[TcpStream; 2]>> {
        let state = self.state.lock();
        let is_theirs = |(from, to): &Route| BTreeSet::from([&**from, to]) == BTreeSet::from([one, other]);
        let theirs = state.connections.iter().filter(|(route, _)| is_theirs(route));
        theirs.filter_map(|(_, ends)| ends.upgrade()).collect()
    }

    /// Lets each link between executors deliver, once, up to `bytes` of what waits on it. As a round of
    /// the engine needs a delivery on every link, a job gains at most a superstep with each tick.
    pub fn tick(&self, bytes: usize) {
        self.change(|state| (state.ticks, state.tick_bytes) = (state.ticks + 1, bytes));
    }

    pub fn set_gate_open(&self, is_open: bool) {
        self.change(|state| state.gate_is_open = is_open);
    }

    /// Ends the network's threads.
    pub fn dismantle(&self) {
        self.change(|state| (state.is_dismantled, state.gate_is_open, state.blocked) = (true, true, vec![]));
        let fronts = self.state.lock().fronts.clone();
        fronts.into_iter().for_each(|front| drop(TcpStream::connect(front)));
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_all();
    }

    fn serve(
        &self,
        caller: TcpStream,
        to: String,
        target: SocketAddr,
        to_coordinator: bool,
    ) -> io::Result<()> {
        let (from, greeting) = self.identify(&caller, to_coordinator)?;
        let (there, back) = ((from.clone(), to.clone()), (to, from));
        self.await_route(&there);
        let ends = Arc::new([caller, TcpStream::connect(target)?]);
        self.state.lock().connections.push((there.clone(), Arc::downgrade(&ends)));
        let [caller, callee] = &*ends;
        ends.iter().try_for_each(|end| end.set_nodelay(true))?;
        (&*callee).write_all(&greeting)?;
        let end_with = |outcome: io::Result<()>, route, receiver: &TcpStream| {
            self.await_route(route);
            if outcome.and_then(|()| receiver.shutdown(Shutdown::Write)).is_err() {
                close(&ends);
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| end_with(self.carry(caller, callee, &there, !to_coordinator), &there, callee));
            let outcome = match to_coordinator {
                true => self.carry_from_coordinator(callee, caller, &back),
                false => self.carry(callee, caller, &back, true),
            };
            end_with(outcome, &back, caller);
        });
        Ok(())
    }

    /// Gives the caller's name and its first message.
    fn identify(&self, caller: &TcpStream, to_coordinator: bool) -> io::Result<(String, Vec<u8>)> {
        if to_coordinator {
            let message: ToCoordinator = channel::receive(caller)?;
            let name = if let ToCoordinator::Hello(_, worker) = &message { &worker.name } else { CLIENT };
            return Ok((name.into(), channel::encode(&message)));
        }
        let hello: PeerHello = channel::receive(caller)?;
        let state = self.state.lock();
        let name = state.members.get(&(hello.job, hello.attempt, hello.from));
        Ok((name.ok_or(io::ErrorKind::InvalidData)?.clone(), channel::encode(&hello)))
    }

    fn carry(&self, mut from: &TcpStream, mut to: &TcpStream, route: &Route, gated: bool) -> io::Result<()> {
        let (mut buffer, mut used_tick, mut is_handshake) = (vec![0; BUFFER_BYTES], 0, true);
        loop {
            // The one byte that completes a call passes the gate, so that calls do not time out there.
            let bytes = from.read(&mut buffer[..if is_handshake { 1 } else { BUFFER_BYTES }])?;
            if bytes == 0 {
                return Ok(());
            }
            let mut waiting = &buffer[..bytes];
            while !waiting.is_empty() {
                let allowed = if gated && !is_handshake { self.await_gate(&mut used_tick) } else { bytes };
                self.await_route(route);
                to.write_all(waiting.split_off(..allowed.min(waiting.len())).unwrap())?;
            }
            is_handshake = false;
        }
    }

    fn carry_from_coordinator(&self, from: &TcpStream, to: &TcpStream, route: &Route) -> io::Result<()> {
        loop {
            let message = channel::receive(from)?;
            if let FromCoordinator::Directive(Directive { assignment: Some(assignment), .. }) = &message {
                let seat = (assignment.setup.key, assignment.plan.attempt, assignment.rank);
                self.state.lock().members.insert(seat, route.1.clone());
            }
            self.await_route(route);
            channel::send(to, &message)?;
        }
    }

    fn await_route(&self, route: &Route) {
        self.changed.wait_while(&mut self.state.lock(), |state| state.blocked.contains(route));
    }

    /// Gives how many bytes may pass.
    fn await_gate(&self, used_tick: &mut u64) -> usize {
        let (mut state, deadline) = (self.state.lock(), Instant::now() + TRICKLE_INTERVAL);
        let is_shut = |state: &mut State| !state.gate_is_open && state.ticks == *used_tick;
        self.changed.wait_while_until(&mut state, is_shut, deadline);
        match std::mem::replace(used_tick, state.ticks) {
            _ if state.gate_is_open => usize::MAX,
            used if used == state.ticks => 1,
            _ => state.tick_bytes,
        }
    }
}

fn close(ends: &[TcpStream; 2]) {
    ends.iter().for_each(|end| drop(end.shutdown(Shutdown::Both)));
}
