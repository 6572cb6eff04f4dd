//! All of an input's string ids, in one table. A string's number is its place in byte order.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use lockstep_formats::{Listing, Reader, Weights};
use lockstep_protocol::{Ids, InputSpec, ProgramSpec, spell_vertices};
use rayon::prelude::*;

use crate::Error;
use crate::subgraph::Subgraph;

/// The built-in programs name vertices by these.
const ID_PARAMETERS: [&str; 3] = ["source", "personalise", "stop-at"];

pub(crate) struct Dictionary(HashMap<String, u64>);

impl Dictionary {
    /// Takes one pass. `None` if the ids are numbers.
    pub fn read(input: &InputSpec) -> Result<Option<Dictionary>, Error> {
        if input.ids == Ids::Number {
            return Ok(None);
        }
        let listing = Listing::list(input)?;
        if let Some(folder) = listing.prepared_folder() {
            let mut numbers = HashMap::new();
            folder.each_string(|number, string| _ = numbers.insert(string.to_owned(), number))?;
            return Ok(Some(Dictionary(numbers)));
        }
        // With `--min-weight` this reads weights. The graph's own pass checks those that stay.
        let reader = Reader::new(&listing, input, Weights::Ignored)?.deferring_weights();
        let strings_of = |split| {
            let found = RefCell::new(HashSet::new());
            let note = |id: &str| {
                if !found.borrow().contains(id) {
                    found.borrow_mut().insert(id.to_owned());
                }
                0
            };
            reader.read_strings(&split, &note, &mut |_| ControlFlow::Continue(()))?;
            Ok(found.into_inner())
        };
        let splits = listing.splits(rayon::current_num_threads());
        let sets = splits.into_par_iter().map(strings_of).collect::<Result<Vec<_>, Error>>()?;
        let subgraph = Subgraph::of_strings(&listing, input)?;
        let mut strings = Vec::from_iter(sets.into_iter().flatten().filter(|id| subgraph.has(id)));
        strings.par_sort_unstable();
        strings.dedup();
        Ok(Some(Dictionary(strings.into_iter().zip(0..).collect())))
    }

    /// A string that is no vertex gets a number that is none either.
    pub fn number_of(&self, id: &str) -> u64 {
        self.0.get(id).copied().unwrap_or(u64::MAX)
    }

    /// This searches all strings, so it serves only errors.
    pub fn string_of(&self, number: u64) -> Option<&String> {
        self.0.iter().find(|entry| *entry.1 == number).map(|entry| entry.0)
    }

    pub fn number_parameters(&self, program: &ProgramSpec) -> Result<ProgramSpec, Error> {
        let number = |id: &str| {
            let number = self.0.get(id).map(u64::to_string);
            number.ok_or_else(|| Error::BadProgram(format!("{id:?} is not a vertex of the input")))
        };
        let mut program = program.clone();
        for (_, list) in
            program.parameters.iter_mut().filter(|(name, _)| ID_PARAMETERS.contains(&name.as_str()))
        {
            *list = list.split(Ids::String.separator()).map(number).collect::<Result<Vec<_>, _>>()?.join(",");
        }
        Ok(program)
    }

    /// Names the vertices in an error by their strings.
    pub fn spell(&self, error: Error) -> Error {
        let spell = |why: String| spell_vertices(&why, |number| self.string_of(number).cloned());
        match error {
            Error::Wrong(why) => Error::Wrong(spell(why)),
            Error::BadProgram(why) => Error::BadProgram(spell(why)),
            error => error,
        }
    }
}
