//! Gives each line to the fastest parser that this processor has for it. All give the same rows.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;

use super::grammar::Grammar;
use super::portable;
use super::problem::BadLine;
use crate::reader::batch::Rows;

/// Parses one or more of the whole lines in `text`, while `rows` has room, and returns their bytes.
pub(super) fn parse_some_lines(text: &[u8], grammar: &Grammar, rows: &mut Rows) -> Result<usize, BadLine> {
    #[cfg(target_arch = "x86_64")]
    if grammar.columns.are_leading() && grammar.columns.target.is_some() && avx2::is_supported() {
        /// How far the slower parser goes before the faster one is tried again.
        const DETOUR_BYTES: usize = 32 << 10;

        if avx512::is_supported() && grammar.widths.contains(&2) {
            // SAFETY: the processor has the features.
            let parsed = unsafe { avx512::parse_pairs(text, grammar.dialect.delimiter, rows) };
            if parsed > 0 {
                return Ok(parsed);
            }
        }
        let text = super::lines::starting_by(text, DETOUR_BYTES);
        // SAFETY: the processor has the features.
        return unsafe { avx2::parse_lines(text, grammar, rows) };
    }
    portable::parse_lines(text, grammar, rows)
}

#[cfg(test)]
mod tests;
