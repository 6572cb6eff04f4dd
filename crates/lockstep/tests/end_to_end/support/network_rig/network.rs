//! The network between a cluster's processes, with switches for each ordered pair of them.
//!
//! Every process advertises a front that belongs to this network. A front learns who calls from the first
//! message: a worker names itself to a coordinator, and gives a peer its rank, whose holder the network
//! has seen in the coordinator's assignment. Bytes are late or cut off, but never lost from the middle.
//!
//! To read those the network has the cluster's secret, and is the other end of everybody's TLS. Faults apply
//! to the bytes inside it. Since there is a relay on every link, every link is encrypted.
//!
//! Links between executors also pass a *gate*. While it is shut they trickle, a byte at a time, so that a
//! job stands still with every link alive, and moves on only as the test [ticks](Network::tick).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak};
use std::thread;
use std::time::Duration;

use lockstep_protocol::{Attempt, Directive, FromCoordinator, JobKey, Rank, Tls, ToCoordinator, channel};
use lockstep_security::{Caller, Connection, Handshake, Identity, Secret, Stream};

/// The name of every caller that is not a worker.
pub const CLIENT: &str = "client";

const TRICKLE_INTERVAL: Duration = Duration::from_millis(150);
const BUFFER_BYTES: usize = 256 << 10;
/// Only data frames make a read this long, so its middle is within one.
const BULK_BYTES: usize = 1000;
/// It is for the processes to give up on each other, not for the network.
const TIMEOUT: Duration = Duration::MAX;

/// From one process to another, by their names.
type Route = (String, String);

/// What a caller gets in place of the other half of its handshake, until it hangs up.
#[derive(Clone, Copy, Debug)]
pub enum Stall {
    Silent,
    /// A record that would take ten minutes, so that only a limit on the whole handshake ends it.
    Dripping,
}

/// What befalls a connection between executors after it has delivered part of a frame. Nothing more comes back on it,
/// so the sender never learns how much of the frame arrived.
#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    Close,
    Stall,
    /// The rest of the frame arrives when either end has dialled again.
    DeliverLate,
}

pub struct Network {
    identity: Identity,
    /// Hundreds of threads want this at each tick. `parking_lot` would hand it to one after another while each still waits
    /// for a core, and on a busy host that queue silences the whole network for seconds.
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    blocked: Vec<Route>,
    files_blocked: Vec<Route>,
    /// The bytes a second that each connection on a route may carry.
    throttles: BTreeMap<Route, usize>,
    /// The control connections that have stalled, each with the name of the end that is no longer heard.
    stalled: Vec<(String, Arc<[Stream; 2]>)>,
    /// By callee, with how many more handshakes it is to strike.
    stalls: BTreeMap<String, (Stall, usize)>,
    /// Each strikes the next connection that carries a data frame on its route, in this order.
    mishaps: VecDeque<(Route, Mishap)>,
    /// The route that was last struck, until its sender has repeated the frame. Nothing comes back meanwhile, or else
    /// the sender could learn in time what has arrived, and have nothing to repeat.
    awaits_repetition: Option<Route>,
    gate_is_open: bool,
    /// The links between these workers pass the gate even while it is shut.
    ungated: Vec<String>,
    ticks: u64,
    tick_bytes: usize,
    members: BTreeMap<(JobKey, Attempt, Rank), String>,
    connections: Vec<(Route, Weak<[Stream; 2]>)>,
    fronts: Vec<SocketAddr>,
    is_dismantled: bool,
}

impl Network {
    pub fn new(secret: &Secret) -> Network {
        Network {
            identity: Identity::of(secret, Tls::Auto),
            state: Mutex::default(),
            changed: Condvar::new(),
        }
    }

    /// Returns the address that the process of this name, listening at `target`, should advertise.
    pub fn front(self: &Arc<Self>, name: &str, target: SocketAddr, is_coordinator: bool) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, network, name) = (listener.local_addr().unwrap(), self.clone(), name.to_owned());
        self.state().fronts.push(address);
        thread::spawn(move || {
            for caller in listener.incoming().flatten().take_while(|_| !network.state().is_dismantled) {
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

    /// Makes a worker hang up on another that asks to put or get files. Links between their executors still work.
    pub fn block_files(&self, from: &str, to: &str) {
        self.state().files_blocked.push((from.into(), to.into()));
    }

    /// Undoes one [`Network::block`]. What was sent meanwhile arrives now.
    pub fn unblock(&self, from: &str, to: &str) {
        self.change(|state| {
            let index = state.blocked.iter().position(|route| *route == (from.into(), to.into()));
            state.blocked.swap_remove(index.expect("the route is blocked"));
        });
    }

    /// Slows each connection down in one direction.
    pub fn throttle(&self, from: &str, to: &str, bytes_per_second: usize) {
        self.state().throttles.insert((from.into(), to.into()), bytes_per_second);
    }

    /// Strikes the next `count` calls to a process. Before a handshake nobody knows who calls.
    pub fn stall_handshakes(&self, to: &str, count: usize, stall: Stall) {
        self.state().stalls.insert(to.into(), (stall, count));
    }

    pub fn handshakes_left_to_stall(&self, to: &str) -> usize {
        self.state().stalls[to].1
    }

    fn take_stall(&self, to: &str) -> Option<Stall> {
        let mut state = self.state();
        let (stall, left) = state.stalls.get_mut(to)?;
        *left = left.checked_sub(1)?;
        Some(*stall)
    }

    pub fn strike_in_mid_frame(&self, from: &str, to: &str, mishaps: &[Mishap]) {
        self.state().mishaps.extend(mishaps.iter().map(|&mishap| ((from.into(), to.into()), mishap)));
    }

    pub fn mishaps_left(&self) -> usize {
        self.state().mishaps.len()
    }

    /// Closes the links or control connections that two processes have now, and says how many there were.
    pub fn disconnect(&self, one: &str, other: &str) -> usize {
        self.connections(one, other).iter().map(|ends| close(ends)).count()
    }

    /// Stops, for good, what a worker or a coordinator sends on the connections that the two have now.
    /// Not even a close gets through, but new connections work.
    pub fn stall_control(&self, from: &str, to: &str) {
        let senders = self.connections(from, to);
        self.change(|state| state.stalled.extend(senders.into_iter().map(|ends| (from.to_owned(), ends))));
    }

    pub fn are_linked(&self, one: &str, other: &str) -> bool {
        !self.connections(one, other).is_empty()
    }

    fn connections(&self, one: &str, other: &str) -> Vec<Arc<[Stream; 2]>> {
        let state = self.state();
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

    /// Lets the job of these workers run on, while any other stands still.
    pub fn open_gate_among(&self, names: &[&str]) {
        self.change(|state| state.ungated = names.iter().map(|&name| name.into()).collect());
    }

    /// Ends the network's threads.
    pub fn dismantle(&self) {
        self.change(|state| (state.is_dismantled, state.gate_is_open, state.blocked) = (true, true, vec![]));
        let fronts = self.state().fronts.clone();
        fronts.into_iter().for_each(|front| drop(TcpStream::connect(front)));
    }

    /// A test that has failed must still be able to dismantle its network.
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wait_while(&self, is_held: impl FnMut(&mut State) -> bool) {
        drop(self.changed.wait_while(self.state(), is_held));
    }

    /// Waits no longer than a link may be silent.
    fn wait_briefly_while(&self, is_held: impl FnMut(&mut State) -> bool) -> MutexGuard<'_, State> {
        let waited = self.changed.wait_timeout_while(self.state(), TRICKLE_INTERVAL, is_held);
        waited.unwrap_or_else(PoisonError::into_inner).0
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state());
        self.changed.notify_all();
    }

    fn serve(
        &self,
        caller: TcpStream,
        to: String,
        target: SocketAddr,
        to_coordinator: bool,
    ) -> io::Result<()> {
        if !to_coordinator && is_silent(&caller)? {
            // A coordinator's probe says nothing. As any proxy does, the front hangs up if nobody is behind it.
            TcpStream::connect(target)?;
        }
        if let Some(stall) = self.take_stall(&to) {
            return stall.detain(caller);
        }
        let caller = Handshake::as_server(&self.identity, caller)?.complete(TIMEOUT)?;
        let (from, ends, is_link) = match to_coordinator {
            true => self
                .put_through_to_coordinator(caller, &to, target)
                .map(|(from, ends)| (from, ends, false))?,
            false => self.put_through_to_worker(caller, &to, target)?,
        };
        let (there, back) = ((from.clone(), to.clone()), (to, from));
        let ends = Arc::new(ends);
        if is_link || to_coordinator {
            self.change(|state| state.connections.push((there.clone(), Arc::downgrade(&ends))));
        }
        let ([caller, callee], is_struck) = (&*ends, &AtomicBool::new(false));
        let end_with = |outcome: io::Result<()>, route, receiver: &Stream| {
            self.await_passage(route, receiver);
            if outcome.and_then(|()| receiver.socket().shutdown(Shutdown::Write)).is_err() {
                close(&ends);
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| end_with(self.carry(caller, callee, &there, is_link, is_struck), &there, callee));
            let outcome = match to_coordinator {
                true => self.carry_from_coordinator(callee, caller, &back),
                false => self.carry(callee, caller, &back, is_link, is_struck),
            };
            end_with(outcome, &back, caller);
        });
        Ok(())
    }

    /// Returns the caller's name, and the two ends, between which its first message has passed.
    fn put_through_to_coordinator(
        &self,
        caller: Connection,
        to: &str,
        target: SocketAddr,
    ) -> io::Result<(String, [Stream; 2])> {
        let message: ToCoordinator = channel::receive(&caller.stream)?;
        let from = if let ToCoordinator::Hello(_, worker) = &message { &worker.name } else { CLIENT };
        let callee = self.dial(from, to, target)?.stream;
        channel::send(&callee, &message)?;
        Ok((from.into(), [caller.stream, callee]))
    }

    /// Also tells whether the connection is a link between executors, and not one for files.
    fn put_through_to_worker(
        &self,
        caller: Connection,
        to: &str,
        target: SocketAddr,
    ) -> io::Result<(String, [Stream; 2], bool)> {
        let (call, socket) = match caller.take_caller(TIMEOUT)? {
            Caller::Executor(call, socket) => (call, socket),
            Caller::Files(from, _) if self.state().files_blocked.contains(&(from.clone(), to.into())) => {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            Caller::Files(from, caller) => {
                let callee = self.dial(&from, to, target)?.ask_for_files(&from, TIMEOUT)?;
                let ends = [caller, callee].map(|end| end.with_buffers(BUFFER_BYTES));
                ends.iter().try_for_each(|end| end.socket().set_read_timeout(None))?;
                return Ok((from, ends, false));
            }
        };
        let member_key = (call.hello.job, call.hello.attempt, call.hello.from);
        let from = self.state().members.get(&member_key).cloned().ok_or(io::ErrorKind::InvalidData)?;
        let callee = self.dial(&from, to, target)?.call(&self.identity, call.hello, TIMEOUT)?;
        let caller = Stream::answer(&self.identity, call, socket, TIMEOUT)?;
        Ok((from, [caller.with_buffers(BUFFER_BYTES), callee.with_buffers(BUFFER_BYTES)], true))
    }

    fn dial(&self, from: &str, to: &str, target: SocketAddr) -> io::Result<Connection> {
        self.await_route(&(from.into(), to.into()));
        Ok(Handshake::as_client(&self.identity, TcpStream::connect(target)?)?.complete(TIMEOUT)?)
    }

    fn carry(
        &self,
        from: &Stream,
        mut to: &Stream,
        route: &Route,
        gated: bool,
        is_struck: &AtomicBool,
    ) -> io::Result<()> {
        let (mut buffer, mut used_tick, mut is_handshake) = (vec![0; BUFFER_BYTES], 0, true);
        loop {
            // The one byte that completes a call passes the gate, so that calls do not time out there.
            let bytes = read_what_waits(from, &mut buffer[..if is_handshake { 1 } else { BUFFER_BYTES }])?;
            if bytes == 0 {
                return Ok(());
            }
            if is_struck.load(Ordering::Relaxed) {
                continue;
            }
            if gated && !is_handshake {
                self.await_repetition(route, bytes);
            }
            let is_due = |(doomed, _): &mut (Route, Mishap)| gated && doomed == route && bytes >= BULK_BYTES;
            let mishap = self.state().mishaps.pop_front_if(is_due);
            if let Some((_, mishap)) = mishap {
                is_struck.store(true, Ordering::Relaxed);
                self.change(|state| state.awaits_repetition = Some(route.clone()));
                self.strike(mishap, &buffer[..bytes], to, route)?;
                continue;
            }
            let mut waiting = &buffer[..bytes];
            while !waiting.is_empty() {
                let allowed =
                    if gated && !is_handshake { self.await_gate(route, &mut used_tick) } else { bytes };
                let allowed = allowed.min(self.await_throttle(route));
                self.await_passage(route, to);
                to.write_all(waiting.split_off(..allowed.min(waiting.len())).unwrap())?;
                to.flush()?;
            }
            is_handshake = false;
        }
    }

    fn await_repetition(&self, route: &Route, bytes: usize) {
        if self.state().awaits_repetition.take_if(|struck| struck == route && bytes >= BULK_BYTES).is_some() {
            self.changed.notify_all();
        }
        let is_back = |(from, to): &Route| (to, from) == (&route.0, &route.1);
        let is_held = |state: &mut State| state.awaits_repetition.as_ref().is_some_and(is_back);
        drop(self.wait_briefly_while(is_held));
    }

    /// An error closes both ends.
    fn strike(&self, mishap: Mishap, bytes: &[u8], mut to: &Stream, route: &Route) -> io::Result<()> {
        let ends = BTreeSet::from([&route.0, &route.1]);
        let calls = |state: &State| {
            state.connections.iter().filter(|((from, to), _)| BTreeSet::from([from, to]) == ends).count()
        };
        let ((early, late), calls_before) = (bytes.split_at(bytes.len() / 2), calls(&self.state()));
        to.write_all(early).and_then(|()| to.flush())?;
        match mishap {
            Mishap::Close => Err(io::ErrorKind::ConnectionReset.into()),
            Mishap::Stall => Ok(()),
            Mishap::DeliverLate => {
                let is_held = |state: &mut State| calls(state) == calls_before && !state.is_dismantled;
                self.wait_while(is_held);
                to.write_all(late).and_then(|()| to.flush())
            }
        }
    }

    fn carry_from_coordinator(&self, from: &Stream, to: &Stream, route: &Route) -> io::Result<()> {
        loop {
            let message = channel::receive(from)?;
            if let FromCoordinator::Directive(Directive { assignment: Some(assignment), .. }) = &message {
                let member_key = (assignment.setup.key, assignment.plan.attempt, assignment.rank);
                self.state().members.insert(member_key, route.1.clone());
            }
            self.await_passage(route, to);
            channel::send(to, &message)?;
        }
    }

    fn await_route(&self, route: &Route) {
        self.wait_while(|state| state.blocked.contains(route));
    }

    /// Waits while the route is blocked, or the connection to `receiver` is stalled in that direction.
    fn await_passage(&self, route: &Route, receiver: &Stream) {
        let is_stalled = |(from, ends): &(String, Arc<[Stream; 2]>)| {
            *from == route.0 && ends.iter().any(|end| std::ptr::eq(end, receiver))
        };
        let is_held = |state: &mut State| !state.is_dismantled && state.stalled.iter().any(is_stalled);
        self.wait_while(is_held);
        self.await_route(route);
    }

    /// Returns how many bytes may pass.
    fn await_throttle(&self, route: &Route) -> usize {
        const TURNS_PER_SECOND: u32 = 20;
        let Some(&bytes_per_second) = self.state().throttles.get(route) else { return usize::MAX };
        thread::sleep(Duration::from_secs(1) / TURNS_PER_SECOND);
        bytes_per_second / TURNS_PER_SECOND as usize
    }

    /// Returns how many bytes may pass.
    fn await_gate(&self, (from, to): &Route, used_tick: &mut u64) -> usize {
        let is_open =
            |state: &State| state.gate_is_open || [from, to].iter().all(|it| state.ungated.contains(it));
        let is_shut = |state: &mut State| !is_open(state) && state.ticks == *used_tick;
        let state = self.wait_briefly_while(is_shut);
        match std::mem::replace(used_tick, state.ticks) {
            _ if is_open(&state) => usize::MAX,
            used if used == state.ticks => 1,
            _ => state.tick_bytes,
        }
    }
}

impl Stall {
    fn detain(self, mut caller: TcpStream) -> io::Result<()> {
        const HEADER_OF_A_LONG_RECORD: [u8; 5] = [22, 3, 3, 0x0f, 0xa0];
        match self {
            Stall::Silent => io::copy(&mut caller, &mut io::sink()).map(drop),
            Stall::Dripping => {
                caller.write_all(&HEADER_OF_A_LONG_RECORD)?;
                loop {
                    thread::sleep(TRICKLE_INTERVAL);
                    caller.write_all(&[0])?;
                }
            }
        }
    }
}

fn is_silent(caller: &TcpStream) -> io::Result<bool> {
    caller.set_read_timeout(Some(Duration::from_millis(2)))?;
    let is_silent = caller.peek(&mut [0]).is_err();
    caller.set_read_timeout(None)?;
    Ok(is_silent)
}

/// A stream gives a record at a time, but a tick is to deliver all that has come.
fn read_what_waits(mut stream: &Stream, buffer: &mut [u8]) -> io::Result<usize> {
    let mut bytes = stream.read(buffer)?;
    while (1..buffer.len()).contains(&bytes) && stream.is_ahead() {
        bytes += stream.read(&mut buffer[bytes..])?;
    }
    Ok(bytes)
}

fn close(ends: &[Stream; 2]) {
    ends.iter().for_each(|end| drop(end.socket().shutdown(Shutdown::Both)));
}
