//! Shuffles an input in no order in *waves*, so that a loss costs the survivors only the wave that it interrupts.
//!
//! A split's wave follows from its number alone, and each wave is one round. A member whose round has ended has all edges
//! that the wave's splits hold for its partitions, whoever has read them.
//!
//! Invariant: a partition that has had `n` waves holds exactly its records from the splits of the first `n`. The next attempt
//! sends it only the others. See journal/loading-at-width.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_engine::{Error, Result};
use lockstep_graph::Partitioning;
use lockstep_protocol::PartitionId;

use super::arrivals::{Arrivals, Shuffled};

const WAVES: u8 = 4;
/// A wave lasts as long as the thread that has a split more than the others. With so many, that costs an eighth at most.
const LEAST_SPLITS_A_THREAD: usize = 8 * WAVES as usize;

/// Some partitions, each with the number of waves that it has had.
pub type WaveCounts = Vec<(PartitionId, u8)>;

/// Sends some splits to the wanted partitions in one round, and tells all whether this member sends in waves. It returns what
/// has arrived, and how many members do.
pub type SendWave<'a> = &'a dyn Fn(&[usize], &[bool], bool) -> Result<(Arrivals, usize)>;

/// What has arrived at one member. It outlasts an attempt.
#[derive(Default)]
pub struct Waves {
    /// The records were routed by this.
    partitioning: Option<Arc<Partitioning>>,
    arrived: BTreeMap<PartitionId, (u8, [Shuffled; 2])>,
    /// What all members have announced in this attempt.
    announced: WaveCounts,
}

/// Whether waves cost a member with so many `splits` little, and could save much. They cannot if few partitions are `wanted`.
pub fn would_pay(splits: usize, members: usize, wanted: &[bool]) -> bool {
    members > 1
        && splits >= LEAST_SPLITS_A_THREAD * rayon::current_num_threads()
        && 2 * wanted.iter().filter(|&&it| it).count() > wanted.len()
}

impl Waves {
    /// Keeps only the whole waves of the partitions that this member is still `missing`, and returns their counts.
    pub fn announce(&mut self, missing: &[PartitionId]) -> WaveCounts {
        self.arrived.retain(|id, (waves, _)| *waves > 0 && missing.contains(id));
        self.arrived.iter().map(|(&id, &(waves, _))| (id, waves)).collect()
    }

    /// Takes what `all` members have [announced](Self::announce).
    pub fn hear(&mut self, all: Vec<WaveCounts>) {
        self.announced = all.concat();
    }

    /// Returns how many waves need not be sent again, over all partitions.
    pub fn kept(&self) -> usize {
        self.announced.iter().map(|&(_, waves)| usize::from(waves)).sum()
    }

    /// Returns the edges of each `wanted` partition of this member. All so many `members` call this together.
    ///
    /// Each decides for itself whether it `prefers_waves`, and otherwise sends all of its `splits` in the first round. So a sorted
    /// input takes one round, with none to agree on that. Waves are kept only if all members send in them.
    pub fn shuffle(
        &mut self,
        partitioning: &Arc<Partitioning>,
        (splits, prefers_waves): (&[usize], bool),
        (wanted, members): (&[bool], usize),
        send: SendWave,
    ) -> Result<Arrivals> {
        if self.partitioning.replace(partitioning.clone()).as_ref() != Some(partitioning)
            && !self.arrived.is_empty()
        {
            self.arrived.clear();
            return Err(Error::broken("the edges that it has kept were shuffled for other partitions"));
        }
        let (is_in_waves, mut had) = (prefers_waves || !self.announced.is_empty(), vec![0; wanted.len()]);
        for &(id, waves) in &self.announced {
            *had.get_mut(id.index()).ok_or_else(Error::malformed_frame)? = waves;
        }
        for wave in 0..WAVES {
            let is_due = |split: &&usize| {
                usize::from(wave) == if is_in_waves { **split % usize::from(WAVES) } else { 0 }
            };
            let lacking =
                Vec::from_iter(wanted.iter().zip(&had).map(|(&is_wanted, &had)| is_wanted && had <= wave));
            if !lacking.contains(&true) {
                continue;
            }
            let (arrivals, members_in_waves) =
                send(&Vec::from_iter(splits.iter().filter(is_due).copied()), &lacking, is_in_waves)?;
            for (id, more) in arrivals {
                let (waves, bins) = self.arrived.entry(id).or_default();
                bins.iter_mut().zip(more).for_each(|(bin, more)| bin.append(more));
                *waves = if members_in_waves == members { wave + 1 } else { 0 };
            }
            if members_in_waves == 0 {
                break;
            }
        }
        Ok(std::mem::take(&mut self.arrived).into_iter().map(|(id, (_, bins))| (id, bins)).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::sync::{Barrier, Mutex};

    use lockstep_engine::Pager;
    use lockstep_graph::{Alone, Chunk};

    use super::*;

    const MEMBERS: usize = 3;
    const PARTITIONS: usize = 6;
    const SPLITS: usize = 14;

    /// One attempt. A record is the number of its split.
    struct Attempt {
        owners: Vec<usize>,
        readers: Vec<usize>,
        prefers_waves: [bool; MEMBERS],
        /// The round that is broken off, and the members for which it ends all the same.
        loss: (usize, [bool; MEMBERS]),
    }

    impl Attempt {
        /// Returns what each member's shuffle gives, and how many records all have sent.
        fn run(&self, members: &mut [Waves; MEMBERS], wanted: &[bool]) -> (Vec<Result<Arrivals>>, usize) {
            let partitioning = Arc::new(Alone::cut(&Chunk::default(), 1, PARTITIONS as u32, false));
            let (pager, barrier) = (Pager::new(Default::default()), Barrier::new(MEMBERS));
            let (sent, in_waves) = (Mutex::new(Vec::new()), Mutex::new([false; MEMBERS]));
            let own = |rank: usize, wanted: &[bool]| {
                let own = (0..PARTITIONS).filter(|&it| self.owners[it] == rank && wanted[it]);
                Vec::from_iter(own.map(|it| PartitionId(it as u32)))
            };
            let announced = Vec::from_iter((0..MEMBERS).map(|it| members[it].announce(&own(it, wanted))));
            let member = |rank: usize, waves: &mut Waves| {
                let rounds = AtomicUsize::new(0);
                let send = |splits: &[usize], lacking: &[bool], is_in_waves| {
                    let round = rounds.fetch_add(1, Relaxed);
                    if round > self.loss.0 {
                        return Err(Error::Interrupted);
                    }
                    for id in (0..PARTITIONS).filter(|&it| lacking[it]) {
                        sent.lock().unwrap().extend(splits.iter().map(|&split| (round, id, split as u8)));
                    }
                    in_waves.lock().unwrap()[rank] = is_in_waves;
                    barrier.wait();
                    let bins_of = |id: PartitionId| {
                        let (mut bins, sent) = (<[Shuffled; 2]>::default(), sent.lock().unwrap());
                        let records = sent.iter().filter(|it| (it.0, it.1) == (round, id.index()));
                        records.for_each(|it| bins[0].received.append(&[it.2], &pager, 100).unwrap());
                        bins[0].received.close_page(&pager).unwrap();
                        (id, bins)
                    };
                    let arrivals = own(rank, lacking).into_iter().map(bins_of).collect();
                    let count = in_waves.lock().unwrap().iter().filter(|&&it| it).count();
                    (round < self.loss.0 || self.loss.1[rank])
                        .then_some((arrivals, count))
                        .ok_or(Error::Interrupted)
                };
                let splits = Vec::from_iter((0..SPLITS).filter(|&it| self.readers[it] == rank));
                waves.hear(announced.clone());
                waves.shuffle(&partitioning, (&splits, self.prefers_waves[rank]), (wanted, MEMBERS), &send)
            };
            let outcomes = std::thread::scope(|scope| {
                let start = |(rank, waves)| scope.spawn(move || member(rank, waves));
                let threads = Vec::from_iter(members.iter_mut().enumerate().map(start));
                threads.into_iter().map(|it| it.join().unwrap()).collect()
            });
            (outcomes, sent.into_inner().unwrap().len())
        }
    }

    #[test]
    fn each_partition_gets_each_split_once_whatever_is_lost_moved_or_broken_off() {
        for seed in 0..300 {
            let (mut random, mut members) = (fastrand::Rng::with_seed(seed), <[Waves; MEMBERS]>::default());
            let (mut owners, mut wanted) = (vec![0, 0, 1, 1, 2, 2], vec![true; PARTITIONS]);
            while wanted.contains(&true) {
                let attempt = Attempt {
                    owners: owners.clone(),
                    readers: (0..SPLITS).map(|_| random.usize(..MEMBERS)).collect(),
                    prefers_waves: [(); MEMBERS].map(|()| random.u8(..5) > 0),
                    loss: (random.usize(..5), [(); MEMBERS].map(|()| random.bool())),
                };
                for (id, [bin, _]) in attempt.run(&mut members, &wanted).0.into_iter().flatten().flatten() {
                    let mut splits = Vec::new();
                    let take = |page: &[u8]| -> Result<()> {
                        splits.extend_from_slice(page);
                        Ok(())
                    };
                    bin.received.drain(take).unwrap();
                    splits.sort_unstable();
                    assert!(splits.into_iter().eq(0..SPLITS as u8), "seed {seed}");
                    assert!(std::mem::take(&mut wanted[id.index()]), "seed {seed}");
                }
                members[random.usize(..MEMBERS)] = Waves::default();
                owners[random.usize(..PARTITIONS)] = random.usize(..MEMBERS);
            }
        }
    }

    #[test]
    fn survivors_are_sent_only_the_waves_that_they_lack() {
        let (mut members, wanted) = (<[Waves; MEMBERS]>::default(), [true; PARTITIONS]);
        let mut attempt = Attempt {
            owners: vec![0, 0, 1, 1, 2, 2],
            readers: (0..SPLITS).map(|split| split % MEMBERS).collect(),
            prefers_waves: [true; MEMBERS],
            loss: (3, [false; MEMBERS]),
        };
        attempt.run(&mut members, &wanted);
        (members[2], attempt.loss.0) = (Waves::default(), usize::MAX);
        // The last wave has three splits.
        assert_eq!(attempt.run(&mut members, &wanted).1, 2 * SPLITS + 4 * 3);
    }
}
