//! The weights of a district's edges, in four bytes each if that changes no bit of any, as with whole metres or seconds.

use crate::cache::{prefetch_past, scattered};

pub enum EdgeWeights {
    Narrow(Vec<f32>),
    Wide(Vec<f64>),
}

/// How many bytes each of some weights needs.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum WeightWidth {
    #[default]
    Absent,
    Narrow,
    Wide,
}

impl WeightWidth {
    pub fn of(weights: &[f64]) -> WeightWidth {
        let is_narrow =
            |all: bool, &weight: &f64| all & (f64::from(weight as f32).to_bits() == weight.to_bits());
        match weights {
            [] => WeightWidth::Absent,
            _ if weights.iter().fold(true, is_narrow) => WeightWidth::Narrow,
            _ => WeightWidth::Wide,
        }
    }
}

impl EdgeWeights {
    pub fn new(width: WeightWidth, edges: usize) -> EdgeWeights {
        match width {
            WeightWidth::Absent => EdgeWeights::Narrow(Vec::new()),
            WeightWidth::Narrow => EdgeWeights::Narrow(scattered(0.0, edges)),
            WeightWidth::Wide => EdgeWeights::Wide(scattered(0.0, edges)),
        }
    }

    #[inline(always)]
    pub fn get(&self, edge: usize) -> f64 {
        match self {
            EdgeWeights::Narrow(weights) => weights[edge].into(),
            EdgeWeights::Wide(weights) => weights[edge],
        }
    }

    #[inline(always)]
    pub fn set(&mut self, edge: usize, weight: f64) {
        match self {
            EdgeWeights::Narrow(weights) => weights[edge] = weight as f32,
            EdgeWeights::Wide(weights) => weights[edge] = weight,
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, edge: usize) {
        match self {
            EdgeWeights::Narrow(weights) => prefetch_past(&weights[..], edge * size_of::<f32>()),
            EdgeWeights::Wide(weights) => prefetch_past(&weights[..], edge * size_of::<f64>()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_weight_keeps_its_bits_and_only_those_that_need_it_are_wide() {
        let narrow = [0.0, -0.0, 0.5, -3.0, 16_777_216.0, f64::INFINITY].map(|weight| (weight, false));
        let wide = [0.1, 16_777_217.0, 1e300, 5e-324].map(|weight| (weight, true));
        for (weight, is_wide) in narrow.into_iter().chain(wide) {
            let mut weights = EdgeWeights::new(WeightWidth::of(&[1.0, weight]), 2);
            weights.set(1, weight);
            assert_eq!(
                (weights.get(1).to_bits(), matches!(weights, EdgeWeights::Wide(_))),
                (weight.to_bits(), is_wide)
            );
        }
    }
}
