//! Compresses the vertices' send indices, each of which has a place and a degree, to little more than a byte each.
//!
//! Senders of like degree have consecutive places in the order of their ids. So a place is predicted from the last one that had a
//! like degree, and only the degree is stored. Where that fails, an escape byte is followed by both numbers.

use super::pager::Codec;

const ESCAPE: u8 = u8::MAX;

pub(crate) struct SendIndexCodec;

/// This has the next place for each range of degrees, of which there is one for each power of four.
#[derive(Default)]
struct PlacePredictor([u32; u32::BITS as usize / 2 + 1]);

impl PlacePredictor {
    #[inline]
    fn place_for(&self, degree: u32) -> u32 {
        self.0[degree.leading_zeros() as usize / 2]
    }

    /// All vertices without edges share one place.
    #[inline]
    fn learn(&mut self, [place, degree]: [u32; 2]) {
        self.0[degree.leading_zeros() as usize / 2] = place.wrapping_add(u32::from(degree > 0));
    }
}

impl Codec for SendIndexCodec {
    fn compress(&self, bytes: &[u8]) -> Vec<u8> {
        let (mut predictor, mut out) = (PlacePredictor::default(), Vec::with_capacity(bytes.len() / 7));
        for &[place, degree] in bytemuck::cast_slice::<_, [u32; 2]>(bytes) {
            if degree < ESCAPE.into() && place == predictor.place_for(degree) {
                out.push(degree as u8);
            } else {
                out.push(ESCAPE);
                out.extend_from_slice(bytemuck::bytes_of(&[place, degree]));
            }
            predictor.learn([place, degree]);
        }
        out
    }

    fn decompress(&self, compressed: &[u8], bytes: &mut [u8]) {
        decompress(compressed, bytemuck::cast_slice_mut(bytes));
    }
}

#[multiversion::multiversion(targets("x86_64+lzcnt"))]
fn decompress(mut input: &[u8], indexes: &mut [[u32; 2]]) {
    let mut predictor = PlacePredictor::default();
    for index in indexes {
        let next = match *input.split_off_first().expect("each index has a byte") {
            ESCAPE => {
                bytemuck::pod_read_unaligned(input.split_off(..size_of_val(index)).expect("it follows"))
            }
            degree => [predictor.place_for(degree.into()), degree.into()],
        };
        predictor.learn(next);
        *index = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_send_indexes_come_back_and_regular_ones_take_a_byte() {
        let regular = (0..3000).map(|nth| [[9000, 0], [nth / 3, 20], [5000 + nth / 3, 2]][nth as usize % 3]);
        let others = [[7, 254], [8, 255], [9, 256], [u32::MAX, u32::MAX], [3, 0], [1, 20]];
        let indexes = Vec::<[u32; 2]>::from_iter(regular.chain(others));
        let (compressed, mut restored) =
            (SendIndexCodec.compress(bytemuck::cast_slice(&indexes)), vec![[0u32; 2]; indexes.len()]);
        SendIndexCodec.decompress(&compressed, bytemuck::cast_slice_mut(&mut restored));
        assert!(restored == indexes && compressed.len() < 3100, "{}", compressed.len());
    }
}
