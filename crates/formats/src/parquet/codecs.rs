//! Decompresses a page into a buffer of the size that its header declares.
//!
//! The library would unpack gzip, Brotli and framed LZ4 to their end, whatever that size is.

use std::io::Read;

use flate2::bufread::MultiGzDecoder;
use lockstep_graph::bytes::take_bytes;
use parquet::basic::Compression;

const BROTLI_BUFFER_BYTES: usize = 32 << 10;
/// The first seven bits of an extension to Brotli whose window takes up to 1 GiB. Parquet does not have it.
const BROTLI_LARGE_WINDOW: u8 = 0x11;

/// Returns `None` unless `stored` holds exactly as many bytes as `into` has.
pub(super) fn decompress(codec: Compression, stored: &[u8], into: &mut [u8]) -> Option<()> {
    let bytes = match codec {
        Compression::SNAPPY => snap::raw::Decoder::new().decompress(stored, into).ok()?,
        Compression::ZSTD(_) => zstd::bulk::decompress_to_buffer(stored, into).ok()?,
        Compression::LZ4_RAW => lz4_flex::decompress_into(stored, into).ok()?,
        Compression::GZIP(_) => return fill(MultiGzDecoder::new(stored), into),
        Compression::BROTLI(_) if stored.first()? & 0x7f != BROTLI_LARGE_WINDOW => {
            return fill(brotli::Decompressor::new(stored, BROTLI_BUFFER_BYTES), into);
        }
        // Writers have used this name for three formats.
        Compression::LZ4 => {
            return hadoop_lz4(stored, into)
                .or_else(|| fill(lz4_flex::frame::FrameDecoder::new(stored), into))
                .or_else(|| decompress(Compression::LZ4_RAW, stored, into));
        }
        _ => return None,
    };
    (bytes == into.len()).then_some(())
}

fn fill(mut decoder: impl Read, into: &mut [u8]) -> Option<()> {
    decoder.read_exact(into).ok()?;
    (decoder.read(&mut [0]).ok()? == 0).then_some(())
}

/// Hadoop puts two sizes before each block: as it is unpacked, and as it is stored.
fn hadoop_lz4(mut stored: &[u8], mut into: &mut [u8]) -> Option<()> {
    while !stored.is_empty() {
        let mut size = || Some(u32::from_be_bytes(take_bytes(&mut stored, 4)?.try_into().ok()?) as usize);
        let (bytes, stored_bytes) = (size()?, size()?);
        decompress(
            Compression::LZ4_RAW,
            take_bytes(&mut stored, stored_bytes)?,
            into.split_off_mut(..bytes)?,
        )?;
    }
    into.is_empty().then_some(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn each_format_that_is_called_lz4_fills_a_buffer_of_its_size_and_no_other() {
        let text = b"some text, ".repeat(1000);
        let mut framed = lz4_flex::frame::FrameEncoder::new(Vec::new());
        framed.write_all(&text).unwrap();
        let hadoop = text.chunks(4000).flat_map(|chunk| {
            let block = lz4_flex::compress(chunk);
            [[chunk.len(), block.len()].map(|bytes| (bytes as u32).to_be_bytes()).concat(), block].concat()
        });
        for stored in [framed.finish().unwrap(), hadoop.collect(), lz4_flex::compress(&text)] {
            for bytes in text.len() - 1..=text.len() + 1 {
                let mut into = vec![0; bytes];
                let unpacked = decompress(Compression::LZ4, &stored, &mut into).map(|()| &into);
                assert_eq!(unpacked, (bytes == text.len()).then_some(&text));
            }
        }
    }

    #[test]
    fn a_stream_without_an_end_is_not_read_on() {
        assert_eq!(fill(std::io::repeat(7), &mut [0; 100]), None);
    }
}
