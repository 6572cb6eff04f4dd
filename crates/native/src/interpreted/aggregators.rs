//! All aggregators of the running interpreted program.
//!
//! Their datum is a list, which has None for each aggregator that has been given nothing, and otherwise a tuple of its total.
//! The list may be empty or absent if all have None. Only Python merges two that are not.

use lockstep_program::host::marked_id;
use lockstep_program::{Fold, Json, VertexId};

use super::marshal::parts;
use super::plain::Plain;
use super::pool::Interpreters;

pub const EMPTY_LIST: &[u8] = b"[\0\0\0\0";

pub struct Aggregators;

impl Aggregators {
    pub fn read(list: &[u8]) -> Plain {
        if list == EMPTY_LIST { Plain::default() } else { Plain::new(list) }
    }

    fn ask(verb: &str, earlier: &Plain, later: &Plain) -> Plain {
        let both = [earlier, later].map(|it| it.or(EMPTY_LIST));
        Aggregators::read(&Interpreters::running().ask(verb, 2, &both, &|_| ()))
    }

    /// `id` is also told whether the aggregator has been given anything.
    fn show(item: &Plain, id: &dyn Fn(VertexId, bool) -> Json) -> Vec<Json> {
        let (interpreters, mut totals, mut all) = (Interpreters::running(), parts(item.bytes()), Vec::new());
        let setup = interpreters.latest();
        for (columns, identity) in interpreters.description.aggregators.iter().zip(parts(&setup.identities)) {
            let total = totals.next().and_then(|it| parts(it).next());
            let cells = columns.cells(total.unwrap_or(identity));
            all.extend(cells.map(|(head, cell)| head.of.to_json(&cell, &|it| id(it, total.is_some()))));
        }
        all
    }
}

impl Fold for Aggregators {
    type Item = Plain;

    fn identity() -> Plain {
        Plain::default()
    }

    fn fold(into: &mut Plain, item: Plain) {
        match (into.bytes(), item.bytes()) {
            (_, []) => {}
            ([], _) => *into = item,
            _ => *into = Aggregators::ask("merge", into, &item),
        }
    }

    fn carry(earlier: &Plain, into: &mut Plain) {
        if Interpreters::running().description.has_master && !earlier.bytes().is_empty() {
            *into = Aggregators::ask("carry", earlier, into);
        }
    }

    fn describe(item: &Plain, values: &mut Vec<String>) {
        let signedness = Interpreters::running().latest().signedness;
        let all = Aggregators::show(item, &|id, _| number(signedness.number(id)));
        values.extend(all.iter().map(|json| json.as_str().map_or_else(|| json.to_string(), str::to_owned)));
    }

    fn report(item: &Plain, values: &mut Vec<Json>) {
        let setup = Interpreters::running().latest();
        values.extend(Aggregators::show(item, &|id, is_given| match setup.has_string_ids {
            true if is_given => marked_id(id),
            true => Json::Null,
            false => number(setup.signedness.number(id)),
        }));
    }
}

fn number(id: i128) -> Json {
    if id < 0 { (id as i64).into() } else { (id as u64).into() }
}
