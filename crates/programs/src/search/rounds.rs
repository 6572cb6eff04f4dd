//! The rounds in which a search finds each vertex's nearest source.
//!
//! All sources take part in round 1, which is nearly always the last. A vertex stays *in doubt* only if a path that was
//! [dropped](super::front) gives its distance, as it can beyond a very heavy edge. Later rounds bisect the range of one such
//! vertex, by searching from the sources up to a bound, and all others in doubt learn from that too. So that many doubts do
//! not take many bisections, some rounds have all sources that are still in question, and keep ever more paths.

use lockstep_program::{Fold, record};

/// A vertex keeps so many paths in round 1.
const FIRST_PATHS: u64 = 4;
/// From this round on, each whose number is a power of two keeps that many paths. It thus costs about as much as all before it.
const FIRST_WIDE_ROUND: u64 = 32;

record! {
    /// Sources are given by their sort keys.
    #[derive(Clone, Copy, Default)]
    pub struct Round {
        /// Round 0 finds the distances.
        pub number: u64,
        /// The sources up to this one take part.
        pub bound: u64,
        /// Whether the round has come to rest, so that the vertices in doubt may draw their conclusions.
        pub is_over: bool,
        /// These are the sources on either side of the bound.
        pub last_within: u64,
        pub first_beyond: u64,
        /// These are the greatest and the least candidate of the vertex in doubt whose pair is greatest.
        pub doubt: (u64, u64),
    }
}

impl Round {
    #[inline]
    pub fn includes(&self, source: u64) -> bool {
        source <= self.bound
    }

    /// Returns what a source contributes.
    #[inline]
    pub fn with_source(&self, source: u64) -> Round {
        match self.includes(source) {
            true => Round { last_within: source, ..Round::identity() },
            false => Round { first_beyond: source, ..Round::identity() },
        }
    }

    /// Returns how many paths a vertex keeps.
    pub fn most_paths(&self) -> u64 {
        match self.number {
            0 | 1 => FIRST_PATHS,
            number if self.is_wide() => number,
            _ => 1,
        }
    }

    fn is_wide(&self) -> bool {
        self.number >= FIRST_WIDE_ROUND && self.number.is_power_of_two()
    }

    /// Moves on from a superstep that has left no messages. Returns whether anything remains to be done.
    pub fn advance(&mut self) -> bool {
        let (most, least) = self.doubt;
        if self.number == 0 {
            *self = Round { number: 1, bound: u64::MAX, ..Round::identity() };
            return true;
        }
        if self.is_over && least < most {
            *self = Round { number: self.number + 1, ..Round::identity() };
            self.bound = if self.is_wide() { most } else { least.midpoint(most) };
        } else {
            self.is_over = true;
        }
        least < most
    }
}

impl Fold for Round {
    type Item = Round;

    #[inline]
    fn identity() -> Round {
        Round { first_beyond: u64::MAX, ..Round::default() }
    }

    #[inline]
    fn fold(into: &mut Round, item: Round) {
        into.last_within = into.last_within.max(item.last_within);
        into.first_beyond = into.first_beyond.min(item.first_beyond);
        into.doubt = into.doubt.max(item.doubt);
    }

    fn carry(earlier: &Round, into: &mut Round) {
        (into.number, into.bound, into.is_over) = (earlier.number, earlier.bound, earlier.is_over);
    }
}
