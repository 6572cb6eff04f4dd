//! Fetches the strings for the ids in this member's results: its vertices' own, and those that are values.
//!
//! A shard asks for each id once, so a label that half of the graph shares costs one string for each shard.

use std::ops::Range;

use lockstep_engine::{Computation, Error, Plan, Result};
use lockstep_formats::as_list_item;
use lockstep_graph::Packed;
use lockstep_program::{Column, NamedColumn, Rows};

use super::exchange::{Letter, exchange};
use super::{Bounds, runs};
use crate::member::Assignment;
use crate::memory::{Budget, free_eagerly, return_code_pages};

const IDS_A_LETTER: usize = 1 << 14;
const BATCH_VERTICES: usize = 1 << 10;

pub struct Spellings<'a> {
    id_columns: &'a [&'a str],
    /// Each with ids and their strings, ascending.
    by_shard: Vec<Vec<Letter>>,
}

impl<'a> Spellings<'a> {
    /// All members call this together.
    pub fn fetch(
        assignment: &Assignment,
        budget: &Budget,
        plan: &Plan,
        computation: &dyn Computation,
        id_columns: &'a [&'a str],
    ) -> Result<Self> {
        // The strings may fill the limit, which has no room for the code that has computed.
        return_code_pages();
        // Buffers of long strings come in all sizes, and would leave holes in a heap that keeps what is freed.
        free_eagerly();
        let bounds = Bounds::agree(&assignment.mesh, runs(plan))?;
        let asked = exchange(assignment, budget, (0..plan.shards.len()).collect(), |shard, send| {
            let ids = ids_in_results(plan, computation, shard, id_columns)?;
            let mut rest = &ids[..];
            while let Some(&first) = rest.first() {
                let run = bounds.run_of(first).ok_or_else(|| {
                    Error::fatal(format!(
                        "the program declares that {id_columns:?} hold ids, but {first} is no vertex"
                    ))
                })?;
                let count = rest.partition_point(|&id| id < bounds.0[run.index() + 1]).min(IDS_A_LETTER);
                let numbers = Packed::new(rest.split_off(..count).expect("a part of the rest"));
                let letter = Letter { reply_to: shard, numbers, ..Letter::default() };
                send(assignment.plan.owners[run.index()], run.index(), letter)?;
            }
            Ok(())
        })?;
        let mut answered = exchange(assignment, budget, runs(plan).collect(), |(id, run), send| {
            for (member, Letter { reply_to: shard, numbers, .. }) in
                asked.get(&id.index()).into_iter().flatten()
            {
                let mut unanswered = numbers.iter();
                for strings in run.pieces(numbers.iter().map(|it| (it - bounds.first_of(id)) as usize)) {
                    let numbers = Packed::new(&unanswered.by_ref().take(strings.len()).collect::<Vec<_>>());
                    send(*member, *shard, Letter { numbers, strings, ..Letter::default() })?;
                }
            }
            Ok(())
        })?;
        let by_shard = (0..plan.shards.len()).map(|shard| {
            let mut letters: Vec<Letter> =
                answered.remove(&shard).into_iter().flatten().map(|it| it.1).collect();
            letters.sort_unstable_by_key(|letter| letter.numbers.get(0));
            letters
        });
        Ok(Spellings { id_columns, by_shard: by_shard.collect() })
    }

    pub fn longest_bytes(&self, shard: usize) -> usize {
        let lengths = self.by_shard[shard].iter().flat_map(|letter| {
            let mut cursor = letter.strings.cursor();
            (0..letter.strings.len()).map(move |place| cursor.get(place).len())
        });
        lengths.max().unwrap_or(0)
    }

    /// How many ids each of these rows has in lists, unless no column is a list of ids.
    pub fn count_listed(
        &self,
        computation: &dyn Computation,
        shard: usize,
        vertices: Range<usize>,
    ) -> Option<Vec<usize>> {
        let lists = |(name, column): NamedColumn| match column {
            Column::Text(lists) if self.id_columns.contains(&name) => Some(lists),
            _ => None,
        };
        computation.results(shard, 0..0).columns.into_iter().find_map(lists)?;
        let mut counts = vec![0; vertices.len()];
        let Rows { vertices, columns } = computation.results(shard, vertices);
        for (row, list) in columns.into_iter().filter_map(lists).flat_map(|it| it.into_iter().enumerate()) {
            counts[vertices.as_ref().map_or(row, |indices| indices[row])] += items(&list).count();
        }
        Some(counts)
    }

    /// Turns a column of a shard's output to strings, if it holds ids.
    pub fn spell(&self, shard: usize, name: &str, column: &mut Column) {
        if name != "id" && !self.id_columns.contains(&name) {
            return;
        }
        let letters = &self.by_shard[shard];
        let mut cursors: Vec<_> = letters.iter().map(|letter| letter.strings.cursor()).collect();
        let mut string_of = |id: u64| {
            let nth = letters.partition_point(|letter| letter.numbers.get(0) <= id) - 1;
            let place = letters[nth].numbers.find(0, id).expect("every id in the results was asked for");
            String::from_utf8(cursors[nth].get(place).to_vec()).expect("it was read as UTF-8")
        };
        match column {
            Column::U64(ids) => *column = Column::Text(ids.iter().map(|&id| string_of(id)).collect()),
            Column::Text(lists) => {
                for list in lists {
                    let ids = items(list).map(|id| id.expect("it was read as an id when it was asked for"));
                    *list = Vec::from_iter(ids.map(|id| as_list_item(&string_of(id)))).join(" ");
                }
            }
            Column::Lists { items, .. } => self.spell(shard, name, items),
            Column::I64(_) | Column::F64(_) => unreachable!("such a program is refused before it starts"),
        }
    }
}

/// Ascending, and each once.
fn ids_in_results(
    plan: &Plan,
    computation: &dyn Computation,
    shard: usize,
    id_columns: &[&str],
) -> Result<Vec<u64>> {
    let (names, vertices, mut ids) = (plan.shards[shard].names(), plan.shards[shard].ids.len(), Vec::new());
    for first in (0..vertices).step_by(BATCH_VERTICES) {
        let batch = first..vertices.min(first + BATCH_VERTICES);
        let rows = computation.results(shard, batch.clone());
        match rows.vertices {
            None => ids.extend(names.slice(batch)),
            Some(indices) => ids.extend(indices.into_iter().map(|nth| names.get(first + nth))),
        }
        for (name, column) in rows.columns {
            match column.items() {
                Column::U64(values) if id_columns.contains(&name) => ids.extend(values),
                Column::Text(lists) if id_columns.contains(&name) => {
                    for item in lists.iter().flat_map(|list| items(list)) {
                        ids.push(item.map_err(|item| {
                            Error::fatal(format!(
                                "the program declares that {name} holds ids, but {item:.40} is no vertex"
                            ))
                        })?);
                    }
                }
                _ => {}
            }
        }
    }
    ids.sort_unstable();
    ids.dedup();
    Ok(ids)
}

/// The ids in a list, or else the text of an item that is none.
fn items(list: &str) -> impl Iterator<Item = Result<u64, &str>> {
    list.split_whitespace().map(|item| item.parse().map_err(|_| item))
}
