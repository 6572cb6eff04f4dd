//! Columns of properties. They may be lists, flags or times, so the library's own decoders read them.

use std::ops::ControlFlow;

use lockstep_program::{Number, Property};
use parquet::basic::Type;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{DataType, Int96};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

use super::CheckedPages;
use super::cells::CellKind;
use super::column::Nulls;
use super::decimals::holds_decimals;
use super::group::Group;
use super::guard::{Fault, guarded};
use super::numbers::{has_halves, is_flat, is_unsigned, widen_half};
use super::schema::{Chosen, Leaf, column_names, leaf};
use crate::Result;
use crate::reader::batch::{BATCH_ROWS, TakeWords, Weights};
use crate::reader::names::position_of_property;

/// Returns the column that holds a `property`.
pub(super) fn find<'a>(schema: &'a SchemaDescriptor, property: &Property) -> Result<Leaf<'a>, String> {
    let Property { name, length, .. } = property;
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
    leaf(schema, field, suits).ok_or_else(|| {
        let shape = length.map_or(String::new(), |length| format!("lists of {length} "));
        format!("column {name:?} does not hold {shape}integers, floats, booleans or times; cast it")
    })
}

/// Reads a whole group. Each property comes with its column.
pub(super) fn read_group(
    group: &Group,
    (chosen, allowed): (&Chosen, Weights),
    properties: &[(&Property, Leaf)],
    take: TakeWords,
) -> Result<ControlFlow<()>> {
    let mut ids: Vec<_> = chosen.ids().map(|leaf| group.open(leaf)).collect::<Result<_>>()?;
    let has_weight = allowed != Weights::Ignored;
    let mut weights =
        chosen.weight.as_ref().filter(|_| has_weight).map(|leaf| group.open(leaf)).transpose()?;
    let open = |(_, leaf): &(_, Leaf)| {
        let pages = CheckedPages::new(group.window_on(leaf), group.metadata, leaf.index)?;
        let head = group.metadata.column(leaf.index).column_descr_ptr();
        Ok((is_unsigned(&head), get_column_reader(head, pages)))
    };
    let mut columns: Vec<_> = group.window.guarded(|| properties.iter().map(open).collect())?;
    let width = ids.len()
        + usize::from(has_weight)
        + properties.iter().map(|(property, _)| property.words()).sum::<usize>();
    let mut batch = Vec::new();
    for rows in group.batches(BATCH_ROWS.div_ceil(width)) {
        let (count, mut first_word) = ((rows.end - rows.start) as usize, 0);
        batch.resize(count * width, 0);
        let mut put_column = |words: &[u64]| {
            let cell_words = words.len() / count;
            for (row, cell) in batch.chunks_mut(width).zip(words.chunks(cell_words)) {
                row[first_word..][..cell_words].copy_from_slice(cell);
            }
            first_word += cell_words;
        };
        for cells in &mut ids {
            put_column(cells.next(&rows, Nulls::Refused("id"))?.0);
        }
        match &mut weights {
            Some(cells) => put_column(cells.next(&rows, Nulls::Become(1f64.to_bits()))?.0),
            None if has_weight => put_column(&vec![1f64.to_bits(); count]),
            None => {}
        }
        for ((is_unsigned, reader), &(property, _)) in columns.iter_mut().zip(properties) {
            let words = next_words(reader, *is_unsigned, (property, count));
            put_column(&words.map_err(|fault| group.explain(fault, &property.name, rows.start))?);
        }
        if batch.chunks_mut(width).try_for_each(&mut *take).is_break() {
            return Ok(ControlFlow::Break(()));
        }
    }
    Ok(ControlFlow::Continue(()))
}

/// Returns the words of a property's next rows, of which so many are `wanted`.
fn next_words(
    reader: &mut ColumnReader,
    is_unsigned: bool,
    wanted: (&Property, usize),
) -> Result<Vec<u64>, Fault> {
    use ColumnReader::*;
    match (reader, is_unsigned) {
        (BoolColumnReader(it), _) => words(it, wanted, |flag| Ok(Number::U64(flag.into()))),
        (Int32ColumnReader(it), true) => words(it, wanted, |it| Ok(Number::U64(it.cast_unsigned().into()))),
        (Int32ColumnReader(it), false) => words(it, wanted, |it| Ok(Number::I64(it.into()))),
        (Int64ColumnReader(it), true) => words(it, wanted, |it| Ok(Number::U64(it.cast_unsigned()))),
        (Int64ColumnReader(it), false) => words(it, wanted, |it| Ok(Number::I64(it))),
        (Int96ColumnReader(it), _) => words(it, wanted, microseconds),
        (FloatColumnReader(it), _) => words(it, wanted, |it| Ok(Number::of_stored_float(it.into()))),
        (DoubleColumnReader(it), _) => words(it, wanted, |it| Ok(Number::of_stored_float(it))),
        (FixedLenByteArrayColumnReader(it), _) => {
            words(it, wanted, |it| Ok(Number::F64(widen_half(it.data()))))
        }
        _ => unreachable!("the column's type was checked when it was found"),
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
