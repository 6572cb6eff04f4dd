//! The entries of a column that has lists of any length, records or nulls, nested to any depth.

use crate::{Datum, Json, VertexId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CellType {
    F64,
    I64,
    Bool,
    Text,
    Bytes,
    /// Its cell is text.
    Json,
    /// The output has it in the input's type, if the program names its column among the
    /// [`id_columns`](crate::Program::id_columns).
    Id,
    Optional(Box<CellType>),
    List(Box<CellType>),
    /// It is a list of records of a key and a value. The key is neither optional nor nested.
    Map(Box<[(String, CellType); 2]>),
    /// It has at least one field.
    Record(Vec<(String, CellType)>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Cell {
    Null,
    F64(f64),
    I64(i64),
    Bool(bool),
    Text(String),
    Bytes(Vec<u8>),
    Id(VertexId),
    /// These are the items of a list or a map, or the fields of a record.
    Parts(Vec<Cell>),
}

impl CellType {
    /// Returns the types of the numbers and strings in it, in order.
    pub fn leaves(&self) -> Vec<&CellType> {
        match self {
            CellType::Optional(inner) | CellType::List(inner) => inner.leaves(),
            CellType::Map(fields) => fields.iter().flat_map(|field| field.1.leaves()).collect(),
            CellType::Record(fields) => fields.iter().flat_map(|field| field.1.leaves()).collect(),
            leaf => vec![leaf],
        }
    }

    pub fn has_ids(&self) -> bool {
        self.leaves().contains(&&CellType::Id)
    }

    /// Returns a `cell` of this type as JSON, with what `id` makes of each id. A record is an object, and so is a map,
    /// whose keys become strings.
    pub fn to_json(&self, cell: &Cell, id: &dyn Fn(VertexId) -> Json) -> Json {
        match (self, cell) {
            (_, Cell::Null) => Json::Null,
            (CellType::Optional(inner), _) => inner.to_json(cell, id),
            (_, Cell::F64(number)) => number.to_json(),
            (_, Cell::I64(number)) => (*number).into(),
            (_, Cell::Bool(flag)) => (*flag).into(),
            (_, Cell::Text(text)) => text.as_str().into(),
            (_, Cell::Bytes(bytes)) => String::from_iter(bytes.iter().map(|it| format!("{it:02x}"))).into(),
            (_, Cell::Id(vertex)) => id(*vertex),
            (CellType::Record(fields), _) => {
                let fields = fields.iter().zip(cell.parts());
                fields.map(|((name, of), field)| (name.clone(), of.to_json(field, id))).collect()
            }
            (CellType::Map(fields), _) => {
                let entry = |entry: &Cell| {
                    let [key, value] = [0, 1].map(|nth| fields[nth].1.to_json(&entry.parts()[nth], id));
                    (key.as_str().map_or_else(|| key.to_string(), str::to_owned), value)
                };
                cell.parts().iter().map(entry).collect()
            }
            (CellType::List(item), _) => cell.parts().iter().map(|it| item.to_json(it, id)).collect(),
            _ => panic!("{cell:?} is no {self:?}"),
        }
    }
}

impl Cell {
    pub fn parts(&self) -> &[Cell] {
        if let Cell::Parts(parts) = self { parts } else { &[] }
    }

    pub fn for_each_id(&self, visit: &mut dyn FnMut(VertexId)) {
        match self {
            Cell::Id(id) => visit(*id),
            _ => self.parts().iter().for_each(|part| part.for_each_id(visit)),
        }
    }

    pub fn replace_ids(&mut self, replacement: &mut dyn FnMut(VertexId) -> Cell) {
        match self {
            Cell::Id(id) => *self = replacement(*id),
            Cell::Parts(parts) => parts.iter_mut().for_each(|part| part.replace_ids(replacement)),
            _ => {}
        }
    }
}
