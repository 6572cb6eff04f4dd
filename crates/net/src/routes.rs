//! Which members have links to each other, and by whom the rest are reached. No sockets and no clock.
//!
//! Members stand in rows, dealt like cards: rank `r` is in row `r % rows` and column `r / rows`. A frame
//! first goes along its sender's row to the *relay* in its destination's column, and then across to the
//! destination. Direct exchange is the case of one row.
//!
//! Invariant: each member has exactly one relay in every row, itself in its own. Only the last column
//! can have gaps; there another member of the short row stands in. So any count of members will do, and
//! taking away the last rank moves nobody else.

use lockstep_protocol::{Exchange, Rank};

/// Relaying costs a second hop for most bytes, and saves a frame for each member. `journal/relays.md`
/// has the measurements.
const MOST_DIRECT_MEMBERS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Routes {
    members: u32,
    rows: u32,
}

/// Each link serves one leg only. The second never waits for the first, so relays cannot deadlock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Leg {
    Along,
    Across,
}

impl Routes {
    pub fn new(members: usize, exchange: Option<Exchange>) -> Routes {
        let usual = if members <= MOST_DIRECT_MEMBERS { Exchange::Direct } else { Exchange::Relayed };
        let rows = match exchange.unwrap_or(usual) {
            Exchange::Direct => 1,
            // The power of two nearest to the square root, which the loss of a few members seldom changes.
            Exchange::Relayed => 1 << members.ilog2().div_ceil(2),
        };
        Routes { members: members as u32, rows }
    }

    pub fn members(self) -> usize {
        self.members as usize
    }

    pub fn rows(self) -> usize {
        self.rows as usize
    }

    pub fn row_of(self, member: Rank) -> usize {
        (member.0 % self.rows) as usize
    }

    /// Its members, ascending.
    pub fn row(self, row: usize) -> impl ExactSizeIterator<Item = Rank> {
        (row as u32..self.members).step_by(self.rows()).map(Rank)
    }

    /// The member of `from`'s row that hands frames to `to`. It may be either of the two.
    pub fn relay(self, from: Rank, to: Rank) -> Rank {
        self.relay_in(self.row_of(from), to)
    }

    pub fn relay_in(self, row: usize, to: Rank) -> Rank {
        let in_column = |column: u32| Rank(column * self.rows + row as u32);
        match in_column(to.0 / self.rows) {
            relay if relay.0 < self.members => relay,
            _ => in_column(to.0 % self.rows % (self.members / self.rows)),
        }
    }

    /// The neighbour that `from` gives a frame for `to`.
    pub fn next_hop(self, from: Rank, to: Rank) -> Rank {
        Some(self.relay(from, to)).filter(|&relay| relay != from).unwrap_or(to)
    }

    /// Of the link between two members, if they have one.
    pub fn leg(self, a: Rank, b: Rank) -> Option<Leg> {
        if self.row_of(a) == self.row_of(b) {
            return (a != b).then_some(Leg::Along);
        }
        (self.relay(a, b) == a || self.relay(b, a) == b).then_some(Leg::Across)
    }

    /// The members that `own` has a link to, ascending.
    pub fn neighbours(self, own: Rank) -> impl Iterator<Item = Rank> {
        (0..self.members).map(Rank).filter(move |&other| self.leg(own, other).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn relayed(members: usize) -> Routes {
        Routes::new(members, Some(Exchange::Relayed))
    }

    fn ranks(members: usize) -> impl Iterator<Item = Rank> {
        (0..members as u32).map(Rank)
    }

    #[test]
    fn any_member_reaches_any_other_along_its_row_and_then_across() {
        for members in (1..=70).chain([127, 128, 129, 257, 997]) {
            let routes = relayed(members);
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
            let routes = Routes::new(members, None);
            let most = ranks(members).map(|own| routes.neighbours(own).count()).max().unwrap();
            assert!(most as f64 <= 2.3 * (members as f64).sqrt(), "{most} links among {members} members");
        }
    }

    #[test]
    fn a_small_cluster_exchanges_directly() {
        assert_eq!(Routes::new(16, None).neighbours(Rank(3)).count(), 15);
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
