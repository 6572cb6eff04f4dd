//! Finding the wanted columns in a file's schema, and checking their types.

use std::ops::Range;

use lockstep_protocol::Ids;
use parquet::file::metadata::{FileMetaData, RowGroupMetaData};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

use super::cells::CellKind;
use super::strings::{holds_bytes, holds_strings};
use super::units::{note, units};
use crate::reader::batch::NumberOf;
use crate::reader::columns::{Columns, Request, Table};
use crate::reader::names;

/// A column that will be read.
pub(super) struct Leaf<'a> {
    pub(super) index: usize,
    pub(super) name: &'a str,
    pub(super) kind: CellKind<'a>,
}

pub(crate) struct Chosen<'a> {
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

impl<'a> Chosen<'a> {
    pub(super) fn ids(&self) -> impl Iterator<Item = &Leaf<'a>> {
        [&self.source].into_iter().chain(&self.target)
    }

    /// The least range of the file that holds these columns of `group`.
    pub(super) fn bytes_in(&self, group: &RowGroupMetaData) -> Range<u64> {
        let others = self.target.iter().chain(&self.weight).map(|leaf| leaf.bytes_in(group));
        others.fold(self.source.bytes_in(group), |all, one| all.start.min(one.start)..all.end.max(one.end))
    }
}

pub(super) fn choose_columns<'a>(
    url: &str,
    metadata: &'a FileMetaData,
    request: &Request,
    strings: Option<NumberOf<'a>>,
) -> Result<Chosen<'a>, String> {
    let schema = metadata.schema_descr();
    let (names, columns) = (column_names(schema), choose_fields(url, metadata, request)?);
    let refusal = |field: usize, what: &str, remedy: &str| {
        let (name, option) = (names[field], request.table.option());
        format!("column {name:?} does not hold {what}; {remedy}, or choose {option} from {names:?}")
    };
    let of_kind = |field, kind: CellKind<'a>| leaf(schema, field, |it| kind.suits(it).then_some(kind));
    let ids_all_hold = |is_wanted| ids_all_hold(schema, columns, is_wanted);
    let id = |field| match strings {
        None => of_kind(field, CellKind::Integers).ok_or_else(|| {
            let remedy = if ids_all_hold(holds_strings) {
                "pass --ids string"
            } else if ids_all_hold(holds_bytes) {
                "pass --ids binary"
            } else {
                "cast it"
            };
            refusal(field, "integers, as vertex ids must", remedy)
        }),
        Some(number_of) if request.ids == Ids::Binary => of_kind(field, CellKind::Bytes(number_of))
            .ok_or_else(|| refusal(field, "raw bytes, as it must with --ids binary", "cast it")),
        Some(number_of) => of_kind(field, CellKind::Strings(number_of)).ok_or_else(|| {
            let remedy =
                if ids_all_hold(|it| CellKind::Integers.suits(it)) { "leave that out" } else { "cast it" };
            refusal(field, "strings, as it must with --ids string", remedy)
        }),
    };
    let weight = |field| {
        of_kind(field, CellKind::Floats).ok_or_else(|| refusal(field, "numbers, as weights must", "cast it"))
    };
    Ok(Chosen {
        source: id(columns.source)?,
        target: columns.target.map(id).transpose()?,
        weight: columns.weight.map(weight).transpose()?,
    })
}

/// Whether the columns of ids are marked as text. Bare bytes could be binary ids too.
pub(super) fn has_string_ids(url: &str, metadata: &FileMetaData, request: &Request) -> bool {
    let is_text = |it: &ColumnDescriptor| holds_strings(it) && !holds_bytes(it);
    choose_fields(url, metadata, request).is_ok_and(|it| ids_all_hold(metadata.schema_descr(), it, is_text))
}

fn ids_all_hold(
    schema: &SchemaDescriptor,
    columns: Columns,
    is_wanted: fn(&ColumnDescriptor) -> bool,
) -> bool {
    let holds = |field| leaf(schema, field, |it| is_wanted(it).then_some(CellKind::Integers)).is_some();
    holds(columns.source) && columns.target.is_none_or(holds)
}

/// An index of pandas that has a name counts as a column. If it is a range, only the file's metadata has it.
pub(super) fn choose_fields(
    url: &str,
    metadata: &FileMetaData,
    request: &Request,
) -> Result<Columns, String> {
    let (mut names, index) = (column_names(metadata.schema_descr()), range_index(metadata));
    let stored = names.len();
    // An index that merely numbers the edges cannot be their weight.
    let could_be_chosen =
        |name: &&str| request.table != Table::Edges || names::is_well_known(name) || names::is_numbered(name);
    let number = index["name"].as_u64().map(|it| it.to_string());
    let unstored = index["name"]
        .as_str()
        .or(number.as_deref())
        .filter(|name| could_be_chosen(name) && !names.contains(name));
    names.extend(unstored);
    let columns = request.by_typed_name(url, &names, units(metadata), is_output(metadata))?;
    if [Some(columns.source), columns.target, columns.weight].contains(&Some(stored)) {
        return Err(format!(
            "pandas has kept the index {:?} only in the file's metadata; write the file with index=True, or pass {} \
             to choose among {:?}",
            names[stored],
            request.table.option(),
            &names[..stored]
        ));
    }
    let is_another_range = !index.is_null() && (index["start"] != 0 || index["step"] != 1);
    if is_another_range || names.iter().any(|name| names::is_row_label(name)) {
        request.check_beside_an_index(names[columns.source])?;
    }
    Ok(columns)
}

/// Whether a job has written the file. Other users of the same library write through Arrow, which leaves its schema behind.
/// The Python package marks a result that it has written again.
fn is_output(metadata: &FileMetaData) -> bool {
    note(metadata, "lockstep:output").is_some()
        || metadata.created_by().is_some_and(|writer| writer.starts_with("parquet-rs "))
            && metadata.key_value_metadata().is_none_or(Vec::is_empty)
            && metadata.schema().name() == "schema"
            && column_names(metadata.schema_descr()).first() == Some(&"id")
}

/// Returns pandas' description of an index that is a range, or else null.
fn range_index(metadata: &FileMetaData) -> serde_json::Value {
    let find = || {
        let pandas: serde_json::Value = serde_json::from_str(note(metadata, "pandas")?).ok()?;
        pandas["index_columns"].as_array()?.iter().find(|index| index["kind"] == "range").cloned()
    };
    find().unwrap_or_default()
}

pub(super) fn column_names(schema: &SchemaDescriptor) -> Vec<&str> {
    schema.root_schema().get_fields().iter().map(|field| field.name()).collect()
}

/// `None` unless the column of a top-level `field` is of some kind.
pub(super) fn leaf<'a>(
    schema: &'a SchemaDescriptor,
    field: usize,
    kind_of: impl Fn(&ColumnDescriptor) -> Option<CellKind<'a>>,
) -> Option<Leaf<'a>> {
    let index = (0..schema.num_columns()).find(|&index| schema.get_column_root_idx(index) == field)?;
    let name = schema.root_schema().get_fields()[field].name();
    Some(Leaf { index, name, kind: kind_of(&schema.column(index))? })
}
