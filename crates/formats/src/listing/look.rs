//! A look at the first rows of each input, when it is listed.
//!
//! The look uses the job's own readers, so what it reports is what the workers will read. It refuses columns
//! that cannot be settled before any worker is given the job.

use std::cell::RefCell;
use std::ops::ControlFlow;

use lockstep_generate::Graph;
use lockstep_protocol::{FirstEdge, InputSpec, InputWeights, VertexTable};

use super::checks::partitions;
use super::decision::{decide, precision_of_weights, schema_of_output, with_other_files};
use super::find::FileSet;
use super::preview::{Look, MOST_SHOWN_CHARACTERS, TableLook};
use super::{Edges, Listing, warnings};
use crate::reader::batch::{Batch, NumberOf, Weights};
use crate::reader::columns::{Request, Table};
use crate::reader::schema::Schema;
use crate::tables::columns_of;
use crate::{Error, Reader, Result, Room};

impl Look {
    pub(super) fn at(listing: &Listing, input: &InputSpec) -> Result<Look> {
        let request = |table| Request::new(table, input, Weights::Ignored, None);
        let mut look = Look::default();
        if let Edges::Files(set) = &listing.edges {
            let written = schema_of_output(set, &request(Table::Edges))?;
            let known = written
                .map(|it| Listing { look: Look { edges: Some(it), ..Look::default() }, ..listing.clone() });
            let first_edges =
                |weights| first_rows(known.as_ref().unwrap_or(listing), input, Table::Edges, weights);
            // The program is not known here. If the weights are at fault, only a program that reads them fails.
            look = match first_edges(Weights::Any) {
                Err(Error::BadInput(_) | Error::Inaccessible { .. }) => first_edges(Weights::Ignored)?,
                outcome => outcome?,
            };
            if let Some(schema) = look.edges.take_if(|it| it.written.is_none()) {
                let schema = with_other_files(schema, set, &request(Table::Edges))?;
                if input.min_weight.is_some() {
                    let weighted = Request::new(Table::Edges, input, Weights::Any, Some(&schema));
                    look.narrow_floats = precision_of_weights(set, &weighted, &schema)?;
                }
                look.edges = Some(schema);
            }
        }
        let schema_of = |set: &Option<FileSet>, table| {
            let first = || first_rows(listing, input, table, Weights::Ignored).map(|rows| rows.edges);
            set.as_ref().map_or(Ok(None), |set| decide(set, &request(table), first))
        };
        look.vertices = schema_of(&listing.vertices, Table::Vertices)?;
        look.labels = schema_of(&listing.labels, Table::Labels)?;
        for table in VertexTable::ALL {
            look.tables.extend(TableLook::at(listing, input, table)?.map(|found| (table, found)));
        }
        for set in listing.sets().map(|(_, set)| set).chain(listing.tables.values()) {
            look.warnings.extend(warnings::about_files(set)?);
        }
        look.warnings.extend(listing.tables.values().filter_map(warnings::about_empty_table));
        look.check_paths(listing, input)?;
        if input.min_weight.is_some() && look.lacks_weights(listing, input)? {
            let (edges, is_unnamed) =
                (&input.edges, look.edges.as_ref().is_some_and(|it| it.names.is_empty()));
            return Err(Error::BadInput(match input.columns.len() {
                2 => format!(
                    "no weights are read from {edges}; add their column to --columns, or leave out --min-weight"
                ),
                _ if is_unnamed => format!(
                    "the first rows of {edges} have no weights; if later rows do, give the first row its weight of 1, and \
                     otherwise leave out --min-weight"
                ),
                _ => format!("no weights are read from {edges}; leave out --min-weight"),
            }));
        }
        Ok(look)
    }

    /// Whether there are edges, and nothing shows a weight. Weights that may be in the paths have a refusal of their own.
    fn lacks_weights(&self, listing: &Listing, input: &InputSpec) -> Result<bool> {
        let has_a_column = self.edges.as_ref().is_some_and(|it| it.describe(Table::Edges.roles()).len() == 3);
        match &listing.edges {
            _ if has_a_column
                || self.doubt_about_weights.as_ref().or(listing.doubt_about_weights()).is_some() =>
            {
                Ok(false)
            }
            Edges::Files(_)
                if self
                    .edges
                    .as_ref()
                    .is_some_and(|it| !it.names.is_empty() || !input.columns.is_empty()) =>
            {
                Ok(true)
            }
            Edges::Files(_) => begin_without_weights(listing, input),
            Edges::Generated(spec) => Ok(!Graph::new(spec)?.is_weighted()),
            Edges::Prepared(folder) => Ok(folder.graph().weights == InputWeights::Absent),
            Edges::BvGraph(_) => Ok(true),
        }
    }

    /// Looks in the files' paths for a column that a schema lacks, unless the user has chosen the columns.
    fn check_paths(&mut self, listing: &Listing, input: &InputSpec) -> Result<()> {
        if let (Edges::Files(set), Some(schema), []) = (&listing.edges, &self.edges, &input.columns[..]) {
            self.doubt_about_weights = partitions::check_edges(set, schema, input.ids)?;
        }
        let found = |table| listing.tables.get(&table).zip(self.tables.get(&table)?.schema.as_ref());
        let has_weights = input.seeds.as_ref().is_some_and(|seeds| seeds.may_have_weights);
        for (table, found) in [
            (VertexTable::Initial, listing.labels.as_ref().zip(self.labels.as_ref())),
            (VertexTable::Initial, found(VertexTable::Initial)),
            (VertexTable::Seeds, found(VertexTable::Seeds).filter(|_| has_weights)),
        ] {
            if let (Some((set, schema)), []) = (found, columns_of(input, table)) {
                partitions::check_values(set, schema, table)?;
            }
        }
        Ok(())
    }
}

/// Whether the first files have edges, but no weight in their first batches. A row without a header may leave its weight out.
fn begin_without_weights(listing: &Listing, input: &InputSpec) -> Result<bool> {
    const MOST_FILES: usize = 256;
    let reader = glancing_reader(listing, input, Weights::Any)?;
    let strings = input.ids.are_strings().then_some::<NumberOf>(&|_| 0);
    let (mut has_edges, mut has_weights) = (false, false);
    for (file, _) in listing.wholes().iter().filter(|(file, _)| file.table == Table::Edges).take(MOST_FILES) {
        reader.read_base(file, &Default::default(), strings, &mut |batch| {
            let Batch::Edges { weights, .. } = batch else { return ControlFlow::Continue(()) };
            (has_edges, has_weights) = (true, !weights.is_empty());
            ControlFlow::Break(())
        })?;
        if has_weights {
            return Ok(false);
        }
    }
    Ok(has_edges)
}

fn glancing_reader(listing: &Listing, input: &InputSpec, weights: Weights) -> Result<Reader> {
    let mut reader = Reader::new(listing, input, weights)?.within(Room::for_a_look()).deferring_weights();
    reader.is_glance = true;
    Ok(reader)
}

/// Reads files until one gives a batch, and returns what they would show as the edges.
fn first_rows(listing: &Listing, input: &InputSpec, table: Table, weights: Weights) -> Result<Look> {
    let reader = glancing_reader(listing, input, weights)?;
    let strings = RefCell::new(Vec::new());
    let number_of = |id: &str| {
        let mut strings = strings.borrow_mut();
        strings.push(String::from_iter(id.chars().take(MOST_SHOWN_CHARACTERS)));
        strings.len() as u64 - 1
    };
    let has_strings = input.ids.are_strings();
    let (mut has_rows, mut ends, mut first_weights) = (false, Vec::new(), Vec::new());
    for (file, _) in listing.wholes().iter().filter(|(file, _)| file.table == table) {
        let sink = &mut |batch: Batch| {
            if let Batch::Edges { sources, targets, weights } = batch {
                ends.extend(sources.iter().zip(targets).map(|(&source, &target)| [source, target]));
                first_weights = weights.to_vec();
            }
            has_rows = true;
            ControlFlow::Break(())
        };
        match reader.read_base(file, &Default::default(), has_strings.then_some(&number_of), sink) {
            Err(Error::NoRoom { .. }) if reader.schema(table).is_some() => break,
            read => read?,
        }
        if has_rows {
            break;
        }
    }
    let signedness = reader.ids_seen().decide()?.signedness();
    let show = |id: u64| match has_strings {
        true => strings.borrow()[id as usize].clone(),
        false => signedness.number(id).to_string(),
    };
    let (ends, schema) = (Vec::from_iter(ends.iter().map(|ends| ends.map(show))), reader.schema(table));
    let weight = first_weights.first().map(|weight| format!("{weight:?}"));
    let first_edge = ends.first().cloned().map(|[source, target]| FirstEdge { source, target, weight });
    let unnamed = schema
        .as_ref()
        .and_then(Schema::file_without_names)
        .filter(|_| input.header.is_none() && input.columns.is_empty());
    let has_whole_weights = !first_weights.is_empty() && first_weights.iter().all(|it| it.fract() == 0.0);
    let warnings =
        Vec::from_iter(unnamed.and_then(|file| warnings::about_first_edges(file, &ends, has_whole_weights)));
    Ok(Look { edges: schema, first_edge, parquet_rows: reader.parquet_rows(), warnings, ..Look::default() })
}
