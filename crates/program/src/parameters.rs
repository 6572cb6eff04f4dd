//! A program's options, such as `--iterations 20`.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use crate::Program;

/// The options that [`Program::new`] has not yet taken, named without their dashes.
pub struct Parameters {
    left: BTreeMap<String, String>,
    /// Asked for, but not given.
    defaulted: Vec<String>,
}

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
        let mut parameters = Parameters { left: options, defaulted: Vec::new() };
        let taken = take(&mut parameters)?;
        match parameters.left.keys().next() {
            Some(name) => Err(format!("this program does not take --{name}")),
            None => Ok(taken),
        }
    }

    /// Like [`Parameters::take_all`], but gives the names of the options that `take` has left at their defaults.
    pub fn check<T>(
        options: BTreeMap<String, String>,
        take: impl FnOnce(&mut Parameters) -> Result<T, String>,
    ) -> Result<Vec<String>, String> {
        Parameters::take_all(options, |parameters| take(parameters).map(|_| parameters.defaulted.clone()))
    }

    /// Whether the job has `--initial`, for [`Vertex::initial`](crate::Vertex::initial). A program that does not
    /// ask refuses that option.
    pub fn has_initial_values(&mut self) -> bool {
        self.left.remove("initial").is_some()
    }

    pub fn optional<T: FromStr<Err: Display>>(&mut self, name: &str) -> Result<Option<T>, String> {
        let parse = |text: String| text.parse().map_err(|error| format!("--{name} {text}: {error}"));
        self.is_given(name).then(|| self.left.remove(name)).flatten().map(parse).transpose()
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
        self.is_given(name).then(|| self.required_list(name)).transpose()
    }

    fn is_given(&mut self, name: &str) -> bool {
        let is_given = self.left.contains_key(name);
        self.defaulted.extend((!is_given).then(|| name.to_owned()));
        is_given
    }
}
