//! One TCP connection of a link.
//!
//! Damage on the way must never reach the link, which acknowledges whatever it reads. TLS sees to that where it is on.
//! Where it is off and the bytes leave the machine, they travel in records with a checksum, because TCP's own 16 bits
//! miss too much at these volumes.

use std::io::{self, ErrorKind, IoSlice, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::Duration;

use lockstep_protocol::Packets;
use lockstep_security::Stream;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::link::{Pulse, Wire};

/// A record begins with the length of its content and a checksum, whose seed is the record's number.
const RECORD_HEADER_BYTES: usize = 12;
pub(super) const MOST_RECORD_BYTES: usize = 64 << 10;

pub(crate) struct Connection {
    stream: Stream,
    records: Option<Box<Records>>,
    /// How many packets had arrived out of order when the pulse was last taken.
    unordered_packets: u32,
    /// These were sent for the links of earlier attempts.
    earlier_packets: Packets,
}

#[derive(Default)]
struct Records {
    content_bytes: usize,
    written: u64,
    unsent: Vec<u8>,
    verified: u64,
    /// This begins with a record, of which `unread` has been verified and not yet been read.
    received: Vec<u8>,
    unread: std::ops::Range<usize>,
}

impl Connection {
    pub fn new(stream: Stream, buffer_bytes: usize) -> io::Result<Connection> {
        stream.socket().set_nonblocking(true)?;
        let records = stream.is_unprotected().then(Box::default);
        let mut connection =
            Connection { stream, records, unordered_packets: 0, earlier_packets: Packets::default() };
        connection.resize_buffers(buffer_bytes);
        Ok(connection)
    }

    /// Lets the connection buffer about so many `bytes` in each direction, and move as many in one system call.
    pub fn resize_buffers(&mut self, bytes: usize) {
        self.stream.resize_buffers(bytes);
        if let Some(records) = &mut self.records {
            records.content_bytes = bytes.min(MOST_RECORD_BYTES);
        }
    }

    pub fn socket(&self) -> &TcpStream {
        self.stream.socket()
    }

    /// Returns whether the kernel has bytes that the other end's kernel has not acknowledged. If so, silence is the
    /// network's doing. If not, it is more likely that the peer is waiting for a core.
    pub fn is_path_suspect(&self) -> bool {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the descriptor is an open socket, and this request writes one int to the address that it is given.
        let result = unsafe { libc::ioctl(self.socket().as_raw_fd(), libc::TIOCOUTQ, &mut bytes) };
        result != 0 || bytes > 0
    }

    /// Returns `None` if the kernel does not tell.
    pub fn pulse(&mut self) -> Option<Pulse> {
        let info = Some(self.kernel_figures()).filter(|info| info.tcpi_state != 0)?;
        // The kernel dates only the packets that arrive in order.
        let unordered_before = std::mem::replace(&mut self.unordered_packets, info.tcpi_rcv_ooopack);
        let quiet_millis =
            if unordered_before == info.tcpi_rcv_ooopack { info.tcpi_last_data_recv } else { 0 };
        Some(Pulse {
            quiet_for: Duration::from_millis(quiet_millis.into()),
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        })
    }

    /// Lets [`Self::packets`] count from now on.
    pub fn forget_packets(&mut self) {
        self.earlier_packets = self.earlier_packets + self.packets();
    }

    pub fn packets(&self) -> Packets {
        let (info, earlier) = (self.kernel_figures(), self.earlier_packets);
        let retransmitted = info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups);
        Packets {
            sent: u64::from(info.tcpi_data_segs_out).saturating_sub(earlier.sent),
            retransmitted: u64::from(retransmitted).saturating_sub(earlier.retransmitted),
        }
    }

    /// A kernel that lacks some of the figures leaves them at 0.
    fn kernel_figures(&self) -> libc::tcp_info {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the structure consists of integers, so zeros are valid, and the call writes at most `length` bytes.
        unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (socket, place) = (self.socket().as_raw_fd(), (&raw mut info).cast());
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
            info
        }
    }
}

impl Wire for Connection {
    fn read_onto(&mut self, buffer: &mut Vec<u8>, most_bytes: usize) -> io::Result<usize> {
        let Some(records) = &mut self.records else { return self.stream.read_onto(buffer, most_bytes) };
        while records.unread.is_empty() {
            records.received.drain(..std::mem::take(&mut records.unread).end);
            let wanted = records.verify_next()?;
            if wanted > 0 && self.stream.read_onto(&mut records.received, wanted)? == 0 {
                return Ok(0);
            }
        }
        let bytes = records.unread.len().min(most_bytes);
        buffer.extend_from_slice(&records.received[records.unread.start..][..bytes]);
        records.unread.start += bytes;
        Ok(bytes)
    }

    fn is_ahead(&self) -> bool {
        self.stream.is_ahead() || self.records.as_ref().is_some_and(|records| !records.unread.is_empty())
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.flush()?;
        let Some(records) = &mut self.records else { return (&self.stream).write_vectored(slices) };
        let (record, most_bytes) = (&mut records.unsent, RECORD_HEADER_BYTES + records.content_bytes);
        record.resize(RECORD_HEADER_BYTES, 0);
        for slice in slices {
            record.extend_from_slice(&slice[..slice.len().min(most_bytes - record.len())]);
        }
        let (header, content) = record.split_at_mut(RECORD_HEADER_BYTES);
        header[..4].copy_from_slice(&(content.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&xxh3_64_with_seed(content, records.written).to_le_bytes());
        records.written += 1;
        Ok(content.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let Some(records) = &mut self.records else { return (&self.stream).flush() };
        while !records.unsent.is_empty() {
            let written = (&self.stream).write(&records.unsent)?;
            records.unsent.drain(..written);
        }
        Ok(())
    }
}

/// A connection that has nothing more to read once `left_bytes` or more have been read.
pub(super) struct Portion<'a> {
    pub connection: &'a mut Connection,
    pub left_bytes: usize,
}

impl Wire for Portion<'_> {
    fn read_onto(&mut self, buffer: &mut Vec<u8>, most_bytes: usize) -> io::Result<usize> {
        if self.left_bytes == 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        let bytes = self.connection.read_onto(buffer, most_bytes)?;
        self.left_bytes = self.left_bytes.saturating_sub(bytes);
        Ok(bytes)
    }

    fn is_ahead(&self) -> bool {
        self.connection.is_ahead()
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.connection.write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.connection.flush()
    }
}

impl Records {
    /// Makes the first record readable if all of it is here. Otherwise returns how many more bytes to read, which
    /// reach to the end of the header after it.
    fn verify_next(&mut self) -> io::Result<usize> {
        let Some((header, rest)) = self.received.split_first_chunk::<RECORD_HEADER_BYTES>() else {
            return Ok(RECORD_HEADER_BYTES - self.received.len());
        };
        let damaged = || io::Error::new(ErrorKind::InvalidData, "a record was damaged on its way");
        let length = u32::from_le_bytes(header[..4].try_into().expect("4 bytes")) as usize;
        if !(1..=MOST_RECORD_BYTES).contains(&length) {
            return Err(damaged());
        }
        let Some(content) = rest.get(..length) else { return Ok(length + RECORD_HEADER_BYTES - rest.len()) };
        if header[4..] != xxh3_64_with_seed(content, self.verified).to_le_bytes() {
            return Err(damaged());
        }
        self.verified += 1;
        self.unread = RECORD_HEADER_BYTES..RECORD_HEADER_BYTES + length;
        Ok(0)
    }
}
