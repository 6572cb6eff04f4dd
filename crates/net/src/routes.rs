//! Which members have links to each other, and by whom the rest are reached. No sockets and no clock.
//!
//! Members stand in rows. A frame first goes along its sender's row to the *relay* for its destination, and
//! then across to the destination. Direct exchange is the case of one row.
//!
//! Machines are dealt to the rows like cards: the workers of machine `m` are all in row `m % rows`. With a row
//! for each machine, the first leg never crosses the network. If all members share one machine, they are dealt
//! as if each had its own.
//!
//! Invariant: each member has exactly one relay in every row, itself in its own. Rows may have any lengths.

use std::sync::Arc;

use lockstep_protocol::{Exchange, Rank};

/// So many links between machines cost a member little, however little they carry.
const FEW_MACHINES: usize = 64;

/// Beyond that, a link is worth having if it carries about 100 KB in a superstep, which the values of this many
/// edges of a web graph come to. `journal/relays.md` has the measurements.
const EDGES_WORTH_A_LINK: u64 = 128 << 10;

/// A clone shares its tables.
#[derive(Clone, Debug, PartialEq)]
pub struct Routes(Arc<Tables>);

#[derive(Debug, PartialEq)]
struct Tables {
    /// By rank.
    machines: Arc<[u32]>,
    /// By machine.
    machine_sizes: Vec<u32>,
    /// By rank, each member's index in `by_row`.
    positions: Vec<u32>,
    /// All members, row after row, and ascending within a row.
    by_row: Vec<Rank>,
    /// Where each row starts in `by_row`, and where the last one ends.
    row_starts: Vec<u32>,
}

/// Each link serves one leg only. The second never waits for the first, so relays cannot deadlock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Leg {
    Along,
    Across,
}

fn count_machines(machines: &[u32]) -> usize {
    machines.iter().max().map_or(0, |&last| last as usize + 1)
}

impl Routes {
    /// Chooses the number of rows for members on these `machines` and a graph of about so many `edges`.
    pub fn choose_rows(machines: &[u32], edges: u64, wanted: Option<Exchange>) -> u32 {
        let (members, machine_count) = (machines.len(), count_machines(machines));
        let are_links_cheap = |links_each: usize| {
            links_each <= FEW_MACHINES || edges / (members * links_each) as u64 >= EDGES_WORTH_A_LINK
        };
        // This is the power of two nearest to the square root, which the loss of a few members seldom changes.
        let square = 1 << members.ilog2().div_ceil(2);
        let can_combine_by_machine = 1 < machine_count && machine_count < members;
        match (wanted, can_combine_by_machine) {
            (Some(Exchange::Direct), _) => 1,
            (_, true) if are_links_cheap(machine_count) => machine_count as u32,
            (_, true) => square.min(machine_count as u32),
            (None, false) if are_links_cheap(members) => 1,
            (_, false) => square,
        }
    }

    /// `machines` has each member's machine, numbered from 0 without gaps. `rows` comes from [`Self::choose_rows`].
    pub fn new(machines: Arc<[u32]>, rows: u32) -> Routes {
        let mut machine_sizes = vec![0; count_machines(&machines)];
        machines.iter().for_each(|&machine| machine_sizes[machine as usize] += 1);
        let row_of = |rank: usize| dealt_number(&machines, &machine_sizes, rank) % rows as usize;
        let mut row_starts = vec![0; rows as usize + 1];
        (0..machines.len()).for_each(|rank| row_starts[row_of(rank) + 1] += 1);
        assert!(!row_starts[1..].contains(&0), "each of the {rows} rows needs a member");
        (0..rows as usize).for_each(|row| row_starts[row + 1] += row_starts[row]);
        let (mut by_row, mut next) = (vec![Rank(0); machines.len()], row_starts.clone());
        let place = |rank| {
            let position = next[row_of(rank)];
            next[row_of(rank)] += 1;
            by_row[position as usize] = Rank(rank as u32);
            position
        };
        let positions = (0..machines.len()).map(place).collect();
        Routes(Arc::new(Tables { machines, machine_sizes, positions, by_row, row_starts }))
    }

    pub fn members(&self) -> usize {
        self.0.machines.len()
    }

    /// How many members are on this member's machine, itself included.
    pub fn machine_size(&self, member: Rank) -> usize {
        self.0.machine_sizes[self.0.machines[member.index()] as usize] as usize
    }

    pub fn share_a_machine(&self, a: Rank, b: Rank) -> bool {
        self.0.machines[a.index()] == self.0.machines[b.index()]
    }

    pub fn exchange(&self) -> Exchange {
        if self.rows() == 1 { Exchange::Direct } else { Exchange::Relayed }
    }

    pub fn rows(&self) -> usize {
        self.0.row_starts.len() - 1
    }

    pub fn row_of(&self, member: Rank) -> usize {
        dealt_number(&self.0.machines, &self.0.machine_sizes, member.index()) % self.rows()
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

    /// The member of `from`'s row that hands frames to `to`. It may be either of the two.
    pub fn relay(&self, from: Rank, to: Rank) -> Rank {
        self.relay_in(self.row_of(from), to)
    }

    /// Members in the same column relay for each other, so that one link serves both directions. The row's members
    /// take turns at the columns that it lacks, and at much shorter rows, which would all burden its first columns.
    pub fn relay_in(&self, row: usize, to: Rank) -> Rank {
        let (relays, far_row) = (self.members_of(row), self.row_of(to));
        let position = self.0.positions[to.index()] as usize;
        match relays.get(position - self.0.row_starts[far_row] as usize) {
            Some(&relay) if 2 * self.members_of(far_row).len() > relays.len() => relay,
            _ => relays[position % relays.len()],
        }
    }

    /// The neighbour that `from` gives a frame for `to`.
    pub fn next_hop(&self, from: Rank, to: Rank) -> Rank {
        Some(self.relay(from, to)).filter(|&relay| relay != from).unwrap_or(to)
    }

    /// Of the link between two members, if they have one.
    pub fn leg(&self, a: Rank, b: Rank) -> Option<Leg> {
        if self.row_of(a) == self.row_of(b) {
            return (a != b).then_some(Leg::Along);
        }
        (self.relay(a, b) == a || self.relay(b, a) == b).then_some(Leg::Across)
    }

    /// The members that `own` has a link to, ascending.
    pub fn neighbours(&self, own: Rank) -> impl Iterator<Item = Rank> {
        (0..self.members() as u32).map(Rank).filter(move |&other| self.leg(own, other).is_some())
    }
}

/// The number by which a member is dealt to a row.
fn dealt_number(machines: &[u32], machine_sizes: &[u32], rank: usize) -> usize {
    if machine_sizes.len() == 1 { rank } else { machines[rank] as usize }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For machines with so many members each.
    fn chosen(sizes: &[usize], edges: u64, wanted: Option<Exchange>) -> Routes {
        let machines: Arc<[u32]> =
            (0..).zip(sizes).flat_map(|(machine, &size)| std::iter::repeat_n(machine, size)).collect();
        Routes::new(machines.clone(), Routes::choose_rows(&machines, edges, wanted))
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
            for (from, to) in ranks(members).flat_map(|from| ranks(members).map(move |to| (from, to))) {
                let relay = routes.relay(from, to);
                assert!(relay.index() < members);
                assert!(relay == from || routes.leg(from, relay) == Some(Leg::Along));
                assert!(relay == to || routes.leg(relay, to) == Some(Leg::Across));
                assert_eq!(routes.relay(relay, to), relay);
            }
        }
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
        assert_eq!([rows(2, 2, 0), rows(8, 8, 0), rows(8, 64, 0)], [2, 8, 64]);
        assert_eq!([rows(8, 100, 1 << 30), rows(8, 100, 1 << 36)], [32, 100]);
        assert_eq!(chosen(&[8; 8], 0, Some(Exchange::Direct)).rows(), 1);
        assert_eq!(chosen(&[8; 3], 0, Some(Exchange::Relayed)).rows(), 3);
        assert_eq!(chosen(&[1; 16], 1 << 40, Some(Exchange::Relayed)).rows(), 4);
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
            let is_new = |own, other: &Rank| before.leg(own, *other).is_none();
            let new =
                ranks(members - 1).map(|own| after.neighbours(own).filter(|it| is_new(own, it)).count());
            assert!(new.sum::<usize>() / 2 < 32);
        }
    }
}
