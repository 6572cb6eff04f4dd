//! The Parquet library panics on some damaged files. Here such a panic becomes an error, and prints nothing.

use crate::file::panics::catch_quietly;

/// Runs `decode`, whose state the caller must drop after an error.
pub(crate) fn guarded<T>(decode: impl FnOnce() -> parquet::errors::Result<T>) -> Result<T, String> {
    match catch_quietly(decode) {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(_) => Err("its data cannot be decoded".to_owned()),
    }
}
