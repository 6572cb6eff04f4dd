//! Performs the rounds in which members send each other partitions and their state.

use std::rc::Rc;

use lockstep_protocol::Rank;
use lockstep_recovery::{Base, Item, Outgoing, Source, State};

use super::holdings::{Content, Data, Replica};
use super::{Assignment, Event, Result};
use crate::checks;
use crate::coverage::Seen;

/// A holder whose scratch disk is full keeps only some of the copies.
pub async fn copy(
    assignment: &Assignment,
    outgoing: Vec<Outgoing<Data>>,
    base: Option<Base<Data>>,
) -> Result<Event> {
    let (node, world) = (&assignment.line.node, &assignment.line.process.world);
    let is_of_graph = outgoing.iter().any(|it| matches!(it.item, Item::Graph(_)));
    world.see(if is_of_graph { Seen::GraphCopyBegun } else { Seen::CopyBegun });
    exchange(assignment, outgoing, base, || node.scratch_faults.get() == 0 || world.dice.one_in(2)).await
}

pub async fn transfer(assignment: &Assignment, outgoing: Vec<Outgoing<Data>>) -> Result<Event> {
    assignment.line.process.world.see(Seen::TransferBegun);
    exchange(assignment, outgoing, None, || true).await
}

pub fn spill(assignment: &Assignment, states: Vec<(Item, State<Data>)>) -> Event {
    let spill = |(item, state): (Item, State<Data>)| {
        let copy = match state {
            State::Snapshot(snapshot) => {
                assignment.line.holdings.new_copy(snapshot.content(item.partition()?))
            }
            State::Copy(copy) => copy,
        };
        (assignment.line.node.scratch_faults.get() == 0).then_some((item, copy))
    };
    assignment.line.process.world.see(Seen::StateSpilled);
    Event::Spilled(states.into_iter().map(spill).collect())
}

async fn exchange(
    assignment: &Assignment,
    outgoing: Vec<Outgoing<Data>>,
    base: Option<Base<Data>>,
    has_room: impl Fn() -> bool,
) -> Result<Event> {
    let (line, world) = (&assignment.line, &assignment.line.process.world);
    let (mut sent, mut damaged) = (Vec::<(Rank, Item, Content, Option<Item>)>::new(), Vec::new());
    for Outgoing { item, to, source } in outgoing {
        let differs_from = match &source {
            Source::Snapshot(snapshot) if base.is_some() => snapshot.previous.zip(item.partition()),
            _ => None,
        };
        let differs_from = differs_from.map(|(id, partition)| Item::State(id, partition));
        let content = match source {
            Source::Survey => Some(Content::Survey),
            Source::Partition(partition) => Some(Content::Graph(partition)),
            Source::Snapshot(snapshot) => item.partition().map(|partition| snapshot.content(partition)),
            Source::Copy(copy) => verified(assignment, &copy),
        };
        match content {
            Some(content) => sent.push((to, item, content, differs_from)),
            None => damaged.push(item),
        }
    }
    let sent_bytes = sent.len() as u64;
    let arrived = async {
        assignment.work_for(world.scenario.copy_time).await?;
        assignment.round(sent, |&(to, ..)| to, (), |(), ()| ()).await
    };
    let (mut arrived, ()) = arrived.await.inspect_err(|_| world.see(Seen::CopyInterrupted))?;
    let count = arrived.len();
    arrived.retain(|_| has_room());
    if arrived.len() < count {
        world.see(Seen::NoRoomForCopy);
    }
    arrived.retain(|&(.., differs_from)| differs_from.is_none_or(|it| has_sound_base(assignment, &base, it)));
    let has_kept_all = arrived.len() == count;
    let copies = arrived.into_iter().map(|(_, item, content, _)| (item, line.holdings.new_copy(content)));
    Ok(Event::Received { copies: copies.collect(), has_kept_all, damaged, sent_bytes })
}

/// An owner sends a difference only from what its holder is known to have, though that may have been damaged since.
fn has_sound_base(assignment: &Assignment, base: &Option<Base<Data>>, wanted: Item) -> bool {
    let world = &assignment.line.process.world;
    let Some(copy) = base.iter().flat_map(|it| it.values()).find(|copy| copy.content.item() == wanted) else {
        checks::judge(world, Err(format!("a holder is sent the difference from {wanted:?}, which it lacks")));
        return false;
    };
    world.see(if copy.is_damaged.get() { Seen::DamagedBaseFound } else { Seen::DifferenceApplied });
    !copy.is_damaged.get()
}

pub fn verified(assignment: &Assignment, copy: &Rc<Replica>) -> Option<Content> {
    if copy.is_damaged.get() {
        assignment.line.process.world.see(Seen::DamagedCopyFound);
        return None;
    }
    Some(copy.content)
}
