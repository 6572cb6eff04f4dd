//! Receiver-driven flow control, as in Homa: a sender waits until the receiver has granted it room.
//!
//! A group of links shares a budget. Each link has a standing credit, so light rounds never wait for a grant. The
//! standing credits add up to half of the budget, or to all of it for a machine's only worker. Further credit is
//! granted on demand while less than the budget is known to be in flight. That bounds both the bytes in flight towards
//! a member and the bytes that it holds.

use std::time::Duration;

/// A machine's workers together let this much be in flight towards them. It is a round trip of 5 ms at 25 Gbit/s,
/// and it makes a queue of about 130 ms at 1 Gbit/s.
const MACHINE_IN_FLIGHT_BYTES: u64 = 16 << 20;
/// The budget is spread over up to this many senders at once, so that a few slow ones do not hold all of it. Fewer senders each get
/// more, but leave a share for the next to come.
const SENDERS_AT_ONCE: u64 = 8;
const LEAST_LINK_IN_FLIGHT_BYTES: u64 = 256 << 10;
const LEAST_STANDING_BYTES: u64 = 4 << 10;
/// A smaller grant would cost more in packets than it is worth.
const LEAST_GRANT_BYTES: u64 = 64 << 10;

/// The limits of one group of links.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// Each link may always send this far beyond what has been taken from it.
    pub standing_bytes: u64,
    in_flight_bytes: u64,
    /// This is the budget while there is one sender. Its link may be the only one that carries anything to the whole machine, and so
    /// must be able to fill the machine's own.
    lone_bytes: u64,
    most_senders: u64,
    /// The most that may be in flight, or have arrived and not been taken.
    buffer_bytes: u64,
}

/// What a link has of its group's budget, and what more its peer wants.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub in_flight_bytes: u64,
    pub held_bytes: u64,
    pub ungranted_bytes: u64,
    /// The part of those that the next frame needs. It is 0 while a whole frame waits to be taken.
    pub next_frame_bytes: u64,
    /// How many of the links have bytes that have not arrived.
    pub senders: u64,
}

impl Budget {
    /// Returns the budget of the links that stay within this machine, which only memory limits.
    pub fn within_machine(links: usize, buffer_bytes: u64) -> Budget {
        Budget::new(links as u64, buffer_bytes, buffer_bytes)
    }

    /// Returns the budget of the links to other machines, for one of this machine's `workers`.
    pub fn between_machines(links: usize, workers: usize, buffer_bytes: u64) -> Budget {
        let share = (MACHINE_IN_FLIGHT_BYTES / workers as u64).max(2 * LEAST_LINK_IN_FLIGHT_BYTES);
        let budget = Budget::new(links as u64, share.min(buffer_bytes), buffer_bytes);
        // A machine's only worker polls seldom, so its peers get further without a grant.
        let standing_bytes = budget.standing_bytes * if workers == 1 { 2 } else { 1 };
        Budget { standing_bytes, lone_bytes: (MACHINE_IN_FLIGHT_BYTES / 2).min(buffer_bytes), ..budget }
    }

    /// Returns how often the links must be polled while they are busy, so that the budget allows 1 GB/s. Polling more
    /// often moves the same bytes in smaller pieces, which slows a worker with one core. See `journal/links.md`.
    pub fn polling_period(&self) -> Duration {
        Duration::from_nanos(self.in_flight_bytes)
    }

    fn new(links: u64, in_flight_bytes: u64, buffer_bytes: u64) -> Budget {
        Budget {
            standing_bytes: (in_flight_bytes / 2 / links.max(1)).max(LEAST_STANDING_BYTES),
            in_flight_bytes,
            lone_bytes: in_flight_bytes,
            most_senders: links.clamp(1, SENDERS_AT_ONCE),
            buffer_bytes,
        }
    }

    /// Returns how much more to grant one `link`, and adds that to the `group`, which is the sum of all its links.
    ///
    /// A link `is_starved` if the member is waiting for a frame from it. Such a link is granted the rest of that
    /// frame even when the buffer is full, because the buffer may be full of frames that cannot be taken until this one
    /// has been.
    pub fn grant(&self, group: &mut Demand, link: Demand, is_starved: bool) -> u64 {
        let needed = if is_starved { link.next_frame_bytes } else { 0 };
        let free = self.buffer_bytes.saturating_sub(group.held_bytes + group.in_flight_bytes);
        let in_flight_bytes = self.in_flight_bytes.max(self.lone_bytes / group.senders.max(1));
        let share = in_flight_bytes / (group.senders + 1).min(self.most_senders);
        let bytes = (in_flight_bytes.saturating_sub(group.in_flight_bytes))
            .min(share.max(LEAST_LINK_IN_FLIGHT_BYTES).saturating_sub(link.in_flight_bytes))
            .min(free.max(needed))
            .min(link.ungranted_bytes);
        let is_worthwhile =
            bytes >= link.ungranted_bytes.min(LEAST_GRANT_BYTES).min(self.in_flight_bytes / 2);
        let bytes = if is_worthwhile || (1..=bytes).contains(&needed) { bytes } else { 0 };
        group.in_flight_bytes += bytes;
        bytes
    }
}

impl std::iter::Sum for Demand {
    fn sum<I: Iterator<Item = Demand>>(links: I) -> Demand {
        links.fold(Demand::default(), |sum, link| Demand {
            in_flight_bytes: sum.in_flight_bytes + link.in_flight_bytes,
            held_bytes: sum.held_bytes + link.held_bytes,
            ungranted_bytes: sum.ungranted_bytes.saturating_add(link.ungranted_bytes),
            next_frame_bytes: sum.next_frame_bytes + link.next_frame_bytes,
            senders: sum.senders + link.senders,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_sender_gets_a_quarter_of_the_machines_budget_and_one_of_many_an_eighth_of_the_workers() {
        let (budget, link) = (
            Budget::between_machines(12, 4, 32 << 20),
            Demand { ungranted_bytes: 1 << 30, ..Demand::default() },
        );
        let granted = |senders| budget.grant(&mut Demand { senders, ..Demand::default() }, link, false);
        assert_eq!([1, 3, 12].map(granted), [4 << 20, 1 << 20, 512 << 10]);
    }
}
