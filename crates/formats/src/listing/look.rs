//! A look at the first rows of each input, when it is listed.
//!
//! The look uses the job's own readers, so what it reports is what the workers will read. It refuses columns
//! that cannot be settled before any worker is given the job.

use std::cell::RefCell;
use std::ops::ControlFlow;

use lockstep_protocol::{FirstEdge, InputSpec, VertexTable};

use super::preview::{Look, MOST_SHOWN_CHARACTERS, TableLook};
use super::{Edges, Listing};
use crate::reader::batch::{Batch, Content, Weights};
use crate::reader::columns::Choice;
use crate::{Error, Reader, Result, Room};

/// The look does without the first edge if a page or a window takes more than this, since no worker's memory is at hand.
const MOST_DECODER_BYTES: u64 = 32 << 20;

impl Look {
    pub(super) fn at(listing: &Listing, input: &InputSpec) -> Result<Look> {
        let mut look = Look::default();
        if matches!(listing.edges, Edges::Files(_)) {
            // The program is not known here. If the weights are at fault, only a program that reads them fails.
            (look.edges, look.first_edge, look.parquet_rows) =
                match first_rows(listing, input, Content::Edges, Weights::Any) {
                    Err(Error::BadInput(_) | Error::Inaccessible { .. }) => {
                        first_rows(listing, input, Content::Edges, Weights::Ignored)?
                    }
                    outcome => outcome?,
                };
        }
        if listing.vertices.is_some() {
            look.vertices = first_rows(listing, input, Content::Vertices, Weights::Ignored)?.0;
        }
        if listing.labels.is_some() {
            look.labels = first_rows(listing, input, Content::Labels, Weights::Ignored)?.0;
        }
        for table in VertexTable::ALL {
            look.tables.extend(TableLook::at(listing, input, table)?.map(|found| (table, found)));
        }
        Ok(look)
    }
}

/// Reads files until one gives a batch. The number estimates the rows of the edges, if they are Parquet.
fn first_rows(
    listing: &Listing,
    input: &InputSpec,
    content: Content,
    weights: Weights,
) -> Result<(Option<Choice>, Option<FirstEdge>, Option<u64>)> {
    let room = Room::new(|bytes| if bytes <= MOST_DECODER_BYTES { Ok(()) } else { Err(bytes) });
    let mut reader = Reader::new(listing, input, weights)?.within(room);
    reader.is_glance = true;
    let strings = RefCell::new(Vec::new());
    let number_of = |id: &str| {
        let mut strings = strings.borrow_mut();
        strings.push(String::from_iter(id.chars().take(MOST_SHOWN_CHARACTERS)));
        strings.len() as u64 - 1
    };
    let has_strings = input.ids.are_strings();
    let (mut has_rows, mut first_edge) = (false, None);
    for (file, _) in listing.wholes().iter().filter(|(file, _)| file.content == content) {
        let read =
            reader.read_base(file, &Default::default(), has_strings.then_some(&number_of), &mut |batch| {
                if let Batch::Edges { sources, targets, weights } = batch {
                    let weight = weights.first().map(|weight| format!("{weight:?}"));
                    first_edge = Some((sources[0], targets[0], weight));
                }
                has_rows = true;
                ControlFlow::Break(())
            });
        match read {
            Err(Error::NoRoom { .. }) if reader.first_choice(content).is_some() => break,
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
    let first_edge = first_edge.map(|(source, target, weight)| FirstEdge {
        source: show(source),
        target: show(target),
        weight,
    });
    Ok((reader.first_choice(content), first_edge, reader.parquet_rows()))
}
