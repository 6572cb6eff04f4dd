//! What a vertex learns of its nearest source from one [round](super::rounds) to the next.

use lockstep_program::{Datum, Fold, record};

use super::front::Front;
use super::rounds::Round;

/// What a vertex with the label `L` knows of its nearest source. It is `()` where the label says all.
pub trait Nearest<L>: Datum {
    /// Is certain of this source.
    fn settle_on(&mut self, _source: u64) {}

    /// Takes note of the vertex's new `label`, while all sources take part.
    fn follow(&mut self, _label: &L) {}

    /// Learns from a `round` that is over. Returns what the vertex contributes if it is in doubt.
    fn doubt(&mut self, _label: &L, _round: &Round) -> Option<Round> {
        None
    }

    fn source(&self) -> Option<u64> {
        None
    }
}

impl<L> Nearest<L> for () {}

record! {
    /// The nearest source is one of these two, or between them.
    #[derive(Clone, Copy, Default)]
    pub struct Candidates {
        least: u64,
        most: u64,
    }
}

impl Nearest<Front> for Candidates {
    #[inline]
    fn settle_on(&mut self, source: u64) {
        *self = Candidates { least: source, most: source };
    }

    #[inline]
    fn follow(&mut self, front: &Front) {
        (self.least, self.most) = front.certain_source().map_or((0, u64::MAX), |source| (source, source));
    }

    #[inline]
    fn doubt(&mut self, front: &Front, round: &Round) -> Option<Round> {
        if self.least < self.most && round.is_over {
            match front.certain_source() {
                Some(source) if round.includes(source) => self.settle_on(source),
                Some(_) => self.least = self.least.max(round.first_beyond),
                None => self.most = self.most.min(round.last_within),
            }
        }
        (self.least < self.most).then(|| Round { doubt: (self.most, self.least), ..Round::identity() })
    }

    fn source(&self) -> Option<u64> {
        Some(self.least)
    }
}
