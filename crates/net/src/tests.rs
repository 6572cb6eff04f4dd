use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use lockstep_protocol::{Attempt, Rank};

use super::*;

const A: Rank = Rank(0);

fn frames(attempt: u32) -> [Header; 3] {
    let mut sender = Barrier::new(Attempt(attempt), 7, 1);
    [sender.data_for(A, 5), sender.data_for(A, 6), sender.end_for(A)]
}

fn opens_after(frames: &[Header]) -> Result<bool, Error> {
    let mut barrier = Barrier::new(Attempt(2), 7, 1);
    frames.iter().try_for_each(|&frame| barrier.handle(A, frame).map(drop))?;
    Ok(barrier.is_open())
}

#[test]
fn a_barrier_opens_only_on_every_frame_once() {
    let [first, second, end] = frames(2);
    assert_eq!(opens_after(&[first, second, end]), Ok(true));
    assert_eq!(opens_after(&[first, second]), Ok(false));
    assert!(opens_after(&[first, end]).is_err());
    assert!(opens_after(&[first, first, second, end]).is_err());
    assert!(opens_after(&[first, Header { messages: 7, ..second }, end]).is_err());
    assert!(opens_after(&[Header { round: 6, ..first }]).is_err());
}

#[test]
fn frames_of_an_older_attempt_count_for_nothing() {
    assert_eq!(opens_after(&frames(1)), Ok(false));
    assert_eq!(opens_after(&[frames(1), frames(2)].concat()), Ok(true));
}

fn on_each<T: Send>(members: usize, failure_timeout: Duration, member: impl Fn(&Mesh) -> T + Sync) -> Vec<T> {
    let meshes = Mesh::on_loopback(members, failure_timeout).unwrap();
    thread::scope(|scope| {
        let threads: Vec<_> = meshes.iter().map(|mesh| scope.spawn(|| member(mesh))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn members_that_all_send_far_more_than_buffers_hold_do_not_deadlock() {
    on_each(3, Duration::from_secs(60), |mesh| {
        for round in 0..3u8 {
            let received = AtomicU64::new(0);
            let receive = |from: Rank, messages, payload: Vec<u8>| {
                assert_eq!(payload, vec![round * 10 + from.0 as u8; 300_001]);
                received.fetch_add(messages, Ordering::Relaxed);
                Ok::<_, Error>(())
            };
            let exchange = mesh.round(&receive);
            for to in (0..3).cycle().take(300) {
                exchange.send(Rank(to), 1, vec![round * 10 + mesh.rank().0 as u8; 300_001]).unwrap();
            }
            assert_eq!(exchange.finish(&mesh.rank()).unwrap().by_rank, [Rank(0), Rank(1), Rank(2)]);
            assert_eq!(received.into_inner(), 300);
        }
    });
}

#[test]
fn a_stalled_receiver_stops_its_sender_instead_of_making_it_grow() {
    let megabytes_sent = AtomicU64::new(0);
    on_each(2, Duration::from_secs(60), |mesh| {
        if mesh.rank() != A {
            thread::sleep(Duration::from_secs(1));
            // What has left the sender is in the kernel's buffers, which are a few megabytes.
            let held_up_at = megabytes_sent.load(Ordering::SeqCst);
            return (held_up_at, mesh.round(&|_, _, _| Ok::<_, Error>(())).finish(&()).is_ok());
        }
        let round = mesh.round(&|_, _, _| Ok::<_, Error>(()));
        for _ in 0..300 {
            round.send(Rank(1), 1, vec![0; 1 << 20]).unwrap();
            megabytes_sent.fetch_add(1, Ordering::SeqCst);
        }
        (0, round.finish(&()).is_ok())
    })
    .into_iter()
    .for_each(|(held_up_at, finished)| assert!(finished && held_up_at < 64, "{held_up_at} MB were taken"));
}

#[test]
fn a_peer_that_is_only_slow_is_waited_for() {
    let gathered = on_each(2, Duration::from_secs(1), |mesh| {
        thread::sleep(Duration::from_secs(3) * mesh.rank().0);
        mesh.all_gather(&mesh.rank().0)
    });
    assert_eq!(gathered, [Ok(vec![0, 1]), Ok(vec![0, 1])]);
}

#[test]
fn a_peer_that_falls_silent_is_named() {
    let gathered = on_each(2, Duration::from_secs(1), |mesh| {
        if mesh.rank() != A {
            mesh.abandon();
        }
        mesh.all_gather(&())
    });
    assert_eq!(gathered, [Err(Error::Unreachable(Rank(1))), Err(Error::Interrupted)]);
}
