//! How values appear in the output, in the columns that follow `id`.

use std::fmt::Display;

#[derive(Clone, Debug, PartialEq)]
pub enum Column {
    F64(Vec<f64>),
    U64(Vec<u64>),
    I64(Vec<i64>),
    Text(Vec<String>),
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

outputs!(f32 => F64, f64 => F64, bool => U64, u32 => U64, u64 => U64, i32 => I64, i64 => I64, String => Text);

/// Written as text, with spaces between the items.
impl<T: Display> Output for Vec<T> {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        let text = |items: &Vec<T>| Vec::from_iter(items.iter().map(T::to_string)).join(" ");
        vec![("value", Column::Text(values.iter().map(text).collect()))]
    }
}
