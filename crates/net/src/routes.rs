//! Which members have links to each other, and by whom the rest are reached. No sockets and no clock.
//!
//! Members stand in rows. A frame first goes along its sender's row to the *relay* for its destination, and
//! then across to the destination. Direct exchange is the case of one row.
//!
//! Whole machines are assigned to the rows, each to the row that is shortest so far. With a row for each machine, the
//! first hop never crosses the network. If all members share one machine, they are assigned as if each had its own.
//!
//! Many machines would need a link for each column and each pair of them, and a round costs packets on every link. So each
//! pair then shares one link, its *trunk*, between two *gateways*. A frame goes out to its row's gateway, across, and in to its
//! destination. Relays still combine, but pass nothing on. `journal/trunks.md` has the measurements.
//!
//! Invariant: each member has exactly one relay in every row, itself in its own. Rows may have any lengths.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use lockstep_protocol::{Exchange, Rank};

/// So many links cost a member little, however little they carry.
const FEW_LINKS: usize = 64;

/// Beyond that, a link is worth having if it carries about 100 KB in a superstep, which the values of this many
/// edges of a web graph come to. `journal/relays.md` has the measurements.
const EDGES_WORTH_A_LINK: u64 = 128 << 10;

/// A clone shares its tables.
#[derive(Clone, Debug, PartialEq)]
pub struct Routes(Arc<Tables>);

#[derive(Debug, PartialEq)]
struct Tables {
    /// The machine of each rank.
    machines: Arc<[u32]>,
    /// The number of members on each machine.
    machine_sizes: Vec<u32>,
    /// By rank, each member's row and its column there.
    places: Vec<(u32, u32)>,
    /// All members, row after row, and ascending within a row.
    by_row: Vec<Rank>,
    /// Where each row starts in `by_row`, and where the last one ends.
    row_starts: Vec<u32>,
    has_trunks: bool,
}

/// Each link serves one hop only. No hop waits for an [earlier](Routes::hops) one, so those who pass frames on cannot deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hop {
    Along,
    Across,
    /// Within a row, to a gateway.
    Out,
    /// Within a row, from a gateway.
    In,
}

fn sizes_of(machines: &[u32]) -> Vec<u32> {
    let mut sizes = vec![0; machines.iter().max().map_or(0, |&last| last as usize + 1)];
    machines.iter().for_each(|&machine| sizes[machine as usize] += 1);
    sizes
}

/// Gives each member's row.
fn assign(machines: &[u32], machine_sizes: &[u32], rows: u32) -> Vec<u32> {
    if machine_sizes.len() == 1 {
        return (0..machines.len() as u32).map(|rank| rank % rows).collect();
    }
    let mut by_length = BinaryHeap::from_iter((0..rows).map(|row| Reverse((0, row))));
    let next_row = |size: &u32| {
        let Reverse((length, row)) = &mut *by_length.peek_mut().expect("there is a row");
        *length += size;
        *row
    };
    let by_machine = Vec::from_iter(machine_sizes.iter().map(next_row));
    machines.iter().map(|&machine| by_machine[machine as usize]).collect()
}

impl Routes {
    /// Chooses the routes for members on these `machines` and a graph of about so many `edges`.
    pub fn choose(machines: Arc<[u32]>, edges: u64, wanted: Option<Exchange>) -> Routes {
        let (members, machine_count) = (machines.len(), sizes_of(&machines).len());
        let with_rows = |rows: usize| Routes::new(machines.clone(), rows as u32);
        let can_afford = |links_each: usize| {
            members <= FEW_LINKS || edges / (members * links_each) as u64 >= EDGES_WORTH_A_LINK
        };
        // This is the power of two nearest to the square root, which the loss of a few members seldom changes.
        let square = 1 << members.ilog2().div_ceil(2);
        if wanted == Some(Exchange::Direct) {
            return with_rows(1);
        }
        if machine_count == 1 || machine_count == members {
            return with_rows(if wanted.is_none() && can_afford(members) { 1 } else { square });
        }
        if can_afford(machine_count) {
            return with_rows(machine_count);
        }
        // The links would carry little. A short row has the most of them, so machines are merged until no worker has
        // more than 4√N connections, of which one is to the coordinator.
        let most_rows = if machine_count <= FEW_LINKS { machine_count } else { square.min(machine_count) };
        let has_few_links = |routes: &Routes| routes.most_links() < 4 * members.isqrt();
        (2..=most_rows).rev().map(with_rows).find(has_few_links).unwrap_or_else(|| with_rows(most_rows))
    }

    /// `machines` has each member's machine, numbered from 0 without gaps. The number of `rows` is that of the
    /// routes that [`Self::choose`] gave.
    pub fn new(machines: Arc<[u32]>, rows: u32) -> Routes {
        let (machine_sizes, mut lengths) = (sizes_of(&machines), vec![0; rows as usize]);
        let place = |row: u32| {
            lengths[row as usize] += 1;
            (row, lengths[row as usize] - 1)
        };
        let places = Vec::from_iter(assign(&machines, &machine_sizes, rows).into_iter().map(place));
        assert!(!lengths.contains(&0), "each of the {rows} rows needs a member");
        let mut row_starts = vec![0];
        lengths.iter().enumerate().for_each(|(row, length)| row_starts.push(row_starts[row] + length));
        let mut by_row = vec![Rank(0); machines.len()];
        for (rank, &(row, column)) in (0..).zip(&places) {
            by_row[(row_starts[row as usize] + column) as usize] = Rank(rank);
        }
        // With trunks a member has three links to each other one in its row, and that must leave it fewer in all.
        let (longest, other_rows) = (lengths.into_iter().max().unwrap_or(0), rows.saturating_sub(1));
        let has_trunks = machine_sizes.len() == rows as usize
            && longest > 1
            && other_rows > 2 * longest
            && (longest * other_rows) as usize > FEW_LINKS;
        Routes(Arc::new(Tables { machines, machine_sizes, places, by_row, row_starts, has_trunks }))
    }

    /// Counts the links of the member that has the most, without looking at every pair of members.
    fn most_links(&self) -> usize {
        if self.has_trunks() {
            let links = |length: usize| 3 * (length - 1) + self.rows().div_ceil(length);
            return (0..self.rows()).map(|row| links(self.members_of(row).len())).max().unwrap_or(0);
        }
        let mut links = vec![0; self.members()];
        for &member in &self.0.by_row {
            let own_row = self.row_of(member);
            // It has a link to the rest of its row, and to its relay in each other row.
            links[member.index()] += self.members_of(own_row).len() - 1 + self.rows() - 1;
            for relay in (0..self.rows()).map(|row| self.relay_in(row, member)) {
                links[relay.index()] += usize::from(self.relay_in(own_row, relay) != member);
            }
        }
        links.into_iter().max().unwrap_or(0)
    }

    pub fn members(&self) -> usize {
        self.0.machines.len()
    }

    /// How many members are on this member's machine, itself included.
    pub fn machine_size(&self, member: Rank) -> usize {
        self.0.machine_sizes[self.0.machines[member.index()] as usize] as usize
    }

    pub fn is_one_machine(&self) -> bool {
        self.0.machine_sizes.len() == 1
    }

    pub fn has_a_row_for_each_machine(&self) -> bool {
        self.0.machine_sizes.len() == self.rows()
    }

    pub fn share_a_machine(&self, a: Rank, b: Rank) -> bool {
        self.0.machines[a.index()] == self.0.machines[b.index()]
    }

    pub fn has_trunks(&self) -> bool {
        self.0.has_trunks
    }

    /// Returns the hops of a round, in their order.
    pub fn hops(&self) -> &'static [Hop] {
        if self.has_trunks() {
            &[Hop::Along, Hop::Out, Hop::Across, Hop::In]
        } else {
            &[Hop::Along, Hop::Across]
        }
    }

    pub fn exchange(&self) -> Exchange {
        if self.rows() == 1 { Exchange::Direct } else { Exchange::Relayed }
    }

    pub fn rows(&self) -> usize {
        self.0.row_starts.len() - 1
    }

    pub fn row_of(&self, member: Rank) -> usize {
        self.0.places[member.index()].0 as usize
    }

    /// Its members, ascending.
    pub fn row(&self, row: usize) -> impl ExactSizeIterator<Item = Rank> {
        self.members_of(row).iter().copied()
    }

    /// Whether a member relays for others, which it does unless its row is the only one or has no other member.
    pub fn combines_for_others(&self, member: Rank) -> bool {
        self.rows() > 1 && self.members_of(self.row_of(member)).len() > 1
    }

    fn members_of(&self, row: usize) -> &[Rank] {
        &self.0.by_row[self.0.row_starts[row] as usize..self.0.row_starts[row + 1] as usize]
    }

    /// The member of `from`'s row that speaks for it to `to`. It may be either of the two.
    pub fn relay(&self, from: Rank, to: Rank) -> Rank {
        self.relay_in(self.row_of(from), to)
    }

    /// Members in the same column relay for each other, so that one link serves both directions. The row's members
    /// take turns at the columns that it lacks, and at much shorter rows, which would all burden its first columns.
    pub fn relay_in(&self, row: usize, to: Rank) -> Rank {
        let (relays, (far_row, column)) = (self.members_of(row), self.0.places[to.index()]);
        match relays.get(column as usize) {
            Some(&relay) if 2 * self.members_of(far_row as usize).len() > relays.len() => relay,
            _ => relays[(self.0.row_starts[far_row as usize] + column) as usize % relays.len()],
        }
    }

    /// The member of `row` that has the trunk to `far_row`.
    fn gateway(&self, row: usize, far_row: usize) -> Rank {
        let members = self.members_of(row);
        members[(row + far_row) % members.len()]
    }

    /// The neighbour that `from` gives a frame for `to`.
    pub fn next_hop(&self, from: Rank, to: Rank) -> Rank {
        self.next_link(from, from, to).0
    }

    /// The link on which a frame between two different members goes on, once it has come as far as `own`.
    pub(crate) fn next_link(&self, from: Rank, own: Rank, to: Rank) -> (Rank, Hop) {
        let (row, far_row) = (self.row_of(own), self.row_of(to));
        if row == far_row {
            return (to, if row == self.row_of(from) { Hop::Along } else { Hop::In });
        }
        let (near_end, hop, far_end) = match self.has_trunks() {
            true => (self.gateway(row, far_row), Hop::Out, self.gateway(far_row, row)),
            false => (self.relay(own, to), Hop::Along, to),
        };
        if near_end == own { (far_end, Hop::Across) } else { (near_end, hop) }
    }

    /// Whether a frame's way leads from `sender` to `receiver` on their link for `hop`.
    pub(crate) fn leads_over(
        &self,
        from: Rank,
        to: Rank,
        (sender, receiver, hop): (Rank, Rank, Hop),
    ) -> bool {
        let next = |&own: &Rank| Some(self.next_link(from, own, to).0).filter(|&next| next != to);
        from != to
            && from.max(to).index() < self.members()
            && std::iter::successors(Some(from), next).any(|own| own == sender)
            && self.next_link(from, sender, to) == (receiver, hop)
    }

    /// Of the first link between two members, if they have one.
    pub fn hop(&self, a: Rank, b: Rank) -> Option<Hop> {
        if self.row_of(a) == self.row_of(b) {
            return (a != b).then_some(Hop::Along);
        }
        let is_direct = |from, to| self.next_link(from, from, to) == (to, Hop::Across);
        (is_direct(a, b) || is_direct(b, a)).then_some(Hop::Across)
    }

    /// Returns each of a member's links, by its other end and its hop, ascending.
    pub fn links(&self, own: Rank) -> impl Iterator<Item = (Rank, Hop)> {
        self.neighbours(own).flat_map(move |other| {
            let is_across = self.row_of(own) != self.row_of(other);
            let hops = self.hops().iter().filter(move |&&hop| (hop == Hop::Across) == is_across);
            hops.map(move |&hop| (other, hop))
        })
    }

    /// The members that `own` has a link to, ascending.
    pub fn neighbours(&self, own: Rank) -> impl Iterator<Item = Rank> {
        (0..self.members() as u32).map(Rank).filter(move |&other| self.hop(own, other).is_some())
    }

    /// Returns the member that keeps a copy of each of the `owner`'s partitions, in their order. That is a member on
    /// another machine if any `is_eligible`, and among those one that is reached without a relay. The partitions are
    /// spread over these in runs, starting after the owner, so that all hold about as many. A lone member has no holders.
    pub fn holders(&self, owner: Rank, partitions: usize, is_eligible: impl Fn(Rank) -> bool) -> Vec<Rank> {
        let others = (owner.0 + 1..self.members() as u32).chain(0..owner.0).map(Rank);
        let mut candidates = Vec::from_iter(others.filter(|&other| is_eligible(other)));
        let drawbacks =
            |&other: &Rank| (self.share_a_machine(owner, other), self.next_hop(owner, other) != other);
        let Some(least) = candidates.iter().map(drawbacks).min() else { return Vec::new() };
        candidates.retain(|candidate| drawbacks(candidate) == least);
        (0..partitions).map(|nth| candidates[nth * candidates.len() / partitions]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For machines with so many members each.
    fn chosen(sizes: &[usize], edges: u64, wanted: Option<Exchange>) -> Routes {
        let machines: Arc<[u32]> =
            (0..).zip(sizes).flat_map(|(machine, &size)| std::iter::repeat_n(machine, size)).collect();
        Routes::choose(machines, edges, wanted)
    }

    #[test]
    fn holders_are_on_other_machines_and_share_the_copies_evenly() {
        let shapes = [&[8; 20][..], &[1; 40], &[16], &[8, 8], &[8, 1, 3]];
        for (sizes, wanted) in shapes.into_iter().flat_map(|it| [(it, None), (it, Some(Exchange::Direct))]) {
            let routes = chosen(sizes, 1 << 40, wanted);
            let mut held = vec![0; routes.members()];
            for owner in (0..routes.members() as u32).map(Rank) {
                for holder in routes.holders(owner, 16, |_| true) {
                    assert!(holder != owner && (sizes.len() == 1 || !routes.share_a_machine(owner, holder)));
                    held[holder.index()] += 1;
                }
            }
            assert_eq!(held.iter().sum::<usize>(), 16 * routes.members());
            let is_uniform = sizes.iter().all(|size| *size == sizes[0]);
            assert!(!is_uniform || held.iter().all(|held| *held <= 24), "{sizes:?}, {wanted:?}: {held:?}");
        }
        assert_eq!(chosen(&[1], 0, None).holders(Rank(0), 16, |_| true), []);
    }

    fn relayed(members: usize) -> Routes {
        chosen(&[members], 0, Some(Exchange::Relayed))
    }

    fn ranks(members: usize) -> impl Iterator<Item = Rank> {
        (0..members as u32).map(Rank)
    }

    #[test]
    fn any_member_reaches_any_other_along_its_row_and_then_across() {
        let uneven = [&[8, 1][..], &[1, 8, 7, 1, 3], &[2, 5], &[8, 8, 7], &[3, 1, 2].repeat(30)];
        let grids = (1..=70).chain([127, 128, 129, 257, 997]).map(relayed);
        for routes in grids.chain(uneven.map(|sizes| chosen(sizes, 0, None))) {
            let members = routes.members();
            assert_eq!(
                ranks(members).map(|own| routes.neighbours(own).count()).max(),
                Some(routes.most_links())
            );
            for (from, to) in ranks(members).flat_map(|from| ranks(members).map(move |to| (from, to))) {
                let relay = routes.relay(from, to);
                assert!(relay.index() < members);
                assert!(relay == from || routes.hop(from, relay) == Some(Hop::Along));
                assert!(relay == to || routes.hop(relay, to) == Some(Hop::Across));
                assert_eq!(routes.relay(relay, to), relay);
            }
        }
    }

    #[test]
    fn with_trunks_each_pair_of_machines_has_one_link_and_every_way_leads_through_the_hops_in_order() {
        for sizes in [vec![8; 18], vec![2; 34], [3, 1, 4, 2].repeat(5)] {
            let routes = chosen(&sizes, 1 << 40, None);
            let links = Vec::from_iter(ranks(routes.members()).map(|own| Vec::from_iter(routes.links(own))));
            let across = links.iter().flatten().filter(|(_, hop)| *hop == Hop::Across).count();
            assert_eq!(across, sizes.len() * (sizes.len() - 1));
            assert!(links.iter().all(|own| own.is_sorted() && own.len() <= routes.most_links()));
            let pairs = ranks(links.len()).flat_map(|from| ranks(links.len()).map(move |to| (from, to)));
            for (from, to) in pairs {
                let (mut own, mut hops) = (from, routes.hops().iter());
                while own != to {
                    let (next, hop) = routes.next_link(from, own, to);
                    assert!(hops.any(|it| *it == hop) && routes.leads_over(from, to, (own, next, hop)));
                    assert!(links[own.index()].contains(&(next, hop)));
                    assert!(links[next.index()].contains(&(own, hop)));
                    assert!(!routes.leads_over(from, to, (next, own, hop)));
                    own = next;
                }
            }
        }
        let has_trunks = |size, machines| chosen(&vec![size; machines], 1 << 40, None).has_trunks();
        assert_eq!([has_trunks(8, 17), has_trunks(2, 33), has_trunks(1, 100)], [false; 3]);
    }

    #[test]
    fn links_grow_with_the_square_root_of_a_large_cluster() {
        for members in [65, 67, 127, 128, 131, 511, 512, 521, 797, 997, 1000, 1025, 2003] {
            let routes = chosen(&[members], 0, None);
            let most = ranks(members).map(|own| routes.neighbours(own).count()).max().unwrap();
            assert!(most as f64 <= 2.3 * (members as f64).sqrt(), "{most} links among {members} members");
        }
    }

    #[test]
    fn a_small_cluster_exchanges_directly() {
        assert_eq!(chosen(&[16], 0, None).neighbours(Rank(3)).count(), 15);
    }

    #[test]
    fn the_rows_follow_from_the_machines_and_the_bytes() {
        let rows = |size, machines, edges| chosen(&vec![size; machines], edges, None).rows();
        assert_eq!([rows(1, 64, 0), rows(64, 1, 0), rows(1, 65, 0), rows(65, 1, 0)], [1, 1, 8, 8]);
        assert_eq!([rows(1, 100, 1 << 30), rows(1, 100, 1 << 31)], [8, 1]);
        assert_eq!([rows(2, 2, 0), rows(8, 8, 0), rows(8, 25, 0)], [2, 8, 25]);
        assert_eq!([rows(8, 100, 1 << 30), rows(8, 100, 1 << 36)], [32, 100]);
        assert_eq!(chosen(&[8; 8], 0, Some(Exchange::Direct)).rows(), 1);
        assert_eq!(chosen(&[8; 3], 0, Some(Exchange::Relayed)).rows(), 3);
        assert_eq!(chosen(&[1; 16], 1 << 40, Some(Exchange::Relayed)).rows(), 4);
    }

    #[test]
    fn a_lone_worker_joins_another_machines_row_unless_its_links_would_be_busy() {
        let mut sizes = [8; 17];
        sizes[3] = 7;
        assert_eq!(chosen(&sizes, 0, None).rows(), 17);
        sizes[3] = 1;
        assert_eq!([0, 1 << 34].map(|edges| chosen(&sizes, edges, None).rows()), [16, 17]);
    }

    #[test]
    fn a_machines_workers_share_a_row_whatever_their_ranks() {
        let routes = Routes::new([0, 1, 0, 2, 1, 0].into(), 3);
        let row = |row| Vec::from_iter(routes.row(row).map(|rank| rank.0));
        assert_eq!([row(0), row(1), row(2)], [vec![0, 2, 5], vec![1, 4], vec![3]]);
        assert_eq!(Vec::from_iter(ranks(6).map(|rank| routes.machine_size(rank))), [3, 2, 3, 1, 2, 3]);
        assert!(routes.share_a_machine(Rank(1), Rank(4)) && !routes.share_a_machine(Rank(1), Rank(2)));
    }

    #[test]
    fn the_members_of_a_row_relay_for_about_as_many_others_each() {
        let mut one_large = vec![1; 24];
        one_large[5] = 8;
        for sizes in [&[8, 8, 7, 8, 8, 8, 8, 8][..], &[8, 5, 8, 8, 8, 8], &[8, 8, 1, 8], &one_large] {
            let routes = chosen(sizes, 0, None);
            for row in 0..routes.rows() {
                let load =
                    |relay| ranks(routes.members()).filter(|&to| routes.relay_in(row, to) == relay).count();
                let loads = Vec::from_iter(routes.row(row).map(load));
                assert!(
                    loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 2,
                    "{sizes:?}: {loads:?}"
                );
            }
        }
    }

    #[test]
    fn losing_the_last_rank_calls_for_few_new_links() {
        for members in [960, 961, 977, 992, 993] {
            let (before, after) = (relayed(members), relayed(members - 1));
            let is_new = |own, other: &Rank| before.hop(own, *other).is_none();
            let new =
                ranks(members - 1).map(|own| after.neighbours(own).filter(|it| is_new(own, it)).count());
            assert!(new.sum::<usize>() / 2 < 32);
        }
    }
}
