//! The bytes of an authenticated connection, encrypted or not.
//!
//! A stream blocks, or times out, exactly as its socket does. One thread may read while another writes.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::net::{RecvFlags, SendFlags, recv};

use crate::records::{Keys, Next};

/// Enough for most control messages.
const DEFAULT_BUFFER_BYTES: usize = 4 << 10;

/// What is written has all reached the kernel only when a `flush` has succeeded.
pub struct Stream {
    socket: Arc<TcpStream>,
    cipher: Option<Box<Cipher>>,
    is_unprotected: bool,
}

struct Cipher {
    sending: Mutex<Sending>,
    receiving: Mutex<Receiving>,
    buffer_bytes: usize,
}

struct Sending {
    keys: Keys,
    /// These are records that the kernel did not take at once. It has since taken `sent_bytes` of them.
    records: Vec<u8>,
    sent_bytes: usize,
}

struct Receiving {
    keys: Keys,
    /// Those before `opened_bytes` have been decrypted, and the last of them has this `unread` plaintext.
    records: Vec<u8>,
    opened_bytes: usize,
    unread: Range<usize>,
}

thread_local! {
    /// One buffer for all of a thread's streams stays in its cache.
    static SEALED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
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

    pub(crate) fn encrypted(socket: Arc<TcpStream>, [sending, receiving]: [Keys; 2]) -> Stream {
        let cipher = Cipher {
            sending: Sending { keys: sending, records: Vec::new(), sent_bytes: 0 }.into(),
            receiving: Receiving { keys: receiving, records: Vec::new(), opened_bytes: 0, unread: 0..0 }
                .into(),
            buffer_bytes: DEFAULT_BUFFER_BYTES,
        };
        Stream { socket, cipher: Some(cipher.into()), is_unprotected: false }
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
            let Receiving { records, opened_bytes, unread, .. } = &*cipher.receiving.lock();
            !unread.is_empty() || matches!(Next::of(&records[*opened_bytes..]), Next::Whole(_))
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
        let Receiving { keys, records, opened_bytes, unread } = &mut *self.receiving.lock();
        while unread.start == unread.end {
            match Next::of(&records[*opened_bytes..]) {
                Next::Whole(length) => {
                    let data = keys.open(&mut records[*opened_bytes..][..length])?;
                    *unread = *opened_bytes + data.start..*opened_bytes + data.end;
                    *opened_bytes += length;
                }
                Next::Lacking(bytes) => {
                    records.drain(..std::mem::take(opened_bytes));
                    let wanted = bytes.max(self.buffer_bytes.saturating_sub(records.len()));
                    // This frees the memory of a time when the buffers were much larger.
                    records.shrink_to(2 * (records.len() + wanted));
                    // An end that was forged is no worse than any other: messages and frames have lengths.
                    if receive(socket, records, wanted)? == 0 {
                        return Ok(0);
                    }
                }
            }
        }
        let taken_bytes = take(&records[unread.clone()]);
        unread.start += taken_bytes;
        Ok(taken_bytes)
    }

    /// Takes nothing until all that it took before is with the kernel.
    fn write(&self, socket: &TcpStream, plaintext: &[IoSlice]) -> io::Result<usize> {
        let mut sending = self.sending.lock();
        sending.flush(socket)?;
        let bytes = self.buffer_bytes.min(plaintext.iter().map(|slice| slice.len()).sum());
        SEALED.with_borrow_mut(|sealed| {
            sealed.clear();
            sealed.reserve_exact(Keys::sealed_bytes(bytes));
            let taken_bytes = sending.keys.seal(plaintext.iter().map(|slice| &**slice), bytes, sealed);
            // Only what the kernel does not take at once is kept. An error will come again when that is sent.
            let sent = rustix::net::send(socket, sealed, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
            (sending.records, sending.sent_bytes) = (sealed[sent.unwrap_or(0)..].to_vec(), 0);
            Ok(taken_bytes)
        })
    }
}

impl Sending {
    fn flush(&mut self, mut socket: &TcpStream) -> io::Result<()> {
        while self.sent_bytes < self.records.len() {
            match socket.write(&self.records[self.sent_bytes..]) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                written => self.sent_bytes += written?,
            }
        }
        Ok(())
    }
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
        self.cipher.as_ref().map_or(Ok(()), |cipher| cipher.sending.lock().flush(&self.socket))
    }
}

#[cfg(test)]
impl Stream {
    pub(crate) fn change_key_every(&self, records: u64) {
        self.cipher.as_ref().unwrap().sending.lock().keys.most_records = records;
    }
}
