//! A program's options, such as `--iterations 20`.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use crate::Program;

/// The options that [`Program::new`] has not yet taken, named without their dashes.
pub struct Parameters(BTreeMap<String, String>);

impl Parameters {
    /// Builds a program, refusing any option that it does not take.
    pub fn build<P: Program>(options: BTreeMap<String, String>) -> Result<P, String> {
        Parameters::take_all(options, P::new)
    }

    /// Gives what `take` makes of the options, refusing any that it leaves.
    pub fn take_all<T>(
        options: BTreeMap<String, String>,
        take: impl FnOnce(&mut Parameters) -> Result<T, String>,
    ) -> Result<T, String> {
        let mut parameters = Parameters(options);
        let taken = take(&mut parameters)?;
        match parameters.0.keys().next() {
            Some(name) => Err(format!("this program does not take --{name}")),
            None => Ok(taken),
        }
    }

    /// Whether the job has `--initial`, for [`Vertex::initial`](crate::Vertex::initial). A program that does not
    /// ask refuses that option.
    pub fn has_initial_values(&mut self) -> bool {
        self.0.remove("initial").is_some()
    }

    pub fn optional<T: FromStr<Err: Display>>(&mut self, name: &str) -> Result<Option<T>, String> {
        let parse = |text: String| text.parse().map_err(|error| format!("--{name} {text}: {error}"));
        self.0.remove(name).map(parse).transpose()
    }

    pub fn required<T: FromStr<Err: Display>>(&mut self, name: &str) -> Result<T, String> {
        self.optional(name)?.ok_or_else(|| format!("this program needs --{name}"))
    }

    /// One or more values with commas between them, such as `--source 1,2,3`.
    pub fn required_list<T, List>(&mut self, name: &str) -> Result<List, String>
    where
        T: FromStr<Err: Display>,
        List: FromIterator<T>,
    {
        let list: String = self.required(name)?;
        let parse = |item: &str| item.parse().map_err(|error| format!("--{name} {item:?}: {error}"));
        list.split(',').map(str::trim).map(parse).collect()
    }

    pub fn optional_list<T, List>(&mut self, name: &str) -> Result<Option<List>, String>
    where
        T: FromStr<Err: Display>,
        List: FromIterator<T>,
    {
        self.0.contains_key(name).then(|| self.required_list(name)).transpose()
    }
}
