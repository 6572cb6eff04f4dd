//! Performs the rounds in which members send each other partitions: from leavers to their holders, and to the owners at the
//! start of an attempt. The state machine decides what goes where, and keeps what arrives.
//!
//! `frames` says how an item is encoded, and `holdings` where a holder keeps it.

mod frames;
mod holdings;

use lockstep_engine::{Error, Result, parallel_map_on};
use lockstep_net::Mesh;
use lockstep_recovery::{Item, Source};
use parking_lot::Mutex;

use self::holdings::Arrivals;
pub use self::holdings::{Holdings, Replica};
use crate::load::Survey;
use crate::member::{Data, Event, Outgoing};
use crate::memory::Budget;

/// Performs [`lockstep_recovery::Task::Copy`].
pub fn copy(mesh: &Mesh, budget: &Budget, holdings: &mut Holdings, outgoing: Vec<Outgoing>) -> Result<Event> {
    let received = exchange(mesh, budget, None, outgoing, holdings.arrivals(), &|_| Ok(()))?;
    if let Event::Received { copies, .. } = &received {
        copies.iter().for_each(|(_, copy)| holdings.count(copy));
    }
    Ok(received)
}

/// Performs [`lockstep_recovery::Task::Transfer`]. Each partition goes to `adopt` as soon as it is whole, so that its frames need
/// not wait on scratch, and so that it is kept if the attempt ends.
pub fn transfer(
    mesh: &Mesh,
    budget: &Budget,
    survey: Option<&Survey>,
    outgoing: Vec<Outgoing>,
    adopt: impl Fn(Item, &Replica) -> Result<()> + Sync,
) -> Result<Event> {
    exchange(mesh, budget, survey, outgoing, Arrivals::for_owner(budget.pager.clone()), &|arrivals| {
        arrivals.take_partitions().into_iter().try_for_each(|(item, copy)| adopt(item, &copy))
    })
}

/// Hands `send` the frames of an item, or gives the item back if its source is damaged.
fn encode(
    item: Item,
    source: Source<Data>,
    survey: Option<&Survey>,
    buffer: &mut Vec<u8>,
    send: &mut dyn FnMut(Vec<u8>) -> Result<()>,
) -> Result<Option<Item>> {
    match source {
        Source::Survey => {
            frames::encode(item, &survey.expect("the inventory said that there is one").to_bytes(), send)?
        }
        Source::Partition(partition) if partition.is_placeholder => return Ok(Some(item)),
        Source::Partition(partition) => {
            buffer.clear();
            partition.put(buffer)?;
            frames::encode(item, buffer, send)?;
        }
        Source::Copy(copy) if copy.is_sound() => copy.pass_on(send)?,
        Source::Copy(_) => {
            warn_of_damage(item);
            return Ok(Some(item));
        }
    }
    Ok(None)
}

fn exchange(
    mesh: &Mesh,
    budget: &Budget,
    survey: Option<&Survey>,
    outgoing: Vec<Outgoing>,
    arrivals: Arrivals,
    after_frame: &(dyn Fn(&mut Arrivals) -> Result<()> + Sync),
) -> Result<Event> {
    let arrivals = Mutex::new(arrivals);
    let receive = |_, _, frame: Vec<u8>| {
        let (_, label) = frames::split(&frame).ok_or_else(Error::malformed_frame)?;
        let mut arrivals = arrivals.lock();
        arrivals.receive(label, frame)?;
        after_frame(&mut arrivals)
    };
    let partition_bytes = outgoing.iter().filter_map(|outgoing| match &outgoing.source {
        Source::Partition(partition) => Some(2 * partition.bytes()),
        _ => None,
    });
    let threads = partition_bytes.max().map_or(usize::MAX, |bytes| budget.partition_encoders(bytes));
    let round = mesh.round(&receive);
    let damaged =
        parallel_map_on(threads, outgoing, |buffer: &mut Vec<u8>, Outgoing { item, to, source }| {
            encode(item, source, survey, buffer, &mut |frame| round.send(to, 0, frame))
        })?;
    round.finish()?;
    let copies = arrivals.into_inner().finish();
    Ok(Event::Received { copies, damaged: damaged.into_iter().flatten().collect() })
}

/// Returns `None`, with a warning, if the copy is damaged or `take` refuses its bytes.
pub fn decode<T>(item: Item, copy: &Replica, take: impl FnOnce(&[u8]) -> Option<T>) -> Option<T> {
    let decoded = copy.read().and_then(|bytes| take(&bytes));
    if decoded.is_none() {
        warn_of_damage(item);
    }
    decoded
}

fn warn_of_damage(item: Item) {
    tracing::warn!("a copy that this worker holds is damaged, and will not be used: {item:?}");
}
