//! Strong components by trimming, a forward-backward search from a pivot, and colouring (Slota, Rajamanickam and Madduri, 2014).
//!
//! A vertex is *live* until its component is found. Each round first trims the live vertices that no live edge enters or
//! leaves. The rest take the least *colour* that reaches them. A vertex that keeps its own colour is a *root*, and its
//! component is whatever reaches it within that colour. Colours are a hash of the ids, so that a vertex changes its colour
//! only a few times in any order of ids. In the first round only the pivot's colour spreads, to find a giant component cheaply.
//!
//! A phase calls only the vertices that it has reached, and most phases do so in any order once all have begun.

use lockstep_program::{
    Aggregate, Broadcast, Column, InEdges, Master, Max, Messages, Min, NamedColumn, Output, Parameters,
    Program, Rows, Signedness, Sum, Vertex, VertexId, record, split_mix,
};

use crate::order::Order;

/// Labels each vertex with the smallest id in its strong component.
pub struct StrongComponents {
    ids: Signedness,
    only_largest: bool,
}

// The phases of a round. Each lasts until no message is sent.
const TRIM: u32 = 0;
const ELECT: u32 = 1;
const COLOUR: u32 = 2;
const GATHER: u32 = 3;
// After the last round, vertices report their ids to their root, which chooses the smallest for them to copy.
const REPORT: u32 = 4;
const CHOOSE: u32 = 5;
const COPY: u32 = 6;
/// With `--largest`, the vertices are then counted at their smallest ids, a random part of them in each phase from this one on.
/// A last phase finds the greatest count.
const COUNT: u32 = 7;
/// A message counts in 32 bits, so such a part has about this many vertices at most.
const COUNTED_AT_ONCE: u64 = 1 << 31;

/// As a colour this is the last, so it is never news.
const NO_COLOUR: u64 = u64::MAX;

record! {
    /// It is written as its label.
    #[derive(Clone, Copy, Default)]
    pub struct Member {
        /// This is a live vertex's colour, then its root's id, and in the end the result.
        label: u64,
        /// These count the edges from and to live vertices, up to a limit that they then keep. In the end they are the
        /// high and the low half of a component's size.
        live_in_edges: u32,
        live_out_edges: u32,
        is_found: bool,
    }
}

impl Program for StrongComponents {
    type Value = Member;
    /// A colour or an id's sort key, and how many live in-edges and out-edges the receiver has lost.
    type Message = (u64, u32, u32);
    type Combiner = (Min<u64>, Sum<u32>, Sum<u32>);
    /// The best candidate's degrees and id, the live vertices, the phase with its first superstep, and the round with its pivot.
    type Aggregator = (Max<(u64, VertexId)>, Sum<u64>, Broadcast<(u32, u64)>, Broadcast<(u64, VertexId)>);

    const IN_EDGES: InEdges = InEdges::Followed;
    const SENDS_BY_ID: bool = true;
    const REQUESTS: bool = true;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let only_largest = parameters.optional("largest")?.unwrap_or(false);
        Ok(StrongComponents { ids: parameters.signedness(), only_largest })
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let (.., (phase, first_superstep), _) = *vertex.aggregated();
        let (begins, (heard, lost_in_edges, lost_out_edges)) =
            (vertex.superstep() == first_superstep, messages.combined());
        vertex.vote_to_halt();
        if phase >= COUNT {
            return self.count(vertex, (phase, begins), lost_in_edges);
        }
        if phase >= REPORT {
            return self.name_component(vertex, (phase, begins), heard);
        }
        if vertex.superstep() == 0 {
            let count = |edges: u64| edges.try_into().unwrap_or(u32::MAX);
            (vertex.value.live_in_edges, vertex.value.live_out_edges) =
                (count(vertex.in_degree()), count(vertex.out_degree()));
        }
        if !vertex.value.is_found {
            let lose = |live: &mut u32, lost| *live -= if *live < u32::MAX { lost } else { 0 };
            lose(&mut vertex.value.live_in_edges, lost_in_edges);
            lose(&mut vertex.value.live_out_edges, lost_out_edges);
            search(vertex, (phase, begins), heard);
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        if master.has_messages() {
            return;
        }
        let ((_, candidate), live, (phase, _), (round, _)) = *master.aggregated;
        let next = match phase {
            ELECT if live == 0 => REPORT,
            GATHER => TRIM,
            COPY if !self.only_largest => return,
            COUNT.. if u64::from(phase - COUNT) == master.vertex_count().div_ceil(COUNTED_AT_ONCE) => return,
            _ => phase + 1,
        };
        if next == COLOUR {
            master.aggregated.3 = (round + 1, candidate);
        }
        master.aggregated.2 = (next, master.superstep() + 1);
        master.wake_all();
    }

    /// Only where each vertex sends once, so that the job's count of messages does not depend on its workers.
    fn takes_messages_early(&self, superstep: u64, aggregated: &Aggregate<Self>) -> bool {
        let (.., (phase, first_superstep), (round, _)) = *aggregated;
        superstep > first_superstep && (matches!(phase, TRIM | GATHER) || (phase, round) == (COLOUR, 1))
    }

    #[inline]
    fn is_idle(&self, member: &Member, &(.., (phase, _), _): &Aggregate<Self>) -> bool {
        phase < REPORT && member.is_found
    }

    /// With `--largest`, the last candidate is that component's size and its inverted sort key.
    fn rows(&self, members: &[Member], &((_, inverted_key), ..): &Aggregate<Self>) -> Rows {
        if !self.only_largest {
            return Rows { vertices: None, columns: Member::columns(members) };
        }
        let label = self.ids.sort_key(!inverted_key);
        let vertices = Vec::from_iter((0..members.len()).filter(|&vertex| members[vertex].label == label));
        Rows { columns: vec![("value", Column::U64(vec![label; vertices.len()]))], vertices: Some(vertices) }
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        vec!["candidate", "live vertices", "phase and its start", "round and its pivot"]
    }

    fn id_columns(&self) -> Vec<&'static str> {
        vec!["value"]
    }
}

/// Takes a live vertex through a superstep of a round.
#[inline]
fn search(vertex: &mut Vertex<StrongComponents>, (phase, begins): (u32, bool), heard: u64) {
    let (Member { label, live_in_edges, live_out_edges, .. }, (round, pivot)) =
        (*vertex.value, vertex.aggregated().3);
    let order = Order { pivot };
    let may_be_root = |id| round > 1 || id == pivot;
    match phase {
        TRIM if live_in_edges == 0 || live_out_edges == 0 => leave(vertex, vertex.id(), NO_COLOUR),
        ELECT => {
            let degrees = u64::from(live_in_edges) * u64::from(live_out_edges);
            vertex.aggregate(((degrees, vertex.id()), 1, (0, 0), (0, 0)));
        }
        COLOUR if begins && !may_be_root(vertex.id()) => vertex.value.label = NO_COLOUR,
        COLOUR if begins || heard < label => {
            vertex.value.label = if begins { order.label_of(vertex.id()) } else { heard };
            vertex.send_to_neighbours((vertex.value.label, 0, 0));
        }
        GATHER if begins && may_be_root(vertex.id()) && label == order.label_of(vertex.id()) => {
            leave(vertex, vertex.id(), backwards(label))
        }
        GATHER if heard != NO_COLOUR && heard == backwards(label) => leave(vertex, order.id_of(label), heard),
        _ => {}
    }
}

/// Returns a colour as it is sent against the edges. No edge leads to a greater colour, so a vertex must hear the greatest.
/// The last colour has spread to nobody, and stays as it is.
fn backwards(colour: u64) -> u64 {
    (!colour).wrapping_sub(1)
}

/// Puts a live vertex in the component of a `root`, and tells its neighbours.
#[inline]
fn leave(vertex: &mut Vertex<StrongComponents>, root: VertexId, colour: u64) {
    (vertex.value.label, vertex.value.is_found) = (root, true);
    vertex.send_to_in_neighbours((colour, 0, 1));
    vertex.send_to_neighbours((NO_COLOUR, 1, 0));
}

impl StrongComponents {
    fn count(&self, vertex: &mut Vertex<Self>, (phase, begins): (u32, bool), counted: u32) {
        let (part, parts) = (u64::from(phase - COUNT), vertex.vertex_count().div_ceil(COUNTED_AT_ONCE));
        let Member { label, live_in_edges: high, live_out_edges: low, .. } = *vertex.value;
        let earlier = if begins && part == 0 { 0 } else { u64::from(high) << 32 | u64::from(low) };
        let size = earlier + u64::from(counted);
        (vertex.value.live_in_edges, vertex.value.live_out_edges) = ((size >> 32) as u32, size as u32);
        if begins && split_mix(vertex.id()) % parts == part {
            vertex.send(label, (NO_COLOUR, 1, 0));
        }
        if part == parts && size > 0 {
            vertex.aggregate(((size, !self.ids.sort_key(label)), 0, (0, 0), (0, 0)));
        }
    }

    fn name_component(&self, vertex: &mut Vertex<Self>, (phase, begins): (u32, bool), heard: u64) {
        let (key, label) = (self.ids.sort_key(vertex.id()), vertex.value.label);
        match phase {
            REPORT if begins => {
                // From here on, this says whether the label is final once all have reported.
                vertex.value.is_found = label == vertex.id();
                if key < self.ids.sort_key(label) {
                    vertex.send(label, (key, 0, 0));
                }
            }
            REPORT => vertex.value.label = self.ids.sort_key(heard),
            CHOOSE if !vertex.value.is_found => vertex.request(label),
            _ => vertex.value.label = vertex.response().map_or(label, |root| root.label),
        }
    }
}

impl Output for Member {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        vec![("value", Column::U64(values.iter().map(|member| member.label).collect()))]
    }
}

#[cfg(test)]
mod tests {
    use lockstep_program::{Harness, Random};

    use super::*;

    #[test]
    fn two_vertices_share_a_label_if_each_reaches_the_other() {
        for seed in 0..300 {
            let mut dice = Random::new(seed, 0, 0);
            let edge = |_| {
                let near = dice.below(60);
                (near + 2, near + dice.below(5))
            };
            let edges = Vec::from_iter((0..seed).map(edge));
            let mut reach = Vec::from_iter((0..64).map(|id| 1u64 << id));
            for &(from, to) in edges.iter().cycle().take(64 * edges.len()) {
                reach[from as usize] |= reach[to as usize];
            }
            let report = Harness::<StrongComponents>::from_options(&[]).unwrap().edges(edges).run().unwrap();
            for (id, member) in report.values {
                let least = (0..64).find(|&other| reach[other as usize] == reach[id as usize]);
                assert_eq!(Some(member.label), least, "seed {seed}");
            }
        }
    }
}
