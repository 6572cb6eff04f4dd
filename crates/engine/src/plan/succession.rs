//! Which members of an attempt keep the plans of an earlier one, and which runs of mirrors stay.
//!
//! Invariant: all of this follows from the two attempts' routes, the owners, and one offer from each member. So both ends of a run
//! judge it alike, without a word about it. A member that keeps no plan lacks the earlier routes, but none of its runs stays.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lockstep_net::{Mesh, Routes};
use lockstep_protocol::{Attempt, CoordinatorId, PartitionId, Rank};
use serde::{Deserialize, Serialize};

use super::census::{BuiltEdges, Census, Holdings};
use super::home::Lineage;
use super::outline::relay_between;
use crate::dense::receive_map::Origin;
use crate::frames::Tape;
use crate::{Error, PagedPartition, Result};

/// Guests are planned anew in each attempt, so keeping the rest gains little once they are over one part in this many.
const MOST_GUESTS_SHARE: usize = 4;
/// Without relays, an adopter sends two values to each vertex that both of its tapes reach. At an eighth of a web graph that adds 8% to
/// the bytes between machines, and at a quarter 20%, which soon costs more than a fresh plan.
const MOST_DIRECT_GUESTS_SHARE: usize = 7;
/// Whatever is left of a job, relays combine the guests once those are over one part in the first of these, and never below the second.
const UNCOMBINED_SHARES: [u64; 2] = [16, 64];

/// Returns `n` such that relays had better pass the guests' batches on unread while guests are up to one part in `n`. That adds about
/// twice their share to the bytes of each superstep, whereas combining them costs the plan about as much as one superstep.
/// `journal/guests.md` has the measurements.
pub(super) fn uncombined_share(supersteps_left: Option<u64>) -> usize {
    let [least, most] = UNCOMBINED_SHARES;
    supersteps_left.map_or(most, |left| left.saturating_mul(2).clamp(least, most)) as usize
}

/// What a member says of its kept plan.
#[derive(Serialize, Deserialize)]
pub(super) struct Offer {
    /// These are its ranks in that plan's attempt, and in this one.
    pub ranks: [Rank; 2],
    /// These are the member's partitions that are not on its home tape.
    pub guests: Vec<PartitionId>,
    /// Whether the tape has partitions that the member no longer has.
    pub sheds: bool,
}

/// What all plans of one attempt say alike, and a member that has none needs to know.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Heritage {
    pub census: Census,
    /// This is there if the plans have set sinks apart.
    pub any_sink: Option<u64>,
}

/// What some members tell all others.
#[derive(Serialize, Deserialize)]
struct Note {
    by_attempt: BTreeMap<(Attempt, CoordinatorId), (Heritage, Vec<Offer>)>,
    holdings: Holdings,
    uncombined_share: usize,
}

impl Note {
    fn merge(mut self, other: Note) -> Note {
        for (attempt, (heritage, offers)) in other.by_attempt {
            self.by_attempt.entry(attempt).or_insert((heritage, Vec::new())).1.extend(offers);
        }
        Note {
            holdings: self.holdings.merge(other.holdings),
            uncombined_share: self.uncombined_share.max(other.uncombined_share),
            ..self
        }
    }
}

/// What a member has of the graph in this attempt.
#[derive(Clone, Copy)]
pub struct OwnGraph<'a> {
    /// This is the digest of the input from which it was built.
    pub input_digest: u64,
    /// These ascend.
    pub partitions: &'a [(PartitionId, Arc<PagedPartition>)],
}

/// How the members of this attempt follow on from those of their kept plans.
pub struct Succession {
    pub(super) routes: Routes,
    pub(super) owners: Vec<Rank>,
    pub(super) heritage: Heritage,
    pub(super) built_edges: BuiltEdges,
    pub(super) combines_guests: bool,
    /// Whether a relay buffer or a run that stays may lose mirrors, and whether it may gain any.
    pub(super) narrows: bool,
    pub(super) widens: bool,
    /// This is there if this member keeps its plan.
    old_routes: Option<Routes>,
    /// This is by new rank, and has none for a member that keeps no plan.
    old_ranks: Vec<Option<Rank>>,
    new_ranks: BTreeMap<Rank, Rank>,
    /// By partition, whether it stays on its owner's home tape.
    stays: Vec<bool>,
    guests: usize,
}

impl Succession {
    /// The plans of the attempt that most members have are kept. This fails unless all members have parts of the same graph.
    /// Relays combine the guests' mirrors if guests are over one part in any member's `uncombined_share` of the partitions.
    pub(super) fn gather(
        mesh: &Mesh,
        kept: Option<(&Lineage, Heritage, Offer)>,
        OwnGraph { input_digest, partitions }: OwnGraph,
        owners: &[Rank],
        uncombined_share: usize,
    ) -> Result<Option<Succession>> {
        let lineage = kept.as_ref().map(|&(lineage, ..)| lineage);
        let own = Note {
            by_attempt: kept
                .map(|(it, heritage, offer)| (it.attempt, (heritage, vec![offer])))
                .into_iter()
                .collect(),
            holdings: Holdings::of(input_digest, partitions.iter().map(|(_, it)| &**it)),
            uncombined_share,
        };
        let all = mesh.all_reduce(own, Note::merge)?;
        let built_edges = all.holdings.check()?;
        let most = all.by_attempt.into_iter().max_by_key(|(_, (_, offers))| offers.len());
        let Some((attempt, (heritage, offers))) = most else { return Ok(None) };
        let (routes, old) = (mesh.routes(), lineage.filter(|it| it.attempt == attempt));

        let mut old_ranks = vec![None; routes.members()];
        for &Offer { ranks: [old, new], .. } in &offers {
            *old_ranks.get_mut(new.index()).ok_or_else(Error::malformed_frame)? = Some(old);
        }
        let guests = BTreeSet::from_iter(offers.iter().flat_map(|offer| &offer.guests));
        let stays = |(id, owner): (u32, &Rank)| {
            old_ranks[owner.index()].is_some() && !guests.contains(&PartitionId(id))
        };
        let combines_guests = guests.len().saturating_mul(all.uncombined_share) > owners.len();
        let with_same_rows = old.filter(|old| has_same_rows(&old.routes, routes, &old_ranks));
        Ok(Some(Succession {
            routes: routes.clone(),
            owners: owners.to_vec(),
            heritage,
            built_edges,
            combines_guests,
            narrows: with_same_rows.is_none_or(|old| old.combines_guests) || offers.iter().any(|it| it.sheds),
            widens: with_same_rows.is_none() || combines_guests,
            old_routes: old.map(|old| old.routes.clone()),
            new_ranks: offers.iter().map(|&Offer { ranks: [old, new], .. }| (old, new)).collect(),
            stays: (0..).zip(owners).map(stays).collect(),
            guests: guests.len(),
            old_ranks,
        }))
    }

    /// Whether keeping the plans gains more than the guests will cost the supersteps.
    pub(super) fn pays(&self) -> bool {
        let has_relays = (2..self.routes.members()).contains(&self.routes.rows());
        let share = if has_relays || self.routes.is_one_machine() {
            MOST_GUESTS_SHARE
        } else {
            MOST_DIRECT_GUESTS_SHARE
        };
        self.guests * share <= self.owners.len()
    }

    /// Returns how many of the graph's partitions are guests.
    pub fn guests(&self) -> usize {
        self.guests
    }

    /// Returns how many members keep no plan, and so write a new home tape.
    pub fn newcomers(&self) -> usize {
        self.old_ranks.len() - self.new_ranks.len()
    }

    pub(super) fn keeps_own_plan(&self) -> bool {
        self.old_routes.is_some()
    }

    /// Whether the `partition` stays on its owner's home tape, and so keeps its shard.
    pub(super) fn stays(&self, partition: PartitionId) -> bool {
        self.stays[partition.index()]
    }

    /// Returns the member that now folds the mirrors which the home tape of a `sender` has in a `partition`.
    pub(super) fn relay_of(&self, sender: Rank, partition: PartitionId) -> Rank {
        relay_between(&self.routes, sender, self.owners[partition.index()])
    }

    /// Whether those mirrors reach the partition as they did before, so that the relay and the owner keep what they have for them.
    /// If the sender is their relay, this also says whether its relay buffer stays.
    pub(super) fn keeps_run(&self, sender: Rank, partition: PartitionId) -> bool {
        let (owner, relay) = (self.owners[partition.index()], self.relay_of(sender, partition));
        match (&self.old_routes, [sender, owner, relay].map(|rank| self.old_ranks[rank.index()])) {
            (Some(routes), [Some(sender), Some(owner), Some(relay)]) => {
                self.stays(partition) && relay_between(routes, sender, owner) == relay
            }
            _ => false,
        }
    }

    /// Returns the new rank of the sender of a run that this member received `from` an origin of the earlier attempt, if the run stays.
    pub(super) fn sender_of(&self, from: Origin, partition: PartitionId) -> Option<Rank> {
        let rank = *self.new_ranks.get(&from.rank).filter(|_| from.tape == Tape::Home)?;
        self.keeps_run(rank, partition).then_some(rank)
    }
}

/// Whether all members keep their plans, and each row has just the members of an `old` one.
fn has_same_rows(old: &Routes, new: &Routes, old_ranks: &[Option<Rank>]) -> bool {
    (0..new.rows()).all(|row| {
        let mut old_rows = new.row(row).map(|member| Some(old.row_of(old_ranks[member.index()]?)));
        let (length, first) = (old_rows.len(), old_rows.next().flatten());
        first.is_some_and(|first| old.row(first).len() == length) && old_rows.all(|old_row| old_row == first)
    })
}
