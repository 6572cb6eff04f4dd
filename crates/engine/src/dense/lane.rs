//! The numbering of mirrors within their [`Lane`]s.

use std::collections::BTreeMap;
use std::ops::Range;

use lockstep_graph::{bits_of, deal};
use lockstep_protocol::PartitionId;
use multiversion::multiversion;

use crate::frames::{LANES, Lane, Tape};
use crate::{Error, PageKind, Result, bits};

/// So many references are looked up at a time, and then dealt out to the lanes.
const CHUNK: usize = 512;

/// For each of a member's runs of mirrors, this has a bit for each mirror that leads to a sink.
pub(crate) type Masks = BTreeMap<(PartitionId, Tape), Vec<u64>>;

/// Returns the mask for a `run` of so many `mirrors`, which a peer must have sent.
pub(crate) fn mask_of(masks: &Masks, run: (PartitionId, Tape), mirrors: usize) -> Result<&[u64]> {
    let has_strays = |mask: &[u64]| mask.get(mirrors / 64).is_some_and(|last| last >> (mirrors % 64) != 0);
    let mask = masks.get(&run).filter(|mask| mask.len() == mirrors.div_ceil(64) && !has_strays(mask));
    mask.map(Vec::as_slice).ok_or_else(Error::malformed_frame)
}

/// Returns the kind of a `lane`'s pages.
pub(crate) fn page_kind(lane: Lane) -> PageKind {
    if lane == Lane::Sinks { PageKind::SinkTape } else { PageKind::Tape }
}

/// Divides some *places*, which are mirrors or vertices, between the lanes, and keeps their order within each.
pub(crate) struct Division {
    /// These cover the places and their end.
    words: Vec<Word>,
    places: usize,
    /// Mirrors are numbered anew in each lane, but vertices keep their numbers.
    renumbers: bool,
}

#[derive(Clone, Copy)]
struct Word {
    /// This has a bit for each of 64 places, which says whether it is a sink or leads to one.
    sinks: u64,
    sinks_before: usize,
}

/// What has become of some references to places. Its buffers are reused.
#[derive(Clone, Default)]
pub(crate) struct Divided {
    pub leads_to_sink: Vec<bool>,
    /// For each lane, these are the low 16 bits of its references.
    pub lows: [Vec<u16>; 2],
}

/// So many references follow each other in a lane, and have the same bits above their lowest 16.
#[derive(Clone, Copy)]
pub(crate) struct Stretch {
    pub high: usize,
    pub len: usize,
}

impl Stretch {
    /// Returns those of some ascending `places`.
    pub fn all_of(mut places: &[u32]) -> impl Iterator<Item = Stretch> {
        std::iter::from_fn(move || {
            let (high, last_high) = (places.first()? >> 16, places.last()? >> 16);
            let len =
                if high == last_high { places.len() } else { places.partition_point(|it| it >> 16 == high) };
            places = &places[len..];
            Some(Stretch { high: high as usize, len })
        })
    }
}

impl Division {
    /// `sinks` has a bit for each of the `mirrors`.
    pub fn of_mirrors(sinks: &[u64], mirrors: usize) -> Division {
        let mut count = 0;
        let word = |&sinks: &u64| {
            count += sinks.count_ones() as usize;
            Word { sinks, sinks_before: count - sinks.count_ones() as usize }
        };
        Division { words: sinks.iter().chain(&[0]).map(word).collect(), places: mirrors, renumbers: true }
    }

    pub fn of_vertices(sinks: &[u64], vertices: usize) -> Division {
        Division { renumbers: false, ..Division::of_mirrors(sinks, vertices) }
    }

    /// Returns the number that a `place` would have in the `lane`.
    fn number_in(&self, lane: Lane, place: usize) -> usize {
        let sinks = self.words[place / 64].sinks_before(place);
        match (self.renumbers, lane) {
            (false, _) => place,
            (true, Lane::Main) => place - sinks,
            (true, Lane::Sinks) => sinks,
        }
    }

    /// Returns the numbers of those of the `mirrors` that are in the `lane`.
    pub fn range_in(&self, lane: Lane, mirrors: &Range<usize>) -> Range<usize> {
        self.number_in(lane, mirrors.start)..self.number_in(lane, mirrors.end)
    }

    pub fn len_of(&self, lane: Lane) -> usize {
        self.number_in(lane, self.places)
    }

    /// Divides the ascending places that have these `lows` and these `high` bits, and appends them to what has been `divided`.
    /// In each lane their new numbers make up two stretches, which may be empty.
    pub fn divide(&self, high: usize, lows: &[u16], divided: &mut Divided) -> [[Stretch; 2]; 2] {
        let (starts, words) = (divided.lows.each_ref().map(Vec::len), &self.words[(high << 16) / 64..]);
        match self.renumbers {
            true => divide_mirrors(words, lows, divided),
            false => divide_vertices(words, lows, divided),
        }
        LANES.map(|lane| {
            let (first, lows) = (self.number_in(lane, high << 16), &divided.lows[lane as usize]);
            let lows = &lows[starts[lane as usize]..];
            let is_before_wrap = |&low: &u16| low >= first as u16;
            let len = match lows.last() {
                Some(last) if !is_before_wrap(last) => lows.partition_point(is_before_wrap),
                _ => lows.len(),
            };
            [Stretch { high: first >> 16, len }, Stretch { high: (first >> 16) + 1, len: lows.len() - len }]
        })
    }
}

impl Word {
    #[inline(always)]
    fn sinks_before(self, place: usize) -> usize {
        self.sinks_before + (self.sinks & ((1 << (place % 64)) - 1)).count_ones() as usize
    }
}

impl Divided {
    pub fn clear(&mut self) {
        self.leads_to_sink.clear();
        self.lows.iter_mut().for_each(Vec::clear);
    }

    /// `new_low` returns what a reference becomes in its lane.
    #[inline(always)]
    fn extend(&mut self, words: &[Word], lows: &[u16], new_low: impl Fn(Word, u16, bool) -> u16) {
        let (mut leads_to_sink, mut new_lows) = ([false; CHUNK], [0; CHUNK]);
        for lows in lows.chunks(CHUNK) {
            for ((&low, leads_to_sink), new) in lows.iter().zip(&mut leads_to_sink).zip(&mut new_lows) {
                let word = words[usize::from(low / 64)];
                *leads_to_sink = word.sinks >> (low % 64) & 1 == 1;
                *new = new_low(word, low, *leads_to_sink);
            }
            self.leads_to_sink.extend_from_slice(&leads_to_sink[..lows.len()]);
            deal(&new_lows[..lows.len()], &leads_to_sink[..lows.len()], &mut self.lows);
        }
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn divide_mirrors(words: &[Word], lows: &[u16], divided: &mut Divided) {
    divided.extend(words, lows, |word, low, is_sink| {
        let sinks = word.sinks_before(low.into()) as u16;
        std::hint::select_unpredictable(is_sink, sinks, low.wrapping_sub(sinks))
    });
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn divide_vertices(words: &[Word], lows: &[u16], divided: &mut Divided) {
    divided.extend(words, lows, |_, low, _| low);
}

/// Packs the `flags` into words.
pub(crate) fn mask_from(flags: &[bool]) -> Vec<u64> {
    let word =
        |flags: &[bool; 64]| u64::from_le_bytes(std::array::from_fn(|nth| bits_of(flags.as_chunks().0[nth])));
    let (whole, rest) = flags.as_chunks();
    let last = (!rest.is_empty()).then(|| word(&std::array::from_fn(|nth| rest.get(nth) == Some(&true))));
    whole.iter().map(word).chain(last).collect()
}

/// Appends to `flags` the bit of each place that has one of these `lows`, counted from the first of the `words`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
pub(crate) fn look_up(words: &[u64], lows: &[u16], flags: &mut Vec<bool>) {
    flags.extend(lows.iter().map(|&low| bits::contains(words, low.into())));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::scramble;

    #[test]
    fn places_beyond_16_bits_get_the_numbers_that_counting_gives() {
        for (count, sinks_of_8, named_of_8) in
            [(300_000, 2, 8), (262_144, 7, 1), (140_001, 0, 3), (131_072, 8, 8)]
        {
            let is_sink = Vec::from_iter((0..count).map(|place| scramble(place as u64) % 8 < sinks_of_8));
            let places =
                Vec::from_iter((0..count as u32).filter(|&it| scramble(!u64::from(it)) % 8 < named_of_8));
            let mut counts = [0; 2];
            let counted = Vec::from_iter(is_sink.iter().map(|&is_sink| {
                counts[usize::from(is_sink)] += 1;
                counts[usize::from(is_sink)] - 1
            }));
            let (mask, same) = (mask_from(&is_sink), Vec::from_iter(0..count));
            let by_mirror = Division::of_mirrors(&mask, count);
            assert_eq!(LANES.map(|lane| by_mirror.len_of(lane)), counts);
            for (division, numbers) in [(by_mirror, counted), (Division::of_vertices(&mask, count), same)] {
                let (mut divided, mut found) = (Divided::default(), [Vec::new(), Vec::new()]);
                for same in places.chunk_by(|a, b| a >> 16 == b >> 16) {
                    let lows = Vec::from_iter(same.iter().map(|&place| place as u16));
                    let stretches = division.divide(same[0] as usize >> 16, &lows, &mut divided);
                    for ((found, lows), stretches) in found.iter_mut().zip(&divided.lows).zip(stretches) {
                        for Stretch { high, len } in stretches {
                            found.extend(
                                lows[found.len()..][..len].iter().map(|&low| high << 16 | usize::from(low)),
                            );
                        }
                    }
                }
                let named = places.iter().map(|&place| (is_sink[place as usize], numbers[place as usize]));
                assert!(divided.leads_to_sink.into_iter().eq(named.clone().map(|it| it.0)));
                let in_lane = |lane| Vec::from_iter(named.clone().filter(|it| it.0 == lane).map(|it| it.1));
                assert!(found == [false, true].map(in_lane), "{count} places");
            }
        }
    }

    #[test]
    fn a_mask_with_a_bit_beyond_its_run_is_refused() {
        let run = (PartitionId(3), Tape::Home);
        let fits = |mirrors| mask_of(&Masks::from([(run, vec![0, 1 << 5])]), run, mirrors).is_ok();
        assert_eq!([64, 69, 70, 128, 129].map(fits), [false, false, true, true, false]);
    }
}
