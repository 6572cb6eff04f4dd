//! Brings the job's initial values from their files to their vertices.
//!
//! A row and its vertex meet at the home of their id, since the owner of a renumbered vertex does not follow
//! from its name. No member holds more than its share of either.
//!
//! Invariant: nothing of this is kept. Every attempt that starts at superstep 0 reads the same versions of the
//! files again, and any other has a checkpoint that no longer needs them.

use std::ops::ControlFlow;

use lockstep_engine::{Error, InitialValues, Plan, Result};
use lockstep_formats::{IdType, InitialReader, InitialSplit};
use lockstep_program::Number;
use lockstep_protocol::JobSetup;
use lockstep_store::Store;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::read::{read_listing, splits_for};
use crate::member::{Assignment, Need};
use crate::memory::{self, Asker, Budget, Decoders};
use crate::post::{Outbox, Post, Stop};
use crate::storage::failure;

/// All members call this together.
pub fn read(
    assignment: &Assignment,
    job: &JobSetup,
    store: &Store,
    budget: &Budget,
    plan: &Plan,
    ids: IdType,
) -> Result<InitialValues> {
    let Some(url) = &job.spec.input.initial else { return Ok(InitialValues::default()) };
    let open = || InitialReader::new(&read_listing(store, job)?, &job.spec.input).map_err(failure::of_input);
    let reader = assignment.retry(Need::Essential, open)?.expect("the listing is of the job's input");
    let decoders = Decoders::new(*budget);
    let reader = reader.within(decoders.room());
    let splits = reader.splits();
    let costs = Vec::from_iter(splits.iter().map(InitialSplit::bytes));
    let own = splits_for(assignment.mesh.rank(), &costs, &vec![&[][..]; assignment.mesh.members()]);

    let asker = Asker::new(budget, assignment);
    let has_room = |bytes| asker.has_room(bytes);
    let post = Post::new(&assignment.mesh, &assignment.plan.owners, &has_room, &|_| {});
    // It hands each record of a split to `take` once, even if the read starts again, and gives their digest.
    let read_split = |split: usize, take: &mut dyn FnMut(Record) -> Result<()>| {
        let (mut taken_rows, mut digest) = (0u64, 0u64);
        let mut read = || {
            let (mut rows, mut taken) = (0, Ok(()));
            reader.read_each(&splits[split], ids, &mut |id, number| {
                rows += 1;
                if rows > taken_rows {
                    let record = to_record(id, number);
                    digest = digest.wrapping_add(xxh3_64(bytemuck::cast_slice(&record)));
                    (taken_rows, taken) = (rows, take(record));
                }
                if taken.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            Ok(taken)
        };
        assignment.retry(Need::Essential, || decoders.run(&mut read)?).map(|()| digest)
    };
    let first_reads = Mutex::new(Vec::new());
    let read_first = |split, outbox: &mut Outbox<3>| {
        let stamp = reader.stamp(&splits[split]);
        let digest = read_split(split, &mut |record| outbox.send(record))?;
        first_reads.lock().push((split, stamp, digest));
        Ok(())
    };
    // All members have read their splits by then. If none has changed since, they are of one version of the files.
    let check_unchanged = |(split, stamp, digest)| {
        let is_touched = reader.stamp(&splits[split]).is_some_and(|now| Some(now) != stamp);
        let has_changed = is_touched && read_split(split, &mut |_| Ok(()))? != digest;
        if has_changed { Err(Error::input_changed().into()) } else { Ok(()) }
    };
    let joined = join(&post, plan, url, own, read_first)
        .and_then(|values| post.map(first_reads.into_inner(), check_unchanged).map(|_| values));
    memory::free_eagerly();
    joined.map_err(|stop| match stop {
        Stop::Failed(error) => error,
        Stop::NoRoom => asker.give_up(),
    })
}

/// This member's homes are in the order of its shards.
fn join(
    post: &Post,
    plan: &Plan,
    url: &str,
    splits: Vec<usize>,
    read_split: impl Fn(usize, &mut Outbox<3>) -> Result<(), Stop> + Sync,
) -> Result<InitialValues, Stop> {
    let rows = post.step(splits, read_split)?;
    let questions = post.step(&plan.shards, |shard, outbox| {
        outbox.set_label(shard.id.0.into())?;
        Ok(shard.names().iter().zip(0..).try_for_each(|(name, vertex)| outbox.send([name, vertex]))?)
    })?;
    let answers = post.step(rows.mail.into_iter().zip(questions.mail), |(rows, questions), outbox| {
        post.admit(rows.records() * size_of::<Record>() as u64)?;
        let rows = rows.sorted()?;
        if let Some([[id, ..], _]) = rows.windows(2).find(|pair| pair[0][0] == pair[1][0]) {
            let id = plan.signedness.number(*id);
            return Err(Error::fatal(format!("{url} gives {id} two initial values; leave one out")).into());
        }
        Ok(questions.for_each(|asker, [name, vertex]| {
            match rows.binary_search_by_key(&name, |row| row[0]) {
                Ok(row) => outbox.send_to(asker as usize, [vertex, rows[row][1], rows[row][2]]),
                Err(_) => Ok(()),
            }
        })?)
    })?;
    let by_shard = post.map(plan.shards.iter().zip(answers.mail), |(shard, answers)| {
        post.admit(shard.ids.len() as u64 * InitialValues::VERTEX_BYTES)?;
        let mut values = vec![None; shard.ids.len()];
        answers.for_each(|_, [vertex, kind, bits]| {
            let value = values.get_mut(vertex as usize).ok_or_else(Error::malformed_frame)?;
            *value = Some(to_number(kind, bits));
            Ok::<_, Error>(())
        })?;
        Ok(values)
    })?;
    Ok(InitialValues { by_shard, ..InitialValues::default() })
}

/// An id, the kind of its number, and that number's bits.
type Record = [u64; 3];

fn to_record(id: u64, number: Number) -> Record {
    match number {
        Number::U64(number) => [id, 0, number],
        Number::I64(number) => [id, 1, number.cast_unsigned()],
        Number::F64(number) => [id, 2, number.to_bits()],
    }
}

fn to_number(kind: u64, bits: u64) -> Number {
    match kind {
        0 => Number::U64(bits),
        1 => Number::I64(bits.cast_signed()),
        _ => Number::F64(f64::from_bits(bits)),
    }
}
