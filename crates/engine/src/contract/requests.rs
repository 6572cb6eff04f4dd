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
use crate::barrier::Note;
use crate::cache::prefetch_past;
use crate::{Error, Frames, Result, Shard, parallel_map};

/// Requests are combined within each run of this many vertices.
const RUN_VERTICES: usize = 1 << 16;

/// What one partition remembers from the requests to the responses.
#[derive(Default)]
pub(super) struct Requests {
    /// For each of its vertices that has the role, this is the number of the request that it shares.
    numbers: Vec<u32>,
    sent: usize,
    /// For each batch that it has received: the partition that asked, and the numbers that the requests have there.
    askers: Vec<(PartitionId, Range<u32>)>,
    /// The vertices that those batches ask for, in order.
    asked: Vec<u32>,
}

/// Sends the requests of all vertices that have the `role`, and folds their `items` into their parents'. All members call this
/// together, with an entry of each slice for each of their partitions.
pub(super) fn request<F: Fold>(
    exchange: Exchange,
    shards: &[Shard],
    forests: &[Forest],
    items: &mut [Vec<F::Item>],
    role: Role,
) -> Result<(Vec<Requests>, Cost)> {
    let mut all = Vec::new();
    let delivery = exchange.round(|round| {
        all =
            parallel_map(shards.iter().zip(forests).zip(&*items), |numbering, ((shard, forest), items)| {
                Requests::send::<F>(exchange, round, (shard.id, forest, items), role, numbering)
            })?;
        Ok(Note::default())
    })?;
    let by_partition = all.iter_mut().zip(delivery.batches).zip(forests.iter().zip(items));
    parallel_map(by_partition, |(), ((requests, batches), (forest, items))| {
        exchange.mesh.interrupt().check()?;
        requests.receive::<F>(&batches, forest, items)
    })?;
    Ok((all, delivery.cost))
}

fn runs(vertices: usize) -> impl Iterator<Item = Range<usize>> {
    (0..vertices).step_by(RUN_VERTICES).map(move |first| first..vertices.min(first + RUN_VERTICES))
}

impl Requests {
    /// Returns how many of the partition's vertices have asked.
    pub fn count(&self) -> u64 {
        self.numbers.len() as u64
    }

    /// A batch has the asking partition, the number of its first request, the parents' ids, and the items.
    fn send<F: Fold>(
        exchange: Exchange,
        round: &Round<Error>,
        (own, forest, items): (PartitionId, &Forest, &[F::Item]),
        role: Role,
        numbering: &mut Numbering,
    ) -> Result<Requests> {
        let (mut requests, mut frames) = (Requests::default(), Frames::new(round, exchange.mesh.members()));
        let (mut places, mut parents, mut folded, mut batch) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for run in runs(items.len()) {
            forest.select(role, run, &mut places);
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
                let partition = exchange.cuts.partition_of(first);
                let bound = exchange.cuts.end_of(partition);
                let count = distinct[start..].partition_point(|&id| bound.is_none_or(|bound| id < bound));
                batch.clear();
                put_count(&mut batch, own.0.into());
                put_count(&mut batch, (requests.sent + start) as u64);
                Packed::put_ids(&distinct[start..][..count], &mut batch);
                Datum::encode_all(&folded[start..][..count], &mut batch);
                exchange.send(&mut frames, partition, count, &batch)?;
                start += count;
            }
            requests.numbers.extend(numbers.iter().map(|number| requests.sent as u32 + number));
            requests.sent += distinct.len();
        }
        requests.numbers.shrink_to_fit();
        frames.finish().map(|_| requests)
    }

    fn receive<F: Fold>(&mut self, batches: &Batches, forest: &Forest, items: &mut [F::Item]) -> Result<()> {
        let mut ids = Vec::new();
        batches.for_each(|mut batch| {
            ids.clear();
            let input = &mut batch;
            let mut take =
                || Some((take_count(input)?, take_count(input)?, Packed::take_ids(input, &mut ids)?));
            let (asker, first, ()) = take().ok_or_else(Error::malformed_frame)?;
            self.askers.push((PartitionId(asker as u32), first as u32..(first as usize + ids.len()) as u32));
            let earlier = self.asked.len();
            forest.index.find_all(&ids, &mut self.asked)?;
            for &place in &self.asked[earlier..] {
                prefetch_past(items, place as usize * size_of::<F::Item>());
            }
            for &place in &self.asked[earlier..] {
                F::fold(&mut items[place as usize], Datum::decode(input).ok_or_else(Error::malformed_frame)?);
            }
            Ok(())
        })?;
        self.asked.shrink_to_fit();
        Ok(())
    }

    /// Sends the `response` of each vertex that was asked for. A batch has the number of its first request, and the responses.
    pub fn respond<R: Datum>(
        &self,
        exchange: Exchange,
        round: &Round<Error>,
        mut response: impl FnMut(usize) -> R,
    ) -> Result<()> {
        let (mut frames, mut asked) = (Frames::new(round, exchange.mesh.members()), &self.asked[..]);
        let (mut responses, mut batch) = (Vec::new(), Vec::new());
        for (asker, numbers) in &self.askers {
            let places = asked.split_off(..numbers.len()).ok_or_else(Error::malformed_frame)?;
            responses.clear();
            responses.extend(places.iter().map(|&place| response(place as usize)));
            batch.clear();
            put_count(&mut batch, numbers.start.into());
            R::encode_all(&responses, &mut batch);
            exchange.send(&mut frames, *asker, places.len(), &batch)?;
        }
        frames.finish().map(drop)
    }

    /// Returns the place of each vertex that has asked, with its response from the `batches`. No role may have changed since.
    pub fn responses<R: Datum>(
        self,
        batches: &Batches,
        forest: &Forest,
        role: Role,
    ) -> Result<impl Iterator<Item = (usize, R)> + use<R>> {
        let (mut responses, mut received) = (vec![R::default(); self.sent], 0);
        let mut take = |mut batch: &[u8]| {
            let mut number = take_count(&mut batch)? as usize;
            while !batch.is_empty() {
                *responses.get_mut(number)? = R::decode(&mut batch)?;
                (number, received) = (number + 1, received + 1);
            }
            Some(())
        };
        batches.for_each(|batch| take(batch).ok_or_else(Error::malformed_frame))?;
        if received != self.sent {
            return Err(Error::broken(format!("{} requests have had {received} responses", self.sent)));
        }
        let mut places = Vec::new();
        if self.sent > 0 {
            forest.select(role, 0..forest.parents.len(), &mut places);
        }
        let askers = places.into_iter().zip(self.numbers);
        Ok(askers.map(move |(place, number)| (place as usize, responses[number as usize].clone())))
    }
}
