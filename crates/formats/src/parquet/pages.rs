//! Pages whose counts are checked before they are decoded.
//!
//! The library's decoders, which read outputs back, allocate by those counts. So one damaged byte could cost
//! gigabytes, or abort the process.

use lockstep_graph::bytes::take_bytes;
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::RowGroupMetaData;

use super::encodings::Deltas;
use super::nesting::page_type_and_bytes;

/// A page's header begins with its type and its decompressed size, which take no more than this.
pub(super) const HEADER_SIZES_BYTES: u64 = 16;
const DICTIONARY_PAGE: i64 = 2;
/// A dictionary is held both as it was decompressed and as entries, which are up to twice as wide.
const DICTIONARY_COPIES: u64 = 3;

/// The memory that a page with this `header` takes once it is decompressed. The library does not tell it beforehand.
pub(super) fn decoding_bytes(header: &[u8]) -> Option<u64> {
    let (kind, bytes) = page_type_and_bytes(header)?;
    // The library reads no more than 32 bits of it.
    let bytes = bytes.min(u32::MAX.into());
    Some(if kind == DICTIONARY_PAGE { DICTIONARY_COPIES * bytes } else { bytes })
}

/// Of one flat column in one row group.
pub(crate) struct CheckedPages {
    pages: Box<dyn PageReader>,
    rows: u64,
    allows_nulls: bool,
}

impl CheckedPages {
    pub(crate) fn new(pages: Box<dyn PageReader>, group: &RowGroupMetaData, column: usize) -> Box<Self> {
        let allows_nulls = group.column(column).column_descr().max_def_level() > 0;
        Box::new(CheckedPages { pages, rows: group.num_rows().try_into().unwrap_or(0), allows_nulls })
    }

    fn check(&self, page: Option<Page>) -> Result<Option<Page>> {
        match page.as_ref().is_none_or(|page| self.fits(page).is_some()) {
            true => Ok(page),
            false => Err(ParquetError::General("a page counts more values than it can hold".to_owned())),
        }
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
        self.pages.get_next_page().and_then(|page| self.check(page))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.skip_next_page()
    }

    fn supports_deferred_dictionary(&self) -> bool {
        self.pages.supports_deferred_dictionary()
    }

    fn take_deferred_dictionary(&mut self) -> Result<Option<Page>> {
        self.pages.take_deferred_dictionary().and_then(|page| self.check(page))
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
