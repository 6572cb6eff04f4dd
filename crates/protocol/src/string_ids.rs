//! Whether a job's ids are numbers or strings, and the strings among its program's parameters.
//!
//! Programs know only numbers. So a program is first built with stand-ins, which checks its other
//! parameters, and again once the graph is loaded and each string has its number.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Those that name vertices, whichever program takes them.
pub const ID_PARAMETERS: [&str; 2] = ["source", "personalise"];

/// What the input and the output call vertices by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ids {
    #[default]
    Number,
    /// Programs see each string's place among them all, in byte order.
    String,
}

impl Ids {
    /// What comes between the ids in a parameter. Strings often hold commas, but no argument holds a NUL.
    pub fn separator(self) -> &'static str {
        match self {
            Ids::Number => ",",
            Ids::String => "\0",
        }
    }

    /// The `parameters` as a program can take them before the graph is loaded.
    pub fn with_stand_ins(self, parameters: &BTreeMap<String, String>) -> BTreeMap<String, String> {
        match self {
            Ids::Number => parameters.clone(),
            Ids::String => with_numbers(parameters, |_| 0),
        }
    }
}

/// Those in the `parameters` of a job whose ids are strings.
pub fn string_ids(parameters: &BTreeMap<String, String>) -> impl Iterator<Item = &str> {
    let lists = ID_PARAMETERS.into_iter().filter_map(|name| parameters.get(name));
    lists.flat_map(|list| list.split(Ids::String.separator()))
}

/// The `parameters` with a number in place of each of their [`string_ids`].
pub fn with_numbers(
    parameters: &BTreeMap<String, String>,
    number_of: impl Fn(&str) -> u64,
) -> BTreeMap<String, String> {
    let mut parameters = parameters.clone();
    for (_, list) in parameters.iter_mut().filter(|(name, _)| ID_PARAMETERS.contains(&name.as_str())) {
        let numbers = list.split(Ids::String.separator()).map(|id| number_of(id).to_string());
        *list = numbers.collect::<Vec<_>>().join(Ids::Number.separator());
    }
    parameters
}
