//! Writes this member's results to staging. Only the coordinator ever makes anything appear in the output folder.

use std::io;
use std::ops::Range;

use lockstep_engine::{Computation, Error, Plan, Result, parallel_map_on};
use lockstep_formats::PartWriter;
use lockstep_program::Column;
use lockstep_protocol::{JobSpec, OutputFormat};
use lockstep_store::{Store, Writer};

use crate::id_writer::IdWriter;
use crate::member::{Assignment, Need};
use crate::memory::{self, Room};
use crate::storage::failure;

/// Keeps a part far below the 5 GiB that a bucket copies in one request.
const PART_VERTICES: u64 = 1 << 23;
const BATCH_VERTICES: usize = 1 << 14;

/// Gives the names of the parts in the staging folder, once all are durable.
pub fn write(
    assignment: &Assignment,
    staging: &Store,
    spec: &JobSpec,
    plan: &Plan,
    computation: &dyn Computation,
    id_writer: &IdWriter,
    room: &Room,
) -> Result<Vec<String>> {
    let mut threads = rayon::current_num_threads();
    if !staging.is_local() {
        memory::free_eagerly();
        threads = threads.min(room.uploads);
    }
    let shards = plan.shards.len();
    let parts = (plan.own_vertices().div_ceil(PART_VERTICES) as usize).max(threads).min(shards);
    let groups = (0..parts).map(|part| part * shards / parts..(part + 1) * shards / parts);
    let numbered = groups.filter_map(|group| Some((part_number(plan, group.clone())?, group)));
    let (output, format) = (spec.output.trim_end_matches('/'), spec.output_format);
    parallel_map_on(threads, numbered, |(), (number, group)| {
        let destination = format!("{output}/part-{number:05}.{}", format.extension());
        let mut tries = 0;
        assignment.retry(Need::Essential, || {
            // A write that failed may still land, even after the staging is deleted. Under the committed
            // name, it would give a sleeping coordinator something to publish into a later job's output.
            tries += 1;
            let folder = format!("{}-{tries}", assignment.plan.attempt);
            let (name, writer) = staging.stage(&folder, &destination).map_err(failure::of_store)?;
            let mut sink = Sink { writer, assignment, failure: None };
            let encoded = encode(format, plan, computation, id_writer, group.clone(), &mut sink);
            encoded.map_err(|error| {
                sink.failure.take().unwrap_or_else(|| Error::fatal(format!("cannot encode {name}: {error}")))
            })?;
            sink.writer.finish().map_err(failure::of_store)?;
            Ok(name)
        })
    })
}

/// A part is numbered after its first partition that has a vertex, and shards without any make no part. The job's
/// first part is always number 0, because that name decides between two jobs that publish into one folder.
fn part_number(plan: &Plan, shards: Range<usize>) -> Option<u32> {
    let first = plan.shards[shards].iter().find(|shard| !shard.ids.is_empty())?.id;
    Some(if Some(first) == plan.first_occupied { 0 } else { first.0 })
}

fn encode(
    format: OutputFormat,
    plan: &Plan,
    computation: &dyn Computation,
    id_writer: &IdWriter,
    shards: Range<usize>,
    sink: &mut Sink,
) -> io::Result<()> {
    let rows = |shard: usize, vertices: Range<usize>| {
        let mut ids = ("id", Column::U64(plan.shards[shard].names().slice(vertices.clone()).collect()));
        let mut results = computation.results(shard, vertices);
        results.iter_mut().chain([&mut ids]).for_each(|column| id_writer.spell(shard, column));
        (ids, results)
    };
    let (no_ids, no_rows) = rows(shards.start, 0..0);
    let heads: Vec<_> = no_rows.iter().map(|column| (column.0, id_writer.view(column).kind())).collect();
    let mut writer = PartWriter::new(format, id_writer.view(&no_ids).kind(), &heads, sink)?;
    for shard in shards {
        let vertices = plan.shards[shard].ids.len();
        for first in (0..vertices).step_by(BATCH_VERTICES) {
            let (ids, results) = rows(shard, first..vertices.min(first + BATCH_VERTICES));
            writer
                .write(id_writer.view(&ids), &Vec::from_iter(results.iter().map(|it| id_writer.view(it))))?;
        }
    }
    writer.finish().map(drop)
}

/// Keeps the real error, which would lose its kind on its way through the encoder.
struct Sink<'a> {
    writer: Writer,
    assignment: &'a Assignment,
    failure: Option<Error>,
}

impl io::Write for Sink<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.failure.is_none() {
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
