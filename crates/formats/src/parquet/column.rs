//! One numeric column of one row group, as ids or as weights.

use std::sync::Arc;

use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::DataType;
use parquet::errors::ParquetError;
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::reader::ChunkReader;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescriptor;

use super::{CheckedPages, guarded};
use crate::Integer;
use crate::reader::batch::{Weights, check_weight};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Number {
    Signed,
    Unsigned,
    Float,
}

impl Number {
    /// `None` for lists and structs, and for dates, decimals and the like, which are only stored as integers.
    pub(crate) fn of(column: &ColumnDescriptor) -> Option<Number> {
        use ConvertedType::*;
        let is_flat = column.max_rep_level() == 0 && column.path().parts().len() == 1;
        if !is_flat || !matches!(column.logical_type_ref(), None | Some(LogicalType::Integer(_))) {
            return None;
        }
        match (column.physical_type(), column.converted_type()) {
            (Type::INT32 | Type::INT64, NONE | INT_8 | INT_16 | INT_32 | INT_64) => Some(Number::Signed),
            (Type::INT32 | Type::INT64, UINT_8 | UINT_16 | UINT_32 | UINT_64) => Some(Number::Unsigned),
            (Type::FLOAT | Type::DOUBLE, NONE) => Some(Number::Float),
            _ => None,
        }
    }
}

/// The type of a column of integers.
pub(crate) fn integer_of(column: &ColumnDescriptor) -> Option<Integer> {
    use ConvertedType::*;
    Some(match (Number::of(column)?, column.converted_type(), column.physical_type()) {
        (Number::Float, ..) => return None,
        (Number::Signed, _, Type::INT64) => Integer::I64,
        (Number::Unsigned, _, Type::INT64) => Integer::U64,
        (_, INT_8, _) => Integer::I8,
        (_, UINT_8, _) => Integer::U8,
        (_, INT_16, _) => Integer::I16,
        (_, UINT_16, _) => Integer::U16,
        (Number::Signed, ..) => Integer::I32,
        (Number::Unsigned, ..) => Integer::U32,
    })
}

pub(super) enum Fault {
    Damaged(String),
    /// `index` counts from the start of the batch.
    Value {
        index: usize,
        problem: String,
    },
}

pub(super) struct NumberColumn {
    reader: ColumnReader,
    number: Number,
    /// For each row of the batch, 0 if it is null. Empty if the column allows no nulls.
    levels: Vec<i16>,
    /// The batch's values that are not null, in one of these as the column stores them, and then widened.
    narrow_integers: Vec<i32>,
    narrow_floats: Vec<f32>,
    integers: Vec<i64>,
    floats: Vec<f64>,
}

impl NumberColumn {
    pub(super) fn open(
        file: Arc<impl ChunkReader + 'static>,
        group: &RowGroupMetaData,
        index: usize,
        number: Number,
        skipped_rows: usize,
    ) -> Result<NumberColumn, ParquetError> {
        let chunk = group.column(index);
        let pages = SerializedPageReader::new(file, chunk, group.num_rows().try_into()?, None)?;
        let mut reader =
            get_column_reader(chunk.column_descr_ptr(), CheckedPages::new(Box::new(pages), group, index));
        let skipped = match &mut reader {
            ColumnReader::Int32ColumnReader(reader) => reader.skip_records(skipped_rows)?,
            ColumnReader::Int64ColumnReader(reader) => reader.skip_records(skipped_rows)?,
            ColumnReader::FloatColumnReader(reader) => reader.skip_records(skipped_rows)?,
            ColumnReader::DoubleColumnReader(reader) => reader.skip_records(skipped_rows)?,
            _ => unreachable!("a column of numbers"),
        };
        expect_rows(skipped, skipped_rows)?;
        Ok(NumberColumn {
            reader,
            number,
            levels: Vec::new(),
            narrow_integers: Vec::new(),
            narrow_floats: Vec::new(),
            integers: Vec::new(),
            floats: Vec::new(),
        })
    }

    pub(super) fn next_ids(&mut self, rows: usize) -> Result<&[u64], Fault> {
        guarded(|| self.decode(rows)).map_err(Fault::Damaged)?;
        if self.integers.len() < rows {
            return Err(null_id(&self.levels));
        }
        Ok(bytemuck::cast_slice(&self.integers))
    }

    /// A null is a weight of 1.
    pub(super) fn next_weights(&mut self, rows: usize, allowed: Weights) -> Result<&[f64], Fault> {
        guarded(|| self.decode(rows)).map_err(Fault::Damaged)?;
        match self.number {
            Number::Signed => refill(&mut self.floats, &self.integers, |weight| weight as f64),
            Number::Unsigned => refill(&mut self.floats, &self.integers, |weight| weight as u64 as f64),
            Number::Float => {}
        }
        if self.floats.len() < rows {
            let mut present = self.floats.iter().copied();
            let weight = |&level| if level == 0 { None } else { present.next() };
            self.floats = self.levels.iter().map(weight).map(|weight| weight.unwrap_or(1.0)).collect();
        }
        for (index, &weight) in self.floats.iter().enumerate() {
            if let Err(fault) = check_weight(weight, allowed) {
                return Err(Fault::Value { index, problem: format!("the weight {weight} {fault}") });
            }
        }
        Ok(&self.floats)
    }

    /// Leaves the next rows in `integers` or `floats`.
    fn decode(&mut self, rows: usize) -> Result<(), ParquetError> {
        let levels = &mut self.levels;
        match &mut self.reader {
            ColumnReader::Int64ColumnReader(reader) => read_rows(reader, rows, levels, &mut self.integers)?,
            ColumnReader::DoubleColumnReader(reader) => read_rows(reader, rows, levels, &mut self.floats)?,
            ColumnReader::Int32ColumnReader(reader) => {
                read_rows(reader, rows, levels, &mut self.narrow_integers)?;
                match self.number {
                    Number::Unsigned => {
                        refill(&mut self.integers, &self.narrow_integers, |id| (id as u32).into())
                    }
                    _ => refill(&mut self.integers, &self.narrow_integers, i64::from),
                }
            }
            ColumnReader::FloatColumnReader(reader) => {
                read_rows(reader, rows, levels, &mut self.narrow_floats)?;
                refill(&mut self.floats, &self.narrow_floats, f64::from);
            }
            _ => unreachable!("a column of numbers"),
        }
        Ok(())
    }
}

pub(super) fn null_id(levels: &[i16]) -> Fault {
    let index = levels.iter().take_while(|&&level| level != 0).count();
    Fault::Value { index, problem: "the id is null; filter such rows out".to_owned() }
}

pub(super) fn read_rows<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    rows: usize,
    levels: &mut Vec<i16>,
    values: &mut Vec<T::T>,
) -> Result<(), ParquetError> {
    levels.clear();
    values.clear();
    let (read, _, _) = reader.read_records(rows, Some(levels), None, values)?;
    expect_rows(read, rows)
}

pub(super) fn expect_rows(found: usize, expected: usize) -> Result<(), ParquetError> {
    if found == expected { Ok(()) } else { Err(ParquetError::EOF("a column has too few rows".to_owned())) }
}

fn refill<From: Copy, To>(into: &mut Vec<To>, from: &[From], convert: impl Fn(From) -> To) {
    into.clear();
    into.extend(from.iter().copied().map(convert));
}
