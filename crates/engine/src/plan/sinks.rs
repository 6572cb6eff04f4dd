//! Moves the rows and mirrors that lead to *sinks*, the vertices without out-edges, to a [`Lane`] of their own. Supersteps
//! can then [skip that lane](crate::strict).
//!
//! Only a vertex's owner knows whether it is a sink. So this refines a finished plan: owners send a bit for each mirror to
//! the relays, and relays to their rows. Both ends of a run of mirrors divide it by the same bits, and keep the order
//! within each lane. Every row is in exactly one lane, so the tape does not grow.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_graph::BLOCK_SENDERS;
use lockstep_net::Mesh;
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::shard::SinkDegrees;
use crate::dense::lane::{Masks, mask_from};
use crate::dense::receive_map::RunMasks;
use crate::dense::stripe::Tile;
use crate::{Error, PageBuffer, PageKind, Pager, ReadAhead, Result, Shard, bits, frames, parallel_map};

/// Dividing a plan takes about as long as two dense supersteps. It is done if it saves the work of this many.
const LEAST_SAVED_SUPERSTEPS: f64 = 3.0;
/// The last supersteps follow the edges to sinks too.
const UNLUMPED_SUPERSTEPS: u64 = 2;

/// For the runs of mirrors in one partition, this has a bit for each that leads to a sink.
type Replies = (PartitionId, RunMasks);

/// What a member has found out about the sinks of its shards. Each list has an item for each shard.
#[derive(Default)]
pub(super) struct Found {
    pub sinks: Vec<Vec<u64>>,
    pub firsts: Vec<Option<u64>>,
    to_senders: Vec<Replies>,
}

/// What some members would gain by a lane for sinks.
#[derive(Serialize, Deserialize)]
pub(super) struct Prospect {
    sink_mirrors: u64,
    mirrors: u64,
    /// So many supersteps would skip the lane.
    skipped: u64,
    first_sink: Option<u64>,
}

impl Prospect {
    /// Whether any graph could repay the division in a job that lumps its sinks for so many `supersteps`.
    pub fn may_pay(supersteps: u64) -> bool {
        supersteps.saturating_sub(UNLUMPED_SUPERSTEPS) as f64 > LEAST_SAVED_SUPERSTEPS
    }

    pub fn merge(self, other: Prospect) -> Prospect {
        Prospect {
            sink_mirrors: self.sink_mirrors + other.sink_mirrors,
            mirrors: self.mirrors + other.mirrors,
            skipped: self.skipped.min(other.skipped),
            first_sink: self.first_sink.into_iter().chain(other.first_sink).min(),
        }
    }

    pub fn first_sink_if_it_pays(&self) -> Option<u64> {
        let saved_mirrors = self.sink_mirrors as f64 * self.skipped as f64;
        self.first_sink.filter(|_| saved_mirrors > LEAST_SAVED_SUPERSTEPS * self.mirrors as f64)
    }
}

impl Found {
    pub fn among(shards: &[Shard]) -> Result<Found> {
        let found = parallel_map(shards, |buffer, shard| {
            let send_indices = shard.read_send_indices(buffer)?;
            let vertices = mask_from(&Vec::from_iter(send_indices.iter().map(|it| it.degree == 0)));
            Ok(((shard.id, shard.receive_maps.masks(&vertices)?), vertices))
        })?;
        let (to_senders, sinks): (Vec<Replies>, Vec<Vec<u64>>) = found.into_iter().unzip();
        let first_of =
            |(shard, sinks): (&Shard, &Vec<u64>)| Some(shard.ids.get(bits::members(sinks).next()?));
        let firsts = Vec::from_iter(shards.iter().zip(&sinks).map(first_of));
        Ok(Found { sinks, firsts, to_senders })
    }

    pub fn prospect(&self, shards: &[Shard], supersteps: u64) -> Prospect {
        let runs = shards.iter().flat_map(|shard| shard.receive_maps.mirrors());
        Prospect {
            sink_mirrors: self
                .to_senders
                .iter()
                .flat_map(|it| &it.1)
                .map(|(_, mask)| bits::count(mask))
                .sum(),
            mirrors: runs.map(|(_, mirrors)| mirrors as u64).sum(),
            skipped: supersteps.saturating_sub(UNLUMPED_SUPERSTEPS),
            first_sink: self.firsts.iter().flatten().copied().min(),
        }
    }

    /// Tells the senders which of their mirrors lead to sinks, in a round that also merges all members' notes. The replies take a bit
    /// for each mirror, so they are sent before it is known whether they will be used.
    pub fn reply<T: Serialize + DeserializeOwned>(
        &mut self,
        mesh: &Mesh,
        note: T,
        merge: impl Fn(T, T) -> T,
    ) -> Result<(Masks, T)> {
        exchange(mesh, std::mem::take(&mut self.to_senders), note, merge)
    }
}

/// Runs one round, and returns the replies that this member has received, and all members' notes merged.
pub(super) fn exchange<T: Serialize + DeserializeOwned>(
    mesh: &Mesh,
    replies: Vec<Replies>,
    note: T,
    merge: impl Fn(T, T) -> T,
) -> Result<(Masks, T)> {
    let (masks, mut by_member) = (Mutex::new(BTreeMap::new()), BTreeMap::<Rank, Vec<u8>>::new());
    for (partition, masks) in replies {
        for (to, mask) in masks {
            frames::put_sink_mask(by_member.entry(to.rank).or_default(), (partition, to.tape), &mask);
        }
    }
    let receive = |_, _, frame: Vec<u8>| {
        let mut input = &frame[..];
        while !input.is_empty() {
            masks.lock().extend([frames::take_sink_mask(&mut input).ok_or_else(Error::malformed_frame)?]);
        }
        Result::<()>::Ok(())
    };
    let round = mesh.round(&receive);
    by_member.into_iter().try_for_each(|(to, frame)| round.send(to, 0, frame))?;
    let merged = |notes: Vec<T>| notes.into_iter().reduce(&merge).expect("this member's is among them");
    let (second_hop, row) = round.turn(note)?;
    let all = merged(second_hop.finish(merged(row))?.0);
    Ok((masks.into_inner(), all))
}

impl SinkDegrees {
    /// The `tiles` have all of the shard's edges to sinks.
    pub(super) fn count(shard: &Shard, tiles: &[&Tile], pager: &Arc<Pager>) -> Result<SinkDegrees> {
        let (mut degrees, mut buffer, mut sum) =
            (vec![0u32; shard.partition.sender_count], PageBuffer::default(), 0);
        let ahead = ReadAhead::new(tiles.iter().map(|tile| tile.edges.page()));
        for tile in tiles {
            let (degrees, senders) = (
                &mut degrees[tile.block as usize * BLOCK_SENDERS..],
                tile.read(&ahead, &mut buffer)?.senders(),
            );
            senders.iter().for_each(|&sender| degrees[usize::from(sender)] += 1);
            sum += senders.len() as u64;
        }
        let small = Vec::from_iter(degrees.iter().map(|&degree| u8::try_from(degree).unwrap_or(0)));
        let large = (0..).zip(degrees).filter(|&(_, degree)| degree > u8::MAX.into()).collect();
        Ok(SinkDegrees { small: pager.keep(PageKind::Vertices, small)?, large, sum })
    }
}
