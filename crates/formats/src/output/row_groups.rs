//! Rows as Parquet, of which one row group is held in memory. `journal/output-format.md` has the
//! measurements behind the encodings.

use std::io::Write;
use std::sync::Arc;

use parquet::basic::{Encoding, LogicalType, Repetition, Type as PhysicalType};
use parquet::data_type::{ByteArray, ByteArrayType, DoubleType, Int32Type, Int64Type};
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type;

use super::column::{Column, ColumnKind, IdKind};
use super::nested::{self, Leaf};
use crate::Integer;

const GROUP_ROWS: usize = 128 << 10;
/// A group of long texts ends early, at the first row that takes it past this size. Each thread holds a group, and must
/// encode it within [`lockstep_protocol::Footprint::THREAD_BYTES`].
const GROUP_TEXT_BYTES: usize = 4 << 20;
/// A group has fewer rows if their lists would have more entries than this, for the same reason.
const GROUP_LIST_ENTRIES: usize = 256 << 10;

#[derive(Clone, Copy)]
pub(super) struct ParquetField {
    pub(super) name: &'static str,
    pub(super) kind: ColumnKind,
    /// For ids, of which neighbours tend to be near.
    pub(super) as_deltas: bool,
    /// For ids that come in runs, but in no order.
    pub(super) as_dictionary: bool,
    pub(super) list_length: Option<usize>,
}

impl ParquetField {
    pub(super) fn new(name: &'static str, kind: ColumnKind) -> ParquetField {
        ParquetField { name, kind, as_deltas: false, as_dictionary: false, list_length: None }
    }

    /// Returns how many entries each row has in this column.
    pub(super) fn entries(&self) -> usize {
        self.list_length.unwrap_or(1)
    }

    fn parquet_type(&self) -> Result<Arc<Type>> {
        let (physical, logical) = match self.kind {
            ColumnKind::F64 => (PhysicalType::DOUBLE, None),
            ColumnKind::U64 => IdKind::Integer(Integer::U64).parquet_types(),
            ColumnKind::I64 => IdKind::Integer(Integer::I64).parquet_types(),
            ColumnKind::Ids(integer) => IdKind::Integer(integer).parquet_types(),
            ColumnKind::Text => IdKind::Text.parquet_types(),
            ColumnKind::Bytes => IdKind::Bytes.parquet_types(),
            ColumnKind::Nested(of, ids) => return nested::schema(self.name, of, ids, Repetition::REQUIRED),
        };
        let leaf = |name| {
            let builder = Type::primitive_type_builder(name, physical).with_logical_type(logical.clone());
            builder.with_repetition(Repetition::REQUIRED).build().map(Arc::new)
        };
        if self.list_length.is_none() {
            return leaf(self.name);
        }
        // The format prescribes these three levels and their names.
        let items = Type::group_type_builder("list").with_repetition(Repetition::REPEATED);
        let items = Arc::new(items.with_fields(vec![leaf("element")?]).build()?);
        let list = Type::group_type_builder(self.name).with_logical_type(Some(LogicalType::List));
        list.with_repetition(Repetition::REQUIRED).with_fields(vec![items]).build().map(Arc::new)
    }
}

/// One column of the unfinished group. Only the vector for its kind is used.
#[derive(Default)]
struct Pending {
    integers: Vec<i64>,
    floats: Vec<f64>,
    texts: Vec<ByteArray>,
    leaves: Vec<Leaf>,
}

pub(super) struct ParquetWriter<W: Write + Send> {
    file: SerializedFileWriter<W>,
    pending: Vec<(ParquetField, Pending)>,
    group_rows: usize,
    pending_rows: usize,
    pending_text_bytes: usize,
}

impl<W: Write + Send> ParquetWriter<W> {
    pub(super) fn new(fields: &[ParquetField], sink: W) -> Result<Self> {
        let types = fields.iter().map(ParquetField::parquet_type).collect::<Result<_>>()?;
        let schema = Type::group_type_builder("schema").with_fields(types).build()?;
        let mut properties = WriterProperties::builder()
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::None);
        for field in fields.iter().filter(|field| field.as_deltas) {
            let is_text = matches!(field.kind, ColumnKind::Text | ColumnKind::Bytes);
            let encoding = if is_text { Encoding::DELTA_BYTE_ARRAY } else { Encoding::DELTA_BINARY_PACKED };
            properties = properties
                .set_column_encoding(field.name.into(), encoding)
                .set_column_statistics_enabled(field.name.into(), EnabledStatistics::Chunk);
        }
        for field in fields.iter().filter(|field| field.as_dictionary) {
            properties = properties.set_column_dictionary_enabled(field.name.into(), true);
        }
        let list_entries: usize = fields.iter().filter_map(|field| field.list_length).sum();
        Ok(ParquetWriter {
            file: SerializedFileWriter::new(sink, Arc::new(schema), Arc::new(properties.build()))?,
            pending: fields.iter().map(|&field| (field, Pending::default())).collect(),
            group_rows: (GROUP_LIST_ENTRIES / list_entries.max(1)).clamp(1, GROUP_ROWS),
            pending_rows: 0,
            pending_text_bytes: 0,
        })
    }

    pub(super) fn write(&mut self, columns: &[Column<'_>], rows: usize) -> Result<()> {
        let has_text = columns
            .iter()
            .any(|column| matches!(column, Column::Text(_) | Column::Bytes(_) | Column::Nested(..)));
        let mut start = 0;
        while start < rows {
            let count = if has_text { 1 } else { (rows - start).min(self.group_rows - self.pending_rows) };
            for (column, (field, pending)) in columns.iter().zip(&mut self.pending) {
                match column.slice(start * field.entries()..(start + count) * field.entries()) {
                    Column::F64(values) => pending.floats.extend_from_slice(values),
                    Column::U64(values) | Column::Ids(_, values) => {
                        pending.integers.extend_from_slice(bytemuck::cast_slice(values))
                    }
                    Column::I64(values) => pending.integers.extend_from_slice(values),
                    Column::Bytes(values) => {
                        for text in values {
                            pending.texts.push(nested::binary_id(text)?);
                            self.pending_text_bytes += text.len();
                        }
                    }
                    Column::Nested(of, ids, cells) => {
                        if pending.leaves.is_empty() {
                            pending.leaves.resize_with(of.leaves().len(), Leaf::default);
                        }
                        for cell in cells {
                            self.pending_text_bytes += nested::shred(cell, of, ids, &mut pending.leaves)?;
                        }
                    }
                    Column::Text(values) => {
                        pending.texts.extend(values.iter().map(|text| ByteArray::from(text.as_str())));
                        self.pending_text_bytes += values.iter().map(String::len).sum::<usize>();
                    }
                }
            }
            start += count;
            self.pending_rows += count;
            if self.pending_rows == self.group_rows || self.pending_text_bytes >= GROUP_TEXT_BYTES {
                self.write_group()?;
            }
        }
        Ok(())
    }

    pub(super) fn finish(mut self) -> Result<W> {
        if self.pending_rows > 0 {
            self.write_group()?;
        }
        self.file.into_inner()
    }

    fn write_group(&mut self) -> Result<()> {
        let mut group = self.file.next_row_group()?;
        for (field, Pending { integers, floats, texts, leaves }) in &mut self.pending {
            if let ColumnKind::Nested(..) = field.kind {
                for leaf in leaves.drain(..) {
                    let mut column = group.next_column()?.expect("the schema has a column for each leaf");
                    leaf.write(column.untyped())?;
                    column.close()?;
                }
                continue;
            }
            let mut column = group.next_column()?.expect("the schema has a column for each field");
            // Every item is defined, and all but the first of a list repeat its row.
            let levels = field.list_length.map(|length| {
                let entries = 0..self.pending_rows * length;
                (vec![1; entries.len()], Vec::from_iter(entries.map(|nth| i16::from(nth % length > 0))))
            });
            let (defined, repeated) = levels.as_ref().map(|levels| (&levels.0[..], &levels.1[..])).unzip();
            match field.kind {
                ColumnKind::F64 => column.typed::<DoubleType>().write_batch(floats, defined, repeated)?,
                ColumnKind::Ids(integer) if integer.bits() < 64 => {
                    let narrow = Vec::from_iter(integers.iter().map(|&id| id as i32));
                    column.typed::<Int32Type>().write_batch(&narrow, defined, repeated)?
                }
                ColumnKind::U64 | ColumnKind::I64 | ColumnKind::Ids(_) => {
                    column.typed::<Int64Type>().write_batch(integers, defined, repeated)?
                }
                ColumnKind::Text | ColumnKind::Bytes => {
                    column.typed::<ByteArrayType>().write_batch(texts, defined, repeated)?
                }
                ColumnKind::Nested(..) => unreachable!("its leaves were written above"),
            };
            column.close()?;
            integers.clear();
            floats.clear();
            texts.clear();
        }
        (self.pending_rows, self.pending_text_bytes) = (0, 0);
        group.close().map(drop)
    }
}
