//! All aggregators of the running interpreted program.
//!
//! Their datum is a list, which has None for each aggregator that has been given nothing, and otherwise a tuple of its total.
//! The list may be empty or absent if all have None. Only Python merges two that are not.

use lockstep_program::{CellType, Fold, Json};

use super::ids::IdKind;
use super::marshal::{Token, parts};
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
        Aggregators::read(&Interpreters::running().ask(verb, 2, &both))
    }

    /// Returns whether a report has text for an aggregator of this type, other than for a map's keys or a float that is not finite.
    pub fn has_text(of: &CellType, ids: IdKind) -> bool {
        match of {
            CellType::Optional(inner) | CellType::List(inner) => Aggregators::has_text(inner, ids),
            CellType::Map(entry) => Aggregators::has_text(&entry[1].1, ids),
            CellType::Record(fields) => fields.iter().any(|field| Aggregators::has_text(&field.1, ids)),
            _ => *of == CellType::Text || *of == CellType::Id && ids.is_string(),
        }
    }

    fn show(item: &Plain) -> Vec<Json> {
        let (interpreters, mut totals, mut all) = (Interpreters::running(), parts(item.bytes()), Vec::new());
        let setup = interpreters.latest();
        let json_of_id = |id| match setup.id_kind {
            IdKind::Integer(signedness) => number(signedness.number(id)),
            _ => unreachable!("a string id is shown as text"),
        };
        for (columns, identity) in interpreters.description.aggregators.iter().zip(parts(&setup.identities)) {
            let total = totals.next().and_then(|it| parts(it).next());
            let id_cell = |id: Token| setup.id_kind.shown(id);
            let cells = columns.cells(total.unwrap_or(identity), &id_cell);
            all.extend(cells.map(|(head, cell)| head.of.to_json(&cell, &json_of_id)));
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
        let all = Aggregators::show(item);
        values.extend(all.iter().map(|json| json.as_str().map_or_else(|| json.to_string(), str::to_owned)));
    }

    fn report(item: &Plain, values: &mut Vec<Json>) {
        values.extend(Aggregators::show(item));
    }
}

fn number(id: i128) -> Json {
    if id < 0 { (id as i64).into() } else { (id as u64).into() }
}
