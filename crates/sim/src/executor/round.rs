//! Rounds of two legs, with a real [`Barrier`] accounting for every frame of each.
//!
//! The real mesh closes an attempt's links when the next begins, which is a first fence against sleepers.
//! This one goes on reading them, and holds each stale frame back until the new attempt is in the same
//! round. So the attempt number on a frame is all that keeps it out.

use std::time::Duration;

use lockstep_net::{Arrival, Barrier, Header, Kind, Leg};
use lockstep_protocol::{PartitionId, Trouble};

use super::mesh::{Messages, Neighbour};
use super::{Assignment, Error, PeerMessage, Result};
use crate::coverage::Seen;
use crate::world::network::Received;

/// What one round brings.
pub struct Delivery {
    pub messages: Messages,
    pub ayes: usize,
}

struct Round<'a> {
    member: &'a Assignment,
    number: u32,
    /// By leg, as are the votes that have come by it.
    barriers: [Barrier; 2],
    ayes: [usize; 2],
    /// For this member, or to be passed on by it.
    held: Messages,
    /// By neighbour.
    heard_at: Vec<Duration>,
}

impl Assignment {
    /// Sends each message to the owner of its target and `vote` to all, and waits for the barrier.
    pub async fn round(&self, messages: Messages, vote: bool) -> Result<Delivery> {
        self.check()?;
        let number = self.rounds.replace(self.rounds.get() + 1);
        let barrier = |leg| {
            let peers = self.neighbours.iter().filter(|it| it.leg == leg).map(|it| it.rank);
            Barrier::new(self.plan.attempt, number, peers)
        };
        let mut round = Round {
            member: self,
            number,
            barriers: [Leg::Along, Leg::Across].map(barrier),
            ayes: [0; 2],
            held: messages,
            heard_at: vec![self.line.process.now(); self.neighbours.len()],
        };
        let row_ayes = round.run(Leg::Along, vote.into()).await?;
        let ayes = round.run(Leg::Across, row_ayes).await?;
        Ok(Delivery { messages: round.held, ayes })
    }
}

impl Round<'_> {
    /// Gives `ayes` together with those that come by this leg.
    async fn run(&mut self, leg: Leg, ayes: usize) -> Result<usize> {
        let member = self.member;
        let hop = |(target, _): &(PartitionId, u64)| {
            member.routes.next_hop(member.rank, member.plan.owners[target.index()])
        };
        let mut leaving: Vec<_> = self.held.drain(..).map(|message| (hop(&message), message)).collect();
        for to in member.in_turn().filter(|it| it.leg == leg) {
            let barrier = &mut self.barriers[leg as usize];
            let batch: Messages =
                leaving.extract_if(.., |(hop, _)| *hop == to.rank).map(|(_, it)| it).collect();
            if !batch.is_empty() {
                send(member, to, PeerMessage::Frame(barrier.data_for(to.rank, batch.len() as u64), batch, 0));
            }
            // A member may have links to several in another row, of whom one speaks for it.
            let speaks = leg == Leg::Along || member.routes.relay(member.rank, to.rank) == member.rank;
            send(
                member,
                to,
                PeerMessage::Frame(barrier.end_for(to.rank), Vec::new(), if speaks { ayes } else { 0 }),
            );
        }
        self.held.extend(leaving.into_iter().map(|(_, message)| message));
        let read_all = || {
            let read = self.read_stale().and_then(|()| self.read());
            (read.is_err() || self.barriers[leg as usize].is_open()).then_some(read)
        };
        member.wait_for(read_all).await??;
        Ok(ayes + self.ayes[leg as usize])
    }

    fn awaits(&self, peer: &Neighbour) -> bool {
        self.barriers[peer.leg as usize].awaits(peer.rank)
    }

    fn take(&mut self, from: &Neighbour, message: PeerMessage) -> Result<()> {
        let PeerMessage::Frame(header, messages, ayes) = message else { return Ok(()) };
        match self.barriers[from.leg as usize].handle(from.rank, header) {
            Ok(Arrival::Data) => self.held.extend(messages),
            Ok(Arrival::Note) => self.ayes[from.leg as usize] += ayes,
            Ok(Arrival::Discard) => {}
            Err(mismatch) => return Err(Error::Trouble(Trouble::Broken(mismatch.to_string()))),
        }
        Ok(())
    }

    /// The links of both legs are read in either.
    fn read(&mut self) -> Result<()> {
        let (member, process) = (self.member, &self.member.line.process);
        for (index, peer) in member.neighbours.iter().enumerate() {
            let link = peer.link.borrow();
            let link = link.as_ref().expect("rounds begin once all links are made");
            while self.awaits(peer) {
                match link.receive(process) {
                    Some(Received::Message(message)) => self.take(peer, message)?,
                    None if !process.has_reached(self.heard_at[index] + member.timeout()) => break,
                    None | Some(Received::Closed) => {
                        return Err(Error::Trouble(Trouble::Unreachable(peer.rank)));
                    }
                }
                self.heard_at[index] = process.now();
            }
        }
        Ok(())
    }

    fn read_stale(&mut self) -> Result<()> {
        let (member, process, round) = (self.member, &self.member.line.process, self.number);
        let is_due = |it: &PeerMessage| !matches!(it, PeerMessage::Frame(header, ..) if header.round > round);
        let mut outcome = Ok(());
        member.line.stale_links.borrow_mut().retain(|(from, link)| {
            while let Some(from) = member.neighbour(*from).filter(|it| outcome.is_ok() && self.awaits(it))
                && let Some(received) = link.receive_if(process, is_due)
            {
                let Received::Message(message) = received else { return false };
                if matches!(message, PeerMessage::Frame(header, ..) if header.round == round) {
                    process.world.see(Seen::StaleFrameInItsRound);
                }
                outcome = self.take(from, message);
            }
            true
        });
        outcome
    }
}

fn send(member: &Assignment, to: &Neighbour, frame: PeerMessage) {
    to.is_active.set(true);
    let link = to.link.borrow();
    let link = link.as_ref().expect("rounds begin once all links are made");
    let is_data = matches!(frame, PeerMessage::Frame(Header { kind: Kind::Data, .. }, ..));
    if is_data && member.line.node.garbles_a_frame.take() {
        let world = &member.line.process.world;
        world.see(Seen::FrameGarbled);
        world.checks.garbled_at.borrow_mut().push(world.now());
        if world.dice.one_in(2) {
            return;
        }
        link.send(frame.clone());
    }
    link.send(frame);
}
