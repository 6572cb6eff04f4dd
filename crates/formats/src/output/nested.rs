//! Nested cells as Parquet, which keeps each number or string of a type in a column of its own, with two levels that say
//! where in its row it belongs (Melnik et al., *Dremel*, 2010).

use std::sync::Arc;

use lockstep_program::{Cell, CellType};
use parquet::basic::{LogicalType, Repetition, Type as PhysicalType};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::ByteArray;
use parquet::errors::{ParquetError, Result};
use parquet::schema::types::Type;

use super::column::IdKind;

pub(super) fn schema(name: &str, of: &CellType, ids: IdKind, repetition: Repetition) -> Result<Arc<Type>> {
    let group = |name, repetition, logical, fields| {
        let builder = Type::group_type_builder(name).with_repetition(repetition);
        builder.with_logical_type(logical).with_fields(fields).build().map(Arc::new)
    };
    let all = |fields: &[(String, CellType)]| {
        fields.iter().map(|(name, of)| schema(name, of, ids, Repetition::REQUIRED)).collect::<Result<_>>()
    };
    // The format prescribes the levels of lists and maps, and their names.
    let (physical, logical) = match of {
        CellType::Optional(inner) => return schema(name, inner, ids, Repetition::OPTIONAL),
        CellType::Record(fields) => return group(name, repetition, None, all(fields)?),
        CellType::List(item) => {
            let item = schema("element", item, ids, Repetition::REQUIRED)?;
            let items = group("list", Repetition::REPEATED, None, vec![item])?;
            return group(name, repetition, Some(LogicalType::List), vec![items]);
        }
        CellType::Map(fields) => {
            let entries = group("key_value", Repetition::REPEATED, None, all(&fields[..])?)?;
            return group(name, repetition, Some(LogicalType::Map), vec![entries]);
        }
        CellType::F64 => (PhysicalType::DOUBLE, None),
        CellType::I64 => (PhysicalType::INT64, None),
        CellType::Bool => (PhysicalType::BOOLEAN, None),
        CellType::Text => IdKind::Text.parquet_types(),
        CellType::Bytes => IdKind::Bytes.parquet_types(),
        CellType::Json => (PhysicalType::BYTE_ARRAY, Some(LogicalType::Json)),
        CellType::Id => ids.parquet_types(),
    };
    let leaf = Type::primitive_type_builder(name, physical).with_logical_type(logical);
    leaf.with_repetition(repetition).build().map(Arc::new)
}

/// What one of Parquet's columns has of the unfinished group. Only the vector for its type is used.
#[derive(Clone, Default)]
pub(super) struct Leaf {
    defined: Vec<i16>,
    repeated: Vec<i16>,
    pub(super) integers: Vec<i64>,
    pub(super) floats: Vec<f64>,
    pub(super) texts: Vec<ByteArray>,
}

/// The place of a cell in its row.
#[derive(Clone, Copy, Default)]
struct Levels {
    /// So many of the lists and optional cells around it are present.
    defined: i16,
    /// This is the depth of the list to which it adds an item, or 0 if it begins a row.
    repeated: i16,
    /// So many lists are around it.
    depth: i16,
}

/// Adds a row's `cell` to the `leaves` of its type. Returns about how many bytes those have grown by.
pub(super) fn shred(cell: &Cell, of: &CellType, ids: IdKind, leaves: &mut [Leaf]) -> Result<usize> {
    let mut shredder = Shredder { leaves, ids, bytes: 0 };
    shredder.add(cell, of, Levels::default(), 0).map(|_| shredder.bytes)
}

struct Shredder<'a> {
    leaves: &'a mut [Leaf],
    ids: IdKind,
    bytes: usize,
}

impl Shredder<'_> {
    /// The type's leaves begin at `first`, and this returns where they end.
    fn add(&mut self, cell: &Cell, of: &CellType, levels: Levels, first: usize) -> Result<usize> {
        match of {
            CellType::Optional(_) if *cell == Cell::Null => Ok(self.mark(levels, first, of.leaves().len())),
            CellType::Optional(inner) => {
                self.add(cell, inner, Levels { defined: levels.defined + 1, ..levels }, first)
            }
            CellType::Record(fields) => self.add_fields(cell, fields, levels, first),
            CellType::List(_) | CellType::Map(_) if cell.parts().is_empty() => {
                Ok(self.mark(levels, first, of.leaves().len()))
            }
            CellType::List(item) => {
                items(cell, levels).try_fold(first, |_, (cell, levels)| self.add(cell, item, levels, first))
            }
            CellType::Map(fields) => items(cell, levels)
                .try_fold(first, |_, (cell, levels)| self.add_fields(cell, &fields[..], levels, first)),
            _ => self.add_leaf(cell, of, first).map(|()| self.mark(levels, first, 1)),
        }
    }

    fn add_fields(
        &mut self,
        cell: &Cell,
        fields: &[(String, CellType)],
        levels: Levels,
        first: usize,
    ) -> Result<usize> {
        cell.parts()
            .iter()
            .zip(fields)
            .try_fold(first, |next, (cell, field)| self.add(cell, &field.1, levels, next))
    }

    fn add_leaf(&mut self, cell: &Cell, of: &CellType, nth: usize) -> Result<()> {
        let leaf = &mut self.leaves[nth];
        match cell {
            Cell::F64(number) => leaf.floats.push(*number),
            Cell::I64(number) => leaf.integers.push(*number),
            Cell::Id(id) => leaf.integers.push(id.cast_signed()),
            Cell::Bool(flag) => leaf.integers.push((*flag).into()),
            Cell::Text(id) if (of, self.ids) == (&CellType::Id, IdKind::Bytes) => {
                leaf.texts.push(binary_id(id)?)
            }
            Cell::Text(text) => leaf.texts.push(text.as_str().into()),
            Cell::Bytes(bytes) => leaf.texts.push(bytes.clone().into()),
            Cell::Null | Cell::Parts(_) => panic!("{cell:?} is no {of:?}"),
        }
        self.bytes += leaf.texts.last().map_or(0, |text| size_of::<ByteArray>() + text.len());
        Ok(())
    }

    fn mark(&mut self, levels: Levels, first: usize, count: usize) -> usize {
        for leaf in &mut self.leaves[first..first + count] {
            leaf.defined.push(levels.defined);
            leaf.repeated.push(levels.repeated);
        }
        self.bytes += count * size_of::<(i64, Levels)>();
        first + count
    }
}

fn items(list: &Cell, levels: Levels) -> impl Iterator<Item = (&Cell, Levels)> {
    let (defined, depth) = (levels.defined + 1, levels.depth + 1);
    let place =
        move |nth| Levels { defined, depth, repeated: if nth == 0 { levels.repeated } else { depth } };
    list.parts().iter().zip((0usize..).map(place))
}

/// The `id` is in hexadecimal.
pub(super) fn binary_id(id: &str) -> Result<ByteArray> {
    hex::decode(id).map(Into::into).map_err(|_| ParquetError::General(format!("the id {id:?} is not binary")))
}

impl Leaf {
    /// Gives levels to the items of so many `rows`, which are lists of one `length`.
    pub(super) fn mark_lists(&mut self, rows: usize, length: usize) {
        self.defined = vec![1; rows * length];
        self.repeated = Vec::from_iter((0..rows * length).map(|nth| i16::from(nth % length > 0)));
    }

    /// Leaves it empty. A flat column has no levels.
    pub(super) fn write(&mut self, column: &mut ColumnWriter) -> Result<()> {
        let [defined, repeated] =
            [&self.defined, &self.repeated].map(|it| (!it.is_empty()).then_some(&it[..]));
        let integers = self.integers.iter().copied();
        match column {
            ColumnWriter::BoolColumnWriter(it) => {
                it.write_batch(&Vec::from_iter(integers.map(|it| it != 0)), defined, repeated)
            }
            ColumnWriter::Int32ColumnWriter(it) => {
                it.write_batch(&Vec::from_iter(integers.map(|it| it as i32)), defined, repeated)
            }
            ColumnWriter::Int64ColumnWriter(it) => it.write_batch(&self.integers, defined, repeated),
            ColumnWriter::DoubleColumnWriter(it) => it.write_batch(&self.floats, defined, repeated),
            ColumnWriter::ByteArrayColumnWriter(it) => it.write_batch(&self.texts, defined, repeated),
            _ => unreachable!("the schema has no other types"),
        }?;
        [&mut self.defined, &mut self.repeated].into_iter().for_each(Vec::clear);
        self.integers.clear();
        self.floats.clear();
        self.texts.clear();
        Ok(())
    }
}
