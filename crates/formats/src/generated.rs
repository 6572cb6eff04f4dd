//! Splits that are computed as they are read: those of a generated graph, and those of a lift.

use std::ops::ControlFlow;

use lockstep_generate::{Graph, Hashing, Lift};

use crate::id_type::IdNotes;
use crate::reader::batch::{Batch, Rows, Sink, Weights};
use crate::reader::columns::Table;
use crate::{Error, Result, Split};

/// The most work that is wasted after the sink has had enough.
const STRIDE_POSITIONS: u64 = 1 << 12;
/// Errors name this in place of a file.
const ORIGIN: &str = "the generated graph";

/// Generated weights are never negative, so they suit any program.
pub(crate) fn read(graph: &Graph, weights: Weights, split: &Split, notes: &IdNotes, sink: &mut Sink<'_>) {
    let sink = &mut |batch: Batch| {
        // Narrower ids fit whichever 64-bit type the graph gets.
        if let (u64::BITS, Batch::Edges { sources, targets, .. }) = (graph.id_bits(), batch) {
            [sources, targets].iter().for_each(|ids| notes.note_column(ORIGIN, ids, false));
        }
        sink(batch)
    };
    let is_weighted = graph.is_weighted() && weights != Weights::Ignored;
    let (positions, mut rows) = (split.share_of(graph.positions()), Rows::new());
    for start in positions.clone().step_by(STRIDE_POSITIONS as usize) {
        let mut is_wanted = true;
        graph.edges(start..positions.end.min(start + STRIDE_POSITIONS), |edge| {
            if is_wanted {
                rows.push(edge.source, edge.target, is_weighted.then_some(edge.weight));
                is_wanted = !rows.is_full() || rows.flush(Table::Edges, sink).is_continue();
            }
        });
        if !is_wanted {
            return;
        }
    }
    let _nothing_follows = rows.flush(Table::Edges, sink);
}

/// Gives `sink` what `read_base` reads, as it is in the copy that `copy_of` gives for each source. `rename` then
/// has the last word on each column of ids.
pub(crate) fn lifted(
    lift: Lift,
    copy_of: impl Fn(u64) -> u64,
    rename: impl Fn(&mut [u64]),
    sink: &mut Sink<'_>,
    read_base: impl FnOnce(&mut Sink<'_>) -> Result<()>,
) -> Result<()> {
    let (mut own, mut arrivals, mut checked) = (Vec::new(), Vec::new(), Ok(()));
    read_base(&mut |batch| {
        let (sources, targets) = match batch {
            Batch::Edges { sources, targets, .. } => (sources, targets),
            Batch::Vertices(ids) => (ids, &[][..]),
        };
        checked = check_ids(lift, sources.iter().chain(targets).copied());
        if checked.is_err() {
            return ControlFlow::Break(());
        }
        own.clear();
        own.extend(sources.iter().map(|&source| lift.id(copy_of(source), source)));
        arrivals.clear();
        let arrival = |(&source, &target)| lift.target(copy_of(source), source, target);
        arrivals.extend(sources.iter().zip(targets).map(arrival));
        [&mut own, &mut arrivals].into_iter().for_each(|ids| rename(ids));
        sink(match batch {
            Batch::Edges { weights, .. } => Batch::Edges { sources: &own, targets: &arrivals, weights },
            Batch::Vertices(_) => Batch::Vertices(&own),
        })
    })?;
    checked
}

pub(crate) fn hash(ids: &mut [u64], hashing: &Hashing, notes: &IdNotes) {
    ids.iter_mut().for_each(|id| *id = hashing.hash(*id));
    notes.note_column(ORIGIN, ids, false);
}

/// Fails if one of these ids of the base would reach into the next copy.
pub(crate) fn check_ids(lift: Lift, ids: impl Iterator<Item = u64> + Clone) -> Result<()> {
    let span = lift.span();
    if ids.clone().fold(0, |bits, id| bits | id) < span {
        return Ok(());
    }
    let id = ids.max().expect("one is too large");
    Err(Error::BadInput(match id.cast_signed() {
        ..0 => {
            format!("the base has an id that is negative or 2^63 or more; number it from 0 to {}", span - 1)
        }
        _ => format!("the base has the id {id}, but its copies are {span} apart; raise the scale"),
    }))
}
