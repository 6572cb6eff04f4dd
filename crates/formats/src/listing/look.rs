//! A look at the first rows of each input, when it is listed.
//!
//! The look uses the job's own readers, so what it reports is what the workers will read. It refuses columns
//! that cannot be settled before any worker is given the job.

use std::cell::RefCell;
use std::ops::ControlFlow;

use lockstep_protocol::{FirstEdge, InputSpec, VertexTable};

use super::checks::partitions;
use super::decision::decide;
use super::find::FileSet;
use super::preview::{Look, MOST_SHOWN_CHARACTERS, TableLook};
use super::{Edges, Listing, warnings};
use crate::reader::batch::{Batch, Content, Weights};
use crate::reader::columns::{Request, Table};
use crate::reader::schema::Schema;
use crate::tables::columns_of;
use crate::{Error, Reader, Result, Room};

impl Look {
    pub(super) fn at(listing: &Listing, input: &InputSpec) -> Result<Look> {
        let mut look = Look::default();
        let request = |table| Request::new(table, input, Weights::Ignored, None);
        if let Edges::Files(set) = &listing.edges {
            // The program is not known here. If the weights are at fault, only a program that reads them fails.
            let rows = match first_rows(listing, input, Content::Edges, Weights::Any) {
                Err(Error::BadInput(_) | Error::Inaccessible { .. }) => {
                    first_rows(listing, input, Content::Edges, Weights::Ignored)?
                }
                outcome => outcome?,
            };
            look.edges = decide(set, &request(Table::Edges), || Ok(rows.schema))?;
            (look.first_edge, look.parquet_rows, look.warnings) =
                (rows.first_edge, rows.parquet_rows, rows.warnings);
        }
        let schema_of = |set: &Option<FileSet>, table, content| {
            let first = || first_rows(listing, input, content, Weights::Ignored).map(|rows| rows.schema);
            set.as_ref().map_or(Ok(None), |set| decide(set, &request(table), first))
        };
        look.vertices = schema_of(&listing.vertices, Table::Vertices, Content::Vertices)?;
        look.labels = schema_of(&listing.labels, Table::Labels, Content::Labels)?;
        for table in VertexTable::ALL {
            look.tables.extend(TableLook::at(listing, input, table)?.map(|found| (table, found)));
        }
        for set in listing.sets().map(|(_, set)| set).chain(listing.tables.values()) {
            look.warnings.extend(warnings::about_files(set)?);
        }
        look.check_paths(listing, input)?;
        Ok(look)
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

/// Its fields are as in a [`Look`].
struct FirstRows {
    schema: Option<Schema>,
    first_edge: Option<FirstEdge>,
    parquet_rows: Option<u64>,
    warnings: Vec<String>,
}

/// Reads files until one gives a batch.
fn first_rows(listing: &Listing, input: &InputSpec, content: Content, weights: Weights) -> Result<FirstRows> {
    let mut reader = Reader::new(listing, input, weights)?.within(Room::for_a_look());
    reader.is_glance = true;
    let strings = RefCell::new(Vec::new());
    let number_of = |id: &str| {
        let mut strings = strings.borrow_mut();
        strings.push(String::from_iter(id.chars().take(MOST_SHOWN_CHARACTERS)));
        strings.len() as u64 - 1
    };
    let has_strings = input.ids.are_strings();
    let (mut has_rows, mut ends, mut first_weights) = (false, Vec::new(), Vec::new());
    for (file, _) in listing.wholes().iter().filter(|(file, _)| file.content == content) {
        let read = reader.read_base(
            file,
            &Default::default(),
            has_strings.then_some(&number_of),
            &Default::default(),
            &mut |batch| {
                if let Batch::Edges { sources, targets, weights } = batch {
                    ends.extend(sources.iter().zip(targets).map(|(&source, &target)| [source, target]));
                    first_weights = weights.to_vec();
                }
                has_rows = true;
                ControlFlow::Break(())
            },
        );
        match read {
            Err(Error::NoRoom { .. }) if reader.schema(content).is_some() => break,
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
    let (ends, schema) = (Vec::from_iter(ends.iter().map(|ends| ends.map(show))), reader.schema(content));
    let weight = first_weights.first().map(|weight| format!("{weight:?}"));
    let first_edge = ends.first().cloned().map(|[source, target]| FirstEdge { source, target, weight });
    let unnamed = schema
        .as_ref()
        .and_then(Schema::file_without_names)
        .filter(|_| input.header.is_none() && input.columns.is_empty());
    let has_whole_weights = !first_weights.is_empty() && first_weights.iter().all(|it| it.fract() == 0.0);
    let warnings =
        Vec::from_iter(unnamed.and_then(|file| warnings::about_first_edges(file, &ends, has_whole_weights)));
    Ok(FirstRows { schema, first_edge, parquet_rows: reader.parquet_rows(), warnings })
}
