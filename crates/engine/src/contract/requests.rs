//! Request and response between the vertices of one role and their parents, as in Pregel+.
//!
//! A request carries an item, which is folded into the parent's. The requests of many vertices to one parent are combined,
//! so the root of a huge component gets few. Responses come in the order of the requests, and need no ids.

use std::ops::Range;

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{Numbering, Packed};
use lockstep_net::{Cost, Round};
use lockstep_program::{Datum, Fold};
use lockstep_protocol::PartitionId;

use super::exchange::{Batches, Exchange};
use super::forest::{Forest, Role};
use crate::barrier::StepReport;
use crate::cache::prefetch_past;
use crate::{Error, Frames, Page, PageBuffer, PageKind, ReadAhead, Result, Shard, parallel_map};

/// Requests are combined within each run of this many vertices.
const RUN_VERTICES: usize = 1 << 16;
/// A page of received requests is closed once it has this many numbers.
const PAGE_NUMBERS: usize = 1 << 16;

/// What one partition remembers from the requests to the responses. It is in pages, so it needs no memory.
#[derive(Default)]
pub(super) struct ParentRequests {
    /// Each run that has any vertex with the role has an entry. Its page has the number of the request that each of those shares.
    runs: Vec<(Range<usize>, Page)>,
    sent: usize,
    /// For each batch that it has received, these have the partition that asked, the number that the first request has there, the
    /// count of requests, and the places of the vertices that they ask for.
    asked: Vec<Page>,
}

/// Sends the requests of all vertices that have the `role`, and folds their `items` into their parents'. All members call this
/// together, with an entry of each slice for each of their partitions.
pub(super) fn request<F: Fold>(
    exchange: Exchange,
    shards: &[Shard],
    forests: &[Forest],
    items: &mut [Vec<F::Item>],
    role: Role,
) -> Result<(Vec<ParentRequests>, Cost)> {
    let mut all = Vec::new();
    let delivery = exchange.round(|round| {
        all =
            parallel_map(shards.iter().zip(forests).zip(&*items), |numbering, ((shard, forest), items)| {
                ParentRequests::send::<F>(exchange, round, (shard.id, forest, items), role, numbering)
            })?;
        Ok(StepReport::default())
    })?;
    let by_partition = all.iter_mut().zip(delivery.batches).zip(forests.iter().zip(items));
    parallel_map(by_partition, |(), ((requests, batches), (forest, items))| {
        exchange.mesh.interrupt().check()?;
        requests.receive::<F>(exchange, &batches, forest, items)
    })?;
    Ok((all, delivery.cost))
}

fn runs(vertices: usize) -> impl Iterator<Item = Range<usize>> {
    (0..vertices).step_by(RUN_VERTICES).map(move |first| first..vertices.min(first + RUN_VERTICES))
}

impl ParentRequests {
    /// Returns how many of the partition's vertices have asked.
    pub fn count(&self) -> u64 {
        self.runs.iter().map(|(_, numbers)| (numbers.len() / size_of::<u32>()) as u64).sum()
    }

    /// A batch has the asking partition, the number of its first request, the parents' ids, and the items.
    fn send<F: Fold>(
        exchange: Exchange,
        round: &Round<Error>,
        (own, forest, items): (PartitionId, &Forest, &[F::Item]),
        role: Role,
        numbering: &mut Numbering,
    ) -> Result<ParentRequests> {
        let (mut requests, mut frames) =
            (ParentRequests::default(), Frames::new(round, exchange.mesh.members()));
        let (mut places, mut parents, mut folded, mut batch) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for run in runs(items.len()) {
            forest.select(role, run.clone(), &mut places);
            if places.is_empty() {
                continue;
            }
            parents.clear();
            parents.extend(places.iter().map(|&place| forest.parents[place as usize]));
            numbering.number_mostly_distinct(&parents);
            let Numbering { distinct, numbers, .. } = &*numbering;
            folded.clear();
            folded.resize(distinct.len(), F::identity());
            for (&place, &number) in places.iter().zip(numbers) {
                F::fold(&mut folded[number as usize], items[place as usize].clone());
            }
            let mut start = 0;
            while let Some(&first) = distinct.get(start) {
                let partition = exchange.partitioning.partition_of(first);
                let bound = exchange.partitioning.end_of(partition);
                let count = distinct[start..].partition_point(|&id| bound.is_none_or(|bound| id < bound));
                batch.clear();
                put_count(&mut batch, own.0.into());
                put_count(&mut batch, (requests.sent + start) as u64);
                Packed::put_ids(&distinct[start..][..count], &mut batch);
                Datum::encode_all(&folded[start..][..count], &mut batch);
                exchange.send(&mut frames, partition, count, &batch)?;
                start += count;
            }
            let numbers = Vec::from_iter(numbers.iter().map(|number| requests.sent as u32 + number));
            requests.runs.push((run, exchange.pager.keep(PageKind::Temporary, numbers)?));
            requests.sent += distinct.len();
        }
        frames.finish().map(|_| requests)
    }

    fn receive<F: Fold>(
        &mut self,
        exchange: Exchange,
        batches: &Batches,
        forest: &Forest,
        items: &mut [F::Item],
    ) -> Result<()> {
        let (mut ids, mut asked) = (Vec::new(), Vec::new());
        batches.for_each(|mut batch| {
            if asked.len() >= PAGE_NUMBERS {
                self.asked.push(exchange.pager.keep(PageKind::Temporary, asked.clone())?);
                asked.clear();
            }
            ids.clear();
            let input = &mut batch;
            let mut take =
                || Some((take_count(input)?, take_count(input)?, Packed::take_ids(input, &mut ids)?));
            let (asker, first, ()) = take().ok_or_else(Error::malformed_frame)?;
            asked.extend([asker as u32, first as u32, ids.len() as u32]);
            let earlier = asked.len();
            forest.index.find_all(&ids, &mut asked)?;
            for &place in &asked[earlier..] {
                prefetch_past(items, place as usize * size_of::<F::Item>());
            }
            for &place in &asked[earlier..] {
                F::fold(&mut items[place as usize], Datum::decode(input).ok_or_else(Error::malformed_frame)?);
            }
            Ok(())
        })?;
        if !asked.is_empty() {
            self.asked.push(exchange.pager.keep(PageKind::Temporary, asked)?);
        }
        Ok(())
    }

    /// Sends the `response` of each vertex that was asked for. A batch has the number of its first request, and the responses.
    pub fn respond<R: Datum>(
        &self,
        exchange: Exchange,
        round: &Round<Error>,
        mut response: impl FnMut(usize) -> R,
    ) -> Result<()> {
        let mut frames = Frames::new(round, exchange.mesh.members());
        let (ahead, mut buffer) = (ReadAhead::new(&self.asked), PageBuffer::default());
        let (mut responses, mut batch) = (Vec::new(), Vec::new());
        for page in &self.asked {
            let mut asked: &[u32] = bytemuck::cast_slice(ahead.read(page, &mut buffer)?);
            while let Some((&[asker, first, count], rest)) = asked.split_first_chunk() {
                let places;
                (places, asked) = rest.split_at(count as usize);
                responses.clear();
                responses.extend(places.iter().map(|&place| response(place as usize)));
                batch.clear();
                put_count(&mut batch, first.into());
                R::encode_all(&responses, &mut batch);
                exchange.send(&mut frames, PartitionId(asker), places.len(), &batch)?;
            }
        }
        frames.finish().map(drop)
    }

    /// Hands `take` the place of each vertex that has asked, with its response from the `batches`. No role may have changed since.
    pub fn take_responses<R: Datum>(
        self,
        batches: &Batches,
        (forest, role): (&mut Forest, Role),
        mut take: impl FnMut(&mut Forest, usize, R),
    ) -> Result<()> {
        let (mut responses, mut received) = (vec![R::default(); self.sent], 0);
        let mut decode = |mut batch: &[u8]| {
            let mut number = take_count(&mut batch)? as usize;
            while !batch.is_empty() {
                *responses.get_mut(number)? = R::decode(&mut batch)?;
                (number, received) = (number + 1, received + 1);
            }
            Some(())
        };
        batches.for_each(|batch| decode(batch).ok_or_else(Error::malformed_frame))?;
        if received != self.sent {
            return Err(Error::broken(format!("{} requests have had {received} responses", self.sent)));
        }
        let ahead = ReadAhead::new(self.runs.iter().map(|(_, numbers)| numbers));
        let (mut places, mut buffer) = (Vec::new(), PageBuffer::default());
        for (run, numbers) in &self.runs {
            forest.select(role, run.clone(), &mut places);
            let numbers: &[u32] = bytemuck::cast_slice(ahead.read(numbers, &mut buffer)?);
            for (&place, &number) in places.iter().zip(numbers) {
                take(forest, place as usize, responses[number as usize].clone());
            }
        }
        Ok(())
    }
}
