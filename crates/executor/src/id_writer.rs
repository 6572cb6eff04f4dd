//! Gives the ids in a job's results the type that they had in its input: those in the column `id`, and those in the
//! columns that the program declares to hold ids.

use lockstep_engine::{Computation, Plan, Result, parallel_map};
use lockstep_formats::{self as formats, IdType, Integer};
use lockstep_net::Mesh;
use lockstep_program::{Column, NamedColumn, Signedness};

use crate::strings::Spellings;

const BATCH_VERTICES: usize = 1 << 14;

pub enum IdWriter<'a> {
    Strings(Spellings<'a>),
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
            let mut values =
                words(&column.1).filter(|_| id_columns.contains(&column.0)).into_iter().flatten();
            values.all(|&id| ids.integer.holds(ids.signedness().number(id)))
        };
        let shard_fits = |shard: usize| {
            let vertices = plan.shards[shard].ids.len();
            let batch =
                |first: usize| computation.results(shard, first..vertices.min(first + BATCH_VERTICES));
            (0..vertices).step_by(BATCH_VERTICES).all(|first| batch(first).iter().all(fits))
        };
        let all_fit = id_columns.is_empty() || ids.integer == ids.widest() || {
            let own = parallel_map(0..plan.shards.len(), |(), shard| Ok(shard_fits(shard)))?;
            mesh.all_reduce(!own.contains(&false), |a, b| a && b)?
        };
        Ok(IdWriter::Integers { ids, id_columns, values: if all_fit { ids.integer } else { ids.widest() } })
    }

    /// Rewrites those ids of a shard's column that are written as text: strings, and the items of a list.
    pub fn spell(&self, shard: usize, (name, column): &mut NamedColumn) {
        match (self, column) {
            (IdWriter::Strings(spellings), column) => spellings.spell(shard, name, column),
            (IdWriter::Integers { ids, id_columns, .. }, Column::Text(lists))
                if ids.signedness() == Signedness::Signed && id_columns.contains(name) =>
            {
                let signed = |item: &str| {
                    item.parse().map_or(item.to_owned(), |id| Signedness::Signed.number(id).to_string())
                };
                lists
                    .iter_mut()
                    .for_each(|list| *list = Vec::from_iter(list.split(' ').map(signed)).join(" "));
            }
            _ => {}
        }
    }

    pub fn view<'c>(&self, (name, column): &'c NamedColumn) -> formats::Column<'c> {
        match (self, words(column), column) {
            (IdWriter::Integers { ids, .. }, Some(words), _) if *name == "id" => {
                formats::Column::Ids(ids.integer, words)
            }
            (IdWriter::Integers { id_columns, values, .. }, Some(words), _) if id_columns.contains(name) => {
                formats::Column::Ids(*values, words)
            }
            (.., Column::F64(values)) => formats::Column::F64(values),
            (.., Column::U64(values)) => formats::Column::U64(values),
            (.., Column::I64(values)) => formats::Column::I64(values),
            (.., Column::Text(values)) => formats::Column::Text(values),
        }
    }
}

fn words(column: &Column) -> Option<&[u64]> {
    match column {
        Column::U64(values) => Some(values),
        _ => None,
    }
}
