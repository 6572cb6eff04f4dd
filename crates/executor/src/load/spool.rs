//! The splits that this member has read, kept packed on scratch.
//!
//! A spool lets the cuts be chosen before any edge is sent, without parsing twice or holding the edges
//! twice. After a loss it also lets a survivor send its edges again without going back to the input.
//! It is only a cache: if scratch is full or spoilt, the split is read from the input again.
//!
//! String ids are spooled as numbers that hold for one split only, and are replayed as the job's.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use lockstep_engine::{Error, Extent, Result, Scratch, parallel_map};
use lockstep_formats::{Batch, Listing, Reader, Split};
use lockstep_graph::{Chunk, Packed, Sample, Sampler, Strings};
use lockstep_program::Weights;
use lockstep_protocol::{Ids, InputWeights, JobSetup, PartitionId};
use lockstep_store::Store;
use parking_lot::Mutex;

use super::survey::Counts;
use super::{READING, Stage};
use crate::member::{Assignment, Need};
use crate::memory::Budget;
use crate::storage::{failure, overlap};
use crate::strings::{self, Sorted, Table};

/// The most that a member samples before the size of the input is known.
const MOST_GUESSED_SAMPLES: usize = 1 << 19;
const BUCKET_FILES_AT_ONCE: usize = 4;

pub struct Spools {
    job: Arc<JobSetup>,
    store: Store,
    scratch: PathBuf,
    weights: Weights,
    both_ways: bool,
    budget: Budget,
    /// Opened when first needed, which a member that finds its partitions saved never does.
    input: Option<Input>,
    by_split: Mutex<BTreeMap<usize, Arc<Spool>>>,
    /// While string ids are numbered: by split, what each number in its spool stands for.
    string_numbers: BTreeMap<usize, Packed>,
}

struct Input {
    listing: Listing,
    reader: Reader,
    splits: Vec<Split>,
    /// From the sizes of the files.
    guessed_stride: u64,
}

#[derive(Default)]
struct Spool {
    /// As it is on scratch, where a chunk has weights only if it had in the input.
    counts: Counts,
    weighted_edges: u64,
    weights: InputWeights,
    /// At the guessed stride, unless that took too much.
    sample: Option<Sample>,
    /// The first chunks of the split: all of them, unless scratch ran out.
    extents: Vec<Extent>,
    chunks: usize,
    /// The split's [`Sorted`] string ids, unless scratch ran out.
    strings: Option<Extent>,
    string_count: u64,
}

impl Spools {
    pub fn new(
        job: Arc<JobSetup>,
        store: Store,
        scratch: PathBuf,
        weights: Weights,
        both_ways: bool,
        budget: Budget,
    ) -> Spools {
        Spools {
            job,
            store,
            scratch,
            weights,
            both_ways,
            budget,
            input: None,
            by_split: Mutex::default(),
            string_numbers: BTreeMap::new(),
        }
    }

    pub fn splits(&self) -> Vec<usize> {
        self.by_split.lock().keys().copied().collect()
    }

    pub fn clear(&mut self) {
        let spools = std::mem::take(self.by_split.get_mut());
        if !spools.is_empty() {
            // Freeing a large file's pages takes longer than a superstep.
            let _dropped_here_instead = std::thread::Builder::new().spawn(move || drop(spools));
        }
    }

    /// Of every split of the input.
    pub fn split_costs(&mut self, assignment: &Assignment) -> Result<Vec<u64>> {
        if self.input.is_none() {
            self.input = Some(assignment.retry(Need::Essential, || self.open_input())?);
        }
        Ok(self.input().splits.iter().map(Split::cost).collect())
    }

    fn open_input(&self) -> Result<Input> {
        let listing = read_listing(&self.store, &self.job)?;
        let weights = match self.weights {
            Weights::Ignored => lockstep_formats::Weights::Ignore,
            Weights::Any => lockstep_formats::Weights::Any,
            Weights::NonNegative => lockstep_formats::Weights::NonNegative,
        };
        Ok(Input {
            reader: Reader::new(&listing, &self.job.spec.input, weights).map_err(failure::of_input)?,
            splits: listing.splits(self.job.partitions as usize),
            guessed_stride: Sample::stride(
                listing.estimated_edges() << u32::from(self.both_ways),
                self.job.partitions,
            ),
            listing,
        })
    }

    fn input(&self) -> &Input {
        self.input.as_ref().expect("opened for the splits' costs")
    }

    /// Reads those of `splits` that are not spooled yet. A split once begun is finished even if the
    /// attempt is not, so that a loss elsewhere makes this member read nothing twice.
    pub fn fill(&self, assignment: &Assignment, splits: &[usize]) -> Result<()> {
        let unread: Vec<usize> =
            splits.iter().copied().filter(|split| !self.by_split.lock().contains_key(split)).collect();
        if !self.input().reader.is_remote() {
            return self.read_all(assignment, unread);
        }
        // Readers that kept to one file would all stand idle while the next is opened.
        let stride = unread.len().div_ceil(BUCKET_FILES_AT_ONCE);
        let by_turns =
            (0..stride).flat_map(|first| unread[first..].iter().step_by(stride)).copied().collect();
        overlap::on_threads(self.budget.bucket_readers().min(unread.len()), || {
            self.read_all(assignment, by_turns)
        })
    }

    fn read_all(&self, assignment: &Assignment, unread: Vec<usize>) -> Result<()> {
        let stage = Stage::new(assignment, READING, unread.len());
        let sampled = AtomicUsize::new(0);
        parallel_map(unread, |(scratch, bytes): &mut (Option<Scratch>, Vec<u8>), split| {
            assignment.check()?;
            if scratch.is_none() {
                *scratch = Scratch::create(&self.scratch).ok();
            }
            let mut sampler = (!self.has_strings()).then(|| Sampler::new(self.input().guessed_stride, split));
            let mut spool = Spool::default();
            let table = self.read_input(assignment, split, 0, &mut |chunk| {
                sampler.take_if(|sampler| {
                    sampled.fetch_add(sampler.observe(chunk), Ordering::Relaxed) > MOST_GUESSED_SAMPLES
                });
                bytes.clear();
                chunk.put(bytes);
                spool.counts.edges += chunk.sources.len() as u64;
                spool.weighted_edges += chunk.weights.len() as u64;
                spool.weights = spool.weights.max(InputWeights::of(&chunk.weights));
                spool.counts.listed += chunk.vertices.len() as u64;
                spool.counts.chunk_bytes += bytes.len() as u64;
                if spool.extents.len() == spool.chunks {
                    spool.extents.extend(scratch.as_mut().and_then(|scratch| scratch.append(bytes).ok()));
                }
                spool.chunks += 1;
                Ok(())
            })?;
            if self.has_strings() {
                let sorted = table.into_sorted();
                let mut bytes = Vec::new();
                sorted.put(&mut bytes);
                spool.strings = scratch.as_mut().and_then(|scratch| scratch.append(&bytes).ok());
                spool.string_count = sorted.places.len() as u64;
            }
            if spool.extents.len() < spool.chunks {
                tracing::warn!("no room in {}, so some input will be read twice", self.scratch.display());
            }
            spool.sample = sampler.map(Sampler::finish);
            self.by_split.lock().insert(split, Arc::new(spool));
            stage.step();
            Ok(())
        })?;
        Ok(())
    }

    fn has_strings(&self) -> bool {
        self.job.spec.input.ids == Ids::String
    }

    /// If ids are strings, numbers them, without which no split can be replayed, and gives the runs of this
    /// member's partitions. All members call this together, with the spooled `splits` that they answer for.
    pub fn number_strings(
        &mut self,
        assignment: &Assignment,
        splits: &[usize],
    ) -> Result<BTreeMap<PartitionId, Strings>> {
        if !self.has_strings() {
            return Ok(BTreeMap::new());
        }
        self.forget_string_numbers();
        let count = splits.iter().map(|split| self.by_split.lock()[split].string_count).sum();
        let numbered =
            strings::sort(assignment, &self.budget, splits, count, &|split| self.strings(assignment, split))?;
        self.string_numbers = numbered.by_split;
        Ok(numbered.runs)
    }

    pub fn forget_string_numbers(&mut self) {
        self.string_numbers.clear();
    }

    fn strings(&self, assignment: &Assignment, split: usize) -> Result<Sorted> {
        let (spool, mut bytes) = (self.by_split.lock()[&split].clone(), Vec::new());
        let is_read = spool.strings.as_ref().is_some_and(|extent| extent.read(&mut bytes).is_ok());
        match is_read.then(|| Sorted::take(&mut &bytes[..])).flatten() {
            Some(sorted) => Ok(sorted),
            None => {
                self.read_input(assignment, split, 0, &mut |_| assignment.check()).map(Table::into_sorted)
            }
        }
    }

    /// Of some spooled `splits` together.
    pub fn counts(&self, splits: &[usize]) -> Counts {
        let by_split = self.by_split.lock();
        let with_weights = |Spool { counts, weighted_edges, .. }: &Spool| {
            let added = if self.keep_weights() { counts.edges - weighted_edges } else { 0 };
            Counts { chunk_bytes: counts.chunk_bytes + added * size_of::<f64>() as u64, ..*counts }
        };
        splits.iter().map(|split| with_weights(&by_split[split])).sum()
    }

    /// Fails if `all` the splits together have not as many edges as the input declares.
    pub fn check_edge_count(&self, all: Counts) -> Result<()> {
        self.input()
            .listing
            .check_edge_count(all.edges >> u32::from(self.both_ways))
            .map_err(failure::of_input)
    }

    /// Of some spooled `splits` together.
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

    /// Samples some spooled `splits` of an input that has `all` these, and gives the stride too. Files
    /// that compress well, or a long `--vertices`, make the guess far too short, and are sampled again.
    pub fn sample(&self, assignment: &Assignment, splits: &[usize], all: Counts) -> Result<(Sample, u64)> {
        let guessed = self.input().guessed_stride;
        let fitting = Sample::stride(all.edges + all.listed, self.job.partitions);
        let stride = if fitting > 4 * guessed { fitting } else { guessed };
        Ok((self.sample_at(assignment, splits, stride)?, stride))
    }

    pub fn sample_at(&self, assignment: &Assignment, splits: &[usize], stride: u64) -> Result<Sample> {
        let samples = parallel_map(splits, |(), &split| {
            let spool = self.by_split.lock()[&split].clone();
            if let Some(sample) = spool.sample.as_ref().filter(|_| stride == self.input().guessed_stride) {
                return Ok(sample.clone());
            }
            let mut sampler = Sampler::new(stride, split);
            self.replay(assignment, split, &mut |chunk| {
                sampler.observe(chunk);
                assignment.check()
            })?;
            Ok(sampler.finish())
        })?;
        Ok(Sample::merge(&samples))
    }

    /// Hands each chunk of a spooled split to `take`.
    pub fn replay(
        &self,
        assignment: &Assignment,
        split: usize,
        take: &mut dyn FnMut(&Chunk) -> Result<()>,
    ) -> Result<()> {
        self.replay_as_spooled(assignment, split, &mut |chunk| {
            if self.keep_weights() {
                chunk.weights.resize(chunk.sources.len(), 1.0);
            }
            if self.has_strings() {
                let numbers = &self.string_numbers[&split];
                for ids in [&mut chunk.sources, &mut chunk.targets, &mut chunk.vertices] {
                    ids.iter_mut().for_each(|id| *id = numbers.get(*id as usize));
                }
            }
            take(chunk)
        })
    }

    /// As [`Self::replay`], without the reversed copies and the weights of 1 that loading adds.
    pub fn replay_as_read(
        &self,
        assignment: &Assignment,
        split: usize,
        take: &mut dyn FnMut(&Chunk) -> Result<()>,
    ) -> Result<()> {
        self.replay_as_spooled(assignment, split, &mut |chunk| {
            if self.both_ways {
                chunk.remove_reversed();
            }
            take(chunk)
        })
    }

    fn replay_as_spooled(
        &self,
        assignment: &Assignment,
        split: usize,
        take: &mut dyn FnMut(&mut Chunk) -> Result<()>,
    ) -> Result<()> {
        let spool = self.by_split.lock()[&split].clone();
        let (mut bytes, mut chunk, mut replayed) = (Vec::new(), Chunk::default(), 0);
        for extent in &spool.extents {
            chunk.clear();
            if extent.read(&mut bytes).is_err() || chunk.take_more(&mut &bytes[..]).is_none() {
                break;
            }
            take(&mut chunk)?;
            replayed += 1;
        }
        if replayed < spool.chunks {
            self.read_input(assignment, split, replayed, take).map(drop)
        } else {
            Ok(())
        }
    }

    /// Hands each chunk of a split from number `first` on to `take`, once, even through outages.
    /// Gives its string ids, if it has such.
    fn read_input(
        &self,
        assignment: &Assignment,
        split: usize,
        mut first: usize,
        take: &mut dyn FnMut(&mut Chunk) -> Result<()>,
    ) -> Result<Table> {
        let (Input { reader, splits, .. }, mut chunk) = (self.input(), Chunk::default());
        let table = assignment.retry(Need::Essential, || {
            let (mut seen, mut taken, table) = (0, Ok(()), RefCell::new(Table::default()));
            let admit = |bytes| self.budget.admit_on_each_thread(assignment, bytes);
            let sink = &mut |batch: Batch| {
                seen += 1;
                if seen > first {
                    first = seen;
                    self.convert(batch, &mut chunk);
                    taken = table.borrow_mut().admit_growth(admit).and_then(|()| take(&mut chunk));
                }
                if taken.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            };
            let number_of = |id: &str| table.borrow_mut().number_of(id.as_bytes()).into();
            let read = match self.has_strings() {
                true => reader.read_strings(&splits[split], &number_of, sink),
                false => reader.read(&splits[split], sink),
            };
            taken.and(read.map_err(failure::of_input)).map(|()| table.into_inner())
        })?;
        assignment.record(|progress| progress.own.input_bytes_read += splits[split].bytes());
        Ok(table)
    }

    fn convert(&self, batch: Batch, chunk: &mut Chunk) {
        chunk.clear();
        match batch {
            Batch::Vertices(ids) => chunk.vertices.extend_from_slice(ids),
            Batch::Edges { sources, targets, weights } => {
                chunk.sources.extend_from_slice(sources);
                chunk.targets.extend_from_slice(targets);
                chunk.weights.extend_from_slice(weights);
                if self.both_ways {
                    chunk.add_reversed();
                }
            }
        }
    }
}

pub fn read_listing(store: &Store, job: &JobSetup) -> Result<Listing> {
    let bytes = store.get(&job.listing).map_err(|error| match error {
        lockstep_store::Error::NotFound(_) => {
            Error::fatal(format!("the job's list of input files is gone: {error}; submit the job again"))
        }
        _ => failure::of_store(error),
    })?;
    Listing::from_bytes(&bytes).map_err(failure::of_input)
}
