//! When the log's entries were written, for a store whose files have lost their times in a copy.

use serde::{Deserialize, Serialize};

/// More dates than this would make an entry large, and change no job's age by much.
const MOST_DATES: usize = 4096;

/// Each pair says that the entries before a position had been written by a time, in Unix seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dates(Vec<(u64, u64)>);

impl Dates {
    /// Takes the position and the time of each entry, in the log's order. No entry counts as older than one before it.
    pub fn of(entries: impl IntoIterator<Item = (u64, u64)>) -> Dates {
        let mut dates: Vec<(u64, u64)> = Vec::new();
        for (position, seconds) in entries {
            match dates.last_mut() {
                Some((end, latest)) if seconds <= *latest => *end = position + 1,
                _ => dates.push((position + 1, seconds)),
            }
        }
        Dates(dates.chunks(dates.len().div_ceil(MOST_DATES).max(1)).map(|it| it[it.len() - 1]).collect())
    }

    /// Keeps the earlier time wherever both have one.
    pub fn merge(&mut self, other: Dates) {
        self.0.extend(other.0);
        self.0.sort_unstable_by(|a, b| b.0.cmp(&a.0).then(a.1.cmp(&b.1)));
        self.0.dedup_by(|earlier, later| earlier.1 >= later.1);
        self.0.reverse();
    }

    /// Returns the time of an entry whose file has this one.
    pub fn correct(&self, position: u64, file_unix_seconds: u64) -> u64 {
        let recorded = self.0.get(self.0.partition_point(|&(end, _)| end <= position));
        recorded.map_or(file_unix_seconds, |&(_, seconds)| seconds.min(file_unix_seconds))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_keeps_its_first_date_through_any_number_of_copies() {
        let mut dates = Dates::of([(3, 10), (4, 10), (5, 7), (6, 20)]);
        dates.merge(Dates::of((3..9).map(|position| (position, 50 + position / 8))));
        let corrected = Vec::from_iter((2..10).map(|position| dates.correct(position, 99)));
        assert_eq!((corrected, dates.correct(6, 15)), (vec![10, 10, 10, 10, 20, 50, 51, 99], 15));
    }

    #[test]
    fn thinning_never_makes_an_entry_older() {
        let dates = Dates::of((0..100_000).map(|position| (position, position)));
        assert!(dates.0.len() <= MOST_DATES);
        assert!((0..100_000).all(|it| (it..it + 25).contains(&dates.correct(it, u64::MAX))));
    }
}
