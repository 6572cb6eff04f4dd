//! Runs the real [`Link`], [`Dialler`] and [`Budget`] for each neighbour that the real [`Routes`] name.
//!
//! This file stands for `connect.rs` and `transport` of `lockstep-net`. Unlike them it does not tick all the time, but
//! only when a link has something due, or else ticks would take most of a run's time.

use std::rc::Rc;
use std::time::Duration;

use lockstep_net::{Budget, Link, Timers, accusations, is_isolated};
use lockstep_protocol::{FailureReason, PeerHello, Progress, Rank};

use super::connection::PeerConnection;
use super::neighbour::{End, Neighbour};
use super::{Assignment, Error, Result};
use crate::coverage::Seen;
use crate::world::millis;
use crate::world::network::{PeerMessage, PeerSocket};

/// After this many replacements a link is spared, because it rightly gives up on a path where every connection fails.
const MOST_DOOMED_CONNECTIONS: u32 = 3;
/// The frames here are small, so where credit is to be scarce these limits are too.
const SCARCE_BUFFER_BYTES: u64 = 400;
const SCARCE_STANDING_BYTES: u64 = 60;
const AMPLE_BUFFER_BYTES: u64 = 2 << 20;

impl Assignment {
    pub fn connect(self: &Rc<Self>) {
        for neighbour in self.in_turn().filter(|it| it.dialler.borrow().dials_first()) {
            self.control_channel.process.spawn(self.clone().keep_dialling(neighbour.rank));
        }
        self.control_channel.process.spawn(self.clone().run_in_background());
    }

    pub fn accept(self: &Rc<Self>, hello: PeerHello, socket: PeerSocket) {
        let PeerHello { from, number, .. } = hello;
        let would_accept =
            || self.neighbour(from).is_some_and(|it| it.dialler.borrow_mut().would_accept(number));
        if hello != self.hello(from, self.rank, number) || self.check().is_err() || !would_accept() {
            return;
        }
        let this = self.clone();
        self.control_channel.process.spawn(async move {
            socket.send(PeerMessage::Welcome);
            if socket.next(&this.control_channel.process, this.timeout()).await.is_some() {
                this.install(from, number, socket);
            }
        });
    }

    pub fn report_silence(&self, progress: &mut Progress) {
        let process = &self.control_channel.process;
        let is_heard =
            |it: &Neighbour| it.end.borrow().as_ref().is_some_and(|end| !end.link.is_silent(process.now()));
        let hearing = || self.neighbours.iter().map(|it| (it.rank, is_heard(it)));
        // Lazy links ping too seldom to tell.
        if self.check().is_ok() && !process.world.scenario.links.are_lazy {
            progress.silent_peers = accusations(hearing());
            progress.is_isolated = is_isolated(&self.routes, self.rank, hearing());
        }
    }

    pub fn retire_links(&self) {
        for (rank, end) in self.neighbours.iter().filter_map(|it| Some((it.rank, it.end.take()?))) {
            end.connection.iter().for_each(PeerConnection::shut_down);
            self.control_channel.stale_links.borrow_mut().push((rank, end, None));
        }
    }

    pub async fn wait_until_linked(&self) -> Result<()> {
        let process = &self.control_channel.process;
        let unlinked = || self.in_turn().filter(|it| it.end.borrow().is_none()).map(|it| it.rank);
        while let Some(missing) = unlinked().next() {
            let (before, deadline) = (unlinked().count(), process.now() + self.timeout());
            let has_grown = || unlinked().count() < before;
            self.wait_for(|| (has_grown() || process.has_reached(deadline)).then_some(())).await?;
            if !has_grown() {
                return Err(Error::FailureReason(FailureReason::Unreachable(missing)));
            }
        }
        crate::checks::linked(&process.world, self.neighbours.len());
        Ok(())
    }

    async fn keep_dialling(self: Rc<Self>, peer: Rank) {
        let (mut timeout, mut pause) = (self.timeout() / 8, millis(1));
        while !self.dial(peer, timeout).await && self.sleep(pause).await.is_ok() {
            (timeout, pause) = (self.timeout(), (pause * 2).min(self.timeout() / 10));
        }
    }

    /// Returns whether the call was answered.
    async fn dial(&self, peer: Rank, timeout: Duration) -> bool {
        let (process, neighbour) =
            (&self.control_channel.process, self.neighbour(peer).expect("only neighbours are called"));
        let socket = process.world.network.workers.dial(process, &self.plan.addresses[&peer]);
        let number = neighbour.dialler.borrow_mut().next_number();
        socket.send(PeerMessage::Hello(self.hello(self.rank, peer, number)));
        let is_answered = socket.next(process, timeout).await.is_some();
        if is_answered
            && neighbour.end.borrow().as_ref().is_none_or(|end| end.is_in_doubt(process.now(), peer))
        {
            socket.send(PeerMessage::Welcome);
            self.install(peer, number, socket);
        }
        is_answered
    }

    fn install(&self, peer: Rank, number: u64, socket: PeerSocket) {
        let (process, neighbour) =
            (&self.control_channel.process, self.neighbour(peer).expect("only neighbours call"));
        let (now, mut dialler) = (process.now(), neighbour.dialler.borrow_mut());
        if self.check().is_err() || !dialler.would_accept(number) {
            return;
        }
        dialler.install(number);
        let mut end = neighbour.end.borrow_mut();
        if let Some(end) = end.as_mut() {
            process.trace(format_args!("replaces its connection to member {peer} by number {number}"));
            self.leave_connection(end);
            end.link.reconnect(now);
        }
        let end = end.get_or_insert_with(|| {
            let standing_bytes = self.budget().standing_bytes;
            let link = Link::new(self.timers(), standing_bytes, standing_bytes * 4, now);
            let lazy_tick = process.world.scenario.links.are_lazy.then(|| self.timeout() * 3 / 10);
            End {
                link,
                connection: None,
                due_at: now,
                lazy_tick,
                replacements: 0,
                was_replaced_in_frame: false,
            }
        });
        let (mut connection, dice) = (PeerConnection::new(process, socket), &process.world.dice);
        if process.world.scenario.links.are_faulty
            && end.replacements < MOST_DOOMED_CONNECTIONS
            && dice.one_in(2)
        {
            connection.doom(if end.replacements > 0 && dice.one_in(2) { 150 } else { 3000 });
        }
        (end.connection, end.due_at) = (Some(connection), now);
        self.links_due_at.set(now);
        process.wake();
    }

    /// Delayed bytes come now, which is the worst moment: the peer may already be sending them again.
    fn leave_connection(&self, end: &mut End) {
        let (world, held_before) = (&self.control_channel.process.world, end.link.demand().held_bytes);
        if end.connection.as_mut().is_some_and(PeerConnection::release) {
            end.read(self.control_channel.process.now());
            if end.link.demand().held_bytes > held_before {
                world.see(Seen::OldConnectionDeliveredLate);
            }
        }
        end.replacements += 1;
        if !end.link.has_frame() && end.link.demand().held_bytes > 0 {
            let is_again = std::mem::replace(&mut end.was_replaced_in_frame, true);
            world.see(if is_again { Seen::ReplacedTwiceInAFrame } else { Seen::ReplacedInMidFrame });
        }
        if self.is_saving_checkpoint.get() {
            world.see(Seen::ReplacedDuringCheckpoint);
        }
    }

    async fn run_in_background(self: Rc<Self>) {
        let process = &self.control_channel.process;
        let poll_unless_polled = || {
            let is_due =
                !process.world.scenario.links.are_lazy || process.has_reached(self.links_due_at.get());
            if is_due && !self.is_in_round.get() {
                self.read_links();
                self.write_links();
            }
            for peer in self.redials.take() {
                let this = self.clone();
                self.control_channel
                    .process
                    .spawn(async move { _ = this.dial(peer, this.timeout() / 2).await });
            }
            None::<()>
        };
        let _interrupted = self.wait_for(poll_unless_polled).await;
    }

    pub fn read_links(&self) {
        let now = self.control_channel.process.now();
        self.neighbours.iter().for_each(|it| it.end.borrow_mut().iter_mut().for_each(|end| end.read(now)));
    }

    /// Grants credit, writes what is due, and asks for the connections that are in doubt to be replaced.
    pub fn write_links(&self) {
        let (process, timers) = (&self.control_channel.process, self.timers());
        let now = process.now();
        let mut next_due_at = now + 10 * self.timeout();
        self.grant(now);
        for neighbour in &self.neighbours {
            let mut end = neighbour.end.borrow_mut();
            let Some(end) = end.as_mut() else { continue };
            if now >= end.due_at {
                if let Some(connection) = &mut end.connection {
                    end.link.write(now, connection).expect("only reads fail here");
                }
                neighbour.dialler.borrow_mut().tick(
                    now,
                    timers,
                    end.is_in_doubt(now, neighbour.rank),
                    || {
                        self.redials.borrow_mut().push(neighbour.rank);
                        true
                    },
                );
                end.due_at = end.next_due_at(now, timers);
            }
            next_due_at = next_due_at.min(end.due_at);
        }
        let tick_nanos = timers.reply_delay().as_nanos() as u64;
        self.links_due_at
            .set(Duration::from_nanos((next_due_at.as_nanos() as u64).next_multiple_of(tick_nanos)));
        process.has_reached(self.links_due_at.get());
    }

    fn grant(&self, now: Duration) {
        if !self.control_channel.process.world.scenario.links.has_scarce_credit {
            return;
        }
        let demands = self.neighbours.iter().filter_map(|it| Some(it.end.borrow().as_ref()?.link.demand()));
        let (budget, mut group) = (self.budget(), demands.sum());
        for neighbour in self.in_turn() {
            let mut end = neighbour.end.borrow_mut();
            let Some(end) = end.as_mut() else { continue };
            let is_starved = neighbour.is_read.get() && !end.link.has_frame();
            if let bytes @ 1.. = budget.grant(&mut group, end.link.demand(), is_starved) {
                self.control_channel.process.world.see(Seen::CreditGranted);
                end.link.grant(now, bytes);
                end.due_at = now;
            }
        }
    }

    /// Where credit is ample, the standing credit covers any frame, so nothing needs to be granted.
    fn budget(&self) -> Budget {
        let is_scarce = self.control_channel.process.world.scenario.links.has_scarce_credit;
        let buffer_bytes = if is_scarce { SCARCE_BUFFER_BYTES } else { AMPLE_BUFFER_BYTES };
        let mut budget = Budget::within_machine(self.neighbours.len(), buffer_bytes);
        budget.standing_bytes = if is_scarce { SCARCE_STANDING_BYTES } else { buffer_bytes };
        budget
    }

    fn hello(&self, from: Rank, to: Rank, number: u64) -> PeerHello {
        let (job, attempt, author) = (self.control_channel.job.key, self.plan.attempt, self.plan.author);
        PeerHello { job, attempt, author, from, to, hop: 0, is_ready: true, number }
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

    fn timers(&self) -> Timers {
        Timers { failure_timeout: self.timeout() }
    }

    pub fn timeout(&self) -> Duration {
        self.control_channel.job.failure_timeout
    }
}
