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

pub use self::column::{Column, ColumnKind, Head, IdKind};
use lockstep_protocol::{OutputFormat, TextColumn};

use self::delimited::DelimitedWriter;
pub use self::delimited::as_list_item;
pub use self::read_back::{Part, Values, read_part, read_part_with_strings};
use self::row_groups::{IdColumns, ParquetWriter};

/// Writes one part of a job's output: the column `id` and those of the program, in bounded memory.
pub struct PartWriter<W: Write + Send> {
    heads: Vec<Head>,
    writer: Writer<W>,
}

enum Writer<W: Write + Send> {
    Delimited(DelimitedWriter<W>),
    Parquet(Box<ParquetWriter<W>>),
}

impl<W: Write + Send> PartWriter<W> {
    pub fn new(format: OutputFormat, ids: ColumnKind, heads: &[Head], sink: W) -> io::Result<Self> {
        let heads = [&[Head::new("id", ids)], heads].concat();
        PartWriter::of(format, heads, IdColumns { count: 1, has_runs: false }, sink)
    }

    fn of(format: OutputFormat, heads: Vec<Head>, ids: IdColumns, sink: W) -> io::Result<Self> {
        let writer = match format {
            OutputFormat::Tsv => Writer::Delimited(DelimitedWriter::new(b'\t', sink)),
            OutputFormat::Csv => Writer::Delimited(DelimitedWriter::new(b',', sink)),
            OutputFormat::Parquet => {
                Writer::Parquet(ParquetWriter::new(&heads, ids, sink).map_err(into_io)?.into())
            }
        };
        Ok(PartWriter { heads, writer })
    }

    /// Returns what the file will not say of its columns. That is nothing for Parquet.
    pub fn text_columns(&self) -> Vec<TextColumn> {
        let heads = self.heads.iter().filter(|_| matches!(self.writer, Writer::Delimited(_)));
        heads.map(|head| TextColumn(head.name.to_owned(), head.holds())).collect()
    }

    /// Ids should ascend: the file is then smaller. Panics unless each id has an entry, or a whole list, under each head.
    pub fn write(&mut self, ids: Column<'_>, columns: &[Column<'_>]) -> io::Result<()> {
        let (columns, (_, rows)) = ([&[ids], columns].concat(), ids.shape());
        let shapes = self.heads.iter().map(|head| (head.kind, rows * head.entries()));
        assert!(columns.iter().map(|it| it.shape()).eq(shapes), "the columns do not fit their heads");
        match &mut self.writer {
            Writer::Delimited(writer) => writer.write(&self.heads, &columns, rows),
            Writer::Parquet(writer) => writer.write(&columns, rows).map_err(into_io),
        }
    }

    /// Completes the file, which is valid even without rows.
    pub fn finish(self) -> io::Result<W> {
        match self.writer {
            Writer::Delimited(writer) => writer.finish(),
            Writer::Parquet(writer) => writer.finish().map_err(into_io),
        }
    }
}

/// Writes edges as text without a header, or as Parquet with the columns `src`, `dst` and perhaps `weight`.
pub struct EdgeWriter<W: Write + Send>(PartWriter<W>);

impl<W: Write + Send> EdgeWriter<W> {
    pub fn new(format: OutputFormat, weighted: bool, sink: W) -> io::Result<Self> {
        EdgeWriter::for_order(false, format, weighted, sink)
    }

    /// In fetch order the sources go into a dictionary, as other writers of Parquet have them. As deltas they take ten times the room.
    fn for_order(is_in_fetch_order: bool, format: OutputFormat, weighted: bool, sink: W) -> io::Result<Self> {
        let mut heads = ["src", "dst"].map(|name| Head::new(name, ColumnKind::U64)).to_vec();
        heads.extend(weighted.then_some(Head::new("weight", ColumnKind::F64)));
        PartWriter::of(format, heads, IdColumns { count: 2, has_runs: is_in_fetch_order }, sink)
            .map(EdgeWriter)
    }

    /// `weights` is unused if the file has none. Panics unless the columns are equally long.
    pub fn write(&mut self, sources: &[u64], targets: &[u64], weights: &[f64]) -> io::Result<()> {
        let columns = [Column::U64(targets), Column::F64(weights)];
        self.0.write(Column::U64(sources), &columns[..self.0.heads.len() - 1])
    }

    pub fn finish(self) -> io::Result<W> {
        self.0.finish()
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
