//! Either kind of stream, as a link uses it.

use std::io::{self, IoSlice, Write};

use lockstep_security::Stream;
use rustix::event::{PollFd, PollFlags};

use super::stream::QuicStream;

pub(crate) enum Channel {
    Tcp(Stream),
    Quic(QuicStream),
}

impl Channel {
    pub fn read_onto(&self, buffer: &mut Vec<u8>, most_bytes: usize) -> io::Result<usize> {
        match self {
            Channel::Tcp(stream) => stream.read_onto(buffer, most_bytes),
            Channel::Quic(stream) => stream.read_onto(buffer, most_bytes),
        }
    }

    pub fn write_vectored(&self, slices: &[IoSlice]) -> io::Result<usize> {
        match self {
            Channel::Tcp(stream) => (&mut &*stream).write_vectored(slices),
            Channel::Quic(stream) => stream.write(slices),
        }
    }

    pub fn flush(&self) -> io::Result<()> {
        if let Channel::Tcp(stream) = self { (&mut &*stream).flush() } else { Ok(()) }
    }

    pub fn is_ahead(&self) -> bool {
        matches!(self, Channel::Tcp(stream) if stream.is_ahead())
    }

    /// Whether a poll for `wanted` must not sleep.
    pub fn is_ready_for(&self, wanted: PollFlags) -> bool {
        matches!(self, Channel::Quic(stream) if stream.readiness().intersects(wanted))
    }

    pub fn poll_for(&self, wanted: PollFlags) -> PollFd<'_> {
        match self {
            Channel::Tcp(stream) => PollFd::new(stream.socket(), wanted),
            Channel::Quic(stream) => PollFd::new(&stream.signal, PollFlags::IN),
        }
    }

    /// What the stream is ready for, after a poll of what [`Self::poll_for`] gave.
    pub fn events(&self, polled: &PollFd) -> PollFlags {
        let Channel::Quic(stream) = self else { return polled.revents() };
        if !polled.revents().is_empty() {
            let _already_cleared = rustix::io::read(&stream.signal, &mut [0; 8]);
        }
        stream.readiness()
    }
}
