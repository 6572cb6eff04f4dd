//! What a stranger sends to a port, or answers from one. The seeds are those of an eavesdropper, who replays
//! a whole handshake between two of the cluster's processes. None may ever be let in.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use lockstep_security::{Error, Handshake, Identity};

use crate::Seeds;
use crate::cluster::{IDENTITY, socket_pair};
use crate::pieces::{choose, tagged};

type Begin = fn(&Identity, TcpStream) -> Result<Handshake, Error>;

const ENDS: [Begin; 2] = [Handshake::as_server, Handshake::as_client];

/// What each end heard.
pub fn seeds() -> Seeds {
    let [(mut server, at_server), (mut client, at_client)] = ENDS.map(|begin| {
        let [near, far] = socket_pair();
        far.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        (begin(&IDENTITY, near).unwrap(), far)
    });
    let mut heard = [Vec::new(), Vec::new()];
    while !(client.advance().unwrap() & server.advance().unwrap()) {
        for (heard, (mut from, mut to)) in
            heard.iter_mut().zip([(&at_client, &at_server), (&at_server, &at_client)])
        {
            let before = heard.len();
            let _ends_by_timeout = from.read_to_end(heard);
            to.write_all(&heard[before..]).unwrap();
        }
    }
    heard.iter().enumerate().map(|(end, bytes)| tagged(end, bytes)).collect()
}

pub fn first_bytes(input: &[u8]) -> Option<()> {
    let ((begin, bytes), [near, mut far]) = (choose(&ENDS, input)?, socket_pair());
    far.write_all(bytes).unwrap();
    far.shutdown(Shutdown::Write).unwrap();
    let outcome = begin(&IDENTITY, near).unwrap().complete(Duration::MAX);
    assert!(outcome.is_err(), "a stranger was let in");
    Some(())
}
