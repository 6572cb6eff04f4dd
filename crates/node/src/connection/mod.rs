//! Messages over TLS, with a thread for each direction, so that a slow peer holds up nobody else.
//!
//! A caller comes in at the `port`, and waits in the `acceptor` until it has proved to have the `keyring`'s secret.

mod acceptor;
mod connection_table;
mod keyring;
pub(crate) mod port;
pub(crate) mod priority;
mod rate_limited_log;

use std::io::{self, ErrorKind};
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::channel;
use lockstep_security::{Error, Handshake, Identity, Introduction, Stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{Domain, Socket, Type};

pub(crate) use self::connection_table::ConnectionTable;
pub(crate) use self::keyring::Keyring;
pub(crate) use self::rate_limited_log::RateLimitedLog;
use crate::event_loop::spawn;

/// The machines give up on silent peers much sooner. This only frees the threads of a peer that is gone.
const STUCK_WRITE: Duration = Duration::from_secs(60);

/// For all of a handshake, however its bytes are spread out.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a probe that has connected waits to be hung up on.
const PROBE_LINGER: Duration = Duration::from_millis(100);

/// Makes a control connection, whose packets have [`priority`].
pub(crate) fn dial(address: &str, timeout: Duration) -> io::Result<TcpStream> {
    let connect = |address| {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        priority::raise(&socket);
        socket.connect_timeout(&address.into(), timeout)?;
        Ok(socket.into())
    };
    let mut result = Err(io::Error::new(io::ErrorKind::NotFound, "the name has no address"));
    for address in address.to_socket_addrs()? {
        result = result.or_else(|_| connect(address));
    }
    result
}

/// Whether the process that listened at this address has ended.
///
/// A live process waits for a caller to speak. A dying one's port may still accept a connection and then reset
/// it, and a proxy in front of a dead one accepts it and hangs up.
pub(crate) fn is_gone(address: &str) -> bool {
    let heard = dial(address, PROBE_TIMEOUT).and_then(|socket| {
        socket.set_read_timeout(Some(PROBE_LINGER))?;
        socket.peek(&mut [0])
    });
    match heard {
        Ok(bytes) => bytes == 0,
        Err(error) => matches!(error.kind(), ErrorKind::ConnectionRefused | ErrorKind::ConnectionReset),
    }
}

/// Makes sure that what was dialled is a process of this cluster.
pub(crate) fn secure(
    socket: TcpStream,
    identity: &Identity,
    introduction: Introduction,
    timeout: Duration,
) -> Result<Stream, Error> {
    Ok(Handshake::as_client(identity, socket)?.introducing(introduction).complete(timeout)?.stream)
}

/// Runs a connection to its end: until it breaks, or all of `outgoing` has been sent.
pub(crate) fn serve<In: DeserializeOwned, Out: Serialize + Send + 'static>(
    stream: Stream,
    outgoing: impl IntoIterator<Item = Out> + Send + 'static,
    mut deliver: impl FnMut(In),
) -> io::Error {
    let stream = Arc::new(stream);
    let writer = stream.clone();
    let write_all = move || {
        outgoing.into_iter().try_for_each(|message| channel::send(&*writer, &message)).ok();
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
