//! Ids such as `1.2e+07`, which are exact if R wrote them, and rounded if a format such as `%.2g` did.
//!
//! Such a format gives an exponent to every number from some length on, and R only to round ones. So a short id counts as exact
//! only if its file has an equally long id in plain digits. That may be anywhere, so the verdict is the same for any splits.

use super::grammar::Grammar;
use super::lines::{Lines, Stop};
use super::top;
use crate::Error;
use crate::reader::columns::{Request, Table};

/// Below this, only `1e+05` to `9e+05` are short, and C's `%g` writes those in digits.
const LEAST_ROUNDED_BY_DEFAULT: u128 = 1_000_000;

/// Fails if the writer of a file, which has these `lines` from its top, may have rounded an id to the magnitude `short`.
pub(super) fn check(short: u128, mut lines: Lines<'_>, url: &str, request: &Request) -> Result<(), Stop> {
    let least = match short {
        // The ids may end at a power of ten, so the one before it sets the length.
        LEAST_ROUNDED_BY_DEFAULT.. => 10u128.pow((short - 1).ilog10()),
        _ if request.table == Table::Edges => 0,
        _ => return Ok(()),
    };
    if let Some(grammar) = top::read(&mut lines, u64::MAX, url, request)?
        && has_a_plain_id(&mut lines, &grammar, request.table, least)?
    {
        return Ok(());
    }
    Err(Stop::Read(Error::BadInput(format!(
        "{url} has the id {short} with an exponent and too few digits, and no id of that length in plain digits, so its \
         ids may have been rounded; write them as integers, in R after options(scipen=99)"
    ))))
}

fn has_a_plain_id(
    lines: &mut Lines<'_>,
    grammar: &Grammar,
    table: Table,
    least_magnitude: u128,
) -> Result<bool, Stop> {
    loop {
        let offset = lines.offset();
        let Some((_newline, line)) = lines.peek_line()?.split_last() else { return Ok(false) };
        let fields = grammar.fields_with_numbers(line).map_err(|problem| Stop::Line { offset, problem })?;
        let ids = fields.into_iter().flatten().take(table.id_columns()).flatten();
        let plain = ids.filter_map(|id| str::from_utf8(id.text).ok()?.parse().ok());
        if plain.map(i128::unsigned_abs).any(|it| it >= least_magnitude) {
            return Ok(true);
        }
        lines.skip_line()?;
    }
}
