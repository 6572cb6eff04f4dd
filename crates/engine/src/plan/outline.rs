//! Divides a member's rows into [stripes](crate::dense::stripe) by their targets' partitions, and puts those in order.

use std::cmp::Reverse;
use std::sync::Arc;

use lockstep_graph::{BlockView, Partitioning};
use lockstep_net::{Mesh, Routes};
use lockstep_protocol::{PartitionId, Rank};

use crate::dense::stripe::{STRIPE_MIRRORS, SendMap};
use crate::frames::Tape;
use crate::{PageBuffer, PagedPartition, ReadAhead, Result, parallel_map_on};

/// There are at least this many, so that threads end at about the same time.
const STRIPES_A_THREAD: u64 = 4;
/// A thread that works on a block holds it, a tile of it, and its runs of rows.
const BLOCK_COPIES: u64 = 3;

/// When a partition's mirrors are sent. All members of a row agree on the turns of other rows' partitions, so each
/// relay buffer gets its batches at about the same time, and can leave while the row still computes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// Rows are served from the next one on, so that they do not all send to the same machine. Within a row the
    /// owners alternate, which keeps all relays and links at work.
    OtherRow { row: usize, nth_of_owner: u32, owner: usize },
    /// These come last, since they need no relay. See [`turn_of`] for their order.
    OwnRow(u32),
}

/// A stripe that has no mirrors yet.
pub(super) struct Outline<'a> {
    /// The earliest of its targets' turns, so that no relay buffer waits for it longer than for the rest of the row.
    turn: Turn,
    pub rows: u64,
    edges: u64,
    pub targets: &'a [PartitionId],
}

/// Spreads the stripes that a member keeps for itself evenly among those that it sends. Its own take the most reading and the others
/// the most sending, so a tape on scratch then keeps the disk and the network at work together.
pub(super) fn interleave(outlines: Vec<Outline>) -> Vec<Outline> {
    let is_own = |outline: &Outline| outline.turn == Turn::OwnRow(u32::MAX);
    let cost = |outline: &Outline| if is_own(outline) { outline.edges } else { outline.rows };
    let mut sums = [0, 0];
    let with_start = |outline| {
        let sum = &mut sums[usize::from(is_own(&outline))];
        (std::mem::replace(sum, *sum + u128::from(cost(&outline))), outline)
    };
    let mut outlines = Vec::from_iter(outlines.into_iter().map(with_start));
    outlines.sort_by_key(|(start, outline)| start * sums[usize::from(!is_own(outline))]);
    outlines.into_iter().map(|(_, outline)| outline).collect()
}

/// What a member has for one partition.
#[derive(Clone, Copy)]
struct Load {
    turn: Turn,
    rows: u64,
    edges: u64,
}

/// Returns the member that combines the mirrors which lead `from` one member to a partition's `owner`. A member that is alone in
/// its row has nothing to combine its mirrors with, and sends them to their owner.
pub(super) fn relay_between(routes: &Routes, from: Rank, owner: Rank) -> Rank {
    if routes.combines_for_others(from) { routes.relay(from, owner) } else { owner }
}

/// Peers come first, from the next rank on, so that the network works while this member does its `own`.
pub(super) fn turn_of(own: Rank, relay: Rank) -> u32 {
    relay.0.wrapping_sub(own.0 + 1)
}

/// The partitions of one of this member's tapes, among all.
pub(super) struct Placement<'a> {
    pub mesh: &'a Mesh,
    pub own: &'a [(PartitionId, Arc<PagedPartition>)],
    pub partitioning: &'a Partitioning,
    pub owners: &'a [Rank],
    pub tape: Tape,
    /// Whether relays combine the tape's mirrors with those of the row. Otherwise they pass its batches on unread.
    pub is_combined: bool,
    /// Whether the rows whose targets are in their own partition are to have mirrors too.
    pub wants_inner_rows: bool,
}

impl<'a> Placement<'a> {
    fn relay_of(&self, partition: PartitionId) -> Rank {
        let owner = self.owners[partition.index()];
        if self.is_combined { relay_between(self.mesh.routes(), self.mesh.rank(), owner) } else { owner }
    }

    /// Returns the turn of every partition, in the order of their ids.
    fn turns(&self) -> Vec<Turn> {
        let (rows, members, own_row) = (
            self.mesh.routes().rows(),
            self.mesh.routes().members(),
            self.mesh.routes().row_of(self.mesh.rank()),
        );
        let mut counts = vec![0; members];
        let turn = |&partition: &PartitionId| {
            let owner = self.owners[partition.index()];
            counts[owner.index()] += 1;
            match (self.mesh.routes().row_of(owner) + rows - own_row) % rows {
                0 => Turn::OwnRow(turn_of(self.mesh.rank(), owner)),
                // A stripe may reach into many rows, so each row also starts with a different owner.
                row => Turn::OtherRow {
                    row,
                    nth_of_owner: counts[owner.index()],
                    owner: (owner.index() + members - own_row * members / rows) % members,
                },
            }
        };
        self.partitioning.in_id_order().iter().map(turn).collect()
    }

    /// Maps each block, with the numbers of its shard and of itself, and with its partition.
    pub fn map_blocks<U: Send>(
        &self,
        working_bytes: u64,
        map: impl Fn((u32, u32), PartitionId, BlockView) -> Result<U> + Sync,
    ) -> Result<Vec<U>> {
        let mut blocks = Vec::new();
        for (shard, (id, partition)) in (0..).zip(self.own) {
            blocks.extend((0..).zip(&partition.own.pages).map(|(number, page)| ((shard, number), *id, page)));
        }
        let pages = blocks.iter().map(|(.., block)| block.page());
        let largest_bytes = pages.clone().map(|page| page.len() as u64).max().unwrap_or(0);
        let (threads, ahead) =
            ((working_bytes / (largest_bytes * BLOCK_COPIES + 1)).max(1), ReadAhead::new(pages));
        parallel_map_on(threads as usize, &blocks, |buffer, &(place, id, page)| {
            self.mesh.interrupt().check()?;
            ahead.reach(page.page());
            map(place, id, page.read(buffer)?)
        })
    }

    /// Returns the stripes in the order in which they are best done, and the edges that lead to each partition.
    pub fn outline(&self) -> Result<(Vec<Outline<'a>>, Vec<u64>)> {
        let (targets, mut buffer) = (self.partitioning.in_id_order(), PageBuffer::default());
        let (mut rows, mut edges) = (vec![0; targets.len()], vec![0; targets.len()]);
        for (id, partition) in self.own {
            partition.visit_outgoing(&mut buffer, |outgoing| {
                if self.wants_inner_rows || *id != outgoing.target {
                    rows[outgoing.target.index()] += outgoing.rows;
                    edges[outgoing.target.index()] += outgoing.edges;
                }
            })?;
        }
        let load = |(target, turn): (&PartitionId, Turn)| Load {
            turn,
            rows: rows[target.index()],
            edges: edges[target.index()],
        };
        let loads = Vec::from_iter(targets.iter().zip(self.turns()).map(load));

        let (threads, all_edges) = (rayon::current_num_threads() as u64, edges.iter().sum());
        let most_edges = if threads == 1 { all_edges } else { all_edges / (threads * STRIPES_A_THREAD) };
        let mut outlines = Vec::new();
        self.divide(targets, &loads, most_edges, &mut outlines);
        outlines.sort_by_key(|outline| outline.turn);
        if threads > 1 {
            let for_other_rows =
                outlines.partition_point(|outline| matches!(outline.turn, Turn::OtherRow { .. }));
            outlines[for_other_rows..].sort_by_key(|outline| Reverse(outline.edges.ilog2()));
        }
        Ok((outlines, edges))
    }

    /// There is one of the `loads` for each of the `targets`, which are neighbours in the order of ids.
    fn divide(
        &self,
        targets: &'a [PartitionId],
        loads: &[Load],
        most_edges: u64,
        outlines: &mut Vec<Outline<'a>>,
    ) {
        let (rows, edges) =
            loads.iter().fold((0, 0), |(rows, edges), load| (rows + load.rows, edges + load.edges));
        // Mirrors are not known yet. They are no more than the vertices, and no more than the rows.
        let mirrors =
            u64::min(rows, targets.iter().map(|target| self.partitioning.vertices()[target.index()]).sum());
        if targets.len() == 1 || (mirrors <= STRIPE_MIRRORS && edges <= most_edges) {
            let turn = loads.iter().map(|load| load.turn).min().expect("a stripe has a target");
            return outlines.extend((rows > 0).then_some(Outline { turn, rows, edges, targets }));
        }
        let half = targets.len() / 2;
        self.divide(&targets[..half], &loads[..half], most_edges, outlines);
        self.divide(&targets[half..], &loads[half..], most_edges, outlines);
    }

    /// Divides a stripe's mirrors, which stand for these ascending `ids`, by partition. `edges` is from [`Self::outline`].
    pub fn send_maps(&self, ids: &[u64], edges: &[u64]) -> Vec<SendMap> {
        let (mut send_maps, mut first) = (Vec::new(), 0);
        while let Some(&id) = ids.get(first) {
            let partition = self.partitioning.partition_of(id);
            let next_start = self.partitioning.end_of(partition);
            let end = ids.partition_point(|&id| next_start.is_none_or(|start| id < start));
            send_maps.push(SendMap::new(
                self.relay_of(partition),
                (partition, self.tape),
                first..end,
                edges[partition.index()],
            ));
            first = end;
        }
        send_maps.sort_by_key(|send_map| turn_of(self.mesh.rank(), send_map.relay));
        send_maps
    }
}
