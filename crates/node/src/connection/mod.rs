//! Messages over TLS, with a thread for each direction, so that a slow peer holds up nobody else.
//!
//! A caller comes in at the `port`, and waits in the `lobby` until it has proved to have the `keyring`'s secret.

mod complaints;
mod keyring;
mod lobby;
mod outlets;
pub(crate) mod port;

use std::io;
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use lockstep_protocol::channel;
use lockstep_security::{Error, Handshake, Identity, Introduction, Stream};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::complaints::Complaints;
pub(crate) use self::keyring::Keyring;
pub(crate) use self::outlets::Outlets;
use crate::event_loop::spawn;

/// The machines give up on silent peers much sooner. This only frees the threads of a peer that is gone.
const STUCK_WRITE: Duration = Duration::from_secs(60);

/// For all of a handshake, however its bytes are spread out.
pub(crate) const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) fn dial(address: &str, patience: Duration) -> io::Result<TcpStream> {
    let mut result = Err(io::Error::new(io::ErrorKind::NotFound, "the name has no address"));
    for address in address.to_socket_addrs()? {
        result = result.or_else(|_| TcpStream::connect_timeout(&address, patience));
    }
    result
}

/// Makes sure that what was dialled is a process of this cluster.
pub(crate) fn secure(
    socket: TcpStream,
    identity: &Identity,
    introduction: Introduction,
    patience: Duration,
) -> Result<Stream, Error> {
    Ok(Handshake::as_client(identity, socket)?.introducing(introduction).complete(patience)?.stream)
}

/// Runs a connection to its end: until it breaks, or `outgoing` has lost its sender and been sent.
pub(crate) fn serve<In: DeserializeOwned, Out: Serialize + Send + 'static>(
    stream: Stream,
    outgoing: Receiver<Out>,
    mut deliver: impl FnMut(In),
) -> io::Error {
    let stream = Arc::new(stream);
    let writer = stream.clone();
    let write_all = move || {
        outgoing.iter().try_for_each(|message| channel::send(&*writer, &message)).ok();
        writer.socket().shutdown(Shutdown::Both).ok();
    };
    if let Err(error) =
        stream.socket().set_write_timeout(Some(STUCK_WRITE)).and_then(|()| spawn("send", write_all))
    {
        return error;
    }
    loop {
        match channel::receive(&*stream) {
            Ok(message) => deliver(message),
            Err(error) => {
                stream.socket().shutdown(Shutdown::Both).ok();
                return error;
            }
        }
    }
}
