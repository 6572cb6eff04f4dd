//! The numbers that lists are made of, checked before the library sees them.
//!
//! The library trusts them, and allocates by them. With these checks a damaged list takes no more than
//! twice the memory that a valid one could.

use std::convert::Infallible;

use dsi_bitstream::dispatch::Codes;
use dsi_bitstream::traits::BitSeek;
use webgraph::graphs::bvgraph::Decode;

use super::bits::{Bits, give_up};
use super::error::damaged;
use super::properties::Properties;

pub(super) struct Decoder<'a> {
    bits: Bits<'a>,
    url: &'a str,
    properties: &'a Properties,
    /// The one after that whose list is being read.
    next_node: u64,
    /// The most targets that intervals and residuals may yet add to the list.
    room: u64,
}

impl<'a> Decoder<'a> {
    /// `bits` are at the list of `node`.
    pub(super) fn new(bits: Bits<'a>, node: u64, url: &'a str, properties: &'a Properties) -> Decoder<'a> {
        Decoder { bits, url, properties, next_node: node, room: 0 }
    }

    #[inline(always)]
    fn read(&mut self, code: Codes, most: u64, what: &str) -> u64 {
        let Ok(number) = code.read(&mut self.bits);
        if number > most {
            self.refuse(what);
        }
        number
    }

    #[inline(always)]
    fn take_room(&mut self, targets: u64) {
        self.room = self.room.checked_sub(targets).unwrap_or_else(|| self.refuse("number of targets"));
    }

    /// A gap between ids, doubled if it has a sign.
    #[inline(always)]
    fn read_gap(&mut self, code: Codes) -> u64 {
        self.read(code, 2 * self.properties.nodes, "target")
    }

    #[cold]
    fn refuse(&self, what: &str) -> ! {
        give_up(damaged(self.url, format_args!("vertex {} has an impossible {what}", self.next_node - 1)))
    }
}

impl Decode for Decoder<'_> {
    fn read_outdegree(&mut self) -> u64 {
        let Properties { nodes, codes, .. } = *self.properties;
        self.next_node += 1;
        self.room = self.read(codes.outdegrees, nodes, "degree");
        self.room
    }

    fn read_reference_offset(&mut self) -> u64 {
        let most = (self.next_node - 1).min(self.properties.window_lists as u64);
        self.read(self.properties.codes.references, most, "reference")
    }

    /// Every other block is copied, and only the first may be empty.
    fn read_block_count(&mut self) -> u64 {
        self.read(self.properties.codes.blocks, 2 * self.room + 2, "number of blocks")
    }

    fn read_block(&mut self) -> u64 {
        self.read(self.properties.codes.blocks, self.properties.nodes, "block")
    }

    fn read_interval_count(&mut self) -> u64 {
        self.read(self.properties.codes.intervals, self.room, "number of intervals")
    }

    fn read_interval_start(&mut self) -> u64 {
        self.read_gap(self.properties.codes.intervals)
    }

    fn read_interval_len(&mut self) -> u64 {
        let excess = self.read(self.properties.codes.intervals, self.room, "interval");
        self.take_room(excess + self.properties.least_interval as u64);
        excess
    }

    fn read_first_residual(&mut self) -> u64 {
        self.read_residual()
    }

    #[inline]
    fn read_residual(&mut self) -> u64 {
        self.take_room(1);
        self.read_gap(self.properties.codes.residuals)
    }
}

/// The library tells where it is only through a decoder that has this.
impl BitSeek for Decoder<'_> {
    type Error = Infallible;

    fn bit_pos(&mut self) -> Result<u64, Infallible> {
        self.bits.bit_pos()
    }

    fn set_bit_pos(&mut self, bit: u64) -> Result<(), Infallible> {
        self.bits.set_bit_pos(bit)
    }
}
