//! Rows as Parquet, of which one row group is held in memory. `journal/output-format.md` has the
//! measurements behind the encodings.

use std::io::Write;
use std::sync::Arc;

use lockstep_program::CellType;
use parquet::basic::{Encoding, Repetition};
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type;

use super::column::{Column, ColumnKind, Head, IdKind};
use super::nested::{self, Leaf};

const GROUP_ROWS: usize = 128 << 10;
/// A group of long texts ends early, at the first row that takes it past this size. Each thread holds a group, and must
/// encode it within [`lockstep_protocol::Footprint::THREAD_BYTES`].
const GROUP_TEXT_BYTES: usize = 4 << 20;
/// A group has fewer rows if their lists would have more entries than this, for the same reason.
const GROUP_LIST_ENTRIES: usize = 256 << 10;

/// Ids are written as deltas, since neighbours tend to be near.
#[derive(Clone, Copy)]
pub(super) struct IdColumns {
    /// So many of the first columns hold ids.
    pub(super) count: usize,
    /// Whether those of the first come in runs but in no order, and so go into a dictionary instead.
    pub(super) has_runs: bool,
}

fn cell_type(head: &Head) -> (CellType, IdKind) {
    let (of, ids) = match head.kind {
        ColumnKind::F64 => (CellType::F64, IdKind::Text),
        ColumnKind::Plain(ids) => (CellType::Id, ids),
        ColumnKind::Nested(of, ids) => return (of.clone(), ids),
    };
    (if head.list_length.is_some() { CellType::List(Box::new(of)) } else { of }, ids)
}

pub(super) struct ParquetWriter<W: Write + Send> {
    file: SerializedFileWriter<W>,
    pending: Vec<(Head, Vec<Leaf>)>,
    group_rows: usize,
    pending_rows: usize,
    pending_text_bytes: usize,
}

impl<W: Write + Send> ParquetWriter<W> {
    pub(super) fn new(heads: &[Head], ids: IdColumns, sink: W) -> Result<Self> {
        let (mut types, mut pending) = (Vec::new(), Vec::new());
        for head in heads {
            let (of, ids) = cell_type(head);
            types.push(nested::schema(head.name, &of, ids, Repetition::REQUIRED)?);
            pending.push((*head, vec![Leaf::default(); of.leaves().len()]));
        }
        let schema = Type::group_type_builder("schema").with_fields(types).build()?;
        let mut properties = WriterProperties::builder()
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::None);
        for head in &heads[..ids.count] {
            let is_text = matches!(head.kind, ColumnKind::Plain(IdKind::Text | IdKind::Bytes));
            let encoding = if is_text { Encoding::DELTA_BYTE_ARRAY } else { Encoding::DELTA_BINARY_PACKED };
            properties = properties
                .set_column_encoding(head.name.into(), encoding)
                .set_column_statistics_enabled(head.name.into(), EnabledStatistics::Chunk);
        }
        let properties = properties.set_column_dictionary_enabled(heads[0].name.into(), ids.has_runs);
        let list_entries: usize = heads.iter().filter_map(|head| head.list_length).sum();
        Ok(ParquetWriter {
            file: SerializedFileWriter::new(sink, Arc::new(schema), Arc::new(properties.build()))?,
            pending,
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
            for (column, (head, leaves)) in columns.iter().zip(&mut self.pending) {
                let entries = start * head.entries()..(start + count) * head.entries();
                match *column {
                    Column::F64(values) => leaves[0].floats.extend_from_slice(&values[entries]),
                    Column::U64(values) | Column::Ids(_, values) => {
                        leaves[0].integers.extend_from_slice(bytemuck::cast_slice(&values[entries]))
                    }
                    Column::I64(values) => leaves[0].integers.extend_from_slice(&values[entries]),
                    Column::Text(values) | Column::Bytes(values) => {
                        for text in &values[entries] {
                            let is_binary = matches!(column, Column::Bytes(_));
                            leaves[0].texts.push(if is_binary {
                                nested::binary_id(text)?
                            } else {
                                text.as_str().into()
                            });
                            self.pending_text_bytes += text.len();
                        }
                    }
                    Column::Nested(of, ids, cells) => {
                        for cell in &cells[entries] {
                            self.pending_text_bytes += nested::shred(cell, of, ids, leaves)?;
                        }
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
        for (head, leaves) in &mut self.pending {
            if let Some(length) = head.list_length {
                leaves[0].mark_lists(self.pending_rows, length);
            }
            for leaf in leaves {
                let mut column = group.next_column()?.expect("the schema has a column for each leaf");
                leaf.write(column.untyped())?;
                column.close()?;
            }
        }
        (self.pending_rows, self.pending_text_bytes) = (0, 0);
        group.close().map(drop)
    }
}
