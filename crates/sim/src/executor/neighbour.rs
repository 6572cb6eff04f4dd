//! One executor's end of its link to a peer.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use lockstep_net::{Dialler, Frame, Header, Hop, Link, Path, Routes, Timers};
use lockstep_protocol::Rank;

use super::connection::PeerConnection;

pub struct Neighbour {
    pub rank: Rank,
    pub hop: Hop,
    /// Whether the member would take a frame from this neighbour.
    pub is_read: Cell<bool>,
    pub end: RefCell<Option<End>>,
    pub dialler: RefCell<Dialler>,
}

/// A link has this from its first connection on.
pub struct End {
    pub link: Link,
    /// This is `None` after the connection has broken.
    pub connection: Option<PeerConnection>,
    /// When the link must next be written and judged.
    pub due_at: Duration,
    /// If the link [is lazy](crate::scenario::LinkPlan::are_lazy), the period of its ticks.
    pub lazy_tick: Option<Duration>,
    pub replacements: u32,
    /// Whether a connection has been replaced within the frame that is now arriving.
    pub was_replaced_in_frame: bool,
}

impl Neighbour {
    pub fn new(routes: &Routes, own: Rank, rank: Rank) -> Neighbour {
        Neighbour {
            rank,
            hop: routes.hop(own, rank).expect("neighbours have a link"),
            is_read: Cell::new(false),
            end: RefCell::default(),
            dialler: Dialler::new(own, rank).into(),
        }
    }

    pub fn with_end<T>(&self, change: impl FnOnce(&mut End) -> T) -> T {
        change(self.end.borrow_mut().as_mut().expect("rounds begin once all links are made"))
    }
}

impl End {
    pub fn push(&mut self, now: Duration, header: Header, path: Path, payload: Vec<u8>) {
        self.link.push(now, header, path, Arc::new(payload));
        self.due_at = now;
    }

    pub fn take(&mut self, now: Duration) -> Option<Frame> {
        let frame = self.link.has_frame().then(|| self.link.take(now))??;
        self.was_replaced_in_frame = false;
        self.note_news(now);
        Some(frame)
    }

    pub fn read(&mut self, now: Duration) {
        while let Some(connection) = &mut self.connection
            && connection.is_readable()
        {
            if self.link.read(now, connection).is_err() {
                self.connection = None;
            }
            self.note_news(now);
        }
    }

    pub fn note_news(&mut self, now: Duration) {
        if self.lazy_tick.is_none() || self.link.unsent_bytes() > 0 {
            self.due_at = now;
        }
    }

    pub fn next_due_at(&self, now: Duration, timers: Timers) -> Duration {
        let is_overdue = self.connection.is_none() || self.link.unanswered_for(now) > timers.stall_timeout();
        match self.lazy_tick {
            Some(tick) => now + tick,
            None if is_overdue => now + timers.stall_timeout() / 2,
            None => self.link.write_due_at(),
        }
    }

    /// Half of the links are judged as if the kernel had noticed the silence too.
    pub fn is_in_doubt(&self, now: Duration, peer: Rank) -> bool {
        let could_have_answered = self.lazy_tick.is_none_or(|tick| self.link.unanswered_for(now) > 2 * tick);
        self.connection.is_none()
            || (could_have_answered && self.link.is_in_doubt(now, || peer.0.is_multiple_of(2)))
    }
}
