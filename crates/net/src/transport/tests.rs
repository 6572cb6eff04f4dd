use std::collections::BTreeSet;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Instant;

use super::*;

#[test]
fn every_peer_has_a_turn_when_there_is_seldom_room_to_dial() {
    const PEERS: usize = 3;
    let (timers, interrupt) =
        (Timers { failure_timeout: Duration::from_millis(80) }, Interrupt::new().unwrap());
    let peers = (1..=PEERS as u32).map(|rank| Peer::new(Rank(0), Rank(rank), true)).collect();
    let transport = Transport::new(peers, 1, timers, &interrupt).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    for index in 0..PEERS {
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        transport.install(index, 1, Stream::clear(socket)).unwrap();
    }
    let mut dialled = BTreeSet::new();
    for _ in 0..PEERS {
        // By the end of this, each of the silent peers is due to be dialled.
        let until = transport.clock.now() + timers.failure_timeout;
        while transport.clock.now() < until {
            transport.poll_unless_polled();
            transport.tick(|_| false);
            thread::sleep(timers.reply_delay());
        }
        let mut room = Some(());
        transport.tick(|index| room.take().map(|()| dialled.insert(index)).is_some());
    }
    assert_eq!(dialled.len(), PEERS);
}

/// Returns a transport with two links, and the far ends of their connections.
fn with_two_links(failure_timeout: Duration, interrupt: &Interrupt) -> (Transport, [TcpStream; 2]) {
    let peers = (1..=2).map(|rank| Peer::new(Rank(0), Rank(rank), false)).collect();
    let transport = Transport::new(peers, 3, Timers { failure_timeout }, interrupt).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let far_ends = [0, 1].map(|index| {
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        transport.install(index, 1, Stream::clear(socket)).unwrap();
        let (far_end, _) = listener.accept().unwrap();
        far_end.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        far_end
    });
    (transport, far_ends)
}

#[test]
fn a_link_that_another_thread_is_using_does_not_silence_the_others() {
    let interrupt = Interrupt::new().unwrap();
    let (transport, far_ends) = with_two_links(Duration::from_secs(5), &interrupt);
    // A tick begins with the second link.
    thread::scope(|scope| {
        let _in_use = transport.peers[1].state.lock();
        scope.spawn(|| transport.tick(|_| false));
        assert_eq!(far_ends[0].peek(&mut [0]).unwrap(), 1);
    });
}

#[test]
fn a_long_read_silences_no_link() {
    let interrupt = Interrupt::new().unwrap();
    let (transport, far_ends) = with_two_links(Duration::from_nanos(80), &interrupt);
    far_ends.iter().for_each(|end| end.set_nonblocking(true).unwrap());
    let began = Instant::now();
    while far_ends.iter().any(|end| end.peek(&mut [0]).is_err()) {
        assert!(began.elapsed() < Duration::from_secs(30), "a link has stayed silent");
        // Zeros are the headers of empty segments.
        let _may_be_full = (&far_ends[0]).write(&[0; 4 * PORTION_BYTES]);
        transport.with_state(0, |state, now| transport.read(0, state, now, true));
    }
}
