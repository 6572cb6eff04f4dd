//! The one schema of a table, which the listing takes from its first file with rows.
//!
//! Invariant: a role or a property means the same in every file that is read. Files may order their columns differently,
//! and may spell a well-known name in other ways. One that differs in more is refused.

use lockstep_protocol::{ChosenColumn, ColumnRole};
use serde::{Deserialize, Serialize};

use super::names;

/// The columns of one file, and those that were chosen, whatever the program.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Schema {
    pub(crate) file: String,
    /// This is empty if the file does not name its columns.
    pub(crate) names: Vec<String>,
    /// This is empty if the file does not give its columns types.
    pub(super) units: Vec<Unit>,
    /// How many columns the header or the first row has.
    pub(crate) width: usize,
    /// These count from 0, and are in the order of the table's roles.
    pub(crate) positions: Vec<usize>,
    /// If the table is text that a job has written, this is its delimiter.
    pub(super) written_with: Option<u8>,
    /// A file must also agree with these, which are other files': one that has no header, and those that say more than a
    /// [vague](Self::is_vague) schema does.
    pub(crate) variants: Vec<Schema>,
}

/// What the numbers of a column count.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Unit {
    Plain,
    /// The column has only nulls.
    Any,
    Days,
    Seconds,
    Milliseconds,
    Microseconds,
    Nanoseconds,
}

impl Unit {
    fn name(self) -> String {
        if self == Unit::Plain { "plain numbers".to_owned() } else { format!("{self:?}").to_lowercase() }
    }
}

impl Schema {
    pub(crate) fn file_without_names(&self) -> Option<&str> {
        self.names.is_empty().then_some(&self.file)
    }

    /// Whether files could agree with this one, and yet differ from each other in the unit of a column, or in the name of
    /// the number that follows the `ids`.
    pub(crate) fn is_vague(&self, ids: usize, do_names_decide: bool) -> bool {
        let is_unnamed = |&at: &usize| self.names.get(at).is_none_or(|name| names::is_numbered(name));
        self.units.contains(&Unit::Any) || do_names_decide && self.positions.get(ids).is_some_and(is_unnamed)
    }

    /// For edges. It holds unless their ends have well-known names, names that only count, or none.
    pub(crate) fn has_own_names_for_ends(&self) -> bool {
        let is = |role: usize, is_end: fn(&str) -> bool| {
            self.names.get(self.positions[role]).is_none_or(|name| is_end(name) || names::is_numbered(name))
        };
        !(is(0, names::is_source) && is(1, names::is_target))
    }

    pub(crate) fn has_the_columns_of(&self, other: &Schema) -> bool {
        (&self.names, &self.units) == (&other.names, &other.units)
    }

    /// Row labels do not count.
    pub(crate) fn has_one_column(&self) -> bool {
        let is_a_label = |(at, name): &(usize, &String)| {
            names::is_row_label(name) || *at == 0 && names::is_row_number(name)
        };
        self.width - self.names.iter().enumerate().filter(is_a_label).count() <= 1
    }

    pub(crate) fn describe(&self, roles: &[ColumnRole]) -> Vec<ChosenColumn> {
        let chosen = roles.iter().zip(&self.positions).filter(|&(_, &at)| at < self.width);
        let describe = |(&role, &at): (&ColumnRole, &usize)| ChosenColumn {
            role,
            file: self.file.clone(),
            position: at as u32 + 1,
            name: self.names.get(at).cloned(),
        };
        chosen.map(describe).collect()
    }

    /// Whether two files' own names and positions give a `role` the same column, or give it none in both.
    ///
    /// An id is an id under any name. Two names for a number may be two quantities, such as a length and a cost.
    pub(super) fn agrees_with(&self, other: &Schema, role: usize, is_an_id: bool) -> bool {
        let [own, others] = [self, other].map(|schema| schema.positions.get(role).copied());
        match [(self, own), (other, others)].map(|(schema, at)| schema.names.get(at?)) {
            [Some(name), Some(others_name)] if name.eq_ignore_ascii_case(others_name) => true,
            [Some(name), Some(others_name)] => {
                own == others
                    && self.position_of(others_name).or(other.position_of(name)).is_none()
                    && (is_an_id || names::name_one_quantity(name, others_name))
            }
            _ => {
                own == others
                    || own.is_none_or(|at| at >= self.width) && others.is_none_or(|at| at >= other.width)
            }
        }
    }

    /// Fails if a column that is read for one of the first `roles`, or as one of the `properties`, has another unit in `first`.
    pub(super) fn check_units(
        &self,
        first: &Schema,
        roles: usize,
        properties: &[String],
    ) -> Result<(), String> {
        let of_roles = self.positions.iter().copied().zip(first.positions.iter().copied()).take(roles);
        let of_properties =
            properties.iter().filter_map(|name| self.position_of(name).zip(first.position_of(name)));
        for (own, firsts) in of_roles.chain(of_properties) {
            let [unit, firsts_unit] = [(self, own), (first, firsts)]
                .map(|(schema, at)| schema.units.get(at).copied().unwrap_or(Unit::Plain));
            if unit != firsts_unit && ![unit, firsts_unit].contains(&Unit::Any) {
                let name =
                    self.names.get(own).or(first.names.get(firsts)).expect("a column with a unit has a name");
                return Err(format!(
                    "the column {name:?} is in {} here, but in {} in {}; cast it to one type in all files",
                    unit.name(),
                    firsts_unit.name(),
                    first.file
                ));
            }
        }
        Ok(())
    }

    pub(crate) fn position_of(&self, name: &str) -> Option<usize> {
        self.names.iter().position(|own| own == name)
    }
}
