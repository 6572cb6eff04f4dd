//! Every vertex's new id, kept at the home of its name: the id that the user knows it by.

use std::collections::BTreeMap;

use lockstep_engine::{Error, PageBuffer, Result};
use lockstep_graph::{Chunk, Packed, Partitioning, Renumbering};

use super::recent::Recent;
use crate::all_to_all::{AllToAll, Kept, RecordBatches, Stop};
use crate::load::renumber::found::{digest_of, renumbering_of};
use crate::load::renumber::index::Index;
use crate::load::{Share, TakeChunk};

pub struct Directory {
    /// By home: names, and the new id of each.
    homes: Vec<(Kept<u64>, Packed)>,
    pub renumbering: Renumbering,
}

/// A member's share of the edges, under the new ids.
pub struct Translated<'a> {
    original: Share<'a>,
    splits: BTreeMap<usize, NewIds>,
}

/// The new ids of the vertices in one split.
#[derive(Default)]
struct NewIds {
    /// For each chunk, its three lists of ids, packed.
    chunks: Vec<Kept<u8>>,
    has_weights: bool,
}

/// By home, the numbers there of the names whose new ids the members want, labelled with where to answer.
///
/// A member assigns its splits in lots, one for each of its homes, which is where the answers go. Those from any
/// one home come in the order of the questions, so they need not repeat the names.
pub struct Questions(Vec<RecordBatches<1>>);

impl Questions {
    /// Asks for every name in `share`, and adds to its home's index any that is not there yet. Also returns the names at
    /// each home, in the order of their numbers.
    pub fn ask(
        all_to_all: &AllToAll,
        share: Share,
        indexes: Vec<Index>,
    ) -> Result<(Vec<Kept<u64>>, Questions), Stop> {
        let names = all_to_all.step(all_to_all.own.iter().enumerate(), |(nth, &home), outbox| {
            outbox.set_label(home as u64)?;
            let mut recent = Recent::new();
            let mut ask = |chunk: &Chunk| {
                all_to_all.note_edges(chunk.len());
                lists(chunk)
                    .into_iter()
                    .try_for_each(|names| recent.note(names).iter().try_for_each(|&name| outbox.send([name])))
            };
            Ok(share.lot(nth, all_to_all.own.len()).try_for_each(|split| (share.replay)(split, &mut ask))?)
        })?;
        let numbers = all_to_all.map(indexes.into_iter().zip(names.delivered), |(mut index, names)| {
            all_to_all.admit(names.records() * 4)?;
            let (mut questions, mut numbers, mut column) = (all_to_all.new_batches(), Vec::new(), Vec::new());
            names.for_each_batch(|asker, [names]| {
                index.add(all_to_all, names, &mut numbers)?;
                column.clear();
                column.extend(numbers.iter().map(|&number| u64::from(number)));
                questions.add_columns(asker, [&column]);
                Ok::<_, Stop>(())
            })?;
            Ok((all_to_all.keep(index.into_ids()), questions))
        })?;
        let (names, numbers) = numbers.into_iter().unzip();
        Ok((names, Questions(numbers)))
    }
}

impl Directory {
    /// `ids` are the new ones of the `names`, by home.
    pub fn new(all_to_all: &AllToAll, names: Vec<Kept<u64>>, ids: Vec<Packed>) -> Result<Directory, Stop> {
        let homes = Vec::from_iter(names.into_iter().zip(ids));
        let sums = all_to_all.map(&homes, |(names, ids)| {
            all_to_all.admit(names.reading_bytes())?;
            let mut buffer = PageBuffer::default();
            Ok(digest_of(names.read(&mut buffer)?.iter().copied().zip(ids.iter())))
        })?;
        Ok(Directory { homes, renumbering: renumbering_of(all_to_all, sums)? })
    }

    /// Answers the `questions` that were asked for `share`.
    pub fn translate<'a>(
        &self,
        all_to_all: &AllToAll,
        share: Share<'a>,
        Questions(questions): Questions,
    ) -> Result<Translated<'a>, Stop> {
        let asked = all_to_all.own.iter().zip(&self.homes).zip(questions);
        let answers = all_to_all.step(asked, |((&home, (_, ids)), questions), outbox| {
            outbox.set_label(home as u64)?;
            let mut answers = Vec::new();
            Ok(questions.for_each_batch(|asker, [numbers]| {
                answers.clear();
                answers.extend(numbers.iter().map(|&number| ids.get(number as usize)));
                outbox.send_columns(asker as usize, [&answers])
            })?)
        })?;

        let lots = all_to_all.map(answers.delivered.into_iter().enumerate(), |(nth, answers)| {
            all_to_all.admit(answers.records() * 16)?;
            let mut by_home = vec![Vec::<u64>::new(); all_to_all.homes()];
            answers.for_each_batch(|home, [more]| {
                by_home.get_mut(home as usize).map(|ids| ids.extend(more)).ok_or_else(Error::malformed_frame)
            })?;
            drop(answers);
            let mut by_home: Vec<_> = by_home.into_iter().map(Vec::into_iter).collect();
            let answer = |name| by_home[all_to_all.home_of(name)].next().ok_or_else(changed_split);
            pack_new_ids(all_to_all, share, share.lot(nth, all_to_all.own.len()), answer)
        })?;
        Ok(Translated { original: share, splits: lots.into_iter().flatten().collect() })
    }

    /// Sends each id and its name to its partition. `partitioning` is of the new ids.
    pub fn send_names(
        self,
        all_to_all: &AllToAll,
        partitioning: &Partitioning,
    ) -> Result<Vec<RecordBatches<2>>, Stop> {
        let sent = all_to_all.step(self.homes, |(names, ids), outbox| {
            all_to_all.admit(2 * names.reading_bytes())?;
            Ok(names.into_vec()?.into_iter().zip(ids.iter()).try_for_each(|(name, id)| {
                outbox.send_to(partitioning.partition_of(id).index(), [id, name])
            })?)
        })?;
        Ok(sent.delivered)
    }
}

impl Translated<'_> {
    /// As [`Share::replay`]. The original split is read only for its weights.
    pub fn replay(&self, split: usize, take: TakeChunk) -> Result<()> {
        let (NewIds { chunks, has_weights }, mut renumbered) = (&self.splits[&split], Chunk::default());
        let mut buffer = PageBuffer::default();
        let mut hand_over = |packed: &Kept<u8>, original: Option<&Chunk>| {
            let mut packed = packed.read(&mut buffer)?;
            renumbered.clear();
            let Chunk { sources, targets, vertices, weights } = &mut renumbered;
            for ids in [sources, targets, vertices] {
                Packed::take_ids(&mut packed, ids).expect("they were packed here");
            }
            weights.extend_from_slice(original.map_or(&[], |chunk| &chunk.weights));
            match original {
                Some(chunk) if lists(chunk).map(<[_]>::len) != lists(&renumbered).map(<[_]>::len) => {
                    Err(changed_split())
                }
                _ => take(&renumbered),
            }
        };
        let mut chunks = Kept::in_turn(chunks);
        match has_weights {
            true => (self.original.replay)(split, &mut |chunk| {
                hand_over(chunks.next().ok_or_else(changed_split)?, Some(chunk))
            }),
            false => chunks.try_for_each(|packed| hand_over(packed, None)),
        }
    }
}

/// Goes through a `lot` as [`Questions::ask`] did, and takes an `answer` wherever that asked a question.
fn pack_new_ids(
    all_to_all: &AllToAll,
    share: Share,
    lot: impl Iterator<Item = usize>,
    mut answer: impl FnMut(u64) -> Result<u64>,
) -> Result<Vec<(usize, NewIds)>, Stop> {
    let (mut recent, mut answers, mut ids) = (Recent::new(), Vec::new(), Vec::new());
    let (mut packed, mut has_room) = (Vec::new(), true);
    let pack_split = |split| {
        let mut new_ids = NewIds::default();
        (share.replay)(split, &mut |chunk| {
            all_to_all.note_edges(chunk.len());
            has_room = has_room && all_to_all.admit(chunk.len() as u64 * 10).is_ok();
            for names in lists(chunk).into_iter().filter(|_| has_room) {
                answers.clear();
                recent.note(names).iter().try_for_each(|&name| answer(name).map(|id| answers.push(id)))?;
                recent.translate(names, &answers, &mut ids);
                Packed::put_ids(&ids, &mut packed);
            }
            new_ids.chunks.push(all_to_all.keep(packed.clone()));
            new_ids.has_weights |= !chunk.weights.is_empty();
            packed.clear();
            Ok(())
        })?;
        has_room.then_some((split, new_ids)).ok_or(Stop::NoRoom)
    };
    lot.map(pack_split).collect()
}

fn lists(chunk: &Chunk) -> [&[u64]; 3] {
    [&chunk.sources, &chunk.targets, &chunk.vertices]
}

fn changed_split() -> Error {
    Error::broken("a split of the input gave other edges when it was read again")
}
