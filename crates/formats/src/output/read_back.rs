//! Reading a part of a job's output, whole, for checking or showing it.

use std::borrow::Cow;
use std::str::FromStr;

use bytes::Bytes;
use parquet::basic::Type;
use parquet::column::reader::get_typed_column_reader;
use parquet::data_type::{ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};

use crate::batch::BATCH_ROWS;
use crate::encoding::Encoding;
use crate::file::damaged;
use crate::parquet::{Number, guarded};
use crate::{Error, Result};

#[derive(Clone, Debug, PartialEq)]
pub struct Part {
    pub ids: Vec<u64>,
    pub values: Values,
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
/// Text does not record the kind of its values, so they are the first of `U64`, `I64`, `F64` and `Text`
/// that fits them all. That makes an empty text part `U64`.
pub fn read_part(name: &str, bytes: impl Into<Bytes>) -> Result<Part> {
    let bytes = bytes.into();
    match name.rsplit_once('.') {
        Some((_, "parquet")) => {
            guarded(|| read_parquet(bytes)).map_err(|detail| damaged(name, Encoding::Parquet, detail))
        }
        Some((_, "tsv")) => read_delimited(name, &bytes, '\t'),
        Some((_, "csv")) => read_delimited(name, &bytes, ','),
        _ => Err(Error::BadInput(format!("{name} is not a part; parts end in .parquet, .tsv or .csv"))),
    }
}

fn read_parquet(bytes: Bytes) -> Result<Part, ParquetError> {
    let file = SerializedFileReader::new(bytes)?;
    let not_a_part = || ParquetError::General("its columns are not an id and a value".to_owned());
    let [id, value] = file.metadata().file_metadata().schema_descr().columns() else {
        return Err(not_a_part());
    };
    if id.physical_type() != Type::INT64 {
        return Err(not_a_part());
    }
    let unsigned = |index| {
        read_column::<Int64Type>(&file, index).map(|all| all.into_iter().map(i64::cast_unsigned).collect())
    };
    let values = match (value.physical_type(), Number::of(value)) {
        (Type::DOUBLE, _) => Values::F64(read_column::<DoubleType>(&file, 1)?),
        (Type::INT64, Some(Number::Unsigned)) => Values::U64(unsigned(1)?),
        (Type::INT64, Some(Number::Signed)) => Values::I64(read_column::<Int64Type>(&file, 1)?),
        (Type::BYTE_ARRAY, _) => {
            let texts = read_column::<ByteArrayType>(&file, 1)?;
            Values::Text(
                texts.iter().map(|text| text.as_utf8().map(str::to_owned)).collect::<Result<_, _>>()?,
            )
        }
        _ => return Err(not_a_part()),
    };
    Ok(Part { ids: unsigned(0)?, values })
}

fn read_column<T: DataType>(file: &impl FileReader, index: usize) -> Result<Vec<T::T>, ParquetError> {
    let (mut values, mut levels) = (Vec::new(), Vec::new());
    for group in 0..file.num_row_groups() {
        let mut column = get_typed_column_reader::<T>(file.get_row_group(group)?.get_column_reader(index)?);
        while column.read_records(BATCH_ROWS, Some(&mut levels), None, &mut values)?.0 > 0 {
            levels.clear();
        }
    }
    if values.len() as i64 != file.metadata().file_metadata().num_rows() {
        return Err(ParquetError::General("a column has nulls or too few rows".to_owned()));
    }
    Ok(values)
}

fn read_delimited(name: &str, bytes: &[u8], delimiter: char) -> Result<Part> {
    let mut rest = str::from_utf8(bytes).map_err(|error| damaged(name, Encoding::Plain, error))?;
    let (mut ids, mut fields) = (Vec::new(), Vec::new());
    while !rest.is_empty() {
        let (id, field) = take_row(&mut rest, delimiter).ok_or_else(|| {
            damaged(
                name,
                Encoding::Plain,
                format!("row {} is not an id, a value and a newline", ids.len() + 1),
            )
        })?;
        ids.push(id);
        fields.push(field);
    }
    let values = parse_all(&fields)
        .map(Values::U64)
        .or_else(|| parse_all(&fields).map(Values::I64))
        .or_else(|| parse_all(&fields).map(Values::F64))
        .unwrap_or_else(|| Values::Text(fields.into_iter().map(Cow::into_owned).collect()));
    Ok(Part { ids, values })
}

fn take_row<'a>(rest: &mut &'a str, delimiter: char) -> Option<(u64, Cow<'a, str>)> {
    let (id, after) = rest.split_once(delimiter)?;
    let mut quoted = false;
    let newline = after.bytes().position(|byte| {
        quoted ^= byte == b'"';
        byte == b'\n' && !quoted
    })?;
    *rest = &after[newline + 1..];
    let field = &after[..newline];
    let field = match field.strip_prefix('"') {
        Some(inside) => Cow::Owned(inside.strip_suffix('"')?.replace("\"\"", "\"")),
        None => Cow::Borrowed(field),
    };
    Some((id.parse().ok()?, field))
}

fn parse_all<T: FromStr>(fields: &[Cow<'_, str>]) -> Option<Vec<T>> {
    fields.iter().map(|field| field.parse().ok()).collect()
}
