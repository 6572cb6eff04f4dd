//! Lets the members that have read their splits take over those that a slow one has not begun. This is work shedding: the slow
//! member decides, because it can see without any message that its peers wait for it.
//!
//! All members meet in one round after reading, and name the splits that they have left. See journal/loading-at-width.md.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use lockstep_engine::Result;
use lockstep_net::Mesh;
use lockstep_protocol::Rank;

/// With fewer splits to read, a member has begun nearly all of them before it could be found slow.
pub(super) const LEAST_SPLITS_A_MEMBER: usize = 8;
/// Others take about this long to fetch a split, and then to send it to its owner if the input is sorted.
const TAKEOVER_TIME: Duration = Duration::from_secs(2);
/// A member keeps its splits if they would prolong its reading by less than one part in this many.
const TOLERATED_SHARE: u32 = 4;

/// One member's reading of its own splits.
pub(super) struct Reading<'a> {
    mesh: &'a Mesh,
    began: Instant,
    splits: usize,
    begun_splits: AtomicUsize,
    /// When this member first saw that the others wait, and how many splits it had begun.
    behind_since: OnceLock<(Instant, usize)>,
    has_given_up: AtomicBool,
}

impl<'a> Reading<'a> {
    pub fn begin(mesh: &'a Mesh, splits: usize) -> Reading<'a> {
        Reading {
            mesh,
            began: Instant::now(),
            splits,
            begun_splits: 0.into(),
            behind_since: OnceLock::new(),
            has_given_up: false.into(),
        }
    }

    /// A thread asks this before each split.
    pub fn goes_on(&self) -> bool {
        let begun = self.begun_splits.fetch_add(1, Relaxed);
        let gives_up = self.mesh.is_behind() && {
            let &(since, before) = self.behind_since.get_or_init(|| (Instant::now(), begun));
            let lately = (since.elapsed(), begun.saturating_sub(before));
            is_worth_giving_up(self.began.elapsed(), lately, self.splits - begun)
        };
        if gives_up && !self.has_given_up.swap(true, Relaxed) {
            tracing::info!(
                splits = self.splits - begun,
                "this worker reads slowly, and leaves splits to the others"
            );
        }
        !self.has_given_up.load(Relaxed)
    }

    /// Tells all members of the splits that this one has `left`, and returns those that it is to read now, ascending.
    pub fn end(self, left: Vec<usize>) -> Result<Vec<usize>> {
        let all = self.mesh.all_gather((self.began.elapsed(), left))?;
        Ok(taken_by(self.mesh.rank(), &all))
    }
}

/// Where the store is the limit, a member reads faster once the others have finished. So only its pace since then counts, and they
/// must first have `waited` as long as a takeover takes.
fn is_worth_giving_up(
    elapsed: Duration,
    (waited, begun_splits): (Duration, usize),
    left_splits: usize,
) -> bool {
    let rest = waited.mul_f64(left_splits as f64 / begun_splits.max(1) as f64);
    waited >= TAKEOVER_TIME && rest > TAKEOVER_TIME.max(elapsed / TOLERATED_SHARE)
}

/// Takes the time for which each member has read, and the splits that it has left. Those are dealt to the quicker half of the
/// members that have left none.
fn taken_by(own: Rank, all: &[(Duration, Vec<usize>)]) -> Vec<usize> {
    let mut takers = Vec::from_iter((0..all.len()).filter(|&member| all[member].1.is_empty()));
    if takers.is_empty() {
        return all[own.index()].1.clone();
    }
    takers.sort_by_key(|&member| all[member].0);
    takers.truncate(all.len().div_ceil(2));
    let dealt = all.iter().flat_map(|(_, left)| left).zip(takers.into_iter().cycle());
    let mut taken = Vec::from_iter(dealt.filter(|&(_, taker)| taker == own.index()).map(|(&split, _)| split));
    taken.sort_unstable();
    taken
}

#[cfg(test)]
mod tests {
    use super::*;

    fn everyones(all: &[(u64, &[usize])]) -> Vec<Vec<usize>> {
        let all =
            Vec::from_iter(all.iter().map(|&(seconds, left)| (Duration::from_secs(seconds), left.to_vec())));
        (0..all.len() as u32).map(|rank| taken_by(Rank(rank), &all)).collect()
    }

    #[test]
    fn the_quickest_readers_take_what_is_left_and_no_split_goes_unread() {
        let all = [(9, &[][..]), (5, &[]), (1, &[20, 21, 22]), (4, &[])];
        assert_eq!(everyones(&all), [vec![], vec![21], vec![], vec![20, 22]]);
        assert_eq!(everyones(&[(1, &[3]), (1, &[7, 8])]), [vec![3], vec![7, 8]]);
    }

    #[test]
    fn a_member_keeps_its_splits_if_it_will_soon_be_done() {
        let gives_up = |seconds: [u64; 2], begun, left| {
            let [elapsed, waited] = seconds.map(Duration::from_secs);
            is_worth_giving_up(elapsed, (waited, begun), left)
        };
        assert!(gives_up([19, 2], 2, 22) && !gives_up([19, 2], 4, 6) && !gives_up([1, 1], 20, 20));
        // It has sped up since the others finished, or they have hardly waited.
        assert!(!gives_up([19, 2], 12, 22) && !gives_up([19, 1], 1, 22));
    }
}
