//! An all-to-all hash shuffle. It carries records to the *home* of an id, which is its hash bucket: one of as many as the job has partitions, picked by a hash, and
//! kept by the owner of the partition of that number.
//!
//! Work goes in steps, each one round of the mesh. Memory is asked for before it is used, and if any
//! member is refused, the step ends in [`Stop::NoRoom`] for all, with the mesh still in good order.

mod batches;
mod hash;
mod kept;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytemuck::Pod;
pub use lockstep_engine::Frames;
use lockstep_engine::{Error, Pager, Result, SCRATCH_USAGE, parallel_map};
use lockstep_graph::bytes::{take_bytes, take_count};
use lockstep_net::{Mesh, Round};
use lockstep_protocol::Rank;
use parking_lot::Mutex;

pub use self::batches::RecordBatches;
pub use self::hash::{draw, hash};
use self::kept::Paging;
pub use self::kept::{Kept, reading_ahead};

/// Records that wait in all of an outbox's bins together, if homes are few enough.
const WAITING_RECORDS: usize = 1 << 15;
/// Asking for room takes a system call, so small amounts are asked for together, in advance.
const ASKING_BYTES: u64 = 1 << 20;
const HOME_SALT: u64 = 1;

/// Each home has a range of these hashes.
#[inline]
pub fn home_hash(id: u64) -> u64 {
    hash(id, HOME_SALT)
}

#[derive(Debug, PartialEq)]
pub enum Stop {
    NoRoom,
    Failed(Error),
}

impl<E: Into<Error>> From<E> for Stop {
    fn from(error: E) -> Stop {
        Stop::Failed(error.into())
    }
}

pub struct AllToAll<'a> {
    pub mesh: &'a Mesh,
    owners: &'a [Rank],
    /// This member's homes, ascending. Whatever is kept by home is in this order.
    pub own: Vec<usize>,
    has_room: &'a (dyn Fn(u64) -> bool + Sync),
    on_step: &'a (dyn Fn(u64) + Sync),
    paging: Option<Arc<Paging>>,
    unasked_bytes: AtomicU64,
    /// Once set, nothing more is done or kept. The others hear of it at the end of this step or the next.
    is_short: AtomicBool,
}

pub struct Step<U, const K: usize> {
    /// There is one result for each item.
    pub results: Vec<U>,
    /// The records that have arrived at each of this member's homes. What one item sent to one home is in the order of sending.
    pub delivered: Vec<RecordBatches<K>>,
    /// The number of records that all members have sent.
    pub records_sent: u64,
}

impl<'a> AllToAll<'a> {
    /// `has_room` says whether so many more bytes may be used. `on_step` is told each step's records.
    pub fn new(
        mesh: &'a Mesh,
        owners: &'a [Rank],
        has_room: &'a (dyn Fn(u64) -> bool + Sync),
        on_step: &'a (dyn Fn(u64) + Sync),
    ) -> Self {
        let own = (0..owners.len()).filter(|&home| owners[home] == mesh.rank()).collect();
        let (unasked_bytes, is_short) = (ASKING_BYTES.into(), false.into());
        AllToAll { mesh, owners, own, has_room, on_step, paging: None, unasked_bytes, is_short }
    }

    /// With a `pager`, what is delivered or [kept](Self::keep) goes to scratch when memory is short. Each home then fills pages of
    /// up to so many `page_bytes`. Members may differ in this.
    pub fn paged_by(self, pager: Option<&Arc<Pager>>, page_bytes: usize) -> Self {
        AllToAll { paging: pager.map(|pager| Paging::new(pager, page_bytes)), ..self }
    }

    /// Keeps the `items` for a later step.
    pub fn keep<T: Pod + Send + Sync>(&self, items: Vec<T>) -> Kept<T> {
        Kept::new(self.paging.as_deref(), items)
    }

    /// Returns an empty series that is kept as the delivered ones are.
    pub fn new_batches<const K: usize>(&self) -> RecordBatches<K> {
        RecordBatches::paged_by(self.paging.clone())
    }

    pub fn homes(&self) -> usize {
        self.owners.len()
    }

    /// See [`Mesh::first_of`].
    pub fn first_home(&self) -> usize {
        self.mesh.first_of(self.homes())
    }

    /// Returns all homes, in the order in which this member sends to them.
    pub fn homes_in_turn(&self) -> impl Iterator<Item = usize> + use<> {
        (self.first_home()..self.homes()).chain(0..self.first_home())
    }

    #[inline]
    pub fn home_of(&self, id: u64) -> usize {
        draw(id, HOME_SALT, self.homes() as u64) as usize
    }

    /// Tells `on_step` that this member has gone through so many more `edges`, so that progress shows within a long step. An
    /// edge counts as half a record, and the other members are taken to be as far.
    pub fn note_edges(&self, edges: usize) {
        (self.on_step)((edges * self.mesh.members() / 2) as u64);
    }

    /// For use within a step, where every thread may be about to take as much.
    pub fn admit(&self, bytes: u64) -> Result<(), Stop> {
        if self.unasked_bytes.fetch_add(bytes, Relaxed) + bytes < ASKING_BYTES {
            return Ok(());
        }
        self.unasked_bytes.store(0, Relaxed);
        let has_room = (self.has_room)(bytes * rayon::current_num_threads() as u64 + ASKING_BYTES);
        has_room.then_some(()).ok_or(Stop::NoRoom)
    }

    /// A step that only asks whether every member has room for its `bytes`.
    pub fn admit_all(&self, bytes: u64) -> Result<(), Stop> {
        self.map([()], |()| (self.has_room)(bytes).then_some(()).ok_or(Stop::NoRoom)).map(drop)
    }

    /// Whether this member has been refused memory. The others learn of that in the next step at the latest.
    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }

    /// A step in which nothing is sent.
    pub fn map<T: Send, U: Send>(
        &self,
        items: impl IntoIterator<Item = T, IntoIter: Send>,
        work: impl Fn(T) -> Result<U, Stop> + Sync,
    ) -> Result<Vec<U>, Stop> {
        Ok(self.step(items, |item, _: &mut Outbox<0>| work(item))?.results)
    }

    /// Works on `items` on all threads. All members take the same steps. The delivered records may be read only in
    /// the next step, which knows whether there was room for all of it.
    pub fn step<T: Send, U: Send, const K: usize>(
        &self,
        items: impl IntoIterator<Item = T, IntoIter: Send>,
        work: impl Fn(T, &mut Outbox<K>) -> Result<U, Stop> + Sync,
    ) -> Result<Step<U, K>, Stop> {
        let delivered: Vec<Mutex<RecordBatches<K>>> =
            self.own.iter().map(|_| Mutex::new(self.new_batches())).collect();
        let is_short = &self.is_short;
        let receive = |_, _, frame: Vec<u8>| {
            if is_short.load(Relaxed) || self.admit(frame.len() as u64).is_err() {
                is_short.store(true, Relaxed);
                return Ok(());
            }
            self.deliver(&frame, &delivered).ok_or_else(Error::malformed_frame)
        };
        let round = self.mesh.round(&receive);
        let outboxes = Mutex::new(Vec::new());
        let results = parallel_map(items, |(), item| {
            self.mesh.interrupt().check()?;
            let mut outbox = outboxes.lock().pop().unwrap_or_else(|| Outbox::new(self, &round));
            let result = if is_short.load(Relaxed) { Err(Stop::NoRoom) } else { work(item, &mut outbox) };
            outboxes.lock().push(outbox);
            if let Err(Stop::Failed(error)) = result {
                return Err(error);
            }
            is_short.fetch_or(result.is_err(), Relaxed);
            Ok(result.ok())
        })?;
        let sent = outboxes.into_inner().into_iter().map(Outbox::finish).sum::<Result<u64>>()?;

        let merge =
            |notes: Vec<(bool, u64)>| notes.into_iter().fold((false, 0), |a, b| (a.0 || b.0, a.1 + b.1));
        let (second_hop, row) = round.turn((is_short.load(Relaxed), sent))?;
        let (any_is_short, records_sent) = merge(second_hop.finish(merge(row))?.0);
        if any_is_short {
            return Err(Stop::NoRoom);
        }
        (self.on_step)(records_sent);
        tracing::trace!(target: "lockstep_timing", records_sent, scratch_bytes = SCRATCH_USAGE.bytes(), "took a step");
        let mut delivered = Vec::from_iter(delivered.into_iter().map(Mutex::into_inner));
        delivered.iter_mut().for_each(RecordBatches::close_page);
        Ok(Step { results: results.into_iter().flatten().collect(), delivered, records_sent })
    }

    /// A frame is a series of `home, records, length, batch`.
    fn deliver<const K: usize>(&self, mut frame: &[u8], delivered: &[Mutex<RecordBatches<K>>]) -> Option<()> {
        while !frame.is_empty() {
            let nth = self.own.binary_search(&(take_count(&mut frame)? as usize)).ok()?;
            let (records, length) = (take_count(&mut frame)?, take_count(&mut frame)?);
            delivered[nth].lock().add_packed(take_bytes(&mut frame, length as usize)?, records);
        }
        Some(())
    }
}

/// What one thread is sending.
pub struct Outbox<'a, const K: usize> {
    all_to_all: &'a AllToAll<'a>,
    frames: Frames<'a>,
    label: u64,
    /// `bin_records` places for each home.
    bins: Vec<[u64; K]>,
    filled: Vec<usize>,
    bin_records: usize,
    column: Vec<u64>,
    batch: Vec<u8>,
}

impl<'a, const K: usize> Outbox<'a, K> {
    fn new(all_to_all: &'a AllToAll<'a>, round: &'a Round<'a, Error>) -> Self {
        // Odd, so that the bins' next places do not all compete for the same sets of the cache.
        let bin_records = (WAITING_RECORDS / all_to_all.homes()).max(32) | 1;
        Outbox {
            all_to_all,
            frames: Frames::new(round, all_to_all.mesh.members()),
            label: 0,
            bins: vec![[0; K]; all_to_all.homes() * bin_records],
            filled: vec![0; all_to_all.homes()],
            bin_records,
            column: Vec::new(),
            batch: Vec::new(),
        }
    }

    /// Sends a record to the home of its first number.
    #[inline]
    pub fn send(&mut self, record: [u64; K]) -> Result<()> {
        self.send_to(self.all_to_all.home_of(record[0]), record)
    }

    #[inline]
    pub fn send_to(&mut self, home: usize, record: [u64; K]) -> Result<()> {
        let filled = &mut self.filled[home];
        self.bins[home * self.bin_records + *filled] = record;
        *filled += 1;
        if *filled == self.bin_records { self.empty_bin(home) } else { Ok(()) }
    }

    /// Sends records that are together already, ahead of any that wait.
    pub fn send_columns(&mut self, home: usize, columns: [&[u64]; K]) -> Result<()> {
        self.batch.clear();
        batches::pack_columns(self.label, columns, &mut self.batch);
        let count = columns.iter().map(|column| column.len() as u64).max().unwrap_or(0);
        self.frames.add(self.all_to_all.owners[home], &[home as u64, count], &self.batch, count)
    }

    /// Sets the label for all that is sent from now on.
    pub fn set_label(&mut self, label: u64) -> Result<()> {
        self.empty_bins()?;
        self.label = label;
        Ok(())
    }

    fn empty_bins(&mut self) -> Result<()> {
        (self.all_to_all.homes_in_turn())
            .try_for_each(|home| if self.filled[home] > 0 { self.empty_bin(home) } else { Ok(()) })
    }

    fn empty_bin(&mut self, home: usize) -> Result<()> {
        let records = &self.bins[home * self.bin_records..][..std::mem::take(&mut self.filled[home])];
        self.batch.clear();
        batches::pack(self.label, records, &mut self.column, &mut self.batch);
        let count = records.len() as u64;
        self.frames.add(self.all_to_all.owners[home], &[home as u64, count], &self.batch, count)
    }

    /// Returns how many records it has sent.
    fn finish(mut self) -> Result<u64> {
        self.empty_bins()?;
        self.frames.finish()
    }
}
