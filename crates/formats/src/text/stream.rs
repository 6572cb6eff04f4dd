//! The decoded bytes of a file, a bounded piece at a time.

use std::io::{self, BufRead, Read};
use std::ops::Range;

use zstd::stream::raw::{InBuffer, Operation, OutBuffer, WriteBuf};
use zstd::zstd_safe::{DCtx, get_error_name};

use crate::Result;
use crate::file::decoders::{GzipMembers, zstd_context};
use crate::file::encoding::Encoding;
use crate::file::room::UNASKED_BYTES;
use crate::file::{FOLDER_READ_BYTES, GLANCE_BYTES, InputFile, damaged};

pub(super) enum Stream<'a> {
    Plain(Stored<'a>),
    Compressed { decoder: Box<dyn Read + 'a>, url: &'a str, encoding: Encoding },
    Ended,
}

impl<'a> Stream<'a> {
    /// Runs from the start of `wanted` to the end of the file, but reads ahead only within `wanted`.
    pub(super) fn plain(file: &'a InputFile, wanted: Range<u64>) -> Stream<'a> {
        Stream::Plain(Stored { file, wanted })
    }

    /// `first_bytes` is a prefix of a compressed file, and empty for a plain one.
    pub(super) fn whole(file: &'a InputFile, encoding: Encoding, first_bytes: Vec<u8>) -> Result<Stream<'a>> {
        let stored = Stored { file, wanted: first_bytes.len() as u64..file.object.bytes };
        let buffered = |stored| Buffered { stored, buffer: first_bytes, consumed: 0 };
        let decoder: Box<dyn Read> = match encoding {
            Encoding::Gzip => Box::new(GzipMembers::new(buffered(stored))),
            Encoding::Zstd => {
                let frames =
                    ZstdFrames { file, context: zstd_context(), decoded_bytes: 0, admitted_bytes: 0 };
                Box::new(zstd::stream::zio::Reader::new(buffered(stored), frames))
            }
            Encoding::Plain | Encoding::Parquet => return Ok(Stream::Plain(stored)),
        };
        Ok(Stream::Compressed { decoder, url: &file.url, encoding })
    }

    /// Appends the next bytes and returns how many: none only at the true end of an intact file.
    pub(super) fn append_to(&mut self, buffer: &mut Vec<u8>) -> Result<u64> {
        match self {
            Stream::Plain(stored) => stored.append_to(buffer),
            Stream::Ended => Ok(0),
            Stream::Compressed { decoder, url, encoding } => {
                match decoder.take(FOLDER_READ_BYTES).read_to_end(buffer) {
                    Ok(bytes) => Ok(bytes as u64),
                    Err(error) => {
                        Err(error.downcast().unwrap_or_else(|error| damaged(url, *encoding, error)))
                    }
                }
            }
        }
    }

    /// The newlines among the next `bytes`.
    pub(super) fn count_newlines(mut self, mut bytes: u64) -> Result<u64> {
        let (mut buffer, mut newlines) = (Vec::new(), 0);
        while bytes > 0 && self.append_to(&mut buffer)? > 0 {
            let counted = bytes.min(buffer.len() as u64);
            newlines += memchr::memchr_iter(b'\n', &buffer[..counted as usize]).count() as u64;
            bytes -= counted;
            buffer.clear();
        }
        Ok(newlines)
    }
}

/// Decodes zstd, and asks for the memory of each window that is larger than the earlier ones.
struct ZstdFrames<'a> {
    file: &'a InputFile,
    context: DCtx<'static>,
    decoded_bytes: u64,
    admitted_bytes: u64,
}

impl Operation for ZstdFrames<'_> {
    fn run<C: WriteBuf + ?Sized>(
        &mut self,
        input: &mut InBuffer<'_>,
        output: &mut OutBuffer<'_, C>,
    ) -> io::Result<usize> {
        let window_bytes = self.context.sizeof() as u64;
        if self.decoded_bytes > UNASKED_BYTES && window_bytes.min(self.decoded_bytes) > self.admitted_bytes {
            let admit = |bytes| self.file.room.admit(&self.file.url, "a zstd window", bytes).map(|()| bytes);
            // A window takes memory only as it fills, so a short file needs little whatever it declares.
            let admit_part = |refusal| admit(window_bytes.min(2 * self.decoded_bytes)).map_err(|_| refusal);
            self.admitted_bytes = admit(window_bytes).or_else(admit_part).map_err(io::Error::other)?;
        }
        let start = output.pos();
        let hint = self.context.decompress_stream(output, input);
        self.decoded_bytes += (output.pos() - start) as u64;
        hint.map_err(|code| io::Error::other(get_error_name(code)))
    }

    fn finish<C: WriteBuf + ?Sized>(
        &mut self,
        _: &mut OutBuffer<'_, C>,
        finished_frame: bool,
    ) -> io::Result<usize> {
        finished_frame
            .then_some(0)
            .ok_or_else(|| io::Error::new(io::ErrorKind::UnexpectedEof, "incomplete frame"))
    }
}

pub(super) struct Stored<'a> {
    file: &'a InputFile,
    /// Starts at the next byte to read.
    wanted: Range<u64>,
}

impl Stored<'_> {
    fn append_to(&mut self, buffer: &mut Vec<u8>) -> Result<u64> {
        // The glance beyond what is wanted finishes a split's last line without another request.
        let Range { start, end } = self.wanted;
        let (left, most) = (end.saturating_sub(start), self.file.read_bytes());
        let bytes = if left < most + GLANCE_BYTES { left + GLANCE_BYTES } else { most };
        let bytes = self.file.read(start..start + bytes, buffer)?;
        self.wanted.start += bytes;
        Ok(bytes)
    }
}

/// Stored bytes as the decoders take them. Our own errors travel through a decoder inside `io::Error`.
struct Buffered<'a> {
    stored: Stored<'a>,
    buffer: Vec<u8>,
    consumed: usize,
}

impl BufRead for Buffered<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.consumed == self.buffer.len() {
            self.buffer.clear();
            self.consumed = 0;
            self.stored.append_to(&mut self.buffer).map_err(io::Error::other)?;
        }
        Ok(&self.buffer[self.consumed..])
    }

    fn consume(&mut self, bytes: usize) {
        self.consumed += bytes;
    }
}

impl Read for Buffered<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(into)?;
        self.consume(bytes);
        Ok(bytes)
    }
}
