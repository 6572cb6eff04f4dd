//! Edges and vertices from Parquet, a page of each column at a time.
//!
//! The splits of a file take equal shares of its rows, wherever its row groups end. Only in a bucket,
//! where sharing a group means fetching it twice, does a group of the usual size go to one split whole.

mod byte_arrays;
mod cells;
mod codecs;
mod column;
mod decimals;
mod encodings;
mod group;
mod guard;
mod nesting;
mod numbers;
mod pages;
mod private_fields;
mod properties;
mod schema;
mod strings;
mod thrift;
mod units;
mod window;

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use lockstep_program::Property;
use parquet::basic::Type;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::schema::types::ColumnDescriptor;

use self::cells::CellKind;
use self::group::Group;
pub(crate) use self::guard::guarded;
pub(crate) use self::nesting::check_nesting;
pub(crate) use self::numbers::{Number, is_unsigned};
use self::numbers::{has_halves, integer_of};
pub(crate) use self::pages::CheckedPages;
use self::schema::{Chosen, Leaf, choose_columns, choose_fields, column_names, has_string_ids, leaf};
use self::window::Window;
use crate::file::{BUCKET_READ_BYTES, InputFile};
use crate::reader::batch::{NumberOf, Sink, TakeRow, TakeWords};
use crate::reader::columns::Request;
use crate::reader::precision::NarrowFloats;
use crate::{Error, Result, Split};

/// A split ends at a row group's end instead of its exact share if that is within this part of a share.
/// Two splits that share a group both decode its dictionary and the page at which they meet.
const SNAP_FRACTION: u64 = 16;
/// In a bucket, also if it is within this many rows: half of the largest group that Arrow writes unasked.
const BUCKET_SNAP_ROWS: u64 = 1 << 19;
/// Holds most footers, whose length is only known from their last bytes.
const TAIL_BYTES: u64 = 64 << 10;

pub(crate) struct Footer {
    metadata: ParquetMetaData,
    /// A prefix of the file: all of a small one.
    first_bytes: Bytes,
}

impl Footer {
    pub(crate) fn rows(&self) -> u64 {
        self.metadata.file_metadata().num_rows().try_into().unwrap_or(0)
    }

    pub(crate) fn read(file: &InputFile, first_bytes: Vec<u8>) -> Result<Footer> {
        file.hold_last_block()?;
        let first_bytes = Bytes::from(first_bytes);
        let window = Window::new(file.clone(), first_bytes.clone());
        let top = window.ending_at(file.object.bytes);
        let (metadata, is_joined) = window.guarded(|| {
            window.prefetch(file.object.bytes.saturating_sub(TAIL_BYTES)..file.object.bytes)?;
            check_nesting(&window)?;
            let (metadata, bytes) = parse_footer(&window)?;
            let start = file.object.bytes - bytes;
            let is_joined = is_joined(&top, &metadata, start)?;
            Ok((metadata, is_joined))
        })?;
        if is_joined {
            return Err(Error::BadInput(format!(
                "{} is several Parquet files that were joined; keep them in a folder instead",
                file.url
            )));
        }
        Ok(Footer { metadata, first_bytes })
    }

    pub(crate) fn lacks_first_bytes(&self) -> bool {
        self.first_bytes.is_empty()
    }

    pub(crate) fn is_by_pyarrow(&self) -> bool {
        self.metadata.file_metadata().created_by().is_some_and(|writer| writer.starts_with("parquet-cpp"))
    }

    pub(crate) fn column_names(&self) -> Vec<&str> {
        column_names(self.metadata.file_metadata().schema_descr())
    }

    pub(crate) fn has_string_ids(&self, url: &str, request: &Request) -> bool {
        has_string_ids(url, self.metadata.file_metadata(), request)
    }

    /// A writer that has no rows often knows no types for its columns, so such a file may have any columns.
    fn has_no_rows(&self) -> bool {
        self.metadata.file_metadata().num_rows() == 0
            && self.metadata.row_groups().iter().all(|group| group.num_rows() == 0)
    }

    /// The first row of each group, and then the number of rows.
    fn bounds(&self, window: &Window) -> Result<Vec<u64>> {
        let mut bounds = vec![0];
        let total = self.metadata.row_groups().iter().try_fold(0u64, |first, group| {
            first.checked_add(group.num_rows().try_into().ok()?).inspect(|&end| bounds.push(end))
        });
        let agree = total.is_some_and(|it| Ok(it) == self.metadata.file_metadata().num_rows().try_into());
        agree.then_some(bounds).ok_or_else(|| window.blame("its counts of rows disagree"))
    }

    /// Returns the groups that have any of the `wanted` rows. Their `bounds` are known.
    fn groups<'a>(&'a self, window: &'a Window, bounds: &[u64], wanted: &Range<u64>) -> Vec<Group<'a>> {
        let group = |(metadata, &[first_row, end]): (_, &[u64; 2])| {
            let wanted = wanted.start.max(first_row)..wanted.end.min(end);
            (!wanted.is_empty()).then_some(Group { window, metadata, first_row, wanted })
        };
        self.metadata.row_groups().iter().zip(bounds.array_windows()).filter_map(group).collect()
    }
}

/// Also returns how many bytes at the file's end it takes.
fn parse_footer(window: &Window) -> parquet::errors::Result<(ParquetMetaData, u64)> {
    let mut reader = ParquetMetaDataReader::new();
    let Err(error) = reader.try_parse(window) else {
        let bytes = reader.metadata_size().unwrap_or_default() as u64;
        return Ok((reader.finish()?, bytes));
    };
    let parse_the_rest = |footer: Bytes| {
        let metadata =
            ParquetMetaDataReader::decode_metadata(&private_fields::without_private_fields(&footer)?).ok()?;
        Some((metadata, footer.len() as u64 + nesting::TAIL_BYTES))
    };
    nesting::stored_footer(window)?.and_then(parse_the_rest).ok_or(error)
}

/// Whether another file lies before the one whose footer is at `footer_start`, and so would be left out or read in its place.
///
/// If the footer's offsets count from the start of its own file, that start is as many bytes in as the footer leaves
/// undescribed, less any that its writer put in a gap. If they count from the start of the whole, it is before the first page.
fn is_joined(
    window: &Window,
    metadata: &ParquetMetaData,
    footer_start: u64,
) -> parquet::errors::Result<bool> {
    const SEAM: &[u8] = b"PAR1PAR1";
    const MAGIC_BYTES: u64 = 4;
    const STEP_BYTES: u64 = 1 << 20;
    let columns = metadata.row_groups().iter().flat_map(RowGroupMetaData::columns);
    let parts = columns.flat_map(|column| {
        let others = [
            (column.column_index_offset(), column.column_index_length()),
            (column.offset_index_offset(), column.offset_index_length()),
            (column.bloom_filter_offset(), column.bloom_filter_length()),
        ];
        let others = others.into_iter().flat_map(|(start, bytes)| Some((start?, bytes.unwrap_or(0).into())));
        let dictionary = column.dictionary_page_offset().filter(|&start| start > 0);
        others.chain([(dictionary.unwrap_or(column.data_page_offset()), column.compressed_size())])
    });
    let (mut first, mut described) = (footer_start, MAGIC_BYTES);
    for (start, bytes) in parts.filter(|&(start, bytes)| start > 0 && bytes >= 0) {
        (first, described) = (first.min(start as u64), described.max(start as u64 + bytes as u64));
    }
    let mut end = first.max(footer_start.saturating_sub(described) + MAGIC_BYTES);
    while end >= SEAM.len() as u64 {
        let start = end.saturating_sub(STEP_BYTES);
        let bytes = window.ending_at(end).get_bytes(start, (end - start) as usize)?;
        if memchr::memmem::find(&bytes, SEAM).is_some() {
            return Ok(true);
        }
        end = start + SEAM.len() as u64 - 1;
    }
    Ok(false)
}

/// A Parquet file, and what is wanted from it.
pub(crate) struct Parquet<'a> {
    pub(crate) file: &'a InputFile,
    pub(crate) footer: &'a Footer,
    pub(crate) request: &'a Request,
    /// This must be there if the ids are strings.
    pub(crate) strings: Option<NumberOf<'a>>,
}

impl<'a> Parquet<'a> {
    fn refusal(&self, why: String) -> Error {
        Error::BadInput(format!("{}: {why}", self.file.url))
    }

    fn columns(&self) -> Result<Chosen<'a>> {
        let Parquet { file, footer, request, strings } = *self;
        choose_columns(&file.url, footer.metadata.file_metadata(), request, strings)
            .map_err(|why| self.refusal(why))
    }

    /// Returns whether nearly all bytes of the file are read, and in their order. The columns of a large row group are read
    /// side by side instead.
    pub(crate) fn is_read_through(&self) -> bool {
        let Ok(chosen) = self.columns() else { return false };
        let sizes = self.footer.metadata.row_groups().iter().map(|group| chosen.bytes_in(group));
        let add = |(all, most): (u64, u64), range: Range<u64>| {
            let bytes = range.end.saturating_sub(range.start);
            (all.saturating_add(bytes), most.max(bytes))
        };
        guarded(|| Ok(sizes.fold((0, 0), add)))
            .is_ok_and(|(all, most)| all >= self.file.object.bytes / 8 * 7 && most <= BUCKET_READ_BYTES)
    }

    /// Returns the columns of a table's ids and of any numbers, unless there are no rows.
    pub(crate) fn table_columns(&self) -> Result<Option<Chosen<'a>>> {
        let Parquet { file, footer, request, strings } = *self;
        if footer.has_no_rows() {
            return Ok(None);
        }
        let metadata = footer.metadata.file_metadata();
        let columns = choose_fields(&file.url, metadata, request).map_err(|why| self.refusal(why))?;
        let find = |field: usize, what: &str, kind_of: &dyn Fn(&ColumnDescriptor) -> Option<CellKind<'a>>| {
            leaf(metadata.schema_descr(), field, kind_of).ok_or_else(|| {
                let (name, option) = (footer.column_names()[field], request.table.option());
                self.refusal(format!("column {name:?} does not hold {what}; cast it, or pass {option}"))
            })
        };
        let (kind, what) = CellKind::of_ids(request.ids, strings);
        let source = find(columns.source, what, &|it| kind.suits(it).then_some(kind))?;
        let values = |field| match request.values_are_weights {
            true => find(field, "numbers", &|it| CellKind::Floats.suits(it).then_some(CellKind::Floats)),
            false => find(field, "integers, decimals or 64-bit floats", &CellKind::of_initial_values),
        };
        Ok(Some(Chosen { source, target: columns.target.map(values).transpose()?, weight: None }))
    }

    /// Reads the row groups of a table that would start in `bytes` if all rows were equally long.
    pub(crate) fn read_table(&self, bytes: Range<u64>, take: TakeRow) -> Result<()> {
        let Some(chosen) = self.table_columns()? else { return Ok(()) };
        self.for_groups_in(bytes, |group| group.read_table(&chosen, take))
    }

    /// As [`Self::read_table`], for the ids that the request chooses and some properties.
    pub(crate) fn read_properties(
        &self,
        bytes: Range<u64>,
        properties: &[Property],
        take: TakeWords,
    ) -> Result<()> {
        if self.footer.has_no_rows() {
            return Ok(());
        }
        let (ids, schema) = (self.columns()?, self.footer.metadata.file_metadata().schema_descr());
        let with_column = |it| Ok((it, properties::find(schema, it).map_err(|why| self.refusal(why))?));
        let columns: Vec<_> = properties.iter().map(with_column).collect::<Result<_>>()?;
        self.for_groups_in(bytes, |group| {
            properties::read_group(group, (&ids, self.request.weights), &columns, take)
        })
    }

    fn for_groups_in(
        &self,
        bytes: Range<u64>,
        read: impl FnMut(&Group) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let window = Window::new(self.file.clone(), self.footer.first_bytes.clone());
        let (bounds, rows) = (self.footer.bounds(&window)?, self.footer.rows());
        let byte_of = |row: u64| (u128::from(row) * u128::from(window.len()) / u128::from(rows)) as u64;
        let first_from = |byte| bounds.iter().copied().find(|&row| byte_of(row) >= byte).unwrap_or(rows);
        read_groups(
            &self.footer.groups(&window, &bounds, &(first_from(bytes.start)..first_from(bytes.end))),
            read,
        )
    }

    /// Returns how the weights are stored, if any are read.
    pub(crate) fn precision(&self) -> NarrowFloats {
        let chosen = (!self.footer.has_no_rows()).then(|| self.columns().ok()).flatten();
        let Some(weight) = chosen.and_then(|it| it.weight) else { return NarrowFloats::default() };
        let column = self.footer.metadata.file_metadata().schema_descr().column(weight.index);
        NarrowFloats { has_32_bits: column.physical_type() == Type::FLOAT, has_16_bits: has_halves(&column) }
    }

    /// Reads the edges or vertices of a `split`.
    pub(crate) fn read(&self, split: &Split, sink: &mut Sink<'_>) -> Result<()> {
        let Parquet { file, footer, request, .. } = *self;
        if footer.has_no_rows() {
            return Ok(());
        }
        let chosen = self.columns()?;
        let head = |leaf: &Leaf| footer.metadata.file_metadata().schema_descr().column(leaf.index);
        let ends = chosen.ids().filter(|_| chosen.target.is_some());
        ends.filter_map(|leaf| integer_of(&head(leaf))).for_each(|integer| request.id_notes.declare(integer));
        let window = Window::new(file.clone(), footer.first_bytes.clone());
        let bounds = footer.bounds(&window)?;
        let wanted = rows_of(split, &bounds, if file.store.is_local() { 0 } else { BUCKET_SNAP_ROWS });
        let groups = footer.groups(&window, &bounds, &wanted);
        let end = window.guarded(|| Ok(groups.iter().map(|it| chosen.bytes_in(it.metadata).end).max()))?;
        let window = window.ending_at(end.unwrap_or(0));
        read_groups(&footer.groups(&window, &bounds, &wanted), |group| group.read(&chosen, request, sink))
    }
}

fn read_groups(groups: &[Group], read: impl FnMut(&Group) -> Result<ControlFlow<()>>) -> Result<()> {
    groups.iter().map(read).find(|flow| *flow != Ok(ControlFlow::Continue(()))).transpose().map(drop)
}

/// Neighbouring splits move their common end alike, and no end passes another.
fn rows_of(split: &Split, bounds: &[u64], least_snap_rows: u64) -> Range<u64> {
    let total = bounds[bounds.len() - 1];
    let tolerance = (total / split.pieces / SNAP_FRACTION).max(least_snap_rows);
    let snap = |row: u64| {
        let nearest = bounds.iter().copied().min_by_key(|bound| bound.abs_diff(row));
        nearest.filter(|bound| bound.abs_diff(row) <= tolerance).unwrap_or(row)
    };
    let share = split.share_of(total);
    snap(share.start)..snap(share.end)
}
