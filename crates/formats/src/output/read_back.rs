//! Reading a part of a job's output, whole, for checking or showing it.

use std::borrow::Cow;
use std::str::FromStr;

use bytes::Bytes;
use lockstep_program::{Json, Signedness, parse_id};
use parquet::basic::{ConvertedType, Type};
use parquet::column::reader::{get_column_reader, get_typed_column_reader};
use parquet::data_type::{ByteArrayType, DataType, DoubleType, Int32Type, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};

use crate::file::damaged;
use crate::file::encoding::Encoding;
use crate::parquet::{CheckedPages, Number, check_nesting, guarded, is_unsigned};
use crate::reader::batch::{BATCH_ROWS, NumberOf};
use crate::{Error, Result};

#[derive(Clone, Debug, PartialEq)]
pub struct Part {
    /// Each is given modulo 2^64.
    pub ids: Vec<u64>,
    /// It is `Signed` if an id is negative.
    pub signedness: Signedness,
    /// At least one.
    pub columns: Vec<Values>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Values {
    F64(Vec<f64>),
    U64(Vec<u64>),
    I64(Vec<i64>),
    Text(Vec<String>),
}

/// Reads what a [`PartWriter`](crate::PartWriter) wrote, in the format that `name`'s extension gives.
///
/// Text does not record the kind of its values, so a column is the first of `U64`, `I64`, `F64` and `Text`
/// that fits them all. A column of lists is `Text` in any format, with each list as JSON. An empty text part has one column, of `U64`.
pub fn read_part(name: &str, bytes: impl Into<Bytes>) -> Result<Part> {
    read(name, bytes.into(), None)
}

/// As [`read_part`] where ids are strings. They are given as numbers, also in the `id_columns` of
/// [`Part::columns`].
pub fn read_part_with_strings(
    name: &str,
    bytes: impl Into<Bytes>,
    number_of: NumberOf<'_>,
    id_columns: &[usize],
) -> Result<Part> {
    read(name, bytes.into(), Some((number_of, id_columns)))
}

/// What numbers the strings, and the columns that have them besides the first.
type StringIds<'a> = (NumberOf<'a>, &'a [usize]);

fn read(name: &str, bytes: Bytes, strings: Option<StringIds>) -> Result<Part> {
    match name.rsplit_once('.') {
        Some((_, "parquet")) => guarded(|| read_parquet(bytes, strings))
            .map_err(|detail| damaged(name, Encoding::Parquet, detail)),
        Some((_, "tsv")) => read_delimited(name, &bytes, b'\t', strings),
        Some((_, "csv")) => read_delimited(name, &bytes, b',', strings),
        _ => Err(Error::BadInput(format!("{name} is not a part; parts end in .parquet, .tsv or .csv"))),
    }
}

fn read_parquet(bytes: Bytes, strings: Option<StringIds>) -> Result<Part, ParquetError> {
    check_nesting(&bytes)?;
    let file = SerializedFileReader::new(bytes.clone())?;
    let not_a_part = || ParquetError::General("its columns are not an id and values".to_owned());
    let heads = file.metadata().file_metadata().schema_descr().columns();
    if heads.len() < 2 {
        return Err(not_a_part());
    }
    let values = |index: usize| {
        let (head, at) = (&heads[index], (&bytes, file.metadata(), index));
        let has_integers = head.max_rep_level() > 0 || Number::of(head).is_some();
        match (head.physical_type(), has_integers.then(|| is_unsigned(head))) {
            (Type::DOUBLE, _) => read_column::<DoubleType, _>(at, Values::F64, Ok),
            (Type::INT64, Some(true)) => read_column::<Int64Type, _>(at, Values::U64, |it| Ok(it as u64)),
            (Type::INT64, Some(false)) => read_column::<Int64Type, _>(at, Values::I64, Ok),
            (Type::INT32, Some(true)) => {
                read_column::<Int32Type, _>(at, Values::U64, |it| Ok((it as u32).into()))
            }
            (Type::INT32, Some(false)) => read_column::<Int32Type, _>(at, Values::I64, |it| Ok(it.into())),
            (Type::BYTE_ARRAY, _) => read_column::<ByteArrayType, _>(at, Values::Text, |it| {
                let is_binary = head.converted_type() == ConvertedType::NONE;
                if is_binary { Ok(hex::encode(it)) } else { it.as_utf8().map(str::to_owned) }
            }),
            _ => Err(not_a_part()),
        }
    };
    let ids = |index| match (strings, values(index)?) {
        (None, Values::U64(ids)) => Ok((ids, Signedness::Unsigned)),
        (None, Values::I64(ids)) => {
            let signedness = signedness_of(ids.iter().map(|&id| id.into()));
            Ok((bytemuck::cast_vec(ids), signedness))
        }
        (Some((number_of, _)), Values::Text(ids)) => {
            Ok((ids.iter().map(|id| number_of(id)).collect(), Signedness::Unsigned))
        }
        _ => Err(not_a_part()),
    };
    let column = |index: usize| match strings.is_some_and(|(_, id_columns)| id_columns.contains(&(index - 1)))
    {
        true => ids(index).map(|(ids, _)| Values::U64(ids)),
        false => values(index),
    };
    let (ids, signedness) = ids(0)?;
    Ok(Part { ids, signedness, columns: (1..heads.len()).map(column).collect::<Result<_, _>>()? })
}

fn signedness_of(mut ids: impl Iterator<Item = i128>) -> Signedness {
    if ids.any(|id| id < 0) { Signedness::Signed } else { Signedness::Unsigned }
}

/// Makes an item of each stored value. Those of a column of lists are put together as JSON, and any others are wrapped.
fn read_column<T: DataType, Item: Into<Json>>(
    (file, footer, index): (&Bytes, &ParquetMetaData, usize),
    wrap: fn(Vec<Item>) -> Values,
    item_of: impl Fn(T::T) -> Result<Item, ParquetError>,
) -> Result<Values, ParquetError> {
    let (mut values, mut lengths) = (Vec::new(), Vec::new());
    let (mut levels, mut repetitions) = (Vec::new(), Vec::new());
    let (rows, head) =
        (footer.file_metadata().num_rows(), footer.file_metadata().schema_descr().column(index));
    let has_lists = head.max_rep_level() > 0;
    let count =
        |values: &[T::T], lengths: &[usize]| if has_lists { lengths.len() } else { values.len() } as i64;
    for group in footer.row_groups() {
        let pages = CheckedPages::new(file.clone(), group, index)?;
        let mut column = get_typed_column_reader::<T>(get_column_reader(head.clone(), pages));
        while count(&values, &lengths) <= rows
            && column.read_records(BATCH_ROWS, Some(&mut levels), Some(&mut repetitions), &mut values)?.0 > 0
        {
            for (level, repetition) in levels.drain(..).zip(repetitions.drain(..)) {
                lengths.extend((repetition == 0).then_some(0));
                if let Some(length) = lengths.last_mut() {
                    *length += usize::from(level == head.max_def_level());
                }
            }
        }
    }
    if count(&values, &lengths) != rows {
        return Err(ParquetError::General("a column has nulls, or too few or too many rows".to_owned()));
    }
    let mut items = values.into_iter().map(item_of);
    if !has_lists {
        return items.collect::<Result<_, _>>().map(wrap);
    }
    let list = |length| items.by_ref().take(length).collect::<Result<Json, _>>().map(|it| it.to_string());
    lengths.into_iter().map(list).collect::<Result<_, _>>().map(Values::Text)
}

fn read_delimited(name: &str, bytes: &[u8], delimiter: u8, strings: Option<StringIds>) -> Result<Part> {
    let mut rest = str::from_utf8(bytes).map_err(|error| damaged(name, Encoding::Plain, error))?;
    let (mut ids, mut columns, mut row) = (Vec::new(), vec![Vec::new()], Vec::new());
    while !rest.is_empty() {
        let id = take_row(&mut rest, delimiter, &mut row).and_then(|id| {
            strings.map_or_else(|| parse_id(&id).ok(), |(number_of, _)| Some(number_of(&id).into()))
        });
        if ids.is_empty() {
            columns.resize(row.len(), Vec::new());
        }
        ids.push(id.filter(|_| row.len() == columns.len()).ok_or_else(|| {
            let detail = format!("row {} is not an id, a value for each column and a newline", ids.len() + 1);
            damaged(name, Encoding::Plain, detail)
        })?);
        columns.iter_mut().zip(row.drain(..)).for_each(|(column, field)| column.push(field));
    }
    let column = |(index, fields): (usize, Vec<Cow<str>>)| match strings {
        Some((number_of, id_columns)) if id_columns.contains(&index) => {
            Values::U64(fields.iter().map(|id| number_of(id)).collect())
        }
        _ => parse_column(fields),
    };
    let signedness = signedness_of(ids.iter().copied());
    let ids =
        ids.into_iter().map(|id| signedness.id(id)).collect::<Option<_>>().ok_or_else(|| {
            damaged(name, Encoding::Plain, "it has both negative ids and ids of 2^63 or more")
        })?;
    Ok(Part { ids, signedness, columns: columns.into_iter().enumerate().map(column).collect() })
}

/// Returns the id, and adds the other fields to `row`.
fn take_row<'a>(rest: &mut &'a str, delimiter: u8, row: &mut Vec<Cow<'a, str>>) -> Option<Cow<'a, str>> {
    loop {
        let mut quoted = false;
        let end = rest.bytes().position(|byte| {
            quoted ^= byte == b'"';
            (byte == b'\n' || byte == delimiter) && !quoted
        })?;
        let (field, is_last) = (&rest[..end], rest.as_bytes()[end] == b'\n');
        *rest = &rest[end + 1..];
        row.push(match field.strip_prefix('"') {
            Some(inside) => Cow::Owned(inside.strip_suffix('"')?.replace("\"\"", "\"")),
            None => Cow::Borrowed(field),
        });
        if is_last {
            return (row.len() > 1).then(|| row.remove(0));
        }
    }
}

fn parse_column(fields: Vec<Cow<'_, str>>) -> Values {
    parse_all(&fields)
        .map(Values::U64)
        .or_else(|| parse_all(&fields).map(Values::I64))
        .or_else(|| parse_all(&fields).map(Values::F64))
        .unwrap_or_else(|| Values::Text(fields.into_iter().map(Cow::into_owned).collect()))
}

fn parse_all<T: FromStr>(fields: &[Cow<'_, str>]) -> Option<Vec<T>> {
    fields.iter().map(|field| field.parse().ok()).collect()
}
