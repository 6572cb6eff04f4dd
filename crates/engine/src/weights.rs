//! The weights of a subgraph's edges, in four bytes each if that changes no bit of any. It holds for weights that were read
//! from an `f32` column, and for decimals of up to nine digits, such as metres or tenths of a second.

use serde::{Deserialize, Serialize};

use crate::cache::{prefetch_past, scattered};

const MOST_DECIMAL_PLACES: i32 = 9;

pub enum EdgeWeights {
    Singles(Vec<f32>),
    /// Each weight is its number divided by the scale, which is a power of ten.
    Decimals {
        numbers: Vec<u32>,
        scale: f64,
    },
    Doubles(Vec<f64>),
}

/// Tells how some weights can be stored. The default is for none.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct WeightShape {
    pub is_present: bool,
    has_doubles: bool,
    /// It is above [`MOST_DECIMAL_PLACES`] if any weight is no such decimal.
    decimal_places: i32,
    greatest: f64,
}

#[inline(always)]
fn to_decimal(weight: f64, scale: f64) -> u32 {
    (weight * scale + 0.5) as u32
}

impl WeightShape {
    pub fn with(mut self, weights: &[f64]) -> WeightShape {
        self.is_present |= !weights.is_empty();
        self.has_doubles =
            self.has_doubles || weights.iter().any(|&it| f64::from(it as f32).to_bits() != it.to_bits());
        let mut rest = weights;
        while self.decimal_places <= MOST_DECIMAL_PLACES {
            let scale = self.scale();
            let differs =
                |&weight: &f64| (f64::from(to_decimal(weight, scale)) / scale).to_bits() != weight.to_bits();
            let Some(first) = rest.iter().position(differs) else {
                self.greatest = weights.iter().copied().fold(self.greatest, f64::max);
                break;
            };
            (rest, self.decimal_places) = (&rest[first..], self.decimal_places + 1);
        }
        self
    }

    pub fn merge(self, other: WeightShape) -> WeightShape {
        WeightShape {
            is_present: self.is_present || other.is_present,
            has_doubles: self.has_doubles || other.has_doubles,
            decimal_places: self.decimal_places.max(other.decimal_places),
            greatest: self.greatest.max(other.greatest),
        }
    }

    /// Returns whether each weight takes eight bytes. Division is rounded correctly, so a decimal stays exact with more places
    /// for as long as its number fits.
    pub fn is_wide(self) -> bool {
        self.has_doubles
            && (self.decimal_places > MOST_DECIMAL_PLACES
                || self.greatest * self.scale() >= f64::from(u32::MAX))
    }

    /// Returns how many words [`Self::put_words`] gives for a weight, and the scale if that is a decimal's number, or else 0.
    pub fn words_and_scale(self) -> (u64, f64) {
        match (self.has_doubles, self.is_wide()) {
            (false, _) => (self.is_present.into(), 0.0),
            (true, false) => (1, self.scale()),
            (true, true) => (2, 0.0),
        }
    }

    /// Takes what [`Self::words_and_scale`] has returned.
    #[inline]
    pub fn put_words(form: (u64, f64), weight: f64, out: &mut Vec<u32>) {
        match form {
            (0, _) => {}
            (1, 0.0) => out.push((weight as f32).to_bits()),
            (1, scale) => out.push(to_decimal(weight, scale)),
            _ => out.extend(bytemuck::cast::<_, [u32; 2]>(weight)),
        }
    }

    fn scale(self) -> f64 {
        10u64.pow(self.decimal_places as u32) as f64
    }
}

impl EdgeWeights {
    pub fn new(shape: WeightShape, edges: usize) -> EdgeWeights {
        match (shape.has_doubles, shape.is_wide()) {
            (false, _) => EdgeWeights::Singles(scattered(0.0, if shape.is_present { edges } else { 0 })),
            (true, false) => EdgeWeights::Decimals { numbers: scattered(0, edges), scale: shape.scale() },
            (true, true) => EdgeWeights::Doubles(scattered(0.0, edges)),
        }
    }

    #[inline(always)]
    pub fn get(&self, edge: usize) -> f64 {
        match self {
            EdgeWeights::Singles(weights) => weights[edge].into(),
            EdgeWeights::Decimals { numbers, scale } => f64::from(numbers[edge]) / scale,
            EdgeWeights::Doubles(weights) => weights[edge],
        }
    }

    #[inline(always)]
    pub fn set(&mut self, edge: usize, weight: f64) {
        match self {
            EdgeWeights::Singles(weights) => weights[edge] = weight as f32,
            EdgeWeights::Decimals { numbers, scale } => numbers[edge] = to_decimal(weight, *scale),
            EdgeWeights::Doubles(weights) => weights[edge] = weight,
        }
        debug_assert_eq!(self.get(edge).to_bits(), weight.to_bits());
    }

    #[inline(always)]
    pub fn prefetch(&self, edge: usize) {
        match self {
            EdgeWeights::Singles(weights) => prefetch_past(&weights[..], edge * size_of::<f32>()),
            EdgeWeights::Decimals { numbers, .. } => prefetch_past(&numbers[..], edge * size_of::<u32>()),
            EdgeWeights::Doubles(weights) => prefetch_past(&weights[..], edge * size_of::<f64>()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_weight_keeps_its_bits_and_only_those_that_need_it_are_wide() {
        for (all, is_wide) in [
            (&[0.0, -0.0, 0.5, -3.0, f64::from(0.1f32), f64::INFINITY][..], false),
            (&[17.7, 0.0, 40.9, 0.001, 4_294_967.294], false),
            (&[16_777_217.0, 4_294_967_294.0], false),
            (&[4_294_968.0, 0.001], true),
            (&[0.001, 4_294_968.0], true),
            (&[0.1, -0.0], true),
            (&[0.1, -0.1], true),
            (&[0.1, f64::INFINITY], true),
            (&[0.1 + 0.2], true),
            (&[1e300, 5e-324], true),
        ] {
            let singly = all.iter().map(|&weight| WeightShape::default().with(&[weight]));
            for shape in [WeightShape::default().with(all), singly.reduce(WeightShape::merge).unwrap()] {
                let mut weights = EdgeWeights::new(shape, all.len());
                all.iter().enumerate().for_each(|(edge, &weight)| weights.set(edge, weight));
                assert!(
                    all.iter().enumerate().all(|(edge, it)| weights.get(edge).to_bits() == it.to_bits()),
                    "{all:?}"
                );
                assert_eq!(matches!(weights, EdgeWeights::Doubles(_)), is_wide, "{all:?}");
            }
        }
    }
}
