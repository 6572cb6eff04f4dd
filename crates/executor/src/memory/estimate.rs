//! Estimates the size of a member's share before there is a plan that counts it.
//!
//! A job is admitted by the low estimate, so that none is refused that would fit. A refusal advises the high one, so that
//! following the advice once is enough.

use lockstep_engine::{Counts, PagedPartition};
use lockstep_graph::Partitioning;

use super::Budget;
use crate::load::Survey;
use crate::member::Assignment;

/// A count that comes from a sample may be too low by one part in this many.
const SAMPLING_SHARE: u64 = 8;
/// An id takes at least about this much in a packed list.
const LEAST_ID_BYTES: u64 = 2;
/// Even a web crawl in the order of its URLs has a row for this many edges.
pub(super) const MOST_EDGES_A_ROW: u64 = 6;

#[derive(Clone, Copy)]
pub(super) struct Estimate {
    pub low: Counts,
    /// This holds for the largest share of any member, if that has as many partitions as this one.
    pub high: Counts,
}

impl Estimate {
    pub fn exact(counts: Counts) -> Estimate {
        Estimate { low: counts, high: counts }
    }
}

impl Budget {
    fn counts(&self, assignment: &Assignment, edges: u64, vertices: u64, rows: u64, id_bytes: u64) -> Counts {
        Counts {
            partitions: assignment.partitions().count() as u64,
            partition_bytes: edges * (2 + self.weight_bytes)
                + rows * id_bytes
                + vertices.min(edges) * (4 + id_bytes),
            resident_bytes: vertices * id_bytes,
            vertices,
            edges,
            rows,
            ..Counts::default()
        }
    }

    pub(super) fn least_counts(&self, assignment: &Assignment, edges: u64, vertices: u64) -> Counts {
        let low = self.counts(assignment, edges, vertices, edges / MOST_EDGES_A_ROW, LEAST_ID_BYTES);
        Counts { senders: low.rows.min(vertices / 2), receive_map_mirrors: low.rows / 2, ..low }
    }

    /// Returns the low estimate of an even share of a graph that has so many `edges`, and so many `vertices` by a sample.
    pub(super) fn least_even_share(&self, assignment: &Assignment, edges: u64, vertices: u64) -> Counts {
        let (owned, partitions) =
            (assignment.partitions().count() as u64, assignment.plan.owners.len() as u64);
        let [edges, vertices] =
            [edges, vertices - vertices / SAMPLING_SHARE].map(|all| all / partitions * owned);
        self.least_counts(assignment, edges, vertices)
    }

    /// This member's partitions will keep `string_bytes` of string ids.
    pub(super) fn estimate_from_survey(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        string_bytes: u64,
    ) -> Estimate {
        let partitioning = &survey.partitioning;
        let with_partitioning = |counts: Counts| Counts {
            resident_bytes: counts.resident_bytes + string_bytes,
            hubs: partitioning.hubs().ids().len() as u64,
            largest_partition_vertices: partitioning.vertices().iter().copied().max().unwrap_or(0),
            ..counts
        };
        let [edges, vertices] =
            [partitioning.edges(), partitioning.vertices()].map(|it| own_sum(assignment, it));
        let low = with_partitioning(self.least_counts(assignment, edges, vertices));

        let [edges, vertices] =
            [partitioning.edges(), partitioning.vertices()].map(|it| largest_sum(assignment, it));
        let high =
            with_partitioning(self.counts(assignment, edges, vertices, edges, widest_id_bytes(partitioning)));
        let name_bytes = if survey.renumbering.is_some() { vertices * size_of::<u64>() as u64 } else { 0 };
        let largest_partition_edges =
            partitioning.edges().iter().max().map_or(0, |most| most + most / SAMPLING_SHARE);
        let leaving_edges = (edges as f64 * survey.leaving_fraction) as u64;
        let high = Counts {
            // The output needs the strings once more for each column of ids.
            resident_bytes: high.resident_bytes
                + string_bytes * (1 + self.id_columns)
                + 2 * string_bytes / SAMPLING_SHARE
                + name_bytes
                + hub_degree_bytes(high),
            in_edges: (edges as f64 * survey.in_edge_skew.min(assignment.mesh.members() as f64)) as u64,
            senders: vertices.min(edges),
            has_wide_weights: true,
            largest_partition_rows: largest_partition_edges,
            largest_partition_edges,
            ..high
        };
        Estimate {
            low,
            high: with_most_mirrors(assignment, partitioning, high, leaving_edges, self.most_threads),
        }
    }

    pub(super) fn estimate_from_partitions<'a>(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        partitions: impl Iterator<Item = &'a PagedPartition> + Clone,
    ) -> Estimate {
        let string_bytes = partitions.clone().map(|it| it.strings.heap_bytes() as u64).sum();
        let Estimate { low, high } = self.estimate_from_survey(assignment, survey, string_bytes);
        let counted = Counts::of_partitions(partitions);
        let Counts { vertices, hubs, largest_partition_vertices, .. } = low;
        let low = Counts {
            resident_bytes: counted.resident_bytes + vertices * LEAST_ID_BYTES,
            vertices,
            receive_map_mirrors: (counted.rows / 2).min(vertices * assignment.mesh.members() as u64),
            hubs,
            largest_partition_vertices,
            ..counted
        };
        Estimate { low, high }
    }
}

/// Each partition counts its edges from each hub.
pub(super) fn hub_degree_bytes(counts: Counts) -> u64 {
    counts.partitions * counts.hubs * size_of::<u32>() as u64
}

/// Bounds what arrives at a member, given about how many of its edges lead out of their partitions.
fn with_most_mirrors(
    assignment: &Assignment,
    partitioning: &Partitioning,
    counts: Counts,
    leaving_edges: u64,
    threads: u32,
) -> Counts {
    let (mesh, leaving_edges) = (&assignment.mesh, leaving_edges + leaving_edges / SAMPLING_SHARE);
    let arrivals = leaving_edges.min(counts.vertices * mesh.members() as u64);
    let receive_map_mirrors = (counts.vertices + arrivals).min(counts.vertices * mesh.members() as u64);
    // A relay takes as many in again, though its own relays have combined some.
    let relayed_mirrors =
        if mesh.routes().combines_for_others(mesh.rank()) { receive_map_mirrors } else { 0 };
    let all_vertices: u64 = partitioning.vertices().iter().sum();
    Counts {
        receive_map_mirrors: receive_map_mirrors + relayed_mirrors,
        ghosts: leaving_edges.min(all_vertices * u64::from(threads)),
        arrivals,
        ..counts
    }
}

/// Returns the bytes that any id takes in a packed list. The last range has no known end, so it may hold wider ids.
fn widest_id_bytes(partitioning: &Partitioning) -> u64 {
    let starts = partitioning.in_id_order().iter().map(|&partition| partitioning.start_of(partition));
    let greatest = starts.filter(|&start| start < u64::MAX).max().unwrap_or(0);
    if (1..1 << 30).contains(&greatest) { 4 } else { 8 }
}

fn own_sum(assignment: &Assignment, by_partition: &[u64]) -> u64 {
    assignment.partitions().map(|partition| by_partition[partition.index()]).sum()
}

/// Returns the most that any member would have if it had as many partitions as this one, with a margin for sampling.
fn largest_sum(assignment: &Assignment, by_partition: &[u64]) -> u64 {
    let mut by_member = vec![(0, 0); assignment.mesh.members()];
    for (owner, count) in assignment.plan.owners.iter().zip(by_partition) {
        let (sum, partitions) = &mut by_member[owner.index()];
        (*sum, *partitions) = (*sum + count, *partitions + 1);
    }
    let means = by_member.into_iter().map(|(sum, partitions): (u64, u64)| sum.div_ceil(partitions.max(1)));
    let sum = means.max().unwrap_or(0) * assignment.partitions().count() as u64;
    sum + sum / SAMPLING_SHARE
}
