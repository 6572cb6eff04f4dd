//! Making and keeping links to the neighbours that the real [`Routes`] name.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use lockstep_net::{Header, Leg, Routes};
use lockstep_protocol::{PartitionId, PeerHello, Rank, Trouble};

use super::{Assignment, Error, Result};
use crate::world::millis;
use crate::world::network::Socket;

pub type Link = Socket<PeerMessage, PeerMessage>;
pub type Messages = Vec<(PartitionId, u64)>;

#[derive(Clone)]
pub enum PeerMessage {
    Hello(PeerHello),
    Welcome,
    Ping,
    /// A data frame has messages, and the end of a round has a count of votes.
    Frame(Header, Messages, usize),
}

pub struct Neighbour {
    pub rank: Rank,
    pub leg: Leg,
    pub link: RefCell<Option<Link>>,
    /// Whether a frame has gone out since the last time for a ping.
    pub is_active: Cell<bool>,
}

impl Neighbour {
    pub fn new(routes: Routes, own: Rank, rank: Rank) -> Neighbour {
        Neighbour {
            rank,
            leg: routes.leg(own, rank).expect("neighbours have a link"),
            link: RefCell::default(),
            is_active: Cell::new(false),
        }
    }
}

fn dials(from: Rank, to: Rank) -> bool {
    (from < to) == (from.0 ^ to.0).count_ones().is_multiple_of(2)
}

impl Assignment {
    pub fn connect(self: &Rc<Self>) {
        for peer in self.in_turn().map(|it| it.rank).filter(|&peer| dials(self.rank, peer)) {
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
        let links = self.neighbours.iter().filter_map(|it| Some((it.rank, it.link.take()?)));
        self.line.stale_links.borrow_mut().extend(links.inspect(|(_, link)| link.shut_down()));
    }

    pub async fn wait_until_linked(&self) -> Result<()> {
        let process = &self.line.process;
        let unlinked = || self.in_turn().filter(|it| it.link.borrow().is_none()).map(|it| it.rank);
        while let Some(missing) = unlinked().next() {
            let (before, deadline) = (unlinked().count(), process.now() + self.timeout());
            let has_grown = || unlinked().count() < before;
            self.wait_for(|| (has_grown() || process.has_reached(deadline)).then_some(())).await?;
            if !has_grown() {
                return Err(Error::Trouble(Trouble::Unreachable(missing)));
            }
        }
        crate::checks::linked(&process.world, self.neighbours.len());
        Ok(())
    }

    async fn keep_dialling(self: Rc<Self>, peer: Rank) {
        let process = &self.line.process;
        let (mut patience, mut pause) = (self.timeout() / 8, millis(1));
        loop {
            let link = process.world.network.workers.dial(process, &self.plan.addresses[&peer]);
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
            for neighbour in self.neighbours.iter().filter(|it| !it.is_active.take()) {
                neighbour.link.borrow().iter().for_each(|link| link.send(PeerMessage::Ping));
            }
        }
    }

    fn install(&self, peer: Rank, link: Link) {
        self.neighbour(peer).expect("only neighbours call").link.borrow_mut().get_or_insert(link);
        self.line.process.wake();
    }

    fn hello(&self, from: Rank, to: Rank) -> PeerHello {
        PeerHello { job: self.line.job.key, attempt: self.plan.attempt, from, to, is_ready: true, number: 1 }
    }

    pub fn neighbour(&self, rank: Rank) -> Option<&Neighbour> {
        self.neighbours.binary_search_by_key(&rank, |it| it.rank).ok().map(|index| &self.neighbours[index])
    }

    /// The neighbours, starting after this member.
    pub fn in_turn(&self) -> impl Iterator<Item = &Neighbour> {
        let (below, above) =
            self.neighbours.split_at(self.neighbours.partition_point(|it| it.rank < self.rank));
        above.iter().chain(below)
    }

    pub fn timeout(&self) -> Duration {
        self.line.job.failure_timeout
    }
}
