//! Confined recovery (Malewicz et al., 2010; Shen et al., 2014): only the partitions that were lost are computed again.
//!
//! A member that outlives an attempt keeps each partition's values as its last computed superstep left them, and its
//! log (`log.rs`). It keeps no inbox. The next attempt starts from the store's checkpoint like any other, and runs the
//! same supersteps, with three differences:
//! - A partition that has already computed the superstep takes what it sent from its log.
//! - Messages go only to the partitions that have yet to compute the next superstep.
//! - If a member has passed the barrier before, all take the aggregate that it saw then.
//!
//! Each partition has its own position, so it does not matter where in a superstep a member was stopped, and a
//! replay that is interrupted is continued like any other run. A rollback is the case in which nothing is kept.
//!
//! The program must be deterministic, since survivors have read what the lost partitions sent the first time. The
//! barrier counts messages as always, which catches a replay that sends more or fewer, but not one that sends others.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use lockstep_graph::Partition;
use lockstep_net::Mesh;
use lockstep_program::Program;
use lockstep_protocol::PartitionId;

use super::log::Track;
use super::state::State;
use super::{Strict, saved};
use crate::{Result, Snapshot, parallel_map, snapshot};

/// No checkpoint can be taken during a replay, so a job whose losses come faster than its replays end would never advance.
/// After this many replays in a row were interrupted, all partitions roll back instead.
const MOST_UNFINISHED_REPLAYS: u32 = 2;

/// The tally's header at the start of each superstep that has been reached since the checkpoint.
pub(super) type Headers = BTreeMap<u64, Vec<u8>>;

/// What a member carries from a computation into the next attempt's.
pub struct Survivor {
    values: Snapshot,
    /// A partition that has been dropped and built again may have other vertices, so its track is not used.
    tracks: BTreeMap<PartitionId, (Weak<Partition>, Track)>,
    headers: Headers,
    unfinished_replays: u32,
}

impl<P: Program> Strict<P> {
    pub(super) fn take_survivor(&mut self) -> Option<Survivor> {
        self.writer.as_ref()?;
        self.states.iter_mut().for_each(|state| state.inbox.mail.clear());
        let put = |shard: usize, out: &mut Vec<u8>| saved::put_state(&self.states[shard], out);
        let values = snapshot::take(Vec::new(), &self.plan, put).ok()?;
        let tracks = self.plan.shards.iter().zip(self.tracks.drain(..));
        let tracks = tracks.map(|(shard, track)| (shard.id, (Arc::downgrade(&shard.partition), track)));
        let (headers, unfinished_replays) = (std::mem::take(&mut self.headers), self.unfinished_replays);
        Some(Survivor { values, tracks: tracks.collect(), headers, unfinished_replays })
    }

    /// All shards stand at the start of superstep `first`. Returns how many of the job's partitions stay there.
    pub(super) fn take_up(
        &mut self,
        mesh: &Mesh,
        first: u64,
        survivor: &mut Option<Survivor>,
    ) -> Result<usize> {
        let (mut ahead, mut headers) = (BTreeMap::new(), Headers::new());
        if let Some(survivor) = survivor {
            for shard in &self.plan.shards {
                if let Some((partition, track)) = survivor.tracks.get(&shard.id)
                    && partition.as_ptr() == Arc::as_ptr(&shard.partition)
                    && track.reaches_back_to(first)
                {
                    ahead.insert(shard.id, track.next);
                }
            }
            if !ahead.is_empty() {
                headers = survivor.headers.clone().split_off(&(first + 1));
            }
        }
        let unfinished = survivor.as_ref().map_or(0, |survivor| survivor.unfinished_replays);
        let (mut ahead, mut headers, unfinished) =
            mesh.all_reduce((ahead, headers, unfinished), |mut a, mut b| {
                a.0.append(&mut b.0);
                (a.0, std::cmp::max_by_key(a.1, b.1, Headers::len), a.2.max(b.2))
            })?;
        if unfinished >= MOST_UNFINISHED_REPLAYS {
            (ahead, headers) = Default::default();
        }
        self.unfinished_replays = if headers.is_empty() { 0 } else { unfinished + 1 };

        self.tracks.iter_mut().for_each(|track| track.next = first);
        if let Some(Survivor { values, mut tracks, .. }) = survivor.take() {
            let shards = self.plan.shards.iter().zip(&mut self.states).zip(&mut self.tracks);
            let kept = shards.filter(|((shard, _), _)| ahead.contains_key(&shard.id));
            let kept = Vec::from_iter(kept.map(|((shard, state), track)| {
                *track = Track { taken_in: 0, ..tracks.remove(&shard.id).expect("it was offered").1 };
                (shard, state)
            }));
            parallel_map(kept, |(), (shard, state)| {
                *state = State::new(shard, true);
                let restore = |input: &[u8]| saved::restore_vertices(input, shard, state);
                snapshot::read_shard(&|id, take| values.read(id, take), shard, restore, |_| Ok(None))
            })?;
        }
        self.headers = headers;
        let behind = self.plan.owners.len() - ahead.len();
        self.ahead = ahead;
        Ok(behind)
    }
}
