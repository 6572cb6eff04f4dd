//! Adds up a vertex's edges by the community that they lead to, in a hash table that each thread reuses.

use std::cell::RefCell;

use lockstep_program::VertexId;

/// A table starts with no more places than this, and grows only if it must. Most of a hub's edges lead to few communities.
const MOST_FIRST_PLACES: u64 = 1 << 12;

/// Edges are fetched so many at a time before they are added, so that their cache misses overlap.
const BATCH_EDGES: usize = 64;

/// With up to so many edges, searching a list is quicker than hashing.
const LISTED_EDGES: usize = 12;

#[derive(Clone, Copy, Default)]
pub struct Candidate {
    pub community: VertexId,
    pub volume: f64,
    pub weight: f64,
}

#[derive(Default)]
struct Table {
    /// Each is 0, or one more than an index into the `candidates`. Collisions are resolved by linear probing.
    places: Vec<u32>,
    candidates: Vec<Candidate>,
    batch: Vec<Candidate>,
}

thread_local! {
    static TABLE: RefCell<Table> = RefCell::default();
}

/// Hands each distinct community of at most `degree` `edges` to `visit`, with the sum of their weights.
#[inline]
pub fn with_candidates(
    degree: u64,
    mut edges: impl Iterator<Item = Candidate>,
    visit: impl FnMut(&Candidate),
) {
    if degree <= LISTED_EDGES as u64 {
        let (mut list, mut length) = ([Candidate::default(); LISTED_EDGES], 0);
        for edge in edges {
            match list[..length].iter_mut().find(|known| known.community == edge.community) {
                Some(known) => known.weight += edge.weight,
                None => (list[length], length) = (edge, length + 1),
            }
        }
        return list[..length].iter().for_each(visit);
    }
    TABLE.with_borrow_mut(|table| {
        table.candidates.clear();
        table.resize((4 * degree).clamp(4, MOST_FIRST_PLACES).next_power_of_two() as usize);
        for _ in (0..degree).step_by(BATCH_EDGES) {
            table.batch.clear();
            table.batch.extend(edges.by_ref().take(BATCH_EDGES));
            (0..table.batch.len()).for_each(|nth| table.add(table.batch[nth]));
        }
        table.candidates.iter().for_each(visit);
        if table.places.len() as u64 > 64 * MOST_FIRST_PLACES {
            *table = Table::default();
        }
    })
}

impl Table {
    #[inline]
    fn place_of(&self, community: VertexId) -> usize {
        let mask = self.places.len() - 1;
        let mut place = (community.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> mask.leading_zeros()) as usize;
        while self.places[place]
            .checked_sub(1)
            .is_some_and(|it| self.candidates[it as usize].community != community)
        {
            place = (place + 1) & mask;
        }
        place
    }

    #[inline]
    fn add(&mut self, edge: Candidate) {
        let place = self.place_of(edge.community);
        if let Some(known) = self.places[place].checked_sub(1) {
            return self.candidates[known as usize].weight += edge.weight;
        }
        self.candidates.push(edge);
        self.places[place] = self.candidates.len() as u32;
        if 2 * self.candidates.len() > self.places.len() {
            self.resize(2 * self.places.len());
        }
    }

    fn resize(&mut self, places: usize) {
        self.places.clear();
        self.places.resize(places, 0);
        for known in 0..self.candidates.len() {
            let place = self.place_of(self.candidates[known].community);
            self.places[place] = known as u32 + 1;
        }
    }
}
