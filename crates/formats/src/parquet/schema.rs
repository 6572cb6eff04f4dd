//! Finding the wanted columns in a file's schema, and checking their types.

use std::ops::Range;

use parquet::file::metadata::RowGroupMetaData;
use parquet::schema::types::SchemaDescriptor;

use super::Number;
use crate::columns::Request;

/// A column that will be read.
pub(super) struct Leaf<'a> {
    pub(super) index: usize,
    pub(super) name: &'a str,
    pub(super) number: Number,
}

pub(super) struct Chosen<'a> {
    pub(super) source: Leaf<'a>,
    pub(super) target: Option<Leaf<'a>>,
    pub(super) weight: Option<Leaf<'a>>,
}

impl Leaf<'_> {
    pub(super) fn bytes_in(&self, group: &RowGroupMetaData) -> Range<u64> {
        let (start, bytes) = group.column(self.index).byte_range();
        start..start.saturating_add(bytes)
    }
}

impl Chosen<'_> {
    /// The least range of the file that holds these columns of `group`.
    pub(super) fn bytes_in(&self, group: &RowGroupMetaData) -> Range<u64> {
        let others = self.target.iter().chain(&self.weight).map(|leaf| leaf.bytes_in(group));
        others.fold(self.source.bytes_in(group), |all, one| all.start.min(one.start)..all.end.max(one.end))
    }
}

pub(super) fn choose_columns<'a>(
    schema: &'a SchemaDescriptor,
    request: &Request,
) -> Result<Chosen<'a>, String> {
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
