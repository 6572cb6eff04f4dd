//! One end of a connection between members, as the shipped [`Link`](lockstep_net::Link) sees it, and its faults.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::rc::Rc;
use std::time::Duration;

use lockstep_net::Wire;

use crate::coverage::Seen;
use crate::world::Process;
use crate::world::network::{PeerMessage, PeerSocket, Received};

pub struct PeerConnection {
    process: Rc<Process>,
    socket: PeerSocket,
    arrived: VecDeque<u8>,
    is_closed: bool,
    /// The fault strikes when this many more bytes have been read, wherever in a segment or a frame that is.
    sound_bytes: usize,
    fault: Option<Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Reset,
    /// Nothing more comes in, not even the close. If it stalls both ways, nothing more goes out either.
    Stall {
        both_ways: bool,
    },
    /// The rest comes in after this long, or just before the connection is replaced if that is sooner.
    Delay(Duration),
    HeldUntil(Duration),
}

impl PeerConnection {
    pub fn new(process: &Rc<Process>, socket: PeerSocket) -> PeerConnection {
        let (process, arrived) = (process.clone(), VecDeque::new());
        PeerConnection { process, socket, arrived, is_closed: false, sound_bytes: usize::MAX, fault: None }
    }

    /// Makes this connection fail within its next `most_bytes`.
    pub fn doom(&mut self, most_bytes: usize) {
        let (dice, timeout) = (&self.process.world.dice, self.process.world.scenario.failure_timeout);
        self.sound_bytes = dice.among(1..=most_bytes);
        self.fault = Some(match dice.among(1..=3) {
            1 => Fault::Reset,
            2 => Fault::Stall { both_ways: dice.one_in(2) },
            _ => Fault::Delay(dice.up_to(timeout)),
        });
    }

    /// Lets the bytes through that are delayed. Returns whether any were.
    pub fn release(&mut self) -> bool {
        let is_held = self.fault.take_if(|fault| matches!(fault, Fault::HeldUntil(_))).is_some();
        if is_held {
            self.sound_bytes = usize::MAX;
        }
        is_held
    }

    /// Returns whether a read would give bytes or an error. If not, the process has a turn when it would.
    pub fn is_readable(&mut self) -> bool {
        while !self.is_closed {
            match self.socket.receive(&self.process) {
                Some(Received::Message(PeerMessage::Bytes(bytes))) if self.arrived.is_empty() => {
                    self.arrived = bytes.into();
                }
                Some(Received::Message(PeerMessage::Bytes(bytes))) => self.arrived.extend(bytes),
                Some(Received::Message(_)) => unreachable!("a call is complete before it carries a link"),
                Some(Received::Closed) => self.is_closed = true,
                None => break,
            }
        }
        if matches!(self.fault, Some(Fault::HeldUntil(time)) if self.process.has_reached(time)) {
            self.release();
        }
        match self.sound_bytes {
            0 => self.fault == Some(Fault::Reset),
            _ => self.is_closed || !self.arrived.is_empty(),
        }
    }

    /// The peer sees a close, but may still be read from.
    pub fn shut_down(&self) {
        self.socket.shut_down();
    }

    fn strike(&mut self) {
        self.process.trace(format_args!("has a connection struck by {:?}", self.fault));
        match self.fault {
            Some(Fault::Delay(delay)) => self.fault = Some(Fault::HeldUntil(self.process.now() + delay)),
            Some(Fault::Reset) => self.process.world.see(Seen::LinkReset),
            _ => self.process.world.see(Seen::LinkStalledForGood),
        }
        self.process.wake();
    }
}

impl Wire for PeerConnection {
    fn read_onto(&mut self, buffer: &mut Vec<u8>, most_bytes: usize) -> io::Result<usize> {
        if !self.is_readable() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let bytes = most_bytes.min(self.arrived.len()).min(self.sound_bytes);
        buffer.extend_from_slice(&self.arrived.make_contiguous()[..bytes]);
        self.arrived.drain(..bytes);
        self.sound_bytes -= bytes;
        if bytes > 0 && self.sound_bytes == 0 {
            self.strike();
        }
        Ok(bytes)
    }

    fn is_ahead(&self) -> bool {
        !self.arrived.is_empty()
    }

    /// Each piece that is taken arrives at a time of its own.
    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let world = &self.process.world;
        let mut piece = Vec::with_capacity(slices.iter().map(|slice| slice.len()).sum());
        slices.iter().for_each(|slice| piece.extend_from_slice(slice));
        if world.scenario.links.splits_writes && world.dice.one_in(2) {
            piece.truncate(world.dice.among(1..=piece.len()));
        }
        let bytes = piece.len();
        if (self.sound_bytes, self.fault) != (0, Some(Fault::Stall { both_ways: true })) {
            self.socket.send(PeerMessage::Bytes(piece));
        }
        Ok(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
