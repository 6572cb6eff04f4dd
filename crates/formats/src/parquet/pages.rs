//! Pages whose sizes and counts are checked before they are decoded.
//!
//! Invariant: a page is never unpacked beyond the size for which it was admitted. The library finds the pages and
//! verifies their checksums, but is told that they are not compressed, and so hands them over as they are stored.
//!
//! The library's decoders, which read outputs back, allocate by a page's counts. So one damaged byte could cost
//! gigabytes, or abort the process.

use std::io::{self, Read};
use std::sync::Arc;

use bytes::Bytes;
use lockstep_graph::bytes::take_bytes;
use parking_lot::Mutex;
use parquet::basic::{Compression, Encoding};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;

use super::codecs::decompress;
use super::encodings::Deltas;
use super::nesting::page_type_and_bytes;

/// A page's header begins with its type and its decompressed size, which take no more than this.
const HEADER_SIZES_BYTES: usize = 16;
const DICTIONARY_PAGE: i64 = 2;
/// A dictionary is held both as it was decompressed and as entries, which are up to twice as wide.
const DICTIONARY_COPIES: u64 = 3;

/// A file that pages are read from.
pub(crate) trait PageSource: ChunkReader + 'static {
    /// Fails if there is no room for a page that takes so many `bytes`.
    fn admit(&self, bytes: u64) -> Result<()>;
}

impl PageSource for Bytes {
    fn admit(&self, _: u64) -> Result<()> {
        Ok(())
    }
}

/// The start of the page header that the library has read last. It does not tell what that says.
#[derive(Clone, Default)]
struct LastHeader(Arc<Mutex<Vec<u8>>>);

impl LastHeader {
    /// Returns whether the page is a dictionary, and its decompressed size.
    fn declared(&self) -> Result<(bool, u32)> {
        page_type_and_bytes(&self.0.lock())
            .map(|(kind, bytes)| (kind == DICTIONARY_PAGE, bytes))
            .ok_or_else(|| ParquetError::General("a page does not begin with its type and size".to_owned()))
    }
}

/// A file whose pages are admitted before they are read. The library takes headers from `get_read`, and the rest of
/// each page from `get_bytes`.
struct Admitting<S> {
    file: S,
    header: LastHeader,
}

impl<S: PageSource> Length for Admitting<S> {
    fn len(&self) -> u64 {
        self.file.len()
    }
}

impl<S: PageSource> ChunkReader for Admitting<S> {
    type T = HeaderReader<S::T>;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        Ok(HeaderReader { file: self.file.get_read(start)?, header: self.header.clone(), noted_bytes: 0 })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        let (is_dictionary, bytes) = self.header.declared()?;
        self.file
            .admit(length as u64 + u64::from(bytes) * if is_dictionary { DICTIONARY_COPIES } else { 1 })?;
        self.file.get_bytes(start, length)
    }
}

/// It replaces the last header only once it is read from, since the library makes some that it never uses.
struct HeaderReader<R> {
    file: R,
    header: LastHeader,
    noted_bytes: usize,
}

impl<R: Read> Read for HeaderReader<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.file.read(into)?;
        let mut header = self.header.0.lock();
        header.truncate(self.noted_bytes);
        header.extend(into[..bytes].iter().take(HEADER_SIZES_BYTES - self.noted_bytes));
        self.noted_bytes = header.len();
        Ok(bytes)
    }
}

/// Of one flat column in one row group.
pub(crate) struct CheckedPages {
    pages: Box<dyn PageReader>,
    header: LastHeader,
    codec: Compression,
    rows: u64,
    allows_nulls: bool,
}

impl CheckedPages {
    pub(crate) fn new(file: impl PageSource, group: &RowGroupMetaData, column: usize) -> Result<Box<Self>> {
        let (chunk, rows, header) =
            (group.column(column), group.num_rows().try_into()?, LastHeader::default());
        if chunk.compression() == Compression::LZO {
            return Err(ParquetError::NYI("pages that are compressed with LZO".to_owned()));
        }
        let as_stored = chunk.clone().into_builder().set_compression(Compression::UNCOMPRESSED).build()?;
        let file = Arc::new(Admitting { file, header: header.clone() });
        Ok(Box::new(CheckedPages {
            pages: Box::new(SerializedPageReader::new(file, &as_stored, rows, None)?),
            header,
            codec: chunk.compression(),
            rows: rows as u64,
            allows_nulls: chunk.column_descr().max_def_level() > 0,
        }))
    }

    fn check(&self, mut page: Page) -> Result<Page> {
        let damaged = |why: &str| ParquetError::General(why.to_owned());
        let (is_dictionary, bytes) = self.header.declared()?;
        self.unpack(&mut page, bytes as usize)
            .filter(|()| page.is_dictionary_page() == is_dictionary)
            .ok_or_else(|| damaged("a page does not unpack to what its header says"))?;
        self.fits(&page).ok_or_else(|| damaged("a page counts more values than it can hold"))?;
        Ok(page)
    }

    fn unpack(&self, page: &mut Page, bytes: usize) -> Option<()> {
        // The levels of a page of version 2 are never compressed.
        let (stored, level_bytes) = match page {
            _ if self.codec == Compression::UNCOMPRESSED => return Some(()),
            Page::DataPageV2 { is_compressed: false, .. } => return Some(()),
            Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len, .. } => {
                (buf, def_levels_byte_len.checked_add(*rep_levels_byte_len)? as usize)
            }
            Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
        };
        let mut unpacked = vec![0; bytes];
        let (levels, values) = unpacked.split_at_mut_checked(level_bytes)?;
        levels.copy_from_slice(stored.get(..level_bytes)?);
        if !values.is_empty() {
            decompress(self.codec, &stored[level_bytes..], values)?;
        }
        *stored = unpacked.into();
        Some(())
    }

    fn fits(&self, page: &Page) -> Option<()> {
        let (mut input, values) = (&page.buffer()[..], u64::from(page.num_values()));
        let lists_of_lengths = match page.encoding() {
            _ if page.is_dictionary_page() => return (values <= input.len() as u64).then_some(()),
            Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
            Encoding::DELTA_BYTE_ARRAY => 2,
            _ => return Some(()),
        };
        let level_bytes = match page {
            Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len, .. } => {
                def_levels_byte_len.checked_add(*rep_levels_byte_len)?
            }
            _ if !self.allows_nulls => 0,
            Page::DataPage { def_level_encoding: Encoding::RLE, .. } => {
                u32::from_le_bytes(take_bytes(&mut input, 4)?.try_into().ok()?)
            }
            _ => page.num_values().div_ceil(8),
        };
        let mut input = page.buffer().slice_ref(input.get(level_bytes as usize..)?);
        for _ in 0..lists_of_lengths {
            input = Deltas::new(input).filter(|it| it.left() as u64 <= values.min(self.rows))?.rest()?;
        }
        Some(())
    }
}

impl PageReader for CheckedPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.pages.get_next_page()?.map(|page| self.check(page)).transpose()
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.pages.at_record_boundary()
    }
}

impl Iterator for CheckedPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
