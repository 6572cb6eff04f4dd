//! Rows on their way from a file to the caller.

use std::ops::ControlFlow;

pub use lockstep_program::Weights;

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

/// Gives the number that stands for a string id in a batch.
pub type NumberOf<'a> = &'a dyn Fn(&str) -> u64;

/// What the rows of a file are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Content {
    Edges,
    Vertices,
}

/// A batch that is filled row by row. A vertex is kept as a source.
pub(crate) struct Rows {
    pub(crate) count: usize,
    pub(crate) sources: Vec<u64>,
    pub(crate) targets: Vec<u64>,
    /// Ends at the last row that had a weight.
    pub(crate) weights: Vec<f64>,
}

impl Rows {
    pub(crate) fn new() -> Rows {
        Rows { count: 0, sources: vec![0; BATCH_ROWS], targets: vec![0; BATCH_ROWS], weights: Vec::new() }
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

    /// Hands the rows, if any, to `sink`, and forgets them.
    pub(crate) fn flush(&mut self, content: Content, sink: &mut Sink<'_>) -> ControlFlow<()> {
        let count = std::mem::take(&mut self.count);
        if count == 0 {
            return ControlFlow::Continue(());
        }
        if !self.weights.is_empty() {
            self.weights.resize(count, 1.0);
        }
        let (sources, targets) = (&self.sources[..count], &self.targets[..count]);
        let flow = sink(match content {
            Content::Edges => Batch::Edges { sources, targets, weights: &self.weights },
            Content::Vertices => Batch::Vertices(sources),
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
