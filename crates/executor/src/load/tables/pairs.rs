//! Reads the table of `--pairs`. Any member may search from any source, so each reads all of it.

use std::cell::RefCell;
use std::ops::ControlFlow;

use lockstep_engine::{End, Error, Query, Result};
use lockstep_protocol::MissingIds;
use xxhash_rust::xxh3::xxh3_64;

use super::context::Tables;
use crate::load::read::read_listing;
use crate::member::Need;
use crate::memory::Decoders;
use crate::strings::{self, Sorted, Table};

/// A pair takes no more than this while the query is made, if both of its ends are new.
const PAIR_BYTES: u64 = 2 * End::MOST_BYTES;

impl Tables<'_> {
    /// Fails if an id of a pair is no vertex.
    pub fn pairs(&self) -> Result<Query> {
        let (Tables { assignment, job, plan, .. }, mut missing) = (*self, MissingIds::default());
        let (mesh, (mut pairs, table)) = (&assignment.mesh, self.read_pairs()?);
        let digest = xxh3_64(bytemuck::cast_slice(&pairs)) ^ table.digest();
        mesh.all_reduce(Some(digest), |one, other| one.filter(|_| one == other))?
            .ok_or_else(Error::input_changed)?;
        if job.spec.input.ids.are_strings() {
            let Sorted { strings, places } = table.into_sorted();
            let (numbers, mut cursor) = (strings::numbers_of(mesh, plan, &strings)?, strings.cursor());
            for place in (0..numbers.len()).filter(|&place| numbers[place].is_none()) {
                missing.add(String::from_utf8_lossy(cursor.get(place)));
            }
            let number_of = |id: u64| numbers[places[id as usize] as usize].unwrap_or(0);
            pairs.iter_mut().for_each(|pair| *pair = pair.map(number_of));
        }
        if missing.count == 0 {
            match Query::of_pairs(mesh, plan, pairs)? {
                Ok(query) => return Ok(query),
                Err(ids) => ids.into_iter().for_each(|id| missing.add(plan.signedness.number(id))),
            }
        }
        let url = job.spec.input.pairs.as_ref().map_or("", |table| &table.url);
        Err(Error::fatal(format!("{url} has {missing}; remove such pairs")))
    }

    /// String ids have the numbers of the table that it returns.
    fn read_pairs(&self) -> Result<(Vec<[u64; 2]>, Table)> {
        let (Tables { assignment, job, store, budget, ids, .. }, decoders) =
            (*self, Decoders::new(*self.budget));
        let admit = |bytes| budget.admit_more(assignment, bytes);
        assignment.retry(Need::Essential, || {
            let listing = read_listing(assignment, store, job)?;
            decoders.run(|| {
                let (mut pairs, table, mut admitted) = (Vec::new(), RefCell::new(Table::default()), Ok(()));
                let number_of = |id: &str| table.borrow_mut().number_of(id.as_bytes()).into();
                let strings = job.spec.input.ids.are_strings().then_some(&number_of as _);
                listing.read_pairs(
                    &job.spec.input,
                    (ids, strings),
                    decoders.room(),
                    |sources, targets| {
                        pairs.extend(sources.iter().zip(targets).map(|(&source, &target)| [source, target]));
                        admitted = admit(pairs.len() as u64 * PAIR_BYTES)
                            .and_then(|()| table.borrow_mut().admit_growth(admit))
                            .and_then(|()| assignment.check());
                        if admitted.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                    },
                )?;
                Ok(admitted.map(|()| (pairs, table.into_inner())))
            })?
        })
    }
}
