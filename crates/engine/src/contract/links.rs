//! Turns pairs of connected vertices into *links*, and sends each link to its vertex's partition.
//!
//! A link names a vertex and a *label*, which is a vertex of the same component that is no later in the
//! [order](super::union_find::earlier). The pairs go through a local union-find, whose sets leave as stars. So pairs that
//! close a cycle are dropped before they are sent, and a hub gets one link from each table, however many edges it has.

use lockstep_graph::{Chunk, Numbering, Packed, Partitioning};
use lockstep_net::Round;

use super::exchange::{Batches, Exchange};
use super::union_find::UnionFind;
use crate::barrier::StepReport;
use crate::{Error, Frames, Result, parallel_map};

/// Links are sorted by partition once there are this many, or enough to give each partition a batch of the least size.
const WAITING_LINKS: usize = 1 << 15;
const LEAST_BATCH_LINKS: usize = 16;
/// With this many edges for each vertex, most close a cycle, and a table that is larger than the cache pays.
const DENSE_DEGREE: u64 = 4;
/// A partition's ids are weeded of repeats whenever there are this many more than twice the distinct ones.
const UNWEEDED_IDS: usize = 1 << 19;

/// One thread's sender, for one round.
pub(super) struct LinkSender<'a> {
    sets: UnionFind,
    outbox: LinkOutbox<'a>,
    /// Whether the root of a star gets a link to itself, which tells its partition that it is a vertex and a label.
    announces_roots: bool,
}

struct LinkOutbox<'a> {
    exchange: Exchange<'a>,
    frames: Frames<'a>,
    /// By partition, whether its links are sent. If this is `None`, all are.
    wanted: Option<&'a [bool]>,
    /// Each entry has a vertex, its label, and the vertex's range of ids.
    waiting: Vec<(u64, u64, u32)>,
    columns: [Vec<u64>; 2],
}

impl<'a> LinkSender<'a> {
    pub fn new(exchange: Exchange<'a>, round: &'a Round<'a, Error>) -> Self {
        let outbox = LinkOutbox {
            exchange,
            frames: Frames::new(round, exchange.mesh.members()),
            wanted: None,
            waiting: Vec::with_capacity(WAITING_LINKS.max(LEAST_BATCH_LINKS * exchange.owners.len())),
            columns: Default::default(),
        };
        LinkSender {
            sets: UnionFind::with_room_for(UnionFind::CACHED_VERTICES),
            outbox,
            announces_roots: false,
        }
    }

    /// Connects each of `ones` with its counterpart in `others`.
    pub fn connect(&mut self, mut ones: &[u64], mut others: &[u64]) -> Result<()> {
        while !ones.is_empty() {
            // The last few places would be filled in runs that are too short to prefetch in.
            if self.sets.room() < UnionFind::CACHED_VERTICES / 32 {
                self.send_stars()?;
            }
            let count = ones.len().min(self.sets.room() / 2);
            self.sets.unite(&ones[..count], &others[..count]);
            (ones, others) = (&ones[count..], &others[count..]);
        }
        Ok(())
    }

    /// Empties the union-find, so that later pairs are contracted apart from the earlier ones.
    pub fn send_stars(&mut self) -> Result<()> {
        let LinkSender { sets, outbox, announces_roots } = self;
        sets.drain(|id, root| {
            let waiting = &mut outbox.waiting;
            waiting.push((id, root, outbox.exchange.partitioning.range_of(id) as u32));
            // Roots come without pattern, so a branch would often be mispredicted.
            waiting.truncate(waiting.len() - usize::from((id == root) & !*announces_roots));
            if waiting.len() == waiting.capacity() { outbox.flush() } else { Ok(()) }
        })
    }

    /// Sends all that is left, and returns how many links it has sent.
    pub fn finish(mut self) -> Result<u64> {
        self.send_stars()?;
        self.outbox.flush()?;
        self.outbox.frames.finish()
    }
}

impl LinkOutbox<'_> {
    /// Groups the waiting links by a counting sort, and sends each group as its two packed columns.
    #[inline(never)]
    fn flush(&mut self) -> Result<()> {
        let LinkOutbox { exchange, frames, wanted, waiting, columns: [ids, labels] } = self;
        let mut cursors = vec![0; exchange.partitioning.partitions()];
        waiting.iter().for_each(|&(.., range)| cursors[range as usize] += 1);
        cursors.iter_mut().fold(0, |start, cursor| start + std::mem::replace(cursor, start));
        ids.resize(waiting.len(), 0);
        labels.resize(waiting.len(), 0);
        for (id, label, range) in waiting.drain(..) {
            let cursor = &mut cursors[range as usize];
            (ids[*cursor], labels[*cursor]) = (id, label);
            *cursor += 1;
        }
        let (mut start, mut batch) = (0, Vec::new());
        for (&partition, end) in exchange.partitioning.in_id_order().iter().zip(cursors) {
            let group = std::mem::replace(&mut start, end)..end;
            if !group.is_empty() && wanted.is_none_or(|wanted| wanted[partition.index()]) {
                batch.clear();
                Packed::put_ids(&ids[group.clone()], &mut batch);
                Packed::put_ids(&labels[group.clone()], &mut batch);
                exchange.send(frames, partition, group.len(), &batch)?;
            }
        }
        Ok(())
    }
}

/// Appends the vertices and the labels of a `batch` of links to the two columns.
pub(super) fn decode(mut batch: &[u8], [ids, labels]: &mut [Vec<u64>; 2]) -> Result<()> {
    let decoded = Packed::take_ids(&mut batch, ids).and_then(|()| Packed::take_ids(&mut batch, labels));
    decoded.filter(|()| ids.len() == labels.len()).ok_or_else(Error::malformed_frame)
}

/// Hands over chunks of this member's share of the input until none is left. Every thread calls it once.
pub type ReadChunks<'a> = &'a (dyn Fn(&mut dyn FnMut(&Chunk) -> Result<()>) -> Result<()> + Sync);

/// The links that the input gives this member's partitions, which are what superstep 0 starts from. Every vertex of the graph
/// has at least one, and every label has one to itself.
#[derive(Default)]
pub struct Links(pub(super) Vec<Batches>);

impl Links {
    /// Contracts the input that the members `read`, and keeps the links for the `wanted` partitions. Each thread's table may
    /// take up to `table_bytes`. All members call this together.
    pub fn from_input(
        exchange: Exchange,
        wanted: &[bool],
        table_bytes: u64,
        read: ReadChunks,
    ) -> Result<Links> {
        let table_vertices = table_bytes as usize / UnionFind::VERTEX_BYTES;
        let delivery = exchange.round(|round| {
            parallel_map(0..rayon::current_num_threads(), |(), _| {
                let mut sender = LinkSender::new(exchange, round);
                (sender.announces_roots, sender.outbox.wanted) = (true, Some(wanted));
                if table_vertices > UnionFind::CACHED_VERTICES {
                    sender.sets = UnionFind::with_room_for(table_vertices);
                }
                read(&mut |chunk| {
                    sender.connect(&chunk.sources, &chunk.targets)?;
                    sender.connect(&chunk.vertices, &chunk.vertices)
                })?;
                sender.finish()
            })?;
            Ok(StepReport::default())
        })?;
        Ok(Links(delivery.batches))
    }

    /// Returns the size of the largest table that pays on each of so many `threads` of all members together.
    pub fn most_table_bytes(partitioning: &Partitioning, threads: u64) -> u64 {
        let [edges, vertices] =
            [partitioning.edges(), partitioning.vertices()].map(|counts| counts.iter().sum::<u64>());
        let table_vertices = if edges < DENSE_DEGREE * vertices { 0 } else { vertices + vertices / 8 };
        table_vertices.min(edges / threads / 4).min(1 << 30) * UnionFind::VERTEX_BYTES as u64
    }

    /// Returns the vertices of this member's `nth` partition, ascending. The last argument is working memory.
    pub fn vertices(&self, nth: usize, (ids, numbering): &mut (Vec<u64>, Numbering)) -> Result<Packed> {
        ids.clear();
        let mut most = UNWEEDED_IDS;
        self.0[nth].for_each(|mut batch| {
            if ids.len() >= most {
                numbering.number_mostly_distinct(ids);
                ids.clone_from(&numbering.distinct);
                most = 2 * ids.len() + UNWEEDED_IDS;
            }
            Packed::take_ids(&mut batch, ids).ok_or_else(Error::malformed_frame)
        })?;
        numbering.number_mostly_distinct(ids);
        Ok(Packed::new(&numbering.distinct))
    }

    /// Returns the most working memory that [`Self::vertices`] takes for a partition of so many `vertices` and `links`.
    pub fn numbering_bytes(vertices: u64, links: u64) -> u64 {
        const ID_BYTES: u64 = 36;
        links.min(2 * vertices + UNWEEDED_IDS as u64) * ID_BYTES
    }
}
