//! How values appear in the output's `value` column.

#[derive(Clone, Debug, PartialEq)]
pub enum Column {
    F64(Vec<f64>),
    U64(Vec<u64>),
    I64(Vec<i64>),
    Text(Vec<String>),
}

/// A value that can be written as a result. A value with working state writes only its result.
pub trait Output: Sized {
    /// One entry for each value, and always the same variant.
    fn column(values: &[Self]) -> Column;
}

macro_rules! outputs {
    ($($value:ty => $variant:ident),*) => {$(
        impl Output for $value {
            fn column(values: &[Self]) -> Column {
                Column::$variant(values.iter().cloned().map(Into::into).collect())
            }
        }
    )*};
}

outputs!(f32 => F64, f64 => F64, bool => U64, u32 => U64, u64 => U64, i32 => I64, i64 => I64, String => Text);
