use std::collections::BTreeSet;
use std::net::{TcpListener, TcpStream};
use std::thread;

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
