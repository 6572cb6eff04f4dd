//! A range of a file as a stream of bits, read a bounded piece at a time.
//!
//! The library's decoders cannot return errors. So whatever goes wrong under them unwinds, by [`give_up`]
//! or by a panic of their own, to the [`decoding`] that called them.

use std::convert::Infallible;
use std::ops::Range;
use std::panic;

use bytes::{Buf, Bytes};
use dsi_bitstream::impls::BufBitReader;
use dsi_bitstream::traits::{BE, BitSeek, WordRead, WordSeek};

use super::error::damaged;
use crate::file::InputFile;
use crate::file::panics::catch_quietly;
use crate::{Error, Result};

const WORD_BYTES: u64 = 4;
/// The bit reader looks this far beyond the code that it is reading.
const LOOKAHEAD_BYTES: u64 = 2 * WORD_BYTES;

pub(super) type Bits<'a> = BufBitReader<BE, Words<'a>>;

/// Runs `decode`, whose state the caller must drop after an error.
pub(super) fn decoding<T>(file: &InputFile, decode: impl FnOnce() -> T) -> Result<T> {
    catch_quietly(decode).map_err(|payload| match payload.downcast::<Error>() {
        Ok(error) => *error,
        Err(_) => damaged(&file.url, "its data cannot be decoded"),
    })
}

#[cold]
pub(super) fn give_up(error: Error) -> ! {
    panic::resume_unwind(Box::new(error))
}

/// Clones share the piece that has been read.
#[derive(Clone)]
pub(super) struct Words<'a> {
    file: &'a InputFile,
    /// What is left of the piece: whole words.
    piece: Bytes,
    /// In bytes, from the piece's end. Zeros follow the end of the file.
    unread: Range<u64>,
}

impl<'a> Words<'a> {
    pub(super) fn new(file: &'a InputFile, bits: Range<u64>) -> Result<Words<'a>> {
        let start = bits.start / 8 / WORD_BYTES * WORD_BYTES;
        let end = bits.end.div_ceil(8).next_multiple_of(WORD_BYTES) + LOOKAHEAD_BYTES;
        let mut words = Words { file, piece: Bytes::new(), unread: start..end };
        words.read_piece()?;
        Ok(words)
    }

    /// `bit` counts from the start of the file, and lies within the range.
    pub(super) fn bits_from(&self, bit: u64) -> Bits<'a> {
        let mut bits = Bits::new(self.clone());
        let Ok(()) = bits.set_bit_pos(bit);
        bits
    }

    #[cold]
    fn read_piece(&mut self) -> Result<()> {
        let Range { start, end } = self.unread;
        if start >= end {
            let byte = self.file.object.bytes.min(end - LOOKAHEAD_BYTES);
            return Err(damaged(
                &self.file.url,
                format_args!("its data should end by byte {byte}, but goes on"),
            ));
        }
        let (bytes, mut piece) = (self.file.read_bytes().min(end - start), Vec::new());
        self.file.read(start..start + bytes, &mut piece)?;
        piece.resize(bytes as usize, 0);
        self.piece = piece.into();
        self.unread.start += bytes;
        Ok(())
    }

    fn position_bytes(&self) -> u64 {
        self.unread.start - self.piece.len() as u64
    }
}

impl WordRead for Words<'_> {
    type Error = Infallible;
    type Word = u32;

    #[inline(always)]
    fn read_word(&mut self) -> Result<u32, Infallible> {
        if self.piece.is_empty() {
            self.read_piece().unwrap_or_else(|error| give_up(error));
        }
        Ok(self.piece.get_u32_ne())
    }
}

impl WordSeek for Words<'_> {
    type Error = Infallible;

    fn word_pos(&mut self) -> Result<u64, Infallible> {
        Ok(self.position_bytes() / WORD_BYTES)
    }

    fn set_word_pos(&mut self, word: u64) -> Result<(), Infallible> {
        let byte = word * WORD_BYTES;
        if (self.position_bytes()..self.unread.start).contains(&byte) {
            self.piece.advance((byte - self.position_bytes()) as usize);
        } else {
            self.piece.clear();
            self.unread.start = byte;
        }
        Ok(())
    }
}

pub(super) fn position(bits: &mut Bits<'_>) -> u64 {
    let Ok(bit) = bits.bit_pos();
    bit
}
