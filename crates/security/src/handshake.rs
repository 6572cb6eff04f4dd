//! How every connection begins: a mutual TLS 1.3 handshake, and inside it the [`Terms`] of each end.
//!
//! A handshake never blocks, so one thread can conduct thousands, and it reads only a few kilobytes, so a
//! stranger cannot make it hold more. The client sends its terms and waits; the server answers with its own.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_protocol::channel;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustls::{ClientConnection, ServerConnection};

use crate::terms::Terms;
use crate::{Error, Identity, Introduction, Stream};

/// Several times what either end sends.
const MOST_RECEIVED_BYTES: u64 = 4 << 10;

pub struct Handshake {
    socket: Arc<TcpStream>,
    session: Box<rustls::Connection>,
    allowance_bytes: u64,
    own_terms: Terms,
    has_sent_terms: bool,
    /// As much of the peer's terms as has come.
    received: Vec<u8>,
    /// Known once all of them have.
    their_terms: Option<Box<Terms>>,
}

/// To a process of the same cluster and version. The stream is encrypted, and blocks.
pub struct Connection {
    pub stream: Stream,
    /// Whether either end wants a link between executors on this socket encrypted too.
    pub(crate) needs_encryption: bool,
    /// Whether nobody can be between the ends.
    pub(crate) is_direct: bool,
}

impl Handshake {
    pub fn as_client(identity: &Identity, socket: TcpStream) -> Result<Handshake, Error> {
        // The name is neither sent nor checked.
        let session = ClientConnection::new(identity.client.clone(), Ipv4Addr::UNSPECIFIED.into())?;
        Handshake::new(identity, socket, session.into())
    }

    pub fn as_server(identity: &Identity, socket: TcpStream) -> Result<Handshake, Error> {
        Handshake::new(identity, socket, ServerConnection::new(identity.server.clone())?.into())
    }

    fn new(identity: &Identity, socket: TcpStream, session: rustls::Connection) -> Result<Handshake, Error> {
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        Ok(Handshake {
            own_terms: Terms::of(&socket, identity.credentials().tls)?,
            socket: identity.sockets.admit(socket)?,
            session: Box::new(session),
            allowance_bytes: MOST_RECEIVED_BYTES,
            has_sent_terms: false,
            received: Vec::new(),
            their_terms: None,
        })
    }

    /// Tells the other end who this one is, in place of the default, which names nobody.
    pub fn introducing(mut self, introduction: Introduction) -> Handshake {
        self.own_terms.introduction = introduction;
        self
    }

    /// Goes as far as it can without waiting. Tells whether it is complete; if not, call again when the
    /// socket is readable.
    pub fn advance(&mut self) -> Result<bool, Error> {
        while self.their_terms.is_none() {
            self.send()?;
            if self.allowance_bytes == 0 {
                return Err(Error::Garbage("its handshake is too long".into()));
            }
            match self.session.read_tls(&mut (&*self.socket).take(self.allowance_bytes)) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "it hung up").into()),
                Ok(bytes) => self.allowance_bytes -= bytes as u64,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error.into()),
            }
            let outcome = self.digest();
            // Even to a peer that is refused: the alert, or our version, tells it why.
            let sent = self.send();
            outcome?;
            sent?;
        }
        Ok(true)
    }

    /// Waits for what [`Handshake::advance`] has left to do.
    pub fn complete(mut self, timeout: Duration) -> Result<Connection, Error> {
        let began = Instant::now();
        while !self.advance()? {
            let left = timeout.checked_sub(began.elapsed()).ok_or(io::Error::from(ErrorKind::TimedOut))?;
            let readable = &mut [PollFd::new(&self.socket, PollFlags::IN)];
            let _advancing_tells = poll(readable, Timespec::try_from(left).ok().as_ref());
        }
        self.socket.set_nonblocking(false)?;
        let theirs = self.their_terms.expect("the handshake is complete");
        Ok(Connection {
            stream: Stream::encrypted(self.socket, *self.session),
            needs_encryption: self.own_terms.need_encryption(&theirs),
            is_direct: self.own_terms.stay_in_one_kernel(&theirs),
        })
    }

    fn digest(&mut self) -> Result<(), Error> {
        let before = self.received.len();
        self.received.resize(before + self.session.process_new_packets()?.plaintext_bytes_to_read(), 0);
        self.session.reader().read_exact(&mut self.received[before..])?;
        self.their_terms = Terms::decode(&self.received)?.map(Box::new);
        Ok(())
    }

    /// All that is ever sent fits in a socket's buffer, so this does not have to wait.
    fn send(&mut self) -> io::Result<()> {
        let is_our_turn = match *self.session {
            rustls::Connection::Client(_) => !self.session.is_handshaking(),
            rustls::Connection::Server(_) => !self.received.is_empty(),
        };
        if is_our_turn && !std::mem::replace(&mut self.has_sent_terms, true) {
            self.session.writer().write_all(&channel::encode(&self.own_terms))?;
        }
        while self.session.wants_write() {
            self.session.write_tls(&mut &*self.socket)?;
        }
        Ok(())
    }
}
