//! What the stages after reading work from, whether its ids are the input's, strings' numbers or new ones.

use lockstep_engine::Result;
use lockstep_graph::Chunk;

pub type TakeChunk<'a> = &'a mut dyn FnMut(&Chunk) -> Result<()>;

pub type Replay<'a> = dyn Fn(usize, TakeChunk) -> Result<()> + Sync + 'a;

/// The edges and listed vertices that one member answers for.
#[derive(Clone, Copy)]
pub struct Share<'a> {
    pub splits: &'a [usize],
    /// Hands over the same chunks of a split each time.
    pub replay: &'a Replay<'a>,
}

impl Share<'_> {
    /// Yields the splits of the `nth` of so many `lots`.
    pub fn lot(self, nth: usize, lots: usize) -> impl Iterator<Item = usize> {
        self.splits.iter().copied().skip(nth).step_by(lots)
    }
}
