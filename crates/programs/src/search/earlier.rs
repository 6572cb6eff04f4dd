//! The distances that a vertex keeps from earlier searches.
//!
//! They lie in a chain of equal blocks that never move. So they leave no holes in the heap, and take as much memory after
//! a recovery as without one.

use std::cmp::Ordering;
use std::iter::successors;

use lockstep_program::{Datum, reserve_memory};

use super::found::Found;

const BLOCK_ITEMS: usize = 4;
/// The allocator adds a word.
const BLOCK_BYTES: usize = size_of::<Block>() + size_of::<usize>();

#[derive(Default)]
struct Block {
    older: Option<Box<Block>>,
    distances: [f64; BLOCK_ITEMS],
    /// A free place has round 0.
    rounds: [u32; BLOCK_ITEMS],
}

/// It is encoded as a vector is, with the oldest distance first.
#[derive(Default)]
pub struct Earlier(Option<Box<Block>>);

impl Earlier {
    /// Returns what so many `items` own on the heap.
    pub fn bytes_for(items: u64) -> u64 {
        items.div_ceil(BLOCK_ITEMS as u64) * BLOCK_BYTES as u64
    }

    pub fn push(&mut self, found: Found) {
        let free = self.0.as_ref().and_then(|block| block.rounds.iter().position(|&round| round == 0));
        if free.is_none() {
            reserve_memory(BLOCK_BYTES);
            self.0 = Some(Box::new(Block { older: self.0.take(), ..Block::default() }));
        }
        let (block, place) = (self.0.as_mut().expect("a block has room"), free.unwrap_or(0));
        (block.distances[place], block.rounds[place]) = (found.distance, found.round);
    }

    pub fn newest_first(&self) -> impl Iterator<Item = Found> {
        let places = self.blocks().flat_map(|block| block.distances.into_iter().zip(block.rounds).rev());
        places.map(|(distance, round)| Found { distance, round }).filter(|found| found.round > 0)
    }

    fn blocks(&self) -> impl Iterator<Item = &Block> {
        successors(self.0.as_deref(), |block| block.older.as_deref())
    }

    fn to_vec(&self) -> Vec<Found> {
        let mut items = Vec::from_iter(self.newest_first());
        items.reverse();
        items
    }

    fn of(items: Vec<Found>) -> Earlier {
        let mut earlier = Earlier::default();
        items.into_iter().for_each(|found| earlier.push(found));
        earlier
    }
}

impl Clone for Earlier {
    fn clone(&self) -> Earlier {
        Earlier::of(self.to_vec())
    }
}

/// A long chain would overflow the stack if each block dropped the next.
impl Drop for Earlier {
    fn drop(&mut self) {
        while let Some(block) = self.0.take() {
            self.0 = block.older;
        }
    }
}

impl Datum for Earlier {
    fn encode(&self, out: &mut Vec<u8>) {
        self.to_vec().encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Earlier> {
        Vec::decode(input).map(Earlier::of)
    }

    fn order(&self, other: &Earlier) -> Ordering {
        self.to_vec().order(&other.to_vec())
    }

    fn heap_bytes(&self) -> usize {
        self.blocks().count() * BLOCK_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_chain_is_encoded_as_a_vector_and_takes_the_same_memory() {
        for count in [0, 1, 4, 5, 31, 1_000_000] {
            let items = Vec::from_iter((1..=count).map(|round| Found { distance: f64::from(round), round }));
            let (mut saved, mut saved_again) = (Vec::new(), Vec::new());
            items.encode(&mut saved);
            let restored = Earlier::decode(&mut &saved[..]).unwrap();
            restored.encode(&mut saved_again);
            assert!(saved == saved_again);
            assert_eq!(restored.heap_bytes() as u64, Earlier::bytes_for(count.into()));
        }
    }
}
