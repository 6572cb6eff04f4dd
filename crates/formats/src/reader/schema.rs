//! The one schema of a table, which the listing takes from its first file with rows.
//!
//! Invariant: a role or a property means the same in every file that is read. Files may order their columns differently,
//! and may spell a well-known name in other ways. One that differs in more is refused.

use lockstep_protocol::{ChosenColumn, ColumnRole, TextColumn};
use serde::{Deserialize, Serialize};

use super::names;

/// The columns of one file, and those that were chosen, whatever the program.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Schema {
    pub(crate) file: String,
    /// This is empty if the file does not name its columns.
    pub(crate) names: Vec<String>,
    /// This is empty if the file does not give its columns types.
    pub(crate) units: Vec<Unit>,
    /// How many columns the header or the first row has.
    pub(crate) width: usize,
    /// These count from 0, and are in the order of the table's roles.
    pub(crate) positions: Vec<usize>,
    /// This is there if the table is text that a job has written.
    pub(crate) written: Option<Written>,
    /// A file must also agree with these, which are other files': one that has no header, and those that say more than a
    /// [vague](Self::is_vague) schema does.
    pub(crate) variants: Vec<Schema>,
}

/// How a job has written its text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Written {
    pub(crate) delimiter: u8,
    /// The receipts of releases up to 0.3.0 have none, and nor have those of a job with very many.
    pub(crate) columns: Vec<TextColumn>,
}

impl Written {
    pub(crate) fn names(&self) -> Option<Vec<String>> {
        (!self.columns.is_empty()).then(|| self.columns.iter().map(|it| it.0.clone()).collect())
    }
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
        self.units.contains(&Unit::Any)
            || do_names_decide && self.names.is_empty() && self.positions.len() > ids
    }

    /// For edges. It holds if nothing in the header says that the chosen columns are ends, but that there are two.
    pub(crate) fn has_any_two_names(&self) -> bool {
        let is = |role: usize, is_end: fn(&str) -> bool| {
            self.names.get(self.positions[role]).is_none_or(|name| is_end(name) || names::is_numbered(name))
        };
        let names = Vec::from_iter(self.names.iter().map(String::as_str));
        !(is(0, names::is_source) && is(1, names::is_target)) && names::paired_ends(&names).is_none()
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

    /// Whether two files give a `role` the same column, or give it none in both.
    ///
    /// Two names are one only if both are well known for the same thing. A table of something else may well have as many columns,
    /// so any two names for the ends cannot be the header of files that have none.
    pub(super) fn agrees_with(&self, other: &Schema, role: usize, is_an_end: bool) -> bool {
        let [own, others] = [self, other].map(|schema| schema.positions.get(role).copied());
        match [self.name_of(role), other.name_of(role)] {
            _ if self.has_the_same_name(other, role) => true,
            [Some(name), Some(others_name)] => {
                own == others
                    && self.position_of(others_name).or(other.position_of(name)).is_none()
                    && names::are_synonyms(name, others_name)
            }
            _ if is_an_end && (self.has_any_two_names() || other.has_any_two_names()) => false,
            _ => {
                own == others
                    || own.is_none_or(|at| at >= self.width) && others.is_none_or(|at| at >= other.width)
            }
        }
    }

    pub(super) fn has_the_same_name(&self, other: &Schema, role: usize) -> bool {
        self.name_of(role)
            .zip(other.name_of(role))
            .is_some_and(|(own, others)| own.eq_ignore_ascii_case(others))
    }

    fn name_of(&self, role: usize) -> Option<&String> {
        self.names.get(*self.positions.get(role)?)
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
