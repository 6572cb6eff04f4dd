//! Lossless predictive coding of 64-bit words: only the difference of each word from a prediction is stored.
//!
//! ```text
//! group   ZEROS                                     every prediction is exact
//!       | shift:u8  packed ...                      none is
//!       | SPARSE|shift:u8  mask:u32  packed ...     only the residuals that the mask names
//! ```
//!
//! Each word is predicted by the one before it. If one word is scattered all over the block, as that of vertices which have
//! not run is, then that word is the prediction for all. A first byte says which.
//!
//! A group's residuals lose the `shift` trailing zeros that they share, which whole numbers in floating point have many
//! of, and are then zigzag coded and bit packed.
//!
//! Decimal fractions fill all the bits of an `f64`, although they have few digits. As in ALP (Afroozeh et al., 2023), they
//! are scaled to whole numbers. Sums of them are off by some units in the last place, so those errors are coded too.

use lockstep_graph::bytes::take_bytes;
use multiversion::multiversion;

use crate::coding::packing::{GROUP, Group, put_group, select, take_group};

const SPARSE: u8 = 0x40;
const ZEROS: u8 = 0x80;

const GROUP_BYTES: usize = 8 * GROUP;

/// Coding goes on until it is this far behind its goal, so that a few wide groups at the start do not end it.
const SLACK_BYTES: usize = 2048;

/// The powers of ten by which decimal fractions are scaled, and their inverses.
const SCALES: [(f64, f64); 5] = [(1.0, 1.0), (1e1, 1e-1), (1e2, 1e-2), (1e3, 1e-3), (1e4, 1e-4)];

/// Adding this to a smaller number rounds that, and leaves it in the low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;

/// A number counts as a decimal fraction if it is within so many units in the last place of one.
const MOST_ERROR: u64 = 1 << 16;

const SAMPLED_WORDS: usize = 32;

/// The commonest word is looked for among so many pairs of neighbours.
const SAMPLED_PAIRS: usize = 128;

/// This first byte is followed by the common word. Any other is the number of decimals that the words have as numbers.
const COMMON_WORD: u8 = 0xff;

#[derive(Clone, Copy)]
enum Prediction {
    PreviousWord,
    /// The words are fractions with so many decimals.
    PreviousDecimal(usize),
    CommonWord(u64),
}

impl Prediction {
    fn choose(plain: &[u8], out: &mut Vec<u8>) -> Prediction {
        let (start, decimals) = (out.len(), count_decimals(plain));
        match find_scattered_word(plain).filter(|_| decimals == 0) {
            Some(word) => out.extend([COMMON_WORD].into_iter().chain(word.to_le_bytes())),
            None => out.push(decimals as u8),
        }
        Prediction::take(&mut &out[start..]).expect("it has just been written")
    }

    fn take(input: &mut &[u8]) -> Option<Prediction> {
        match *input.split_off_first()? {
            0 => Some(Prediction::PreviousWord),
            COMMON_WORD => {
                Some(Prediction::CommonWord(u64::from_le_bytes(take_bytes(input, 8)?.try_into().ok()?)))
            }
            decimals => {
                Some(decimals.into()).filter(|&it| it < SCALES.len()).map(Prediction::PreviousDecimal)
            }
        }
    }
}

/// Appends the residuals of `plain`. Returns `None`, as early as it can, unless they take less than `goal_bytes`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
pub fn put(plain: &[u8], goal_bytes: usize, out: &mut Vec<u8>) -> Option<()> {
    let (start, mut last, mut last_error) = (out.len(), 0, 0);
    let prediction = Prediction::choose(plain, out);
    for offset in (0..plain.len()).step_by(GROUP_BYTES) {
        let words = group_at(plain, offset);
        match prediction {
            Prediction::CommonWord(word) => put_residuals(subtract(&words, &[word; GROUP]), out),
            Prediction::PreviousWord => put_steps(&words, &mut last, out),
            Prediction::PreviousDecimal(decimals) => {
                let scaled = map(words, |word| scale(word, decimals));
                put_steps(&scaled, &mut last, out);
                put_steps(&subtract(&words, &map(scaled, |it| unscale(it, decimals))), &mut last_error, out);
            }
        }
        if (out.len() - start).saturating_sub(SLACK_BYTES) * plain.len() > goal_bytes * offset {
            return None;
        }
    }
    (out.len() - start < goal_bytes).then_some(())
}

/// Appends the `plain_bytes` whose residuals are all of `input`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
pub fn take(mut input: &[u8], plain_bytes: usize, out: &mut Vec<u8>) -> Option<()> {
    let (input, mut last, mut last_error) = (&mut input, 0, 0);
    let prediction = Prediction::take(input)?;
    for offset in (0..plain_bytes).step_by(GROUP_BYTES) {
        let words = match prediction {
            Prediction::CommonWord(word) => add(&take_residuals(input)?, &[word; GROUP]),
            Prediction::PreviousWord => take_steps(input, &mut last)?,
            Prediction::PreviousDecimal(decimals) => {
                let rounded = map(take_steps(input, &mut last)?, |it| unscale(it, decimals));
                add(&rounded, &take_steps(input, &mut last_error)?)
            }
        };
        out.extend_from_slice(&bytemuck::bytes_of(&words)[..GROUP_BYTES.min(plain_bytes - offset)]);
    }
    input.is_empty().then_some(())
}

/// Returns the commonest word of a sample, if it predicts clearly more words than their neighbours do.
fn find_scattered_word(plain: &[u8]) -> Option<u64> {
    let (words, _) = plain.as_chunks();
    // An odd step visits all fields of a record.
    let pairs = words.windows(2).step_by((words.len() / SAMPLED_PAIRS) | 1);
    let repeats = pairs.clone().filter(|pair| pair[0] == pair[1]).count();
    let mut sample = Vec::from_iter(pairs.map(|pair| u64::from_le_bytes(pair[0])));
    sample.sort_unstable();
    let commonest = sample.chunk_by(u64::eq).max_by_key(|run| run.len())?;
    (commonest.len() > 1 + repeats + sample.len() / 16).then_some(commonest[0])
}

/// Returns the fewest decimals that most of a sample of the words have, leaving out those too small or large to tell.
fn count_decimals(plain: &[u8]) -> usize {
    let (words, _) = plain.as_chunks();
    let sample = words.iter().step_by(words.len() / SAMPLED_WORDS + 1).map(|word| u64::from_le_bytes(*word));
    let sample = sample.filter(|&word| (1e-4..1e11).contains(&f64::from_bits(word).abs()));
    let fits = |&decimals: &usize| {
        let is_off = |&word: &u64| word.abs_diff(unscale(scale(word, decimals), decimals)) > MOST_ERROR;
        sample.clone().filter(is_off).count() * 8 <= sample.clone().count()
    };
    (0..SCALES.len()).find(fits).unwrap_or(0)
}

/// What cannot be scaled becomes 0, so that nothing depends on the bits that a processor gives a NaN.
#[inline(always)]
fn scale(word: u64, decimals: usize) -> u64 {
    let scaled = f64::from_bits(word) * SCALES[decimals].0;
    (if scaled.abs() < ROUNDER / 4.0 { scaled } else { 0.0 } + ROUNDER).to_bits()
}

#[inline(always)]
fn unscale(scaled: u64, decimals: usize) -> u64 {
    ((f64::from_bits(scaled) - ROUNDER) * SCALES[decimals].1).to_bits()
}

/// The standard library's `map` of an array is not inlined, and showed in profiles.
#[inline(always)]
fn map(mut group: Group, mut change: impl FnMut(u64) -> u64) -> Group {
    for word in &mut group {
        *word = change(*word);
    }
    group
}

#[inline(always)]
fn subtract(a: &Group, b: &Group) -> Group {
    std::array::from_fn(|nth| a[nth].wrapping_sub(b[nth]))
}

#[inline(always)]
fn add(a: &Group, b: &Group) -> Group {
    std::array::from_fn(|nth| a[nth].wrapping_add(b[nth]))
}

/// Codes each word by the one before, which for the first is `last`.
#[inline(always)]
fn put_steps(words: &Group, last: &mut u64, out: &mut Vec<u8>) {
    let mut before = [std::mem::replace(last, words[GROUP - 1]); GROUP];
    before[1..].copy_from_slice(&words[..GROUP - 1]);
    put_residuals(subtract(words, &before), out);
}

#[inline(always)]
fn take_steps(input: &mut &[u8], last: &mut u64) -> Option<Group> {
    Some(map(take_residuals(input)?, |step| {
        *last = last.wrapping_add(step);
        *last
    }))
}

/// The last group is filled up with zeros.
#[inline(always)]
fn group_at(bytes: &[u8], offset: usize) -> Group {
    let rest = &bytes[offset..];
    rest.get(..GROUP_BYTES).map(bytemuck::pod_read_unaligned).unwrap_or_else(|| {
        let mut group = [0; GROUP];
        bytemuck::bytes_of_mut(&mut group)[..rest.len()].copy_from_slice(rest);
        group
    })
}

#[inline(always)]
fn put_residuals(residuals: Group, out: &mut Vec<u8>) {
    let shift = residuals.iter().fold(0, |all, residual| all | residual).trailing_zeros() as u8;
    if shift == 64 {
        return out.push(ZEROS);
    }
    let mask = (0..GROUP).fold(0, |mask, nth| mask | u32::from(residuals[nth] != 0) << nth);
    let mut kept = map(residuals, |residual| (residual << 1 ^ (residual as i64 >> 63) as u64) >> shift);
    let count = mask.count_ones() as usize;
    if count == GROUP {
        out.push(shift);
    } else {
        kept = select(&kept, mask);
        out.push(SPARSE | shift);
        out.extend_from_slice(&mask.to_le_bytes());
    }
    put_group(&kept, count, out);
}

#[inline(always)]
fn take_residuals(input: &mut &[u8]) -> Option<Group> {
    let (header, mut kept) = (*input.split_off_first()?, [0; GROUP]);
    let mask = match header {
        ..SPARSE => u32::MAX,
        SPARSE..ZEROS => u32::from_le_bytes(take_bytes(input, 4)?.try_into().ok()?),
        _ => return (header == ZEROS).then_some(kept),
    };
    take_group(input, mask.count_ones() as usize, &mut kept)?;
    let kept = map(kept, |zigzag| (zigzag >> 1 ^ (zigzag & 1).wrapping_neg()) << (header % SPARSE));
    if mask == u32::MAX {
        return Some(kept);
    }
    let mut residuals = [0; GROUP];
    crate::bits::ones(mask.into()).zip(kept).for_each(|(nth, residual)| residuals[nth] = residual);
    Some(residuals)
}
