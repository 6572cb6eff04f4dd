//! What each member is told of an attempt: only its own part, so that what a coordinator sends does not
//! grow with the square of the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_net::Routes;
use lockstep_protocol::{
    AttemptPlan, Exchange, PartitionId, Rank, ResumeFrom, SavedFile, SegmentToRead, Sources, WorkerInfo,
};

use crate::ledger::{MemberRecord, Plan};

pub(super) struct MemberPlans {
    plan: Arc<Plan>,
    pub routes: Routes,
    pub machines: Arc<[u32]>,
    graph: Readers,
    /// Where the workers have each segment of the checkpoint to resume from. This is empty until the leader has looked.
    pub sources: Vec<Sources>,
}

impl MemberPlans {
    pub fn new(
        plan: Arc<Plan>,
        members: &[MemberRecord],
        edges: u64,
        exchange: Option<Exchange>,
    ) -> MemberPlans {
        let (member_count, machines) =
            (members.len(), number_machines(members.iter().map(|member| &member.worker)));
        MemberPlans {
            routes: Routes::choose(machines.clone(), edges, exchange),
            machines,
            graph: Readers::of(&plan.graph, &plan.owners, member_count),
            sources: Vec::new(),
            plan,
        }
    }

    /// Whether each segment of the checkpoint to resume from is known to be somewhere.
    pub fn has_all_sources(&self) -> bool {
        self.plan.resume_from.is_none()
            || (!self.sources.is_empty()
                && (self.plan.restore.is_some() || !self.sources.iter().any(Sources::is_empty)))
    }

    fn resume_from(&self, reader: Rank) -> Option<ResumeFrom> {
        let (checkpoint, taker) = self.plan.resume_from.as_ref()?;
        let mut by_writer = BTreeMap::<Rank, Vec<PartitionId>>::new();
        for (partition, _) in (0..).map(PartitionId).zip(&*self.plan.owners).filter(|(_, it)| **it == reader)
        {
            by_writer.entry(taker.owners[partition.index()]).or_default().push(partition);
        }
        let to_read = |(rank, partitions): (Rank, _)| {
            // A stored checkpoint has its files in the order of their ranks.
            let stored = self.plan.restore.as_ref().map(|stored| stored.files[rank.index()].path.clone());
            let sources = Sources { stored, ..self.sources.get(rank.index()).cloned().unwrap_or_default() };
            SegmentToRead { rank, partitions, sources }
        };
        Some(ResumeFrom { checkpoint: *checkpoint, segments: by_writer.into_iter().map(to_read).collect() })
    }

    pub fn plan_for(&self, rank: Rank, members: &[MemberRecord]) -> AttemptPlan {
        let with_address = |peer: Rank| (peer, members[peer.index()].worker.address.clone());
        AttemptPlan {
            attempt: self.plan.attempt,
            author: self.plan.author,
            members: members.len() as u32,
            machines: self.machines.clone(),
            rows: self.routes.rows() as u32,
            addresses: self.routes.neighbours(rank).map(with_address).collect(),
            owners: self.plan.owners.clone(),
            graph: self.graph.files_for(rank, &self.plan.graph),
            resume_from: self.resume_from(rank),
        }
    }
}

/// Returns the number of each worker's machine. Machines are numbered from 0 in the order of their first workers.
pub(in crate::job) fn number_machines<'a>(workers: impl Iterator<Item = &'a WorkerInfo>) -> Arc<[u32]> {
    let mut numbers = BTreeMap::new();
    let number = |worker: &'a WorkerInfo| {
        let next = numbers.len() as u32;
        *numbers.entry(&worker.machine).or_insert(next)
    };
    workers.map(number).collect()
}

/// By rank, the positions in a list of the files that hold any of that member's partitions, ascending.
struct Readers(Vec<Vec<usize>>);

impl Readers {
    fn of(files: &[SavedFile], owners: &[Rank], members: usize) -> Readers {
        let mut positions = vec![Vec::new(); members];
        for (position, file) in files.iter().enumerate() {
            for owner in file.partitions.iter().filter_map(|partition| owners.get(partition.index())) {
                if positions[owner.index()].last() != Some(&position) {
                    positions[owner.index()].push(position);
                }
            }
        }
        Readers(positions)
    }

    fn files_for(&self, rank: Rank, files: &[SavedFile]) -> Vec<SavedFile> {
        self.0[rank.index()].iter().map(|&position| files[position].clone()).collect()
    }
}
