//! The caller's end of a connection for files. Every wait ends when the peer is silent for too long, or the caller's work is cancelled.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::{FileName, channel};
use lockstep_security::{Handshake, Identity, Stream};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::set_tcp_cork;

use super::{
    FileReply, FileRequest, IDLE_BUFFER_BYTES, STREAM_BUFFER_BYTES, end_chunks, nonsense, receive,
    receive_chunks, send_chunks,
};

/// A wait looks this often whether it has been cancelled.
const CANCEL_CHECK: Duration = Duration::from_millis(50);

/// A wide code gets a thread for this many new connections, since its small fragments mostly wait for handshakes and disks.
const HANDSHAKES_A_THREAD: usize = 12;

/// Makes a `call` to each of the `peers`, on enough threads for so many `handshakes`. Returns the outcomes in no order.
pub(crate) fn call_each<P: Send, T: Send>(
    peers: Vec<P>,
    least_threads: usize,
    handshakes: usize,
    call: impl Fn(P) -> T + Sync,
) -> Vec<T> {
    let (queue, outcomes) = (Mutex::new(peers.into_iter()), Mutex::new(Vec::new()));
    let call_all =
        || std::iter::from_fn(|| queue.lock().next()).map(&call).for_each(|it| outcomes.lock().push(it));
    thread::scope(|scope| {
        // This thread is enough if no other can be started.
        (1..least_threads.max(handshakes / HANDSHAKES_A_THREAD))
            .for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, call_all)));
        call_all();
    });
    outcomes.into_inner()
}

/// What a process needs in order to call workers for files.
#[derive(Clone)]
pub struct FileClient {
    pub identity: Identity,
    /// The name of the caller's worker.
    pub name: String,
    /// How long a peer may be silent.
    pub timeout: Duration,
    pub is_cancelled: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl FileClient {
    pub(crate) fn check(&self) -> io::Result<()> {
        if (self.is_cancelled)() { Err(io::Error::other("the transfer was cancelled")) } else { Ok(()) }
    }

    /// Repeats a call that waits for [`CANCEL_CHECK`] at most.
    fn wait<T>(&self, mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let began = Instant::now();
        loop {
            self.check()?;
            match call() {
                Err(error) if !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                    return Err(error);
                }
                Err(_) if began.elapsed() < self.timeout => {}
                Err(_) => return Err(io::Error::new(ErrorKind::TimedOut, "it does not answer")),
                done => return done,
            }
        }
    }

    /// Has the worker at `address` ask its leader to free its disk of checkpoints. Returns whether any may yet give way.
    pub fn ask_for_room(&self, address: &str) -> io::Result<bool> {
        let mut link = self.connect(address)?;
        channel::send(&mut link, &FileRequest::WantRoom)?;
        Ok(matches!(receive(link)?, FileReply::Kept))
    }

    pub(crate) fn connect(&self, address: &str) -> io::Result<Link> {
        self.check()?;
        let mut socket = Err(io::Error::new(ErrorKind::NotFound, "the name has no address"));
        // Connecting cannot be cancelled, so it has a shorter limit. By default that leaves time for one lost SYN.
        for address in address.to_socket_addrs()? {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, self.timeout * 2 / 5));
        }
        let socket = socket?;
        let mut handshake = Handshake::as_client(&self.identity, socket.try_clone()?)?;
        self.wait(|| {
            if handshake.advance()? {
                return Ok(());
            }
            poll(&mut [PollFd::new(&socket, PollFlags::IN)], Timespec::try_from(CANCEL_CHECK).ok().as_ref())?;
            Err(ErrorKind::WouldBlock.into())
        })?;
        let stream = handshake.complete(self.timeout)?.ask_for_files(&self.name, self.timeout)?;
        socket.set_read_timeout(Some(CANCEL_CHECK))?;
        socket.set_write_timeout(Some(CANCEL_CHECK))?;
        Ok(self.link_on(stream))
    }

    /// The `stream` is new, or comes from [`Link::end_put`].
    pub(super) fn link_on(&self, stream: Stream) -> Link {
        Link { stream: stream.with_buffers(STREAM_BUFFER_BYTES), client: self.clone() }
    }
}

/// A connection to one worker. It must be dropped after any error.
pub(crate) struct Link {
    stream: Stream,
    client: FileClient,
}

impl Link {
    /// Asks for a range. Requests to several workers overlap if all are sent before any [`Link::receive_range`].
    pub fn request_range(&mut self, name: FileName, range: Range<u64>) -> io::Result<()> {
        channel::send(self, &FileRequest::Get(name, range))
    }

    /// Appends the range that was asked for, which must have so many bytes, and returns the size of the segment.
    pub fn receive_range(&mut self, bytes: usize, into: &mut Vec<u8>) -> io::Result<u64> {
        let FileReply::Found { segment_bytes } = receive(&mut *self)? else {
            return Err(io::Error::new(ErrorKind::NotFound, "it does not have the file"));
        };
        let end = into.len() + bytes;
        into.reserve(bytes);
        receive_chunks(self, |chunk| match into.len() + chunk.len() <= end {
            true => {
                into.extend_from_slice(chunk);
                Ok(())
            }
            false => Err(nonsense("it sent more than was asked for")),
        })?;
        if into.len() == end { Ok(segment_bytes) } else { Err(nonsense("its file is too short")) }
    }

    /// Returns false if the worker has the file already. Otherwise [`Link::put`] and [`Link::end_put`] follow.
    pub fn begin_put(&mut self, name: FileName, segment_bytes: Option<u64>) -> io::Result<bool> {
        channel::send(&mut *self, &FileRequest::Put(name, segment_bytes))?;
        let is_wanted = !self.await_put_reply()?;
        // Chunks then fill whole packets, however large the network's are.
        set_tcp_cork(self.stream.socket(), is_wanted)?;
        Ok(is_wanted)
    }

    pub fn put(&mut self, bytes: &[u8]) -> io::Result<()> {
        send_chunks(self, bytes)
    }

    /// Returns the stream, which then holds little memory and can carry another file.
    pub fn end_put(mut self) -> io::Result<Stream> {
        self.stream.resize_buffers(IDLE_BUFFER_BYTES);
        end_chunks(&mut self)?;
        set_tcp_cork(self.stream.socket(), false)?;
        self.await_put_reply()?.then_some(self.stream).ok_or_else(|| nonsense("it did not confirm the file"))
    }

    /// Returns whether the worker has the file.
    fn await_put_reply(&mut self) -> io::Result<bool> {
        match receive(self)? {
            FileReply::Kept => Ok(true),
            FileReply::Ready => Ok(false),
            FileReply::Refused(why) => Err(io::Error::other(why)),
            FileReply::Found { .. } | FileReply::Absent => Err(nonsense("it answered another request")),
        }
    }
}

impl Read for Link {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.client.wait(|| (&self.stream).read(buffer))
    }
}

impl Write for Link {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.client.wait(|| (&self.stream).write_vectored(slices))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.client.wait(|| (&self.stream).flush())
    }
}
