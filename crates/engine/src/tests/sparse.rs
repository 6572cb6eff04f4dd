//! Supersteps in which few vertices send.

use lockstep_graph::{Alone, Block, Chunk};
use lockstep_program::{Messages, Parameters, Program, Sum, Vertex, Weights};
use lockstep_protocol::Exchange::Relayed;

use super::cluster::{Cluster, Edge, THREE};
use super::{scramble, serial};
use crate::dense::rows::{Piece, RowMap};
use crate::{PageBuffer, PageKind, Pager};

const HUBS: u64 = 60;
const SPEAKERS: u64 = 2 * HUBS;
const SUPERSTEPS: u64 = 200;

/// Hubs and as many other speakers, all of whose edges lead to a few listeners, beside `idle_edges` that
/// carry nothing. Half of those are of hubs too. Sums are exact if the `unit` of weight is whole.
fn graph(idle_edges: u64, unit: f64) -> Vec<Edge> {
    let anywhere = |bits: u64| SPEAKERS + scramble(bits) % (idle_edges / 4);
    let degree = |speaker| if speaker < HUBS { 300 } else { 5 };
    let spoken =
        (0..SPEAKERS).flat_map(|id| (0..degree(id)).map(move |nth| (id, anywhere((id + nth) % 200))));
    let idle = (0..idle_edges).map(|nth| {
        let source = if nth % 2 == 0 { anywhere(!(nth / 1000)) } else { anywhere(nth << 20) };
        (source, anywhere(nth << 40))
    });
    let weigh = |((source, target), nth)| (source, target, (scramble(nth) % 50) as f64 * unit);
    spoken.chain(idle).zip(0..).map(weigh).collect()
}

/// In each superstep a few speakers send, so many `TIMES`, and all others only note what they hear.
struct Murmur<const TIMES: u64>;

impl<const TIMES: u64> Program for Murmur<TIMES> {
    type Value = u64;
    type Message = f64;
    type Combiner = Sum<f64>;
    type Aggregator = ();

    const WEIGHTS: Weights = Weights::Any;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Self)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        *vertex.value = scramble(*vertex.value ^ messages.combined().to_bits() ^ vertex.superstep());
        if vertex.id() >= SPEAKERS || vertex.superstep() == SUPERSTEPS {
            vertex.vote_to_halt();
        } else if (vertex.id() + vertex.superstep()) % 30 < 1 + u64::from(vertex.id() >= HUBS) * 4 {
            (0..TIMES).for_each(|nth| vertex.send_to_neighbours((vertex.id() + nth) as f64));
        }
    }

    fn along_edge(&self, message: f64, weight: f64) -> f64 {
        message * weight
    }
}

const CRAMPED: Cluster = Cluster { has_memory_for_index: false, ..THREE };

#[test]
fn a_few_hubs_and_others_that_send_match_a_serial_run() {
    let edges = graph(60_000, 1.0);
    let (values, messages) = serial::run(Murmur::<2>, &edges);
    for cluster in
        [THREE, Cluster { combine: false, ..THREE }, Cluster { members: 5, exchange: Relayed, ..THREE }]
    {
        let outcome = cluster.run(Murmur::<2>, &edges).unwrap();
        assert!(outcome.values == values && outcome.totals.messages_received == messages);
    }
}

#[test]
fn rounding_does_not_depend_on_whether_or_when_edges_were_indexed() {
    let edges = graph(60_000, 1.0 / 7.0);
    let run = |cluster: Cluster| cluster.run(Murmur::<1>, &edges).unwrap();
    let (plain, stopped) = (run(THREE), run(Cluster { stop_at: Some(SUPERSTEPS / 2), ..THREE }));
    assert!(plain.values != serial::run(Murmur::<1>, &edges).0, "the order of folds is meant to show");
    assert!(plain.values == run(CRAMPED).values);
    assert!(plain.values == run(Cluster { resume_from: &stopped.snapshots, threads: 3, ..THREE }).values);
}

#[test]
fn the_work_of_sparse_supersteps_does_not_grow_with_the_graph() {
    let late_work = |cluster: Cluster, idle_edges| -> u64 {
        cluster.run(Murmur::<1>, &graph(idle_edges, 1.0)).unwrap().work[SUPERSTEPS as usize / 2..]
            .iter()
            .sum()
    };
    let small = late_work(THREE, 60_000);
    assert!(late_work(THREE, 480_000) < small / 10 * 11);
    assert!(late_work(CRAMPED, 480_000) > small * 2, "without an index it does");
}

#[test]
fn a_rows_mirror_is_found_in_any_block_and_beyond_16_bits() {
    let (sources, targets) = (0..250_000).map(|nth| (nth % 100_000, scramble(nth) % 200_000)).collect();
    let chunk = Chunk { sources, targets, ..Chunk::default() };
    let blocks = Alone::build(&chunk, &Alone::cut(&chunk, 64, 1, false)).remove(0).blocks;
    let blocks = Vec::from_iter(blocks.iter().map(Block::view));
    let pieces = (0..)
        .zip(&blocks)
        .flat_map(|(source, block)| block.classes().map(move |rows| Piece { source, rows: rows.range() }));
    let mirrors = Vec::from_iter(blocks.iter().flat_map(|block| block.targets.iter().map(|id| id as u32)));
    let page =
        RowMap::write(pieces.collect(), &mirrors, &Pager::new(Default::default()), PageKind::Tape).unwrap();
    let mut buffer = PageBuffer::default();
    let maps = Vec::from_iter(RowMap::read(&page, &mut buffer).unwrap().by_source());
    assert_eq!(maps.len(), blocks.len());
    for (number, map) in maps {
        let rows = Vec::from_iter((0..blocks[number].row_count() as u32).step_by(3));
        assert!(map.mirrors_of(&rows).map(u64::from).eq(blocks[number].targets.iter().step_by(3)));
    }
}
