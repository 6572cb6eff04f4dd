//! The bytes of an authenticated connection, encrypted or not.
//!
//! A stream blocks, or times out, exactly as its socket does. One thread may read while another writes:
//! they share the TLS session, but neither holds it while it waits.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, recv, sendmsg};

/// Enough for most control messages.
const DEFAULT_BUFFER_BYTES: usize = 4 << 10;

/// What is written has all reached the kernel only when a `flush` has succeeded.
pub struct Stream {
    socket: Arc<TcpStream>,
    cipher: Option<Box<Cipher>>,
    is_unprotected: bool,
}

struct Cipher {
    session: Mutex<rustls::Connection>,
    received: Mutex<Records>,
    unsent: Mutex<Records>,
    buffer_bytes: usize,
}

/// Ciphertext between the session and the socket.
#[derive(Default)]
struct Records {
    bytes: Vec<u8>,
    used_bytes: usize,
}

impl Records {
    fn rest(&self) -> &[u8] {
        &self.bytes[self.used_bytes..]
    }

    /// Also frees the memory of a time when the buffers were much larger than `buffer_bytes`.
    fn emptied(&mut self, buffer_bytes: usize) -> &mut Vec<u8> {
        self.used_bytes = 0;
        self.bytes.clear();
        self.bytes.shrink_to(2 * buffer_bytes);
        &mut self.bytes
    }
}

impl Stream {
    /// Wraps a socket whose two ends are in one kernel.
    pub fn clear(socket: impl Into<Arc<TcpStream>>) -> Stream {
        Stream { socket: socket.into(), cipher: None, is_unprotected: false }
    }

    /// Drops the session, as [`Self::into_socket`] does.
    pub(crate) fn into_unprotected(self) -> Stream {
        Stream { socket: self.socket, cipher: None, is_unprotected: true }
    }

    /// Returns whether bytes could be damaged on their way without a read failing. Both ends give the same answer.
    pub fn is_unprotected(&self) -> bool {
        self.is_unprotected
    }

    pub(crate) fn encrypted(socket: Arc<TcpStream>, session: rustls::Connection) -> Stream {
        let (received, unsent) = Default::default();
        let cipher = Cipher { session: session.into(), received, unsent, buffer_bytes: 0 };
        Stream { socket, cipher: Some(cipher.into()), is_unprotected: false }
            .with_buffers(DEFAULT_BUFFER_BYTES)
    }

    /// See [`Self::resize_buffers`].
    pub fn with_buffers(mut self, bytes: usize) -> Stream {
        self.resize_buffers(bytes);
        self
    }

    /// Sets how much ciphertext one system call may move. About as much is held in each direction.
    pub fn resize_buffers(&mut self, bytes: usize) {
        if let Some(cipher) = &mut self.cipher {
            cipher.buffer_bytes = bytes;
            cipher.session.get_mut().set_buffer_limit(Some(bytes));
        }
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Drops the session. The ends must agree on the moment, so that nothing of it is still on its way.
    pub(crate) fn into_socket(self) -> io::Result<TcpStream> {
        // Only a revocation that is under way shares it.
        Arc::into_inner(self.socket).ok_or(ErrorKind::ConnectionAborted.into())
    }

    /// Whether a read can get on even if the socket has nothing.
    pub fn is_ahead(&self) -> bool {
        self.cipher.as_ref().is_some_and(|cipher| {
            let received = cipher.received.lock();
            !received.rest().is_empty() || !cipher.session.lock().wants_read()
        })
    }

    /// Like `read`, but adds up to `most_bytes` to a vector, which saves zeroing them first.
    pub fn read_onto(&self, buffer: &mut Vec<u8>, most_bytes: usize) -> io::Result<usize> {
        let Some(cipher) = &self.cipher else { return receive(&self.socket, buffer, most_bytes) };
        buffer.reserve_exact(most_bytes);
        cipher.read(&self.socket, |plaintext| {
            let bytes = plaintext.len().min(most_bytes);
            buffer.extend_from_slice(&plaintext[..bytes]);
            bytes
        })
    }
}

impl Cipher {
    /// Offers the next plaintext to `take`, which says how much it took. Returns that, or 0 at the end.
    fn read(&self, socket: &TcpStream, take: impl FnOnce(&[u8]) -> usize) -> io::Result<usize> {
        let mut received = self.received.lock();
        loop {
            let mut session = self.session.lock();
            while session.wants_read() && !received.rest().is_empty() {
                received.used_bytes += session.read_tls(&mut received.rest())?;
                session
                    .process_new_packets()
                    .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
            }
            if !session.wants_read() {
                let mut reader = session.reader();
                let taken_bytes = take(reader.fill_buf()?);
                reader.consume(taken_bytes);
                return Ok(taken_bytes);
            }
            drop(session);
            // An end that was forged is no worse than any other: messages and frames have lengths.
            if receive(socket, received.emptied(self.buffer_bytes), self.buffer_bytes)? == 0 {
                return Ok(0);
            }
        }
    }

    /// Takes nothing until all that it took before is with the kernel.
    fn write(&self, socket: &TcpStream, plaintext: &[IoSlice]) -> io::Result<usize> {
        let mut unsent = self.unsent.lock();
        send(socket, &mut unsent)?;
        let (mut session, records) = (self.session.lock(), unsent.emptied(self.buffer_bytes));
        let taken_bytes = session.writer().write_vectored(plaintext)?;
        // Only what the kernel does not take at once is copied. An error will come again when that is sent.
        let _or_later = session.write_tls(&mut WithoutWaiting(socket));
        while session.wants_write() {
            session.write_tls(records)?;
        }
        Ok(taken_bytes)
    }
}

/// Even if the socket is one that blocks.
struct WithoutWaiting<'a>(&'a TcpStream);

impl Write for WithoutWaiting<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        Ok(sendmsg(self.0, slices, &mut SendAncillaryBuffer::default(), flags)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn send(mut socket: &TcpStream, records: &mut Records) -> io::Result<()> {
    while !records.rest().is_empty() {
        match socket.write(records.rest()) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            written => records.used_bytes += written?,
        }
    }
    Ok(())
}

fn receive(socket: &TcpStream, buffer: &mut Vec<u8>, most_bytes: usize) -> io::Result<usize> {
    buffer.reserve_exact(most_bytes);
    let ((filled, _), _) = recv(socket, &mut buffer.spare_capacity_mut()[..most_bytes], RecvFlags::empty())?;
    let bytes = filled.len();
    // SAFETY: `recv` has initialised the first `bytes` of the spare capacity.
    unsafe { buffer.set_len(buffer.len() + bytes) };
    Ok(bytes)
}

impl Read for &Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(cipher) = &self.cipher else { return (&*self.socket).read(buffer) };
        cipher.read(&self.socket, |plaintext| {
            let bytes = plaintext.len().min(buffer.len());
            buffer[..bytes].copy_from_slice(&plaintext[..bytes]);
            bytes
        })
    }
}

impl Write for &Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match &self.cipher {
            Some(cipher) => cipher.write(&self.socket, slices),
            None => (&*self.socket).write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.cipher.as_ref().map_or(Ok(()), |cipher| send(&self.socket, &mut cipher.unsent.lock()))
    }
}
