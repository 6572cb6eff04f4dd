//! Numbers of mixed sizes, each in one of four widths that a 2-bit selector names.
//!
//! ```text
//! width  width  width  width  selectors ...  fields ...
//! ```
//! The reader knows the count. The fourth width is that of the list's largest number. The other three are fitted to the
//! numbers that have been written lately, because one list may be too short to pay for fitting.

use multiversion::multiversion;

use super::bit_fields::{self, Writer, width_of};
use crate::bytes::take_bytes;

const SAMPLE_EVERY: usize = 16;
/// The widths are fitted again whenever the samples have doubled, and then always after so many more.
const MOST_SAMPLES_BETWEEN_FITS: u64 = 4096;

pub(crate) struct Widths {
    /// The three widths that are fitted to the numbers, in ascending order.
    fitted: [u32; 3],
    /// How many samples need each width. Older samples count for less.
    samples: [u64; 65],
    samples_since_fit: u64,
    samples_between_fits: u64,
}

impl Default for Widths {
    fn default() -> Widths {
        Widths { fitted: [0; 3], samples: [0; 65], samples_since_fit: 0, samples_between_fits: 1 }
    }
}

impl Widths {
    pub fn put(&mut self, numbers: &[u64], out: &mut Vec<u8>) {
        for &number in numbers.iter().step_by(SAMPLE_EVERY) {
            self.samples[width_of(number) as usize] += 1;
            self.samples_since_fit += 1;
        }
        if self.samples_since_fit >= self.samples_between_fits {
            self.fit();
        }
        encode(self.fitted, numbers, out);
    }

    /// Appends `count` numbers to `numbers`.
    pub fn take(input: &mut &[u8], count: usize, numbers: &mut Vec<u64>) -> Option<()> {
        let widths: [u8; 4] = take_bytes(input, 4)?.try_into().ok()?;
        let selectors = take_bytes(input, count.div_ceil(4)).filter(|_| widths.iter().all(|&it| it <= 64))?;
        let start = numbers.len();
        numbers.resize(start + count, 0);
        let bits = decode(widths.map(u32::from), selectors, input, &mut numbers[start..]);
        take_bytes(input, bits.div_ceil(8)).map(drop)
    }

    /// Finds the widths in which the samples take the fewest bits, by dynamic programming over the widths that occur.
    fn fit(&mut self) {
        let mut fitting = 0;
        let occurring = (0..).zip(self.samples).filter(|&(_, count)| count > 0);
        let steps = Vec::from_iter(occurring.map(|(width, count): (u32, u64)| {
            fitting += count;
            (width, fitting)
        }));
        // For each step as the widest so far: the least bits for the samples that fit in it, and the narrower widths.
        let mut best =
            Vec::from_iter(steps.iter().map(|&(width, fitting)| (fitting * u64::from(width), [0; 3])));
        for chosen in 0..3 {
            let extend = |widest: usize| {
                let after = |narrower: usize| {
                    let (bits, mut widths) = best[narrower];
                    widths[chosen] = steps[narrower].0;
                    (bits + (steps[widest].1 - steps[narrower].1) * u64::from(steps[widest].0), widths)
                };
                (0..=widest).map(after).min_by_key(|&(bits, _)| bits).expect("the range is not empty")
            };
            best = (0..steps.len()).map(extend).collect();
        }
        self.fitted = best.last().expect("there is a sample").1;
        self.samples = self.samples.map(|count| count / 2);
        self.samples_between_fits = (2 * self.samples_since_fit).min(MOST_SAMPLES_BETWEEN_FITS);
        self.samples_since_fit = 0;
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
fn encode(fitted: [u32; 3], numbers: &[u64], out: &mut Vec<u8>) {
    let widest = width_of(numbers.iter().fold(0, |bits, number| bits | number));
    let widths = [fitted[0], fitted[1], fitted[2], widest].map(|width| width.min(widest));
    out.extend(widths.map(|width| width as u8));
    let (start, selector_bytes) = (out.len(), numbers.len().div_ceil(4));
    out.resize(start + selector_bytes + bit_fields::room_for(numbers.len() * widest as usize), 0);
    let (selectors, fields) = out[start..].split_at_mut(selector_bytes);
    let (limits, mut writer) = (fitted.map(|width| ((1u128 << width) - 1) as u64), Writer::new(fields));
    let (fours, rest) = numbers.as_chunks::<4>();
    for (four, selectors) in fours.iter().zip(&mut *selectors) {
        *selectors = encode_few(four, limits, &widths, &mut writer);
    }
    if !rest.is_empty() {
        selectors[fours.len()] = encode_few(rest, limits, &widths, &mut writer);
    }
    let end = start + selector_bytes + writer.written_bytes();
    out.truncate(end);
}

/// Returns the selectors of up to four numbers. The `limits` are the largest numbers that fit in the first three widths.
#[inline(always)]
fn encode_few(numbers: &[u64], limits: [u64; 3], widths: &[u32; 4], writer: &mut Writer) -> u8 {
    let mut selectors = 0;
    for (nth, &number) in numbers.iter().enumerate() {
        let selector =
            u8::from(number > limits[0]) + u8::from(number > limits[1]) + u8::from(number > limits[2]);
        writer.put(number, widths[usize::from(selector)]);
        selectors |= selector << (2 * nth);
    }
    selectors
}

/// Returns how many bits of `fields` it has read.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
fn decode(widths: [u32; 4], selectors: &[u8], fields: &[u8], numbers: &mut [u64]) -> usize {
    let (mut bit, (fours, rest)) = (0, numbers.as_chunks_mut::<4>());
    for (four, &selectors) in fours.iter_mut().zip(selectors) {
        bit = decode_few(&widths, selectors, fields, bit, four);
    }
    decode_few(&widths, selectors.last().copied().unwrap_or(0), fields, bit, rest)
}

#[inline(always)]
fn decode_few(widths: &[u32; 4], selectors: u8, fields: &[u8], mut bit: usize, numbers: &mut [u64]) -> usize {
    for (nth, number) in numbers.iter_mut().enumerate() {
        let width = widths[usize::from(selectors >> (2 * nth) & 3)];
        *number = bit_fields::get(fields, bit, width);
        bit += width as usize;
    }
    bit
}
