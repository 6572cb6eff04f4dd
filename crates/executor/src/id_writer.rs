//! Gives the ids in a job's results the type that they had in its input: those in the column `id`, and those in the
//! columns that the program declares to hold ids.

use std::ops::Range;

use lockstep_engine::{Computation, Plan, ProgramInfo, Result, parallel_map};
use lockstep_formats::{self as formats, IdKind, IdType, Integer};
use lockstep_net::Mesh;
use lockstep_program::{Column, NamedColumn, Signedness};
use lockstep_protocol::Ids;

use crate::strings::Spellings;

const BATCH_ROWS: usize = 1 << 10;

pub enum IdWriter<'a> {
    /// The columns that are named here are written as raw bytes.
    Strings(Spellings<'a>, Vec<&'a str>),
    Integers {
        ids: IdType,
        id_columns: &'a [&'a str],
        /// The type of the `id_columns`.
        values: Integer,
    },
}

impl<'a> IdWriter<'a> {
    /// A program may leave a value that is no vertex in a column of ids, such as the identity of a minimum. If the
    /// input's type cannot hold it, those columns get 64 bits in all parts. All members call this together.
    pub fn agree_on_integers(
        mesh: &Mesh,
        plan: &Plan,
        computation: &dyn Computation,
        ids: IdType,
        id_columns: &'a [&'a str],
    ) -> Result<Self> {
        let fits = |column: &NamedColumn| {
            let mut all_fit = true;
            if id_columns.contains(&column.0) {
                column.1.for_each_id(&mut |id| all_fit &= ids.integer.holds(ids.signedness().number(id)));
            }
            all_fit
        };
        let shard_fits = |shard: usize| {
            let mut batches = computation.batches(shard, BATCH_ROWS);
            batches.all(|batch| computation.results(shard, batch).columns.iter().all(fits))
        };
        let all_fit = id_columns.is_empty() || ids.integer == ids.widest() || {
            let own = parallel_map(0..plan.shards.len(), |(), shard| Ok(shard_fits(shard)))?;
            mesh.all_reduce(!own.contains(&false), |a, b| a && b)?
        };
        Ok(IdWriter::Integers { ids, id_columns, values: if all_fit { ids.integer } else { ids.widest() } })
    }

    /// The length of the longest id in a shard's results.
    pub fn longest_id_bytes(&self, shard: usize) -> usize {
        match self {
            IdWriter::Strings(spellings, _) => spellings.longest_bytes(shard),
            IdWriter::Integers { .. } => size_of::<u64>(),
        }
    }

    /// How many string ids each of these rows has in lists, if the program writes such lists.
    pub fn count_listed_strings(
        &self,
        computation: &dyn Computation,
        shard: usize,
        vertices: Range<usize>,
    ) -> Option<Vec<usize>> {
        match self {
            IdWriter::Strings(spellings, _) => spellings.count_listed(computation, shard, vertices),
            IdWriter::Integers { .. } => None,
        }
    }

    /// Rewrites those ids of a shard's column that are written as text: strings, and the items of a list.
    pub fn spell(&self, shard: usize, (name, column): &mut NamedColumn) {
        match (self, column) {
            (IdWriter::Strings(spellings, _), column) => spellings.spell(shard, name, column),
            (IdWriter::Integers { ids, id_columns, .. }, column)
                if ids.signedness() == Signedness::Signed && id_columns.contains(name) =>
            {
                sign_text(column)
            }
            _ => {}
        }
    }

    /// Of a column of lists, this gives the items.
    pub fn view<'c>(&self, (name, column): &'c NamedColumn) -> formats::Column<'c> {
        match (self, words(column), column.items()) {
            (IdWriter::Integers { ids, .. }, Some(words), _) if *name == "id" => {
                formats::Column::Ids(ids.integer, words)
            }
            (IdWriter::Integers { id_columns, values, .. }, Some(words), _) if id_columns.contains(name) => {
                formats::Column::Ids(*values, words)
            }
            (IdWriter::Strings(_, binary), _, Column::Text(ids)) if binary.contains(name) => {
                formats::Column::Bytes(ids)
            }
            (_, _, Column::Nested(of, cells)) => {
                let ids = match self {
                    IdWriter::Integers { values, .. } => IdKind::Integer(*values),
                    IdWriter::Strings(_, binary) if binary.contains(name) => IdKind::Bytes,
                    IdWriter::Strings(..) => IdKind::Text,
                };
                formats::Column::Nested(of, ids, cells)
            }
            (.., Column::F64(values)) => formats::Column::F64(values),
            (.., Column::U64(values)) => formats::Column::U64(values),
            (.., Column::I64(values)) => formats::Column::I64(values),
            (.., Column::Text(values)) => formats::Column::Text(values),
            (.., Column::Lists { .. }) => panic!("the column {name} has lists of lists"),
        }
    }
}

/// Returns the columns that hold binary ids, if the job has such. A list of ids that the program writes as text stays text.
pub fn binary_columns(program: &ProgramInfo, ids: Ids) -> Vec<&'static str> {
    let holds_ids = |(name, column): &&NamedColumn| {
        program.id_columns.contains(name) && matches!(column.items(), Column::U64(_) | Column::Nested(..))
    };
    let original_ids = program.columns.iter().filter(holds_ids).map(|column| column.0).chain(["id"]);
    original_ids.filter(|_| ids == Ids::Binary).collect()
}

/// Refuses a program whose output could not be read, or would show the engine's numbers in place of string ids.
pub fn check_columns(program: &ProgramInfo, has_string_ids: bool) -> Result<(), String> {
    let mut original_ids = vec!["id"];
    for (name, _) in &program.columns {
        if original_ids.contains(name) {
            return Err(format!(
                "its output would have two columns named {name}; rename a field of its value"
            ));
        }
        original_ids.push(name);
    }
    for name in program.id_columns.iter().filter(|&&name| name != "id") {
        match program.columns.iter().find(|column| column.0 == *name) {
            None => {
                return Err(format!(
                    "it declares that {name} holds ids, but its columns are {original_ids:?}"
                ));
            }
            Some((_, column))
                if has_string_ids
                    && !matches!(
                        (column, column.items()),
                        (Column::Text(_), _) | (_, Column::U64(_) | Column::Nested(..))
                    ) =>
            {
                return Err(format!("its column {name} cannot hold string ids; give it the type VertexId"));
            }
            Some(_) => {}
        }
    }
    Ok(())
}

/// Gives their signs to the ids in a column's text, at any depth. A run of digits is an id, whatever stands around it, unless it is part of a
/// word or a fraction.
fn sign_text(column: &mut Column) {
    let parts_ids = |it: char| !it.is_alphanumeric() && !matches!(it, '.' | '-' | '_');
    let sign = |piece: &str| {
        let word = piece.trim_end_matches(parts_ids);
        match word.parse() {
            Ok(id) => format!("{}{}", Signedness::Signed.number(id), &piece[word.len()..]),
            Err(_) => piece.to_owned(),
        }
    };
    match column {
        Column::Text(texts) => {
            texts.iter_mut().for_each(|text| *text = text.split_inclusive(parts_ids).map(sign).collect())
        }
        Column::Lists { items, .. } => sign_text(items),
        _ => {}
    }
}

fn words(column: &Column) -> Option<&[u64]> {
    match column.items() {
        Column::U64(values) => Some(values),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use lockstep_program::{Messages, NoCombiner, Parameters, Program, Vertex};

    use super::*;

    struct Idle;

    impl Program for Idle {
        type Value = u64;
        type Message = u64;
        type Combiner = NoCombiner;
        type Aggregator = ();

        fn new(_: &mut Parameters) -> Result<Self, String> {
            Ok(Idle)
        }

        fn compute(&self, _: &mut Vertex<Self>, _: Messages<Self>) {}
    }

    #[test]
    fn negative_ids_in_text_get_their_signs_at_any_depth() {
        let column = |id: &str| {
            let texts =
                [format!("{id} 2"), format!("\"({id}, 7)\" 0.{}", u64::MAX), String::new(), "a -3".into()];
            Column::Lists { length: 2, items: Box::new(Column::Text(texts.into())) }
        };
        let mut written = column(&u64::MAX.to_string());
        sign_text(&mut written);
        assert_eq!(written, column("-1"));
    }

    #[test]
    fn columns_that_could_not_be_read_as_they_are_meant_are_refused() {
        let refusal = |original_ids: &[&'static str], id_columns: &[&'static str], has_string_ids| {
            let columns = original_ids.iter().map(|&name| (name, Column::I64(Vec::new()))).collect();
            let program =
                ProgramInfo { columns, id_columns: id_columns.to_vec(), ..ProgramInfo::of::<Idle>() };
            check_columns(&program, has_string_ids).err().unwrap_or_default()
        };
        assert_eq!(refusal(&["best", "score"], &["best"], false), "");
        assert!(refusal(&["id", "score"], &[], false).contains("two columns named id"));
        assert!(refusal(&["score", "score"], &[], false).contains("two columns named score"));
        assert!(refusal(&["best"], &["value"], false).contains("declares that value holds ids"));
        assert!(refusal(&["best"], &["best"], true).contains("cannot hold string ids"));
    }
}
