//! The common line, parsed with AVX2: two ids of up to 20 digits and perhaps a weight, with one byte
//! between them. Any other line, and so every error, is left to the general parser.
//!
//! The newlines of a few KiB are found first. No line then waits for the one before it to reveal where
//! it starts, and the processor works on several at once.
//!
//! Minus signs are looked for only after the general parser has met one, so that text without any pays nothing.
//!
//! Every function enables the same features, without which the compiler does not inline them all.

use std::arch::x86_64::*;

use crate::reader::batch::{Rows, check_weight, set_weight};
use crate::text::grammar::Grammar;
use crate::text::problem::BadLine;

/// The bytes that are searched for newlines at a time.
const STRETCH_BYTES: usize = 4096;
/// A number is loaded from its end, so a window opens this far before its line.
const LEAD_BYTES: usize = 32;
/// A line must end within this many bytes to be taken here.
const LINE_BYTES: usize = 64;
const WINDOW_BYTES: usize = LEAD_BYTES + LINE_BYTES;

/// An integer of this many digits is exact as an `f64`, as is its power of ten, so that their quotient
/// is rounded only once (Clinger, 1990).
const EXACT_DIGITS: usize = 15;
const POWERS_OF_TEN: [u64; 17] = {
    let mut powers = [1; 17];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// Subtracting the 16 bytes at `n` from 16 bytes of text, with saturation, leaves the values of the last
/// `n` digits and zeros before them.
static KEEP_DIGITS: [u8; 32] = {
    let mut bytes = [b'0'; 32];
    let mut index = 0;
    while index < 16 {
        bytes[index] = u8::MAX;
        index += 1;
    }
    bytes
};

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi1") && is_x86_feature_detected!("popcnt")
}

/// As [`parse_each_line`](crate::text::grammar::parse_each_line) with the general parser, for edges in the leading columns.
#[target_feature(enable = "avx2,bmi1,popcnt")]
pub(super) fn parse_lines(text: &[u8], grammar: &Grammar, rows: &mut Rows) -> Result<usize, BadLine> {
    let mut newlines = [0; STRETCH_BYTES + 8];
    let mut start = 0;
    for (index, stretch) in text.chunks(STRETCH_BYTES).enumerate() {
        let base = index * STRETCH_BYTES;
        let count = find_newlines(stretch, &mut newlines);
        let mut ends = &newlines[..count];
        while !ends.is_empty() {
            let taken = match rows.negative_ids {
                0 => parse_common_lines::<false>(text, start, base, ends, grammar, rows),
                _ => parse_common_lines::<true>(text, start, base, ends, grammar, rows),
            };
            if taken > 0 {
                start = base + usize::from(ends[taken - 1]) + 1;
                ends = &ends[taken..];
            }
            if rows.is_full() {
                return Ok(start);
            }
            if let Some((&end, later)) = ends.split_first() {
                let end = base + usize::from(end);
                grammar.parse_line(&text[start..end], rows).map_err(|problem| BadLine { start, problem })?;
                (start, ends) = (end + 1, later);
            }
        }
    }
    Ok(start)
}

/// Writes the positions of the newlines in `stretch`, and returns how many there are.
#[target_feature(enable = "avx2,bmi1,popcnt")]
fn find_newlines(stretch: &[u8], positions: &mut [u16; STRETCH_BYTES + 8]) -> usize {
    let (blocks, rest) = stretch.as_chunks::<64>();
    let mut count = 0;
    for (index, block) in blocks.iter().enumerate() {
        let mut newlines = bits_equal(block, b'\n');
        let mut next = count;
        count += newlines.count_ones() as usize;
        // Writing a fixed number, of which the spare ones are overwritten, avoids an unpredictable branch.
        loop {
            for position in &mut positions[next..next + 6] {
                *position = (index * 64) as u16 + newlines.trailing_zeros() as u16;
                newlines &= newlines.wrapping_sub(1);
            }
            if newlines == 0 {
                break;
            }
            next += 6;
        }
    }
    for position in memchr::memchr_iter(b'\n', rest) {
        positions[count] = (blocks.len() * 64 + position) as u16;
        count += 1;
    }
    count
}

/// Parses the lines from `start` that end at `base + ends[..]`, until one is not common or `rows` is
/// full. Returns how many it took.
#[target_feature(enable = "avx2,bmi1,popcnt")]
fn parse_common_lines<const SIGNED: bool>(
    text: &[u8],
    mut start: usize,
    base: usize,
    ends: &[u16],
    grammar: &Grammar,
    rows: &mut Rows,
) -> usize {
    let first_row = rows.count;
    let slots = rows.sources[first_row..].iter_mut().zip(&mut rows.targets[first_row..]);
    let (mut taken, mut id_bits) = (0, 0);
    for (&end, (source, target)) in ends.iter().zip(slots) {
        let end = base + usize::from(end);
        let Some(window) = LineWindow::around(text, start) else { break };
        let Some((mut ids, minuses, weight)) = window.parse::<SIGNED>(end - start, grammar) else { break };
        if SIGNED {
            // Half of all hashed ids are negative, so this must not branch on a sign.
            let too_low = |side: usize| minuses[side] & (ids[side] > 1 << 63);
            if too_low(0) | too_low(1) {
                break;
            }
            for (id, has_minus) in ids.iter_mut().zip(minuses) {
                rows.negative_ids += usize::from(has_minus & (*id != 0));
                *id = std::hint::select_unpredictable(has_minus, id.wrapping_neg(), *id);
            }
        }
        [*source, *target] = ids;
        id_bits |= ids[0] | ids[1];
        if let Some(weight) = weight {
            set_weight(&mut rows.weights, first_row + taken, weight);
        }
        taken += 1;
        start = end + 1;
    }
    rows.count += taken;
    rows.id_bits |= id_bits;
    taken
}

/// The bytes around the start of a line. Positions count from that start.
#[derive(Clone, Copy)]
struct LineWindow<'a>(&'a [u8; WINDOW_BYTES]);

impl<'a> LineWindow<'a> {
    fn around(text: &'a [u8], start: usize) -> Option<LineWindow<'a>> {
        text.get(start.wrapping_sub(LEAD_BYTES)..)?.first_chunk().map(LineWindow)
    }

    fn line(self) -> &'a [u8; LINE_BYTES] {
        self.0.last_chunk().expect("a window ends with its line")
    }

    /// Returns the ids without their signs, whether each has a minus, and the weight. `newline` is the position of
    /// the line's end.
    #[target_feature(enable = "avx2,bmi1,popcnt")]
    fn parse<const SIGNED: bool>(
        self,
        newline: usize,
        grammar: &Grammar,
    ) -> Option<([u64; 2], [bool; 2], Option<f64>)> {
        let line = self.line();
        let mut non_digits = bits_not_digits(line);
        let mut minuses = [false; 2];
        if SIGNED {
            let signs = bits_equal(line, b'-');
            let of_source = signs & 1;
            non_digits ^= of_source;
            let of_target = signs & (non_digits & non_digits.wrapping_neg()) << 1;
            non_digits ^= of_target;
            minuses = [of_source != 0, of_target != 0];
        }
        let mut next_non_digit = || {
            let position = non_digits.trailing_zeros() as usize;
            non_digits &= non_digits.wrapping_sub(1);
            position
        };
        let (source_end, target_end) = (next_non_digit(), next_non_digit());
        let ids = self.ids(source_end, target_end, minuses.map(usize::from))?;
        let separator = grammar.dialect.delimiter;
        if line[source_end] != separator {
            return None;
        }
        let pair = (*grammar.widths.start() == 2).then_some((ids, minuses, None));
        if target_end == newline {
            return pair;
        }

        let mut end = newline - usize::from(*line[..LINE_BYTES - 1].get(newline - 1)? == b'\r');
        if target_end == end {
            return pair;
        }
        if line[target_end] != separator {
            return None;
        }
        let marks = [next_non_digit(), next_non_digit()];
        match *grammar.widths.end() {
            3 if grammar.columns.weight.is_some() => {}
            3 if marks[0] == end || line[marks[0]] == b'.' && marks[1] == end => {
                return Some((ids, minuses, None));
            }
            _ => end = self.end_of_third_field(target_end, end, grammar)?,
        }
        if grammar.columns.weight.is_none() {
            return Some((ids, minuses, None));
        }
        let weight = match self.short_decimal(target_end + 1, marks, end) {
            Some(weight) => weight,
            None => {
                let weight = str::from_utf8(&line[target_end + 1..end]).ok()?.parse().ok()?;
                check_weight(weight, grammar.request.weights).ok()?
            }
        };
        Some((ids, minuses, Some(weight)))
    }

    /// Returns `None` unless the line has as many fields as the grammar allows, and they can be counted by their
    /// delimiters alone.
    #[target_feature(enable = "avx2,bmi1,popcnt")]
    fn end_of_third_field(self, target_end: usize, end: usize, grammar: &Grammar) -> Option<usize> {
        let (line, separator, within) = (self.line(), grammar.dialect.delimiter, (1 << end) - 1);
        let separators = bits_equal(line, separator) & within;
        let mut unusual = bits_equal(line, b'\r') | bits_equal(line, b'"') | bits_equal(line, 0);
        if separator == b' ' {
            unusual |= bits_equal(line, b'\t') | separators & (separators | 1 << end) >> 1;
        }
        let width = separators.count_ones() as usize + 1;
        let later = (separators | 1 << end) >> (target_end + 1);
        (unusual & within == 0 && grammar.widths.contains(&width))
            .then_some(target_end + 1 + later.trailing_zeros() as usize)
    }

    /// The numbers that end at the line's first two bytes that are neither digits nor their `signs`.
    #[target_feature(enable = "avx2,bmi1,popcnt")]
    fn ids(self, source_end: usize, target_end: usize, signs: [usize; 2]) -> Option<[u64; 2]> {
        let ends = [source_end, target_end];
        let digits = [source_end - signs[0], target_end.wrapping_sub(source_end + 1 + signs[1])];
        if (1..=16).contains(&digits[0]) && (1..=16).contains(&digits[1]) {
            return Some(self.numbers(ends, digits));
        }
        if !(1..=20).contains(&digits[0]) || !(1..=20).contains(&digits[1]) {
            return None;
        }
        let low_digits = [digits[0].min(16), digits[1].min(16)];
        let low = self.numbers(ends, low_digits);
        let high_texts = [self.bytes_before(source_end, 32), self.bytes_before(target_end, 32)];
        let high = two_numbers(high_texts, [digits[0] - low_digits[0], digits[1] - low_digits[1]]);
        let join = |side: usize| high[side].checked_mul(POWERS_OF_TEN[16])?.checked_add(low[side]);
        Some([join(0)?, join(1)?])
    }

    /// The field `start..end`, if it is a few digits with at most a point among them. `non_digits` are
    /// the positions of the first two other bytes from `start` on.
    #[target_feature(enable = "avx2,bmi1,popcnt")]
    fn short_decimal(self, start: usize, [point, after]: [usize; 2], end: usize) -> Option<f64> {
        let whole_digits = point - start;
        let fraction_digits = match *self.line().get(point)? {
            _ if point == end => 0,
            b'.' if after == end => end - point - 1,
            _ => return None,
        };
        if !(1..=EXACT_DIGITS).contains(&(whole_digits + fraction_digits)) {
            return None;
        }
        let [whole, fraction] = self.numbers([point, end], [whole_digits, fraction_digits]);
        let scale = POWERS_OF_TEN[fraction_digits];
        Some((whole * scale + fraction) as i64 as f64 / scale as i64 as f64)
    }

    /// The two numbers of up to 16 `digits` that stop short of `ends`.
    #[target_feature(enable = "avx2,bmi1,popcnt")]
    fn numbers(self, ends: [usize; 2], digits: [usize; 2]) -> [u64; 2] {
        two_numbers([self.bytes_before(ends[0], 16), self.bytes_before(ends[1], 16)], digits)
    }

    fn bytes_before(self, position: usize, distance: usize) -> &'a [u8] {
        &self.0[LEAD_BYTES + position - distance..][..16]
    }
}

/// The values of the last `digits` bytes of two texts of 16, by folding neighbours: 1, 2, 4, 8, 16 digits.
#[target_feature(enable = "avx2,bmi1,popcnt")]
fn two_numbers(texts: [&[u8]; 2], digits: [usize; 2]) -> [u64; 2] {
    let halves = |low: &[u8], high: &[u8]| {
        _mm256_set_m128i(bytemuck::pod_read_unaligned(high), bytemuck::pod_read_unaligned(low))
    };
    let keep = halves(&KEEP_DIGITS[digits[0]..][..16], &KEEP_DIGITS[digits[1]..][..16]);
    let ones = _mm256_subs_epu8(halves(texts[0], texts[1]), keep);
    let twos = _mm256_maddubs_epi16(ones, _mm256_set1_epi16(1 << 8 | 10));
    let fours = _mm256_madd_epi16(twos, _mm256_set1_epi32(1 << 16 | 100));
    let fours = _mm_packus_epi32(_mm256_castsi256_si128(fours), _mm256_extracti128_si256::<1>(fours));
    let eights = _mm_madd_epi16(fours, _mm_set1_epi32(1 << 16 | 10_000));
    let high = _mm_mul_epu32(eights, _mm_set1_epi64x(100_000_000));
    bytemuck::cast(_mm_add_epi64(high, _mm_srli_epi64::<32>(eights)))
}

/// Bit `i` is set if byte `i` is `byte`.
#[target_feature(enable = "avx2,bmi1,popcnt")]
fn bits_equal(bytes: &[u8; 64], byte: u8) -> u64 {
    let [low, high]: [__m256i; 2] = bytemuck::cast(*bytes);
    let byte = _mm256_set1_epi8(byte as i8);
    top_bits(_mm256_cmpeq_epi8(low, byte), _mm256_cmpeq_epi8(high, byte))
}

/// Bit `i` is set if byte `i` is not a digit.
#[target_feature(enable = "avx2,bmi1,popcnt")]
fn bits_not_digits(bytes: &[u8; 64]) -> u64 {
    let [low, high]: [__m256i; 2] = bytemuck::cast(*bytes);
    // The digits alone become 0 to 9, and so stay below 128 when 118 is added.
    let flag =
        |half| _mm256_adds_epu8(_mm256_xor_si256(half, _mm256_set1_epi8(b'0' as i8)), _mm256_set1_epi8(118));
    top_bits(flag(low), flag(high))
}

#[target_feature(enable = "avx2,bmi1,popcnt")]
fn top_bits(low: __m256i, high: __m256i) -> u64 {
    u64::from(_mm256_movemask_epi8(low) as u32) | u64::from(_mm256_movemask_epi8(high) as u32) << 32
}
