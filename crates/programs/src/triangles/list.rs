//! Lists of neighbours: packed for travelling, and hashed for intersecting.

use std::cmp::Ordering;
use std::sync::Arc;

use lockstep_program::{Datum, VertexId};

use crate::neighbours::Neighbour;

/// Each neighbour is its count of edges, and then as many bytes of its id as the greatest needs.
#[derive(Clone, Default)]
pub struct List {
    id_bytes: u8,
    /// The list begins here, so that its tails can share its bytes.
    start: u32,
    shared: Option<Arc<[u8]>>,
}

impl Datum for List {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        (self.id_bytes, self.bytes().len() as u32).encode(out);
        out.extend_from_slice(self.bytes());
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<List> {
        let (id_bytes, length): (u8, u32) = Datum::decode(input)?;
        Some(List { id_bytes, start: 0, shared: Some(input.split_off(..length as usize)?.into()) })
    }

    fn order(&self, other: &List) -> Ordering {
        (self.id_bytes, self.bytes()).cmp(&(other.id_bytes, other.bytes()))
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        self.bytes().len()
    }
}

impl List {
    pub(super) fn new(neighbours: &[Neighbour]) -> List {
        let id_bytes = neighbours.iter().fold(1, |bits, (id, _)| bits | id).ilog2() as usize / 8 + 1;
        let mut bytes = Vec::with_capacity(neighbours.len() * (1 + id_bytes) + size_of::<VertexId>());
        for &(id, edges) in neighbours {
            (edges, id).encode(&mut bytes);
            bytes.truncate(bytes.len() + id_bytes - size_of::<VertexId>());
        }
        List { id_bytes: id_bytes as u8, start: 0, shared: Some(bytes.into()) }
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        self.shared.as_ref().map_or(&[], |shared| &shared[self.start as usize..])
    }

    #[inline]
    fn stride(&self) -> usize {
        1 + usize::from(self.id_bytes)
    }

    #[inline]
    pub(super) fn len(&self) -> usize {
        self.bytes().len() / self.stride()
    }

    /// Returns those that follow the `nth`.
    #[inline]
    pub(super) fn after(&self, nth: usize) -> List {
        List { start: self.start + ((nth + 1) * self.stride()) as u32, ..self.clone() }
    }

    #[inline]
    pub(super) fn iter(&self) -> impl Iterator<Item = Neighbour> {
        (0..self.len()).map(|nth| self.get(nth))
    }

    #[inline]
    pub(super) fn get(&self, nth: usize) -> Neighbour {
        let (&edges, rest) = self.bytes()[nth * self.stride()..].split_first().expect("it has so many");
        let word = match rest.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        (word & !u64::MAX.unbounded_shl(8 * u32::from(self.id_bytes)), edges)
    }
}

/// The slots of the hash table are this sparse, so that nearly every search ends at its first.
const SLOTS_A_NEIGHBOUR: usize = 8;

/// A vertex's higher neighbours, each with the credit that it has earned.
pub(super) struct Accounts {
    /// The first is a dummy without edges, which stands for all other ids. A search thus need not branch on what it finds.
    accounts: Vec<(Neighbour, u64)>,
    slots: Vec<u32>,
}

impl Accounts {
    pub fn new(higher: &List) -> Accounts {
        let mut table = Accounts {
            accounts: Vec::with_capacity(1 + higher.len()),
            slots: vec![0; (higher.len() * SLOTS_A_NEIGHBOUR).next_power_of_two()],
        };
        table.accounts.push(Default::default());
        for neighbour in higher.iter() {
            let slot = table.slot_of(neighbour.0);
            table.slots[slot] = table.accounts.len() as u32;
            table.accounts.push((neighbour, 0));
        }
        table
    }

    /// Returns the slot that has the id, or else an empty one.
    #[inline]
    fn slot_of(&mut self, id: VertexId) -> usize {
        self.accounts[0].0.0 = id;
        let mask = self.slots.len() - 1;
        let mut slot = ((id ^ id >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize & mask;
        while self.accounts[self.slots[slot] as usize].0.0 != id {
            slot = (slot + 1) & mask;
        }
        slot
    }

    /// Credits a vertex if it has an account, and returns how many edges join it to the owner of the accounts.
    #[inline]
    pub fn credit(&mut self, id: VertexId, credit: u8) -> u8 {
        let slot = self.slot_of(id);
        let ((_, edges), balance) = &mut self.accounts[self.slots[slot] as usize];
        *balance += u64::from(credit);
        *edges
    }

    pub fn into_credits(self) -> impl Iterator<Item = (VertexId, u64)> {
        self.accounts
            .into_iter()
            .skip(1)
            .map(|((id, _), credit)| (id, credit))
            .filter(|&(_, credit)| credit > 0)
    }
}
