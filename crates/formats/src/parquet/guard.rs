//! What can go wrong while a column is decoded. The Parquet library panics on some damaged files, which here becomes an error.

use crate::file::panics::catch_quietly;

/// Runs `decode`, whose state the caller must drop after an error.
pub(crate) fn guarded<T>(decode: impl FnOnce() -> parquet::errors::Result<T>) -> Result<T, String> {
    match catch_quietly(decode) {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(_) => Err("its data cannot be decoded".to_owned()),
    }
}

pub(super) enum Fault {
    Damaged(String),
    /// `index` counts from the start of the batch.
    Value {
        index: usize,
        problem: String,
    },
}

impl Fault {
    pub(super) fn undecodable() -> Fault {
        Fault::Damaged("a page cannot be decoded".to_owned())
    }

    pub(super) fn after(self, rows: usize) -> Fault {
        match self {
            Fault::Value { index, problem } => Fault::Value { index: rows + index, problem },
            damaged => damaged,
        }
    }
}
