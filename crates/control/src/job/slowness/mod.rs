//! How slow the members are: `machines` has the measures of a whole attempt, and `windows` those of its latest supersteps.

mod machines;
mod windows;

pub(super) use self::machines::{TOLERANCE, by_machine, of_cores, of_reading, of_renumbering, round_to};
pub(super) use self::windows::{Speed, Window, Windows, have_lasted};
