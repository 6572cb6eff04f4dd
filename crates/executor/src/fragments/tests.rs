use std::fs;
use std::path::Path;

use lockstep_engine::Pager;
use lockstep_protocol::{Attempt, ErasureCode};

use super::*;
use crate::member::fixture;

const GRAPH: u64 = 7;

/// The members that are left, each with its machine and what it holds, and a graph of random bytes.
struct Job {
    members: Vec<(u32, Fragments)>,
    partitions: Vec<Vec<u8>>,
    owners: Vec<Rank>,
    attempt: u32,
}

impl Job {
    /// Each member has two partitions. The first has several stripes.
    fn new(machines: &[u32], random: &mut fastrand::Rng) -> Job {
        let mut partition = |nth| {
            let mut bytes = vec![0; if nth == 0 { 2_500_000 } else { random.usize(1..3000) }];
            random.fill(&mut bytes);
            bytes
        };
        Job {
            members: machines.iter().map(|&it| (it, Fragments::new(std::env::temp_dir()))).collect(),
            partitions: (0..2 * machines.len()).map(&mut partition).collect(),
            owners: (0..2 * machines.len() as u32).map(|nth| Rank(nth / 2)).collect(),
            attempt: 0,
        }
    }

    /// Returns the partitions of the `lost` ranks, which the others take in turns.
    fn lose(&mut self, lost: impl Fn(usize, u32) -> bool) -> BTreeSet<PartitionId> {
        let left = Vec::from_iter((0..self.members.len()).filter(|&rank| !lost(rank, self.members[rank].0)));
        self.members = left.iter().map(|&rank| self.members[rank].clone()).collect();
        let mut missing = BTreeSet::new();
        for (nth, owner) in self.owners.iter_mut().enumerate() {
            owner.0 = left.binary_search(&owner.index()).unwrap_or_else(|_| {
                missing.insert(PartitionId(nth as u32));
                nth % left.len()
            }) as u32;
        }
        missing
    }

    /// Runs one attempt, in which all members do the same `work`.
    fn attempt<T: Send>(&mut self, graph: u64, work: impl Fn(&Protection, &Job) -> T + Sync) -> Vec<T> {
        self.attempt += 1;
        let machines = Vec::from_iter(self.members.iter().map(|it| it.0));
        fixture::attempt(Attempt(self.attempt), (&machines, &self.owners), |assignment, budget, _| {
            let fragments = &self.members[assignment.mesh.rank().index()].1;
            work(&Protection { assignment, budget, fragments, subject: Subject::Graph(graph) }, self)
        })
    }

    fn protect(&mut self) -> Sent {
        self.attempt(GRAPH, |protection, job| {
            let with_size = |id: PartitionId| (id, job.partitions[id.index()].len() as u64);
            let put = |id: PartitionId, bytes: &mut Vec<u8>| {
                bytes.extend(&job.partitions[id.index()]);
                Ok(())
            };
            let partitions = Vec::from_iter(protection.assignment.partitions().map(with_size));
            protection.protect(&partitions, &put, &|| false).unwrap()
        })[0]
    }

    /// Returns those that have come back, each of which must be right and at its owner.
    fn recover(&mut self, graph: u64, missing: &BTreeSet<PartitionId>) -> BTreeSet<PartitionId> {
        let recovered = self.attempt(graph, |protection, job| {
            let take = |id: PartitionId, bytes| {
                let is_own = job.owners[id.index()] == protection.assignment.mesh.rank();
                Ok(Some((id, is_own && bytes == job.partitions[id.index()])))
            };
            protection.recover(missing, take).unwrap()
        });
        assert!(recovered.iter().flatten().all(|(_, is_right)| *is_right), "{recovered:?}");
        recovered.into_iter().flatten().map(|(id, _)| id).collect()
    }
}

#[test]
fn partitions_come_back_after_the_losses_that_a_checkpoint_survives_and_after_no_more() {
    let cases: [(&[u32], usize); 6] = [
        (&[0, 1], 1),
        (&[0, 0, 1, 2, 2], 2),
        (&[0, 1, 1, 2, 3], 2),
        (&[0, 0, 0, 0, 0], 2),
        (&[0, 1, 2, 3, 4, 5], 2),
        (&[0, 1, 2, 3, 4, 5, 6, 7, 8], 3),
    ];
    for (seed, (machines, tolerated)) in (0..).zip(cases) {
        let domains = if machines.ends_with(&[0]) { Vec::from_iter(0..5) } else { machines.to_vec() };
        let count = domains[domains.len() - 1] as usize + 1;
        for losses in (tolerated..tolerated + 2).filter(|&losses| losses < count) {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut job = Job::new(machines, &mut random);
            assert_eq!(job.protect().coded, job.partitions.len());
            let victims = [vec![0], random.choose_multiple(1..count as u32, losses - 1)].concat();
            let missing = job.lose(|rank, _| victims.contains(&domains[rank]));
            let expected = if losses == tolerated { missing.clone() } else { BTreeSet::new() };
            assert_eq!(job.recover(GRAPH, &missing), expected, "{machines:?} without {victims:?}");
        }
    }
}

#[test]
fn one_loss_after_another_is_survived_and_none_sends_more_than_one_machine_holds() {
    let mut job = Job::new(&[0, 1, 2, 3, 4, 5], &mut fastrand::Rng::with_seed(1));
    let (graph_bytes, mut sent) = (job.partitions.concat().len() as u64, vec![job.protect()]);
    for victim in 0..5 {
        let missing = job.lose(|_, machine| machine == victim);
        assert_eq!(job.recover(GRAPH, &missing), missing);
        sent.push(job.protect());
        // No machine holds more of a partition than its share of the four fragments that decoding needs.
        let most_fragments = 4usize.div_ceil((job.members.len() - 1).max(1));
        assert!(job.members.iter().all(|(_, it)| it.names().len() <= job.partitions.len() * most_fragments));
        assert!(sent[sent.len() - 1].bytes <= graph_bytes * most_fragments as u64 / 4, "{sent:?}");
    }
    let counts = Vec::from_iter(sent.iter().map(|it| [it.coded, it.repaired]));
    assert_eq!(counts, [[12, 0], [0, 0], [0, 12], [0, 12], [0, 12], [0, 0]]);
}

#[test]
fn repaired_partitions_survive_half_as_many_losses_as_fresh_ones_whoever_is_lost_or_joins() {
    for seed in 0..6 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut job = Job::new(&Vec::from_iter(0..random.u32(5..14)), &mut random);
        job.protect();
        for spare in 100..108 {
            let machines = Vec::from_iter(job.members.iter().map(|it| it.0));
            let parity = lockstep_checkpoint::code_for_domains(machines.len(), false).parity;
            let victims = random.choose_multiple(machines, parity.div_ceil(2).into());
            let missing = job.lose(|_, machine| victims.contains(&machine));
            if job.members.len() < 3 || random.bool() {
                job.members.push((spare, Fragments::new(std::env::temp_dir())));
            }
            assert_eq!(job.recover(GRAPH, &missing), missing, "seed {seed}");
            job.protect();
        }
    }
}

#[test]
fn a_partition_that_has_changed_is_coded_afresh_rather_than_repaired() {
    let mut job = Job::new(&[0, 1, 2, 3, 4, 5], &mut fastrand::Rng::with_seed(4));
    job.protect();
    job.lose(|_, machine| machine >= 4);
    job.partitions[1][0] ^= 1;
    assert_eq!(job.protect().coded, 1);
    let missing = job.lose(|_, machine| machine == 0);
    assert_eq!(job.recover(GRAPH, &missing), missing);
}

#[test]
fn evicted_fragments_count_as_lost_and_are_sent_again() {
    let mut job = Job::new(&[0, 1, 2, 3], &mut fastrand::Rng::with_seed(5));
    job.protect();
    assert!(job.members[1].1.clear() && job.members[2].1.clear());
    let own = BTreeSet::from([PartitionId(0), PartitionId(1)]);
    assert_eq!(job.recover(GRAPH, &own), BTreeSet::new());
    assert!(job.protect().bytes > 0);
    let missing = job.lose(|_, machine| machine == 0);
    assert_eq!(job.recover(GRAPH, &missing), own);
}

#[test]
fn a_member_without_scratch_holds_nothing_and_fragments_of_another_graph_are_not_used() {
    let mut job = Job::new(&[0, 1, 2], &mut fastrand::Rng::with_seed(2));
    job.members[1].1 = Fragments::new("/dev/null/scratch".into());
    job.protect();
    assert!(job.members[1].1.is_empty());
    let missing = job.lose(|_, machine| machine == 0);
    assert_eq!([GRAPH + 1, GRAPH].map(|graph| job.recover(graph, &missing)), [BTreeSet::new(), missing]);
}

/// Overwrites the files that this process has open in a `folder`, though they have no names.
fn spoil_files_in(folder: &Path) {
    for link in fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path()) {
        if fs::read_link(&link).is_ok_and(|name| name.starts_with(folder)) {
            fs::write(&link, vec![0xa5; fs::metadata(&link).unwrap().len() as usize]).unwrap();
        }
    }
}

#[test]
fn a_holder_whose_disk_is_damaged_counts_as_one_more_loss() {
    let root = std::env::temp_dir().join(format!("lockstep-fragments-{}", std::process::id()));
    let folder = |rank: usize| root.join(rank.to_string());
    for damaged in [1, 2] {
        let mut job = Job::new(&[0, 1, 2, 3], &mut fastrand::Rng::with_seed(3));
        (0..4).for_each(|rank| job.members[rank].1 = Fragments::new(folder(rank)));
        job.protect();
        (1..=damaged).for_each(|rank| spoil_files_in(&folder(rank)));
        let missing = job.lose(|rank, _| rank == 0);
        assert_eq!(job.recover(GRAPH, &missing).len(), if damaged == 1 { missing.len() } else { 0 });
    }
    fs::remove_dir_all(root).unwrap();
}

#[test]
fn a_shard_with_a_flipped_bit_gives_no_partition() {
    let (bytes, pager) = (Vec::from_iter((0..5000u32).map(|it| it as u8)), Pager::new(Default::default()));
    let label = Label {
        partition: PartitionId(0),
        attempt: Attempt(1),
        subject: Subject::Graph(GRAPH),
        code: ErasureCode { data: 2, parity: 2 },
        bytes: bytes.len() as u64,
        checksum: xxh3_64(&bytes),
    };
    let decode_flipping = |bit: u8| {
        let frames = Mutex::new(BTreeMap::new());
        let keep = |index, mut frame: Vec<u8>| {
            frame[100] ^= bit;
            frames.lock().insert(index, pager.keep(PageKind::Temporary, frame)?);
            Ok(())
        };
        shards::encode(label, &bytes, |_| true, keep).unwrap();
        shards::decode(label, [(0, frames.into_inner().split_off(&2))].into())
    };
    assert_eq!([0, 1].map(decode_flipping), [Some(bytes.clone()), None]);
}

#[test]
fn holders_are_on_distinct_other_machines_have_room_and_share_the_fragments_evenly() {
    let machines = Vec::from_iter((0..800).map(|rank| rank / 8));
    let (domains, mut has_room, mut held) = (Domains::new(&machines), vec![true; 800], vec![0; 800]);
    for owner in (0..800).map(Rank) {
        let Holders { code, ranks } = domains.holders(owner, &has_room).unwrap();
        assert_eq!(code, ErasureCode { data: 75, parity: 25 });
        assert_eq!(BTreeSet::from_iter(ranks.iter().chain([&owner]).map(|&it| domains.of(it))).len(), 100);
        ranks.iter().for_each(|rank| held[rank.index()] += 1);
    }
    assert_eq!(held, [99; 800]);
    has_room[9..].fill(false);
    assert_eq!(domains.holders(Rank(3), &has_room).unwrap().ranks, [Rank(8)]);
    has_room[8] = false;
    assert!(domains.holders(Rank(3), &has_room).is_none());
}
