//! Brings the job's initial values from their files to their vertices.
//!
//! A row and its vertex meet at the home of their id, since the owner of a renumbered vertex does not follow
//! from its name. No member holds more than its share of either.
//!
//! Invariant: nothing of this is kept. Every attempt that starts at superstep 0 reads the same versions of the
//! files again, and any other has a checkpoint that no longer needs them.

use lockstep_engine::{Error, InitialValues, Plan, Result};
use lockstep_formats::{IdType, InitialReader, InitialSplit};
use lockstep_program::Number;
use lockstep_protocol::JobSetup;
use lockstep_store::Store;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::read::{read_listing, splits_for};
use crate::member::{Assignment, Need};
use crate::memory::{self, Asker, Budget};
use crate::post::{Post, Stop};
use crate::storage::failure;

/// A split's bytes, its columns and its rows, for each byte that it has in its file.
const READING_BYTES: u64 = 8;
/// The same for each row, which is more if the file compresses well.
const ROW_BYTES: u64 = 64;
/// No machine has room for more, and the sums of the budget cannot overflow.
const MOST_COUNTED_ROWS: u64 = 1 << 40;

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
    let splits = reader.splits();
    let costs = Vec::from_iter(splits.iter().map(InitialSplit::bytes));
    let own = splits_for(assignment.mesh.rank(), &costs, &vec![&[][..]; assignment.mesh.members()]);

    let asker = Asker::new(budget, assignment);
    let has_room = |bytes| asker.has_room(bytes);
    let post = Post::new(&assignment.mesh, &assignment.plan.owners, &has_room, &|_| {});
    let read_split = |split: usize| {
        let (split, stamp) = (&splits[split], reader.stamp(&splits[split]));
        let rows =
            assignment.retry(Need::Essential, || reader.declared_rows(split).map_err(failure::of_input))?;
        post.admit((split.bytes() * READING_BYTES).max(rows.min(MOST_COUNTED_ROWS) * ROW_BYTES))?;
        let rows =
            assignment.retry(Need::Essential, || reader.read(split, ids).map_err(failure::of_input))?;
        Ok::<_, Stop>((stamp, rows))
    };
    let first_reads = Mutex::new(Vec::new());
    let read_first = |split| {
        let (stamp, rows) = read_split(split)?;
        first_reads.lock().push((split, stamp, digest_of(&rows)));
        Ok(rows)
    };
    // All members have read their splits by then. If none has changed since, they are of one version of the files.
    let check_unchanged = |(split, stamp, digest)| {
        let is_touched = reader.stamp(&splits[split]).is_some_and(|now| Some(now) != stamp);
        let has_changed = is_touched && digest_of(&read_split(split)?.1) != digest;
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
    read_split: impl Fn(usize) -> Result<Vec<(u64, Number)>, Stop> + Sync,
) -> Result<InitialValues, Stop> {
    let rows = post.step(splits, |split, outbox| {
        Ok(read_split(split)?.into_iter().try_for_each(|(id, number)| outbox.send(to_record(id, number)))?)
    })?;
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
    Ok(InitialValues { by_shard })
}

/// An id, the kind of its number, and that number's bits.
type Record = [u64; 3];

fn digest_of(rows: &[(u64, Number)]) -> u64 {
    let hash = |&(id, number): &(u64, Number)| xxh3_64(bytemuck::cast_slice(&to_record(id, number)));
    rows.iter().map(hash).fold(0, u64::wrapping_add)
}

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
