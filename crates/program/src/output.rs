//! How values appear in the output, in the columns that follow `id`.

use std::fmt::Display;

use crate::{Cell, CellType, VertexId};

#[derive(Clone, Debug, PartialEq)]
pub enum Column {
    F64(Vec<f64>),
    U64(Vec<u64>),
    I64(Vec<i64>),
    Text(Vec<String>),
    /// Each entry is a list of `length` items, which is at least 1. `items` has them all, and holds no lists itself.
    /// Parquet has a type for lists, and in text the items have spaces between them.
    Lists {
        length: usize,
        items: Box<Column>,
    },
    /// Parquet has types for these too. In text, a list or a record is JSON, and a null is an empty field.
    Nested(&'static CellType, Vec<Cell>),
}

impl Column {
    /// Returns the items of its lists, or itself if it has none.
    pub fn items(&self) -> &Column {
        match self {
            Column::Lists { items, .. } => items,
            column => column,
        }
    }

    /// Visits the numbers that stand for vertices, if this is a column of ids that is not text.
    pub fn for_each_id(&self, visit: &mut dyn FnMut(VertexId)) {
        match self.items() {
            Column::U64(ids) => ids.iter().copied().for_each(visit),
            Column::Nested(_, cells) => cells.iter().for_each(|cell| cell.for_each_id(visit)),
            _ => {}
        }
    }

    /// Returns the length of its lists, if it has any.
    pub fn list_length(&self) -> Option<usize> {
        match self {
            Column::Lists { length, .. } => Some(*length),
            _ => None,
        }
    }
}

pub type NamedColumn = (&'static str, Column);

/// What some vertices give in the output. See [`Program::rows`](crate::Program::rows).
#[derive(Clone, Debug, PartialEq)]
pub struct Rows {
    /// For each row, the index of its vertex among those that were asked for. `None` stands for one row each.
    pub vertices: Option<Vec<usize>>,
    /// Each column has an entry for each row. Their names and variants are the same in every call.
    pub columns: Vec<NamedColumn>,
}

/// A value that can be written as a result. A value with working state writes only its result.
pub trait Output: Sized {
    /// At least one column, each with an entry for each value. Their names and variants are the same
    /// in every call. The first is usually named `value`.
    fn columns(values: &[Self]) -> Vec<NamedColumn>;
}

macro_rules! outputs {
    ($($value:ty => $variant:ident),*) => {$(
        impl Output for $value {
            fn columns(values: &[Self]) -> Vec<NamedColumn> {
                vec![("value", Column::$variant(values.iter().cloned().map(Into::into).collect()))]
            }
        }
    )*};
}

outputs!(f32 => F64, f64 => F64, bool => U64, u8 => U64, u16 => U64, u32 => U64, u64 => U64, i8 => I64, i16 => I64, i32 => I64, i64 => I64, String => Text);

/// The names of a tuple's columns.
const NUMBERED: [&str; 16] = [
    "value", "value_2", "value_3", "value_4", "value_5", "value_6", "value_7", "value_8", "value_9",
    "value_10", "value_11", "value_12", "value_13", "value_14", "value_15", "value_16",
];

macro_rules! tuples {
    ($(($($field:tt $part:ident),*))*) => {$(
        /// The parts' columns are named `value`, `value_2` and so on. There may be 16.
        impl<$($part: Output + Clone),*> Output for ($($part,)*) {
            fn columns(values: &[Self]) -> Vec<NamedColumn> {
                let parts = [$($part::columns(&Vec::from_iter(values.iter().map(|it| it.$field.clone())))),*];
                parts.into_iter().flatten().enumerate().map(|(nth, (_, column))| (NUMBERED[nth], column)).collect()
            }
        }
    )*};
}

tuples!((0 A, 1 B) (0 A, 1 B, 2 C) (0 A, 1 B, 2 C, 3 D));

/// Written as text, with spaces between the [items](as_list_item).
impl<T: Display> Output for Vec<T> {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        let text = |items: &Vec<T>| {
            Vec::from_iter(items.iter().map(|item| as_list_item(&item.to_string()))).join(" ")
        };
        vec![("value", Column::Text(values.iter().map(text).collect()))]
    }
}

/// Spaces part the items of a list, so a string that could be misread is quoted as in RFC 4180.
pub fn as_list_item(string: &str) -> String {
    let is_plain = !string.is_empty() && !string.contains(|it: char| it == '"' || it.is_whitespace());
    if is_plain { string.to_owned() } else { format!("\"{}\"", string.replace('"', "\"\"")) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Array;

    #[test]
    fn a_tuple_has_a_column_for_each_part_and_an_array_is_a_list() {
        let values = [(0.5, (7u64, Array([Array([1i64, 2]), Array([3, 4])])))];
        let lists = Column::Lists { length: 4, items: Box::new(Column::I64(vec![1, 2, 3, 4])) };
        let expected =
            [("value", Column::F64(vec![0.5])), ("value_2", Column::U64(vec![7])), ("value_3", lists)];
        assert_eq!(Output::columns(&values), expected);
    }

    #[test]
    fn the_items_of_a_list_can_be_told_apart() {
        let lists = [vec!["new york", "x"], vec!["new", "york x"], vec!["", "6\""], vec![]];
        let expected = [r#""new york" x"#, r#"new "york x""#, r#""" "6""""#, ""];
        assert_eq!(Output::columns(&lists), [("value", Column::Text(expected.map(Into::into).into()))]);
    }
}
