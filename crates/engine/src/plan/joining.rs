//! Joins the runs that stay from a kept plan with those that are new, at relays and at owners.
//!
//! A run that stays may *narrow*, because its sender has shed partitions or its relay has lost a sender. The sender then tells the receiver
//! the numbers of the mirrors that are gone. A relay buffer that stays *widens* if the relay has made a new one for the same
//! partition. The owner knows the vertices of both runs, so it merges them, and tells the relay where the new mirrors lie in the result.
//! No id of a run that stays is thus sent or looked at, and a relay need not remember any.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lockstep_graph::Ascending;
use lockstep_net::Mesh;
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use super::shard::Sinks;
use crate::dense::receive_map::{Origin, ReceiveMaps, seek, turn_of};
use crate::dense::relay::{RelayBuffer, RelayBuffers};
use crate::frames::{self, Lane};
use crate::{Error, Pager, Plan, Result, Shard, Succession, parallel_map};

/// A member knows one lane of a run by the member at its other end, and by its partition.
type RunKey = (Rank, PartitionId, Lane);

/// For some runs, this has the numbers that say how each changes.
pub(super) type Edits = BTreeMap<RunKey, Ascending>;

/// Each of these has its origin, and the place of each of its mirrors.
type Runs = Vec<(Origin, Vec<u32>)>;

/// What led to a shard in the kept plan.
pub(super) struct OldRuns {
    pub receive_maps: ReceiveMaps,
    pub reached: Vec<u64>,
    pub sinks: Option<Sinks>,
}

/// What stays of a kept plan's runs.
pub(super) struct Staying {
    /// There is one for each shard that stays, in their order.
    pub at_shards: Vec<OldRuns>,
    /// These have their new keys already.
    pub relay_buffers: Vec<RelayBuffer>,
    /// These are the mirrors that the home tape has lost.
    pub narrowed: Edits,
}

struct Joining<'a> {
    succession: &'a Succession,
    own: Rank,
    pager: &'a Arc<Pager>,
    /// These are the mirrors that runs which lead here have lost.
    narrowed: Mutex<Edits>,
}

impl Staying {
    /// So far the `plan` has only the new runs. All members call this together.
    pub fn join(self, plan: &mut Plan, mesh: &Mesh, succession: &Succession) -> Result<()> {
        let Staying { at_shards, relay_buffers, narrowed } = self;
        let joining =
            Joining { succession, own: mesh.rank(), pager: &plan.pager, narrowed: Mutex::default() };
        let mut unreached = Edits::new();
        if succession.narrows {
            let receive = |from, _, frame: Vec<u8>| take_edits(from, &frame, &joining.narrowed);
            let round = mesh.round(&receive);
            send_edits(&narrowed, |to, frame| round.send(to, 0, frame))?;
            let (second_hop, _) = round.turn(())?;
            unreached
                .extend(parallel_map(&relay_buffers, |(), it| joining.unreached(it))?.into_iter().flatten());
            send_edits(&unreached, |to, frame| second_hop.send(to, 0, frame))?;
            second_hop.finish(())?;
        }

        let shards = plan.shards.iter_mut().filter(|shard| succession.stays(shard.id));
        let merges = parallel_map(shards.zip(at_shards), |(), (shard, old)| joining.at_shard(shard, old))?;
        let merged = Mutex::new(Edits::new());
        if succession.widens {
            let receive = |from, _, frame: Vec<u8>| take_edits(from, &frame, &merged);
            let round = mesh.round(&receive);
            send_edits(&merges.into_iter().flatten().collect(), |to, frame| round.send(to, 0, frame))?;
            round.finish()?;
        }

        let (merged, new) = (merged.into_inner(), std::mem::take(&mut plan.relay_buffers));
        let mut new = BTreeMap::from_iter(new.into_iter().map(|it| (run_of(&it), it)));
        let pairs = Vec::from_iter(relay_buffers.into_iter().map(|old| (new.remove(&run_of(&old)), old)));
        let joined = parallel_map(pairs, |(), (new, old)| {
            let run = run_of(&old);
            joining.at_relay(old, unreached.get(&run), new, merged.get(&run))
        })?;
        plan.relay_buffers = RelayBuffers::from_iter(joined.into_iter().flatten().chain(new.into_values()));
        Ok(())
    }
}

impl Joining<'_> {
    /// Returns what stays of the runs that the `old` receive maps have in one lane of a partition.
    fn staying_runs(&self, old: &ReceiveMaps, partition: PartitionId, lane: Lane) -> Result<Runs> {
        let mut runs = Runs::new();
        old.visit(|from, places| {
            runs.extend(self.succession.sender_of(from, partition).map(|rank| (rank.into(), places.to_vec())))
        })?;
        for (from, places) in &mut runs {
            let dropped = self.narrowed.lock().get(&(from.rank, partition, lane)).map(decode);
            dropped.map_or(Ok(()), |dropped| remove(places, &dropped))?;
        }
        runs.retain(|(_, places)| !places.is_empty());
        Ok(runs)
    }

    /// Whether a relay buffer still has all the mirrors of all its senders.
    fn is_whole(&self, old: &RelayBuffer) -> bool {
        old.receive_maps.origins().all(|from| {
            let sender = self.succession.sender_of(from, old.key.1);
            sender.is_some_and(|sender| !self.narrowed.lock().contains_key(&(sender, old.key.1, old.lane)))
        })
    }

    /// Returns the mirrors of a relay buffer that no sender has any longer, if there are any.
    fn unreached(&self, old: &RelayBuffer) -> Result<Option<(RunKey, Ascending)>> {
        if self.is_whole(old) {
            return Ok(None);
        }
        let mut mirrors = Vec::from_iter(0..old.mirrors as u32);
        for (_, places) in self.staying_runs(&old.receive_maps, old.key.1, old.lane)? {
            places.into_iter().for_each(|place| mirrors[place as usize] = GONE);
        }
        sweep(&mut mirrors);
        let mirrors = Vec::from_iter(mirrors.into_iter().map(u64::from));
        Ok((!mirrors.is_empty()).then(|| (run_of(old), Ascending::new(&mirrors))))
    }

    /// Gives the `old` runs that stay back to the `shard`, and returns the merges. With its new runs they reach the same vertices as
    /// before, since the graph has the same edges. Only the groups in which a run changes are written again.
    fn at_shard(&self, shard: &mut Shard, old: OldRuns) -> Result<Edits> {
        let (id, mut merges) = (shard.id, Edits::new());
        let mut join = |new: &ReceiveMaps, mut old: ReceiveMaps, lane| {
            let (with_new_runs, sender_of) =
                (BTreeSet::from_iter(new.origins()), |from| self.succession.sender_of(from, id));
            let changing = old.take_groups_of(|from| {
                sender_of(from).is_none_or(|sender| {
                    with_new_runs.contains(&sender.into())
                        || self.narrowed.lock().contains_key(&(sender, id, lane))
                })
            });
            old.rename(|from| sender_of(from).expect("its group does not change"));
            let mut runs = BTreeMap::from_iter(self.staying_runs(&changing, id, lane)?);
            new.visit(|from, places| {
                let run = runs.entry(from).or_default();
                if run.is_empty() {
                    return run.extend(places);
                }
                merges.insert((from.rank, id, lane), Ascending::new(&merge(run, places)));
            })?;
            Ok::<_, Error>(self.receive_maps(runs.into_iter().collect(), lane)?.followed_by(old))
        };
        shard.receive_maps = join(&shard.receive_maps, old.receive_maps, Lane::Main)?;
        shard.reached = old.reached;
        if let Some((new, old)) = shard.sinks.take().zip(old.sinks) {
            shard.sinks =
                Some(Sinks { receive_maps: join(&new.receive_maps, old.receive_maps, Lane::Sinks)?, ..old });
        }
        Ok(merges)
    }

    /// Returns the `old` relay buffer without its `unreached` mirrors, and with those of the `new` one where the owner has `merged` them.
    fn at_relay(
        &self,
        mut old: RelayBuffer,
        unreached: Option<&Ascending>,
        new: Option<RelayBuffer>,
        merged: Option<&Ascending>,
    ) -> Result<Option<RelayBuffer>> {
        let (key, lane) = (old.key, old.lane);
        if new.is_none() && self.is_whole(&old) {
            old.receive_maps
                .rename(|from| self.succession.sender_of(from, key.1).expect("the buffer is whole"));
            return Ok(Some(old));
        }
        let mut staying = Vec::from_iter(0..old.mirrors as u32);
        remove(&mut staying, &unreached.map(decode).unwrap_or_default())?;
        if staying.is_empty() {
            return Ok(new);
        }
        let merged = merged.map(decode).unwrap_or_default();
        let added = Vec::from_iter(merged.iter().filter(|&it| it & 1 == 1).map(|it| it >> 1));
        let mirrors = staying.len() + added.len();
        let (mut others, mut new_numbers) = (Vec::from_iter(0..mirrors as u32), vec![0; old.mirrors]);
        remove(&mut others, &added)?;
        let is_sound = merged.len() == new.as_ref().map_or(0, |new| new.mirrors)
            && merged.is_sorted_by(|a, b| a >> 1 < b >> 1)
            && merged.last().is_none_or(|last| last >> 1 < mirrors as u64);
        if !is_sound {
            return Err(Error::malformed_frame());
        }
        staying.into_iter().zip(others).for_each(|(old, number)| new_numbers[old as usize] = number);

        let mut runs = self.staying_runs(&old.receive_maps, key.1, lane)?;
        runs.iter_mut()
            .flat_map(|(_, places)| places)
            .for_each(|place| *place = new_numbers[*place as usize]);
        if let Some(new) = new {
            let renumber = |&place: &u32| (merged[place as usize] >> 1) as u32;
            new.receive_maps
                .visit(|from, places| runs.push((from, places.iter().map(renumber).collect())))?;
        }
        Ok(Some(RelayBuffer::new(key, lane, self.receive_maps(runs, lane)?, mirrors)))
    }

    fn receive_maps(&self, mut runs: Runs, lane: Lane) -> Result<ReceiveMaps> {
        runs.sort_by_key(|&(from, _)| (turn_of(&self.succession.routes, from.rank, self.own), from));
        let (runs, places): (Vec<_>, Vec<_>) =
            runs.into_iter().map(|(from, places)| ((from, places.len()), places)).unzip();
        ReceiveMaps::of_runs(&runs, &places.concat(), self.pager, lane)
    }
}

fn run_of(relay_buffer: &RelayBuffer) -> RunKey {
    (relay_buffer.key.0, relay_buffer.key.1, relay_buffer.lane)
}

/// Adds the `new` places to those of a `run`. Both ascend. For each new place, this returns twice its index in the result, and
/// one more if the run lacked it.
fn merge(run: &mut Vec<u32>, new: &[u32]) -> Vec<u64> {
    let (old, mut copied) = (std::mem::replace(run, Vec::with_capacity(run.len() + new.len())), 0);
    let (mut merged, mut next) = (Vec::with_capacity(new.len()), 0);
    for &place in new {
        next = seek(&old, next, place);
        let is_added = old.get(next) != Some(&place);
        merged.push(((run.len() + next - copied) as u64) << 1 | u64::from(is_added));
        if is_added {
            run.extend(&old[std::mem::replace(&mut copied, next)..next]);
            run.push(place);
        }
    }
    run.extend(&old[copied..]);
    merged
}

/// No mirror and no place has this number.
const GONE: u32 = u32::MAX;

/// Removes the `items` that have these `indices`, which a peer may have sent.
fn remove(items: &mut Vec<u32>, indices: &[u64]) -> Result<()> {
    for &index in indices {
        *items.get_mut(index as usize).ok_or_else(Error::malformed_frame)? = GONE;
    }
    sweep(items);
    Ok(())
}

/// Removes the items that are [`GONE`]. They have no pattern, so this does not branch on them.
fn sweep(items: &mut Vec<u32>) {
    let mut count = 0;
    for nth in 0..items.len() {
        items[count] = items[nth];
        count += usize::from(items[nth] != GONE);
    }
    items.truncate(count);
}

fn decode(coded: &Ascending) -> Vec<u64> {
    let mut numbers = Vec::new();
    coded.append_to(&mut numbers);
    numbers
}

fn send_edits(edits: &Edits, send: impl Fn(Rank, Vec<u8>) -> Result<()>) -> Result<()> {
    let mut frames = BTreeMap::<Rank, Vec<u8>>::new();
    for (&(to, partition, lane), numbers) in edits {
        frames::put_edit(frames.entry(to).or_default(), (partition, lane), numbers);
    }
    frames.into_iter().try_for_each(|(to, frame)| send(to, frame))
}

fn take_edits(from: Rank, mut frame: &[u8], edits: &Mutex<Edits>) -> Result<()> {
    while !frame.is_empty() {
        let ((partition, lane), numbers) =
            frames::take_edit(&mut frame).ok_or_else(Error::malformed_frame)?;
        edits.lock().insert((from, partition, lane), numbers);
    }
    Ok(())
}
