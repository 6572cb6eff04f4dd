//! Ids, weights and strings in few bytes, for all stages.

pub mod ascending;
pub mod bit_fields;
pub mod bytes;
pub mod deal;
pub mod numbering;
pub mod packed;
pub mod radix_sort;
pub mod strings;
pub mod weights;
pub mod widths;
pub mod words;
