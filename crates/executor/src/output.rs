//! Writes this member's results to staging. Only the coordinator ever makes anything appear in the output folder.

use std::io;
use std::ops::Range;

use lockstep_engine::{Computation, Error, Plan, Result, parallel_map_on};
use lockstep_formats::{Head, PartWriter};
use lockstep_program::{Column, Rows};
use lockstep_protocol::{
    Attempt, CoordinatorId, JobSetup, JobSpec, OutputFormat, Part, Seal, Staged, TextColumn,
};
use lockstep_store::{Store, Writer, outputs};
use xxhash_rust::xxh3::Xxh3Default;

use crate::id_writer::IdWriter;
use crate::member::{Assignment, Need};
use crate::memory::{self, Room};
use crate::storage::failure;

/// Keeps a part far below the 5 GiB that a bucket copies in one request.
const PART_VERTICES: u64 = 1 << 23;
/// A bucket copies so many ranks in about the time of any other request.
const QUICKLY_COPIED_VERTICES: u64 = 1 << 18;
const BATCH_ROWS: usize = 1 << 10;
/// A batch holds its string ids at their full length, so it has fewer rows if a column of them could pass this.
const BATCH_ID_BYTES: usize = 1 << 20;

/// Opens the job's staging folder. No call works on a machine that lacks the output's disk.
pub fn open_staging(job: &JobSetup) -> Result<Store> {
    Store::at(&job.staging).map_err(failure::of_store)
}

/// Returns once all parts are durable.
pub fn write(
    assignment: &Assignment,
    staging: &Store,
    spec: &JobSpec,
    plan: &Plan,
    computation: &dyn Computation,
    id_writer: &IdWriter,
    room: &Room,
) -> Result<Staged> {
    let mut threads = rayon::current_num_threads();
    if !staging.is_local() {
        memory::free_heap_eagerly();
        threads = threads.min(room.uploads);
    }
    let vertices = Vec::from_iter(plan.shards.iter().map(|shard| shard.ids.len() as u64));
    let leading_shard = plan.shards.iter().position(|shard| Some(shard.id) == plan.first_occupied);
    let groups = group_shards(&vertices, threads, leading_shard.filter(|_| !staging.is_local()));
    let (output, format) = (spec.output.trim_end_matches('/'), spec.output_format);
    let written = parallel_map_on(threads, groups, |(), group| {
        // The job's first part decides between two jobs that publish into one folder. So it has the same name in
        // every job, and is staged as a plain object, for which publishing has only one winner.
        let is_first = Some(group.start) == leading_shard;
        let number = if is_first { 0 } else { plan.shards[group.start].id.0 };
        let file = format!("part-{number:05}.{}", format.extension());
        stage(assignment, staging, |folder| {
            let (name, writer) = if is_first {
                let name = format!("{folder}/{file}");
                staging.writer(&name).map(|writer| (name, writer))
            } else {
                staging.stage(folder, &format!("{output}/{file}"))
            }
            .map_err(failure::of_store)?;
            let mut sink = Sink { writer, hasher: Xxh3Default::new(), assignment, failure: None };
            let encoded = encode(format, plan, computation, id_writer, group.clone(), &mut sink);
            let rows = encoded.map_err(|error| {
                sink.failure.take().unwrap_or_else(|| Error::fatal(format!("cannot encode {name}: {error}")))
            })?;
            let bytes = sink.writer.finish().map_err(failure::of_store)?;
            Ok((seal(staging, name, bytes, sink.hasher.digest()).map_err(failure::of_store)?, rows))
        })
    })?;
    Ok(Staged {
        partitions: plan.shards.iter().map(|shard| shard.id).collect(),
        rows: written.iter().map(|(_, counts)| counts.vertices).sum(),
        written_rows: (!plan.shards.is_empty() && computation.results(0, 0..0).vertices.is_some())
            .then(|| written.iter().map(|(_, counts)| counts.rows).sum()),
        text_columns: written.first().map(|(_, counts)| counts.text_columns.clone()).unwrap_or_default(),
        summary: None,
        parts: written.into_iter().map(|(part, _)| part).collect(),
    })
}

/// Describes a part that has been staged. Unless its origin shows that nobody has replaced it, the part is read back, so that the
/// version is certainly that of what was written.
pub fn seal(staging: &Store, path: String, bytes: u64, checksum: u64) -> lockstep_store::Result<Part> {
    if outputs::is_upload_record(&path) {
        return Ok(Part {
            origin: staging.origin(&path)?,
            path,
            bytes,
            seal: None,
            upload_checksum: Some(checksum),
        });
    }
    // The origin comes second, so that it vouches for this version.
    let (part, origin) = (staging.head(&path)?, staging.origin(&path)?);
    let differs = || staging.checksum(&part).map(|found| found != checksum);
    // One bad reading may be the reader's fault.
    if !origin.as_deref().is_some_and(outputs::is_written_here) && differs()? && differs()? {
        return Err(lockstep_store::Error::Corrupt(format!(
            "{}/{path} is not as it was written",
            staging.url()
        )));
    }
    Ok(Part {
        path,
        bytes,
        seal: Some(Seal { version: part.version, checksum }),
        origin,
        upload_checksum: None,
    })
}

/// Tries `write` until it succeeds, each time in a folder of its own.
///
/// A write that failed may still land, even after the staging is deleted. Under the committed name, it would give a
/// sleeping coordinator something to publish into a later job's output.
pub fn stage<T>(
    assignment: &Assignment,
    staging: &Store,
    mut write: impl FnMut(&str) -> Result<T>,
) -> Result<T> {
    let mut tries = 0;
    assignment.retry(Need::Essential, || {
        assignment.check()?;
        tries += 1;
        let folder = try_folder(assignment.plan.attempt, assignment.plan.author, tries);
        outputs::while_staging_lasts(staging, &folder, || write(&folder)).map_err(failure::of_store)?
    })
}

fn try_folder(attempt: Attempt, author: CoordinatorId, nth: u32) -> String {
    format!("{}{nth}", outputs::tries_prefix(attempt, author))
}

/// Divides shards that have so many `vertices` into parts, each of which begins with a shard that has some.
/// The shard `copied` begins a part that the coordinator will copy while all others wait, so that part is kept small.
fn group_shards(vertices: &[u64], threads: usize, copied: Option<usize>) -> Vec<Range<usize>> {
    let (shards, total) = (vertices.len(), vertices.iter().sum::<u64>());
    let parts = (total.div_ceil(PART_VERTICES) as usize).max(threads).min(shards);
    let mut bounds = Vec::from_iter((0..parts).map(|part| part * shards / parts));
    if let Some(copied) = copied.filter(|_| total > parts as u64 * QUICKLY_COPIED_VERTICES) {
        bounds.push(copied + 1);
    }
    bounds.push(shards);
    bounds.sort_unstable();
    let occupied = |ends: &[usize]| Some((ends[0]..ends[1]).find(|&shard| vertices[shard] > 0)?..ends[1]);
    bounds.windows(2).filter_map(occupied).collect()
}

/// How much of the result one part holds.
#[derive(Default)]
struct PartCounts {
    vertices: u64,
    rows: u64,
    text_columns: Vec<TextColumn>,
}

fn encode(
    format: OutputFormat,
    plan: &Plan,
    computation: &dyn Computation,
    id_writer: &IdWriter,
    shards: Range<usize>,
    sink: &mut Sink,
) -> io::Result<PartCounts> {
    let rows = |shard: usize, vertices: Range<usize>| {
        let original_ids = plan.shards[shard].original_ids();
        let Rows { vertices: of_rows, columns: mut results } = computation.results(shard, vertices.clone());
        let ids: Vec<u64> = match of_rows {
            None => original_ids.slice(vertices).collect(),
            Some(indices) => indices.into_iter().map(|nth| original_ids.get(vertices.start + nth)).collect(),
        };
        let (count, mut ids) = (ids.len() as u64, ("id", Column::U64(ids)));
        results.iter_mut().chain([&mut ids]).for_each(|column| id_writer.spell(shard, column));
        (count, ids, results)
    };
    let (_, no_ids, no_rows) = rows(shards.start, 0..0);
    let heads: Vec<_> = no_rows
        .iter()
        .map(|it| Head { name: it.0, kind: id_writer.view(it).kind(), list_length: it.1.list_length() })
        .collect();
    let longest_list = heads.iter().filter_map(|head| head.list_length).max().unwrap_or(1);
    let mut writer = PartWriter::new(format, id_writer.view(&no_ids).kind(), &heads, sink)?;
    let mut written = PartCounts { text_columns: writer.text_columns(), ..PartCounts::default() };
    for shard in shards {
        let batch_ids = BATCH_ID_BYTES / id_writer.longest_id_bytes(shard).max(1);
        for batch in computation.batches(shard, BATCH_ROWS.min(batch_ids / longest_list)) {
            let pieces = match id_writer.count_listed_strings(computation, shard, batch.clone()) {
                Some(counts) => cut_by_ids(batch.start, &counts, batch_ids),
                None => vec![batch],
            };
            for piece in pieces {
                written.vertices += piece.len() as u64;
                let (count, ids, results) = rows(shard, piece);
                written.rows += count;
                let columns = Vec::from_iter(results.iter().map(|it| id_writer.view(it)));
                writer.write(id_writer.view(&ids), &columns)?;
            }
        }
    }
    writer.finish().map(|_| written)
}

/// Divides the rows from `first` on, which hold so many ids each, into ranges of one row or of no more than `most_ids`.
fn cut_by_ids(first: usize, counts: &[usize], most_ids: usize) -> Vec<Range<usize>> {
    let (mut pieces, mut held_ids) = (Vec::<Range<usize>>::new(), 0);
    for (row, &count) in (first..).zip(counts) {
        match pieces.last_mut() {
            Some(piece) if held_ids + count <= most_ids => {
                (piece.end, held_ids) = (row + 1, held_ids + count)
            }
            _ => {
                pieces.push(row..row + 1);
                held_ids = count;
            }
        }
    }
    pieces
}

/// Keeps the real error, which would lose its kind on its way through the encoder.
struct Sink<'a> {
    writer: Writer,
    hasher: Xxh3Default,
    assignment: &'a Assignment,
    failure: Option<Error>,
}

impl io::Write for Sink<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.failure.is_none() {
            self.hasher.update(bytes);
            self.failure = self
                .assignment
                .check()
                .and_then(|()| self.writer.write(bytes).map_err(failure::of_store))
                .err();
        }
        if self.failure.is_none() { Ok(bytes.len()) } else { Err(io::ErrorKind::Other.into()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempts_that_have_one_number_and_different_authors_stage_in_different_folders() {
        let [first, second] = [1, 2].map(|author| try_folder(Attempt(2), CoordinatorId(author), 1));
        assert_ne!(first, second);
        let part = format!(".result.lockstep/staging-0123456789abcdef/{first}/part-00000.tsv");
        assert!(lockstep_store::Owned::Client.has_file(&part));
    }

    #[test]
    fn rows_with_lists_are_cut_by_their_ids_and_none_is_left_out() {
        assert_eq!(
            cut_by_ids(10, &[9, 0, 2, 3, 1, 9, 9, 0], 5),
            [10..11, 11..14, 14..15, 15..16, 16..17, 17..18]
        );
    }

    #[test]
    fn no_part_is_empty_and_a_large_first_part_is_cut_to_one_shard() {
        assert_eq!(group_shards(&[0, 0, 0, 5, 0, 5], 3, None), [3..4, 5..6]);
        assert_eq!(group_shards(&[5, 5, 5, 5], 2, Some(0)), [0..2, 2..4]);
        let large = QUICKLY_COPIED_VERTICES;
        assert_eq!(group_shards(&[large; 4], 2, None), [0..2, 2..4]);
        assert_eq!(group_shards(&[large; 4], 2, Some(0)), [0..1, 1..2, 2..4]);
        assert_eq!(group_shards(&[0, large, large, large], 2, Some(1)), [1..2, 2..4]);
    }
}
