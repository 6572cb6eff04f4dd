//! A sample sort of the distinct strings of all splits, which gives each its number.
//!
//! Invariant: the runs depend on the splits alone, not on who has which. So a run that is found again after
//! a loss fits between those that survived.
//!
//! A split sends each of its strings once, so the commonest string costs its run one entry for each split. All that
//! grows with the splits' strings waits in pages, and only the runs must fit in memory.

use std::collections::BTreeMap;

use lockstep_engine::{Error, Page, PageKind, Result, parallel_map};
use lockstep_graph::{Packed, Strings};
use lockstep_protocol::PartitionId;
use xxhash_rust::xxh3::xxh3_64;

use super::exchange::{PagedBatches, StringBatch, exchange_in_pages};
use super::{Bounds, Sorted, Table};
use crate::member::Assignment;
use crate::memory::{Budget, return_code_pages};

/// Runs then differ by about a fifth, and members, who have several, by less.
const SAMPLES_A_RUN: u64 = 24;

pub struct Numbered {
    /// The strings that each of this member's partitions keeps.
    pub runs: BTreeMap<PartitionId, Strings>,
    /// For each of this member's splits, the number of each string, by the number that it was read with. A page holds
    /// one [`Packed`] list.
    pub by_split: BTreeMap<usize, Page>,
}

type StringsOf<'a> = &'a (dyn Fn(usize) -> Result<Sorted> + Sync);

/// All members call this together, each with the `splits` that it answers for and their `count` of strings.
pub fn sort(
    assignment: &Assignment,
    budget: &Budget,
    splits: &[usize],
    count: u64,
    strings_of: StringsOf,
) -> Result<Numbered> {
    let budget = &budget.for_string_ids(assignment);
    // The sort may fill the limit, which has no room for the code that has read the input.
    return_code_pages();
    let splitters = splitters(assignment, splits, count, strings_of)?;
    let mut asked = exchange_in_pages(
        assignment,
        budget,
        assignment.partitions().count(),
        splits.to_vec(),
        |split, send| {
            let (strings, mut start) = (strings_of(split)?.strings, 0);
            let ends =
                splitters.iter().map(|splitter| strings.search(splitter).unwrap_or_else(|place| place));
            for (run, end) in ends.chain([strings.len()]).enumerate() {
                for strings in strings.pieces(std::mem::replace(&mut start, end)..end) {
                    send(
                        assignment.plan.owners[run],
                        run,
                        StringBatch { reply_to: split, strings, ..StringBatch::default() },
                    )?;
                }
            }
            Ok(())
        },
    )?;

    let asked: Vec<_> = assignment.partitions().map(|id| (id, asked.remove(&id.index()))).collect();
    let merged = parallel_map(asked, |(), (id, batches)| {
        let (run, answers) = merge(assignment, budget, batches.unwrap_or_default())?;
        Ok(((id, run), (id, answers)))
    })?;
    let (runs, answers): (BTreeMap<_, _>, Vec<_>) = merged.into_iter().unzip();
    let bounds = Bounds::agree(&assignment.mesh, runs.iter().map(|(&id, run)| (id, run)))?;
    let mut answered =
        exchange_in_pages(assignment, budget, splits.len(), answers, |(id, answers), send| {
            answers.drain(|member, StringBatch { reply_to: split, numbers: places, .. }| {
                let numbers: Vec<u64> = places.iter().map(|place| bounds.first_of(id) + place).collect();
                send(member, split, StringBatch { numbers: Packed::new(&numbers), ..StringBatch::default() })
            })
        })?;

    let answered: Vec<_> = splits.iter().map(|&split| (split, answered.remove(&split))).collect();
    let by_split = parallel_map(answered, |(), (split, batches)| {
        let places = strings_of(split)?.places;
        budget.admit_on_each_thread(assignment, places.len() as u64 * 24)?;
        let mut pieces = Vec::new();
        batches.unwrap_or_default().drain(|_, batch| {
            pieces.push(batch.numbers);
            Ok(())
        })?;
        // Numbers ascend with their strings, so the answers need not say which piece they are for.
        pieces.sort_unstable_by_key(|numbers| numbers.get(0));
        let by_place: Vec<u64> = pieces.iter().flat_map(|numbers| numbers.iter()).collect();
        if by_place.len() != places.len() {
            return Err(Error::malformed_frame());
        }
        drop(pieces);
        let mut bytes = Vec::new();
        Packed::put_ids(&Vec::from_iter(places.iter().map(|&place| by_place[place as usize])), &mut bytes);
        Ok((split, budget.pager.keep(PageKind::Temporary, bytes)?))
    })?;
    Ok(Numbered { runs, by_split: by_split.into_iter().collect() })
}

/// The least string that each run but the first may hold. There are none if there are no strings.
fn splitters(
    assignment: &Assignment,
    splits: &[usize],
    count: u64,
    strings_of: StringsOf,
) -> Result<Vec<Vec<u8>>> {
    let (mesh, runs) = (&assignment.mesh, assignment.plan.owners.len());
    let stride = mesh.all_reduce(count, |a, b| a + b)?.div_ceil(runs as u64 * SAMPLES_A_RUN).max(1);
    let own = parallel_map(splits, |(), &split| {
        let strings = strings_of(split)?.strings;
        // Splits of a shuffled input are alike, and from one offset would all give the same few samples.
        let (first, mut cursor) = (xxh3_64(&split.to_le_bytes()) % stride, strings.cursor());
        let places = (first as usize..strings.len()).step_by(stride as usize);
        Ok(places.map(|place| cursor.get(place).to_vec()).collect::<Vec<_>>())
    })?;
    let mut samples: Vec<Vec<u8>> = mesh.all_gather(own.concat())?.into_iter().flatten().collect();
    samples.sort_unstable();
    Ok((1..runs).filter_map(|run| samples.get(run * samples.len() / runs).cloned()).collect())
}

/// Returns the run of the strings in the `batches`, and an answer to each batch, with the place of each of its strings.
fn merge(assignment: &Assignment, budget: &Budget, batches: PagedBatches) -> Result<(Strings, PagedBatches)> {
    let (mut table, mut unsorted) = (Table::default(), Vec::new());
    batches.drain(|member, StringBatch { reply_to: split, strings, .. }| {
        assignment.check()?;
        let mut cursor = strings.cursor();
        let numbers = Vec::from_iter((0..strings.len()).map(|place| table.number_of(cursor.get(place))));
        unsorted.push((member, split, numbers));
        table.admit_growth(|bytes| budget.admit_on_each_thread(assignment, bytes))
    })?;
    let (Sorted { strings, places }, mut answers) = (table.into_sorted(), PagedBatches::default());
    for (member, split, numbers) in unsorted {
        let places = Vec::from_iter(numbers.iter().map(|&number| u64::from(places[number as usize])));
        answers.add(
            budget,
            member,
            &StringBatch { reply_to: split, numbers: Packed::new(&places), ..StringBatch::default() },
        )?;
    }
    answers.close(budget)?;
    Ok((strings, answers))
}
