//! Columns of properties. They may be lists, flags or times, so the library's own decoders read them.

use std::ops::{ControlFlow, Range};

use lockstep_program::{Number, Property};
use parquet::basic::Type;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{DataType, Int96};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

use super::CheckedPages;
use super::cells::CellKind;
use super::column::{Fault, Nulls, is_flat};
use super::decimals::holds_decimals;
use super::group::Group;
use super::guard::guarded;
use super::halves::{has_halves, widen};
use super::numbers;
use super::schema::{Chosen, column_names, leaf};
use crate::Result;
use crate::reader::batch::{BATCH_ROWS, TakeWords};
use crate::reader::names::position_of_property;

/// Returns the index of the column that holds a `property`.
pub(super) fn find(
    schema: &SchemaDescriptor,
    Property { name, length, .. }: &Property,
) -> Result<usize, String> {
    let field = position_of_property(name, &column_names(schema))?;
    let leaves =
        (0..schema.num_columns()).filter(|&index| schema.get_column_root_idx(index) == field).count();
    let suits = |column: &ColumnDescriptor| {
        let is_number = matches!(
            column.physical_type(),
            Type::BOOLEAN | Type::INT32 | Type::INT64 | Type::INT96 | Type::FLOAT | Type::DOUBLE
        ) || has_halves(column);
        let has_shape =
            if length.is_some() { column.max_rep_level() == 1 && leaves == 1 } else { is_flat(column) };
        (is_number && has_shape && !holds_decimals(column)).then_some(CellKind::Floats)
    };
    leaf(schema, field, suits).map(|leaf| leaf.index).ok_or_else(|| {
        let shape = length.map_or(String::new(), |length| format!("lists of {length} "));
        format!("column {name:?} does not hold {shape}integers, floats, booleans or times; cast it")
    })
}

/// Reads the `rows` of a group. Each property comes with the index of its column.
pub(super) fn read_group(
    group: &Group,
    ids: &Chosen,
    properties: &[(&Property, usize)],
    rows: Range<u64>,
    take: TakeWords,
) -> Result<ControlFlow<()>> {
    let ids = std::iter::once(&ids.source).chain(&ids.target);
    let mut ids: Vec<_> =
        ids.map(|leaf| Ok((leaf.name, group.open(leaf, rows.start)?))).collect::<Result<_>>()?;
    let mut columns: Vec<_> = properties
        .iter()
        .map(|&(property, index)| PropertyColumn::open(group, property, index))
        .collect::<Result<_>>()?;
    let width = ids.len() + properties.iter().map(|(property, _)| property.words()).sum::<usize>();
    let (batch_rows, mut batch) = (BATCH_ROWS.div_ceil(width), Vec::new());
    for row in rows.clone().step_by(batch_rows) {
        let (count, mut first_word) = (batch_rows.min((rows.end - row) as usize), 0);
        batch.resize(count * width, 0);
        let mut put_column = |words: &[u64]| {
            let cell_words = words.len() / count;
            for (row, cell) in batch.chunks_mut(width).zip(words.chunks(cell_words)) {
                row[first_word..][..cell_words].copy_from_slice(cell);
            }
            first_word += cell_words;
        };
        for (name, cells) in &mut ids {
            put_column(
                cells.next(count, Nulls::Refused("id")).map_err(|fault| group.explain(fault, name, row))?.0,
            );
        }
        for column in &mut columns {
            put_column(
                &column.next(count).map_err(|fault| group.explain(fault, &column.property.name, row))?,
            );
        }
        if batch.chunks_mut(width).try_for_each(&mut *take).is_break() {
            return Ok(ControlFlow::Break(()));
        }
    }
    Ok(ControlFlow::Continue(()))
}

struct PropertyColumn<'a> {
    property: &'a Property,
    reader: ColumnReader,
    is_unsigned: bool,
}

impl<'a> PropertyColumn<'a> {
    fn open(group: &Group, property: &'a Property, index: usize) -> Result<Self> {
        group.window.guarded(|| {
            let chunk = group.metadata.column(index);
            let (start, bytes) = chunk.byte_range();
            let pages = CheckedPages::new(
                group.window.ending_at(start.saturating_add(bytes)),
                group.metadata,
                index,
            )?;
            let is_unsigned = numbers::is_unsigned(chunk.column_descr());
            Ok(PropertyColumn {
                property,
                reader: get_column_reader(chunk.column_descr_ptr(), pages),
                is_unsigned,
            })
        })
    }

    /// Returns the words of the next `rows`.
    fn next(&mut self, rows: usize) -> Result<Vec<u64>, Fault> {
        let wanted = (self.property, rows);
        match (&mut self.reader, self.is_unsigned) {
            (ColumnReader::BoolColumnReader(it), _) => words(it, wanted, |flag| Number::U64(flag.into())),
            (ColumnReader::Int32ColumnReader(it), true) => {
                words(it, wanted, |it| Number::U64(it.cast_unsigned().into()))
            }
            (ColumnReader::Int32ColumnReader(it), false) => words(it, wanted, |it| Number::I64(it.into())),
            (ColumnReader::Int64ColumnReader(it), true) => {
                words(it, wanted, |it| Number::U64(it.cast_unsigned()))
            }
            (ColumnReader::Int64ColumnReader(it), false) => words(it, wanted, Number::I64),
            (ColumnReader::Int96ColumnReader(it), _) => checked_words(it, wanted, microseconds),
            (ColumnReader::FloatColumnReader(it), _) => {
                words(it, wanted, |it| Number::of_stored_float(it.into()))
            }
            (ColumnReader::DoubleColumnReader(it), _) => words(it, wanted, Number::of_stored_float),
            (ColumnReader::FixedLenByteArrayColumnReader(it), _) => {
                words(it, wanted, |it| Number::F64(widen(it.data())))
            }
            _ => unreachable!("the column's type was checked when it was found"),
        }
    }
}

/// Spark counts microseconds, but the type has room for the nanoseconds of Hive and Impala.
fn microseconds(time: Int96) -> Result<Number, String> {
    let nanoseconds_of_day = u64::from(time.data()[1]) << 32 | u64::from(time.data()[0]);
    match nanoseconds_of_day % 1000 {
        0 => Ok(Number::I64(time.to_micros())),
        _ => Err("a time of the type INT96 is read in microseconds, which would cut this one; round it, or write it as INT64".to_owned()),
    }
}

fn words<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    wanted: (&Property, usize),
    number: impl Fn(T::T) -> Number,
) -> Result<Vec<u64>, Fault> {
    checked_words(reader, wanted, |it| Ok(number(it)))
}

fn checked_words<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    (property, rows): (&Property, usize),
    number: impl Fn(T::T) -> Result<Number, String>,
) -> Result<Vec<u64>, Fault> {
    let (mut definitions, mut repetitions, mut values) = (Vec::new(), Vec::new(), Vec::new());
    let (records, _, levels) =
        guarded(|| reader.read_records(rows, Some(&mut definitions), Some(&mut repetitions), &mut values))
            .map_err(Fault::Damaged)?;
    if records != rows {
        return Err(Fault::undecodable());
    }
    let length = property.words();
    let fault = |level: usize, problem: String| Fault::Value { index: level / length, problem };
    // A row begins where the repetition level is 0. The first level that is out of step belongs to, or follows, the odd row.
    let out_of_step =
        (0..repetitions.len()).find(|&level| (repetitions[level] == 0) != level.is_multiple_of(length));
    if let Some(level) = out_of_step.or((levels != rows * length).then_some(levels)) {
        return Err(fault(level.saturating_sub(1), format!("it is not a list of {length} numbers")));
    }
    if values.len() < levels {
        let present = definitions.iter().max().filter(|_| !values.is_empty());
        let level = definitions.iter().position(|level| Some(level) != present).unwrap_or(0);
        return Err(fault(level, "a property is null; fill it in".to_owned()));
    }
    let word = |(level, value)| {
        number(value).and_then(|it| property.kind.word_of(it)).map_err(|why| fault(level, why))
    };
    values.into_iter().enumerate().map(word).collect()
}
