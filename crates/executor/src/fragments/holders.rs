//! Which members keep the fragments of an owner's partitions.
//!
//! A *failure domain* is a machine, or a member if the attempt has one machine. The code is the one that a checkpoint has on so many
//! domains. The owner's domain gets no fragment, since that would be lost along with the partition.
//! After losses, a domain may have several fragments of one partition.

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

/// Some fragments by their indices, each with the member that is to hold it.
pub type Shipment = BTreeMap<u8, Rank>;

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

/// The fragments of one coding that lie outside their owner's domain.
#[derive(Clone)]
pub struct Placed {
    code: ErasureCode,
    /// This has a domain for each index. A second copy of a fragment does not count.
    domains: BTreeMap<u8, u32>,
}

impl Placed {
    pub fn new(code: ErasureCode) -> Placed {
        Placed { code, domains: BTreeMap::new() }
    }

    pub fn add(&mut self, index: u8, domain: u32) {
        self.domains.insert(index, domain);
    }

    /// Whether the partition survives at least half as many lost domains as it would with a `fresh` coding. Those are the owner's,
    /// and the ones that have the most fragments. The job waits for a repair, which the first loss should not cost.
    pub fn is_enough(&self, fresh: &Holders) -> bool {
        let mut counts = Vec::from_iter(self.counts().into_values());
        counts.sort_unstable();
        let other_losses = usize::from(fresh.code.parity).div_ceil(2).saturating_sub(1);
        counts.iter().rev().skip(other_losses).sum::<usize>() >= self.code.data.into()
    }

    /// Returns the fewest lost fragments that [are enough](Self::is_enough), unless a fresh coding would send less. Each goes to the
    /// one of the `holders` whose domain has the fewest. Among equals, partitions of another `turn` choose others.
    pub fn repair(&self, domains: &Domains, holders: &Holders, turn: usize) -> Option<Shipment> {
        let (mut after, mut shipment, ranks) = (self.clone(), Shipment::new(), &holders.ranks);
        let mut lost = (0..=u8::MAX).take(self.code.fragments()).filter(|it| !self.domains.contains_key(it));
        while !after.is_enough(holders) {
            let (index, counts) = (lost.next()?, after.counts());
            let in_turn = ranks.iter().cycle().skip(turn % ranks.len()).take(ranks.len());
            let &holder = in_turn.min_by_key(|&&rank| counts.get(&domains.of(rank)))?;
            after.add(index, domains.of(holder));
            shipment.insert(index, holder);
        }
        let is_less =
            shipment.len() * usize::from(holders.code.data) < ranks.len() * usize::from(self.code.data);
        is_less.then_some(shipment)
    }

    fn counts(&self) -> BTreeMap<u32, usize> {
        let mut counts = BTreeMap::new();
        self.domains.values().for_each(|&domain| *counts.entry(domain).or_insert(0) += 1);
        counts
    }
}
