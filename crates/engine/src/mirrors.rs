//! Lets each partition read a datum of any vertices, as the ghost exchange of a distributed mesh does.
//!
//! A partition subscribes once to a list of ids, and has a *mirror* for each distinct one. The owners can then publish any
//! number of times, without ids. Subscriptions and data wait in pages, so only the mirrors of one partition for each thread are
//! ever in memory.

use std::ops::Range;

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{Numbering, Packed};
use lockstep_net::{Cost, Mesh};
use lockstep_program::Datum;
use lockstep_protocol::PartitionId;

use crate::barrier::StepReport;
use crate::contract::exchange::{Batches, Exchange};
use crate::{Caller, Error, Frames, Page, PageBuffer, PageKind, Plan, Result, parallel_calls, parallel_map};

/// A batch has the ids or the data of at most this many mirrors.
const BATCH_MIRRORS: usize = 2048;
const PAGE_WORDS: usize = 1 << 16;

/// Both lists have an entry for each of the plan's shards.
pub(crate) struct MirrorIndex {
    counts: Vec<usize>,
    /// A page is a series of `subscribing partition, first mirror, count, vertices`, all `u32`.
    subscriptions: Vec<Vec<Page>>,
}

/// The data of one shard's mirrors.
pub(crate) struct Published {
    count: usize,
    batches: Batches,
}

impl MirrorIndex {
    /// Subscribes each shard to the ids that `list` appends for it, and returns what `keep` makes of their numbering. An id that is
    /// no vertex of the `plan` gives the error `unknown`. All members call this together.
    pub fn subscribe<U: Send>(
        mesh: &Mesh,
        plan: &Plan,
        list: impl Fn(usize, &mut Vec<u64>) -> Result<()> + Sync,
        keep: impl Fn(usize, &mut Numbering) -> Result<U> + Sync,
        unknown: impl Fn(u64) -> Error + Sync,
    ) -> Result<(MirrorIndex, Vec<U>)> {
        let (exchange, mut kept) = (Exchange::on(mesh, plan), Vec::new());
        let delivery = exchange.round(|round| {
            kept =
                parallel_map(0..plan.shards.len(), |(ids, numbering): &mut (Vec<_>, Numbering), shard| {
                    mesh.interrupt().check()?;
                    ids.clear();
                    list(shard, ids)?;
                    numbering.number(ids);
                    let (distinct, mut frames) = (&numbering.distinct, Frames::new(round, mesh.members()));
                    let (mut first, mut batch) = (0, Vec::new());
                    while let Some(&id) = distinct.get(first) {
                        let (to, rest) = (plan.partitioning.partition_of(id), &distinct[first..]);
                        let end = plan.partitioning.end_of(to);
                        let count =
                            rest.partition_point(|&id| end.is_none_or(|end| id < end)).min(BATCH_MIRRORS);
                        batch.clear();
                        (plan.shards[shard].id.0, first as u32).encode(&mut batch);
                        Packed::put_ids(&rest[..count], &mut batch);
                        exchange.send(&mut frames, to, count, &batch)?;
                        first += count;
                    }
                    frames.finish()?;
                    Ok((distinct.len(), keep(shard, numbering)?))
                })?;
            Ok(StepReport::default())
        })?;
        let subscriptions =
            parallel_map(plan.shards.iter().zip(delivery.batches), |(), (shard, batches)| {
                let (mut pages, mut words, mut ids) = (Vec::new(), Vec::new(), Vec::new());
                batches.for_each(|mut batch| {
                    ids.clear();
                    let head = <(u32, u32)>::decode(&mut batch).zip(Packed::take_ids(&mut batch, &mut ids));
                    let ((from, first), ()) = head.ok_or_else(Error::malformed_frame)?;
                    words.extend([from, first, ids.len() as u32]);
                    let mut vertex = 0;
                    for &id in &ids {
                        vertex = shard.ids.find(vertex, id).ok_or_else(|| unknown(id))?;
                        words.push(vertex as u32);
                    }
                    if words.len() >= PAGE_WORDS {
                        pages.push(plan.pager.keep(PageKind::Tape, std::mem::take(&mut words))?);
                    }
                    Ok(())
                })?;
                pages.push(plan.pager.keep(PageKind::Tape, words)?);
                Ok(pages)
            })?;
        let (counts, kept) = kept.into_iter().unzip();
        Ok((MirrorIndex { counts, subscriptions }, kept))
    }

    /// Subscribes the first shard to these `ids` for all, and returns them ascending. A member without shards must have none. All members
    /// call this together.
    pub fn subscribe_once(
        mesh: &Mesh,
        plan: &Plan,
        ids: impl Iterator<Item = u64> + Clone + Sync,
    ) -> Result<(MirrorIndex, Vec<u64>)> {
        let list = |shard, out: &mut Vec<u64>| {
            out.extend(ids.clone().take_while(|_| shard == 0));
            Ok(())
        };
        let keep = |_, numbering: &mut Numbering| Ok(std::mem::take(&mut numbering.distinct));
        let (index, kept) = MirrorIndex::subscribe(mesh, plan, list, keep, |_| Error::malformed_frame())?;
        Ok((index, kept.into_iter().next().unwrap_or_default()))
    }

    /// Sends each mirror its datum, which `encode` appends for some vertices of a shard. All members call this together.
    pub fn publish(
        &self,
        mesh: &Mesh,
        plan: &Plan,
        encode: impl Fn(usize, &[u32], &mut Vec<u8>) + Sync,
    ) -> Result<(Vec<Published>, Cost)> {
        let exchange = Exchange::on(mesh, plan);
        let delivery = exchange.round(|round| {
            parallel_calls(
                self.subscriptions.iter().enumerate(),
                |buffer: &mut PageBuffer, (shard, pages)| {
                    let (mut frames, mut batch) = (Frames::new(round, mesh.members()), Vec::new());
                    for page in pages {
                        let mut words: &[u32] = page.read_as(buffer)?;
                        while let &[to, first, count, ref rest @ ..] = words {
                            let vertices;
                            (vertices, words) = rest.split_at(count as usize);
                            batch.clear();
                            [first, count]
                                .into_iter()
                                .for_each(|number| put_count(&mut batch, number.into()));
                            encode(shard, vertices, &mut batch);
                            Caller::waiting(|| {
                                exchange.send(&mut frames, PartitionId(to), vertices.len(), &batch)
                            })?;
                        }
                    }
                    Caller::waiting(|| frames.finish())
                },
            )?;
            Ok(StepReport::default())
        })?;
        let by_shard = self.counts.iter().zip(delivery.batches);
        Ok((by_shard.map(|(&count, batches)| Published { count, batches }).collect(), delivery.cost))
    }
}

impl Published {
    /// Replaces `data` by the datum of each mirror.
    pub fn read<T: Datum>(self, data: &mut Vec<T>) -> Result<()> {
        data.resize(self.count, T::default());
        self.batches.for_each(|batch| {
            let (mirrors, mut input) = self.open(batch)?;
            T::decode_all(&mut input, &mut data[mirrors]).ok_or_else(Error::malformed_frame)
        })
    }

    /// Hands `take` some mirrors at a time with their encoded data, in no order and on all threads.
    pub fn read_in_parallel(self, take: impl Fn(Range<usize>, &[u8]) -> Result<()> + Sync) -> Result<()> {
        let pages = self.batches.pages.iter().map(|page| Batches { pages: vec![page.clone()] });
        let take = |batch: &[u8]| self.open(batch).and_then(|(mirrors, input)| take(mirrors, input));
        parallel_map(pages, |(), page| page.for_each(take)).map(drop)
    }

    fn open<'a>(&self, mut batch: &'a [u8]) -> Result<(Range<usize>, &'a [u8])> {
        let head = take_count(&mut batch).zip(take_count(&mut batch));
        let mirrors = head.map(|(first, count)| first as usize..first.saturating_add(count) as usize);
        Ok((mirrors.filter(|it| it.end <= self.count).ok_or_else(Error::malformed_frame)?, batch))
    }
}
