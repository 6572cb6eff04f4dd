//! Messages over TCP, with a thread for each direction, so that a slow peer holds up nobody else.

use std::io::{self, BufReader};
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use lockstep_protocol::channel;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::event_loop::spawn;

/// The machines give up on silent peers much sooner. This only frees the threads of a peer that is gone.
const STUCK_WRITE: Duration = Duration::from_secs(60);

pub(crate) fn dial(address: &str, patience: Duration) -> io::Result<TcpStream> {
    let mut result = Err(io::Error::new(io::ErrorKind::NotFound, "the name has no address"));
    for address in address.to_socket_addrs()? {
        result = result.or_else(|_| TcpStream::connect_timeout(&address, patience));
    }
    let stream = result?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// Runs a connection to its end: until it breaks, or `outgoing` has lost its sender and been sent.
pub(crate) fn serve<In: DeserializeOwned, Out: Serialize + Send + 'static>(
    stream: TcpStream,
    outgoing: Receiver<Out>,
    mut deliver: impl FnMut(In),
) -> io::Error {
    let stream = Arc::new(stream);
    let writer = stream.clone();
    let write_all = move || {
        outgoing.iter().try_for_each(|message| channel::send(&*writer, &message)).ok();
        writer.shutdown(Shutdown::Both).ok();
    };
    if let Err(error) = stream.set_write_timeout(Some(STUCK_WRITE)).and_then(|()| spawn("send", write_all)) {
        return error;
    }
    let mut reader = BufReader::new(&*stream);
    loop {
        match channel::receive(&mut reader) {
            Ok(message) => deliver(message),
            Err(error) => {
                stream.shutdown(Shutdown::Both).ok();
                return error;
            }
        }
    }
}
