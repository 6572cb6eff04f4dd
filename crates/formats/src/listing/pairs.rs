//! The table of `--pairs`. It is read by the rules for edges, as an input of its own whose files are in the job's listing.

use std::ops::ControlFlow;

use lockstep_protocol::{InputSpec, VertexTable};

use super::find::FileSet;
use super::preview::{Look, TableLook};
use super::{Edges, Listing};
use crate::reader::columns::{Request, Table};
use crate::tables::columns_of;
use crate::{Batch, Error, IdType, NumberOf, Reader, Result, Room, Weights};

/// Returns the pairs in `set` as such an input, without a look at them.
fn as_edges(listing: &Listing, set: &FileSet, input: &InputSpec) -> (Listing, InputSpec) {
    let InputSpec { delimiter, quotes, ids, are_ids_inferred, .. } = *input;
    let (edges, columns) = (set.url.clone(), columns_of(input, VertexTable::Pairs).to_vec());
    let listing = Listing {
        edges: Edges::Files(set.clone()),
        vertices: None,
        labels: None,
        tables: Default::default(),
        lift: None,
        look: Look::default(),
        evidence: listing.evidence.on(set),
    };
    let pairs =
        InputSpec { edges, columns, delimiter, quotes, ids, are_ids_inferred, ..InputSpec::default() };
    // As for the other tables, `position:1` stands for `--no-header`, which is an option of the edges alone.
    let header =
        Request::new(Table::Edges, &pairs, Weights::Ignored, None).insists_on_positions().then_some(false);
    (listing, InputSpec { header, ..pairs })
}

fn reword(error: Error) -> Error {
    error.reworded(&[
        (Table::Edges.header_advice(), "pass --no-header if it is an edge, or else the columns' names"),
        ("[,WEIGHT]", ""),
        ("--header --columns", "--columns"),
        ("--columns", "--pair-columns"),
        ("--no-header", "--pair-columns position:1,position:2"),
        ("it is an edge", "it is a pair"),
    ])
}

impl TableLook {
    pub(crate) fn at_pairs(listing: &Listing, set: &FileSet, input: &InputSpec) -> Result<TableLook> {
        let (listing, input) = as_edges(listing, set, input);
        Ok(TableLook { has_values: false, schema: Look::at(&listing, &input).map_err(reword)?.edges })
    }
}

impl Listing {
    /// Hands all of the job's pairs to `take` in the order of their files, as a batch of sources and one of targets, until that
    /// breaks. Fails if a graph with these `ids` would mistake one for another. `strings` must be there if the ids are strings.
    pub fn read_pairs(
        &self,
        input: &InputSpec,
        (ids, strings): (IdType, Option<NumberOf<'_>>),
        room: Room,
        mut take: impl FnMut(&[u64], &[u64]) -> ControlFlow<()>,
    ) -> Result<()> {
        let Some(set) = self.tables.get(&VertexTable::Pairs) else { return Ok(()) };
        let (mut listing, input) = as_edges(self, set, input);
        listing.look.edges = self.look.tables.get(&VertexTable::Pairs).and_then(|look| look.schema.clone());
        let reader = Reader::new(&listing, &input, Weights::Ignored)?.within(room);
        let (splits, mut flow) = (listing.splits(1), ControlFlow::Continue(()));
        for split in &splits {
            let sink = &mut |batch: Batch| {
                if let Batch::Edges { sources, targets, .. } = batch {
                    flow = take(sources, targets);
                }
                flow
            };
            reader.read_with(split, &Default::default(), strings, sink).map_err(reword)?;
            if flow.is_break() {
                return Ok(());
            }
        }
        listing.check_read(splits.iter())?;
        match strings {
            Some(_) => Ok(()),
            None => ids.check_same_reading(reader.ids_seen().decide()?, &set.url),
        }
    }
}
