//! Lets a mesh take over the connections of the last attempt's, so that a recovery needs handshakes only for new neighbours.
//!
//! The ends need not agree on this beforehand. A connection serves only once both have [said](crate::link::Handover) the same of the
//! new attempt. In any other case it breaks or stays silent, and the link is dialled as any other is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::PeerHello;
use rustix::event::{PollFd, PollFlags};
use xxhash_rust::xxh3::xxh3_64;

use crate::connect::hello;
use crate::interrupt::poll_for;
use crate::link::{Handover, Tokens};
use crate::mesh_state::{Neighbour, Shared};
use crate::transport::Connection;

/// A connection on its way to the link with the neighbour of this `index`.
struct Heir {
    index: usize,
    connection: Connection,
    handover: Handover,
    /// Whether the connection may have something new.
    is_ready: bool,
}

/// Takes the `earlier` mesh's connections to the workers that are neighbours in this one, and hands them over in the background.
pub(crate) fn start(mesh: &Arc<Shared>, earlier: &Shared) {
    // A link that could not be made does not show which of its ends is at fault. New handshakes with the other neighbours do.
    if earlier.unlinked().next().is_some() {
        return;
    }
    let old_indices = earlier.neighbours.iter().enumerate();
    let by_address = BTreeMap::from_iter(
        old_indices.map(|(index, it)| ((&earlier.options.addresses[&it.rank], it.hop), index)),
    );
    let heir = |(index, neighbour): (usize, &Neighbour)| {
        let old_index = *by_address.get(&(&mesh.options.addresses[&neighbour.rank], neighbour.hop))?;
        let (connection, handover) = earlier.transport.hand_over(old_index, tokens(mesh, neighbour))?;
        Some(Heir { index, connection, handover, is_ready: true })
    };
    let heirs = Vec::from_iter(mesh.in_turn().filter_map(heir));
    heirs.iter().for_each(|heir| mesh.neighbours[heir.index].is_inheriting.store(true, Ordering::Release));
    let own = mesh.clone();
    if thread::Builder::new().name("inherit".into()).spawn(move || hand_over_all(&own, heirs)).is_err() {
        let_all_dial(mesh);
    }
}

fn tokens(mesh: &Shared, peer: &Neighbour) -> Tokens {
    let own = hello(mesh, peer, 0);
    let token = |hello: PeerHello| xxh3_64(&postcard::to_stdvec(&hello).expect("a greeting is plain data"));
    Tokens { own: token(own), peers: token(PeerHello { from: own.to, to: own.from, ..own }) }
}

fn let_all_dial(mesh: &Shared) {
    mesh.neighbours.iter().for_each(|neighbour| neighbour.is_inheriting.store(false, Ordering::Release));
}

/// Returns when all of the `heirs` have links or have broken, or the attempt is over. One that is silent for as long as any
/// connection may be is dialled besides. It may still come first, if its peer has only been late.
fn hand_over_all(mesh: &Shared, mut heirs: Vec<Heir>) {
    let (began, patience) = (Instant::now(), mesh.timers().long_stall_timeout());
    while !heirs.is_empty() && mesh.is_wanted() {
        heirs = heirs.into_iter().filter_map(|heir| heir.advance(mesh)).collect();
        if began.elapsed() >= patience {
            let_all_dial(mesh);
        }
        await_any(mesh, &mut heirs, mesh.tick());
    }
}

fn await_any(mesh: &Shared, heirs: &mut [Heir], timeout: Duration) {
    fn interest(heir: &Heir) -> PollFd<'_> {
        let mut flags = PollFlags::empty();
        flags.set(PollFlags::IN, heir.handover.wants_to_read());
        flags.set(PollFlags::OUT, heir.handover.wants_to_write());
        PollFd::new(heir.connection.socket(), flags)
    }
    let mut sockets = Vec::from_iter(heirs.iter().map(interest));
    sockets.push(PollFd::new(&mesh.interrupt.signal, PollFlags::IN));
    poll_for(&mut sockets, if heirs.is_empty() { Duration::ZERO } else { timeout });
    let are_ready = Vec::from_iter(sockets.iter().map(|socket| !socket.revents().is_empty()));
    heirs.iter_mut().zip(are_ready).for_each(|(heir, is_ready)| heir.is_ready = is_ready);
}

impl Heir {
    /// Returns itself if it must wait.
    fn advance(mut self, mesh: &Shared) -> Option<Heir> {
        let index = self.index;
        match self.is_ready.then(|| self.handover.advance(&mut self.connection)) {
            Some(Ok(true)) => {
                // This counts first, so that a member that has all its links has counted them.
                mesh.inherited.fetch_add(1, Ordering::Relaxed);
                if mesh.transport.inherit(index, self.connection).is_err() {
                    mesh.inherited.fetch_sub(1, Ordering::Relaxed);
                }
                mesh.announce();
            }
            Some(Err(error)) => {
                tracing::debug!(
                    "the connection to member {} is not kept: {error}",
                    mesh.neighbours[index].rank
                )
            }
            _ if mesh.summary(index).is_linked.load(Ordering::Relaxed) => {}
            _ => return Some(self),
        }
        mesh.neighbours[index].is_inheriting.store(false, Ordering::Release);
        None
    }
}
