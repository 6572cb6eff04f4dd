//! The raw bytes of a link's connections. Each piece is all that one connection delivers before it is replaced.
//!
//! The oracle is a second link, which reads the same bytes a few at a time.

use std::io::{self, ErrorKind, IoSlice};
use std::sync::Arc;
use std::time::Duration;

use lockstep_net::{Budget, Frame, Header, Kind, Link, Path, Timers, Wire};
use lockstep_protocol::{Attempt, Rank};

use crate::Seeds;
use crate::pieces::{join, split};

const TIMERS: Timers = Timers { failure_timeout: Duration::from_secs(5) };
/// This is more than any input, so that credit does not depend on how the input is read.
const STANDING_BYTES: u64 = 64 << 10;
const PAYLOAD_BYTES: [usize; 4] = [0, 5, 9000, 100];

struct Tape<'a> {
    unread: &'a [u8],
    most_read_bytes: usize,
    written: Vec<u8>,
}

impl Tape<'_> {
    fn new(unread: &[u8], most_read_bytes: usize) -> Tape<'_> {
        Tape { unread, most_read_bytes, written: Vec::new() }
    }
}

impl Wire for Tape<'_> {
    fn read_onto(&mut self, buffer: &mut Vec<u8>, most_bytes: usize) -> io::Result<usize> {
        let bytes = most_bytes.min(self.most_read_bytes).min(self.unread.len());
        buffer.extend(self.unread.split_off(..bytes).unwrap());
        if bytes == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(bytes) }
    }

    fn is_ahead(&self) -> bool {
        !self.unread.is_empty()
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        io::Write::write_vectored(&mut self.written, slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns a link that has frames to send, so that the input has something to acknowledge and to grant credit for.
fn link() -> Link {
    let mut link = Link::new(TIMERS, STANDING_BYTES, 1 << 10, Duration::ZERO);
    for (sequence, bytes) in (0..).zip(PAYLOAD_BYTES) {
        let header = Header { kind: Kind::Data, attempt: Attempt(1), round: 0, sequence, messages: 1 };
        link.push(Duration::ZERO, header, Path { from: Rank(0), to: Rank(1) }, Arc::new(vec![7; bytes]));
    }
    link
}

/// The first connection is cut within a frame, and the second sends everything again.
pub fn seeds() -> Seeds {
    let (mut sender, mut greeting) = (link(), Tape::new(&[], 0));
    link().write(Duration::ZERO, &mut greeting).unwrap();
    let mut connection = || {
        let mut tape = Tape::new(&greeting.written, usize::MAX);
        sender.reconnect(Duration::ZERO);
        sender.read(Duration::ZERO, &mut tape).unwrap();
        sender.write(Duration::ZERO, &mut tape).unwrap();
        tape.written
    };
    let seed = join([&connection()[..300], &connection()[..]]);
    assert_eq!(receive(&seed, usize::MAX).0.len(), PAYLOAD_BYTES.len());
    vec![seed]
}

/// Returns the frames that came before the first error, and whether there was one. The link goes on after it.
fn receive(input: &[u8], most_read_bytes: usize) -> (Vec<Frame>, bool) {
    let (mut link, mut frames, mut has_failed) = (link(), Vec::new(), false);
    for (now, bytes) in (0..).map(Duration::from_secs).zip(split(input)) {
        let mut tape = Tape::new(bytes, most_read_bytes);
        let result = link.read(now, &mut tape);
        frames.extend(std::iter::from_fn(|| link.take(now)).filter(|_| !has_failed));
        has_failed |= result.is_err();
        link.grant(now, Budget::within_machine(1, 1 << 20).grant(&mut link.demand(), link.demand(), true));
        link.write(now, &mut tape).unwrap();
        assert!(link.demand().held_bytes <= input.len() as u64);
        link.reconnect(now);
    }
    (frames, has_failed)
}

pub fn connections(input: &[u8]) -> Option<()> {
    let (frames, has_failed) = receive(input, usize::MAX);
    assert!((frames, has_failed) == receive(input, 13));
    (!has_failed).then_some(())
}
