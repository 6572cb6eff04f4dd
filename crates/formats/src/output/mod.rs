//! Files that we write: the parts of a job's output, and lists of edges.
//!
//! The bytes depend only on the rows, not on how they were divided among calls.

mod column;
mod delimited;
pub(crate) mod export;
pub(crate) mod export_error;
mod file_sizes;
mod isolated;
pub(crate) mod marker;
mod nested;
mod read_back;
mod row_groups;
mod shuffled;

use std::io::{self, Write};

pub use self::column::{Column, ColumnKind, IdKind};
use lockstep_protocol::OutputFormat;

use self::delimited::DelimitedWriter;
pub use self::delimited::as_list_item;
pub use self::read_back::{Part, Values, read_part, read_part_with_strings};
use self::row_groups::{ParquetField, ParquetWriter};

/// One of a part's columns after `id`.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub name: &'static str,
    pub kind: ColumnKind,
    /// If there is one, each row has a list of so many entries. It is at least 1.
    pub list_length: Option<usize>,
}

impl Head {
    pub fn new(name: &'static str, kind: ColumnKind) -> Head {
        Head { name, kind, list_length: None }
    }
}

/// Writes one part of a job's output: the column `id` and those of the program, in bounded memory.
pub struct PartWriter<W: Write + Send>(TableWriter<W>);

impl<W: Write + Send> PartWriter<W> {
    pub fn new(format: OutputFormat, ids: ColumnKind, heads: &[Head], sink: W) -> io::Result<Self> {
        let mut fields = vec![ParquetField { as_deltas: true, ..ParquetField::new("id", ids) }];
        fields.extend(heads.iter().map(|head| ParquetField {
            list_length: head.list_length,
            ..ParquetField::new(head.name, head.kind)
        }));
        TableWriter::new(format, &fields, sink).map(PartWriter)
    }

    /// Ids should ascend: the file is then smaller. Panics unless each id has an entry, or a whole list, under each head.
    pub fn write(&mut self, ids: Column<'_>, columns: &[Column<'_>]) -> io::Result<()> {
        self.0.write(&[&[ids], columns].concat())
    }

    /// Completes the file, which is valid even without rows.
    pub fn finish(self) -> io::Result<W> {
        self.0.finish()
    }
}

/// Writes edges as text without a header, or as Parquet with the columns `src`, `dst` and perhaps `weight`.
pub struct EdgeWriter<W: Write + Send>(TableWriter<W>);

impl<W: Write + Send> EdgeWriter<W> {
    pub fn new(format: OutputFormat, weighted: bool, sink: W) -> io::Result<Self> {
        EdgeWriter::for_order(false, format, weighted, sink)
    }

    /// In fetch order the sources go into a dictionary, as other writers of Parquet have them. As deltas they take ten times the room.
    fn for_order(is_in_fetch_order: bool, format: OutputFormat, weighted: bool, sink: W) -> io::Result<Self> {
        let mut fields = ["src", "dst"]
            .map(|name| ParquetField { as_deltas: true, ..ParquetField::new(name, ColumnKind::U64) })
            .to_vec();
        fields[0].as_dictionary = is_in_fetch_order;
        fields.extend(weighted.then_some(ParquetField::new("weight", ColumnKind::F64)));
        TableWriter::new(format, &fields, sink).map(EdgeWriter)
    }

    /// `weights` is unused if the file has none. Panics unless the columns are equally long.
    pub fn write(&mut self, sources: &[u64], targets: &[u64], weights: &[f64]) -> io::Result<()> {
        let columns = [Column::U64(sources), Column::U64(targets), Column::F64(weights)];
        self.0.write(&columns[..self.0.fields.len()])
    }

    pub fn finish(self) -> io::Result<W> {
        self.0.finish()
    }
}

struct TableWriter<W: Write + Send> {
    fields: Vec<ParquetField>,
    writer: Writer<W>,
}

enum Writer<W: Write + Send> {
    Delimited(DelimitedWriter<W>),
    Parquet(Box<ParquetWriter<W>>),
}

impl<W: Write + Send> TableWriter<W> {
    fn new(format: OutputFormat, fields: &[ParquetField], sink: W) -> io::Result<Self> {
        let writer = match format {
            OutputFormat::Tsv => Writer::Delimited(DelimitedWriter::new(b'\t', sink)),
            OutputFormat::Csv => Writer::Delimited(DelimitedWriter::new(b',', sink)),
            OutputFormat::Parquet => {
                Writer::Parquet(Box::new(ParquetWriter::new(fields, sink).map_err(into_io)?))
            }
        };
        Ok(TableWriter { fields: fields.to_vec(), writer })
    }

    fn write(&mut self, columns: &[Column<'_>]) -> io::Result<()> {
        assert_eq!(columns.len(), self.fields.len(), "too few or too many columns");
        let (_, rows) = columns[0].shape();
        for (column, field) in columns.iter().zip(&self.fields) {
            assert_eq!(
                column.shape(),
                (field.kind, rows * field.entries()),
                "a column of the wrong kind or length"
            );
        }
        match &mut self.writer {
            Writer::Delimited(writer) => writer.write(&self.fields, columns, rows),
            Writer::Parquet(writer) => writer.write(columns, rows).map_err(into_io),
        }
    }

    fn finish(self) -> io::Result<W> {
        match self.writer {
            Writer::Delimited(writer) => writer.finish(),
            Writer::Parquet(writer) => writer.finish().map_err(into_io),
        }
    }
}

/// Gives the caller its sink's own error back, so that it can tell an outage from a refusal.
fn into_io(error: parquet::errors::ParquetError) -> io::Error {
    match error {
        parquet::errors::ParquetError::External(cause) => {
            cause.downcast().map_or_else(io::Error::other, |cause| *cause)
        }
        error => io::Error::other(error),
    }
}
