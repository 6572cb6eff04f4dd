//! How a connection to a worker's port becomes a link between two executors.
//!
//! A TLS session cannot pass from one process to another, but a socket can. So the caller greets the worker
//! in one session, which both then drop, and the worker hands the bare socket to its executor. If the link
//! needs encryption the executors begin a second session on it. In that one the answering executor is the
//! client and speaks first, so the worker never reads a byte of it.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::time::Duration;

use lockstep_protocol::{Call, PeerHello, channel};

use crate::{Connection, Handshake, Identity, Stream};

impl Connection {
    /// At the caller: greets the worker, and gives the link to its executor.
    pub fn call(self, identity: &Identity, hello: PeerHello, patience: Duration) -> io::Result<Stream> {
        channel::send(&self.stream, &hello)?;
        let socket = self.stream.into_socket();
        socket.set_read_timeout(Some(patience))?;
        if !self.needs_encryption {
            return Ok(Stream::clear(socket));
        }
        let stream = Handshake::as_server(identity, socket)?.complete(patience)?.stream;
        // Whoever is on the way could have swapped this socket for another between the two sessions.
        if channel::receive::<PeerHello>(&stream)? != hello {
            return Err(io::Error::new(ErrorKind::InvalidData, "another call was answered"));
        }
        Ok(stream)
    }

    /// At the worker: gives what its executor needs in order to answer.
    pub fn take_call(self, patience: Duration) -> io::Result<(Call, TcpStream)> {
        self.stream.socket().set_read_timeout(Some(patience))?;
        let call = Call { hello: channel::receive(&self.stream)?, needs_encryption: self.needs_encryption };
        Ok((call, self.stream.into_socket()))
    }
}

impl Stream {
    /// At the executor that was called: gives the link to the caller.
    pub fn answer(
        identity: &Identity,
        call: Call,
        socket: TcpStream,
        patience: Duration,
    ) -> io::Result<Stream> {
        socket.set_read_timeout(Some(patience))?;
        if !call.needs_encryption {
            return Ok(Stream::clear(socket));
        }
        let stream = Handshake::as_client(identity, socket)?.complete(patience)?.stream;
        channel::send(&stream, &call.hello)?;
        Ok(stream)
    }
}
