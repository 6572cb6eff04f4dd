//! All of an input's string ids, in one table. A string's number is its place in byte order.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use lockstep_formats::{Listing, Reader, Weights};
use lockstep_protocol::{Ids, InputSpec, ProgramSpec, string_ids, with_numbers};
use rayon::prelude::*;

use crate::Error;

pub(crate) struct Dictionary(HashMap<String, u64>);

impl Dictionary {
    /// Takes one pass. `None` if the ids are numbers.
    pub fn read(input: &InputSpec) -> Result<Option<Dictionary>, Error> {
        if input.ids == Ids::Number {
            return Ok(None);
        }
        let listing = Listing::list(input)?;
        let reader = Reader::new(&listing, input, Weights::Ignored)?;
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
        let mut strings: Vec<String> = sets.into_iter().flatten().collect();
        strings.par_sort_unstable();
        strings.dedup();
        Ok(Some(Dictionary(strings.into_iter().zip(0..).collect())))
    }

    /// A string that is no vertex gets a number that is none either.
    pub fn number_of(&self, id: &str) -> u64 {
        self.0.get(id).copied().unwrap_or(u64::MAX)
    }

    pub fn number_parameters(&self, program: &ProgramSpec) -> Result<ProgramSpec, Error> {
        match string_ids(&program.parameters).find(|id| self.number_of(id) == u64::MAX) {
            Some(id) => Err(Error::BadProgram(format!("{id:?} is not a vertex of the input"))),
            None => Ok(program.with(with_numbers(&program.parameters, |id| self.number_of(id)))),
        }
    }
}
