//! Performs the rounds in which members send each other partitions and their state: to the holders at a checkpoint,
//! and to the owners at the start of an attempt. The state machine decides what goes where, and keeps what arrives.
//!
//! `frames` says how an item is encoded, and `holdings` where a holder keeps it. The first piece of a partition's
//! state is the checkpoint's header, and the rest are those of the snapshot.

mod frames;
mod holdings;

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use lockstep_engine::{Change, Error, Result, Snapshot, parallel_map_on};
use lockstep_net::Mesh;
use lockstep_protocol::PartitionId;
use lockstep_recovery::{Item, Source};
use parking_lot::Mutex;

use self::frames::{TakeChange, TakePiece};
use self::holdings::Arrivals;
pub use self::holdings::{Holdings, Replica, Room};
use crate::load::Survey;
use crate::member::{Assignment, Base, Data, Event, Outgoing, State};
use crate::memory::{self, Budget};

/// Performs [`lockstep_recovery::Task::Copy`].
pub fn copy(
    mesh: &Mesh,
    budget: &Budget,
    holdings: &mut Holdings,
    outgoing: Vec<Outgoing>,
    base: Option<Base>,
    is_hand_over: bool,
) -> Result<Event> {
    let arrivals = holdings.arrivals(if is_hand_over { budget.reserve_bytes() } else { 0 });
    let received = exchange(mesh, budget, None, outgoing, base, arrivals)?;
    if let Event::Received { copies, sent_bytes, .. } = &received {
        tracing::debug!(sent_bytes, "this worker has sent its copies");
        copies.iter().for_each(|(item, copy)| holdings.count(*item, copy));
    }
    Ok(received)
}

/// Performs [`lockstep_recovery::Task::Transfer`].
pub fn transfer(
    Assignment { mesh, plan, .. }: &Assignment,
    budget: &Budget,
    scratch: &Path,
    survey: Option<&Survey>,
    outgoing: Vec<Outgoing>,
) -> Result<Event> {
    let arrivals = if plan.first_donor().is_some() { Arrivals::for_heir } else { Arrivals::for_owner };
    match exchange(mesh, budget, survey, outgoing, None, arrivals(scratch, budget.free_bytes()))? {
        Event::Received { has_kept_all: false, .. } => Err(memory::no_room_for_messages()),
        received => Ok(received),
    }
}

/// The same for a donor, which is sent nothing. It leaves the pool of threads alone, since they may all be stuck.
pub fn donate(mesh: &Mesh, survey: Option<&Survey>, outgoing: Vec<Outgoing>) -> Result<Event> {
    let (round, mut damaged) = (mesh.round(&|_, _, _| Err(Error::malformed_frame())), Vec::new());
    for Outgoing { item, to, source } in outgoing {
        damaged
            .extend(encode(item, source, survey, false, &mut Vec::new(), &mut |it| round.send(to, 0, it))?);
    }
    round.finish()?;
    Ok(Event::Received { copies: Vec::new(), has_kept_all: true, damaged, sent_bytes: 0 })
}

/// Performs [`lockstep_recovery::Task::Spill`].
pub fn spill(holdings: &Holdings, states: Vec<(Item, State)>) -> Result<Event> {
    let mut arrivals = holdings.spillway();
    let keep = &mut |frame: Vec<u8>| {
        let (_, label) = frames::split(&frame).ok_or_else(Error::malformed_frame)?;
        arrivals.receive(label, Some(frame));
        Ok(())
    };
    for (item, state) in states {
        match state {
            State::Snapshot(snapshot) => encode_state(item, &snapshot, false, keep)?,
            State::Copy(copy) => copy.pass_on(keep)?,
        }
    }
    let (states, have_fitted) = arrivals.finish();
    if !have_fitted {
        tracing::warn!(
            "scratch has no room for a checkpoint, so it stays in memory, and the next one may have to wait"
        );
    }
    Ok(Event::Spilled(have_fitted.then_some(states)))
}

/// Hands `send` the frames of an item, or gives the item back if its source is damaged.
fn encode(
    item: Item,
    source: Source<Data>,
    survey: Option<&Survey>,
    has_base: bool,
    buffer: &mut Vec<u8>,
    send: &mut dyn FnMut(Vec<u8>) -> Result<()>,
) -> Result<Option<Item>> {
    match source {
        Source::Survey => {
            let bytes = survey.expect("the inventory said that there is one").to_bytes();
            frames::encode(item, |take| take(Change::Piece(&bytes)), send)?;
        }
        Source::Partition(partition) => {
            buffer.clear();
            partition.put(buffer)?;
            frames::encode(item, |take| take(Change::Piece(buffer)), send)?;
        }
        Source::Snapshot(snapshot) => encode_state(item, &snapshot, has_base, send)?,
        Source::Copy(copy) if copy.is_sound() => copy.pass_on(send)?,
        Source::Copy(_) => {
            warn_of_damage(item);
            return Ok(Some(item));
        }
    }
    Ok(None)
}

fn encode_state(
    item: Item,
    snapshot: &Snapshot,
    has_base: bool,
    send: &mut dyn FnMut(Vec<u8>) -> Result<()>,
) -> Result<()> {
    let partition = item.partition().expect("a state is of a partition");
    let pieces = |take: TakeChange| {
        take(Change::Piece(&snapshot.header))?;
        snapshot.read_changes(partition, has_base, take)
    };
    frames::encode(item, pieces, send)
}

fn exchange(
    mesh: &Mesh,
    budget: &Budget,
    survey: Option<&Survey>,
    outgoing: Vec<Outgoing>,
    base: Option<Base>,
    arrivals: Arrivals,
) -> Result<Event> {
    let arrivals = Mutex::new(arrivals);
    let receive = |_, _, frame: Vec<u8>| {
        let (_, label) = frames::split(&frame).ok_or_else(Error::malformed_frame)?;
        let frame =
            frames::resolve(frame, |block| base.as_ref()?.get(&label.item.partition()?)?.frame_of(block));
        let is_resolved = frame.is_some();
        if arrivals.lock().receive(label, frame) && !is_resolved {
            tracing::warn!("a copy is not kept, since its base is missing or damaged: {:?}", label.item);
        }
        Ok(())
    };
    let partition_bytes = outgoing.iter().filter_map(|outgoing| match &outgoing.source {
        Source::Partition(partition) => Some(2 * partition.bytes()),
        _ => None,
    });
    let threads = partition_bytes.max().map_or(usize::MAX, |bytes| budget.partition_encoders(bytes));
    let (round, sent_bytes) = (mesh.round(&receive), AtomicU64::new(0));
    let damaged =
        parallel_map_on(threads, outgoing, |buffer: &mut Vec<u8>, Outgoing { item, to, source }| {
            encode(item, source, survey, base.is_some(), buffer, &mut |frame| {
                sent_bytes.fetch_add(frame.len() as u64, Ordering::Relaxed);
                round.send(to, 0, frame)
            })
        })?;
    round.finish()?;
    let damaged = Vec::from_iter(damaged.into_iter().flatten());
    let (copies, has_kept_all) = arrivals.into_inner().finish();
    Ok(Event::Received { copies, has_kept_all, damaged, sent_bytes: sent_bytes.into_inner() })
}

pub fn warn_of_damage(item: Item) {
    tracing::warn!("a copy that this worker holds is damaged, and will not be used: {item:?}");
}

pub fn header(state: &State) -> Result<Vec<u8>> {
    match state {
        State::Snapshot(snapshot) => Ok(snapshot.header.clone()),
        State::Copy(copy) => copy.decode(|header| Some(header.to_vec())).ok_or_else(Error::malformed_frame),
    }
}

/// Hands `take` the pieces that [`lockstep_engine::Snapshot::read`] gives.
pub fn read_state(state: &State, partition: PartitionId, take: TakePiece) -> Result<()> {
    let mut is_header = true;
    match state {
        State::Snapshot(snapshot) => snapshot.read(partition, take),
        State::Copy(copy) => {
            copy.read(&mut |piece| if std::mem::take(&mut is_header) { Ok(()) } else { take(piece) })
        }
    }
}
