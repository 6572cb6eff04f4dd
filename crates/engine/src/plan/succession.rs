//! Whether the members of an attempt keep the plans of an earlier one, and which runs of mirrors stay as they are.
//!
//! Invariant: all of this follows from the two attempts' routes and owners, which all members know alike. So both ends of a run
//! judge it alike, without a word about it.

use lockstep_net::{Mesh, Routes};
use lockstep_protocol::{PartitionId, Rank};

use super::home::{Home, Lineage};
use super::outline::relay_between;
use crate::Result;

/// Guests are planned anew in each attempt, so keeping the rest gains little once they are over one part in this many.
const MOST_GUESTS_SHARE: usize = 4;
/// Guests that are not combined with their row add about twice their share of the graph to the bytes of each superstep. Up to one
/// part in this many, that costs a job less than merging and sending all lists again does. `journal/guests.md` has the measurements.
pub(super) const UNCOMBINED_GUESTS_SHARE: usize = 64;

/// How the members of this attempt follow on from those of their kept plans.
pub struct Succession {
    pub(super) lineage: Lineage,
    owners: Vec<Rank>,
    old_routes: Routes,
    /// This is by new rank.
    old_ranks: Vec<Rank>,
    /// This is by old rank, and has none for a member that is gone.
    new_ranks: Vec<Option<Rank>>,
    /// By row, whether its relays get mirrors from the same tapes as before.
    is_row_unchanged: Vec<bool>,
}

impl Succession {
    /// The `kept` plan comes with its owners.
    /// Relays combine the guests' mirrors if guests are over one part in `uncombined_share` of the partitions.
    pub(super) fn gather(
        mesh: &Mesh,
        kept: Option<(&Home, &[Rank])>,
        owners: &[Rank],
        uncombined_share: usize,
    ) -> Result<Option<Succession>> {
        let offers = mesh.all_gather(kept.map(|(home, _)| (home.lineage.attempt, home.rank)))?;
        let Some((home, old_owners)) = kept else { return Ok(None) };
        let old = &home.lineage;
        let old_rank = |offer: Option<(_, Rank)>| Some(offer.filter(|it| it.0 == old.attempt)?.1);
        let Some(old_ranks) = offers.into_iter().map(old_rank).collect::<Option<Vec<Rank>>>() else {
            return Ok(None);
        };
        let mut new_ranks = vec![None; old.routes.members()];
        (0..).zip(&old_ranks).for_each(|(new, old)| new_ranks[old.index()] = Some(Rank(new)));

        let stays =
            |nth: usize| old.is_at_home[nth] && new_ranks[old_owners[nth].index()] == Some(owners[nth]);
        let (routes, is_at_home) = (mesh.routes(), Vec::from_iter((0..owners.len()).map(stays)));
        let guests = is_at_home.iter().filter(|&&is_at_home| !is_at_home).count();
        let combines_guests = guests * uncombined_share > owners.len();
        let is_unchanged = |row| {
            let mut old_rows = routes.row(row).map(|member| old.routes.row_of(old_ranks[member.index()]));
            let (length, first) = (old_rows.len(), old_rows.next().expect("a row has a member"));
            !(combines_guests || old.combines_guests)
                && old.routes.row(first).len() == length
                && old_rows.all(|old_row| old_row == first)
        };
        Ok(Some(Succession {
            is_row_unchanged: (0..routes.rows()).map(is_unchanged).collect(),
            lineage: Lineage {
                attempt: (mesh.attempt(), mesh.author()),
                routes: routes.clone(),
                is_at_home,
                combines_guests,
            },
            owners: owners.to_vec(),
            old_routes: old.routes.clone(),
            old_ranks,
            new_ranks,
        }))
    }

    /// Many guests need relays to combine them, unless no frame crosses the network.
    pub(super) fn pays(&self) -> bool {
        let Lineage { routes, combines_guests, .. } = &self.lineage;
        let has_relays = (2..routes.members()).contains(&routes.rows());
        self.guests() * MOST_GUESTS_SHARE <= self.owners.len()
            && (!combines_guests || has_relays || routes.is_one_machine())
    }

    /// Returns how many of the graph's partitions are guests.
    pub fn guests(&self) -> usize {
        self.lineage.is_at_home.iter().filter(|&&is_at_home| !is_at_home).count()
    }

    pub(super) fn owners(&self) -> &[Rank] {
        &self.owners
    }

    pub(super) fn is_at_home(&self, partition: PartitionId) -> bool {
        self.lineage.is_at_home[partition.index()]
    }

    pub(super) fn new_rank(&self, old_rank: Rank) -> Option<Rank> {
        self.new_ranks[old_rank.index()]
    }

    /// Returns the member that now folds the mirrors which the home tape of a `sender` has in a `partition`.
    pub(super) fn relay_of(&self, sender: Rank, partition: PartitionId) -> Rank {
        relay_between(&self.lineage.routes, sender, self.owners[partition.index()])
    }

    /// Whether those mirrors reach the partition as they did before, so that the relay and the owner keep what they have for them.
    /// If they pass a relay, the answer is the same for all of its row.
    pub(super) fn keeps_run(&self, sender: Rank, partition: PartitionId) -> bool {
        let (owner, relay) = (self.owners[partition.index()], self.relay_of(sender, partition));
        let old = |rank: Rank| self.old_ranks[rank.index()];
        self.is_at_home(partition)
            && relay_between(&self.old_routes, old(sender), old(owner)) == old(relay)
            && (relay == owner || self.is_row_unchanged[self.lineage.routes.row_of(sender)])
    }
}
