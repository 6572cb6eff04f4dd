//! The connection beneath a link, which is a socket or the simulator's stand-in for one.

use std::io;
use std::io::{ErrorKind, IoSlice};
use std::time::Duration;

/// What the kernel knows of a connection. It sees the packets of a record that cannot be read yet.
#[derive(Clone, Copy, Debug)]
pub struct Pulse {
    /// For how long no packet with data has arrived.
    pub quiet_for: Duration,
    pub round_trip: Duration,
}

/// A connection that does not block. Each call fails with [`ErrorKind::WouldBlock`] if it can do nothing now.
pub trait Wire {
    /// Adds up to `most_bytes` to `buffer`, and returns their number, which is 0 at the end of the connection.
    fn read_onto(&mut self, buffer: &mut Vec<u8>, most_bytes: usize) -> io::Result<usize>;

    /// Returns whether a read could succeed although nothing more arrives.
    fn is_ahead(&self) -> bool;

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize>;

    /// Passes on whatever earlier writes have left in a buffer.
    fn flush(&mut self) -> io::Result<()>;
}

/// Returns `None` if the call should be tried later. A call that moves no bytes means that the peer has closed.
pub(crate) fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        Err(error) => Err(error),
    }
}
