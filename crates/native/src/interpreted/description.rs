//! What Python says of a program that it has loaded.

use lockstep_program::{Cell, CellType, Column, Json, NamedColumn};
use serde::{Deserialize, Deserializer, de};

use super::plain::{IdCell, take_cell};
use crate::manifest::Declared;

#[derive(Deserialize)]
pub struct Description {
    #[serde(flatten)]
    pub declared: Declared,
    pub is_undirected: bool,
    pub has_master: bool,
    pub has_expand: bool,
    pub value: Columns,
    #[serde(deserialize_with = "cell_type")]
    pub message: CellType,
    pub aggregators: Vec<Columns>,
    pub parameters: Vec<Parameter>,
}

/// How a datum is shown: as one column, or as a column for each field of a record.
#[derive(Deserialize)]
pub struct Columns {
    is_split: bool,
    pub heads: Vec<Head>,
}

#[derive(Deserialize)]
pub struct Head {
    pub name: String,
    #[serde(rename = "type", deserialize_with = "cell_type")]
    pub of: CellType,
    /// If there is one, the column has arrays of so many numbers.
    length: Option<usize>,
    /// Whether a compiled program could have the datum, and would write a bool as 0 or 1.
    is_of_words: bool,
}

#[derive(Deserialize)]
pub struct Parameter {
    pub name: String,
    pub holds_ids: bool,
    /// Whether its option is read as a literal of Python.
    #[serde(default)]
    pub is_literal: bool,
    /// An int of some names is a vertex if the ids are strings.
    pub holds_string_ids: bool,
    pub is_required: bool,
    /// This is set only if the default is an id, which the engine must look up too.
    pub default: Option<String>,
}

impl Columns {
    /// Returns each head with its part of a `datum`.
    pub fn cells(&self, mut datum: &[u8], id: IdCell) -> impl Iterator<Item = (&Head, Cell)> {
        if self.is_split {
            super::plain::take_token(&mut datum);
        }
        self.heads.iter().map(move |head| (head, take_cell(&head.of, &mut datum, id)))
    }

    /// Whether the data differ in size.
    pub fn may_grow(&'static self) -> bool {
        self.heads.iter().any(|head| matches!(head.empty_column(), Column::Nested(..)))
    }

    /// Returns the names of the columns whose types pass the `test`.
    pub fn names_where(&self, test: impl Fn(&CellType) -> bool) -> impl Iterator<Item = &str> {
        self.heads.iter().filter(move |head| test(&head.of)).map(|head| head.name.as_str())
    }

    pub fn of_all<'a>(&'static self, data: impl Iterator<Item = &'a [u8]>, id: IdCell) -> Vec<NamedColumn> {
        let mut columns =
            Vec::from_iter(self.heads.iter().map(|head| (head.name.as_str(), head.empty_column())));
        for datum in data {
            columns
                .iter_mut()
                .zip(self.cells(datum, id))
                .for_each(|(column, (_, cell))| push(&mut column.1, cell));
        }
        columns
    }
}

impl Head {
    /// What a compiled program can have too is written as that would write it.
    fn empty_column(&'static self) -> Column {
        let flat = |of: &CellType| match of {
            CellType::F64 => Some(Column::F64(Vec::new())),
            CellType::I64 => Some(Column::I64(Vec::new())),
            CellType::Id => Some(Column::U64(Vec::new())),
            CellType::Bool if self.is_of_words => Some(Column::U64(Vec::new())),
            _ => None,
        };
        let column = match (&self.of, self.length) {
            (CellType::List(item), Some(length)) => {
                flat(item).map(|it| Column::Lists { length, items: it.into() })
            }
            (of, _) => flat(of),
        };
        column.unwrap_or(Column::Nested(&self.of, Vec::new()))
    }
}

fn push(column: &mut Column, cell: Cell) {
    match (column, cell) {
        (Column::Nested(_, cells), cell) => cells.push(cell),
        (Column::Lists { items, .. }, Cell::Parts(parts)) => parts.into_iter().for_each(|it| push(items, it)),
        (Column::F64(all), Cell::F64(number)) => all.push(number),
        (Column::I64(all), Cell::I64(number)) => all.push(number),
        (Column::U64(all), Cell::Id(id)) => all.push(id),
        (Column::U64(all), Cell::Bool(flag)) => all.push(flag.into()),
        (_, cell) => panic!("{cell:?} is of another type than its column"),
    }
}

fn cell_type<'de, D: Deserializer<'de>>(json: D) -> Result<CellType, D::Error> {
    let json = Json::deserialize(json)?;
    parse(&json).ok_or_else(|| de::Error::custom(format!("{json} is no type")))
}

/// This reads what `describe` in `datatypes.py` writes.
fn parse(json: &Json) -> Option<CellType> {
    let Some((name, inner)) = json.as_object().and_then(|object| object.iter().next()) else {
        let names = ["f64", "i64", "bool", "text", "bytes", "json", "id"];
        let leaves = [
            CellType::F64,
            CellType::I64,
            CellType::Bool,
            CellType::Text,
            CellType::Bytes,
            CellType::Json,
            CellType::Id,
        ];
        return names.into_iter().zip(leaves).find_map(|(name, leaf)| (json == name).then_some(leaf));
    };
    let field = |field: &Json| Some((field[0].as_str()?.to_owned(), parse(&field[1])?));
    let fields = || inner.as_array()?.iter().map(field).collect::<Option<Vec<_>>>();
    match name.as_str() {
        "optional" => Some(CellType::Optional(parse(inner)?.into())),
        "list" => Some(CellType::List(parse(inner)?.into())),
        "map" => Some(CellType::Map(fields()?.try_into().ok()?)),
        "record" => Some(CellType::Record(fields()?)),
        _ => None,
    }
}
