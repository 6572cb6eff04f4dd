//! Delta coding of a batch's messages against the last coded message in each mirror.
//!
//! ```text
//! coded body   message_bytes  dropped_bits:u8  [bias:u16]  [gaps between mirrors]  changes of each field ...  checksum:u32
//! changes      [ratio:i16]  block ...
//! ```
//!
//! This works on encoded messages, so it serves any type whose messages all have one length. A message is cut into
//! *fields* of eight bytes, the last of which may be shorter. A field's change is the difference of its bits as an integer,
//! which is small for floats that are close, too. The changes of each field are zigzag coded and [packed](super::levels).
//! Where enough bits are dropped, a [prediction](super::prediction) is subtracted first.
//!
//! A [forgetful](History::forgetful) history writes [offsets](super::offsets) in place of the changes. Any other
//! history's first batch has a [dictionary](super::dictionary).
//!
//! Invariant: the two ends of a run of mirrors hold equal histories. Each batch reaches its receiver once and in order,
//! whatever happens to the link's connections, and both histories start empty in each attempt. A batch that
//! is not coded changes neither. The checksum is of the messages, so histories that differed would end the attempt.

use std::cell::RefCell;

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_program::Datum;
use multiversion::multiversion;

use super::dictionary::{put_first, take_first};
use super::levels::{BLOCK, Blocks, STRETCH, put_block, take_block};
use super::offsets::{put_offsets, take_offsets};
use super::packing::{GROUP, put_group, take_group};
use super::prediction::Predictor;
use super::rounding::Quantiser;
use crate::cache::{STREAM_AHEAD_BYTES, prefetch_all};

const FIELD_BYTES: usize = 8;

type Field = [u8; FIELD_BYTES];

thread_local! {
    static BLOCKS: RefCell<Box<Blocks>> = RefCell::default();
}

/// The last coded message of each mirror in a run, at the sender or at the receiver. It takes no memory until one is coded.
#[derive(Default)]
pub(crate) struct History {
    is_forgetful: bool,
    message_bytes: usize,
    /// The first field of every mirror, then the second, and so on.
    fields: Vec<u64>,
}

/// Which mirrors of a run a batch has messages for.
#[derive(Clone, Copy)]
pub(crate) struct Filled<'a> {
    /// How many mirrors the run has.
    pub mirrors: usize,
    /// Those that have a message, ascending, or none if all have.
    pub listed: &'a [u32],
}

impl Filled<'_> {
    pub fn entries(&self) -> usize {
        if self.listed.is_empty() { self.mirrors } else { self.listed.len() }
    }
}

/// The most memory that a history takes for each mirror, if a message takes so many bytes in memory.
pub fn history_bytes(message_size: usize) -> usize {
    message_size.next_multiple_of(FIELD_BYTES)
}

impl History {
    /// Returns one that codes each batch by itself. It is only working memory, and serves any run of mirrors.
    pub fn forgetful() -> History {
        History { is_forgetful: true, ..History::default() }
    }

    /// Appends a coded body for the encoded `messages`, which have `message_bytes` each.
    pub fn encode(
        &mut self,
        filled: Filled,
        messages: &[u8],
        message_bytes: usize,
        quantiser: Quantiser,
        out: &mut Vec<u8>,
    ) {
        put_count(out, message_bytes as u64);
        quantiser.put(out);
        put_mirrors(filled.listed, out);
        let mut checksum = 0;
        let is_first = self.message_bytes != message_bytes;
        let mut lasts = (!self.is_forgetful).then(|| self.fields_for(filled.mirrors, message_bytes));
        for nth in 0..message_bytes.div_ceil(FIELD_BYTES) {
            let gathered;
            let fields = if message_bytes == FIELD_BYTES {
                messages.as_chunks().0
            } else {
                gathered =
                    Vec::from_iter(messages.chunks(message_bytes).map(|message| field_of(message, nth)));
                &gathered[..]
            };
            let sum = match lasts.as_mut().and_then(Iterator::next) {
                Some(last) => at_mirrors(last, filled.listed, |last| {
                    let put = if is_first { put_first } else { put_changes };
                    BLOCKS.with_borrow_mut(|blocks| put(fields, quantiser, last, blocks, out))
                }),
                None => put_offsets(fields, quantiser, out),
            };
            checksum = add_to_checksum(checksum, sum);
        }
        checksum.encode(out);
    }

    /// Turns a coded `body` with so many `entries` into the plain one: the mirrors unless all are filled, and the messages.
    /// Returns `None` if it does not decode, or if its messages are longer than `most_message_bytes`.
    pub fn decode<'a>(
        &'a mut self,
        mut body: &[u8],
        (entries, mirrors): (usize, usize),
        most_message_bytes: usize,
        plain: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let (message_bytes, quantiser) = (take_count(&mut body)? as usize, Quantiser::take(&mut body)?);
        if !(1..=most_message_bytes).contains(&message_bytes) || !(1..=mirrors).contains(&entries) {
            return None;
        }
        let dropped_bits = quantiser.dropped_bits;
        let listed = if entries < mirrors { take_mirrors(&mut body, entries, mirrors)? } else { Vec::new() };
        let mut checksum = 0;
        let is_first = self.message_bytes != message_bytes;
        let is_forgetful = self.is_forgetful;
        plain.resize(plain.len().max(entries * FIELD_BYTES), 0);
        let fields = &mut plain.as_chunks_mut().0[..entries];
        for last in self.fields_for(mirrors, message_bytes) {
            let mut take = |last: &mut [u64], blocks: &mut Blocks| {
                let sum = match (is_forgetful, is_first) {
                    (true, _) => take_offsets(&mut body, dropped_bits, last),
                    (false, true) => take_first(&mut body, dropped_bits, last, blocks),
                    (false, false) => return take_changes(&mut body, quantiser, last, blocks, fields),
                };
                sum.inspect(|_| dequantise(quantiser, last, fields))
            };
            let sum = at_mirrors(last, &listed, |last| BLOCKS.with_borrow_mut(|blocks| take(last, blocks)))?;
            checksum = add_to_checksum(checksum, sum);
        }
        if body != checksum.to_le_bytes() {
            return None;
        }
        if listed.is_empty() && message_bytes == FIELD_BYTES {
            return Some(&plain[..mirrors * FIELD_BYTES]);
        }
        plain.clear();
        u32::encode_all(&listed, plain);
        for mirror in (0..entries).map(|entry| listed.get(entry).map_or(entry, |&mirror| mirror as usize)) {
            let end = plain.len() + message_bytes;
            self.fields[mirror..]
                .iter()
                .step_by(mirrors)
                .for_each(|field| plain.extend(quantiser.field_at(field >> dropped_bits)));
            plain.truncate(end);
        }
        Some(plain)
    }

    /// Returns each field's last values. Messages of another length than the last ones start from zeros again.
    fn fields_for(&mut self, mirrors: usize, message_bytes: usize) -> impl Iterator<Item = &mut [u64]> {
        if std::mem::replace(&mut self.message_bytes, message_bytes) != message_bytes {
            self.fields = Vec::new();
        }
        self.fields.resize(mirrors * message_bytes.div_ceil(FIELD_BYTES), 0);
        self.fields.chunks_mut(mirrors)
    }
}

fn field_of(message: &[u8], nth: usize) -> Field {
    let (rest, mut field) = (&message[nth * FIELD_BYTES..], Field::default());
    field.iter_mut().zip(rest).for_each(|(into, byte)| *into = *byte);
    field
}

/// Lets `update` change the values of the `listed` mirrors, or of all if none are listed.
fn at_mirrors<T>(values: &mut [u64], listed: &[u32], update: impl FnOnce(&mut [u64]) -> T) -> T {
    if listed.is_empty() {
        return update(values);
    }
    let mut chosen = Vec::from_iter(listed.iter().map(|&mirror| values[mirror as usize]));
    let result = update(&mut chosen);
    listed.iter().zip(chosen).for_each(|(&mirror, value)| values[mirror as usize] = value);
    result
}

fn add_to_checksum(checksum: u32, sum: u64) -> u32 {
    (sum.wrapping_add(checksum.into()).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

fn put_mirrors(listed: &[u32], out: &mut Vec<u8>) {
    let mut next = 0;
    for mirrors in listed.chunks(GROUP) {
        let mut gaps = [0; GROUP];
        for (gap, &mirror) in gaps.iter_mut().zip(mirrors) {
            (*gap, next) = (u64::from(mirror) - next, u64::from(mirror) + 1);
        }
        put_group(&gaps, mirrors.len(), out);
    }
}

fn take_mirrors(input: &mut &[u8], entries: usize, mirrors: usize) -> Option<Vec<u32>> {
    let (mut listed, mut gaps, mut next) = (vec![0; entries], [0; GROUP], 0u64);
    for group in listed.chunks_mut(GROUP) {
        take_group(input, group.len(), &mut gaps)?;
        for (mirror, gap) in group.iter_mut().zip(gaps) {
            *mirror = next.checked_add(gap).filter(|&mirror| mirror < mirrors as u64)? as u32;
            next = u64::from(*mirror) + 1;
        }
    }
    Some(listed)
}

/// Appends the changes from `last` to the rounded `fields`, which take their place. Returns the sum of those.
#[multiversion(targets(
    "x86_64+avx512f+avx512vl+avx512dq+avx512bw+bmi1+bmi2+popcnt+lzcnt",
    "x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"
))]
fn put_changes(
    fields: &[Field],
    quantiser: Quantiser,
    last: &mut [u64],
    blocks: &mut Blocks,
    out: &mut Vec<u8>,
) -> u64 {
    prefetch_start(last);
    let (dropped_bits, predictor) = (quantiser.dropped_bits, Predictor::within(quantiser.dropped_bits));
    let change_of =
        move |field: &Field, last: u64| quantiser.step_of(*field).wrapping_sub(last >> dropped_bits);
    let (mut sum, mut ratio) = (0u64, 0);
    if let Some(predictor) = predictor {
        ratio = predictor
            .fit_ratio(last.len(), |mirror| (last[mirror], change_of(&fields[mirror], last[mirror])));
        ratio.encode(out);
    }
    for (fields, last) in fields.chunks(BLOCK).zip(last.chunks_mut(BLOCK)) {
        let stretches = fields.chunks(STRETCH).zip(last.chunks_mut(STRETCH));
        for ((fields, last), residuals) in stretches.zip(blocks.numbers.as_chunks_mut::<STRETCH>().0) {
            prefetch_all(last, STREAM_AHEAD_BYTES);
            // Each arm gets a loop of its own, which asks nothing about the predictor.
            let more = match predictor {
                Some(it) => find_residuals(fields, quantiser, Some((it, ratio)), last, residuals),
                None => find_residuals(fields, quantiser, None, last, residuals),
            };
            sum = sum.wrapping_add(more);
        }
        put_block(blocks, fields.len(), out);
    }
    sum
}

/// Returns the sum of the rounded `fields`.
#[inline(always)]
fn find_residuals(
    fields: &[Field],
    quantiser: Quantiser,
    prediction: Option<(Predictor, i16)>,
    last: &mut [u64],
    residuals: &mut [u64],
) -> u64 {
    let (dropped_bits, mut sum) = (quantiser.dropped_bits, 0u64);
    for ((residual, field), last) in residuals.iter_mut().zip(fields).zip(last) {
        let change = quantiser.step_of(*field).wrapping_sub(*last >> dropped_bits);
        let error =
            change.wrapping_sub(prediction.map_or(0, |(it, ratio)| it.predict(*last, ratio))).cast_signed();
        *residual = (error << 1 ^ error >> 63).cast_unsigned();
        sum = sum.wrapping_add(advance(last, change, dropped_bits, prediction.map(|it| it.0)));
    }
    sum
}

/// Applies to `last` what [`put_changes`] wrote, fills the `fields` with the result, and returns the same sum.
#[multiversion(targets(
    "x86_64+avx512f+avx512vl+avx512dq+avx512bw+bmi1+bmi2+popcnt+lzcnt",
    "x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"
))]
fn take_changes(
    input: &mut &[u8],
    quantiser: Quantiser,
    last: &mut [u64],
    blocks: &mut Blocks,
    fields: &mut [Field],
) -> Option<u64> {
    prefetch_start(last);
    let (dropped_bits, predictor) = (quantiser.dropped_bits, Predictor::within(quantiser.dropped_bits));
    let ratio = if predictor.is_some() { i16::decode(input)? } else { 0 };
    let mut sum = 0u64;
    for (fields, last) in fields.chunks_mut(BLOCK).zip(last.chunks_mut(BLOCK)) {
        take_block(input, last.len(), blocks)?;
        let stretches = fields.chunks_mut(STRETCH).zip(last.chunks_mut(STRETCH));
        for ((fields, last), residuals) in stretches.zip(blocks.numbers.as_chunks::<STRETCH>().0) {
            prefetch_all(last, STREAM_AHEAD_BYTES);
            for ((residual, field), last) in residuals.iter().zip(fields).zip(last) {
                let error = residual >> 1 ^ (residual & 1).wrapping_neg();
                let change = error.wrapping_add(predictor.map_or(0, |it| it.predict(*last, ratio)));
                let history = advance(last, change, dropped_bits, predictor);
                (*field, sum) = (quantiser.field_at(history >> dropped_bits), sum.wrapping_add(history));
            }
        }
    }
    Some(sum)
}

/// Prefetches the part of a history that no earlier part's loop does.
#[inline(always)]
fn prefetch_start(last: &[u64]) {
    prefetch_all(&last[..last.len().min(STREAM_AHEAD_BYTES / FIELD_BYTES)], 0);
}

/// Applies a `change` to a mirror's history, and returns that history without its trend.
#[inline(always)]
fn advance(last: &mut u64, change: u64, dropped_bits: u32, predictor: Option<Predictor>) -> u64 {
    let field = (*last >> dropped_bits).wrapping_add(change) << dropped_bits;
    *last = field | predictor.map_or(0, |it| it.trend_of(change));
    field
}

#[multiversion(targets("x86_64+avx2"))]
fn dequantise(quantiser: Quantiser, histories: &[u64], fields: &mut [Field]) {
    for (field, history) in fields.iter_mut().zip(histories) {
        *field = quantiser.field_at(history >> quantiser.dropped_bits);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coding::rounding::round;

    const MIRRORS: usize = 100;

    fn noise(seed: usize, bytes: usize) -> Vec<u8> {
        Vec::from_iter(
            (0..bytes)
                .map(|nth| xxhash_rust::xxh3::xxh3_64(&[seed as u8, nth as u8, (nth >> 8) as u8]) as u8),
        )
    }

    #[test]
    fn batches_of_any_message_length_and_any_mirrors_read_back_one_after_another() {
        assert_batches_read_back(History::default);
        assert_batches_read_back(History::forgetful);
    }

    fn assert_batches_read_back(new: fn() -> History) {
        let (mut sender, mut receiver, mut scratch) = (new(), new(), Vec::new());
        for (turn, message_bytes) in [8, 8, 8, 8, 1, 1, 4, 9, 9, 9, 16, 16, 24, 8].into_iter().enumerate() {
            let listed =
                Vec::from_iter((turn as u32..MIRRORS as u32).step_by(turn + 1).filter(|_| turn % 3 > 0));
            let filled = Filled { mirrors: MIRRORS, listed: &listed };
            let (messages, mut body) = (noise(turn, filled.entries() * message_bytes), Vec::new());
            sender.encode(filled, &messages, message_bytes, Quantiser::default(), &mut body);
            let plain = receiver.decode(&body, (filled.entries(), MIRRORS), 24, &mut scratch).unwrap();
            assert_eq!(plain, [bytemuck::cast_slice(&listed), &messages[..]].concat(), "turn {turn}");
        }
    }

    #[test]
    fn rounded_sums_read_back_whatever_their_trends_and_take_fewer_bytes_if_they_converge_steadily() {
        let bytes_for = |error_in: fn(i32, usize) -> f64, dropped_in: fn(i32) -> u32| {
            let (mut sender, mut receiver, mut scratch, mut bytes) =
                (History::default(), History::default(), Vec::new(), 0);
            for turn in 0..30 {
                let listed = Vec::from_iter((0..MIRRORS as u32).step_by(3).filter(|_| turn == 25));
                let (filled, dropped, mut body) =
                    (Filled { mirrors: MIRRORS, listed: &listed }, dropped_in(turn), Vec::new());
                let sums = Vec::from_iter(
                    (0..filled.entries()).map(|mirror| (1.5 + error_in(turn, mirror)).to_bits()),
                );
                sender.encode(
                    filled,
                    bytemuck::cast_slice(&sums),
                    8,
                    Quantiser::new(dropped, 0.0),
                    &mut body,
                );
                let rounded = Vec::from_iter(sums.iter().map(|&sum| round(sum, dropped) << dropped));
                let plain = receiver.decode(&body, (filled.entries(), MIRRORS), 8, &mut scratch);
                assert_eq!(
                    &plain.unwrap()[size_of_val(&*listed)..],
                    bytemuck::cast_slice::<_, u8>(&rounded),
                    "turn {turn}"
                );
                bytes += body.len();
            }
            bytes
        };
        let steady =
            bytes_for(|turn, mirror| 0.8f64.powi(turn) * f64::from(noise(mirror, 1)[0]) / 1e3, |_| 17);
        let erratic = bytes_for(
            |turn, mirror| 0.8f64.powi(turn) * f64::from(noise(mirror, 31)[turn as usize]) / 2e3,
            |_| 17,
        );
        assert!(steady < erratic * 9 / 10, "{steady} and {erratic}");
        bytes_for(
            |turn, mirror| 2f64.powi(4 * i32::from(noise(mirror, 31)[turn as usize])) - 2.5,
            |turn| (turn * 7 % 53) as u32,
        );
    }

    #[test]
    fn a_receiver_that_missed_a_batch_or_got_one_twice_refuses_the_next() {
        let (mut sender, all) = (History::default(), Filled { mirrors: MIRRORS, listed: &[] });
        let bodies = [1, 2, 3].map(|turn| {
            let mut body = Vec::new();
            sender.encode(all, &noise(turn, MIRRORS * 8), 8, Quantiser::default(), &mut body);
            body
        });
        let decodes = |turns: &[usize]| {
            let mut receiver = History::default();
            turns
                .iter()
                .all(|&turn| receiver.decode(&bodies[turn], (MIRRORS, MIRRORS), 8, &mut Vec::new()).is_some())
        };
        assert!(decodes(&[0, 1, 2]));
        assert!(!decodes(&[0, 2]) && !decodes(&[0, 1, 1]) && !decodes(&[1]));
    }

    #[test]
    fn a_damaged_body_is_refused_or_at_least_stays_within_its_mirrors() {
        let (listed, mut body) = (Vec::from_iter((0..MIRRORS as u32).step_by(2)), Vec::new());
        History::default().encode(
            Filled { mirrors: MIRRORS, listed: &listed },
            &noise(0, 50 * 9),
            9,
            Quantiser::default(),
            &mut body,
        );
        let decode = |body: &[u8]| {
            History::default().decode(body, (50, MIRRORS), 16, &mut Vec::new()).map(<[u8]>::len)
        };
        assert_eq!(decode(&body), Some(50 * (4 + 9)));
        for length in 0..body.len() {
            assert_eq!(decode(&body[..length]), None);
            let mut damaged = body.clone();
            damaged[length] ^= 0xff;
            assert!(decode(&damaged).is_none_or(|bytes| bytes <= 50 * (4 + 16)));
        }
    }
}
