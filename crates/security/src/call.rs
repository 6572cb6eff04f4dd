//! How a connection to a worker's port becomes a link between two executors.
//!
//! A TLS session cannot pass from one process to another, but a socket can. So the caller greets the worker
//! in one session, which both then drop, and the worker hands the bare socket to its executor. The executors
//! begin a second session on it. In that one the answering executor is the client and speaks first, so the
//! worker never reads a byte of it.
//!
//! All processes have the same key, so whoever is on the way can steer either session to any of them. Only
//! the second names both ends, and so only it may turn encryption off. The exception is a direct connection,
//! which has nobody on the way: if that is to be clear, it needs no second session.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::time::Duration;

use lockstep_protocol::{Call, PeerHello, channel};
use serde::{Deserialize, Serialize};

use crate::{Connection, Handshake, Identity, Stream};

/// No step can pass for another, wherever it is steered to.
#[derive(PartialEq, Serialize, Deserialize)]
enum Step {
    Greeting(PeerHello),
    Answer(PeerHello),
    /// The caller has read all of the second session, so clear bytes may follow.
    GoingClear,
    /// The caller, which gives its worker's name, wants the files that the worker keeps.
    AskingForFiles(String),
    ServingFiles,
}

/// What a caller wants of a worker.
pub enum Caller {
    /// It wants a link to the executor, which needs these in order to answer.
    Executor(Call, TcpStream),
    /// The worker of this name, or its executor, wants to put or get files on this stream.
    Files(String, Stream),
}

impl Connection {
    /// At a caller that wants no link.
    pub fn greet(&self, hello: PeerHello) -> io::Result<()> {
        channel::send(&self.stream, &Step::Greeting(hello))
    }

    /// At the caller: greets the worker, and gives the link to its executor.
    pub fn call(self, identity: &Identity, hello: PeerHello, timeout: Duration) -> io::Result<Stream> {
        self.greet(hello)?;
        let (needs_session, socket) = (self.needs_second_session(), self.stream.into_socket()?);
        socket.set_read_timeout(Some(timeout))?;
        if !needs_session {
            return Ok(Stream::clear(identity.sockets.admit(socket)?));
        }
        let second = Handshake::as_server(identity, socket)?.complete(timeout)?;
        second.await_step(Step::Answer(hello))?;
        if !second.needs_encryption {
            channel::send(&second.stream, &Step::GoingClear)?;
        }
        Ok(second.into_link())
    }

    /// At a caller that wants files: gives the stream on which the worker serves them. It is always encrypted.
    pub fn ask_for_files(self, own_name: &str, timeout: Duration) -> io::Result<Stream> {
        self.stream.socket().set_read_timeout(Some(timeout))?;
        channel::send(&self.stream, &Step::AskingForFiles(own_name.to_owned()))?;
        self.await_step(Step::ServingFiles)?;
        Ok(self.stream)
    }

    /// At the worker: finds out what the caller wants.
    pub fn take_caller(self, timeout: Duration) -> io::Result<Caller> {
        self.stream.socket().set_read_timeout(Some(timeout))?;
        match channel::receive(&self.stream)? {
            Step::Greeting(hello) => {
                let call = Call { hello, needs_session: self.needs_second_session() };
                Ok(Caller::Executor(call, self.stream.into_socket()?))
            }
            Step::AskingForFiles(name) => {
                channel::send(&self.stream, &Step::ServingFiles)?;
                Ok(Caller::Files(name, self.stream))
            }
            _ => Err(astray()),
        }
    }

    /// At a port that serves no files: gives what the executor needs in order to answer.
    pub fn take_call(self, timeout: Duration) -> io::Result<(Call, TcpStream)> {
        let Caller::Executor(call, socket) = self.take_caller(timeout)? else { return Err(astray()) };
        Ok((call, socket))
    }

    fn needs_second_session(&self) -> bool {
        self.needs_encryption || !self.is_direct
    }

    fn await_step(&self, step: Step) -> io::Result<()> {
        if channel::receive::<Step>(&self.stream)? == step { Ok(()) } else { Err(astray()) }
    }

    fn into_link(self) -> Stream {
        if self.needs_encryption { self.stream } else { self.stream.into_unprotected() }
    }
}

impl Stream {
    /// At the executor that was called: gives the link to the caller.
    pub fn answer(
        identity: &Identity,
        call: Call,
        socket: TcpStream,
        timeout: Duration,
    ) -> io::Result<Stream> {
        socket.set_read_timeout(Some(timeout))?;
        if !call.needs_session {
            return Ok(Stream::clear(identity.sockets.admit(socket)?));
        }
        let second = Handshake::as_client(identity, socket)?.complete(timeout)?;
        channel::send(&second.stream, &Step::Answer(call.hello))?;
        if !second.needs_encryption {
            second.await_step(Step::GoingClear)?;
        }
        Ok(second.into_link())
    }
}

fn astray() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "the connection has been steered to another end than was meant")
}
