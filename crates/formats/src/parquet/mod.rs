//! Edges and vertices from Parquet, a page of each column at a time.
//!
//! The splits of a file take equal shares of its rows, wherever its row groups end.

mod column;
mod guard;
mod window;

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use parquet::file::metadata::{ParquetMetaDataReader, RowGroupMetaData};
use parquet::schema::types::SchemaDescriptor;

pub(crate) use self::column::Number;
use self::column::{Fault, NumberColumn};
pub(crate) use self::guard::guarded;
use self::window::Window;
use crate::batch::{BATCH_ROWS, Batch, Sink};
use crate::columns::Request;
use crate::file::InputFile;
use crate::{Error, Result, Split};

/// A split ends at a row group's end instead of its exact share if that is within this part of a share.
/// Two splits that share a group both decode its dictionary and the page at which they meet.
const SNAP_FRACTION: u64 = 16;

pub(crate) fn read(file: InputFile, split: &Split, request: &Request, sink: &mut Sink<'_>) -> Result<()> {
    let window = Window::new(file);
    let metadata = window.guarded(|| ParquetMetaDataReader::new().parse_and_finish(&window))?;
    let chosen = choose_columns(metadata.file_metadata().schema_descr(), request)
        .map_err(|problem| Error::BadInput(format!("{}: {problem}", window.url())))?;
    let bounds = group_bounds(metadata.row_groups())
        .filter(|bounds| bounds.last().copied() == metadata.file_metadata().num_rows().try_into().ok())
        .ok_or_else(|| window.blame("its counts of rows disagree"))?;

    let wanted = rows_of(split, &bounds);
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

/// A column that will be read.
struct Leaf<'a> {
    index: usize,
    name: &'a str,
    number: Number,
}

struct Chosen<'a> {
    source: Leaf<'a>,
    target: Option<Leaf<'a>>,
    weight: Option<Leaf<'a>>,
}

impl Leaf<'_> {
    fn bytes_in(&self, group: &RowGroupMetaData) -> Range<u64> {
        let (start, bytes) = group.column(self.index).byte_range();
        start..start.saturating_add(bytes)
    }
}

impl Chosen<'_> {
    /// The least range of the file that holds these columns of `group`.
    fn bytes_in(&self, group: &RowGroupMetaData) -> Range<u64> {
        let others = self.target.iter().chain(&self.weight).map(|leaf| leaf.bytes_in(group));
        others.fold(self.source.bytes_in(group), |all, one| all.start.min(one.start)..all.end.max(one.end))
    }
}

fn choose_columns<'a>(schema: &'a SchemaDescriptor, request: &Request) -> Result<Chosen<'a>, String> {
    let names: Vec<&str> = schema.root_schema().get_fields().iter().map(|field| field.name()).collect();
    let columns = request.by_name(&names)?;
    let leaf = |field: usize, what: &str, suits: fn(Number) -> bool| {
        let name = names[field];
        (0..schema.num_columns())
            .find(|&index| schema.get_column_root_idx(index) == field)
            .and_then(|index| Some(Leaf { index, name, number: Number::of(&schema.column(index))? }))
            .filter(|leaf| suits(leaf.number))
            .ok_or_else(|| {
                format!("column {name:?} does not hold {what}; cast it, or choose --columns from {names:?}")
            })
    };
    let id = |field| leaf(field, "integers, as vertex ids must", Number::is_integer);
    let weight = |field| leaf(field, "integers or floats, as weights must", |_| true);
    Ok(Chosen {
        source: id(columns.source)?,
        target: columns.target.map(id).transpose()?,
        weight: columns.weight.map(weight).transpose()?,
    })
}

/// The first row of each group, and then the number of rows; `None` if a count is impossible.
fn group_bounds(groups: &[RowGroupMetaData]) -> Option<Vec<u64>> {
    let mut bounds = vec![0u64];
    for group in groups {
        bounds.push(bounds.last()?.checked_add(group.num_rows().try_into().ok()?)?);
    }
    Some(bounds)
}

/// Neighbouring splits move their common end alike, and never as far as their other ends.
fn rows_of(split: &Split, bounds: &[u64]) -> Range<u64> {
    let total = bounds[bounds.len() - 1];
    let tolerance = total / split.pieces / SNAP_FRACTION;
    let snap = |row: u64| {
        let nearest = bounds.iter().copied().min_by_key(|bound| bound.abs_diff(row));
        nearest.filter(|bound| bound.abs_diff(row) <= tolerance).unwrap_or(row)
    };
    let share = split.share_of(total);
    snap(share.start)..snap(share.end)
}

struct Group<'a> {
    window: &'a Window,
    metadata: &'a RowGroupMetaData,
    first_row: u64,
}

impl Group<'_> {
    /// `rows` count from the start of the file.
    fn read(
        &self,
        chosen: &Chosen<'_>,
        rows: Range<u64>,
        request: &Request,
        sink: &mut Sink<'_>,
    ) -> Result<ControlFlow<()>> {
        self.window.guarded(|| self.window.prefetch(chosen.bytes_in(self.metadata)))?;
        let mut sources = self.open(&chosen.source, rows.start)?;
        let mut targets = chosen.target.as_ref().map(|leaf| self.open(leaf, rows.start)).transpose()?;
        let mut weights = chosen.weight.as_ref().map(|leaf| self.open(leaf, rows.start)).transpose()?;
        for row in rows.clone().step_by(BATCH_ROWS) {
            let count = (rows.end - row).min(BATCH_ROWS as u64) as usize;
            let blame = |name| move |fault| explain(self.window, fault, name, row);
            let sources = sources.1.next_ids(count).map_err(blame(sources.0))?;
            let batch = match &mut targets {
                None => Batch::Vertices(sources),
                Some((name, targets)) => Batch::Edges {
                    sources,
                    targets: targets.next_ids(count).map_err(blame(name))?,
                    weights: match &mut weights {
                        Some((name, weights)) => {
                            weights.next_weights(count, request.weights).map_err(blame(name))?
                        }
                        None => &[],
                    },
                },
            };
            if sink(batch).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The column's name, and its values from `row` on.
    fn open<'n>(&self, leaf: &Leaf<'n>, row: u64) -> Result<(&'n str, NumberColumn)> {
        let column = self.window.guarded(|| {
            let window = Arc::new(self.window.ending_at(leaf.bytes_in(self.metadata).end));
            NumberColumn::open(
                window,
                self.metadata,
                leaf.index,
                leaf.number,
                (row - self.first_row) as usize,
            )
        });
        Ok((leaf.name, column?))
    }
}

/// `first_row` is that of the batch in which `fault` lies.
fn explain(window: &Window, fault: Fault, column: &str, first_row: u64) -> Error {
    match fault {
        Fault::Damaged(detail) => window.blame(detail),
        Fault::Value { index, problem } => {
            let row = first_row + index as u64 + 1;
            Error::BadInput(format!("{}, row {row}, column {column:?}: {problem}", window.url()))
        }
    }
}
