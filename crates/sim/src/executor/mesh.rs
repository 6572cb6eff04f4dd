//! Links and rounds, with the real [`Barrier`] accounting for every frame.
//!
//! The real mesh closes an attempt's links when the next begins, which is a first fence against sleepers.
//! This one goes on reading them, and holds each stale frame back until the new attempt is in the same
//! round. So the attempt number on a frame is all that keeps it out.

use std::rc::Rc;
use std::time::Duration;

use lockstep_net::{Arrival, Barrier, Header, Kind};
use lockstep_protocol::{PartitionId, PeerHello, Rank, Trouble};

use super::{Assignment, Error, Result};
use crate::coverage::Seen;
use crate::world::millis;
use crate::world::network::{Received, Socket};

pub type Link = Socket<PeerMessage, PeerMessage>;
pub type Messages = Vec<(PartitionId, u64)>;

#[derive(Clone)]
pub enum PeerMessage {
    Hello(PeerHello),
    Welcome,
    Ping,
    /// A data frame has messages, and the end of a round has a vote.
    Frame(Header, Messages, bool),
}

/// What one round brings.
pub struct Exchange {
    barrier: Barrier,
    pub messages: Messages,
    pub ayes: usize,
}

impl Exchange {
    fn take(&mut self, from: Rank, message: PeerMessage) -> Result<()> {
        let PeerMessage::Frame(header, messages, vote) = message else { return Ok(()) };
        match self.barrier.handle(from, header) {
            Ok(Arrival::Data) => self.messages.extend(messages),
            Ok(Arrival::Note) => self.ayes += usize::from(vote),
            Ok(Arrival::Discard) => {}
            Err(mismatch) => return Err(Error::Trouble(Trouble::Broken(mismatch.to_string()))),
        }
        Ok(())
    }
}

fn dials(from: Rank, to: Rank) -> bool {
    from != to && (from < to) == (from.0 + to.0).is_multiple_of(2)
}

/// Making and keeping links.
impl Assignment {
    pub fn connect(self: &Rc<Self>) {
        for peer in self.peers().filter(|&peer| dials(self.rank, peer)) {
            self.line.process.spawn(self.clone().keep_dialling(peer));
        }
        self.line.process.spawn(self.clone().keep_alive());
    }

    pub fn accept(self: &Rc<Self>, hello: PeerHello, link: Link) {
        if hello != self.hello(hello.from, self.rank) {
            return;
        }
        let this = self.clone();
        self.line.process.spawn(async move {
            link.send(PeerMessage::Welcome);
            if link.next(&this.line.process, this.timeout()).await.is_some() {
                this.install(hello.from, link);
            }
        });
    }

    pub fn retire_links(&self) {
        let mut links = self.links.borrow_mut();
        for (rank, link) in (0..).map(Rank).zip(links.iter_mut()) {
            let link = link.take().inspect(Link::shut_down);
            self.line.stale_links.borrow_mut().extend(link.map(|link| (rank, link)));
        }
    }

    pub async fn wait_until_linked(&self) -> Result<()> {
        let process = &self.line.process;
        let unlinked = || self.peers().filter(|peer| self.links.borrow()[peer.index()].is_none());
        while let Some(missing) = unlinked().next() {
            let (before, deadline) = (unlinked().count(), process.now() + self.timeout());
            let has_grown = || unlinked().count() < before;
            self.wait_for(|| (has_grown() || process.has_reached(deadline)).then_some(())).await?;
            if !has_grown() {
                return Err(Error::Trouble(Trouble::Unreachable(missing)));
            }
        }
        Ok(())
    }

    async fn keep_dialling(self: Rc<Self>, peer: Rank) {
        let process = &self.line.process;
        let (mut patience, mut pause) = (self.timeout() / 8, millis(1));
        loop {
            let link = process.world.network.workers.dial(process, &self.plan.members[peer.index()].address);
            link.send(PeerMessage::Hello(self.hello(self.rank, peer)));
            if link.next(process, patience).await.is_some() {
                link.send(PeerMessage::Welcome);
                return self.install(peer, link);
            }
            drop(link);
            if self.sleep(pause).await.is_err() {
                return;
            }
            (patience, pause) = (self.timeout(), (pause * 2).min(self.timeout() / 10));
        }
    }

    async fn keep_alive(self: Rc<Self>) {
        while self.sleep(self.timeout() * 3 / 10).await.is_ok() {
            self.links.borrow().iter().flatten().for_each(|link| link.send(PeerMessage::Ping));
        }
    }

    fn install(&self, peer: Rank, link: Link) {
        self.links.borrow_mut()[peer.index()].get_or_insert(link);
        self.line.process.wake();
    }

    fn hello(&self, from: Rank, to: Rank) -> PeerHello {
        PeerHello { job: self.line.job.key, attempt: self.plan.attempt, from, to }
    }

    fn peers(&self) -> impl Iterator<Item = Rank> + use<> {
        let (own, members) = (self.rank.0, self.plan.members.len() as u32);
        (1..members).map(move |step| Rank((own + step) % members))
    }

    fn timeout(&self) -> Duration {
        self.line.job.failure_timeout
    }
}

/// Rounds.
impl Assignment {
    /// Sends each message to the owner of its target and `vote` to all, and waits for the barrier.
    pub async fn round(&self, messages: Messages, vote: bool) -> Result<Exchange> {
        self.check()?;
        let (members, round) = (self.plan.members.len(), self.rounds.replace(self.rounds.get() + 1));
        let barrier = Barrier::new(self.plan.attempt, round, (0..members as u32).map(Rank));
        let mut exchange = Exchange { barrier, messages: Vec::new(), ayes: 0 };
        for to in self.peers().chain([self.rank]) {
            let is_for_it = |(target, _): &&(PartitionId, u64)| self.plan.owners[target.index()] == to;
            let batch: Messages = messages.iter().filter(is_for_it).copied().collect();
            if !batch.is_empty() {
                let header = exchange.barrier.data_for(to, batch.len() as u64);
                self.send(&mut exchange, to, PeerMessage::Frame(header, batch, false))?;
            }
            let header = exchange.barrier.end_for(to);
            self.send(&mut exchange, to, PeerMessage::Frame(header, Vec::new(), vote))?;
        }
        let mut heard_at = vec![self.line.process.now(); members];
        self.wait_for(|| {
            let read =
                self.read_stale(&mut exchange, round).and_then(|()| self.read(&mut exchange, &mut heard_at));
            (read.is_err() || exchange.barrier.is_open()).then_some(read)
        })
        .await??;
        Ok(exchange)
    }

    fn send(&self, exchange: &mut Exchange, to: Rank, frame: PeerMessage) -> Result<()> {
        let links = self.links.borrow();
        let Some(link) = &links[to.index()] else { return exchange.take(to, frame) };
        let is_data = matches!(frame, PeerMessage::Frame(Header { kind: Kind::Data, .. }, ..));
        if is_data && self.line.node.garbles_a_frame.take() {
            let world = &self.line.process.world;
            world.see(Seen::FrameGarbled);
            world.checks.garbled_at.borrow_mut().push(world.now());
            if world.dice.one_in(2) {
                return Ok(());
            }
            link.send(frame.clone());
        }
        link.send(frame);
        Ok(())
    }

    fn read(&self, exchange: &mut Exchange, heard_at: &mut [Duration]) -> Result<()> {
        let (process, links) = (&self.line.process, self.links.borrow());
        for peer in self.peers() {
            let link = links[peer.index()].as_ref().expect("rounds begin once all links are made");
            while exchange.barrier.awaits(peer) {
                match link.receive(process) {
                    Some(Received::Message(message)) => exchange.take(peer, message)?,
                    None if !process.has_reached(heard_at[peer.index()] + self.timeout()) => break,
                    None | Some(Received::Closed) => return Err(Error::Trouble(Trouble::Unreachable(peer))),
                }
                heard_at[peer.index()] = process.now();
            }
        }
        Ok(())
    }

    fn read_stale(&self, exchange: &mut Exchange, round: u32) -> Result<()> {
        let process = &self.line.process;
        let is_due = |it: &PeerMessage| !matches!(it, PeerMessage::Frame(header, ..) if header.round > round);
        for (from, link) in self.line.stale_links.borrow().iter() {
            while from.index() < self.plan.members.len()
                && exchange.barrier.awaits(*from)
                && let Some(Received::Message(message)) = link.receive_if(process, is_due)
            {
                if matches!(message, PeerMessage::Frame(header, ..) if header.round == round) {
                    process.world.see(Seen::StaleFrameInItsRound);
                }
                exchange.take(*from, message)?;
            }
        }
        Ok(())
    }
}
