//! Ids such as `1.2e+07`, which are exact if R wrote them, and rounded if a format such as `%.2g` did.
//!
//! Such a format gives an exponent to every number from some length on, and R only to round ones. So a short id counts as exact
//! only if its column has an equally long id in plain digits. That may be anywhere, so the verdict is the same for any splits.

use std::ops::ControlFlow;

use super::grammar::{Grammar, parse_id};
use super::lines::{Lines, Stop};
use crate::Error;
use crate::reader::columns::Table;

/// Below this, only `1e+05` to `9e+05` are short, and C's `%g` writes those in digits.
const LEAST_ROUNDED_BY_DEFAULT: u128 = 1_000_000;

/// Fails if an id may have been rounded. A sorted file has its long ids together, so the search begins at `start`.
pub(super) fn check<'a>(
    grammar: &Grammar,
    url: &str,
    start: u64,
    lines_from: impl Fn(u64) -> Result<Lines<'a>, Stop>,
) -> Result<(), Stop> {
    for (end, short) in grammar.largest_short_ids.iter().enumerate() {
        let Some(short) = short.get() else { continue };
        // pandas rounds only its columns of floats, so the other column is no sign for a long id.
        let (ends, least) = match short {
            LEAST_ROUNDED_BY_DEFAULT.. => (&[end][..], 10u128.pow(short.ilog10())),
            _ if grammar.request.table == Table::Edges => (&[0, 1][..], 0),
            _ => continue,
        };
        let is_found_from = |start| {
            let mut is_found = false;
            grammar.for_each_row(&mut lines_from(start)?, u64::MAX, |_, fields| {
                let ids = ends.iter().take(grammar.request.table.id_columns()).filter_map(|&end| fields[end]);
                let plain = ids.filter(|id| !id.text.contains(&b'e')).filter_map(|id| parse_id(id.text).ok());
                is_found = plain.map(i128::unsigned_abs).any(|it| it >= least);
                Ok(if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?;
            Ok::<_, Stop>(is_found)
        };
        if !(start > 0 && is_found_from(start)? || is_found_from(0)?) {
            return Err(Stop::Read(Error::BadInput(format!(
                "{url} has the id {short} with an exponent and too few digits, and no plain id of that length in its \
                     column, so its ids may have been rounded; write them as integers, in R after options(scipen=99)"
            ))));
        }
    }
    Ok(())
}
