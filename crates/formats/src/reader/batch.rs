//! Rows on their way from a file to the caller.

use std::ops::ControlFlow;

use lockstep_program::Number;
pub use lockstep_program::Weights;

use super::columns::Table;
use crate::Result;

/// Rows in every batch but a split's last. Three columns of them stay in the second-level cache.
pub(crate) const BATCH_ROWS: usize = 8192;

/// Gives `weight` back if it is one that the program `accepts`, and otherwise what is wrong with it.
pub(crate) fn check_weight(weight: f64, accepts: Weights) -> Result<f64, &'static str> {
    if weight.is_nan() {
        Err("is not a number; correct it, or leave it out for a weight of 1")
    } else if weight < 0.0 && accepts == Weights::NonNegative {
        Err("is negative, and this program needs weights of 0 or more; correct or remove the edge")
    } else {
        Ok(weight)
    }
}

/// Ids are given modulo 2^64. [`Reader::ids_seen`](crate::Reader::ids_seen) tells whether they are signed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Batch<'a> {
    /// `weights` is empty when they are ignored or no edge of this batch has one; a missing weight is 1.
    Edges {
        sources: &'a [u64],
        targets: &'a [u64],
        weights: &'a [f64],
    },
    Vertices(&'a [u64]),
}

pub(crate) type Sink<'s> = dyn FnMut(Batch<'_>) -> ControlFlow<()> + 's;

/// Gives the number that stands for a string id in a batch. A reader may use one answer for many rows with that id.
pub type NumberOf<'a> = &'a dyn Fn(&str) -> u64;

/// A batch that is filled row by row. A vertex is kept as a source.
pub(crate) struct Rows {
    pub(crate) count: usize,
    pub(crate) sources: Vec<u64>,
    pub(crate) targets: Vec<u64>,
    /// Ends at the last row that had a weight.
    pub(crate) weights: Vec<f64>,
    /// The union of the bits of the ids that a parser of text has added since this was last taken. A parser has
    /// them in registers, which saves a second pass.
    pub(crate) id_bits: u64,
    /// How many negative ids a parser of text has added since this was last taken.
    pub(crate) negative_ids: usize,
}

impl Rows {
    pub(crate) fn new() -> Rows {
        Rows {
            count: 0,
            sources: vec![0; BATCH_ROWS],
            targets: vec![0; BATCH_ROWS],
            weights: Vec::new(),
            id_bits: 0,
            negative_ids: 0,
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.count == BATCH_ROWS
    }

    pub(crate) fn push(&mut self, source: u64, target: u64, weight: Option<f64>) {
        self.sources[self.count] = source;
        self.targets[self.count] = target;
        if let Some(weight) = weight {
            set_weight(&mut self.weights, self.count, weight);
        }
        self.count += 1;
    }

    /// As [`Self::push`], for ids from -2^63 to 2^64 - 1.
    pub(crate) fn push_numbers(&mut self, source: i128, target: i128, weight: Option<f64>) {
        self.negative_ids += usize::from(source < 0) + usize::from(target < 0);
        self.id_bits |= (source | target) as u64;
        self.push(source as u64, target as u64, weight);
    }

    /// Hands the rows, if any, to `sink`, and forgets them.
    pub(crate) fn flush(&mut self, table: Table, sink: &mut Sink<'_>) -> ControlFlow<()> {
        let count = std::mem::take(&mut self.count);
        if count == 0 {
            return ControlFlow::Continue(());
        }
        if !self.weights.is_empty() {
            self.weights.resize(count, 1.0);
        }
        let (sources, targets) = (&self.sources[..count], &self.targets[..count]);
        let flow = sink(match table.id_columns() {
            2 => Batch::Edges { sources, targets, weights: &self.weights },
            _ => Batch::Vertices(sources),
        });
        self.weights.clear();
        flow
    }
}

/// Gives `row` its weight, and a weight of 1 to the rows before it that had none.
#[inline]
pub(crate) fn set_weight(weights: &mut Vec<f64>, row: usize, weight: f64) {
    if weights.len() < row {
        weights.resize(row, 1.0);
    }
    weights.push(weight);
}

/// Is handed each row's id, and its number if the table has any.
pub(crate) type TakeRow<'a> = &'a mut dyn FnMut(i128, Option<Number>) -> ControlFlow<()>;

/// Is handed the words of each row of properties, and may change them.
pub(crate) type TakeWords<'a> = &'a mut dyn FnMut(&mut [u64]) -> ControlFlow<()>;
