//! A link between two members, which outlives the connections that carry it. It has no socket and no clock.
//!
//! In each direction the frames form one stream of bytes, which crosses the connection in segments. As in TCP
//! itself, a byte is known by its offset, the sender keeps it until it is acknowledged, and the receiver says how far
//! the sender may go. A new connection needs no negotiation: each end sends again from its first unacknowledged byte,
//! and drops what it receives for the second time.
//!
//! Invariant: [`Link::take`] returns exactly the frames that the peer pushed, each once and in order, however often
//! and wherever connections are cut.
//!
//! The receiver has room for all that it has granted, so it always reads. Acknowledgements and pings therefore never
//! wait behind data that nobody wants yet, and silence on a connection means that it, or the peer, has stopped.

mod credit;
mod dialler;
mod handover;
mod incoming;
mod outgoing;
mod segment;
mod stopwatch;
#[cfg(test)]
mod tests;
mod wire;

use std::io;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use self::wire::unless_blocked;
pub use self::wire::{Pulse, Wire};
use lockstep_protocol::Transit;

pub use self::credit::{Budget, Demand};
pub use self::dialler::Dialler;
pub(crate) use self::handover::{Handover, Tokens};
use self::incoming::{Incoming, Reading};
use self::outgoing::Outgoing;
use self::segment::Segment;
use self::stopwatch::Stopwatch;
use crate::Frame;
use crate::frame::{Header, Path};

/// A link is given up when this many connections in a row have carried none of the bytes that were due. Such a path
/// lets handshakes through but not data, as one does that drops large packets.
const MOST_USELESS_CONNECTIONS: u32 = 3;

/// Each time that a connection is replaced while a record is still arriving on it, records get this many times as long.
const RECORD_TIMEOUT_GROWTH: u32 = 8;

/// On top of its timeouts a connection is given this many round trips, which TCP may need to repair a loss.
const ROUND_TRIPS_TO_REPAIR: u32 = 4;

/// The periods of a link, which all follow from the cluster's failure timeout.
#[derive(Clone, Copy, Debug)]
pub struct Timers {
    pub failure_timeout: Duration,
}

impl Timers {
    /// An acknowledgement waits this long for data that it could travel with. [`Link::write`] must be called at least
    /// as often.
    pub fn reply_delay(self) -> Duration {
        (self.failure_timeout / 80).min(Duration::from_millis(60))
    }

    pub fn ping_interval(self) -> Duration {
        self.failure_timeout * 3 / 20
    }

    /// A peer that has said nothing for this long has let a ping fall overdue.
    pub fn notable_silence(self) -> Duration {
        self.ping_interval() + 2 * self.reply_delay()
    }

    /// A connection that has not answered for this long may be replaced. By default that is half a second, which
    /// leaves TCP the time for one retransmission.
    pub fn stall_timeout(self) -> Duration {
        self.failure_timeout / 10
    }

    /// This applies instead of [`Timers::stall_timeout`] when nothing shows that the path is to blame.
    pub(crate) fn long_stall_timeout(self) -> Duration {
        self.failure_timeout / 4
    }
}

pub struct Link {
    timers: Timers,
    standing_bytes: u64,
    /// This many new bytes are acknowledged at once.
    acknowledge_bytes: u64,
    outgoing: Outgoing,
    incoming: Incoming,
    /// The peer may send its stream up to the first of these offsets, and has queued it up to the second.
    granted: u64,
    wanted: u64,
    /// The last header that was sent on this connection, with the end of the last whole frame at that time.
    told: Option<(Segment, u64)>,
    ping_due_at: Duration,
    /// When a byte last arrived, whether or not it could be read yet.
    heard_at: Duration,
    /// How much longer than usual an answer may take, because the path's round trip is long.
    allowance: Duration,
    /// For how long bytes may keep arriving without completing a record. A record whose length was damaged does that.
    record_timeout: Duration,
    /// If the record for which that timeout last grew has crossed before this time, it was damaged and not slow.
    quick_until: Option<Duration>,
    reply_due_at: Option<Duration>,
    is_pinging: bool,
    /// Since when this end has expected bytes from the peer, and none has come.
    unanswered_since: Option<Duration>,
    /// A moment, and how many bytes had been sent by then, for as long as not all of those are acknowledged. A part of
    /// them does not count, or a link that delivers a trickle would never be overdue.
    unacknowledged_since: Option<(Duration, u64)>,
    /// How many connections have been made since bytes were last carried or none were due, and when the first was.
    useless_connections: Option<(u32, Duration)>,
    measured_at: Duration,
    to_peer: Stopwatch,
    from_peer: Stopwatch,
    /// For how long each end has not attended to its links, in all.
    own_absence: Duration,
    peer_absence: Duration,
    standstill: Duration,
}

impl Link {
    /// The time is that of any steady clock. It should stand still while this process does, so that a process that
    /// was paused does not blame its peers.
    pub fn new(timers: Timers, standing_bytes: u64, acknowledge_bytes: u64, now: Duration) -> Link {
        Link {
            timers,
            standing_bytes,
            acknowledge_bytes,
            outgoing: Outgoing::default(),
            incoming: Incoming::default(),
            granted: standing_bytes,
            wanted: 0,
            told: None,
            ping_due_at: now + timers.ping_interval(),
            heard_at: now,
            allowance: Duration::ZERO,
            record_timeout: timers.long_stall_timeout(),
            quick_until: None,
            reply_due_at: None,
            is_pinging: false,
            unanswered_since: None,
            unacknowledged_since: None,
            useless_connections: None,
            measured_at: now,
            to_peer: Stopwatch::default(),
            from_peer: Stopwatch::default(),
            own_absence: Duration::ZERO,
            peer_absence: Duration::ZERO,
            standstill: Duration::ZERO,
        }
    }

    /// Tells the link for how long this member has not attended to its links up to `now`, in all. Neither end counts
    /// that as time in transit.
    pub fn set_absence(&mut self, now: Duration, absence: Duration) {
        let more = absence.saturating_sub(self.own_absence);
        self.own_absence += more;
        self.measured_at += more.min(now.saturating_sub(self.measured_at));
    }

    /// Tells the link for how long its clock has stood still, in all. The peer's clock ran on meanwhile, so the next
    /// ping is due that much sooner. Otherwise a member that runs only in short spells would seem silent.
    pub fn set_standstill(&mut self, standstill: Duration) {
        let more = standstill.saturating_sub(self.standstill);
        self.standstill += more;
        self.ping_due_at = self.ping_due_at.saturating_sub(more);
    }

    /// Moves the link to a new connection. The one before must not be read or written again.
    pub fn reconnect(&mut self, now: Duration) {
        self.measure(now);
        let was_arriving = now.saturating_sub(self.heard_at) < self.timers.long_stall_timeout();
        if was_arriving && self.unanswered_for(now) > self.record_timeout {
            self.quick_until = Some(now + self.record_timeout / 2);
            self.record_timeout = self.record_timeout.saturating_mul(RECORD_TIMEOUT_GROWTH);
        }
        self.outgoing.rewind();
        self.incoming.reconnect();
        (self.told, self.unanswered_since) = (None, None);
        self.useless_connections.get_or_insert((0, now)).0 += 1;
        self.update_timers(now);
    }

    /// Gives the connection up to a link of a later attempt. This link must not read or write it again.
    pub(crate) fn hand_over(&mut self, tokens: Tokens) -> Handover {
        Handover::new(self.outgoing.leave_connection(), self.incoming.leave_connection(), tokens)
    }

    pub fn push(&mut self, now: Duration, header: Header, path: Path, payload: Arc<Vec<u8>>) {
        self.measure(now);
        self.outgoing.push(header.encode(path, payload.len()), payload);
    }

    /// Returns the peer's next frame, if all of it has arrived.
    pub fn take(&mut self, now: Duration) -> Option<Frame> {
        self.measure(now);
        let frame = self.incoming.take()?;
        self.granted = self.granted.max(self.incoming.taken + self.standing_bytes);
        Some(frame)
    }

    /// Changes the standing credit, from the next frame that is taken.
    pub fn set_standing_bytes(&mut self, bytes: u64) {
        self.standing_bytes = bytes;
    }

    pub fn grant(&mut self, now: Duration, bytes: u64) {
        self.measure(now);
        self.granted += bytes;
        // The small frame that ends a round should not have to ask again.
        if bytes > 0 && self.granted >= self.wanted {
            self.granted += self.standing_bytes.min(self.acknowledge_bytes);
        }
    }

    /// Reads all that the connection has. After an error the connection must be replaced.
    pub fn read(&mut self, now: Duration, wire: &mut impl Wire) -> io::Result<()> {
        self.measure(now);
        let (carried_before, received_before) = (self.carried_bytes(), self.incoming.received);
        let mut has_read = false;
        let result = loop {
            let needs_reply = match self.incoming.read(wire) {
                Ok(Reading::Bytes) => true,
                Ok(Reading::Header(segment)) if self.is_possible(segment) => self.heed(segment),
                Ok(Reading::Header(_)) => break Err(io::Error::other("a segment contradicts what was sent")),
                Ok(Reading::Nothing) => break Ok(()),
                Err(error) => break Err(error),
            };
            (self.heard_at, self.unanswered_since, self.is_pinging) = (now, None, false);
            has_read = true;
            if needs_reply {
                self.reply_due_at.get_or_insert(now + self.timers.reply_delay());
            }
        };
        if self.carried_bytes() != carried_before {
            self.useless_connections = None;
        }
        let has_crossed =
            self.incoming.received > received_before || has_read && self.demand().in_flight_bytes == 0;
        if has_crossed && self.quick_until.take().is_some_and(|until| now < until) {
            self.record_timeout /= RECORD_TIMEOUT_GROWTH;
        }
        self.update_timers(now);
        result
    }

    /// Takes the pulse of a connection on which an answer is late. Bytes that are arriving are answered, so that their
    /// sender knows that they do.
    pub fn feel(&mut self, now: Duration, pulse: impl FnOnce() -> Option<Pulse>) {
        if self.unanswered_for(now) <= 2 * self.timers.reply_delay() {
            return;
        }
        let Some(Pulse { quiet_for, round_trip }) = pulse() else { return };
        self.allowance = round_trip * ROUND_TRIPS_TO_REPAIR;
        if now > self.heard_at + quiet_for {
            self.heard_at = now - quiet_for;
            self.reply_due_at.get_or_insert(now);
        }
    }

    fn is_possible(&self, segment: Segment) -> bool {
        segment.received <= self.outgoing.queued
            && segment.offset + u64::from(segment.length) <= self.granted.min(segment.queued)
    }

    /// Returns whether the segment needs a reply.
    fn heed(&mut self, segment: Segment) -> bool {
        self.unacknowledged_since.take_if(|&mut (_, sent)| segment.received >= sent);
        self.outgoing.acknowledge(segment.received, segment.granted);
        self.wanted = self.wanted.max(segment.queued);
        let absence = Duration::from_micros(segment.absent_micros).saturating_sub(self.peer_absence);
        self.peer_absence += absence;
        self.to_peer.excuse(absence);
        self.from_peer.excuse(absence);
        segment.is_ping || segment.length > 0
    }

    /// Writes all that is due and has credit. Returns false if the connection would not take all of that.
    /// After an error the connection must be replaced.
    pub fn write(&mut self, now: Duration, wire: &mut impl Wire) -> io::Result<bool> {
        self.measure(now);
        let is_complete = loop {
            if unless_blocked(wire.flush().map(|()| 1))?.is_none() {
                break false;
            }
            if !self.outgoing.is_within_segment() && !self.begin_segment(now) {
                break true;
            }
            if !self.outgoing.write(wire)? {
                break false;
            }
        };
        self.update_timers(now);
        Ok(is_complete)
    }

    /// Returns false if there is nothing to say.
    fn begin_segment(&mut self, now: Duration) -> bool {
        let segment = Segment {
            offset: self.outgoing.sent,
            queued: self.outgoing.queued,
            received: self.incoming.received,
            granted: self.granted,
            length: self.outgoing.next_length(),
            is_ping: self.told.is_none() || now >= self.ping_due_at,
            absent_micros: self.own_absence.as_micros() as u64,
        };
        let is_due = self.reply_due_at.is_some_and(|due_at| now >= due_at);
        if segment.length == 0 && !segment.is_ping && !is_due && !self.is_peer_held_up(segment) {
            return false;
        }
        self.outgoing.begin(segment);
        (self.told, self.reply_due_at) = (Some((segment, self.incoming.completed)), None);
        self.ping_due_at = now + self.timers.ping_interval();
        self.is_pinging |= segment.is_ping;
        true
    }

    /// Returns whether the peer may be unable to go on until it hears the news in `segment`.
    fn is_peer_held_up(&self, segment: Segment) -> bool {
        let Some((told, completed)) = self.told else { return true };
        let has_credit_for_it = told.granted < segment.granted.min(self.wanted);
        let needs_its_credit = told.queued <= self.outgoing.limit && self.outgoing.limit < segment.queued;
        // The peer frees a frame only when all of it is acknowledged.
        let to_acknowledge = (segment.received - told.received).max(self.incoming.completed - completed);
        has_credit_for_it || needs_its_credit || to_acknowledge >= self.acknowledge_bytes
    }

    fn update_timers(&mut self, now: Duration) {
        let keep_if = |is_running: bool, since: Option<Duration>| is_running.then(|| since.unwrap_or(now));
        let is_unacknowledged = self.outgoing.sent > self.outgoing.acknowledged;
        let is_arriving = self.demand().in_flight_bytes > 0;
        self.unacknowledged_since =
            is_unacknowledged.then(|| self.unacknowledged_since.unwrap_or((now, self.outgoing.sent)));
        self.unanswered_since =
            keep_if(is_unacknowledged || is_arriving || self.is_pinging, self.unanswered_since);
        if !is_arriving && self.outgoing.in_flight_bytes() == 0 {
            self.useless_connections = None;
        }
    }

    /// Counts the time since the last call by the state that the link has been in since then.
    fn measure(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.measured_at);
        self.measured_at += elapsed;
        if self.demand().in_flight_bytes > 0 {
            self.from_peer.count(elapsed);
        }
        // A peer delays the acknowledgement of a few bytes on purpose, so those count only once it is overdue.
        if self.outgoing.in_flight_bytes() > 2 * self.acknowledge_bytes {
            self.to_peer.count(elapsed);
        } else if let Some((since, _)) = self.unacknowledged_since {
            self.to_peer.count(now.saturating_sub(since + self.timers.reply_delay() * 5 / 2).min(elapsed));
        }
    }

    fn carried_bytes(&self) -> u64 {
        self.incoming.received + self.outgoing.acknowledged
    }
}

/// What a link's owner needs to know of it.
impl Link {
    pub fn has_frame(&self) -> bool {
        self.incoming.has_frame()
    }

    /// Returns the bytes of the frames that are not yet wholly acknowledged.
    pub fn kept_bytes(&self) -> u64 {
        self.outgoing.kept_bytes()
    }

    /// Returns the bytes that the present connection has not taken yet.
    pub fn unsent_bytes(&self) -> u64 {
        self.outgoing.queued - self.outgoing.sent
    }

    pub fn demand(&self) -> Demand {
        Demand {
            in_flight_bytes: self.granted.min(self.wanted).saturating_sub(self.incoming.received),
            held_bytes: self.incoming.received - self.incoming.taken,
            ungranted_bytes: self.wanted.saturating_sub(self.granted),
            next_frame_bytes: self.wanted.min(self.incoming.needed()).saturating_sub(self.granted),
            senders: (self.wanted > self.incoming.received).into(),
        }
    }

    /// Returns whether more than a few bytes are waiting to cross, in either direction.
    pub fn is_busy(&self) -> bool {
        let outgoing = self.outgoing.queued - self.outgoing.acknowledged;
        self.wanted > self.incoming.received || outgoing > self.acknowledge_bytes
    }

    /// Returns for how long this connection has owed an answer and given no byte that could be read.
    pub fn unanswered_for(&self, now: Duration) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    /// Returns whether the connection has been silent for so long that it should be replaced. The path is suspect if
    /// the kernel has bytes that the peer's kernel has not acknowledged. Otherwise the peer may only be too busy to
    /// answer, and it gets more time, because handshakes would add to its load.
    ///
    /// A replacement that has carried nothing yet also gets the longer time. It gets no more than that, so that several
    /// replacements which stall still fit into the failure timeout.
    pub fn is_in_doubt(&self, now: Duration, is_path_suspect: impl FnOnce() -> bool) -> bool {
        let overdue = self.unanswered_for(now).saturating_sub(self.allowance);
        let silence = overdue.min(now.saturating_sub(self.heard_at + self.allowance));
        let is_proven = self.useless_connections.is_none();
        overdue > self.record_timeout
            || silence > self.timers.long_stall_timeout()
            || (silence > self.timers.stall_timeout() && is_proven && is_path_suspect())
    }

    /// Returns when [`Link::write`] will have a ping or an acknowledgement to send, if nothing happens before.
    pub fn write_due_at(&self) -> Duration {
        self.ping_due_at.min(self.reply_due_at.unwrap_or(Duration::MAX))
    }

    /// Returns whether the peer has let a ping fall overdue.
    pub fn is_silent(&self, now: Duration) -> bool {
        now > self.heard_at + self.timers.notable_silence()
    }

    /// Returns whether new connections have failed to help for the whole failure timeout.
    pub fn is_unreachable(&self, now: Duration) -> bool {
        let is_overdue = |since: Duration| now > since + self.timers.failure_timeout + self.allowance;
        is_overdue(self.heard_at)
            || self
                .useless_connections
                .is_some_and(|(count, since)| count > MOST_USELESS_CONNECTIONS && is_overdue(since))
    }

    /// Returns the traffic to the peer and from it, so far.
    pub fn transit(&mut self, now: Duration) -> [Transit; 2] {
        self.measure(now);
        [(self.outgoing.acknowledged, self.to_peer.read()), (self.incoming.received, self.from_peer.read())]
            .map(|(bytes, time)| Transit { bytes, micros: time.as_micros() as u64 })
    }
}
