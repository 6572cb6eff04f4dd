//! Every vertex's new id, kept at the home of its name: the id that the user knows it by.

use std::collections::BTreeMap;

use lockstep_engine::{Error, Result};
use lockstep_graph::{Chunk, Cuts, Names, Packed, Renumbering};
use lockstep_protocol::PartitionId;

use super::index::Index;
use super::level::{FirstIds, Level};
use crate::load::{Share, TakeChunk};
use crate::post::{Post, Stop, hash};

pub struct Directory {
    /// By home: names, and the new id of each.
    homes: Vec<(Index, Packed)>,
    pub renumbering: Renumbering,
}

/// A member's share of the edges, under the new ids.
pub struct Renumbered<'a> {
    original: Share<'a>,
    /// By split, the three lists of ids of each chunk, packed.
    ids: BTreeMap<usize, Vec<u8>>,
}

impl Directory {
    pub(super) fn new(post: &Post, vertices: Level, ids: FirstIds) -> Result<Directory, Stop> {
        let homes = post.map(vertices.nodes.into_iter().zip(ids), |(nodes, ids)| {
            post.admit(nodes.len() as u64 * 16)?;
            let ids = Packed::new(&nodes.by_node(&ids)?);
            Ok((nodes.index, ids))
        })?;
        let own = homes.iter().flat_map(entries).map(|(name, id)| hash(hash(name, 0), id));
        let sum = post.mesh.all_reduce(own.fold(0, u64::wrapping_add), u64::wrapping_add)?;
        Ok(Directory { homes, renumbering: Renumbering(sum) })
    }

    /// Asks the homes for the new id of every name in `share`.
    ///
    /// The splits are dealt in lots, one for each of this member's homes, which is where its answers go.
    /// Those from any one home come in the order of the questions, so they need not repeat the names.
    pub fn renumber<'a>(&self, post: &Post, share: Share<'a>) -> Result<Renumbered<'a>, Stop> {
        let lot = |nth: usize| share.splits.iter().copied().skip(nth).step_by(post.own.len());
        let questions = post.step(post.own.iter().enumerate(), |(nth, &home), outbox| {
            outbox.set_label(home as u64)?;
            let mut ask = |chunk: &Chunk| {
                lists(chunk)
                    .into_iter()
                    .try_for_each(|names| names.iter().try_for_each(|&name| outbox.send([name])))
            };
            Ok(lot(nth).try_for_each(|split| (share.replay)(split, &mut ask))?)
        })?;

        let asked = post.own.iter().zip(&self.homes).zip(questions.mail);
        let answers = post.step(asked, |((&home, (index, ids)), questions), outbox| {
            outbox.set_label(home as u64)?;
            Ok(questions
                .for_each(|asker, [name]| outbox.send_to(asker as usize, [ids.get(index.number(name)?)]))?)
        })?;

        let lots = post.map(answers.mail.into_iter().enumerate(), |(nth, answers)| {
            post.admit(answers.records() * 24)?;
            let mut by_home = vec![Vec::new(); post.homes()];
            answers.for_each(|home, [id]| {
                by_home.get_mut(home as usize).map(|ids| ids.push(id)).ok_or_else(Error::malformed_frame)
            })?;
            drop(answers);
            let mut by_home: Vec<_> = by_home.into_iter().map(Vec::into_iter).collect();
            let mut answer = |name| by_home[post.home_of(name)].next().ok_or_else(changed_split);
            Ok(lot(nth)
                .map(|split| Ok((split, pack_new_ids(share, split, &mut answer)?)))
                .collect::<Result<Vec<_>>>()?)
        })?;
        Ok(Renumbered { original: share, ids: lots.into_iter().flatten().collect() })
    }

    /// Gives the names of the vertices of each of this member's partitions. `cuts` are of the new ids.
    pub fn into_names(self, post: &Post, cuts: &Cuts) -> Result<BTreeMap<PartitionId, Names>, Stop> {
        let sent = post.step(self.homes, |home, outbox| {
            Ok(entries(&home)
                .try_for_each(|(name, id)| outbox.send_to(cuts.partition_of(id).index(), [id, name]))?)
        })?;
        let names = post.map(post.own.iter().zip(sent.mail), |(&partition, entries)| {
            post.admit(entries.records() * 32)?;
            let names: Vec<u64> = entries.sorted()?.into_iter().map(|[_, name]| name).collect();
            let names = Names { renumbering: self.renumbering, by_vertex: Packed::new(&names) };
            Ok((PartitionId(partition as u32), names))
        })?;
        Ok(names.into_iter().collect())
    }
}

impl Renumbered<'_> {
    /// As [`Share::replay`].
    pub fn replay(&self, split: usize, take: TakeChunk) -> Result<()> {
        let (mut input, mut renumbered) = (&self.ids[&split][..], Chunk::default());
        (self.original.replay)(split, &mut |chunk| {
            renumbered.clear();
            renumbered.weights.extend_from_slice(&chunk.weights);
            let Chunk { sources, targets, vertices, .. } = &mut renumbered;
            for (ids, names) in [sources, targets, vertices].into_iter().zip(lists(chunk)) {
                Packed::take_ids(&mut input, ids)
                    .filter(|()| ids.len() == names.len())
                    .ok_or_else(changed_split)?;
            }
            take(&renumbered)
        })
    }
}

fn pack_new_ids(share: Share, split: usize, mut new_id: impl FnMut(u64) -> Result<u64>) -> Result<Vec<u8>> {
    let (mut packed, mut ids) = (Vec::new(), Vec::new());
    (share.replay)(split, &mut |chunk| {
        for names in lists(chunk) {
            ids.clear();
            names.iter().try_for_each(|&name| new_id(name).map(|id| ids.push(id)))?;
            Packed::put_ids(&ids, &mut packed);
        }
        Ok(())
    })?;
    packed.shrink_to_fit();
    Ok(packed)
}

fn entries((index, ids): &(Index, Packed)) -> impl Iterator<Item = (u64, u64)> {
    index.ids().iter().copied().zip(ids.iter())
}

fn lists(chunk: &Chunk) -> [&[u64]; 3] {
    [&chunk.sources, &chunk.targets, &chunk.vertices]
}

fn changed_split() -> Error {
    Error::broken("a split of the input gave other edges when it was read again")
}
