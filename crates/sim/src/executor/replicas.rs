//! Performs the rounds in which members send each other partitions.

use lockstep_recovery::{Item, Outgoing, Source};

use super::{Assignment, Data, Event, Result};
use crate::coverage::Seen;

/// A holder whose scratch disk is full keeps only some of the copies.
pub async fn copy(assignment: &Assignment, outgoing: Vec<Outgoing<Data>>) -> Result<Event> {
    let (node, world) = (&assignment.control_channel.node, &assignment.control_channel.process.world);
    world.see(if outgoing.is_empty() { Seen::CopyBegun } else { Seen::GraphCopyBegun });
    exchange(assignment, outgoing, || node.scratch_faults.get() == 0 || world.dice.one_in(2)).await
}

pub async fn transfer(assignment: &Assignment, outgoing: Vec<Outgoing<Data>>) -> Result<Event> {
    assignment.control_channel.process.world.see(Seen::TransferBegun);
    exchange(assignment, outgoing, || true).await
}

async fn exchange(
    assignment: &Assignment,
    outgoing: Vec<Outgoing<Data>>,
    has_room: impl Fn() -> bool,
) -> Result<Event> {
    let world = &assignment.control_channel.process.world;
    let sent = outgoing.into_iter().map(|Outgoing { item, to, source }| match source {
        Source::Survey => (to, item, Item::Survey),
        Source::Partition(partition) => (to, item, Item::Graph(partition)),
        Source::Copy(content) => (to, item, content),
    });
    let arrived = async {
        assignment.work_for(world.scenario.copy_time).await?;
        assignment.round(sent.collect(), |&(to, ..)| to, (), |(), ()| ()).await
    };
    let (mut arrived, ()) = arrived.await.inspect_err(|_| world.see(Seen::CopyInterrupted))?;
    let count = arrived.len();
    arrived.retain(|_| has_room());
    if arrived.len() < count {
        world.see(Seen::NoRoomForCopy);
    }
    let copies = arrived.into_iter().map(|(_, item, content)| (item, content)).collect();
    Ok(Event::Received { copies, damaged: Vec::new() })
}
