//! Which members keep the fragments of an owner's partitions.
//!
//! A *failure domain* is a machine, or a member if the attempt has one machine. The code is the one that a checkpoint has on so many
//! domains. The owner's domain gets no fragment, since that would be lost along with the partition.

use std::collections::BTreeMap;

use lockstep_checkpoint::code_for_domains;
use lockstep_protocol::{ErasureCode, Rank};

pub struct Domains<'a> {
    /// The number of each member's machine, by rank.
    machines: &'a [u32],
    is_one_machine: bool,
}

pub struct Holders {
    pub code: ErasureCode,
    /// The holder of each fragment but the last, which is not sent.
    pub ranks: Vec<Rank>,
}

impl<'a> Domains<'a> {
    pub fn new(machines: &'a [u32]) -> Domains<'a> {
        Domains { machines, is_one_machine: machines.iter().all(|&it| it == machines[0]) }
    }

    pub fn of(&self, rank: Rank) -> u32 {
        if self.is_one_machine { rank.0 } else { self.machines[rank.index()] }
    }

    /// Returns `None` if no member of another domain `has_room`. The domains follow the owner's, and their members take turns,
    /// so that all hold about as much.
    pub fn holders(&self, owner: Rank, has_room: &[bool]) -> Option<Holders> {
        let mut others = BTreeMap::<u32, Vec<Rank>>::new();
        for rank in (0..self.machines.len() as u32).map(Rank).filter(|rank| has_room[rank.index()]) {
            others.entry(self.of(rank).wrapping_sub(self.of(owner))).or_default().push(rank);
        }
        others.remove(&0);
        let code = code_for_domains(others.len() + 1, self.is_one_machine);
        let ranks = others.values().take(code.fragments() - 1).map(|it| it[owner.index() % it.len()]);
        (!others.is_empty()).then(|| Holders { code, ranks: ranks.collect() })
    }
}
