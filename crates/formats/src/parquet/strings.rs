//! One column of string ids in one row group, in any of Parquet's encodings.

use std::sync::Arc;

use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{ByteArray, ByteArrayType};
use parquet::errors::ParquetError;
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::reader::ChunkReader;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescriptor;

use super::column::{Fault, expect_rows, null_id, read_rows};
use super::{CheckedPages, guarded};
use crate::reader::batch::NumberOf;

/// Some writers do not mark their strings as such, so bare bytes count too.
pub(super) fn holds_strings(column: &ColumnDescriptor) -> bool {
    (column.physical_type(), column.max_rep_level(), column.path().parts().len()) == (Type::BYTE_ARRAY, 0, 1)
        && matches!(column.converted_type(), ConvertedType::NONE | ConvertedType::UTF8 | ConvertedType::ENUM)
        && matches!(column.logical_type_ref(), None | Some(LogicalType::String | LogicalType::Enum))
}

pub(super) struct StringColumn<'a> {
    reader: ColumnReaderImpl<ByteArrayType>,
    number_of: NumberOf<'a>,
    levels: Vec<i16>,
    strings: Vec<ByteArray>,
    numbers: Vec<u64>,
}

impl<'a> StringColumn<'a> {
    pub(super) fn open(
        file: Arc<impl ChunkReader + 'static>,
        group: &RowGroupMetaData,
        index: usize,
        number_of: NumberOf<'a>,
        skipped_rows: usize,
    ) -> Result<Self, ParquetError> {
        let chunk = group.column(index);
        let pages = SerializedPageReader::new(file, chunk, group.num_rows().try_into()?, None)?;
        let mut reader =
            ColumnReaderImpl::new(chunk.column_descr_ptr(), CheckedPages::new(Box::new(pages), group, index));
        expect_rows(reader.skip_records(skipped_rows)?, skipped_rows)?;
        Ok(StringColumn { reader, number_of, levels: Vec::new(), strings: Vec::new(), numbers: Vec::new() })
    }

    pub(super) fn next_ids(&mut self, rows: usize) -> Result<&[u64], Fault> {
        guarded(|| read_rows(&mut self.reader, rows, &mut self.levels, &mut self.strings))
            .map_err(Fault::Damaged)?;
        if self.strings.len() < rows {
            return Err(null_id(&self.levels));
        }
        self.numbers.clear();
        for (index, string) in self.strings.iter().enumerate() {
            let not_text =
                |_| Fault::Value { index, problem: "the id is not UTF-8; re-encode it".to_owned() };
            self.numbers.push((self.number_of)(str::from_utf8(string.data()).map_err(not_text)?));
        }
        Ok(&self.numbers)
    }
}
