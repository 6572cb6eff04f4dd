//! Vertices that the user calls by strings.
//!
//! A string's number is its place among the input's distinct strings, in byte order. So no two share one,
//! strings that sort together stay together, and every attempt finds the same numbers with any members.
//! Between reading and writing, the job is one on those numbers.
//!
//! Each split is read with numbers of its own (`table.rs`). Its strings are then sorted across the members
//! (`sort.rs`), into one *run* for each partition, which keeps it and is saved with it. To write its results,
//! a member asks the runs for the strings that it needs (`spell.rs`). The rows of a table go to the runs for their numbers
//! (`look_up.rs`). Only for an interpreted program does a member have them all (`gather.rs`).

mod exchange;
mod gather;
mod look_up;
mod numbers;
mod order;
mod sort;
mod spell;
mod table;

use std::collections::BTreeMap;

use lockstep_engine::{Plan, Result};
use lockstep_graph::Strings;
use lockstep_net::Mesh;
use lockstep_protocol::{PartitionId, ProgramSpec, possible_string_ids, spell_vertices};

pub use self::gather::{Gathering, gather};
pub use self::look_up::{Record, Rules, look_up};
pub use self::numbers::numbers_of;
pub use self::sort::sort;
pub use self::spell::Spellings;
pub use self::table::{Sorted, Table};

/// By partition, the number of its run's first string; and last, how many strings there are.
struct Bounds(Vec<u64>);

impl Bounds {
    /// All members call this together, each with its `own` runs.
    fn agree<'a>(mesh: &Mesh, own: impl Iterator<Item = (PartitionId, &'a Strings)>) -> Result<Bounds> {
        let own: Vec<_> = own.map(|(partition, run)| (partition, run.len() as u64)).collect();
        let mut lengths = mesh.all_reduce(own, |a, b| [a, b].concat())?;
        lengths.sort_unstable();
        let ends = lengths.into_iter().scan(0, |end, (_, length)| {
            *end += length;
            Some(*end)
        });
        Ok(Bounds(std::iter::once(0).chain(ends).collect()))
    }

    fn first_of(&self, partition: PartitionId) -> u64 {
        self.0[partition.index()]
    }

    /// `None` if no string has this number.
    fn run_of(&self, number: u64) -> Option<PartitionId> {
        let after = self.0.partition_point(|&first| first <= number);
        (after < self.0.len()).then(|| PartitionId(after as u32 - 1))
    }
}

fn runs(plan: &Plan) -> impl Iterator<Item = (PartitionId, &Strings)> {
    plan.shards.iter().map(|shard| (shard.id, &shard.partition.strings))
}

/// The number of each string in the `program`'s parameters that is a vertex. All members call this together.
pub fn number_parameters(mesh: &Mesh, plan: &Plan, program: &ProgramSpec) -> Result<BTreeMap<String, u64>> {
    let bounds = Bounds::agree(mesh, runs(plan))?;
    let find = |string: &str| {
        let (id, place) = runs(plan).find_map(|(id, run)| Some((id, run.search(string.as_bytes()).ok()?)))?;
        Some((string.to_owned(), bounds.first_of(id) + place as u64))
    };
    let own: BTreeMap<String, u64> = possible_string_ids(&program.parameters).filter_map(find).collect();
    Ok(mesh.all_reduce(own, |a, b| a.into_iter().chain(b).collect())?)
}

/// Returns the string of each of the `numbers` that is a vertex. All members call this together, with the same.
pub fn strings_of(mesh: &Mesh, plan: &Plan, numbers: Vec<u64>) -> Result<BTreeMap<u64, String>> {
    let bounds = Bounds::agree(mesh, runs(plan))?;
    let own = BTreeMap::from_iter(numbers.into_iter().filter_map(|number| {
        let (id, run) = runs(plan).find(|&(id, _)| Some(id) == bounds.run_of(number))?;
        let string = run.cursor().get((number - bounds.first_of(id)) as usize).to_vec();
        Some((number, String::from_utf8_lossy(&string).into_owned()))
    }));
    Ok(mesh.all_reduce(own, |a, b| a.into_iter().chain(b).collect())?)
}

/// Returns whether a message names a vertex by its number.
pub fn names_a_vertex(message: &str) -> bool {
    spell_vertices(message, |_| Some(String::new())) != message
}

/// Returns the first of the members' messages, with strings for the vertices in it. All members call this together.
pub fn spell_message(mesh: &Mesh, plan: &Plan, own: Option<String>) -> Result<Option<String>> {
    let Some(message) = mesh.all_reduce(own, Option::or)? else { return Ok(None) };
    let mut numbers = Vec::new();
    spell_vertices(&message, |number| {
        numbers.push(number);
        None
    });
    let strings = strings_of(mesh, plan, numbers)?;
    Ok(Some(spell_vertices(&message, |number| strings.get(&number).cloned())))
}
