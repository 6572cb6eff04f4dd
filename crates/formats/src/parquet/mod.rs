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
mod halves;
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

use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use lockstep_program::Property;
use parquet::basic::Type;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};

use self::cells::CellKind;
use self::group::Group;
pub(crate) use self::guard::guarded;
pub(crate) use self::nesting::check_nesting;
use self::numbers::integer_of;
pub(crate) use self::numbers::{Number, is_unsigned};
pub(crate) use self::pages::CheckedPages;
use self::schema::{Leaf, choose_columns, choose_fields, column_names, has_string_ids, leaf};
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

    /// Returns whether a `request` reads nearly all bytes of the file, and in their order. The columns of a large row group are
    /// read side by side instead.
    pub(crate) fn is_read_through(
        &self,
        file: &InputFile,
        request: &Request,
        strings: Option<NumberOf<'_>>,
    ) -> bool {
        let Ok(chosen) = choose_columns(&file.url, self.metadata.file_metadata(), request, strings) else {
            return false;
        };
        let sizes = self.metadata.row_groups().iter().map(|group| chosen.bytes_in(group));
        let add = |(all, most): (u64, u64), range: Range<u64>| {
            let bytes = range.end.saturating_sub(range.start);
            (all.saturating_add(bytes), most.max(bytes))
        };
        guarded(|| Ok(sizes.fold((0, 0), add)))
            .is_ok_and(|(all, most)| all >= file.object.bytes / 8 * 7 && most <= BUCKET_READ_BYTES)
    }

    pub(crate) fn is_by_pyarrow(&self) -> bool {
        self.metadata.file_metadata().created_by().is_some_and(|writer| writer.starts_with("parquet-cpp"))
    }

    pub(crate) fn column_names(&self) -> impl Iterator<Item = &str> {
        self.metadata.file_metadata().schema().get_fields().iter().map(|field| field.name())
    }

    pub(crate) fn has_string_ids(&self, url: &str, request: &Request) -> bool {
        has_string_ids(url, self.metadata.file_metadata(), request)
    }

    /// A writer that has no rows often knows no types for its columns, so such a file may have any columns.
    fn has_no_rows(&self) -> bool {
        self.metadata.file_metadata().num_rows() == 0
            && self.metadata.row_groups().iter().all(|group| group.num_rows() == 0)
    }

    /// Returns the columns of a table's ids and of any numbers, unless there are no rows.
    pub(crate) fn table_columns<'a>(
        &'a self,
        url: &str,
        request: &Request,
        strings: Option<NumberOf<'a>>,
    ) -> Result<Option<(Leaf<'a>, Option<Leaf<'a>>)>> {
        if self.has_no_rows() {
            return Ok(None);
        }
        let refuse = |why| Error::BadInput(format!("{url}: {why}"));
        let schema = self.metadata.file_metadata().schema_descr();
        let names = column_names(schema);
        let columns = choose_fields(url, self.metadata.file_metadata(), request).map_err(refuse)?;
        let lacks = |field: usize, what: &str| {
            refuse(format!(
                "column {:?} does not hold {what}; cast it, or pass {}",
                names[field],
                request.table.option()
            ))
        };
        let (kind, what) = CellKind::of_ids(request.ids, strings);
        let ids = leaf(schema, columns.source, |it| kind.suits(it).then_some(kind));
        let values = |field| match request.values_are_weights {
            true => leaf(schema, field, |it| CellKind::Floats.suits(it).then_some(CellKind::Floats))
                .ok_or_else(|| lacks(field, "numbers")),
            false => leaf(schema, field, CellKind::of_initial_values)
                .ok_or_else(|| lacks(field, "integers, decimals or 64-bit floats")),
        };
        Ok(Some((ids.ok_or_else(|| lacks(columns.source, what))?, columns.target.map(values).transpose()?)))
    }

    /// The first row of each group, and then the number of rows.
    fn bounds(&self, window: &Window) -> Result<Vec<u64>> {
        group_bounds(self.metadata.row_groups())
            .filter(|bounds| {
                bounds.last().copied() == self.metadata.file_metadata().num_rows().try_into().ok()
            })
            .ok_or_else(|| window.blame("its counts of rows disagree"))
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

/// Reads the row groups of a table that would start in `bytes` if all rows were equally long.
pub(crate) fn read_table(
    file: InputFile,
    footer: &Footer,
    bytes: Range<u64>,
    request: &Request,
    strings: Option<NumberOf<'_>>,
    take: TakeRow,
) -> Result<()> {
    let window = Window::new(file, footer.first_bytes.clone());
    let Some((ids, values)) = footer.table_columns(window.url(), request, strings)? else { return Ok(()) };
    for_groups_in(&window, footer, bytes, |group, end_row| {
        group.read_table(&ids, values.as_ref(), end_row, take)
    })
}

/// As [`read_table`], for the ids that the request chooses and some properties.
pub(crate) fn read_properties(
    file: InputFile,
    footer: &Footer,
    bytes: Range<u64>,
    (request, properties): (&Request, &[Property]),
    strings: Option<NumberOf<'_>>,
    take: TakeWords,
) -> Result<()> {
    if footer.has_no_rows() {
        return Ok(());
    }
    let (window, metadata) = (Window::new(file, footer.first_bytes.clone()), footer.metadata.file_metadata());
    let refuse = |why| Error::BadInput(format!("{}: {why}", window.url()));
    let ids = choose_columns(window.url(), metadata, request, strings).map_err(refuse)?;
    let with_column =
        |property| Ok((property, properties::find(metadata.schema_descr(), property).map_err(refuse)?));
    let columns: Vec<_> = properties.iter().map(with_column).collect::<Result<_>>()?;
    for_groups_in(&window, footer, bytes, |group, end_row| {
        properties::read_group(group, &ids, &columns, group.first_row..end_row, take)
    })
}

/// Hands `read` each row group that belongs to the `bytes`, and the row after its last.
fn for_groups_in(
    window: &Window,
    footer: &Footer,
    bytes: Range<u64>,
    mut read: impl FnMut(&Group, u64) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let all_bounds = footer.bounds(window)?;
    let byte_of = |row: u64| {
        (u128::from(row) * u128::from(window.len()) / u128::from(all_bounds[all_bounds.len() - 1])) as u64
    };
    for (metadata, bounds) in footer.metadata.row_groups().iter().zip(all_bounds.windows(2)) {
        let group = Group { window, metadata, first_row: bounds[0] };
        if bounds[0] < bounds[1] && bytes.contains(&byte_of(bounds[0])) && read(&group, bounds[1])?.is_break()
        {
            break;
        }
    }
    Ok(())
}

pub(crate) fn read(
    file: InputFile,
    footer @ Footer { metadata, first_bytes }: &Footer,
    split: &Split,
    request: &Request,
    strings: Option<NumberOf<'_>>,
    narrow: &Cell<NarrowFloats>,
    sink: &mut Sink<'_>,
) -> Result<()> {
    if footer.has_no_rows() {
        return Ok(());
    }
    let least_snap_rows = if file.store.is_local() { 0 } else { BUCKET_SNAP_ROWS };
    let window = Window::new(file, first_bytes.clone());
    let chosen = choose_columns(window.url(), metadata.file_metadata(), request, strings)
        .map_err(|problem| Error::BadInput(format!("{}: {problem}", window.url())))?;
    for leaf in chosen.target.iter().flat_map(|target| [&chosen.source, target]) {
        if let Some(integer) = integer_of(&metadata.file_metadata().schema_descr().column(leaf.index)) {
            request.id_notes.declare(integer);
        }
    }
    if let Some(column) =
        chosen.weight.as_ref().map(|leaf| metadata.file_metadata().schema_descr().column(leaf.index))
    {
        narrow.set(NarrowFloats {
            has_32_bits: column.physical_type() == Type::FLOAT,
            has_16_bits: halves::has_halves(&column),
        });
    }
    let bounds = footer.bounds(&window)?;

    let wanted = rows_of(split, &bounds, least_snap_rows);
    let groups = metadata.row_groups().iter().zip(bounds.windows(2));
    let groups = groups
        .map(|(group, bounds)| (group, bounds[0], wanted.start.max(bounds[0])..wanted.end.min(bounds[1])))
        .filter(|(_, _, rows)| !rows.is_empty());
    let end = window.guarded(|| Ok(groups.clone().map(|(group, ..)| chosen.bytes_in(group).end).max()))?;
    let window = window.ending_at(end.unwrap_or(0));
    for (metadata, first_row, rows) in groups {
        let group = Group { window: &window, metadata, first_row };
        if group.read(&chosen, rows, request, sink)?.is_break() {
            break;
        }
    }
    Ok(())
}

/// The first row of each group, and then the number of rows; `None` if a count is impossible.
fn group_bounds(groups: &[RowGroupMetaData]) -> Option<Vec<u64>> {
    let mut bounds = vec![0u64];
    for group in groups {
        bounds.push(bounds.last()?.checked_add(group.num_rows().try_into().ok()?)?);
    }
    Some(bounds)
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
