//! The properties of this member's vertices and of their out-edges, as rows of words in pages.
//!
//! They lie beside the layout and not in it, so a job without properties pays nothing. All rows of a vertex are on its own
//! member, even those of a hub.

use std::cell::RefCell;
use std::sync::Arc;

use lockstep_graph::bytes::{put_array, put_count, take_array, take_count};
use lockstep_net::{Mesh, Round};
use lockstep_program::PropertyOwner;
use lockstep_program::host::{PROPERTIES_AFTER_CHANGE, PropertySource};
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::paged_lists::ListWriter;
use crate::property_table::{PropertyTable, ShardRows};
use crate::spill::sorter::{Merge, Sorter};
use crate::{Error, PageBuffer, PageKind, Plan, Result, Spill, parallel_map};

/// Pages are small, because a lone vertex has a whole one copied.
const PAGE_WORDS: usize = 4 << 10;
const BATCH_WORDS: usize = 64 << 10;

impl PropertyTable {
    /// Brings the rows that `read` finds in each of the `splits` to their vertices. All members call this together.
    ///
    /// A vertex's rows are sorted. If they `are_weighted`, each is sent with a weight after its first word, which only sorts it.
    pub fn gather(
        mesh: &Mesh,
        (plan, spill): (&Plan, &Arc<Spill>),
        (row_words, are_weighted): (usize, bool),
        splits: Vec<usize>,
        read: impl Fn(usize, &mut RowSender) -> Result<()> + Sync,
    ) -> Result<PropertyTable> {
        let sent_words = row_words + usize::from(are_weighted);
        let sorters = Vec::from_iter(
            plan.shards.iter().map(|_| Mutex::new((Sorter::new(spill, plan.shards.len()), 0u64))),
        );
        let open = |mut input: &[u8]| {
            let shard = plan.shard_index(PartitionId(take_count(&mut input)?.try_into().ok()?))?;
            Some((
                shard,
                take_array::<u64>(&mut input).filter(|words| words.len().is_multiple_of(1 + sent_words))?,
            ))
        };
        let receive = |_, _, frame: Vec<u8>| -> Result<()> {
            let (shard, words) = open(&frame).ok_or_else(Error::malformed_frame)?;
            let rows = words.chunks(1 + sent_words);
            let vertices = plan.shards[shard]
                .find_all(rows.clone().map(|row| row[0]))
                .ok_or_else(Error::input_changed)?;
            let (sorter, digest) = &mut *sorters[shard].lock();
            vertices.into_iter().zip(rows).try_for_each(|(vertex, row)| {
                *digest = digest.wrapping_add(xxh3_64(bytemuck::cast_slice(row)));
                sorter.push(vertex, row[1..].to_vec())
            })
        };
        let round = mesh.round(&receive);
        parallel_map(splits, |(), split| {
            let mut sender = RowSender { plan, round: &round, row_words: sent_words, batch: Vec::new() };
            read(split, &mut sender).and_then(|()| sender.flush())
        })?;
        round.finish()?;

        let digest = sorters.iter().fold(0, |digest, sorter| sorter.lock().1.wrapping_add(digest));
        let shards = parallel_map(plan.shards.iter().zip(sorters), |(), (shard, sorter)| {
            mesh.interrupt().check()?;
            let mut sorted = Merge::<Vec<u64>>::new(sorter.into_inner().0.finish()?);
            let keep = |rows: &[Vec<u64>]| plan.pager.keep(PageKind::Tape, rows.concat());
            let mut writer = ListWriter::new(page_rows(row_words), keep);
            sorted.try_for_each(|(vertex, mut row)| {
                row.drain(1..1 + usize::from(are_weighted));
                writer.push(vertex, row)
            })?;
            sorted.finish()?;
            let (first_rows, pages) = writer.finish(shard.ids.len())?;
            Ok(ShardRows { first_rows, pages })
        })?;
        let rows: u64 = shards.iter().map(|it| it.first_rows.get(it.first_rows.len() - 1)).sum();
        let repeated = shards.iter().zip(&plan.shards).filter_map(|(ShardRows { first_rows, .. }, shard)| {
            let vertex =
                (0..shard.ids.len()).find(|&vertex| first_rows.get(vertex + 1) - first_rows.get(vertex) > 1);
            vertex.map(|vertex| shard.ids.get(vertex))
        });
        let (rows, digest, first_repeated) = mesh.all_reduce((rows, digest, repeated.min()), |a, b| {
            (a.0 + b.0, a.1.wrapping_add(b.1), a.2.into_iter().chain(b.2).min())
        })?;
        Ok(PropertyTable { row_words, shards, rows, digest, first_repeated })
    }
}

fn page_rows(row_words: usize) -> usize {
    PAGE_WORDS.div_ceil(row_words)
}

/// Sends one thread's rows. A frame is a partition, and an array of ids that each have their row behind them.
pub struct RowSender<'a> {
    plan: &'a Plan,
    round: &'a Round<'a, Error>,
    row_words: usize,
    batch: Vec<u64>,
}

impl RowSender<'_> {
    /// The first of the `words` is the id of the vertex that the rest are a row of.
    pub fn send(&mut self, words: &[u64]) -> Result<()> {
        assert_eq!(words.len(), 1 + self.row_words);
        self.batch.extend_from_slice(words);
        if self.batch.len() >= BATCH_WORDS { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        let partition_of = |row: &[u64]| self.plan.partitioning.partition_of(row[0]);
        let mut rows = Vec::from_iter(self.batch.chunks(1 + self.row_words));
        rows.sort_by_key(|row| row[0]);
        for rows in rows.chunk_by(|a, b| a[0] == b[0] || partition_of(a) == partition_of(b)) {
            let (partition, mut frame) = (partition_of(rows[0]), Vec::new());
            put_count(&mut frame, partition.0.into());
            put_array(&mut frame, &rows.concat());
            self.round.send(self.plan.owners[partition.index()], rows.len() as u64, frame)?;
        }
        self.batch.clear();
        Ok(())
    }
}

/// Gives a program the rows of one shard.
pub(crate) struct PropertyReader {
    tables: Arc<[PropertyTable; 2]>,
    shard: usize,
    /// For each table, the number and the words of the page that was read last.
    latest: RefCell<[(Option<usize>, Vec<u64>); 2]>,
}

impl PropertyReader {
    pub fn new(plan: &Plan, shard: PartitionId) -> PropertyReader {
        let tables =
            plan.properties.get().unwrap_or_else(|| lockstep_program::fail(PROPERTIES_AFTER_CHANGE)).clone();
        PropertyReader {
            tables,
            shard: plan.shard_index(shard).expect("the plan has it"),
            latest: RefCell::default(),
        }
    }
}

impl PropertySource for PropertyReader {
    /// The program cannot be handed an error, so a page that cannot be read ends its call by unwinding.
    fn with_row(&self, owner: PropertyOwner, vertex: usize, nth: u64, take: &mut dyn FnMut(&[u64])) {
        let PropertyTable { row_words, ref shards, .. } = self.tables[owner as usize];
        let ShardRows { first_rows, pages } =
            shards.get(self.shard).expect("the program has declared such properties");
        let row = first_rows.get(vertex) + nth;
        if row >= first_rows.get(vertex + 1) {
            return;
        }
        let (page, row) = (row as usize / page_rows(row_words), row as usize % page_rows(row_words));
        let (latest, words) = &mut self.latest.borrow_mut()[owner as usize];
        if latest.replace(page) != Some(page) {
            pages[page]
                .read_as::<u64>(&mut PageBuffer::default())
                .unwrap_or_else(|error| error.unwind())
                .clone_into(words);
        }
        take(&words[row * row_words..][..row_words]);
    }
}
