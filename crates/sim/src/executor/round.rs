//! Rounds, with a real [`Barrier`] accounting for every frame of each hop. No buffer is ever full here, so with trunks
//! one link serves all hops within a row, and frames go out to their gateways in the first.
//!
//! The real mesh closes an attempt's links when the next begins, which is a first fence against zombies.
//! This one goes on reading them, and holds each stale frame back until the new attempt is in the same
//! round. So the attempt number on a frame is all that keeps it out.

use std::sync::Arc;

use lockstep_net::{Arrival, Barrier, Frame, Header, Hop, Kind, Path};
use lockstep_protocol::{FailureReason, Rank};
use lockstep_recovery::inventory::Inventory;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::neighbour::Neighbour;
use super::{Assignment, Error, Result};
use crate::coverage::Seen;
use crate::world::exchanges::{Exchange, Exchanges};

struct Round<'a, M, N> {
    member: &'a Assignment,
    number: u32,
    /// By hop, as are the notes that have come by it.
    barriers: [Barrier; 4],
    notes: [Vec<N>; 4],
    /// For this member, or to be passed on by it.
    held: Vec<M>,
}

/// What can travel in a frame.
pub trait Plain: Clone + Serialize + DeserializeOwned {}

impl<T: Clone + Serialize + DeserializeOwned> Plain for T {}

impl Assignment {
    /// Sends each message to its `destination` and `note` to all, and waits for the barrier. Returns the messages
    /// for this member, and all members' notes merged.
    pub async fn round<M: Plain, N: Plain>(
        &self,
        messages: Vec<M>,
        destination: impl Fn(&M) -> Rank,
        mut note: N,
        merge: impl Fn(N, N) -> N,
    ) -> Result<(Vec<M>, N)> {
        self.check()?;
        let number = self.rounds.replace(self.rounds.get() + 1);
        let barrier = |hop| {
            let peers = self.neighbours.iter().filter(|it| self.hops_of(it).contains(&hop)).map(|it| it.rank);
            Barrier::new(self.plan.attempt, number, peers)
        };
        let barriers = [Hop::Along, Hop::Across, Hop::Out, Hop::In].map(barrier);
        let mut round = Round { member: self, number, barriers, notes: Default::default(), held: messages };
        self.neighbours.iter().for_each(|it| it.is_read.set(true));
        note = round.run(Hop::Along, &destination, Some(&note)).await?.into_iter().fold(note, &merge);
        let mut heard = round.run(Hop::Across, &destination, Some(&note)).await?;
        if self.routes.has_trunks() {
            let own = heard.iter().cloned().reduce(&merge);
            heard.extend(round.run(Hop::In, &destination, own.as_ref()).await?);
        }
        Ok((round.held, heard.into_iter().fold(note, merge)))
    }

    /// Returns the hops that a neighbour's link serves, in their order.
    fn hops_of(&self, neighbour: &Neighbour) -> &'static [Hop] {
        match neighbour.hop {
            Hop::Across => &[Hop::Across],
            _ if self.routes.has_trunks() => &[Hop::Along, Hop::In],
            _ => &[Hop::Along],
        }
    }

    pub async fn all_reduce<N: Plain>(&self, note: N, merge: impl Fn(N, N) -> N) -> Result<N> {
        Ok(self.round(Vec::new(), |&to: &Rank| to, note, merge).await?.1)
    }

    pub async fn barrier(&self) -> Result<()> {
        self.all_reduce((), |(), ()| ()).await
    }
}

impl Assignment {
    /// Returns all members' inventories, by rank.
    pub async fn all_gather(&self, inventory: Inventory) -> Result<Arc<[Inventory]>> {
        let Exchanges(exchanges) = &self.control_channel.process.world.exchanges;
        let key = (self.control_channel.job.key, self.plan.attempt, self.plan.author, self.rounds.get());
        exchanges.borrow_mut().entry(key).or_default().given.insert(self.rank, inventory);
        self.barrier().await?;
        let mut exchanges = exchanges.borrow_mut();
        let Exchange { given, shared } = exchanges.entry(key).or_default();
        let all = shared.get_or_insert_with(|| std::mem::take(given).into_values().collect());
        assert_eq!(all.len(), self.plan.members as usize, "a round ends only when all members are in it");
        Ok(all.clone())
    }
}

impl<M: Plain, N: Plain> Round<'_, M, N> {
    /// Returns the notes that have come by the hop.
    async fn run(&mut self, hop: Hop, destination: impl Fn(&M) -> Rank, note: Option<&N>) -> Result<Vec<N>> {
        let member = self.member;
        let next_hop = |message: &M| member.routes.next_hop(member.rank, destination(message));
        let mut leaving: Vec<_> = self.held.drain(..).map(|message| (next_hop(&message), message)).collect();
        for to in member.in_turn().filter(|it| member.hops_of(it).contains(&hop)) {
            let barrier = &mut self.barriers[hop as usize];
            let batch: Vec<M> =
                leaving.extract_if(.., |(next_hop, _)| *next_hop == to.rank).map(|(_, it)| it).collect();
            if !batch.is_empty() {
                send(member, to, barrier.data_for(to.rank, batch.len() as u64), &batch);
            }
            // A member may have links to several in another row, of whom one speaks for it.
            let speaks = hop == Hop::Along
                || member.routes.has_trunks()
                || member.routes.relay(member.rank, to.rank) == member.rank;
            send(member, to, barrier.end_for(to.rank), &note.filter(|_| speaks));
        }
        self.held.extend(leaving.into_iter().map(|(_, message)| message));
        member.is_in_round.set(true);
        let ended = member.wait_for(|| self.pump(hop).map(|is_over| is_over.then_some(())).transpose()).await;
        member.is_in_round.set(false);
        ended?.map(|()| std::mem::take(&mut self.notes[hop as usize]))
    }

    fn awaits(&self, peer: &Neighbour) -> bool {
        self.next_hop_from(peer).is_some()
    }

    fn next_hop_from(&self, peer: &Neighbour) -> Option<Hop> {
        self.member.hops_of(peer).iter().copied().find(|&hop| self.barriers[hop as usize].awaits(peer.rank))
    }

    fn take(&mut self, from: &Neighbour, Frame { header, payload, .. }: Frame) -> Result<()> {
        let hop = self.next_hop_from(from).expect("it is awaited");
        match self.barriers[hop as usize].handle(from.rank, header).map_err(broken)? {
            Arrival::Data => self.held.extend(decode::<Vec<M>>(&payload)?),
            Arrival::Note => self.notes[hop as usize].extend(decode::<Option<N>>(&payload)?),
            Arrival::Discard => {}
        }
        Ok(())
    }

    /// Returns whether `hop` has opened and all that was sent on it has left. All links are read in any hop.
    fn pump(&mut self, hop: Hop) -> Result<bool> {
        let (member, now) = (self.member, self.member.control_channel.process.now());
        self.read_stale()?;
        member.read_links();
        for peer in &member.neighbours {
            while peer.with_end(|end| end.link.has_frame()) && self.awaits(peer) {
                self.take(peer, peer.with_end(|end| end.take(now)).expect("it has a frame"))?;
                peer.is_read.set(self.awaits(peer));
            }
        }
        member.write_links();
        let mut has_left = true;
        for peer in &member.neighbours {
            let (has_backlog, is_unreachable) =
                peer.with_end(|end| (end.link.unsent_bytes() > 0, end.link.is_unreachable(now)));
            if is_unreachable && (has_backlog || peer.is_read.get()) {
                return Err(Error::FailureReason(FailureReason::Unreachable(peer.rank)));
            }
            has_left &= !has_backlog || !member.hops_of(peer).contains(&hop);
        }
        Ok(has_left && self.barriers[hop as usize].is_open())
    }

    fn read_stale(&mut self) -> Result<()> {
        let (member, process, round) = (self.member, &self.member.control_channel.process, self.number);
        let mut outcome = Ok(());
        member.control_channel.stale_links.borrow_mut().retain_mut(|(from, end, next)| {
            while let Some(from) = member.neighbour(*from).filter(|it| outcome.is_ok() && self.awaits(it)) {
                end.read(process.now());
                *next = next.take().or_else(|| end.take(process.now()));
                let Some(frame) = next.take_if(|frame| frame.header.round <= round) else {
                    return next.is_some() || end.connection.is_some();
                };
                if frame.header.round == round {
                    process.world.see(Seen::StaleFrameInItsRound);
                }
                outcome = self.take(from, frame);
            }
            true
        });
        outcome
    }
}

fn send(member: &Assignment, to: &Neighbour, header: Header, content: &impl Serialize) {
    let (process, world) = (&member.control_channel.process, &member.control_channel.process.world);
    let mut copies = 1;
    if header.kind == Kind::Data && member.control_channel.node.garbles_a_frame.take() {
        world.see(Seen::FrameGarbled);
        world.checks.garbled_at.borrow_mut().push(world.now());
        copies = world.dice.pick(&[0, 2]);
    }
    for _ in 0..copies {
        let payload = postcard::to_stdvec(content).expect("it is plain data");
        to.with_end(|end| end.push(process.now(), header, Path { from: member.rank, to: to.rank }, payload));
    }
}

fn decode<T: DeserializeOwned>(payload: &[u8]) -> Result<T> {
    postcard::from_bytes(payload).map_err(broken)
}

fn broken(error: impl ToString) -> Error {
    Error::FailureReason(FailureReason::Broken(error.to_string()))
}
