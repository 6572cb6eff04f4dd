//! Which vertices `--within` and `--without` leave. Both tables are held whole.

use std::cell::RefCell;
use std::collections::HashSet;
use std::hash::Hash;
use std::ops::ControlFlow;

use lockstep_formats::{IdType, Listing, TableReader};
use lockstep_protocol::{InputSpec, VertexTable};
use rustc_hash::FxHashSet;

use crate::Error;

/// A number is taken modulo 2^64.
pub(crate) struct Subgraph<Id> {
    within: Option<FxHashSet<Id>>,
    without: Option<FxHashSet<Id>>,
}

impl<Id: Eq + Hash> Subgraph<Id> {
    pub fn has(&self, id: &Id) -> bool {
        self.within.as_ref().is_none_or(|it| it.contains(id))
            && self.without.as_ref().is_none_or(|it| !it.contains(id))
    }

    /// `id_of` is given each row's number, or else its string.
    fn read(listing: &Listing, input: &InputSpec, id_of: impl Fn(u64, String) -> Id) -> Result<Self, Error> {
        let read = |table| -> Result<_, Error> {
            let Some(reader) = TableReader::new(listing, input, table)? else { return Ok(None) };
            let (mut ids, strings) = (HashSet::default(), RefCell::new(Vec::new()));
            let number_of = |id: &str| {
                strings.borrow_mut().push(id.to_owned());
                strings.borrow().len() as u64 - 1
            };
            for split in reader.splits() {
                let number_of = input.ids.are_strings().then_some(&number_of as _);
                reader.read_each(&split, IdType::UNSIGNED, number_of, &mut |id, _| {
                    let id = id.unwrap_or_else(|negative| negative as u64);
                    ids.insert(id_of(id, strings.borrow().get(id as usize).cloned().unwrap_or_default()));
                    ControlFlow::Continue(())
                })?;
            }
            Ok(Some(ids))
        };
        Ok(Subgraph { within: read(VertexTable::Within)?, without: read(VertexTable::Without)? })
    }
}

impl Subgraph<String> {
    pub fn of_strings(listing: &Listing, input: &InputSpec) -> Result<Self, Error> {
        Subgraph::read(listing, input, |_, string| string)
    }
}

impl Subgraph<u64> {
    /// Strings that are left out are not in the dictionary, so they all have the greatest number.
    pub fn of_numbers(listing: &Listing, input: &InputSpec) -> Result<Self, Error> {
        match input.ids.are_strings() {
            true => Ok(Subgraph { within: None, without: Some(FxHashSet::from_iter([u64::MAX])) }),
            false => Subgraph::read(listing, input, |number, _| number),
        }
    }
}
