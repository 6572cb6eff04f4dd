//! Makes the connections of a mesh. One member dials the other's worker and greets it, and the other answers
//! with one byte once it is in the same attempt. A connection that stalls or breaks is replaced in the same way, by
//! whichever end notices.
//!
//! A member that is about to become another program makes no links, for their encryption would not survive
//! that. Until then it calls its neighbours now and again, only to be waited for.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use lockstep_protocol::{Call, PeerHello, Rank};
use lockstep_security::{Connection, Handshake, Stream};
use parking_lot::Mutex;

use crate::mesh_state::{Neighbour, Shared};

/// Few, since a thousand members may share a machine, and each call takes a thread at its other end too.
const FIRST_DIALLERS: usize = 4;
const WAIT_REQUESTERS: usize = 8;
/// When many connections stall together, replacing all of them at once would add to the congestion.
const MOST_REDIALS: usize = 16;
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const WELCOME: u8 = b'L';

/// Returns when all of this member's calls are answered, or the attempt is over.
pub(crate) fn dial_all(mesh: &Shared) {
    let links = mesh.unlinked().filter(|&index| mesh.transport.peers[index].dialler.lock().dials_first());
    let queue: Mutex<VecDeque<_>> = Mutex::new(links.map(|index| (index, FIRST_PAUSE)).collect());
    let (timeout, has_moved) = (mesh.options.failure_timeout, AtomicBool::new(false));
    let next = || queue.lock().pop_front().filter(|_| mesh.is_wanted());
    let dial_some = || {
        while let Some((index, pause)) = next() {
            let is_inheriting = mesh.neighbours[index].is_inheriting.load(Ordering::Acquire);
            let is_linked = mesh.summary(index).is_linked.load(Ordering::Relaxed);
            if !is_linked && (is_inheriting || dial(mesh, index, timeout).is_err()) {
                // However many peers are not there yet, each has a turn about ten times in a timeout.
                let turns = 1 + queue.lock().len() / FIRST_DIALLERS;
                thread::sleep(pause.min(timeout / 10 / turns as u32));
                queue.lock().push_back((index, (pause * 2).min(timeout)));
            }
            has_moved.store(true, Ordering::Relaxed);
        }
    };
    // Peers that do not answer must not hold up the rest, and have them all reported as unreachable. So
    // the diallers are doubled whenever all are stuck. Giving up on slow calls would waste their handshakes.
    thread::scope(|scope| {
        let mut diallers = 0;
        loop {
            let waiting = queue.lock().len();
            if !has_moved.swap(false, Ordering::Relaxed) {
                let start = |_: &_| thread::Builder::new().spawn_scoped(scope, dial_some).is_ok();
                diallers += (0..diallers.max(FIRST_DIALLERS).min(waiting)).filter(start).count();
            }
            if waiting == 0 || mesh.interrupt.wait(timeout / 8) {
                break;
            }
        }
    });
}

/// Starts one try at replacing the connection to a neighbour, which stays in use meanwhile. Returns false if no try
/// can start now.
pub(crate) fn redial(mesh: &Arc<Shared>, index: usize) -> bool {
    if !mesh.options.replaces_connections || mesh.redials.load(Ordering::Relaxed) >= MOST_REDIALS {
        return false;
    }
    let own = mesh.clone();
    let task = move || {
        let _tried_again_later = dial(&own, index, own.options.failure_timeout / 2);
        own.redials.fetch_sub(1, Ordering::Relaxed);
    };
    mesh.redials.fetch_add(1, Ordering::Relaxed);
    let spawned = thread::Builder::new().name("redial".into()).spawn(task);
    spawned.inspect_err(|_| _ = mesh.redials.fetch_sub(1, Ordering::Relaxed)).is_ok()
}

/// Returns when the attempt is over.
pub(crate) fn ask_to_wait(mesh: &Shared) {
    let ask = |to: &Neighbour| {
        let connection = connect(mesh, to.rank, mesh.options.failure_timeout / 4)?;
        connection.greet(hello(mesh, to, 0))
    };
    while !mesh.interrupt.wait(mesh.timers().ping_interval()) {
        thread::scope(|scope| {
            for share in mesh.neighbours.chunks(mesh.neighbours.len().div_ceil(WAIT_REQUESTERS).max(1)) {
                // No thread can start while this process is becoming the other program.
                let ask_all = || share.iter().for_each(|neighbour| drop(ask(neighbour)));
                let _left_to_the_next_turn = thread::Builder::new().spawn_scoped(scope, ask_all);
            }
        });
    }
}

pub(crate) fn hello(mesh: &Shared, to: &Neighbour, number: u64) -> PeerHello {
    let options = &mesh.options;
    PeerHello {
        job: options.job,
        attempt: options.attempt,
        author: options.author,
        from: options.rank,
        to: to.rank,
        hop: to.hop as u8,
        is_ready: options.is_ready,
        number,
    }
}

fn connect(mesh: &Shared, to: Rank, timeout: Duration) -> io::Result<Connection> {
    let mut addresses = mesh.options.addresses[&to].to_socket_addrs()?;
    let connected = addresses.find_map(|address| TcpStream::connect_timeout(&address, timeout).ok());
    let socket = connected.ok_or(ErrorKind::NotConnected)?;
    Ok(Handshake::as_client(&mesh.identity(), socket)?.complete(timeout)?)
}

fn dial(mesh: &Shared, index: usize, timeout: Duration) -> io::Result<()> {
    let peer = &mesh.transport.peers[index];
    let connection = connect(mesh, peer.rank, timeout)?;
    let number = peer.dialler.lock().next_number();
    let stream = connection.call(&mesh.identity(), hello(mesh, &mesh.neighbours[index], number), timeout)?;
    await_welcome(&stream)?;
    // The old connection may have recovered meanwhile, or the peer may have made a new one.
    if !mesh.transport.needs_connection(index) {
        return Ok(());
    }
    // The answer may have crossed with our giving up on an earlier call. This confirms which call stands.
    welcome(&stream)?;
    mesh.install(index, number, stream)
}

/// Answers a call that is meant for this member of this attempt, and drops any other.
pub(crate) fn answer(mesh: &Shared, call: Call, socket: TcpStream) -> io::Result<()> {
    let (options, PeerHello { job, attempt, author, from, to, hop, is_ready, number }) =
        (&mesh.options, call.hello);
    let is_meant = (job, attempt, author, to) == (options.job, options.attempt, options.author, options.rank);
    let index = mesh.neighbours.iter().position(|it| is_meant && (it.rank, it.hop as u8) == (from, hop));
    let index = index.ok_or(ErrorKind::InvalidData)?;
    if !is_ready {
        mesh.announce();
    } else if !options.is_ready {
        // The socket closes as this process becomes the other program, and so the peer calls that at once.
        mesh.interrupt.wait(options.failure_timeout);
    } else if mesh.is_wanted() && mesh.transport.peers[index].dialler.lock().would_accept(number) {
        let stream = Stream::answer(&mesh.identity(), call, socket, options.failure_timeout)?;
        welcome(&stream)?;
        await_welcome(&stream)?;
        mesh.install(index, number, stream)?;
    }
    Ok(())
}

fn welcome(mut stream: &Stream) -> io::Result<()> {
    stream.write_all(&[WELCOME])?;
    stream.flush()
}

fn await_welcome(mut stream: &Stream) -> io::Result<()> {
    let mut answer = [0];
    stream.read_exact(&mut answer)?;
    if answer == [WELCOME] { Ok(()) } else { Err(ErrorKind::InvalidData.into()) }
}
