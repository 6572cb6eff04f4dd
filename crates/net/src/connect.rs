//! Makes the links of a mesh. Of each pair of members one dials the other's worker and greets it, and
//! the other answers with one byte once it is in the same attempt.
//!
//! A member that is about to become another program makes no links, for their encryption would not survive
//! that. Until then it calls its neighbours now and again, only to be waited for.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use lockstep_protocol::{Call, PeerHello, Rank};
use lockstep_security::{Connection, Handshake, Stream};
use parking_lot::Mutex;

use crate::mesh::Shared;

/// Few, since a thousand members may share a machine, and each call takes a thread at its other end too.
const FIRST_DIALLERS: usize = 4;
const PATIENCE_ASKERS: usize = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const WELCOME: u8 = b'L';

/// Each member dials about half of its neighbours, so that none has all the work.
fn dials(from: Rank, to: Rank) -> bool {
    (from < to) == (from.0 ^ to.0).count_ones().is_multiple_of(2)
}

/// Returns when all of this member's calls are answered, or the attempt is over.
pub(crate) fn dial_all(mesh: &Shared) {
    let peers = mesh.unlinked().filter(|&peer| dials(mesh.options.rank, peer));
    let queue: Mutex<VecDeque<_>> = Mutex::new(peers.map(|peer| (peer, FIRST_PAUSE)).collect());
    let (timeout, has_moved) = (mesh.options.failure_timeout, AtomicBool::new(false));
    let next = || queue.lock().pop_front().filter(|_| mesh.is_wanted());
    let dial_some = || {
        while let Some((peer, pause)) = next() {
            if dial(mesh, peer, timeout).is_err() {
                // However many peers are not there yet, each has a turn about ten times in a timeout.
                let turns = 1 + queue.lock().len() / FIRST_DIALLERS;
                thread::sleep(pause.min(timeout / 10 / turns as u32));
                queue.lock().push_back((peer, (pause * 2).min(timeout)));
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

/// Returns when the attempt is over.
pub(crate) fn ask_for_patience(mesh: &Shared) {
    let ask = |to| {
        let connection = connect(mesh, to, mesh.options.failure_timeout / 4)?;
        connection.greet(hello(mesh, to))
    };
    while !mesh.interrupt.wait(mesh.ping_interval()) {
        thread::scope(|scope| {
            for share in mesh.neighbours.chunks(mesh.neighbours.len().div_ceil(PATIENCE_ASKERS).max(1)) {
                // No thread can start while this process is becoming the other program.
                let ask_all = || share.iter().for_each(|neighbour| drop(ask(neighbour.rank)));
                let _left_to_the_next_turn = thread::Builder::new().spawn_scoped(scope, ask_all);
            }
        });
    }
}

fn hello(mesh: &Shared, to: Rank) -> PeerHello {
    let options = &mesh.options;
    PeerHello {
        job: options.job,
        attempt: options.attempt,
        from: options.rank,
        to,
        is_ready: options.is_ready,
    }
}

fn connect(mesh: &Shared, to: Rank, timeout: Duration) -> io::Result<Connection> {
    let mut addresses = mesh.options.addresses[&to].to_socket_addrs()?;
    let connected = addresses.find_map(|address| TcpStream::connect_timeout(&address, timeout).ok());
    let socket = connected.ok_or(ErrorKind::NotConnected)?;
    Ok(Handshake::as_client(&mesh.options.identity, socket)?.complete(timeout)?)
}

fn dial(mesh: &Shared, to: Rank, timeout: Duration) -> io::Result<()> {
    let stream = connect(mesh, to, timeout)?.call(&mesh.options.identity, hello(mesh, to), timeout)?;
    if let Some(quic) = &mesh.quic {
        return mesh.install_channel(to, quic.dial(&stream, hello(mesh, to), timeout)?);
    }
    await_welcome(&stream)?;
    // The answer may have crossed with our giving up on an earlier call. This confirms which call stands.
    welcome(&stream)?;
    mesh.install(to, stream)
}

/// Answers a call that is meant for this member of this attempt, and drops any other.
pub(crate) fn answer(mesh: &Shared, call: Call, socket: TcpStream) -> io::Result<()> {
    let (options, PeerHello { job, attempt, from, to, is_ready }) = (&mesh.options, call.hello);
    if (job, attempt, to) != (options.job, options.attempt, options.rank) || mesh.neighbour(from).is_none() {
        return Err(ErrorKind::InvalidData.into());
    }
    if !is_ready {
        mesh.announce();
    } else if !options.is_ready {
        // The socket closes as this process becomes the other program, and so the peer calls that at once.
        mesh.interrupt.wait(options.failure_timeout);
    } else if dials(from, to) {
        let stream = Stream::answer(&options.identity, call, socket, options.failure_timeout)?;
        if let Some(quic) = &mesh.quic {
            let is_expected = |it: PeerHello| (it.job, it.attempt, it.to) == (job, attempt, to);
            let (from, channel) = quic.answer(&stream, is_expected, options.failure_timeout)?;
            return mesh.install_channel(from, channel);
        }
        welcome(&stream)?;
        await_welcome(&stream)?;
        mesh.install(from, stream)?;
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
