//! The phases, rounds, sweeps and levels of `louvain`, as its master step decides them.

use lockstep_program::{VertexId, record, split_mix};

/// A level's first sweeps have so many rounds. Fewer vertices want to move in the later ones, which have as many as the last.
const ROUNDS: [u8; 3] = [4, 3, 2];
const MOST_SWEEPS: u8 = 16;
/// A level ends after a sweep whose moves promise no more than this share of the modularity.
const LEAST_SWEEP_GAIN: f64 = 3e-3;
/// A level begins again once its moves have spoilt this many times the modularity that they have reached. Levels that come to rest
/// stay below 1, and those that swing pass 10 (journal/louvain.md).
const MOST_SPOILT: f64 = 2.0;
/// Less modularity than this counts as this much, so that a graph without communities does not begin again for a trifle.
const LEAST_REACHED: f64 = 5e-3;
/// Each new beginning multiplies the rounds by this, up to a limit.
const MORE_ROUNDS: u32 = 8;
const MOST_RESTARTS: u8 = 2;
/// The squares of degrees could underflow in a graph whose weights sum to less than this.
pub const TINY_TOTAL: f64 = 1e-100;

/// Each vertex becomes a community.
pub const START: u8 = 0;
/// Some vertices move, and send their degrees to the vertices whose ids name the two communities.
pub const MOVE: u8 = 1;
/// Those vertices update the volumes, and the members request them.
pub const ADD_UP: u8 = 2;
pub const LEARN: u8 = 3;
pub const CONTRACT: u8 = 4;

record! {
    /// What the master step knows.
    #[derive(Clone, Copy, Default)]
    pub struct Schedule {
        pub phase: u8,
        /// The present level has begun again so many times.
        restarts: u8,
        /// This counts within the level.
        sweep: u8,
        /// This counts within the sweep.
        pub round: u32,
        /// This decides in which round of the present sweep each vertex moves.
        pub salt: u64,
        /// These include what a large vertex's move puts at stake.
        sweep_gain: f64,
        level_gain: f64,
        /// The moves would have gained this much, had each been the only one: in the present sweep, and in the level before that.
        promised: f64,
        promised_before: f64,
        /// This is the modularity that the vertices have found at their turns in the present sweep.
        found: f64,
        pub total: f64,
        /// This is the modularity of the communities that have left the graph.
        pub removed_modularity: f64,
    }
}

impl Schedule {
    /// Returns the unit in which degrees are squared. It is 1 until the total is known.
    #[inline]
    pub fn unit(&self) -> f64 {
        if self.total > 0.0 && self.total < TINY_TOTAL { self.total } else { 1.0 }
    }

    #[inline]
    fn rounds(&self) -> u32 {
        u32::from(ROUNDS[usize::from(self.sweep).min(ROUNDS.len() - 1)])
            * MORE_ROUNDS.pow(self.restarts.into())
    }

    #[inline]
    pub fn is_turn_of(&self, id: VertexId) -> bool {
        ((split_mix(id ^ self.salt) >> 32) * u64::from(self.rounds())) >> 32 == u64::from(self.round)
    }

    /// Takes the sums of a superstep's turns, which are in units of weight.
    pub fn add_turns(&mut self, gain: f64, promised: f64, found: f64) {
        self.sweep_gain += 2.0 * gain / self.total;
        self.promised += 2.0 * promised / self.total;
        self.found += found / self.total;
    }

    /// Returns the next phase.
    pub fn begin_level(&mut self) -> u8 {
        (self.sweep, self.level_gain, self.promised_before) = (0, 0.0, 0.0);
        MOVE
    }

    /// Returns the next phase, or nothing if the job is over. The level began with this `modularity`.
    pub fn end_round(&mut self, modularity: f64) -> Option<u8> {
        self.round += 1;
        if self.round < self.rounds() {
            return Some(MOVE);
        }
        let gain = std::mem::take(&mut self.sweep_gain);
        (self.sweep, self.round, self.level_gain) = (self.sweep + 1, 0, self.level_gain + gain);
        let found = self.removed_modularity + std::mem::take(&mut self.found);
        let (spoilt, reached) = (modularity + self.promised_before - found, found - modularity.min(0.0));
        self.promised_before += std::mem::take(&mut self.promised);
        if self.level_gain == 0.0 {
            return None;
        }
        if spoilt > MOST_SPOILT * reached.max(LEAST_REACHED) && self.restarts < MOST_RESTARTS {
            self.restarts += 1;
            return Some(START);
        }
        let is_worth_more = gain > LEAST_SWEEP_GAIN * (modularity.max(0.0) + self.level_gain);
        Some(if is_worth_more && self.sweep < MOST_SWEEPS { MOVE } else { CONTRACT })
    }

    /// Returns the next phase, once the communities that have left the graph have this modularity.
    pub fn end_level(&mut self, removed_modularity: f64) -> u8 {
        (self.removed_modularity, self.restarts) = (removed_modularity, 0);
        START
    }
}
