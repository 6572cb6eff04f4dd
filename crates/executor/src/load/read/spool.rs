//! The splits that this member has read, kept packed on scratch.
//!
//! A spool lets the partitioning be chosen before any edge is sent, without parsing twice or holding the edges
//! twice. After a loss it also lets a survivor send its edges again without going back to the input.
//! It is only a cache: if scratch is full or spoilt, or the spool has been [evicted](evict_spool), the split is read from
//! the input again.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use lockstep_engine::{Extent, Result, Scratch, parallel_map};
use lockstep_formats::ReadAhead;
use lockstep_graph::{Chunk, Demand, Encoder, Partitioning, Record, Sample, Sampler, SourceBounds};
use lockstep_program::{Weights, split_mix};
use lockstep_protocol::{InputWeights, JobSetup, Layout, PartitionId};
use lockstep_recovery::InputCosts;
use lockstep_store::Store;
use multiversion::multiversion;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::adopted::{Adopted, SpooledChunk, free_unshared};
use super::assign;
use super::claims::{self, Claims};
use super::input::{IdOf, Input, UseChunk};
use super::speed::Speedometer;
use super::spooled_strings::SpooledStrings;
use super::takeover::{self, Reading};
use crate::load::progress::{ProgressRange, READING};
use crate::load::subgraph::Sieve;
use crate::load::tables::TableFiles;
use crate::member::{Assignment, Need};
use crate::memory::Budget;
use crate::scratch_room::has_room_for_spools;
use crate::storage::overlap;

/// Before the size of the input is known, a member samples no more than the greater of these. A good guess gives at most 1,536
/// samples for each of its partitions.
const MOST_GUESSED_SAMPLES: usize = 1 << 19;
const MOST_GUESSED_SAMPLES_A_PARTITION: usize = 2048;
/// A replay has the disk read this far ahead, so that it works while the edges are routed and sent.
const READ_AHEAD_BYTES: u64 = 16 << 20;
/// A part of the input is read in runs of this many splits, which a bucket serves faster than single ones.
const ADJACENT_SPLITS: usize = 2;
/// Such a part has its exact share of every so many runs.
const SHUFFLED_RUNS: u64 = 8;

/// Another thread may empty it while the computation runs.
pub type SpoolMap = Arc<Mutex<BTreeMap<usize, Arc<Spool>>>>;

pub struct Spools {
    job: Arc<JobSetup>,
    store: Store,
    scratch: PathBuf,
    weights: Weights,
    both_ways: bool,
    is_interleaved: bool,
    budget: Budget,
    /// Opened when first needed, which a member that finds its partitions saved never does.
    input: Option<Input>,
    pub claims: Claims,
    by_split: SpoolMap,
    /// The time that filling them has taken, in all attempts.
    reading: Duration,
    has_many_passes: AtomicBool,
}

#[derive(Default)]
pub struct Spool {
    /// As it is on scratch, where a chunk has weights only if it had in the input.
    counts: SplitCounts,
    weighted_edges: u64,
    /// The chunks that are sorted have so many distinct sources.
    sorted_sources: u64,
    weights: InputWeights,
    /// At the guessed stride, unless that took too much.
    sample: Option<Sample>,
    /// The first chunks of the split: all of them, unless scratch ran out.
    extents: Mutex<Vec<Stored>>,
    /// Whether the latest shuffle has sent its edges.
    is_shuffled: AtomicBool,
    /// These are of all its chunks. They outlast an eviction, so that a rebuild reads only the splits that it needs again.
    bounds: Vec<SourceBounds>,
    pub strings: SpooledStrings,
}

/// A chunk's record on scratch, and what the shuffle can know of it without reading it.
struct Stored {
    extent: Arc<Extent>,
    bytes: u32,
    is_weighted: bool,
}

/// What a reading thread keeps from one split to the next.
#[derive(Default)]
struct Spooler {
    ahead: ReadAhead,
    encoder: Encoder,
    scratch: Option<Scratch>,
}

/// A chunk as the shuffle gets it.
pub enum Replayed<'a> {
    Decoded(&'a mut Chunk),
    /// The record of a chunk that lies in one partition of another member.
    Coded(PartitionId, &'a [u8]),
    /// A chunk that lies in one partition of this member.
    Unread(PartitionId, SpooledChunk),
}

/// How much some splits hold together.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SplitCounts {
    pub edges: u64,
    /// Ids in `--vertices`.
    pub listed: u64,
    pub chunk_bytes: u64,
    pub digest: u64,
    /// This tells [which splits](Self::hash_of_splits) they are.
    pub splits: u64,
}

impl SplitCounts {
    /// Returns a hash of their numbers that ignores their order.
    pub fn hash_of_splits(splits: impl IntoIterator<Item = usize>) -> u64 {
        splits.into_iter().map(|split| split_mix(split as u64)).fold(0, u64::wrapping_add)
    }
}

impl Sum for SplitCounts {
    fn sum<I: Iterator<Item = SplitCounts>>(all: I) -> SplitCounts {
        all.fold(SplitCounts::default(), |a, b| SplitCounts {
            edges: a.edges + b.edges,
            listed: a.listed + b.listed,
            chunk_bytes: a.chunk_bytes + b.chunk_bytes,
            digest: a.digest.wrapping_add(b.digest),
            splits: a.splits.wrapping_add(b.splits),
        })
    }
}

impl Spool {
    /// `bytes` are the chunk's.
    fn append(&mut self, chunk: &Chunk, scratch: Option<&mut Scratch>, bytes: &[u8]) {
        self.counts.edges += chunk.sources.len() as u64;
        self.sorted_sources += distinct_if_sorted(&chunk.sources);
        self.weighted_edges += chunk.weights.len() as u64;
        self.weights = self.weights.max(InputWeights::of(&chunk.weights));
        self.counts.listed += chunk.vertices.len() as u64;
        self.counts.chunk_bytes += bytes.len() as u64;
        let extents = self.extents.get_mut();
        if extents.len() == self.bounds.len() {
            let extent = scratch.and_then(|scratch| scratch.append(bytes).ok());
            extents.extend(extent.map(|extent| Stored {
                extent: Arc::new(extent),
                bytes: bytes.len() as u32,
                is_weighted: chunk.weights.len() == chunk.sources.len(),
            }));
        }
        self.bounds.push(SourceBounds::of(chunk));
    }

    fn evict(&self) {
        let extents = std::mem::take(&mut *self.extents.lock());
        free_unshared(extents.into_iter().map(|stored| stored.extent));
    }
}

/// Returns 0 unless the `ids` are sorted.
#[multiversion(targets("x86_64+avx2"))]
fn distinct_if_sorted(ids: &[u64]) -> u64 {
    let (mut rises, mut falls) = (0, 0);
    for (id, next) in ids.iter().zip(ids.get(1..).unwrap_or_default()) {
        (rises, falls) = (rises + u64::from(id < next), falls + u64::from(id > next));
    }
    if falls == 0 { rises } else { 0 }
}

/// Frees the scratch space of one of the `spools`, and returns whether any had some. Those that the shuffle is done with
/// go first, and then those that it would come to last. Any thread may call this at any time.
pub fn evict_spool(spools: &SpoolMap) -> bool {
    let all = Vec::from_iter(spools.lock().values().cloned());
    let on_scratch = all.into_iter().filter(|spool| !spool.extents.lock().is_empty());
    let victim = on_scratch.max_by_key(|spool| spool.is_shuffled.load(Ordering::Relaxed));
    victim.map(|spool| spool.evict()).is_some()
}

/// Frees a disk that `is_tight`. Whoever fills it will want more than the next few bytes, so all the spools go that
/// only a recovery would read. Those that the shuffle has yet to read go only while the disk stays tight.
pub fn give_way(spools: &SpoolMap, is_tight: impl Fn() -> bool) {
    if !is_tight() {
        return;
    }
    let all = Vec::from_iter(spools.lock().values().cloned());
    all.iter().filter(|spool| spool.is_shuffled.load(Ordering::Relaxed)).for_each(|spool| spool.evict());
    while is_tight() && evict_spool(spools) {}
}

impl Spools {
    pub fn new(
        job: Arc<JobSetup>,
        store: Store,
        scratch: PathBuf,
        weights: Weights,
        layout: Layout,
        budget: Budget,
    ) -> Spools {
        Spools {
            job,
            store,
            scratch,
            weights,
            both_ways: layout.both_ways,
            is_interleaved: layout.regions,
            budget,
            input: None,
            claims: Claims::default(),
            by_split: Arc::default(),
            reading: Duration::ZERO,
            has_many_passes: false.into(),
        }
    }

    pub fn splits(&self) -> Vec<usize> {
        self.by_split.lock().keys().copied().collect()
    }

    /// Notes that a load replays each split several times, as a renumbering does.
    pub fn expect_many_passes(&self) {
        self.has_many_passes.store(true, Ordering::Relaxed);
    }

    /// Returns the splits that a new attempt need not spool. If it has many passes, those exclude the evicted ones, which each
    /// pass would read from the input.
    pub fn splits_for_attempt(&mut self) -> Vec<usize> {
        if *self.has_many_passes.get_mut() {
            let is_whole = |spool: &Spool| spool.extents.lock().len() == spool.bounds.len();
            let evicted = Vec::from_iter(self.by_split.lock().extract_if(.., |_, spool| !is_whole(spool)));
            evicted.into_iter().for_each(|(_, spool)| spool.evict());
        }
        self.splits()
    }

    pub fn by_split(&self) -> SpoolMap {
        self.by_split.clone()
    }

    /// Must come before the spools are filled or replayed in an attempt. All members call this together, given the splits that
    /// each has `spooled`.
    pub fn prepare_sieve(&mut self, assignment: &Assignment, spooled: &[&[usize]]) -> Result<()> {
        if self.open(assignment)?.sieve.is_none() {
            return Ok(());
        }
        let splits = self.own_splits(assignment, spooled);
        let files = TableFiles { assignment, job: &self.job, store: &self.store, budget: &self.budget };
        self.input.as_mut().expect("it has been opened").prepare_sieve(files, &splits)
    }

    pub fn sieve_mut(&mut self) -> Option<&mut Sieve> {
        self.input.as_mut()?.sieve.as_mut()
    }

    pub fn clear(&mut self) {
        self.sieve_mut().into_iter().for_each(Sieve::forget_splits);
        let spools = std::mem::take(&mut *self.by_split.lock());
        if !spools.is_empty() {
            // Freeing a large file's pages takes longer than a superstep.
            let _dropped_here_instead = std::thread::Builder::new().spawn(move || drop(spools));
        }
    }

    /// Assigns the input's splits, given those that each member has `spooled`, and gives this member's, all spooled.
    /// A split once begun is finished even if the attempt is not, so that a loss elsewhere makes this member read
    /// nothing twice. All members call this together.
    pub fn fill(&mut self, assignment: &Assignment, spooled: &[&[usize]]) -> Result<Vec<usize>> {
        let (mesh, input) = (&assignment.mesh, self.open(assignment)?);
        let unread = input.split_costs().len().saturating_sub(spooled.iter().map(|it| it.len()).sum());
        let is_much = mesh.members() > 1 && unread >= takeover::LEAST_SPLITS_A_MEMBER * mesh.members();
        if !is_much || !self.may_pass_splits_on(assignment) {
            return self.fill_one_in(1, assignment, spooled);
        }
        let is_ample = self.is_ample(assignment);
        let own = self.own_splits(assignment, spooled);
        let reading = Reading::begin(mesh, self.unread(&own).len());
        self.spool(assignment, &own, READING.1, &|| !is_ample || reading.goes_on())?;
        let left = self.unread(&own);
        let kept = own.into_iter().filter(|split| left.binary_search(split).is_err());
        let mut splits = Vec::from_iter(kept);
        let taken = reading.end(left)?;
        self.spool(assignment, &taken, READING.1, &|| true)?;
        splits.extend(taken);
        splits.sort_unstable();
        Ok(splits)
    }

    /// Reads this member's splits before any round, in an attempt in which nobody has spools. Any that it leaves are assigned again.
    pub fn fill_alone(&mut self, assignment: &Assignment) -> Result<()> {
        self.open(assignment)?;
        if !self.may_pass_splits_on(assignment) || !self.is_ample(assignment) {
            return Ok(());
        }
        let own = self.own_splits(assignment, &vec![&[][..]; assignment.mesh.members()]);
        let reading = Reading::begin(&assignment.mesh, own.len());
        self.spool(assignment, &own, READING.1, &|| reading.goes_on())
    }

    /// Strings and new ids take memory for each split, so a job that cannot do without them must not depend on who is quick.
    fn may_pass_splits_on(&self, assignment: &Assignment) -> bool {
        !(self.input().has_string_ids || assignment.resumes_midway() || self.job.spec.repeatable)
            && self.input().sieve.as_ref().is_none_or(Sieve::serves_any_split)
    }

    /// Whether this member's share of the input is sure to fit.
    pub fn is_ample(&self, assignment: &Assignment) -> bool {
        self.budget.is_ample_for(self.input().estimated_edges() / assignment.mesh.members() as u64)
    }

    pub fn open(&mut self, assignment: &Assignment) -> Result<&Input> {
        if self.input.is_none() {
            let open =
                || Input::open(assignment, &self.store, &self.job, self.budget, self.weights, self.both_ways);
            self.input = Some(assignment.retry(Need::Essential, open)?);
            self.budget.open_pool_for(self.input().estimated_edges() / assignment.mesh.members() as u64);
        }
        Ok(self.input())
    }

    /// As [`Self::fill`], for one in `stride` of this member's splits. They include those of any multiple of that stride.
    pub fn fill_one_in(
        &mut self,
        stride: usize,
        assignment: &Assignment,
        spooled: &[&[usize]],
    ) -> Result<Vec<usize>> {
        self.open(assignment)?;
        let splits = self.own_splits(assignment, spooled);
        // The choice is random, so that no pattern in the files can bias it. A shorter stride that divides this one takes these too.
        let is_taken = |nth: &u64| (nth ^ split_mix(nth / SHUFFLED_RUNS)).is_multiple_of(stride as u64);
        let taken = (0..).zip(splits.chunks(ADJACENT_SPLITS)).filter(|(nth, _)| is_taken(nth));
        let splits = Vec::from_iter(taken.flat_map(|(_, splits)| splits).copied());
        self.spool(assignment, &splits, READING.1 / stride as f64, &|| true).map(|()| splits)
    }

    fn unread(&self, splits: &[usize]) -> Vec<usize> {
        let by_split = self.by_split.lock();
        splits.iter().copied().filter(|split| !by_split.contains_key(split)).collect()
    }

    /// Reads those of the `splits` that have no spool, for as long as it `goes_on`. That takes the load up to this `fraction`.
    fn spool(
        &mut self,
        assignment: &Assignment,
        splits: &[usize],
        fraction: f64,
        goes_on: &(dyn Fn() -> bool + Sync),
    ) -> Result<()> {
        self.by_split.lock().values().for_each(|spool| spool.is_shuffled.store(false, Ordering::Relaxed));
        let unread = self.unread(splits);
        let readers = if self.input().is_remote() { self.budget.bucket_readers() } else { 1 };
        let runs = self.input().runs(&unread, readers);
        let progress_range = ProgressRange::new(assignment, (READING.0, fraction), unread.len());
        let sampled = AtomicUsize::new(self.sampled_items());
        let (begun, speedometer) = (Instant::now(), Speedometer::start());
        let read = overlap::on_threads(readers.min(runs.len()), || {
            parallel_map(runs, |spooler: &mut Spooler, run| {
                self.input().begin_run(run, &mut spooler.ahead);
                run.iter().filter(|_| goes_on()).try_for_each(|&split| {
                    let spool = self.read(assignment, split, spooler, &sampled, &speedometer)?;
                    self.by_split.lock().insert(split, Arc::new(spool));
                    progress_range.step();
                    if self.input().is_remote() {
                        self.touch_ahead(assignment);
                    }
                    Ok(())
                })
            })
        });
        self.reading += begun.elapsed();
        read.map(drop)
    }

    /// Uses the time in which the other readers wait for the store. A member may read more than its share of the graph.
    fn touch_ahead(&self, assignment: &Assignment) {
        let add = |(edges, sources), spool: &Arc<Spool>| {
            (edges + spool.counts.edges, sources + spool.sorted_sources)
        };
        let (spooled_edges, sources) = self.by_split.lock().values().fold((0, 0), add);
        let share = self.input().estimated_edges() / assignment.plan.owners.len() as u64;
        let edges = (share * assignment.partitions().count() as u64).min(spooled_edges);
        self.budget.touch_ahead_for(assignment, edges, sources);
    }

    /// Returns the splits that this member answers for, given those that each has `spooled`.
    pub fn own_splits(&self, assignment: &Assignment, spooled: &[&[usize]]) -> Vec<usize> {
        assign::splits_for(
            assignment.mesh.rank(),
            &self.input().split_costs(),
            spooled,
            &assign::owners_by_range(&assignment.plan.owners, self.is_interleaved),
            &self.claims,
        )
    }

    /// Returns the size that the table of a split's strings had, or 0 if it is not spooled.
    pub fn table_bytes(&self, split: usize) -> u64 {
        self.by_split.lock().get(&split).map_or(0, |spool| spool.strings.table_bytes)
    }

    /// Hands the chunks of any split to `take`, with the id that `id_of` gives each string.
    pub fn replay_under(
        &self,
        assignment: &Assignment,
        split: usize,
        id_of: IdOf,
        take: UseChunk,
    ) -> Result<()> {
        let spool = self.by_split.lock().get(&split).cloned();
        let Some(ids) = spool.and_then(|spool| spool.strings.ids_by_number(id_of)) else {
            return self.input().read_under(assignment, split, id_of, take);
        };
        self.replay(assignment, split, &mut |chunk| {
            let all = [&mut chunk.sources, &mut chunk.targets, &mut chunk.vertices];
            all.into_iter().flatten().for_each(|id| *id = ids[*id as usize]);
            take(chunk)
        })
    }

    fn sampled_items(&self) -> usize {
        let by_split = self.by_split.lock();
        let samples = by_split.values().filter_map(|spool| spool.sample.as_ref());
        samples.map(|sample| sample.edges.len() + sample.vertices.len()).sum()
    }

    /// A rebuild reads a split again if its spool is not whole and its rows are spread over the lost partitions.
    pub fn input_costs(&self, partitioning: &Partitioning) -> InputCosts {
        let spools = Vec::from_iter(self.by_split.lock().values().cloned());
        let spread_of_evicted = |spool: &Arc<Spool>| {
            let evicted = &spool.bounds[spool.extents.lock().len()..];
            evicted.iter().map(|bounds| bounds.spread(partitioning)).fold(0.0, f64::max)
        };
        let fraction = match spools.len() {
            0 => 1.0,
            count => spools.iter().map(spread_of_evicted).sum::<f64>() / count as f64,
        };
        InputCosts { reading: self.reading, rereading: self.reading.mul_f64(fraction) }
    }

    /// Whether most chunks of some spooled `splits` have edges of several partitions.
    pub fn are_scattered(&self, splits: &[usize], partitioning: &Partitioning) -> bool {
        let spools = Vec::from_iter(splits.iter().map(|&split| self.of(split)));
        let chunks = || spools.iter().flat_map(|spool| &spool.bounds);
        2 * chunks().filter(|it| it.only_partition(partitioning).is_none()).count() > chunks().count()
    }

    /// Returns the spooled splits that lie mostly in one partition, each with that.
    pub fn main_partitions(&self, partitioning: &Partitioning) -> Vec<(usize, PartitionId)> {
        let with_partition = |(&split, spool): (_, &Arc<Spool>)| {
            Some((split, claims::main_partition(&spool.bounds, partitioning)?))
        };
        self.by_split.lock().iter().filter_map(with_partition).collect()
    }

    /// Notes that the shuffle has sent a split's edges, so that its spool is among the first to be evicted.
    pub fn mark_shuffled(&self, split: usize) {
        self.of(split).is_shuffled.store(true, Ordering::Relaxed);
        // The arriving edges must not take the part of the disk that spools leave free while any spool is left.
        while self.budget.pager.scratch_bytes() > 0
            && !has_room_for_spools(&self.scratch)
            && evict_spool(&self.by_split)
        {}
    }

    pub fn input(&self) -> &Input {
        self.input.as_ref().expect("opened to fill the spools")
    }

    pub(super) fn of(&self, split: usize) -> Arc<Spool> {
        self.by_split.lock()[&split].clone()
    }

    /// Reads a split into its spool. `sampled` counts what all threads have sampled.
    fn read(
        &self,
        assignment: &Assignment,
        split: usize,
        Spooler { ahead, encoder, scratch }: &mut Spooler,
        sampled: &AtomicUsize,
        speedometer: &Speedometer,
    ) -> Result<Spool> {
        assignment.check()?;
        if scratch.is_none() {
            *scratch = Scratch::create(&self.scratch).ok();
        }
        let (input, budget) = (self.input(), self.budget.for_string_ids(assignment));
        let mut sampler = (!input.has_string_ids).then(|| Sampler::new(input.guessed_stride, split));
        let (mut spool, has_room) = (Spool::default(), || has_room_for_spools(&self.scratch));
        let most_samples =
            MOST_GUESSED_SAMPLES.max(MOST_GUESSED_SAMPLES_A_PARTITION * assignment.partitions().count());
        encoder.forget();
        let table = input.read_with(assignment, &budget, split, ahead, 0, &mut |chunk| {
            sampler.take_if(|sampler| {
                sampled.fetch_add(sampler.observe(chunk), Ordering::Relaxed) > most_samples
            });
            let bytes = speedometer.timed(assignment, chunk.sources.len(), || encoder.chunk(chunk));
            spool.append(chunk, scratch.as_mut().filter(|_| has_room()), bytes);
            Ok(())
        })?;
        (spool.counts.digest, spool.counts.splits) =
            (input.digest(split), SplitCounts::hash_of_splits([split]));
        if input.has_string_ids {
            spool.strings = SpooledStrings::new(table, scratch.as_mut().filter(|_| has_room()));
        }
        if spool.extents.get_mut().len() < spool.bounds.len() {
            tracing::warn!("no room in {}, so some input will be read twice", self.scratch.display());
        }
        spool.sample = sampler.map(Sampler::finish);
        Ok(spool)
    }

    /// Returns the counts of some spooled `splits` together.
    pub fn counts(&self, splits: &[usize]) -> SplitCounts {
        let by_split = self.by_split.lock();
        let with_weights = |Spool { counts, weighted_edges, .. }: &Spool| {
            let added = if self.keep_weights() { counts.edges - weighted_edges } else { 0 };
            SplitCounts { chunk_bytes: counts.chunk_bytes + added * size_of::<f64>() as u64, ..*counts }
        };
        splits.iter().map(|split| with_weights(&by_split[split])).sum()
    }

    /// Returns the kind of weights of some spooled `splits` together.
    pub fn input_weights(&self, splits: &[usize]) -> InputWeights {
        let by_split = self.by_split.lock();
        splits.iter().map(|split| by_split[split].weights).max().unwrap_or_default()
    }

    pub fn keep_weights(&self) -> bool {
        self.weights != Weights::Ignored
    }

    /// For an input that has turned out to have none.
    pub fn ignore_weights(&mut self) {
        self.weights = Weights::Ignored;
    }

    /// The sample that was taken of a split as it was read, if there is one at this `stride`.
    pub fn sample(&self, split: usize, stride: u64) -> Option<Sample> {
        self.of(split).sample.as_ref().filter(|_| stride == self.input().guessed_stride).cloned()
    }

    /// Hands each chunk of a spooled split to `take`.
    pub fn replay(&self, assignment: &Assignment, split: usize, take: UseChunk) -> Result<()> {
        self.replay_decoded(assignment, split, &mut |chunk| take(self.with_weights(chunk)))
    }

    /// As [`Self::replay`], without the reversed copies and the weights of 1 that loading adds.
    pub fn replay_as_read(&self, assignment: &Assignment, split: usize, take: UseChunk) -> Result<()> {
        self.replay_decoded(assignment, split, &mut |chunk| {
            if self.both_ways {
                chunk.remove_reversed();
            }
            take(chunk)
        })
    }

    /// As [`Self::replay`], but may skip the chunks that have nothing for the `demand`, and need not decode those that lie in one
    /// partition.
    pub fn replay_for(
        &self,
        assignment: &Assignment,
        split: usize,
        demand: &Demand,
        take: &mut dyn FnMut(Replayed) -> Result<()>,
    ) -> Result<()> {
        self.replay_as_spooled(assignment, split, Some(demand), &mut |replayed| match replayed {
            Replayed::Decoded(chunk) => take(Replayed::Decoded(self.with_weights(chunk))),
            whole => take(whole),
        })
    }

    /// Hands the records of some `adopted` chunks to `take`.
    pub fn drain(
        &self,
        assignment: &Assignment,
        adopted: Adopted,
        take: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        adopted.drain(|split, first, take| self.read_again(assignment, split, first, take), take)
    }

    fn with_weights<'a>(&self, chunk: &'a mut Chunk) -> &'a mut Chunk {
        if self.keep_weights() {
            chunk.weights.resize(chunk.sources.len(), 1.0);
        }
        chunk
    }

    fn replay_decoded(&self, assignment: &Assignment, split: usize, take: UseChunk) -> Result<()> {
        self.replay_as_spooled(assignment, split, None, &mut |replayed| match replayed {
            Replayed::Decoded(chunk) => take(chunk),
            _ => unreachable!("only a demand tells a chunk's partition"),
        })
    }

    fn replay_as_spooled(
        &self,
        assignment: &Assignment,
        split: usize,
        demand: Option<&Demand>,
        take: &mut dyn FnMut(Replayed) -> Result<()>,
    ) -> Result<()> {
        let spool = self.of(split);
        let (mut bytes, mut record) = (Vec::new(), Record::default());
        let needed = (0..spool.bounds.len())
            .filter(|&it| demand.is_none_or(|demand| demand.may_need(spool.bounds[it])));
        let only_partition = |number: usize, stored: &Stored| {
            let demand = demand.filter(|_| stored.is_weighted || !self.keep_weights())?;
            spool.bounds[number].only_partition(demand.partitioning())
        };
        let is_own = |id: PartitionId| assignment.plan.owners[id.index()] == assignment.mesh.rank();
        let (mut unrequested, mut ahead_bytes) = (needed.clone(), 0u64);
        for number in needed {
            let extents = spool.extents.lock();
            while ahead_bytes < READ_AHEAD_BYTES
                && let Some(later) = unrequested.next()
                && let Some(stored) = extents.get(later)
            {
                ahead_bytes += u64::from(stored.bytes);
                if !only_partition(later, stored).is_some_and(is_own) {
                    stored.extent.read_ahead();
                }
            }
            let replayed = extents.get(number).and_then(|stored| {
                ahead_bytes = ahead_bytes.saturating_sub(stored.bytes.into());
                let extent = stored.extent.clone();
                match only_partition(number, stored) {
                    Some(id) if is_own(id) => Some(Replayed::Unread(
                        id,
                        SpooledChunk { split, number, extent, bytes: stored.bytes.into() },
                    )),
                    _ if extent.read(&mut bytes).is_err() => None,
                    Some(id) => Some(Replayed::Coded(id, &bytes)),
                    None => record.decode(&bytes).map(Replayed::Decoded),
                }
            });
            // The lock is not held while a chunk is used, since that may need the spool's room.
            drop(extents);
            match replayed {
                Some(replayed) => take(replayed)?,
                None => {
                    return self
                        .read_again(assignment, split, number, &mut |chunk| take(Replayed::Decoded(chunk)));
                }
            }
        }
        Ok(())
    }

    /// Hands over the chunks of a split from number `first` on, from the input.
    fn read_again(&self, assignment: &Assignment, split: usize, first: usize, take: UseChunk) -> Result<()> {
        self.input().read(assignment, &self.budget, split, first, take).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_shuffled_spools_leave_a_tight_disk_although_one_would_end_its_tightness() {
        let mut scratch = Scratch::create(&std::env::temp_dir()).unwrap();
        let spools = SpoolMap::default();
        for (split, is_shuffled) in [true, true, true, false].into_iter().enumerate() {
            let mut spool = Spool { is_shuffled: is_shuffled.into(), ..Spool::default() };
            spool.append(&Chunk::default(), Some(&mut scratch), &[1; 100]);
            spools.lock().insert(split, Arc::new(spool));
        }
        let on_scratch = || Vec::from_iter(spools.lock().values().map(|it| !it.extents.lock().is_empty()));

        give_way(&spools, || false);
        assert_eq!(on_scratch(), [true; 4]);
        give_way(&spools, || on_scratch() == [true; 4]);
        assert_eq!(on_scratch(), [false, false, false, true]);
        give_way(&spools, || true);
        assert_eq!(on_scratch(), [false; 4]);
    }
}
