//! A stream as runs of whole lines.
//!
//! Every line that is handed out ends in a newline, the file's last too. The buffer holds one read and
//! at most one unfinished line, whose length is bounded.

use memchr::{memchr, memrchr};

use super::problem::{LineProblem, MAX_LINE_BYTES};
use super::stream::Stream;
use crate::{Error, Result};

/// Why reading ended early.
pub(super) enum Stop {
    Read(Error),
    /// `offset` lies in the bad line, and counts decoded bytes.
    Line {
        offset: u64,
        problem: LineProblem,
    },
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Read(error)
    }
}

pub(super) struct Lines<'a> {
    stream: Stream<'a>,
    buffer: Vec<u8>,
    /// Where in the file the buffer starts.
    buffer_offset: u64,
    /// `buffer[consumed..complete]` is whole lines.
    consumed: usize,
    complete: usize,
    /// Whether a look ahead has met the end of the file.
    has_seen_end: bool,
}

impl<'a> Lines<'a> {
    /// `buffer` holds the bytes from `buffer_offset` up to where `stream` begins.
    pub(super) fn new(stream: Stream<'a>, buffer_offset: u64, buffer: Vec<u8>) -> Lines<'a> {
        let complete = memrchr(b'\n', &buffer).map_or(0, |newline| newline + 1);
        Lines { stream, buffer, buffer_offset, consumed: 0, complete, has_seen_end: false }
    }

    /// `text` is all that there is.
    pub(super) fn of(text: &[u8]) -> Lines<'static> {
        Lines::new(Stream::Ended, 0, text.to_vec())
    }

    /// Where in the file the next line starts.
    pub(super) fn offset(&self) -> u64 {
        self.buffer_offset + self.consumed as u64
    }

    pub(super) fn consume(&mut self, bytes: usize) {
        self.consumed += bytes;
    }

    /// The next line; empty at the end of the file.
    pub(super) fn peek_line(&mut self) -> Result<&[u8], Stop> {
        self.peek_lines_before(self.offset() + 1)
    }

    pub(super) fn skip_byte_order_mark(&mut self) -> Result<(), Stop> {
        self.consumed +=
            if self.peek_line()?.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
        Ok(())
    }

    pub(super) fn skip_line(&mut self) -> Result<(), Stop> {
        self.consumed += self.peek_line()?.len();
        Ok(())
    }

    /// Some of the next lines that start before `end`; empty if there are none.
    pub(super) fn peek_lines_before(&mut self, end: u64) -> Result<&[u8], Stop> {
        let Some(last_start) = end.checked_sub(self.offset() + 1) else { return Ok(&[]) };
        if self.consumed == self.complete {
            self.refill()?;
        }
        let text = &self.buffer[self.consumed..self.complete];
        Ok(starting_by(text, last_start.try_into().unwrap_or(usize::MAX)))
    }

    /// As many of the next lines as have been read, which are at least so many `bytes` unless the file ends.
    pub(super) fn peek_ahead(&mut self, bytes: u64) -> Result<&[u8], Stop> {
        while ((self.buffer.len() - self.consumed) as u64) < bytes {
            if self.stream.append_to(&mut self.buffer)? == 0 {
                self.buffer.extend(self.buffer.last().filter(|&&last| last != b'\n').map(|_| b'\n'));
                self.has_seen_end = true;
                break;
            }
        }
        self.complete = memrchr(b'\n', &self.buffer).map_or(0, |newline| newline + 1);
        self.peek_lines_before(u64::MAX)
    }

    /// Whether a look ahead has shown that the file has no more than so many `bytes` left.
    pub(super) fn ends_within(&self, bytes: usize) -> bool {
        self.has_seen_end && self.buffer.len() - self.consumed <= bytes
    }

    fn refill(&mut self) -> Result<(), Stop> {
        self.buffer.drain(..self.consumed);
        self.buffer_offset += self.consumed as u64;
        (self.consumed, self.complete) = (0, 0);
        loop {
            let unfinished = self.buffer.len();
            if unfinished > MAX_LINE_BYTES {
                return Err(Stop::Line { offset: self.buffer_offset, problem: LineProblem::TooLong });
            }
            if self.stream.append_to(&mut self.buffer)? == 0 {
                if unfinished == 0 {
                    return Ok(());
                }
                self.buffer.push(b'\n');
            }
            if let Some(newline) = memrchr(b'\n', &self.buffer[unfinished..]) {
                self.complete = unfinished + newline + 1;
                return Ok(());
            }
        }
    }
}

/// The lines of `text` that start at or before `last_start`.
pub(super) fn starting_by(text: &[u8], last_start: usize) -> &[u8] {
    let newline = text.get(last_start..).and_then(|rest| memchr(b'\n', rest));
    newline.map_or(text, |newline| &text[..=last_start + newline])
}

pub(crate) const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
