//! A variable-length code for blocks of numbers, which takes no branch for any one of them.
//!
//! ```text
//! block    [REPEATS  flags]  level ...     with flags, the levels have only the numbers that differ from the one before
//! level    MORE|width:u8  flags  lows      the next level has the rest of each flagged number, less one
//!        | width:u8  lows                  this is the last
//! flags    DENSE  byte ...  |  SPARSE  byte ...  byte ...      a bit for each byte, and those that are not 0
//! lows     word ...  tail
//! ```
//!
//! These are the directly addressable codes of Brisaboa, Ladra and Navarro (2013). A level has the low bits of its numbers at one width, and flags
//! those that have more. The width is chosen so that about half do, so all levels together have about twice as many numbers as the first.
//! That comes to about as few bits as an exponential Golomb code.
//!
//! The low bits are packed vertically, as in Lemire and Boytsov's SIMD-BP128 (2015): number `n` goes to lane `n % 4` of a word of four lanes. The tail
//! is the last word, with each lane cut to the bytes that it uses.
//!
//! Repeats are for real crawls. Neighbouring pages of a site often have the same in-links, so half of a crawl's values can equal the one before them.

use lockstep_graph::bytes::take_bytes;
use multiversion::multiversion;

#[cfg(target_arch = "x86_64")]
use super::simd::Avx2;
use super::simd::{LANES, Order, Portable, Row, Simd, from_lane};
use crate::bits::ones;

/// A block has at most this many numbers, which leaves them in the first-level cache.
pub const BLOCK: usize = 2048;
/// So many numbers share a word of flags.
pub const STRETCH: usize = 64;
const MOST_LEVELS: usize = 12;
/// A level's width is chosen from so many of its numbers.
const SAMPLES: usize = 32;
/// A level costs about this many bits besides its numbers, if its time is counted too.
const LEVEL_BITS: usize = 96;

const MORE: u8 = 0x80;
const REPEATS: u8 = 0x7f;
const DENSE: u8 = 0;
const SPARSE: u8 = 1;

/// Only the first numbers count. Loops go on to the end of their stretch, and leave anything there.
pub type Block = [u64; BLOCK + LANES];
type Flags = [u64; BLOCK / STRETCH];

/// By the flags of a row, these put the flagged numbers first, put the first numbers at the flags, and repeat each up to the next flag.
const TO_FRONT: [Order; 1 << LANES] = ORDERS.0;
const TO_FLAGS: [Order; 1 << LANES] = ORDERS.1;
const REPEATED: [Order; 1 << LANES] = ORDERS.2;
/// This has all bits in the lanes that are flagged.
const FLAGGED: [Row; 1 << LANES] = ORDERS.3;
const ORDERS: ([Order; 16], [Order; 16], [Order; 16], [Row; 16]) = {
    let none = [[from_lane(0); LANES]; 1 << LANES];
    let (mut to_front, mut to_flags, mut repeated, mut flagged, mut nth) =
        (none, none, none, [[0; LANES]; _], 0);
    while nth < LANES << LANES {
        let (flags, lane) = (nth / LANES, nth % LANES);
        let before = (flags & ((1 << lane) - 1)).count_ones();
        if flags >> lane & 1 == 1 {
            to_front[flags][before as usize] = from_lane(lane as u32);
            (to_flags[flags][lane], flagged[flags][lane]) = (from_lane(before), u64::MAX);
        }
        repeated[flags][lane] = from_lane((flags & ((2 << lane) - 2)).count_ones());
        nth += 1;
    }
    (to_front, to_flags, repeated, flagged)
};

/// Working memory.
#[repr(C, align(64))]
pub struct Blocks {
    pub numbers: Block,
    spare: Block,
}

impl Default for Blocks {
    fn default() -> Blocks {
        Blocks { numbers: [0; _], spare: [0; _] }
    }
}

/// Appends the first `count` of the numbers, which is at least one, and spoils them.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
pub fn put_block(blocks: &mut Blocks, count: usize, out: &mut Vec<u8>) {
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = Avx2::detect() {
        return put_with(simd, blocks, count, out);
    }
    put_with(Portable, blocks, count, out)
}

/// Fills the first `count` of the numbers. Returns `None` if the `input` does not start with such a block.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
pub fn take_block(input: &mut &[u8], count: usize, blocks: &mut Blocks) -> Option<()> {
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = Avx2::detect() {
        return take_with(simd, input, count, blocks);
    }
    take_with(Portable, input, count, blocks)
}

#[inline(always)]
fn put_with(simd: impl Simd, Blocks { numbers, spare }: &mut Blocks, mut count: usize, out: &mut Vec<u8>) {
    let mut flags: Flags = [0; _];
    if repeats_pay(&numbers[..count]) {
        spare[0] = !numbers[0];
        spare[1..count].copy_from_slice(&numbers[..count - 1]);
        for ((word, numbers), before) in
            flags.iter_mut().zip(stretches(numbers, count)).zip(spare.as_chunks::<STRETCH>().0)
        {
            *word = (0..STRETCH).fold(0, |word, nth| word | u64::from(numbers[nth] != before[nth]) << nth);
        }
        out.push(REPEATS);
        put_flags(&mut flags, count, out);
        count = keep_flagged(simd, numbers, &flags[..count.div_ceil(STRETCH)], (0, 0));
    }
    for level in 1.. {
        let most_width = width_of(numbers[..count].iter().fold(0, |all, number| all | number));
        let Some(width) = choose_width(&numbers[..count], most_width).filter(|_| level < MOST_LEVELS) else {
            out.push(most_width as u8);
            return put_lows(simd, numbers, count, most_width, spare, out);
        };
        for (word, numbers) in flags.iter_mut().zip(stretches(numbers, count)) {
            *word = !(0..STRETCH).fold(0, |word, nth| word | u64::from(numbers[nth] >> width == 0) << nth);
        }
        out.push(MORE | width as u8);
        put_flags(&mut flags, count, out);
        put_lows(simd, numbers, count, width, spare, out);
        count = keep_flagged(simd, numbers, &flags[..count.div_ceil(STRETCH)], (width, 1));
    }
}

#[inline(always)]
fn take_with(
    simd: impl Simd,
    input: &mut &[u8],
    count: usize,
    Blocks { numbers, spare }: &mut Blocks,
) -> Option<()> {
    #[derive(Clone, Copy, Default)]
    struct Level<'a> {
        count: usize,
        width: u32,
        flags: &'a [u8],
        lows: &'a [u8],
    }
    let (mut flags, mut repeats, mut left) = ([0; _], None, count);
    if let Some(rest) = input.strip_prefix(&[REPEATS]) {
        *input = rest;
        repeats = Some(rest);
        left = take_flags(input, count, &mut flags).filter(|_| flags[0] & 1 == 1)?;
    }
    let (mut levels, mut depth) = ([Level::default(); MOST_LEVELS], 0);
    loop {
        let head = *input.split_off_first()?;
        let (width, has_more) = (u32::from(head & !MORE), head & MORE != 0);
        if width + u32::from(has_more) > u64::BITS {
            return None;
        }
        let level = levels.get_mut(depth)?;
        (level.count, level.width, level.flags, depth) = (left, width, *input, depth + 1);
        if has_more {
            left = take_flags(input, left, &mut flags)?;
        }
        level.lows = *input;
        take_bytes(input, Shape::of(level.count, width).bytes())?;
        if !has_more {
            break;
        }
    }
    let (mut own, mut deeper) = (numbers, spare);
    if (depth + usize::from(repeats.is_some())) % 2 == 1 {
        std::mem::swap(&mut own, &mut deeper);
    }
    for (nth, &Level { count, width, flags: mut coded_flags, lows }) in
        levels[..depth].iter().rev().enumerate()
    {
        std::mem::swap(&mut own, &mut deeper);
        take_lows(simd, lows, count, width, own);
        if nth > 0 {
            take_flags(&mut coded_flags, count, &mut flags)?;
            let (mut next, width) = (0, [width.into(); LANES]);
            for (&word, rows) in flags[..count.div_ceil(STRETCH)].iter().zip(rows_by_stretch(own)) {
                if word == 0 {
                    continue;
                }
                for (nth, row) in rows.iter_mut().enumerate() {
                    let flags = flags_of(word, nth);
                    let rests = simd.permute(*row_at(deeper, next), TO_FLAGS[flags]);
                    *row = simd
                        .or(*row, simd.and(simd.left(simd.add(rests, [1; LANES]), width), FLAGGED[flags]));
                    next += flags.count_ones() as usize;
                }
            }
        }
    }
    if let Some(mut coded_flags) = repeats {
        take_flags(&mut coded_flags, count, &mut flags)?;
        let mut next = 0;
        for (&word, rows) in flags[..count.div_ceil(STRETCH)].iter().zip(rows_by_stretch(deeper)) {
            for (nth, row) in rows.iter_mut().enumerate() {
                let flags = flags_of(word, nth);
                *row = simd.permute(*row_at(own, next + (flags & 1) - 1), REPEATED[flags]);
                next += flags.count_ones() as usize;
            }
        }
    }
    Some(())
}

#[inline(always)]
fn stretches(numbers: &Block, count: usize) -> &[[u64; STRETCH]] {
    &numbers.as_chunks().0[..count.div_ceil(STRETCH)]
}

#[inline(always)]
fn rows_by_stretch(numbers: &mut Block) -> &mut [[Row; STRETCH / LANES]] {
    numbers.as_chunks_mut().0.as_chunks_mut().0
}

/// The `place` need not be the start of a row. Where it is at the end of the block, no lane is of any use.
#[inline(always)]
fn row_at(numbers: &mut Block, place: usize) -> &mut Row {
    numbers[place % BLOCK..].first_chunk_mut().expect("a block has a row to spare")
}

/// Returns the flags of the `nth` row of a stretch.
#[inline(always)]
fn flags_of(word: u64, nth: usize) -> usize {
    (word >> (nth * LANES)) as usize % (1 << LANES)
}

#[inline(always)]
fn width_of(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

/// Returns the places of a sample among so many numbers.
#[inline(always)]
fn sample(count: usize) -> impl Iterator<Item = usize> {
    let samples = count.min(SAMPLES);
    let step = (count.max(SAMPLES) / SAMPLES - 1) | 1;
    (0..samples).map(move |nth| nth * step)
}

#[inline(always)]
fn repeats_pay(numbers: &[u64]) -> bool {
    let saved = |place: usize| width_of(numbers[place]) * u32::from(numbers[place] == numbers[place + 1]);
    sample(numbers.len() - 1).map(saved).sum::<u32>() as usize > numbers.len().min(SAMPLES)
}

/// Returns the width for a level that has more after it, or `None` if the `numbers` are best all given the `most_width`.
#[inline(always)]
fn choose_width(numbers: &[u64], most_width: u32) -> Option<u32> {
    if numbers.len() * most_width as usize <= LEVEL_BITS {
        return None;
    }
    let (mut widths, samples) = ([0; SAMPLES], numbers.len().min(SAMPLES));
    widths
        .iter_mut()
        .zip(sample(numbers.len()))
        .for_each(|(width, place)| *width = width_of(numbers[place]) as u8);
    let wider_than =
        |width: u8| usize::from(widths.iter().fold(0, |count, &it| count + u8::from(it > width)));
    // This is a binary search for the least width that leaves no more than half flagged.
    let mut width = 0;
    for step in [32, 16, 8, 4, 2, 1] {
        width += step * u8::from(wider_than(width + step - 1) * 2 > samples);
    }
    let excess = widths.iter().map(|it| usize::from(it.saturating_sub(width))).sum::<usize>();
    let flag_bits = samples.min(samples / 4 + 8 * wider_than(width));
    let sample_bits = samples * usize::from(width) + flag_bits + excess * 3 / 2;
    let saved_bits = (samples * most_width as usize).saturating_sub(sample_bits);
    (saved_bits * numbers.len() > LEVEL_BITS * samples).then_some(width.into())
}

/// Moves the flagged numbers to the front, without their low bits of this `width` and `less` so much. Returns their count.
#[inline(always)]
fn keep_flagged(simd: impl Simd, numbers: &mut Block, flags: &[u64], (width, less): (u32, u64)) -> usize {
    let (mut count, width, less) = (0, [width.into(); LANES], [less; LANES]);
    for (stretch, &word) in flags.iter().enumerate().filter(|it| *it.1 != 0) {
        for nth in 0..STRETCH / LANES {
            let (flags, row) = (flags_of(word, nth), *row_at(numbers, stretch * STRETCH + nth * LANES));
            *row_at(numbers, count) =
                simd.permute(simd.subtract(simd.right(row, width), less), TO_FRONT[flags]);
            count += flags.count_ones() as usize;
        }
    }
    count
}

#[inline(always)]
fn clear_beyond(flags: &mut Flags, count: usize) {
    flags.get_mut(count / STRETCH).into_iter().for_each(|word| *word &= (1 << (count % STRETCH)) - 1);
}

/// Clears the flags of the last word that are beyond the `count`, too.
#[inline(always)]
fn put_flags(flags: &mut Flags, count: usize, out: &mut Vec<u8>) {
    clear_beyond(flags, count);
    let bytes = &bytemuck::cast_slice::<_, u8>(flags)[..count.div_ceil(8)];
    if bytes.iter().filter(|&&byte| byte == 0).count() * 3 <= bytes.len() {
        out.push(DENSE);
        return out.extend_from_slice(bytes);
    }
    let (mut kept, mut len) = ([0; size_of::<Flags>()], 0);
    out.push(SPARSE);
    out.extend(bytes.chunks(8).map(|eight| {
        eight.iter().enumerate().fold(0, |occupied, (nth, &byte)| {
            kept[len % size_of::<Flags>()] = byte;
            len += usize::from(byte != 0);
            occupied | u8::from(byte != 0) << nth
        })
    }));
    out.extend_from_slice(&kept[..len]);
}

/// Returns how many of the flags are set.
#[inline(always)]
fn take_flags(input: &mut &[u8], count: usize, flags: &mut Flags) -> Option<usize> {
    let (bytes, words) = (bytemuck::cast_slice_mut::<_, u8>(flags), count.div_ceil(STRETCH));
    match *input.split_off_first()? {
        DENSE => bytes[..count.div_ceil(8)].copy_from_slice(take_bytes(input, count.div_ceil(8))?),
        SPARSE => {
            for (&occupied, eight) in take_bytes(input, words)?.iter().zip(bytes.as_chunks_mut::<8>().0) {
                *eight = [0; 8];
                for nth in ones(occupied.into()) {
                    eight[nth % 8] = *input.split_off_first()?;
                }
            }
        }
        _ => return None,
    }
    clear_beyond(flags, count);
    Some(flags[..words].iter().map(|word| word.count_ones() as usize).sum())
}

/// The size of a level's lows.
struct Shape {
    /// So many numbers are in the first lane.
    rows: usize,
    words: usize,
    /// The tail has so many lanes of so many bytes.
    tail: (usize, usize),
}

impl Shape {
    #[inline(always)]
    fn of(count: usize, width: u32) -> Shape {
        let rows = count.div_ceil(LANES);
        let bits = rows * width as usize;
        Shape { rows, words: bits / 64, tail: (count.min(LANES), (bits % 64).div_ceil(8)) }
    }

    #[inline(always)]
    fn bytes(&self) -> usize {
        self.words * size_of::<Row>() + self.tail.0 * self.tail.1
    }
}

#[inline(always)]
fn put_lows(
    simd: impl Simd,
    numbers: &mut Block,
    count: usize,
    width: u32,
    spare: &mut Block,
    out: &mut Vec<u8>,
) {
    if width == 0 {
        return;
    }
    let (shape, mask) = (Shape::of(count, width), [u64::MAX >> (u64::BITS - width); LANES]);
    // The same numbers must give the same bytes.
    numbers[count..count + LANES].fill(0);
    let (mut pending, mut position) = ([0; LANES], Position::new(width));
    for &row in &numbers.as_chunks::<LANES>().0[..shape.rows] {
        let (lows, (word, taken, left)) = (simd.and(row, mask), position.advance(simd));
        let filled = simd.or(pending, simd.left(lows, taken));
        *row_at(spare, word * LANES) = filled;
        // The first shift clears a word that is full, and the second gives 0 unless the lows reach beyond it.
        let if_full = simd.and(simd.add(taken, position.width), [64; LANES]);
        pending = simd.or(simd.right(filled, if_full), simd.right(lows, left));
    }
    spare.as_chunks_mut().0[shape.words] = pending;
    let (bytes, end) = (bytemuck::cast_slice_mut::<_, u8>(spare), shape.words * size_of::<Row>());
    for lane in 1..LANES {
        bytes.copy_within(end + lane * 8..end + lane * 8 + 8, end + lane * shape.tail.1);
    }
    out.extend_from_slice(&bytes[..shape.bytes()]);
}

/// The `input` must start with all bytes of the lows. What follows those may be read too, and is ignored.
#[inline(always)]
fn take_lows(simd: impl Simd, input: &[u8], count: usize, width: u32, numbers: &mut Block) {
    let shape = Shape::of(count, width);
    let rows = &mut numbers.as_chunks_mut::<LANES>().0[..shape.rows];
    if width == 0 {
        return rows.fill([0; LANES]);
    }
    let (words, tail) = input.split_at(shape.words * size_of::<Row>());
    let (words, mut padded) = (words.as_chunks::<{ size_of::<Row>() }>().0, [0; size_of::<Row>()]);
    let tail = tail.first_chunk().unwrap_or_else(|| {
        padded[..tail.len()].copy_from_slice(tail);
        &padded
    });
    let lane_of =
        |lane: usize| *tail[lane * shape.tail.1..].first_chunk().expect("a lane has up to eight bytes");
    let last: [u8; size_of::<Row>()] = bytemuck::cast(std::array::from_fn::<[u8; 8], LANES, _>(lane_of));
    let (mask, mut position) = ([u64::MAX >> (u64::BITS - width); LANES], Position::new(width));
    // Each row reads two words, so those that begin in the last whole word or in the tail read a copy of both.
    let first_copied = shape.words.saturating_sub(1);
    let copy = [*words.last().unwrap_or(&last), last, last];
    let (early, late) = rows.split_at_mut((first_copied * 64).div_ceil(width as usize));
    for (rows, words, first) in [(early, words, 0), (late, &copy[..], first_copied)] {
        for row in rows {
            let (word, taken, left) = position.advance(simd);
            let [low, high] = bytemuck::cast(*words[word - first..].first_chunk::<2>().expect("one follows"));
            *row = simd.and(simd.or(simd.right(low, taken), simd.left(high, left)), mask);
        }
    }
}

/// Where the next row's lows begin. It is counted in vectors too, since moving a count there costs more than a shift.
struct Position {
    bit: usize,
    bits: Row,
    width: Row,
}

impl Position {
    #[inline(always)]
    fn new(width: u32) -> Position {
        Position { bit: 0, bits: [0; LANES], width: [width.into(); LANES] }
    }

    /// Returns the word in which the row begins, and how many bits of each of its lanes are taken and are left.
    #[inline(always)]
    fn advance(&mut self, simd: impl Simd) -> (usize, Row, Row) {
        let (word, taken) = (self.bit / 64, simd.and(self.bits, [63; LANES]));
        (self.bit, self.bits) = (self.bit + self.width[0] as usize, simd.add(self.bits, self.width));
        (word, taken, simd.subtract([64; LANES], taken))
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    /// Returns so many numbers of up to that `width`, whose lengths vary by up to the `spread`, in runs of equal ones.
    fn numbers(count: usize, width: u32, spread: u32, run: usize) -> Vec<u64> {
        let number = |nth: usize| {
            let [bits, shorter] =
                [1, 2].map(|seed| xxh3_64_with_seed(&(nth / run).to_le_bytes(), seed + u64::from(width)));
            bits.unbounded_shr(64 - width + shorter as u32 % (spread + 1))
        };
        (0..count).map(number).collect()
    }

    /// Returns blocks that an earlier use has left full of `litter`.
    fn used(litter: u64) -> Box<Blocks> {
        Box::new(Blocks { numbers: [litter; _], spare: [litter; _] })
    }

    fn coded(numbers: &[u64]) -> Vec<u8> {
        let (mut blocks, mut other_blocks, mut out, mut other_out) =
            (used(0), used(u64::MAX), Vec::new(), Vec::new());
        blocks.numbers[..numbers.len()].copy_from_slice(numbers);
        other_blocks.numbers[..numbers.len()].copy_from_slice(numbers);
        put_block(&mut blocks, numbers.len(), &mut out);
        put_with(Portable, &mut other_blocks, numbers.len(), &mut other_out);
        assert_eq!(out, other_out);
        out
    }

    /// Returns the numbers, and how many bytes are left.
    fn decoded(bytes: &[u8], count: usize) -> Option<(Vec<u64>, usize)> {
        let (mut blocks, mut other_blocks, mut input) = (used(0), used(u64::MAX), bytes);
        let outcome = take_block(&mut input, count, &mut blocks).map(|()| blocks.numbers[..count].to_vec());
        let other_outcome = take_with(Portable, &mut &*bytes, count, &mut other_blocks);
        assert_eq!(outcome.as_deref(), other_outcome.map(|()| &other_blocks.numbers[..count]));
        outcome.map(|numbers| (numbers, input.len()))
    }

    #[test]
    fn blocks_of_every_width_and_shape_read_back_with_or_without_vector_instructions() {
        let counts = [1, 2, 3, 4, 5, 31, 63, 64, 65, 257, 1000, BLOCK - 1, BLOCK];
        for (width, count) in (0..=64).flat_map(|width| counts.map(|count| (width, count))) {
            for (spread, run) in [(0, 1), (6, 1), (70, 1), (500, 1), (6, 3), (0, BLOCK)] {
                let numbers = numbers(count, width, spread, run);
                let mut bytes = coded(&numbers);
                assert!(bytes.len() <= count * (width as usize + 1) / 8 + 64, "{count} of {width} bits");
                assert_eq!(decoded(&bytes[..bytes.len() - 1], count), None);
                for following in [0, 100] {
                    bytes.extend(std::iter::repeat_n(0xff, following));
                    assert_eq!(
                        decoded(&bytes, count),
                        Some((numbers.clone(), following)),
                        "{width}, {spread}"
                    );
                }
            }
        }
    }

    #[test]
    fn zeros_repeats_and_a_few_large_numbers_take_little_room() {
        let bits = |numbers: &[u64]| coded(numbers).len() as f64 * 8.0 / numbers.len() as f64;
        assert_eq!(coded(&[0; BLOCK]).len(), 1);
        assert!(bits(&numbers(BLOCK, 30, 0, 4)) < 9.0);
        let mut small = numbers(BLOCK, 8, 0, 1);
        small.iter_mut().step_by(97).for_each(|number| *number = u64::MAX);
        assert!(bits(&small) < 10.5);
        small.iter_mut().for_each(|number| *number = u64::from(*number == u64::MAX));
        assert!(bits(&small) < 0.3);
    }

    #[test]
    fn a_damaged_block_is_refused_or_gives_some_numbers() {
        for (count, run) in [(70, 1), (300, 3), (BLOCK, 50)] {
            let bytes = coded(&numbers(count, 20, 30, run));
            for (place, change) in
                (0..bytes.len()).flat_map(|place| [1, 0x40, 0x80, 0xff].map(|it| (place, it)))
            {
                let mut damaged = [&bytes[..], &[0x81; 600]].concat();
                damaged[place] ^= change;
                decoded(&damaged, count);
            }
        }
    }
}
