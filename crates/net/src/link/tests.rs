use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{ErrorKind, IoSlice};
use std::rc::Rc;

use fastrand::Rng;
use lockstep_protocol::{Attempt, Rank};

use super::*;
use crate::Kind;

const TIMERS: Timers = Timers { failure_timeout: Duration::from_secs(5) };
const MILLISECOND: Duration = Duration::from_millis(1);
const HEADER: Header = Header { kind: Kind::Data, attempt: Attempt(1), round: 0, sequence: 0, messages: 0 };
const PATH: Path = Path { from: Rank(0), to: Rank(1) };

type Pipe = Rc<RefCell<VecDeque<u8>>>;

/// One end of a connection in memory, which moves only so many more bytes before it blocks.
struct End {
    from_peer: Pipe,
    to_peer: Pipe,
    allowance: usize,
}

fn connection() -> [End; 2] {
    let (there, back) = (Pipe::default(), Pipe::default());
    let end =
        |from: &Pipe, to: &Pipe| End { from_peer: from.clone(), to_peer: to.clone(), allowance: usize::MAX };
    [end(&back, &there), end(&there, &back)]
}

impl End {
    fn spend(&mut self, wanted: usize) -> io::Result<usize> {
        let bytes = wanted.min(self.allowance);
        self.allowance -= bytes;
        if bytes == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(bytes) }
    }
}

impl Wire for End {
    fn read_onto(&mut self, buffer: &mut Vec<u8>, most_bytes: usize) -> io::Result<usize> {
        let waiting = self.from_peer.borrow().len();
        let bytes = self.spend(most_bytes.min(waiting))?;
        buffer.extend(self.from_peer.borrow_mut().drain(..bytes));
        Ok(bytes)
    }

    fn is_ahead(&self) -> bool {
        false
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let bytes = self.spend(slices.iter().map(|slice| slice.len()).sum())?;
        let mut left = bytes;
        for slice in slices {
            self.to_peer.borrow_mut().extend(&slice[..left.min(slice.len())]);
            left = left.saturating_sub(slice.len());
        }
        Ok(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn link() -> Link {
    Link::new(TIMERS, 4 << 10, 16 << 10, Duration::ZERO)
}

fn exchange(links: &mut [Link; 2], ends: &mut [End; 2], now: Duration) {
    for (link, end) in links.iter_mut().zip(ends) {
        link.read(now, end).unwrap();
        link.write(now, end).unwrap();
    }
}

#[test]
fn frames_arrive_once_and_in_order_wherever_connections_are_cut() {
    let mut cuts_within_a_frame = 0;
    for seed in 0..150 {
        let mut rng = Rng::with_seed(seed);
        let size = |rng: &mut Rng| 1 << rng.u32(0..18);
        let (mut links, mut ends, mut now) = ([link(), link()], connection(), Duration::ZERO);
        // An end that has not heard of the newest connection goes on using the one before.
        let mut next_ends = [None, None];
        let (mut due, mut to_push) = ([VecDeque::new(), VecDeque::new()], 40);
        while to_push > 0 || due.iter().any(|frames| !frames.is_empty()) {
            now += MILLISECOND;
            assert!(now < Duration::from_secs(600), "seed {seed} makes no progress");
            let side = rng.usize(..2);
            let (link, end) = (&mut links[side], &mut ends[side]);
            end.allowance = size(&mut rng);
            match rng.u32(..100) {
                0..5 if to_push > 0 => {
                    let mut payload = vec![0; rng.usize(..size(&mut rng.clone()))];
                    rng.fill(&mut payload);
                    let header = Header { sequence: to_push, ..HEADER };
                    link.push(now, header, PATH, Arc::new(payload.clone()));
                    due[1 - side].push_back(Frame { header, path: PATH, payload });
                    to_push -= 1;
                }
                5 => next_ends = connection().map(Some),
                6..16 if next_ends[side].is_some() => {
                    cuts_within_a_frame += u32::from(link.incoming.received > link.incoming.completed);
                    *end = next_ends[side].take().unwrap();
                    link.reconnect(now);
                }
                16..26 => link.grant(now, link.demand().ungranted_bytes.min(size(&mut rng) as u64)),
                26..36 => link.take(now).into_iter().for_each(|frame| {
                    assert!(due[side].pop_front() == Some(frame), "seed {seed} gave a wrong frame");
                }),
                36..68 => link.read(now, end).unwrap(),
                _ => drop(link.write(now, end).unwrap()),
            }
        }
        assert!(links.iter_mut().all(|link| link.take(now).is_none()), "seed {seed} gave an extra frame");
    }
    assert!(cuts_within_a_frame > 500, "only {cuts_within_a_frame} cuts fell within a frame");
}

#[test]
fn a_sender_keeps_a_frame_until_it_is_acknowledged_and_sends_no_more_than_it_is_granted() {
    let (mut links, mut ends, now) = ([link(), link()], connection(), Duration::ZERO);
    links[0].push(now, HEADER, PATH, Arc::new(vec![1; 1 << 20]));
    (0..5).for_each(|_| exchange(&mut links, &mut ends, now));
    assert_eq!(links[1].demand().held_bytes, 4 << 10);
    links[1].grant(now, 100_000);
    (0..5).for_each(|_| exchange(&mut links, &mut ends, now));
    assert_eq!(links[1].demand().held_bytes, (4 << 10) + 100_000);
    assert!(links[0].kept_bytes() > 1 << 20);

    links[1].grant(now, links[1].demand().ungranted_bytes);
    (0..5).for_each(|_| exchange(&mut links, &mut ends, now));
    assert!(links[1].has_frame() && links[0].kept_bytes() == 0);
}

#[test]
fn a_group_of_links_is_granted_no_more_than_its_budget() {
    let budget = Budget::between_machines(99, 8, 32 << 20);
    let (mut group, wanting) = (
        Demand { senders: 99, ..Demand::default() },
        Demand { ungranted_bytes: 1 << 30, ..Demand::default() },
    );
    let grants: Vec<u64> = (0..99).map(|_| budget.grant(&mut group, wanting, true)).collect();
    assert_eq!(grants.iter().sum::<u64>() * 8, 16 << 20);
    assert_eq!(grants.iter().filter(|&&bytes| bytes > 0).count(), 8);

    let full = Demand { held_bytes: 32 << 20, ..Demand::default() };
    assert_eq!(budget.grant(&mut full.clone(), wanting, false), 0);
    assert!(budget.grant(&mut full.clone(), Demand { next_frame_bytes: 1, ..wanting }, true) > 0);
}

#[test]
fn a_member_that_takes_no_frames_holds_its_buffer_and_a_frame_for_each_link_at_most() {
    const LINKS: usize = 32;
    const FRAME_BYTES: u64 = 20_000;
    const BUFFER_BYTES: u64 = 2 << 20;
    let (budget, now) = (Budget::within_machine(LINKS, BUFFER_BYTES), Duration::ZERO);
    let mut pairs: Vec<_> = (0..LINKS).map(|_| ([link(), link()], connection())).collect();
    let payload = Arc::new(vec![1; FRAME_BYTES as usize]);
    for (links, _) in &mut pairs {
        (0..20).for_each(|_| links[0].push(now, HEADER, PATH, payload.clone()));
    }
    let mut group = Demand::default();
    for _ in 0..20 {
        pairs.iter_mut().for_each(|(links, ends)| exchange(links, ends, now));
        group = pairs.iter().map(|([_, link], _)| link.demand()).sum();
        for ([_, link], _) in &mut pairs {
            link.grant(now, budget.grant(&mut group, link.demand(), !link.has_frame()));
        }
    }
    assert!(pairs.iter().all(|([_, link], _)| link.has_frame()));
    assert!(group.held_bytes <= BUFFER_BYTES + LINKS as u64 * 2 * FRAME_BYTES, "{group:?}");
}

#[test]
fn an_idle_link_is_never_in_doubt_but_one_that_loses_either_direction_soon_is() {
    for lost in 0..2 {
        let (mut links, mut ends, mut now) = ([link(), link()], connection(), Duration::ZERO);
        let silence = |links: &[Link; 2], now| links[0].unanswered_for(now).max(links[1].unanswered_for(now));
        while now < 3 * TIMERS.failure_timeout {
            now += TIMERS.reply_delay();
            exchange(&mut links, &mut ends, now);
            assert!(silence(&links, now) < TIMERS.stall_timeout());
            assert!(!links.iter().any(|link| link.is_unreachable(now)));
        }
        ends[lost].to_peer = Pipe::default();
        let cut_at = now;
        while silence(&links, now) <= TIMERS.stall_timeout() {
            now += TIMERS.reply_delay();
            exchange(&mut links, &mut ends, now);
            assert!(now - cut_at < TIMERS.failure_timeout / 3);
        }
    }
}

#[test]
fn a_member_that_runs_only_in_short_spells_pings_by_its_peers_clock() {
    let (mut links, mut ends) = ([link(), link()], connection());
    let (spell, standstill) = (TIMERS.reply_delay(), TIMERS.ping_interval());
    // The other end never writes, so no segment of the first is a mere reply.
    for turn in 1..=20 {
        let real_time = (spell + standstill) * turn;
        assert!(!links[1].is_silent(real_time));
        links[0].set_standstill(standstill * turn);
        links[0].write(spell * turn, &mut ends[0]).unwrap();
        links[1].read(real_time, &mut ends[1]).unwrap();
    }
}

#[test]
fn a_path_that_carries_only_small_packets_is_given_up_although_each_connection_answers() {
    let (mut links, mut now) = ([link(), link()], Duration::ZERO);
    links[0].push(now, HEADER, PATH, Arc::new(vec![1; 2000]));
    while !links.iter().any(|link| link.is_unreachable(now)) {
        assert!(now < 2 * TIMERS.failure_timeout);
        now += TIMERS.stall_timeout();
        let mut ends = connection();
        links.iter_mut().for_each(|link| link.reconnect(now));
        links[0].write(now, &mut ends[0]).unwrap();
        ends[0].to_peer.borrow_mut().truncate(segment::SEGMENT_HEADER_BYTES);
        ends[0].to_peer = Pipe::default();
        (0..2).for_each(|_| exchange(&mut links, &mut ends, now));
    }
    assert!(now > TIMERS.failure_timeout);
}

#[test]
fn a_path_whose_first_record_takes_many_stall_timeouts_is_not_redialled_for_ever() {
    let arriving = Pulse { quiet_for: Duration::ZERO, round_trip: Duration::ZERO };
    for stall_timeouts in [3, 10, 100] {
        [true, false].into_iter().for_each(|is_new| cross_slowly(stall_timeouts, Some(arriving), is_new));
    }
    cross_slowly(2, None, false);
}

/// Sends a frame whose record needs this long on each new connection. `pulse` is what the receiver's kernel says meanwhile.
/// A link that `is_new` has carried nothing before.
fn cross_slowly(stall_timeouts: u32, pulse: Option<Pulse>, is_new: bool) {
    let crossing = TIMERS.stall_timeout() * stall_timeouts;
    let (mut links, mut ends) = ([link(), link()], connection());
    let (mut now, mut connected_at) = (Duration::ZERO, Duration::ZERO);
    if !is_new {
        (0..3).for_each(|_| exchange(&mut links, &mut ends, now));
    }
    links[0].push(now, HEADER, PATH, Arc::new(vec![1; 2000]));
    while !links[1].has_frame() {
        now += TIMERS.reply_delay();
        links[1].feel(now, || pulse);
        assert!(!links.iter().any(|link| link.is_unreachable(now)), "the link was given up");
        assert!(now < 3 * crossing, "the record has not crossed");
        // Only the sender's kernel has bytes that are not acknowledged, unless the receiver's first ping is among them.
        if links[0].is_in_doubt(now, || true) || links[1].is_in_doubt(now, || is_new) {
            (ends, connected_at) = (connection(), now);
            links.iter_mut().for_each(|link| link.reconnect(now));
        }
        for (link, end) in links.iter_mut().zip(&mut ends) {
            link.write(now, end).unwrap();
        }
        if now >= connected_at + crossing {
            exchange(&mut links, &mut ends, now);
        } else if pulse.is_some() {
            links[0].read(now, &mut ends[0]).unwrap();
        }
    }
}

#[test]
fn each_record_whose_length_is_damaged_stalls_a_link_no_longer_than_the_first() {
    let trickle = Pulse { quiet_for: Duration::ZERO, round_trip: Duration::ZERO };
    let (mut links, mut ends, mut now) = ([link(), link()], connection(), Duration::ZERO);
    for has_frame in [true, true, false, false, true] {
        (0..3).for_each(|_| exchange(&mut links, &mut ends, now));
        if has_frame {
            links[0].push(now, HEADER, PATH, Arc::new(vec![1; 100]));
        }
        // Pings keep arriving, and are taken for the rest of the record.
        let damaged_at = now;
        while !links[1].is_in_doubt(now, || false) {
            now += TIMERS.reply_delay();
            links[1].feel(now, || Some(trickle));
            links[1].write(now, &mut ends[1]).unwrap();
            assert!(now < damaged_at + TIMERS.failure_timeout / 2, "the damage has gone unnoticed");
        }
        ends = connection();
        links.iter_mut().for_each(|link| link.reconnect(now));
        (0..3).for_each(|_| exchange(&mut links, &mut ends, now));
        assert_eq!(links[1].take(now).is_some(), has_frame);
    }
}

#[test]
fn a_path_with_a_long_round_trip_is_given_time_to_repair_a_loss_and_is_then_given_up() {
    let (mut link, [mut end, _]) = (link(), connection());
    let round_trip = TIMERS.failure_timeout;
    link.write(Duration::ZERO, &mut end).unwrap();
    link.feel(round_trip, || Some(Pulse { quiet_for: round_trip, round_trip }));
    assert!(!link.is_in_doubt(3 * round_trip, || true) && !link.is_unreachable(3 * round_trip));
    assert!(link.is_in_doubt(6 * round_trip, || true) && link.is_unreachable(6 * round_trip));
}

#[test]
fn a_segment_that_leaves_a_gap_or_exceeds_its_credit_ends_the_connection() {
    let sound = Segment { queued: 1 << 20, length: 100, ..Segment::default() };
    let segments = [
        sound,
        Segment { offset: 1, ..sound },
        Segment { length: 5000, ..sound },
        Segment { received: 1, ..sound },
    ];
    let is_accepted = |segment: Segment| {
        let [mut near, far] = connection();
        far.to_peer.borrow_mut().extend(segment.encode());
        link().read(Duration::ZERO, &mut near).is_ok()
    };
    assert_eq!(segments.map(is_accepted), [true, false, false, false]);
}

#[test]
fn a_frame_takes_memory_as_its_bytes_arrive_whatever_length_it_announces() {
    let ([mut near, far], mut link, bytes) = (connection(), link(), (16 << 20) + 9);
    let length = (crate::frame::HEADER_BYTES + bytes) as u32;
    far.to_peer.borrow_mut().extend(Segment { queued: u64::MAX, length, ..Segment::default() }.encode());
    far.to_peer.borrow_mut().extend(HEADER.encode(PATH, u32::MAX as usize));
    far.to_peer.borrow_mut().extend(vec![7; bytes]);
    link.grant(Duration::ZERO, length.into());
    while !far.to_peer.borrow().is_empty() {
        link.read(Duration::ZERO, &mut near).unwrap();
    }
    assert_eq!(link.demand().held_bytes, u64::from(length));
    assert!(link.incoming.reserved_bytes() <= 32 << 20);
}

#[test]
fn both_ends_keep_the_same_connection_in_whichever_order_their_calls_complete() {
    let mut ends = [Dialler::new(Rank(0), Rank(1)), Dialler::new(Rank(1), Rank(0))];
    let mut rng = Rng::with_seed(0);
    for _ in 0..200 {
        let mut calls: Vec<u64> = (0..rng.usize(1..5)).map(|_| ends[rng.usize(..2)].next_number()).collect();
        let kept = ends.each_mut().map(|end| {
            rng.shuffle(&mut calls);
            let mut kept = None;
            for &number in &calls {
                if end.would_accept(number) {
                    end.install(number);
                    kept = Some(number);
                }
            }
            kept
        });
        assert!(kept[0].is_some() && kept[0] == kept[1]);
        assert_eq!(calls.iter().filter(|&&number| Some(number) == kept[0]).count(), 1);
    }
    assert!(ends[0].would_accept(u64::MAX) && ends[0].next_number() == u64::MAX);
}

/// Sends a frame in each of ten spells of silence, and returns the time in transit that each end has measured. The
/// member at `absent_end`, if there is one, is the cause of the silence. Otherwise the path is.
fn transit_through_silences(silence: Duration, absent_end: Option<usize>) -> [Duration; 2] {
    let (mut links, mut ends, mut now) = ([link(), link()], connection(), Duration::ZERO);
    for spell in 1..=10 {
        links[0].push(now, HEADER, PATH, Arc::new(vec![1; 100_000]));
        exchange(&mut links, &mut ends, now);
        links[1].grant(now, links[1].demand().ungranted_bytes);
        links[1].write(now, &mut ends[1]).unwrap();
        links[0].read(now, &mut ends[0]).unwrap();
        now += silence;
        if let Some(end) = absent_end {
            links[end].set_absence(now, silence * spell);
        }
        // These reports are made before either end has heard from the other.
        links.iter_mut().for_each(|link| _ = link.transit(now));
        (0..3).for_each(|_| exchange(&mut links, &mut ends, now));
        assert!(links[1].take(now).is_some());
    }
    [links[0].transit(now)[0], links[1].transit(now)[1]].map(|it| Duration::from_micros(it.micros))
}

#[test]
fn a_stalled_path_counts_as_time_in_transit_but_the_pauses_of_a_member_add_no_more_than_one_of_them() {
    let silence = 300 * MILLISECOND;
    assert_eq!(transit_through_silences(silence, None), [10 * silence; 2]);
    assert_eq!(transit_through_silences(silence, Some(0)), [Duration::ZERO, silence]);
    assert_eq!(transit_through_silences(silence, Some(1)), [silence, Duration::ZERO]);
}

/// Both ends are in the midst of their frames, and one turns to the next attempt while the other goes on for a while.
#[test]
fn a_connection_passes_to_the_next_links_wherever_the_old_ones_stop() {
    for seed in 0..500 {
        let (mut random, mut links, mut ends) = (Rng::with_seed(seed), [link(), link()], connection());
        let (mut handovers, mut are_new, mut taken) = ([None, None], [false; 2], [Vec::new(), Vec::new()]);
        for link in &mut links {
            (0..20)
                .for_each(|_| link.push(Duration::ZERO, HEADER, PATH, vec![2; random.usize(..3000)].into()));
        }
        let stops = [random.usize(..60), random.usize(..60)];
        for (turn, side) in (0..2000).map(|turn| (turn, turn % 2)) {
            let (link, end) = (&mut links[side], &mut ends[side]);
            end.allowance = random.usize(..700);
            if turn / 2 == stops[side] {
                handovers[side] = Some(link.hand_over(Tokens { own: side as u64, peers: 1 - side as u64 }));
            }
            if handovers[side].take_if(|handover| handover.advance(end).unwrap()).is_some() {
                (*link, are_new[side]) = (self::link(), true);
                link.push(Duration::ZERO, HEADER, PATH, vec![9; 100].into());
            }
            if handovers[side].is_none() {
                link.read(Duration::ZERO, end).unwrap();
                end.allowance = random.usize(..700);
                link.write(Duration::ZERO, end).unwrap();
                for Frame { payload, .. } in std::iter::from_fn(|| link.take(Duration::ZERO)) {
                    assert!(
                        payload.iter().all(|&byte| byte == if are_new[side] { 9 } else { 2 }),
                        "seed {seed}"
                    );
                    taken[side].extend(are_new[side].then_some(payload.len()));
                }
            }
        }
        assert_eq!(taken, [[100], [100]], "seed {seed}");
    }
}

#[test]
fn a_farewell_for_another_attempt_spoils_the_connection() {
    let mut ends = connection();
    let mut handovers = [(1, 2), (3, 1)].map(|(own, peers)| link().hand_over(Tokens { own, peers }));
    assert!(!handovers[0].advance(&mut ends[0]).unwrap());
    assert!(handovers[1].advance(&mut ends[1]).unwrap());
    assert!(handovers[0].advance(&mut ends[0]).is_err());
}
