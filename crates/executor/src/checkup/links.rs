//! Tries every link, and times rounds on the very mesh that a job would use.
//!
//! Rounds follow each other without a gap, as supersteps do. A round's time is the mean of what it took on
//! each member: the greatest would count one member's lateness in this round, and its peers' in the next.

use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use lockstep_engine::{Error, Result, parallel_map};
use lockstep_protocol::{Rank, Times};

use super::findings::{noise, note, note_if_first};
use super::watchdog::Watchdog;
use crate::member::Assignment;

/// More than a packet on any network, to find a path that loses only large ones.
const TEST_FRAME_BYTES: usize = 64 << 10;
const FRAME_BYTES: u64 = 256 << 10;

/// One connection may fail on a link that only loses packets.
const KNOCKS: u32 = 2;

/// How many rounds to run: at least so many, and then more until the time is spent.
#[derive(Clone, Copy)]
struct Quota {
    least: usize,
    most: usize,
    time: Duration,
}

const WARM_UP: Quota = Quota { least: 1, most: 20, time: Duration::from_millis(500) };
const USUAL: Quota = Quota { least: 3, most: 200, time: Duration::from_secs(2) };

/// Makes every link, and sends a frame over each in every direction that the routes use.
pub fn try_each(assignment: &Assignment, watchdog: &Watchdog) -> Result<()> {
    let (mesh, frame) = (&assignment.mesh, noise(TEST_FRAME_BYTES));
    assignment.link().inspect_err(|_| note(assignment, |it| it.unlinked = mesh.unlinked().collect()))?;
    let (own, routes) = (mesh.rank(), mesh.routes());
    let senders = routes.neighbours(own).filter(|&from| routes.next_hop(from, own) == own);
    note(assignment, |findings| findings.unheard = senders.collect());

    let expect_a_frame = || watchdog.expect("waiting for a test frame", Duration::ZERO);
    let receive = |from: Rank, _, payload: Vec<u8>| {
        if payload != frame {
            return Err(lockstep_net::Error::Unreachable(from));
        }
        note(assignment, |findings| findings.unheard.retain(|&other| other != from));
        expect_a_frame();
        Ok(())
    };
    expect_a_frame();
    let round = mesh.round(&receive);
    for to in routes.neighbours(own).filter(|&to| routes.next_hop(own, to) == to) {
        round.send(to, 1, frame.clone())?;
    }
    Ok(round.finish()?)
}

/// Notes the neighbours whose ports this member cannot reach. A link needs only one of its ends to be dialled, but the fragments of
/// checkpoints need both.
pub fn knock_on_each(assignment: &Assignment, timeout: Duration) -> Result<()> {
    let knock = |address: &String| {
        let is_open = |at| TcpStream::connect_timeout(&at, timeout).is_ok();
        address.to_socket_addrs().is_ok_and(|mut all| all.any(is_open))
    };
    let others = assignment.plan.addresses.iter().filter(|(rank, _)| **rank != assignment.mesh.rank());
    let closed = parallel_map(others, |(), (&rank, address)| {
        Ok::<_, Error>((!(0..KNOCKS).any(|_| knock(address))).then_some(rank))
    })?;
    note(assignment, |findings| findings.unlinked.extend(closed.into_iter().flatten()));
    Ok(())
}

/// Times rounds. After every batch of them it calls `record` with the times so far, and with the bytes that a
/// member sent in the last round, so that a step that is cut short leaves its finished rounds behind.
pub struct RoundTimer<'a> {
    pub assignment: &'a Assignment,
    pub rounds: Option<u32>,
}

impl RoundTimer<'_> {
    pub fn time_barrier(&self, record: impl Fn(Times, u64)) -> Result<()> {
        self.time(|| Ok(self.assignment.mesh.barrier()?), record)
    }

    pub fn time_exchange(&self, bytes: u64, record: impl Fn(Times, u64)) -> Result<()> {
        let (mesh, noise) = (&self.assignment.mesh, noise(FRAME_BYTES as usize));
        let exchange = || {
            let round = mesh.round(&|_, _, _| Ok::<_, Error>(()));
            let frames = frames(mesh.rank(), mesh.members() as u32, bytes);
            parallel_map(frames, |(), (to, bytes)| round.send(to, 1, noise[..bytes].to_vec()))?;
            round.finish()
        };
        self.time(exchange, record)
    }

    /// Runs batches of rounds, each followed by a sum of their times. All members thus see the same times, and
    /// come to the same decision about the next batch.
    fn time(&self, round: impl Fn() -> Result<()>, record: impl Fn(Times, u64)) -> Result<()> {
        let (mesh, members) = (&self.assignment.mesh, self.assignment.mesh.members() as u32);
        let exactly = |rounds: u32| Quota { least: rounds as usize, most: rounds as usize, ..USUAL };
        for (quota, is_timed) in [(WARM_UP, false), (self.rounds.map_or(USUAL, exactly), true)] {
            let mut times = Vec::new();
            while let batch @ 1.. = quota.next_batch(&times) {
                let (mut own, mut sent_bytes) = (Vec::new(), 0);
                for _ in 0..batch {
                    if is_timed {
                        note_if_first(self.assignment, |findings| findings.position.round += 1);
                    }
                    let (sent_before, began) = (mesh.sent_bytes(), Instant::now());
                    round()?;
                    own.push(began.elapsed());
                    sent_bytes = mesh.sent_bytes() - sent_before;
                }
                let (sums, sent_bytes) = mesh.all_reduce((own, sent_bytes), |a, b| {
                    (a.0.into_iter().zip(b.0).map(|(a, b)| a + b).collect(), a.1 + b.1)
                })?;
                times.extend(sums.into_iter().map(|sum| sum / members));
                record(
                    Times::of(times.clone()).expect("a batch has a round"),
                    sent_bytes / u64::from(members),
                );
            }
        }
        Ok(())
    }
}

/// The destination and size of each. Every peer gets one before any gets another.
fn frames(own: Rank, members: u32, bytes: u64) -> impl Iterator<Item = (Rank, usize)> {
    let peers = u64::from(members - 1);
    let count = peers * bytes.div_ceil(peers.max(1) * FRAME_BYTES);
    (0..count).map(move |nth| {
        let to = Rank((own.0 + 1 + (nth % peers) as u32) % members);
        (to, (bytes / count + u64::from(nth < bytes % count)) as usize)
    })
}

impl Quota {
    /// No batch is likely to take longer than the quota's time, unless it is a single round.
    fn next_batch(self, times: &[Duration]) -> usize {
        let (done, spent) = (times.len(), times.iter().sum::<Duration>());
        if done == 0 {
            return 1;
        }
        let rounds_in_time = (self.time.div_duration_f64(spent) * done as f64) as usize;
        let wanted = rounds_in_time.clamp(self.least, self.most);
        wanted.saturating_sub(done).min(4 * done).min(rounds_in_time.max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exchange_spreads_exactly_its_bytes_evenly_over_all_peers() {
        for (members, bytes) in [(2, 1), (5, 1_000_003), (64, 200_000_000), (997, 2_000_000)] {
            let mut by_rank = vec![0; members as usize];
            for (to, frame_bytes) in frames(Rank(1), members, bytes) {
                assert!(frame_bytes as u64 <= FRAME_BYTES);
                by_rank[to.index()] += frame_bytes as u64;
            }
            assert_eq!((by_rank.remove(1), by_rank.iter().sum()), (0, bytes));
            assert!(by_rank.iter().max().unwrap() - by_rank.iter().min().unwrap() <= 1);
        }
        assert_eq!(frames(Rank(0), 1, 1 << 20).count(), 0);
    }

    #[test]
    fn rounds_stop_when_the_time_is_spent_but_not_before_the_least() {
        let rounds_of = |quota: Quota, millis| {
            let mut times = Vec::new();
            while let batch @ 1.. = quota.next_batch(&times) {
                times.extend(vec![Duration::from_millis(millis); batch]);
            }
            times.len()
        };
        assert_eq!([0, 1, 125, 60_000].map(|millis| rounds_of(USUAL, millis)), [200, 200, 16, 3]);
        assert_eq!([1, 60_000].map(|millis| rounds_of(Quota { least: 7, most: 7, ..USUAL }, millis)), [7, 7]);
    }
}
