mod inheritance;
mod overload;
mod replacement;
mod trunks;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{env, thread};

use lockstep_protocol::Exchange::{Direct, Relayed};
use lockstep_protocol::{Attempt, Exchange, JobKey, Rank, Tls};
use lockstep_security::{Handshake, Identity, Secret};

use super::*;

const A: Rank = Rank(0);

fn frames(attempt: u32) -> [Header; 3] {
    let mut sender = Barrier::new(Attempt(attempt), 7, [A]);
    [sender.data_for(A, 5), sender.data_for(A, 6), sender.end_for(A)]
}

fn opens_after(frames: &[Header]) -> Result<bool, Error> {
    let mut barrier = Barrier::new(Attempt(2), 7, [A]);
    frames.iter().try_for_each(|&frame| barrier.handle(A, frame).map(drop))?;
    Ok(barrier.is_open())
}

/// Returns the options for a member of a first attempt that has two members on one machine.
fn pair_options(
    rank: Rank,
    addresses: BTreeMap<Rank, String>,
    failure_timeout: Duration,
    identity: Identity,
) -> MeshOptions {
    MeshOptions {
        job: JobKey(0),
        attempt: Attempt(1),
        author: Default::default(),
        rank,
        machines: [0, 0].into(),
        addresses,
        rows: 1,
        failure_timeout,
        identity,
        is_ready: true,
        replaces_connections: true,
    }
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

/// Runs the calling test again in a child process, unless this is that child.
///
/// A test with a short failure timeout needs that. Threads of one process share the kernel's lock on its memory map, and
/// on a busy host hundreds of other tests' threads can keep it from a member for seconds, which freezes that member.
fn has_passed_in_a_process_of_its_own() -> bool {
    const IS_CHILD: &str = "LOCKSTEP_TEST_IS_ALONE";
    if env::var_os(IS_CHILD).is_some() {
        return false;
    }
    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["--exact", thread::current().name().unwrap()]).env(IS_CHILD, "1");
    let report = String::from_utf8(child.output().unwrap().stdout).unwrap();
    assert!(report.contains("ok. 1 passed"), "{report}");
    true
}

fn clear_and_encrypted(test: impl Fn(Tls) + Sync) {
    thread::scope(|scope| {
        scope.spawn(|| test(Tls::Auto));
        test(Tls::Always);
    });
}

fn on_each<T: Send>(
    tls: Tls,
    (members, exchange): (usize, Exchange),
    failure_timeout: Duration,
    member: impl Fn(&Mesh) -> T + Sync,
) -> Vec<T> {
    on_all(&Mesh::on_loopback_with(tls, members, exchange, failure_timeout).unwrap(), member)
}

fn on_all<T: Send>(meshes: &[Mesh], member: impl Fn(&Mesh) -> T + Sync) -> Vec<T> {
    // A member that has failed keeps its links alive, so its peers would wait for it for ever.
    let run = |mesh| {
        catch_unwind(AssertUnwindSafe(|| member(mesh))).unwrap_or_else(|panic| {
            meshes.iter().for_each(Mesh::abandon);
            resume_unwind(panic)
        })
    };
    thread::scope(|scope| {
        let threads: Vec<_> = meshes.iter().map(|mesh| scope.spawn(move || run(mesh))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn members_that_all_send_far_more_than_buffers_hold_do_not_deadlock() {
    clear_and_encrypted(|tls| {
        for (members, exchange) in [(3, Direct), (5, Relayed)] {
            on_each(tls, (members, exchange), Duration::from_secs(60), |mesh| {
                for round in 0..3u8 {
                    let received = AtomicU64::new(0);
                    let receive = |from: Rank, messages, payload: Vec<u8>| {
                        assert_eq!(payload, vec![round * 10 + from.0 as u8; 300_001]);
                        received.fetch_add(messages, Ordering::Relaxed);
                        Ok::<_, Error>(())
                    };
                    let exchange = mesh.round(&receive);
                    for to in (0..members as u32).cycle().take(300) {
                        exchange.send(Rank(to), 1, vec![round * 10 + mesh.rank().0 as u8; 300_001]).unwrap();
                    }
                    let (second_hop, row) = exchange.turn(mesh.rank()).unwrap();
                    let routes = mesh.routes();
                    let rows = Vec::from_iter((0..routes.rows()).map(|row| Vec::from_iter(routes.row(row))));
                    assert_eq!(second_hop.finish(row).unwrap().0, rows);
                    assert_eq!(received.into_inner(), 300);
                }
            });
        }
    });
}

#[test]
fn relayed_frames_of_any_size_arrive_in_order_and_in_their_own_round() {
    clear_and_encrypted(|tls| {
        let payload = |from: Rank, to: Rank, round: usize, nth: usize| {
            vec![(from.index() * 13 + to.index() + round) as u8; (nth * nth * 37 + round) % 9000]
        };
        for members in [2, 3, 7, 13] {
            on_each(tls, (members, Relayed), Duration::from_secs(60), |mesh| {
                for round in 0..10 {
                    let arrived: Vec<AtomicU64> = (0..members).map(|_| AtomicU64::new(0)).collect();
                    let receive = |from: Rank, nth, bytes: Vec<u8>| {
                        assert_eq!(arrived[from.index()].fetch_add(1, Ordering::Relaxed), nth);
                        assert_eq!(bytes, payload(from, mesh.rank(), round, nth as usize));
                        Ok::<_, Error>(())
                    };
                    let exchange = mesh.round(&receive);
                    for (nth, to) in
                        (0..3 * round).flat_map(|nth| (0..members as u32).map(move |to| (nth, Rank(to))))
                    {
                        exchange.send(to, nth as u64, payload(mesh.rank(), to, round, nth)).unwrap();
                    }
                    exchange.finish().unwrap();
                    assert!(arrived.into_iter().all(|count| count.into_inner() == 3 * round as u64));
                }
            });
        }
    });
}

#[test]
fn every_member_hears_every_note_whatever_their_number() {
    clear_and_encrypted(|tls| {
        for members in 1..=13 {
            on_each(tls, (members, Relayed), Duration::from_secs(60), |mesh| {
                assert!(mesh.all_gather(mesh.rank().index()).unwrap().into_iter().eq(0..members));
                assert_eq!(mesh.all_reduce(1 << mesh.rank().0, |a, b| a + b), Ok((1 << members) - 1));
            });
        }
    });
}

#[test]
fn no_member_passes_a_barrier_before_the_last_has_come() {
    clear_and_encrypted(|tls| {
        for late in 0..7 {
            let come = AtomicU64::new(0);
            on_each(tls, (7, Relayed), Duration::from_secs(60), |mesh| {
                thread::sleep(Duration::from_millis(50) * u32::from(mesh.rank() == Rank(late)));
                come.fetch_add(1, Ordering::SeqCst);
                mesh.barrier().unwrap();
                assert_eq!(come.load(Ordering::SeqCst), 7);
            });
        }
    });
}

#[test]
fn members_work_while_they_wait_and_endless_work_holds_no_round_up() {
    let pieces = AtomicU64::new(0);
    on_each(Tls::Always, (7, Relayed), Duration::from_secs(60), |mesh| {
        let work = || {
            pieces.fetch_or(1 << mesh.rank().0, Ordering::SeqCst);
            thread::yield_now();
            true
        };
        while mesh.rank() == Rank(0) && pieces.load(Ordering::SeqCst) != 0b111_1110 {
            thread::sleep(Duration::from_millis(1));
        }
        let receive = |_, _, _| Ok::<_, Error>(());
        mesh.round(&receive).meanwhile(&work).finish().unwrap();
    });
}

#[test]
fn own_work_at_the_barrier_holds_no_peer_up_and_counts_neither_as_waiting_nor_as_links() {
    let pieces = AtomicU64::new(0);
    on_each(Tls::Always, (7, Relayed), Duration::from_secs(60), |mesh| {
        let (receive, worked) = (|_, _, _| Ok::<_, Error>(()), parking_lot::Mutex::new(Duration::ZERO));
        let work = || {
            let began = Instant::now();
            assert!(mesh.wait().is_none());
            pieces.fetch_or(1 << mesh.rank().0, Ordering::SeqCst);
            thread::sleep(Duration::from_millis(5));
            *worked.lock() += began.elapsed();
            true
        };
        while mesh.rank() == Rank(0) && pieces.load(Ordering::SeqCst) != 0b111_1110 {
            thread::sleep(Duration::from_millis(1));
        }
        let began = Instant::now();
        let (second_hop, _) = mesh.round(&receive).with_own_work(&work).turn(()).unwrap();
        let (_, cost) = second_hop.finish(()).unwrap();
        assert!(cost.waited.is_zero() && cost.ending + *worked.lock() <= began.elapsed());
    });
}

#[test]
fn a_stalled_receiver_stops_its_sender_and_its_relay_instead_of_making_them_grow() {
    clear_and_encrypted(|tls| {
        for (members, exchange) in [(2, Direct), (4, Relayed)] {
            let (megabytes_sent, last) = (AtomicU64::new(0), Rank(members as u32 - 1));
            on_each(tls, (members, exchange), Duration::from_secs(60), |mesh| {
                let mut held_up_at = 0;
                if mesh.rank() == last {
                    thread::sleep(Duration::from_secs(1));
                    // What has left the sender is in the relay's queue and the kernel's buffers.
                    held_up_at = megabytes_sent.load(Ordering::SeqCst);
                }
                let round = mesh.round(&|_, _, _| Ok::<_, Error>(()));
                for _ in (0..300).filter(|_| mesh.rank() == A) {
                    round.send(last, 1, vec![0; 1 << 20]).unwrap();
                    megabytes_sent.fetch_add(1, Ordering::SeqCst);
                }
                (held_up_at, round.finish().is_ok())
            })
            .into_iter()
            .for_each(|(held_up_at, finished)| {
                assert!(finished && held_up_at < 64, "{held_up_at} MB were taken")
            });
        }
    });
}

#[test]
fn a_peer_that_is_only_slow_is_waited_for() {
    if has_passed_in_a_process_of_its_own() {
        return;
    }
    clear_and_encrypted(|tls| {
        let gathered = on_each(tls, (2, Direct), Duration::from_secs(1), |mesh| {
            thread::sleep(Duration::from_secs(3) * mesh.rank().0);
            mesh.all_gather(mesh.rank().0)
        });
        assert_eq!(gathered, [Ok(vec![0, 1]), Ok(vec![0, 1])]);
    });
}

#[test]
fn a_peer_that_falls_silent_is_named() {
    clear_and_encrypted(|tls| {
        let gathered = on_each(tls, (2, Direct), Duration::from_secs(1), |mesh| {
            if mesh.rank() != A {
                mesh.abandon();
            }
            mesh.all_gather(())
        });
        assert_eq!(gathered, [Err(Error::Unreachable(Rank(1))), Err(Error::Interrupted)]);
    });
}

#[test]
fn a_relay_that_waits_for_a_silent_member_is_not_blamed_for_it() {
    if has_passed_in_a_process_of_its_own() {
        return;
    }
    clear_and_encrypted(|tls| {
        let returned = AtomicU64::new(0);
        let passed = on_each(tls, (4, Relayed), Duration::from_secs(1), |mesh| {
            match mesh.rank() {
                Rank(3) => mesh.abandon(),
                // It has no link to the silent member, and waits until it is told to stop.
                A => {
                    return thread::scope(|scope| {
                        let waiting = scope.spawn(|| mesh.barrier());
                        thread::sleep(Duration::from_secs(3));
                        // The others' clocks stand still while they wait for a core, so they may need longer.
                        let deadline = Instant::now() + Duration::from_secs(60);
                        while returned.load(Ordering::SeqCst) < 3 && Instant::now() < deadline {
                            thread::sleep(Duration::from_millis(10));
                        }
                        mesh.abandon();
                        waiting.join().unwrap()
                    });
                }
                _ => {}
            }
            let passed = mesh.barrier();
            returned.fetch_add(1, Ordering::SeqCst);
            passed
        });
        let silent = || Err(Error::Unreachable(Rank(3)));
        assert_eq!(passed, [Err(Error::Interrupted), silent(), silent(), Err(Error::Interrupted)]);
    });
}

#[test]
fn a_relay_that_stops_reading_for_longer_than_the_timeout_neither_blames_nor_is_blamed() {
    if has_passed_in_a_process_of_its_own() {
        return;
    }
    clear_and_encrypted(|tls| {
        let last = Rank(4);
        let received = on_each(tls, (5, Relayed), Duration::from_secs(1), |mesh| {
            thread::sleep(Duration::from_secs(3) * u32::from(mesh.rank() == last));
            let received = AtomicU64::new(0);
            let receive = |_, messages, _| {
                received.fetch_add(messages, Ordering::Relaxed);
                Ok::<_, Error>(())
            };
            let round = mesh.round(&receive);
            thread::scope(|scope| {
                for _ in 0..3 {
                    scope.spawn(|| (0..30).for_each(|_| round.send(last, 1, vec![0; 1 << 20]).unwrap()));
                }
            });
            // Only a panic ends the waits of the other members.
            round.finish().unwrap();
            received.load(Ordering::Relaxed)
        });
        assert_eq!(received, [0, 0, 0, 0, 5 * 3 * 30]);
    });
}

#[test]
fn a_call_that_is_never_answered_leaves_time_for_a_slow_second_one() {
    if has_passed_in_a_process_of_its_own() {
        return;
    }
    let (timeout, identity) = (Duration::from_secs(4), Identity::of(&Secret::random(), Tls::Auto));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let start = |rank| {
        Mesh::start(pair_options(
            Rank(rank),
            [(Rank(1 - rank), address.clone())].into(),
            timeout,
            identity.clone(),
        ))
    };
    let meshes = [0, 1].map(|rank| start(rank).unwrap());
    thread::scope(|scope| {
        let waits = meshes.each_ref().map(|mesh| scope.spawn(|| mesh.wait_until_linked()));
        let (_unanswered, (second, _)) = (listener.accept().unwrap(), listener.accept().unwrap());
        thread::sleep(timeout / 8);
        let connection = Handshake::as_server(&identity, second).unwrap().complete(timeout).unwrap();
        let (call, socket) = connection.take_call(timeout).unwrap();
        meshes[call.hello.to.index()].accept(call, socket);
        assert_eq!(waits.map(|wait| wait.join().unwrap()), [Ok(()), Ok(())]);
    });
}

#[test]
fn a_call_from_another_attempt_of_the_same_number_is_not_answered() {
    let (timeout, identity) = (Duration::from_secs(20), Identity::of(&Secret::random(), Tls::Auto));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let start = |rank: u32| {
        Mesh::start(MeshOptions {
            attempt: Attempt(2),
            author: lockstep_protocol::CoordinatorId(rank.into()),
            ..pair_options(
                Rank(rank),
                [(Rank(1 - rank), listener.local_addr().unwrap().to_string())].into(),
                timeout,
                identity.clone(),
            )
        })
    };
    let meshes = [0, 1].map(|rank| start(rank).unwrap());
    let socket = listener.accept().unwrap().0;
    let connection = Handshake::as_server(&identity, socket).unwrap().complete(timeout).unwrap();
    let (call, socket) = connection.take_call(timeout).unwrap();
    let answer = crate::connect::answer(&meshes[call.hello.to.index()].0, call, socket);
    assert_eq!(answer.map_err(|error| error.kind()), Err(std::io::ErrorKind::InvalidData));
}

#[test]
fn frames_arrive_whole_while_the_buffers_grow_and_shrink() {
    const FRAMES: u64 = 90;
    let payload = |nth: u64| Vec::from_iter((0..400_001).map(|index| ((index + nth) % 251) as u8));
    clear_and_encrypted(|tls| {
        on_each(tls, (3, Direct), Duration::from_secs(60), |mesh| {
            let received = AtomicU64::new(0);
            let receive = |_, nth, bytes: Vec<u8>| {
                assert!(bytes == payload(nth));
                received.fetch_add(1, Ordering::Relaxed);
                Ok::<_, Error>(())
            };
            let exchange = mesh.round(&receive);
            for nth in 0..FRAMES {
                let spare_bytes = [0, 1 << 30, 1 << 20, 100 << 20][nth as usize / 5 % 4];
                assert!(mesh.lend_memory(spare_bytes) <= spare_bytes);
                exchange.send(Rank(nth as u32 % 3), nth, payload(nth)).unwrap();
            }
            exchange.finish().unwrap();
            assert_eq!(received.into_inner(), FRAMES);
        });
    });
}
