//! The round in which members write a tape, and tell the relays and the owners what its mirrors stand for.

use std::collections::BTreeMap;

use lockstep_net::Round;
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use super::outline::Placement;
use super::room::{PlanRoom, SMALL_WAVE_ROWS, WAVE_ROWS_A_SENDER};
use super::sent_lists::SentLists;
use super::threads::threads_for;
use super::tiling::Tiling;
use crate::dense::receive_map::{MirrorLists, Origin, turn_of};
use crate::dense::relay::{Key, RelayBuffers};
use crate::dense::stripe::{SendMap, by_relay};
use crate::dense::wave::Wave;
use crate::frames::{self, CodedList};
use crate::{Error, PageKind, Result};

/// What becomes of a tape's mirrors.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mirroring {
    /// Their lists only name vertices, and no tape is written.
    None,
    ForThisAttempt,
    /// The member also keeps the lists that it has sent.
    Lasting,
}

pub(super) struct Mirrors {
    pub waves: Vec<Wave>,
    pub relay_buffers: RelayBuffers,
    /// The ids that other members' mirrors in this member's partitions stand for.
    pub lists: BTreeMap<PartitionId, MirrorLists>,
    /// For each of the tape's own partitions, this says how many mirrors those lists stand for, before any relay has merged them.
    pub arrivals: BTreeMap<PartitionId, u64>,
    pub sent_lists: SentLists,
}

/// Gives mirrors to the rows that the `placement` wants, and tells their owners. `send_more` may send the lists of another tape.
pub(super) fn exchange_mirrors(
    placement: &Placement,
    mirroring: Mirroring,
    room: &PlanRoom,
    send_more: &dyn Fn(&Round<Error>) -> Result<()>,
) -> Result<Mirrors> {
    let (mesh, PlanRoom { pager, working_bytes, wave_rows }) = (placement.mesh, room.clone());
    let received = Mutex::new(BTreeMap::<Key, MirrorLists>::new());
    let arrivals = Mutex::new(BTreeMap::from_iter(placement.own.iter().map(|&(id, _)| (id, 0))));
    let receive = |rank, _, frame: Vec<u8>| -> Result<()> {
        let mut input = &frame[..];
        while !input.is_empty() {
            let CodedList { partition, tape, named, len, ids, .. } =
                frames::take_mirror_list(&mut input).ok_or_else(Error::malformed_frame)?;
            let owner = *placement.owners.get(partition.index()).ok_or_else(Error::malformed_frame)?;
            if owner == mesh.rank() {
                arrivals.lock().entry(partition).and_modify(|count| *count += u64::from(named));
            } else if mesh.routes().relay(rank, owner) != mesh.rank() {
                return Err(Error::malformed_frame());
            }
            let (ids, turn) =
                (pager.keep(PageKind::Temporary, ids.to_vec())?, turn_of(mesh.routes(), rank, mesh.rank()));
            received.lock().entry((owner, partition)).or_default().push(
                Origin { rank, tape },
                turn,
                len,
                ids,
            );
        }
        Ok(())
    };
    let (round, sent_lists) = (mesh.round(&receive), Mutex::new(SentLists::default()));
    send_more(&round)?;
    let announce = |send_maps: &[SendMap], ids: &[u64]| {
        let mut sent = Vec::new();
        for (relay, send_maps) in by_relay(send_maps) {
            let mut frame = Vec::new();
            for send_map in send_maps {
                let ids = &ids[send_map.mirrors.clone()];
                frames::put_mirror_list(
                    &mut frame,
                    (send_map.partition, send_map.tape),
                    ids.len() as u32,
                    ids,
                );
            }
            if mirroring == Mirroring::Lasting {
                sent.extend(&frame);
            }
            round.send(relay, send_maps.iter().map(|send_map| send_map.mirrors.len() as u64).sum(), frame)?;
        }
        if !sent.is_empty() {
            // No superstep reads them, just as none reads a partition's own pages.
            let page = pager.keep::<u8>(PageKind::Partition, sent)?;
            sent_lists.lock().push(page, send_maps);
        }
        Ok(())
    };
    let senders: u64 = placement.own.iter().map(|(_, partition)| partition.senders()).sum();
    let wave_rows = wave_rows.min(SMALL_WAVE_ROWS.max(senders * WAVE_ROWS_A_SENDER));
    let by_mirror = mirroring != Mirroring::None;
    let waves = Tiling { placement, pager: &pager, working_bytes, by_mirror }.write(wave_rows, &announce)?;

    let (second_hop, _) = round.turn(())?;
    let relayed = BTreeMap::from_iter(received.lock().extract_if(.., |&(owner, _), _| owner != mesh.rank()));
    let threads = threads_for(working_bytes, relayed.values().map(|lists| lists.ids() as u64));
    let relay_buffers = RelayBuffers::agree(mesh.rank(), relayed, &second_hop, threads, &pager)?;
    second_hop.finish(())?;
    Ok(Mirrors {
        waves,
        relay_buffers: if by_mirror { relay_buffers } else { RelayBuffers::default() },
        lists: received.into_inner().into_iter().map(|((_, partition), lists)| (partition, lists)).collect(),
        arrivals: arrivals.into_inner(),
        sent_lists: sent_lists.into_inner(),
    })
}
