//! Makes the links of a mesh. Of each pair of members one dials the other's worker and greets it, and
//! the other answers with one byte once it is in the same attempt.
//!
//! A member that is about to become another program makes no links, for their encryption would not survive
//! that. Until then it calls its neighbours now and again, only to be waited for.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use lockstep_protocol::{Call, PeerHello, Rank};
use lockstep_security::{Connection, Handshake, Stream};

use crate::mesh::Shared;

/// A call is up to six round trips, most of it spent waiting.
const DIALLERS: usize = 16;
const WELCOME: u8 = b'L';

/// Each member dials about half of its neighbours, so that none has all the work.
fn dials(from: Rank, to: Rank) -> bool {
    (from < to) == (from.0 ^ to.0).count_ones().is_multiple_of(2)
}

/// Returns when all of this member's calls are answered, or the attempt is over.
pub(crate) fn dial_all(mesh: &Shared) {
    let peers: Vec<Rank> = mesh.unlinked().filter(|&peer| dials(mesh.options.rank, peer)).collect();
    let next = AtomicUsize::new(0);
    let dial_some = || {
        while let Some(&peer) = peers.get(next.fetch_add(1, Ordering::Relaxed)) {
            // One that does not answer soon is left to a thread of its own, lest it hold up the rest
            // and have them all reported as unreachable.
            if dial(mesh, peer, mesh.options.failure_timeout / 8).is_err() {
                return Some(peer);
            }
        }
        None
    };
    thread::scope(|scope| {
        for _ in 0..DIALLERS.min(peers.len()) {
            scope.spawn(|| {
                while let Some(peer) = dial_some() {
                    scope.spawn(move || keep_dialling(mesh, peer));
                }
            });
        }
    });
}

fn keep_dialling(mesh: &Shared, peer: Rank) {
    let mut pause = Duration::from_millis(1);
    while mesh.is_wanted() && dial(mesh, peer, mesh.options.failure_timeout).is_err() {
        thread::sleep(pause);
        pause = (pause * 2).min(mesh.options.failure_timeout / 10);
    }
}

/// Returns when the attempt is over.
pub(crate) fn ask_for_patience(mesh: &Shared) {
    let ask = |to| {
        let connection = connect(mesh, to, mesh.options.failure_timeout / 4)?;
        connection.greet(hello(mesh, to))
    };
    while !mesh.interrupt.wait(mesh.ping_interval()) {
        thread::scope(|scope| {
            for share in mesh.neighbours.chunks(mesh.neighbours.len().div_ceil(DIALLERS).max(1)) {
                scope.spawn(|| share.iter().for_each(|neighbour| drop(ask(neighbour.rank))));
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
