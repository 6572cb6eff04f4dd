//! Weights as bytes. Whole numbers, such as roads' metres or seconds, take one to four each rather than eight.

use crate::Packed;
use crate::bytes::{put_array, take_array};

const AS_THEY_ARE: u8 = 0;
const WHOLE: u8 = 1;

pub fn put(weights: &[f64], out: &mut Vec<u8>) {
    if weights.iter().all(|&weight| f64::from(weight as u32).to_bits() == weight.to_bits()) {
        out.push(WHOLE);
        Packed::put_ids(&weights.iter().map(|&weight| (weight as u32).into()).collect::<Vec<_>>(), out);
    } else {
        out.push(AS_THEY_ARE);
        put_array(out, weights);
    }
}

pub fn take(input: &mut &[u8]) -> Option<Vec<f64>> {
    match *input.split_off_first()? {
        WHOLE => Some(Packed::take(input)?.iter().map(|weight| f64::from(weight as u32)).collect()),
        AS_THEY_ARE => take_array(input),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_weight_keeps_its_bits_and_small_whole_ones_take_a_byte() {
        let bits = |weights: &[f64]| weights.iter().map(|weight| weight.to_bits()).collect::<Vec<_>>();
        for last in [255.0, 4294967295.0, 4294967296.0, -0.0, -1.0, 0.5, f64::INFINITY] {
            let (weights, mut bytes) = ([vec![0.0; 99], vec![last]].concat(), Vec::new());
            put(&weights, &mut bytes);
            assert_eq!(bits(&take(&mut &bytes[..]).unwrap()), bits(&weights));
            assert_eq!(bytes.len() < 110, last == 255.0);
        }
    }
}
