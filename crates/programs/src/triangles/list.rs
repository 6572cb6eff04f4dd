//! Lists of neighbours: packed for travelling, and hashed for intersecting.

use lockstep_program::{VertexId, record};

use crate::neighbours::Neighbour;

record! {
    /// Each neighbour is its count of edges, and then as many bytes of its id as the greatest needs.
    #[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
    pub struct List {
        id_bytes: u8,
        bytes: Vec<u8>,
    }
}

impl List {
    pub(super) fn new(neighbours: &[Neighbour]) -> List {
        let id_bytes = neighbours.iter().fold(1, |bits, (id, _)| bits | id).ilog2() as usize / 8 + 1;
        let mut bytes = Vec::with_capacity(neighbours.len() * (1 + id_bytes));
        for (id, edges) in neighbours {
            bytes.push(*edges);
            bytes.extend_from_slice(&id.to_le_bytes()[..id_bytes]);
        }
        List { id_bytes: id_bytes as u8, bytes }
    }

    fn stride(&self) -> usize {
        1 + usize::from(self.id_bytes)
    }

    pub(super) fn len(&self) -> usize {
        self.bytes.len() / self.stride()
    }

    /// Returns those that follow the `nth`.
    pub(super) fn after(&self, nth: usize) -> List {
        List { bytes: self.bytes[(nth + 1) * self.stride()..].to_vec(), ..*self }
    }

    #[inline]
    pub(super) fn iter(&self) -> impl Iterator<Item = Neighbour> {
        (0..self.len()).map(|nth| self.get(nth))
    }

    #[inline]
    pub(super) fn get(&self, nth: usize) -> Neighbour {
        let (&edges, rest) = self.bytes[nth * self.stride()..].split_first().expect("it has so many");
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
