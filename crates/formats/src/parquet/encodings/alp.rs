//! The encoding `ALP` of floats, which is left to the Parquet library.
//!
//! The library offers its decoders only through a column's reader. So a page's values are given to it as the only page
//! of a column without nulls.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::DataType;
use parquet::errors::Result;
use parquet::schema::types::{ColumnDescriptor, ColumnPath, Type};

use crate::parquet::guarded;

pub(crate) struct Alp<T: DataType> {
    reader: ColumnReaderImpl<T>,
    floats: Vec<T::T>,
}

impl<T: DataType> Alp<T> {
    /// `input` holds at most `rows` values.
    pub(crate) fn new(input: Bytes, rows: usize) -> Option<Box<Alp<T>>> {
        let float = Type::primitive_type_builder("", T::get_physical_type()).build().ok()?;
        let column = ColumnDescriptor::new(Arc::new(float), 0, 0, ColumnPath::new(Vec::new()));
        let page = OnlyPage(Some(Page::DataPage {
            buf: input,
            num_values: rows.try_into().ok()?,
            encoding: Encoding::ALP,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        }));
        let reader = ColumnReaderImpl::new(Arc::new(column), Box::new(page));
        Some(Box::new(Alp { reader, floats: Vec::new() }))
    }

    pub(crate) fn read(&mut self, into: &mut [u64], bits_of: impl Fn(&T::T) -> u64) -> Option<()> {
        self.floats.clear();
        guarded(|| self.reader.read_records(into.len(), None, None, &mut self.floats)).ok()?;
        into.iter_mut().zip(&self.floats).for_each(|(word, float)| *word = bits_of(float));
        (self.floats.len() == into.len()).then_some(())
    }
}

struct OnlyPage(Option<Page>);

impl PageReader for OnlyPage {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        Ok(self.0.take())
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        let levels = self.0.as_ref().map(|page| page.num_values() as usize);
        Ok(levels.map(|_| PageMetadata { num_rows: levels, num_levels: levels, is_dict: false }))
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }
}

impl Iterator for OnlyPage {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}
