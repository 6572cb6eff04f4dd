//! One flat column of one row group, as a 64-bit word for each row.
//!
//! The Parquet library finds the pages and verifies their checksums. Their values are decoded
//! here, straight into the batch, because several of the library's decoders are slower than parsing text
//! (`journal/parquet-encodings.md`).

use bytes::{Buf, Bytes};
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageReader};
use parquet::errors::ParquetError;
use parquet::file::metadata::RowGroupMetaData;

use super::CheckedPages;
use super::cells::{CellKind, Decoder};
use super::encodings::{Runs, take};
use super::guard::{Fault, guarded};
use super::numbers::Number;
use super::window::Window;
use crate::reader::batch::BATCH_ROWS;

/// Says what becomes of a row that is null.
#[derive(Clone, Copy)]
pub(super) enum Nulls {
    /// With what the column holds.
    Refused(&'static str),
    Become(u64),
}

pub(super) struct ColumnReader<'a> {
    pages: Box<CheckedPages>,
    values: Decoder<'a>,
    allows_nulls: bool,
    left_in_page: usize,
    /// The page's definition levels, if the column allows nulls: 0 for a null, and 1 for a value.
    page_levels: Option<Runs>,
    /// This holds the levels of the latest rows, unless one run showed that none of them is null.
    levels: Vec<u64>,
    words: Vec<u64>,
}

impl<'a> ColumnReader<'a> {
    /// `kind` must suit the column at `index`.
    pub(super) fn open(
        file: Window,
        group: &RowGroupMetaData,
        index: usize,
        kind: CellKind<'a>,
    ) -> Result<Self, ParquetError> {
        let (chunk, rows) = (group.column(index), usize::try_from(group.num_rows())?);
        Ok(ColumnReader {
            pages: CheckedPages::new(file, group, index)?,
            values: Decoder::new(chunk.column_descr(), kind),
            allows_nulls: chunk.column_descr().max_def_level() > 0,
            left_in_page: 0,
            page_levels: None,
            levels: Vec::new(),
            words: vec![0; rows.min(BATCH_ROWS)],
        })
    }

    /// Passes over the column's first rows. Pages that hold no other rows are not decompressed.
    pub(super) fn skip(&mut self, mut rows: usize) -> Result<(), Fault> {
        while rows > 0 {
            if self.left_in_page > 0 {
                let count = rows.min(self.left_in_page).min(BATCH_ROWS);
                let present = self.next_levels(count).ok_or_else(Fault::undecodable)?;
                self.values.skip(&mut self.words[..present]).ok_or_else(Fault::undecodable)?;
                rows -= count;
                continue;
            }
            let next = guarded(|| self.pages.peek_next_page()).map_err(Fault::Damaged)?;
            match next.and_then(|page| page.num_levels).filter(|&page_rows| page_rows <= rows) {
                Some(page_rows) => {
                    guarded(|| self.pages.skip_next_page()).map_err(Fault::Damaged)?;
                    rows -= page_rows;
                }
                None => self.next_page()?,
            }
        }
        Ok(())
    }

    /// Returns the next `rows`, which must not be more than a batch has, and which kind of number they are.
    pub(super) fn next(&mut self, rows: usize, nulls: Nulls) -> Result<(&[u64], Option<Number>), Fault> {
        let mut done = 0;
        while done < rows {
            while self.left_in_page == 0 {
                self.next_page()?;
            }
            let count = (rows - done).min(self.left_in_page);
            self.read_within_page(done..done + count, nulls).map_err(|fault| fault.after(done))?;
            done += count;
        }
        Ok((&self.words[..rows], self.values.number()))
    }

    fn read_within_page(&mut self, rows: std::ops::Range<usize>, nulls: Nulls) -> Result<(), Fault> {
        let mut present = self.next_levels(rows.len()).ok_or_else(Fault::undecodable)?;
        let words = &mut self.words[rows];
        match nulls {
            _ if present == words.len() => self.values.read(words),
            Nulls::Refused(what) => Err(Fault::Value {
                index: self.levels.iter().take_while(|&&level| level == 1).count(),
                problem: format!("the {what} is null; filter such rows out"),
            }),
            Nulls::Become(null) => {
                self.values.read(&mut words[..present])?;
                for (row, &level) in self.levels.iter().enumerate().rev() {
                    present -= level as usize;
                    words[row] = if level == 1 { words[present] } else { null };
                }
                Ok(())
            }
        }
    }

    /// Moves on by `rows` of the page, and returns how many of them are not null.
    fn next_levels(&mut self, rows: usize) -> Option<usize> {
        self.left_in_page -= rows;
        let Some(page_levels) = &mut self.page_levels else { return Some(rows) };
        if page_levels.skip_if_all(1, rows)? {
            return Some(rows);
        }
        self.levels.resize(rows, 0);
        page_levels.read(&mut self.levels)?;
        let (bits, sum) = self.levels.iter().fold((0, 0), |(bits, sum), level| (bits | level, sum + level));
        (bits <= 1).then_some(sum as usize)
    }

    fn next_page(&mut self) -> Result<(), Fault> {
        let page = guarded(|| self.pages.get_next_page()).map_err(Fault::Damaged)?;
        let page = page.ok_or_else(|| Fault::Damaged("a column has too few rows".to_owned()))?;
        #[expect(deprecated)]
        if self.allows_nulls
            && matches!(page, Page::DataPage { def_level_encoding: Encoding::BIT_PACKED, .. })
        {
            let problem = "its nulls have the obsolete encoding BIT_PACKED, which Lockstep does not read; write the \
                           file again with a current library";
            return Err(Fault::Value { index: 0, problem: problem.to_owned() });
        }
        self.begin_page(page).ok_or_else(Fault::undecodable)
    }

    fn begin_page(&mut self, page: Page) -> Option<()> {
        let (mut input, encoding, rows) = (page.buffer().clone(), page.encoding(), page.num_values());
        let levels = match page {
            // A dictionary's entries are plain, under whichever of these names its writer declares them.
            Page::DictionaryPage {
                encoding: Encoding::PLAIN | Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY,
                ..
            } => {
                return self.values.set_dictionary(input, rows as usize);
            }
            // Such a page has no levels, although parquet-mr declares the deprecated `BIT_PACKED` for them.
            Page::DataPage { .. } if !self.allows_nulls => Bytes::new(),
            Page::DataPage { def_level_encoding: Encoding::RLE, .. } => {
                let bytes = input.try_get_u32_le().ok()?;
                take(&mut input, bytes as usize)?
            }
            Page::DataPageV2 { num_rows, rep_levels_byte_len, def_levels_byte_len, .. }
                if num_rows == rows =>
            {
                take(&mut input, rep_levels_byte_len as usize)?;
                take(&mut input, def_levels_byte_len as usize)?
            }
            _ => return None,
        };
        self.page_levels = self.allows_nulls.then(|| Runs::of_levels(levels));
        self.left_in_page = rows as usize;
        self.values.begin_page(input, encoding, rows as usize)
    }
}
