//! The job's input, as chunks. A split gives the same chunks whenever it is read, and by whoever,
//! or else the job fails.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

use lockstep_engine::{Error, Result};
use lockstep_formats::prepared::{Provenance, StringReader};
use lockstep_formats::{Batch, IdsSeen, Listing, NumberOf, ReadAhead, Reader, Split, Stamp};
use lockstep_graph::{Chunk, Sample, Strings};
use lockstep_program::Weights;
use lockstep_protocol::{JobSetup, PartitionId};
use lockstep_store::Store;
use parking_lot::Mutex;

use super::digest::Digester;
use super::listing::read_listing;
use crate::load::subgraph::{Ask, Sieve, Sifter};
use crate::load::tables::TableFiles;
use crate::member::{Assignment, Need};
use crate::memory::{Budget, Decoders};
use crate::storage::failure;
use crate::strings::Table;

/// Within these bounds a run of splits takes a few requests of the size that buckets serve best.
const LEAST_RUN_BYTES: u64 = 16 << 20;
const MOST_RUN_BYTES: u64 = 64 << 20;

/// It may change the chunk, which is filled anew for the next call.
pub type UseChunk<'a> = &'a mut dyn FnMut(&mut Chunk) -> Result<()>;

pub type IdOf<'a> = &'a dyn Fn(&[u8]) -> u64;

pub struct Input {
    listing: Listing,
    reader: Reader,
    decoders: Decoders,
    splits: Vec<Split>,
    both_ways: bool,
    is_reversed: bool,
    /// Whether repeated edges count once. The chunks still have them.
    pub is_distinct: bool,
    /// This is `None` unless the job leaves vertices out.
    pub sieve: Option<Sieve>,
    first_reads: Mutex<BTreeMap<usize, FirstRead>>,
    /// Whether the splits hold strings. Those of a prepared graph hold its strings' numbers.
    pub has_string_ids: bool,
    /// For a sample, from the sizes of the files.
    pub guessed_stride: u64,
}

/// What this member found when it first read a split, before any vertex was left out.
#[derive(Clone, Copy)]
struct FirstRead {
    digest: u64,
    edges: u64,
    /// The split's file had this just before.
    stamp: Option<Stamp>,
}

impl Input {
    /// With `both_ways`, each edge comes with a reversed copy.
    pub fn open(
        assignment: &Assignment,
        store: &Store,
        job: &JobSetup,
        budget: Budget,
        weights: Weights,
        both_ways: bool,
    ) -> Result<Input> {
        let listing = read_listing(assignment, store, job)?;
        let open = if job.spec.prepare.is_some() { Reader::for_a_copy } else { Reader::new };
        let mut reader = open(&listing, &job.spec.input, weights).map_err(failure::of_input)?;
        if has_undirected_program(job, both_ways) {
            listing.check_fit_for_undirected_program().map_err(failure::of_input)?;
            reader = reader.for_undirected_program();
        }
        if follows_direction(job, both_ways) {
            reader = reader.for_directed_program();
        }
        let decoders = Decoders::new(budget);
        Ok(Input {
            reader: reader.within(decoders.room()).deferring_weights(),
            decoders,
            splits: listing.splits(job.partitions as usize),
            both_ways,
            is_reversed: job.spec.input.reverse,
            is_distinct: listing.is_distinct(&job.spec.input)
                || has_undirected_program(job, both_ways) && listing.was_prepared_distinct(),
            sieve: job.spec.input.removes_vertices().then(Sieve::default),
            first_reads: Mutex::default(),
            has_string_ids: job.spec.input.ids.are_strings() && listing.prepared_folder().is_none(),
            guessed_stride: Sample::stride(listing.estimated_edges() << u32::from(both_ways), job.partitions),
            listing,
        })
    }

    /// Finds out which vertices of the `splits` stay, if the job leaves any out. All members call this together.
    pub fn prepare_sieve(&mut self, files: TableFiles, splits: &[usize]) -> Result<()> {
        let Some(mut sieve) = self.sieve.take() else { return Ok(()) };
        let read = |split, ask: &mut Ask| {
            let take = &mut |chunk: &mut Chunk| {
                files.assignment.check()?;
                let mut ids = [&chunk.sources, &chunk.targets, &chunk.vertices].into_iter();
                if self.has_string_ids { Ok(()) } else { ids.try_for_each(|ids| ask.numbers(ids)) }
            };
            let strings = self.read(files.assignment, files.budget, split, 0, take)?;
            ask.strings(strings)
        };
        // While the sieve is away, reads give all vertices.
        let prepared = sieve.prepare_for(files, (splits, self.listing.estimated_edges()), read);
        self.sieve = Some(sieve);
        prepared
    }

    /// The runs of string ids for this member's partitions, if the input is a prepared graph that has any.
    /// `admit` is given their size first.
    pub fn prepared_strings(
        &self,
        assignment: &Assignment,
        admit: impl Fn(u64) -> Result<()>,
    ) -> Result<BTreeMap<PartitionId, Strings>> {
        let Some(folder) = self.listing.prepared_folder().filter(|folder| folder.has_strings()) else {
            return Ok(BTreeMap::new());
        };
        let own: Vec<PartitionId> = assignment.partitions().collect();
        let reader = assignment
            .retry(Need::Essential, || StringReader::open(folder, &own).map_err(failure::of_input))?;
        admit(own.iter().map(|&id| reader.bytes(id)).sum())?;
        let mut buffer = Vec::new();
        let mut read = |&id| Ok((id, reader.read(id, &mut buffer).map_err(failure::of_input)?));
        assignment.retry(Need::Essential, || own.iter().map(&mut read).collect())
    }

    /// Returns a guess from the sizes of the files.
    pub fn estimated_edges(&self) -> u64 {
        self.listing.estimated_edges() << u32::from(self.both_ways)
    }

    pub fn split_costs(&self) -> Vec<u64> {
        self.splits.iter().map(Split::cost).collect()
    }

    /// Divides some ascending `splits` into runs that so many `readers` of a bucket take in turn.
    /// Runs get shorter towards the end, so that the readers finish together. That is known as guided self-scheduling.
    pub fn runs<'a>(&self, mut splits: &'a [usize], readers: usize) -> Vec<&'a [usize]> {
        let mut left_bytes: u64 = splits.iter().map(|&split| self.splits[split].bytes()).sum();
        let (least_bytes, mut runs) = (LEAST_RUN_BYTES.min(left_bytes / readers as u64), Vec::new());
        while let Some(mut last) = splits.first().map(|&split| &self.splits[split]) {
            let wanted_bytes = (left_bytes / readers as u64).clamp(least_bytes, MOST_RUN_BYTES);
            let (mut count, mut bytes) = (1, last.bytes());
            while let Some(next) = splits.get(count).map(|&split| &self.splits[split])
                && self.is_remote()
                && next.follows(last)
                && bytes + next.bytes() / 2 <= wanted_bytes
            {
                (count, bytes, last) = (count + 1, bytes + next.bytes(), next);
            }
            left_bytes -= bytes;
            runs.push(splits.split_off(..count).expect("they were counted"));
        }
        runs
    }

    pub fn begin_run(&self, run: &[usize], ahead: &mut ReadAhead) {
        self.splits[run[run.len() - 1]].begin_read_ahead(ahead);
    }

    pub fn is_remote(&self) -> bool {
        self.reader.is_remote()
    }

    /// It covers every split that this member has spooled.
    pub fn ids_seen(&self) -> IdsSeen {
        self.reader.ids_seen()
    }

    /// It covers every split that this member has spooled.
    pub fn provenance(&self) -> Provenance {
        self.reader.provenance()
    }

    /// Returns how many edges the files of some spooled `splits` have.
    pub fn edges_in_files(&self, splits: &[usize]) -> u64 {
        let first_reads = self.first_reads.lock();
        splits.iter().map(|split| first_reads[split].edges).sum()
    }

    /// Fails if the `edges` of all splits' files together are not as many as the input declares.
    pub fn check_edge_count(&self, edges: u64) -> Result<()> {
        self.listing.check_edge_count(edges).map_err(failure::of_input)
    }

    /// Returns the hash of a split that this member has read, and of the tables that have sifted it.
    pub fn digest(&self, split: usize) -> u64 {
        self.first_reads.lock()[&split].digest.wrapping_add(self.sieve.as_ref().map_or(0, Sieve::digest))
    }

    /// Fails unless the `splits` still hold what this member has read, and are as they were listed. It reads only those whose files were touched.
    pub fn check_unchanged(&self, assignment: &Assignment, budget: &Budget, splits: &[usize]) -> Result<()> {
        for &split in splits {
            let stamp = self.first_reads.lock()[&split].stamp;
            if self.listing.stamp(&self.splits[split]).is_some_and(|now| Some(now) != stamp) {
                self.read(assignment, budget, split, 0, &mut |_| assignment.check())?;
            }
        }
        self.listing.check_read(splits.iter().map(|&split| &self.splits[split])).map_err(failure::of_input)
    }

    /// Hands each chunk of a split from number `first` on to `take`, once, even through outages.
    /// Returns its string ids, if it has such.
    pub fn read(
        &self,
        assignment: &Assignment,
        budget: &Budget,
        number: usize,
        first: usize,
        take: UseChunk,
    ) -> Result<Table> {
        self.read_with(assignment, budget, number, &ReadAhead::default(), first, take)
    }

    /// As [`Self::read`], for a split of one of the [runs](Self::runs).
    pub fn read_with(
        &self,
        assignment: &Assignment,
        budget: &Budget,
        number: usize,
        ahead: &ReadAhead,
        mut first: usize,
        take: UseChunk,
    ) -> Result<Table> {
        let (split, mut chunk) = (&self.splits[number], Chunk::default());
        let (stamp, mut digester) = (self.listing.stamp(split), Digester::default());
        let verdict = self.sieve.as_ref().map(|sieve| sieve.verdict_on(number)).transpose()?;
        let mut read = || {
            let (mut seen, mut taken, table) = (0, Ok(()), RefCell::new(Table::default()));
            let (sifter, mut chunks) = (verdict.clone().map(|it| RefCell::new(Sifter::new(it))), 0);
            let admit = |bytes| budget.admit_on_each_thread(assignment, bytes);
            let take_once = &mut |chunk: &mut Chunk| {
                chunks += 1;
                if chunks <= first {
                    return Ok(());
                }
                first = chunks;
                take(self.with_copies(chunk))
            };
            let sink = &mut |batch: Batch| {
                seen += 1;
                if seen > digester.batches {
                    digester.add(&batch);
                }
                self.convert(batch, &mut chunk);
                taken = table.borrow_mut().admit_growth(admit).and_then(|()| match &sifter {
                    Some(sifter) => {
                        let mut sifter = sifter.borrow_mut();
                        sifter.sift(&mut chunk, admit)?;
                        self.check_weights(split, &chunk, &sifter.strings)?;
                        sifter.hand_over(&mut chunk, take_once)
                    }
                    None => take_once(&mut chunk),
                });
                if taken.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            };
            let number_of = |id: &str| {
                let number = table.borrow_mut().number_of(id.as_bytes()).into();
                sifter.iter().for_each(|it| it.borrow_mut().note_string(number, id.as_bytes()));
                number
            };
            let strings = self.has_string_ids.then_some::<NumberOf>(&number_of);
            let read = self.reader.read_with(split, ahead, strings, sink);
            let mut sifter = sifter.map(RefCell::into_inner);
            if taken.is_ok() {
                read?;
                taken = sifter.as_mut().map_or(Ok(()), |it| it.flush(take_once));
            }
            Ok(taken.map(|()| (table.into_inner(), sifter.map(|it| it.strings))))
        };
        let (table, kept) = assignment.retry(Need::Essential, || self.decoders.run(&mut read)?)?;
        assignment.count_input(split.bytes());
        let digest = digester.finish(number, &table);
        let first_read = FirstRead { digest, edges: digester.edges, stamp };
        let first_digest = self.first_reads.lock().entry(number).or_insert(first_read).digest;
        if digest == first_digest { Ok(kept.unwrap_or(table)) } else { Err(Error::input_changed()) }
    }

    /// Hands a split's chunks to `take` with the id that `id_of` gives each string. After an outage it starts over.
    /// It serves only estimates, and leaves no vertex out.
    pub fn read_under(
        &self,
        assignment: &Assignment,
        split: usize,
        id_of: IdOf,
        take: UseChunk,
    ) -> Result<()> {
        let mut chunk = Chunk::default();
        let mut read = || {
            let mut taken = Ok(());
            let sink = &mut |batch: Batch| {
                self.convert(batch, &mut chunk);
                taken = take(self.with_copies(&mut chunk));
                if taken.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            };
            let number_of: NumberOf = &|id| id_of(id.as_bytes());
            let read =
                self.reader.read_with(&self.splits[split], &ReadAhead::default(), Some(number_of), sink);
            if taken.is_ok() { read.map(|_| taken) } else { Ok(taken) }
        };
        assignment.retry(Need::Essential, || self.decoders.run(&mut read)?)
    }

    /// The `chunk` has been sifted, and any `strings` are those of its ids.
    fn check_weights(&self, split: &Split, chunk: &Chunk, strings: &Table) -> Result<()> {
        let spell = |id: u64| match self.has_string_ids {
            true => format!("{:?}", String::from_utf8_lossy(strings.get(id as u32))),
            false => self.reader.spell(id),
        };
        let ends_of = |nth: usize| [chunk.sources[nth], chunk.targets[nth]].map(spell);
        self.reader.check_weights(split, chunk.weights.iter().copied(), ends_of).map_err(failure::of_input)
    }

    fn convert(&self, batch: Batch, chunk: &mut Chunk) {
        chunk.clear();
        match batch {
            Batch::Vertices(ids) => chunk.vertices.extend_from_slice(ids),
            Batch::Edges { sources, targets, weights } => {
                let (sources, targets) =
                    if self.is_reversed { (targets, sources) } else { (sources, targets) };
                chunk.sources.extend_from_slice(sources);
                chunk.targets.extend_from_slice(targets);
                chunk.weights.extend_from_slice(weights);
            }
        }
    }

    fn with_copies<'a>(&self, chunk: &'a mut Chunk) -> &'a mut Chunk {
        if self.both_ways {
            chunk.add_reversed();
        }
        chunk
    }
}

/// Whether a user's program asks for the reversed copies, and so takes the graph for undirected. The built-in ones
/// that ask for them are defined on directed edges: `cdlp` counts both directions of a link, and `wcc` counts nothing.
pub fn has_undirected_program(job: &JobSetup, both_ways: bool) -> bool {
    both_ways && !job.is_undirected() && job.spec.program.code.is_some()
}

/// Whether the answer would change if each edge led both ways. Any program may later run on a prepared graph.
fn follows_direction(job: &JobSetup, both_ways: bool) -> bool {
    // These two do not mind if all edges are reversed, but they tell one direction from both.
    let counts_directions = ["scc", "lcc"].contains(&&*job.spec.program.name);
    let is_blind =
        job.spec.input.ignores_direction && !counts_directions || has_undirected_program(job, both_ways);
    job.spec.prepare.is_some() || !is_blind
}
