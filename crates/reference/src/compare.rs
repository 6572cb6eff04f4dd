//! When an output counts as the same as the reference's answer.

use std::fmt::Debug;

use crate::Error;
use crate::algorithms::compensated_sum;
use crate::graph::Graph;
use crate::output::{Output, Values};

/// For each rank, relative to itself; and for the distance of their sum from 1.
const RANK_BOUND: f64 = 1e-9;

/// Where each vertex is in the output, provided that each is there once and nothing else is.
pub(crate) fn row_of_each_vertex(graph: &Graph, output_ids: &[u64]) -> Result<Vec<usize>, Error> {
    let mut rows = vec![None; graph.ids.len()];
    for (row, &id) in output_ids.iter().enumerate() {
        let vertex = graph.index_of(id).ok_or_else(|| Error::Wrong(format!("{id} is not a vertex")))?;
        if rows[vertex].replace(row).is_some() {
            return Err(Error::Wrong(format!("vertex {id} appears more than once")));
        }
    }
    let missing = |id| Error::Wrong(format!("vertex {id} is missing"));
    rows.into_iter().zip(&graph.ids).map(|(row, id)| row.ok_or_else(|| missing(id))).collect()
}

/// Returns the worst relative error.
pub(crate) fn ranks(rows: &[usize], output: Output, expected: &[f64]) -> Result<f64, Error> {
    let found = output.values.into_floats();
    let is_close = |found: f64, expected: f64| (found - expected).abs() <= RANK_BOUND * expected;
    each_vertex(rows, &output.ids, &found, expected, is_close)?;
    let sum = compensated_sum(found.iter().copied());
    if !is_close(sum, 1.0) {
        return Err(Error::Wrong(format!("the ranks sum to {sum}, not to 1")));
    }
    let errors = rows.iter().zip(expected).map(|(&row, expected)| (found[row] - expected).abs() / expected);
    Ok(errors.fold(0.0, f64::max))
}

pub(crate) fn distances(rows: &[usize], output: Output, expected: &[f64]) -> Result<(), Error> {
    let found = output.values.into_floats();
    each_vertex(rows, &output.ids, &found, expected, |found, expected| found.to_bits() == expected.to_bits())
}

pub(crate) fn integers(rows: &[usize], output: Output, expected: &[u64]) -> Result<(), Error> {
    let Values::U64(found) = output.values else {
        return Err(Error::Wrong("its values are not all unsigned integers".into()));
    };
    each_vertex(rows, &output.ids, &found, expected, |found, expected| found == expected)
}

fn each_vertex<T: Copy + Debug>(
    rows: &[usize],
    ids: &[u64],
    found: &[T],
    expected: &[T],
    agree: impl Fn(T, T) -> bool,
) -> Result<(), Error> {
    let mut wrong = rows.iter().zip(expected).filter(|&(&row, &expected)| !agree(found[row], expected));
    let Some((&row, expected)) = wrong.next() else { return Ok(()) };
    Err(Error::Wrong(format!(
        "vertex {} has {:?} instead of {expected:?}; {} of {} vertices differ",
        ids[row],
        found[row],
        1 + wrong.count(),
        rows.len()
    )))
}
