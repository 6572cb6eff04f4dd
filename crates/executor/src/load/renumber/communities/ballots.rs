//! The labels that the voters of one home know of, and how those vote.

use std::array::from_fn;
use std::hint::select_unpredictable;

use multiversion::multiversion;
use rayon::prelude::*;

use crate::all_to_all::hash;

/// It has [`LABEL_BITS`] bits.
pub type Label = u32;

pub const LABEL_BITS: u32 = 24;
/// This stands where there is no label, or no new one.
pub const BLANK: Label = Label::MAX;
/// With the vertex's own label, the labels of so many links fill two cache lines.
pub const MOST_LINKS: usize = 31;
/// A ballot has a place for the voter's own label, which is the first, and one for each link to another voter.
pub const MOST_PLACES: usize = MOST_LINKS + 1;
const LABEL_SALT: u64 = 5;
/// Few of a member's homes have their turn at once, so its threads share the ballots of each, in lots of this many.
const LOT_BALLOTS: usize = 4096;
/// A window into this masks the places that a ballot has.
static USED: [[u32; MOST_PLACES]; 2] = [[u32::MAX; MOST_PLACES], [0; MOST_PLACES]];

pub fn label_from(seed: u64) -> Label {
    (hash(seed, LABEL_SALT) >> (u64::BITS - LABEL_BITS)) as Label
}

/// Gives each voter the most frequent label in its ballot, and returns that for each, or [`BLANK`] if it is no change.
///
/// The ballots lie between the `bounds` in `places`, and are followed by [`MOST_PLACES`] unused places. So each can be
/// loaded into vector registers whole. Of labels with as many votes, the greatest under the `tie_salt` wins.
pub fn count_votes(places: &mut [Label], bounds: &[u32], tie_salt: Label) -> Vec<Label> {
    let mut changes = vec![BLANK; bounds.len() - 1];
    let lots = changes.par_chunks_mut(LOT_BALLOTS).enumerate();
    lots.for_each(|(lot, changes)| find_changes(places, &bounds[lot * LOT_BALLOTS..], tie_salt, changes));
    for (&start, &change) in bounds.iter().zip(&changes) {
        let own = &mut places[start as usize];
        *own = select_unpredictable(change == BLANK, *own, change);
    }
    changes
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw", "x86_64+avx2"))]
fn find_changes(places: &[Label], bounds: &[u32], tie_salt: Label, changes: &mut [Label]) {
    for (bounds, change) in bounds.windows(2).zip(changes) {
        let (start, len) = (bounds[0] as usize, (bounds[1] - bounds[0]) as usize);
        let ballot: &[Label; MOST_PLACES] = places[start..].first_chunk().expect("unused places follow");
        let used: &[u32; MOST_PLACES] =
            USED.as_flattened()[MOST_PLACES - len..].first_chunk().expect("it fits");
        let own = ballot[0];
        // A mask that is set is minus one.
        let own_votes = ballot.iter().zip(used).map(|(&label, &mask)| if label == own { mask } else { 0 });
        if 2 * own_votes.fold(0, u32::wrapping_sub) as usize > len {
            continue;
        }
        // A score is the number of votes, followed by the salted label.
        let mut scores: [u32; MOST_PLACES] = from_fn(|nth| ballot[nth] ^ tie_salt);
        for &vote in &ballot[..len] {
            scores = from_fn(|nth| scores[nth].wrapping_add(u32::from(ballot[nth] == vote) << LABEL_BITS));
        }
        let best = scores.iter().zip(used).fold(0, |best, (&score, &mask)| best.max(score & mask));
        let winner = (best ^ tie_salt) % (1 << LABEL_BITS);
        *change = select_unpredictable(winner == own, BLANK, winner);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_frequent_label_wins_and_the_salt_breaks_ties() {
        let mut random = fastrand::Rng::with_seed(1);
        let ballots = Vec::from_iter((0..2 * LOT_BALLOTS + 5).map(|nth| {
            Vec::from_iter((0..=nth % MOST_PLACES).map(|_| label_from(random.u64(..=nth as u64 % 7))))
        }));
        let mut bounds = vec![0];
        ballots.iter().for_each(|ballot| bounds.push(bounds[bounds.len() - 1] + ballot.len() as u32));
        let (mut places, salt) = ([ballots.concat(), vec![0; MOST_PLACES]].concat(), label_from(99));
        let changes = count_votes(&mut places, &bounds, salt);
        for ((ballot, start), change) in ballots.iter().zip(bounds).zip(changes) {
            let score =
                |label: &&Label| (ballot.iter().filter(|other| other == label).count(), **label ^ salt);
            let &winner = ballot.iter().max_by_key(score).unwrap();
            assert_eq!(
                (places[start as usize], change),
                (winner, if winner == ballot[0] { BLANK } else { winner })
            );
        }
    }
}
