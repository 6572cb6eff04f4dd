//! Counts triangles in place, by the *forward* algorithm (Schank and Wagner, 2005), for a program that
//! [asks for that](lockstep_program::Program::TRIANGLES).
//!
//! Vertices are ordered by their numbers of edges (`order.rs`), and each lists its *higher* neighbours (`higher.rs`). A triangle is found
//! at the member of its lowest corner, which fetches the list of the middle one. So a list crosses once to each member that needs it,
//! and each corner's credits are added up before they cross back.
//!
//! All of this takes the room of the messages that it replaces. If any member lacks that, nothing is counted.
//!
//! Invariant: the counts follow from the graph alone, so nothing here is ever saved.

mod higher;
mod order;

use std::ops::Range;
use std::sync::Arc;

use lockstep_graph::{Numbering, Packed};
use lockstep_net::{Cost, Mesh};
use lockstep_program::{TriangleCount, TriangleCredit};
use parking_lot::Mutex;

use self::higher::{Accounts, Higher};
use self::order::Order;
use super::InEdgeIndex;
use crate::barrier::StepReport;
use crate::contract::exchange::Exchange;
use crate::mirrors::MirrorIndex;
use crate::{Error, Frames, Plan, Result, Spill, parallel_map};

/// A member fetches lists with up to so many ids at a time. The tests take several rounds on small graphs.
const ROUND_IDS: u64 = if cfg!(test) { 1 << 9 } else { 1 << 22 };
/// An id that is fetched is in a frame, and then in a page.
const FETCHED_ID_BYTES: usize = 16;
/// A thread takes this much for each vertex and each listed edge of the shard that it numbers, and so does the list that gets those.
const NUMBERING_BYTES: usize = 56;
/// A vertex has its count, and the start of its list.
const VERTEX_BYTES: usize = size_of::<TriangleCount>() + 4;
/// A higher neighbour is in its shard's lists, in the member's, and in the index of those.
const HIGHER_BYTES: usize = 12;
const BATCH_CREDITS: usize = 2048;

/// Returns the counts of each shard's vertices, and what they cost. It returns `None` on all members if any has no room. The `index`
/// must list the edges in both directions. All members call this together.
pub(crate) fn count_triangles(
    (mesh, plan, spill): (&Mesh, &Plan, &Arc<Spill>),
    index: &InEdgeIndex,
    credit: TriangleCredit,
) -> Result<Option<(Vec<Vec<TriangleCount>>, Cost)>> {
    let sizes = plan.shards.iter().zip(&index.shards).map(|(shard, it)| shard.ids.len() + it.listed_edges());
    let (all, largest) = (sizes.clone().sum::<usize>(), sizes.max().unwrap_or(0));
    let bytes = (rayon::current_num_threads().min(plan.shards.len()) + 1) * largest * NUMBERING_BYTES
        + plan.own_vertices() as usize * VERTEX_BYTES
        + all * HIGHER_BYTES
        + ROUND_IDS.min(plan.edges) as usize * FETCHED_ID_BYTES;
    let room = spill.reserve(bytes).filter(|_| u32::try_from(all).is_ok());
    let Some((order, mirrors, mut cost)) = Order::agree(mesh, plan, index, room)? else { return Ok(None) };
    let (higher, mut counts) = Higher::list(mesh, plan, index, &order, credit)?;

    let (lengths, more) =
        order.fetch(mesh, plan, &{ mirrors }, |shard, vertex| higher.length(shard, vertex))?;
    cost = cost + more;
    let rounds =
        rounds_of((0..order.len()).map(|it| u64::from(lengths[it]) * u64::from(higher.is_middle(it))));
    let accounts = Mutex::new(Vec::new());
    for round in 0..mesh.all_reduce(rounds.len(), usize::max)? {
        let middles = rounds.get(round).cloned().unwrap_or_default();
        let middles = Vec::from_iter(middles.filter(|&it| lengths[it] > 0 && higher.is_middle(it)));
        cost = cost + find_at(mesh, plan, (&order, &higher), &middles, &accounts)?;
    }
    let credits = Accounts::add_up(accounts.into_inner());
    cost = cost + pay_out(mesh, plan, &order, &credits, &mut counts)?;
    Ok(Some((counts, cost)))
}

/// Divides the mirrors, whose lists are to be fetched with these `lengths`, into those of each round.
fn rounds_of(lengths: impl Iterator<Item = u64>) -> Vec<Range<usize>> {
    let (mut rounds, mut ids) = (Vec::<Range<usize>>::new(), 0);
    for (mirror, length) in lengths.enumerate() {
        match rounds.last_mut() {
            Some(round) if ids + length <= ROUND_IDS => (round.end, ids) = (mirror + 1, ids + length),
            _ => {
                rounds.push(mirror..mirror + 1);
                ids = length;
            }
        }
    }
    rounds
}

/// Finds the triangles that have these `middles`. Each thread credits their corners in one of the `accounts`.
fn find_at(
    mesh: &Mesh,
    plan: &Plan,
    (order, higher): (&Order, &Higher),
    middles: &[usize],
    accounts: &Mutex<Vec<Accounts>>,
) -> Result<Cost> {
    let (mirrors, ids) = MirrorIndex::subscribe_once(mesh, plan, middles.iter().map(|&it| order.id(it)))?;
    let (published, cost) = mirrors.publish(mesh, plan, |shard, vertices, out| {
        let mut ids = Vec::new();
        vertices.iter().for_each(|&vertex| higher.put((shard, vertex), order, &mut ids, out));
    })?;
    let Some(published) = published.into_iter().next() else { return Ok(cost) };
    published.read_in_parallel(|mirrors, mut input| {
        mesh.interrupt().check()?;
        let own = accounts.lock().pop();
        let mut own = own.unwrap_or_else(|| Accounts::new(order.len()));
        for middle in order.mirrors_of(&ids[mirrors]) {
            own.find_at(middle, &mut input, order, higher).ok_or_else(Error::malformed_frame)?;
        }
        accounts.lock().push(own);
        Ok(())
    })?;
    Ok(cost)
}

/// Sends the `credits` of this member's mirrors to their vertices, and adds those that arrive to the `counts`.
fn pay_out(
    mesh: &Mesh,
    plan: &Plan,
    order: &Order,
    credits: &[u64],
    counts: &mut [Vec<TriangleCount>],
) -> Result<Cost> {
    let credited = || credits.iter().enumerate().filter(|&(_, &credit)| credit > 0);
    let mut by_id = Numbering::default();
    by_id.number_mostly_distinct(&Vec::from_iter(credited().map(|(mirror, _)| order.id(mirror))));
    let mut amounts = vec![0; by_id.distinct.len()];
    credited().zip(&by_id.numbers).for_each(|((_, &credit), &place)| amounts[place as usize] = credit);

    let (exchange, partition_of) = (Exchange::on(mesh, plan), |&id: &u64| plan.partitioning.partition_of(id));
    let delivery = exchange.round(|round| {
        let (mut frames, mut amounts, mut batch) =
            (Frames::new(round, mesh.members()), &amounts[..], Vec::new());
        let by_partition = by_id.distinct.chunk_by(|a, b| partition_of(a) == partition_of(b));
        for ids in by_partition.flat_map(|ids| ids.chunks(BATCH_CREDITS)) {
            batch.clear();
            Packed::put_ids(ids, &mut batch);
            Packed::put_ids(amounts.split_off(..ids.len()).expect("each id has one"), &mut batch);
            exchange.send(&mut frames, partition_of(&ids[0]), ids.len(), &batch)?;
        }
        frames.finish().map(|_| StepReport::default())
    })?;
    parallel_map(plan.shards.iter().zip(delivery.batches).zip(counts), |(), ((shard, batches), counts)| {
        batches.for_each(|mut batch| {
            let mut take =
                || Some((shard.find_all(Packed::take(&mut batch)?.iter())?, Packed::take(&mut batch)?));
            let (vertices, amounts) = take().ok_or_else(Error::malformed_frame)?;
            for (vertex, amount) in vertices.into_iter().zip(amounts.iter()) {
                counts[vertex as usize].credit += amount;
            }
            Ok(())
        })
    })?;
    Ok(delivery.cost)
}
