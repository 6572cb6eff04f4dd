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

/// Lists share a page until it has this much, since a page costs as much to keep as a thousand ids do to number.
const LEAST_PAGE_BYTES: usize = 8 << 10;

/// What becomes of a tape's mirrors.
#[derive(Clone, Copy, PartialEq)]
pub enum Mirroring {
    /// Their lists only name vertices, and no tape is written.
    None,
    ForThisAttempt,
    /// A later attempt may [keep](crate::KeptPlan) the plan. The member keeps the lists that it has sent, at a byte or two for each mirror.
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

/// Returns about as much as a list of these ascending `ids` takes while it is written, so that its frame need not grow.
fn list_bytes(ids: &[u64]) -> usize {
    let gap = (ids[ids.len() - 1] - ids[0]) / ids.len() as u64;
    48 + ids.len() * (3 + gap.max(1).ilog2() as usize) / 8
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
        let (mut input, turn) = (&frame[..], turn_of(mesh.routes(), rank, mesh.rank()));
        while !input.is_empty() {
            let (first, mut lists) = (input, Vec::new());
            while !input.is_empty() && first.len() - input.len() < LEAST_PAGE_BYTES {
                let list = frames::take_mirror_list(&mut input).ok_or_else(Error::malformed_frame)?;
                lists.push((first.len() - input.len() - list.ids.len(), list));
            }
            let page = pager.keep(PageKind::Temporary, first[..first.len() - input.len()].to_vec())?;
            for (start, CodedList { partition, tape, named, len, .. }) in lists {
                let owner = *placement.owners.get(partition.index()).ok_or_else(Error::malformed_frame)?;
                if owner == mesh.rank() {
                    arrivals.lock().entry(partition).and_modify(|count| *count += u64::from(named));
                } else if mesh.routes().relay(rank, owner) != mesh.rank() {
                    return Err(Error::malformed_frame());
                }
                let (from, ids) = (Origin { rank, tape }, (page.clone(), start));
                received.lock().entry((owner, partition)).or_default().push_part(from, turn, len, ids);
            }
        }
        Ok(())
    };
    let (round, sent_lists) = (mesh.round(&receive), Mutex::new(SentLists::default()));
    send_more(&round)?;
    let announce = |send_maps: &[SendMap], ids: &[u64]| {
        let mut sent = Vec::new();
        for (relay, send_maps) in by_relay(send_maps) {
            let mut frame =
                Vec::with_capacity(send_maps.iter().map(|it| list_bytes(&ids[it.mirrors.clone()])).sum());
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
