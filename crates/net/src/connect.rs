//! Makes the links of a mesh. Of each pair of members one dials the other's worker and greets it, and
//! the other answers with one byte once it is in the same attempt.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use lockstep_protocol::{PeerHello, Rank, channel};

use crate::mesh::Shared;

const DIALLERS: usize = 8;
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

fn dial(mesh: &Shared, to: Rank, timeout: Duration) -> io::Result<()> {
    let options = &mesh.options;
    let mut addresses = options.addresses[&to].to_socket_addrs()?;
    let connected = addresses.find_map(|address| TcpStream::connect_timeout(&address, timeout).ok());
    let mut socket = connected.ok_or(ErrorKind::NotConnected)?;
    socket.set_read_timeout(Some(timeout))?;
    channel::send(
        &socket,
        &PeerHello { job: options.job, attempt: options.attempt, from: options.rank, to },
    )?;
    let mut answer = [0];
    socket.read_exact(&mut answer)?;
    if answer != [WELCOME] {
        return Err(ErrorKind::InvalidData.into());
    }
    // The answer may have crossed with our giving up on an earlier call. This confirms which call stands.
    socket.write_all(&[WELCOME])?;
    mesh.install(to, socket)
}

/// Answers a call that is meant for this member of this attempt, and drops any other.
pub(crate) fn answer(mesh: &Shared, hello: PeerHello, mut socket: TcpStream) -> io::Result<()> {
    let options = &mesh.options;
    let expected =
        PeerHello { job: options.job, attempt: options.attempt, from: hello.from, to: options.rank };
    if hello != expected || mesh.neighbour(hello.from).is_none() || !dials(hello.from, options.rank) {
        return Err(ErrorKind::InvalidData.into());
    }
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(options.failure_timeout))?;
    socket.write_all(&[WELCOME])?;
    socket.read_exact(&mut [0])?;
    mesh.install(hello.from, socket)
}
