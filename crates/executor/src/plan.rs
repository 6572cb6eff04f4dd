//! Makes the kind of [`Plan`] that an attempt needs, within the memory budget.

use lockstep_engine::{BuiltEdges, Error, Intent, KeptPlan, Mirroring, OwnGraph, Plan, Result, Succession};
use lockstep_protocol::{Attempt, Footprint, Rank, ResumeFrom};

use crate::load::{Partitions, Survey};
use crate::member::Assignment;
use crate::memory::{self, Budget};
use crate::save::Segments;

/// What a plan is for.
pub enum Purpose<'a> {
    /// See [`Plan::agree_for`].
    Supersteps {
        by_mirror: bool,
        lumps_sinks_for: u64,
        /// A plan by mirror can then be [kept](KeptPlan) for later attempts.
        may_last: bool,
        /// The whole job has so many supersteps, if the program declares that.
        count: Option<u64>,
        /// Whether the members have built all partitions in this attempt.
        has_built_all: bool,
    },
    /// The vertices come from this final checkpoint, so the member may lack any of its partitions.
    Writing(&'a Segments, &'a ResumeFrom),
    /// See [`Plan::agree_on_listed`].
    Contracting,
}

impl Purpose<'_> {
    fn supersteps_left(&self, assignment: &Assignment) -> Option<u64> {
        let Purpose::Supersteps { count, .. } = *self else { return Some(0) };
        let done = assignment.plan.resumed_from().map_or(0, |checkpoint| checkpoint.superstep);
        count.map(|count| count.saturating_sub(done))
    }
}

/// All members call this together, with the partitions that they have acquired. This takes the `kept` plan,
/// unless it is interrupted before the members know what to do with it.
pub fn agree(
    assignment: &Assignment,
    budget: &Budget,
    survey: &Survey,
    partitions: Partitions,
    purpose: Purpose,
    kept: &mut Option<KeptPlan>,
) -> Result<Plan> {
    let (mesh, partitioning, owners) =
        (&assignment.mesh, survey.partitioning.clone(), assignment.plan.owners.to_vec());
    // A member that has missed an attempt may have its graph from an earlier reading of the input than the others.
    let input_digest = survey.input_digest;
    let check_same_input = || {
        let common = mesh.all_reduce(Some(input_digest), |one, other| one.filter(|_| one == other))?;
        common.map(drop).ok_or_else(Error::input_changed)
    };
    let may_last = matches!(purpose, Purpose::Supersteps { by_mirror: true, may_last: true, .. });
    *kept = kept.take().and_then(|kept| kept.fitted_to(&partitions));
    let holds_edges = matches!(purpose, Purpose::Supersteps { .. });
    let is_all_new =
        mesh.attempt() <= Attempt(1) || matches!(purpose, Purpose::Supersteps { has_built_all: true, .. });
    let succession = match (is_all_new, may_last) {
        // Nobody has a plan to offer, and the check can come later. So a member writes its tape while others still build.
        (true, _) => None,
        (false, true) => Succession::agree(
            mesh,
            kept.as_ref(),
            OwnGraph { input_digest, partitions: &partitions },
            &owners,
            purpose.supersteps_left(assignment),
        )?,
        (false, false) => check_same_input().map(|()| None)?,
    };
    let kept = kept.take().filter(|_| succession.is_some());
    let of_input = |mut plan: Plan| {
        plan.input_digest = input_digest;
        plan
    };
    let mut plan = match purpose {
        Purpose::Supersteps { by_mirror, lumps_sinks_for, .. } => {
            // The admission undoes this unless the limit has room for it.
            memory::keep_freed_memory();
            let room = budget.admit_built(assignment, survey, partitions.iter().map(|(_, it)| &**it))?;
            let lasts = may_last && has_room_to_keep(assignment, budget);
            if let Some(succession) = succession {
                let plan = Plan::succeed(mesh, (&succession, kept), partitioning, partitions, lasts, &room)?;
                if mesh.rank() == Rank(0) {
                    let (guests, newcomers) = (succession.guests(), succession.newcomers());
                    tracing::info!(guests, newcomers, "the workers have kept their plans");
                }
                Ok(of_input(plan))
            } else {
                let mirroring = match (by_mirror, lasts) {
                    (false, _) => Mirroring::None,
                    (true, false) => Mirroring::ForThisAttempt,
                    (true, true) => Mirroring::Lasting,
                };
                let intent = Intent { mirroring, lumps_sinks_for, input_digest };
                Plan::agree_for(mesh, partitioning, owners, partitions, intent, &room).map(of_input)
            }
        }
        Purpose::Writing(segments, from) => {
            let lists = segments.read_vertex_lists(assignment, budget, from, &partitioning, &partitions)?;
            Plan::agree_on_vertex_lists(mesh, partitioning, owners, lists, budget.pager)
        }
        Purpose::Contracting => {
            Plan::agree_on_listed(mesh, partitioning, owners, partitions, budget.pager).map(of_input)
        }
    }?;
    if holds_edges {
        check_edges(survey, &plan)?;
    } else if is_all_new {
        check_same_input()?;
    }
    plan.signedness = survey.ids.signedness();
    Ok(plan)
}

/// Compares the edges that all members' partitions hold with those that were read, and with those that the `plan` follows.
fn check_edges(survey: &Survey, plan: &Plan) -> Result<()> {
    let BuiltEdges { held, merged } = plan.built_edges;
    match survey.edges {
        Some(read) if read != held + merged => Err(Error::WrongGraph(format!(
            "{read} edges were read, but the partitions were built of {}",
            held + merged
        ))),
        _ if plan.edges != held => Err(Error::WrongGraph(format!(
            "the partitions hold {held} edges, but the plan has {}",
            plan.edges
        ))),
        _ => Ok(()),
    }
}

/// A plan is kept only where that cannot make a job fail, or slow it down. All pages must fit in memory, with a quarter to spare for
/// the lists of mirrors. They must also fit a second time, if need be on scratch, since the next attempt loads beside them.
fn has_room_to_keep(assignment: &Assignment, budget: &Budget) -> bool {
    let owned = assignment.partitions().count();
    assignment.footprint().is_some_and(|footprint| {
        let page_bytes = footprint.page_bytes * owned as u64;
        footprint.memory_bytes(owned as u64) + page_bytes + page_bytes / 4 <= budget.limit_bytes()
            && budget.capacity(Footprint { page_bytes: 2 * footprint.page_bytes, ..footprint }) >= owned
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use lockstep_engine::PagedPartition;
    use lockstep_formats::IdsSeen;
    use lockstep_graph::{Alone, Chunk};
    use lockstep_net::Mesh;
    use lockstep_protocol::{PartitionId, Rank, Resources};

    use super::*;
    use crate::member::fixture;

    /// Each has an attempt, and whether it has built all partitions. The checks come at different times in them.
    const OCCASIONS: [(u32, bool); 3] = [(1, true), (2, true), (2, false)];

    /// Two members plan with partitions that fit together, and with these digests of what they were built from. They hold
    /// 100 edges, of so many that were `read`.
    fn plan_with(
        digests: [u64; 2],
        read: u64,
        (attempt, has_built_all): (u32, bool),
    ) -> Vec<Result<u64, String>> {
        let ring =
            Chunk { sources: (0..100).collect(), targets: (1..100).chain([0]).collect(), ..Chunk::default() };
        let partitioning = Arc::new(Alone::cut(&ring, 1, 2, false));
        let pager = lockstep_engine::Pager::new(Default::default());
        let paged = |partition| Arc::new(PagedPartition::new(partition, &partitioning, &pager).unwrap());
        let partitions = Vec::from_iter(Alone::build(&ring, &partitioning).into_iter().map(paged));
        let meshes =
            Mesh::on_loopback_as([0, 0].into(), 1, Attempt(attempt), Duration::from_secs(60)).unwrap();
        let resources = Resources {
            local_address: String::new(),
            worker: String::new(),
            store_url: String::new(),
            threads: 1,
            memory_bytes: 1 << 40,
            scratch_bytes: 1 << 40,
            scratch: Default::default(),
            build: Default::default(),
        };
        let member = |mesh: Mesh| {
            let rank = mesh.rank().index();
            let (control_channel, plan) = fixture::job_on([Rank(0), Rank(1)]);
            let survey = Survey {
                partitioning: partitioning.clone(),
                chunk_bytes: 0,
                renumbering: None,
                method: None,
                subgraph: Default::default(),
                ids: IdsSeen::default().decide().unwrap(),
                input_digest: digests[rank],
                edges: Some(read),
                leaving_fraction: 1.0,
                in_edge_skew: 1.0,
            };
            let (assignment, budget) =
                (Assignment::new(plan, mesh, control_channel), Budget::for_preparing(&resources, false));
            let own = vec![(PartitionId(rank as u32), partitions[rank].clone())];
            let plan = agree(
                &assignment,
                &budget,
                &survey,
                own,
                Purpose::Supersteps {
                    by_mirror: false,
                    lumps_sinks_for: 0,
                    may_last: false,
                    count: None,
                    has_built_all,
                },
                &mut None,
            );
            // Its links must stay up until the other member has its answer too.
            (assignment, plan.map(|plan| plan.vertices).map_err(|error| format!("{error:?}")))
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(meshes.into_iter().map(|mesh| scope.spawn(move || member(mesh))));
            let ended = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()));
            ended.into_iter().map(|(_, outcome)| outcome).collect()
        })
    }

    #[test]
    fn a_member_whose_partitions_are_from_another_reading_of_the_input_fails_the_job() {
        for occasion in OCCASIONS {
            assert_eq!(plan_with([7, 7], 100, occasion), [Ok(100), Ok(100)]);
            assert_eq!(
                plan_with([7, 8], 100, occasion),
                [(); 2].map(|()| Err(format!("{:?}", Error::input_changed())))
            );
        }
    }

    #[test]
    fn all_members_refuse_partitions_with_an_edge_more_or_less_than_was_read() {
        for (read, occasion) in [99, 101].into_iter().flat_map(|read| OCCASIONS.map(|it| (read, it))) {
            let why = format!("{read} edges were read, but the partitions were built of 100");
            assert_eq!(
                plan_with([7, 7], read, occasion),
                [(); 2].map(|()| Err(format!("WrongGraph({why:?})")))
            );
        }
    }
}
