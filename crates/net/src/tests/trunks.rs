//! Rounds among so many machines that each pair shares one link.

use std::sync::Arc;

use super::*;

/// Runs `member` for each worker of 18 uneven machines.
fn with_trunks<T: Send>(member: impl Fn(&Mesh) -> T + Sync) -> Vec<T> {
    let sizes = [4, 3, 1, 2, 2, 1].repeat(3).into_iter().zip(0..);
    let machines: Arc<[u32]> = sizes.flat_map(|(size, machine)| vec![machine; size]).collect();
    let meshes = Mesh::on_loopback_as(machines, 18, Attempt(1), Duration::from_secs(60)).unwrap();
    assert!(meshes[0].routes().has_trunks());
    on_all(&meshes, member)
}

#[test]
fn frames_and_notes_arrive_in_order_and_in_their_own_round() {
    let payload = |from: Rank, to: Rank, round: usize, nth: u64| {
        vec![(from.index() * 13 + to.index() + round) as u8; (nth as usize * 3700 + round) % 9000]
    };
    with_trunks(|mesh| {
        let members = mesh.members();
        for round in 0..4 {
            let arrived = Vec::from_iter((0..members).map(|_| AtomicU64::new(0)));
            let receive = |from: Rank, nth, bytes: Vec<u8>| {
                assert_eq!(arrived[from.index()].fetch_add(1, Ordering::Relaxed), nth);
                assert_eq!(bytes, payload(from, mesh.rank(), round, nth));
                Ok::<_, Error>(())
            };
            let exchange = mesh.round(&receive);
            for nth in 0..2 * round as u64 {
                for to in (0..members as u32).map(Rank) {
                    exchange.send(to, nth, payload(mesh.rank(), to, round, nth)).unwrap();
                }
            }
            exchange.finish().unwrap();
            assert!(arrived.into_iter().all(|count| count.into_inner() == 2 * round as u64));
            let gathered = mesh.all_gather(mesh.rank().index() + round).unwrap();
            assert!(gathered.into_iter().eq(round..members + round));
            assert_eq!(mesh.all_reduce(1u64 << mesh.rank().0, |a, b| a + b), Ok((1 << members) - 1));
        }
    });
}

#[test]
fn members_begin_with_receivers_that_are_far_apart_and_reach_all() {
    let firsts = with_trunks(|mesh| {
        let round = mesh.round(&|_, _, _| Ok::<_, Error>(()));
        let mut receivers = Vec::from_iter(round.members_in_turn().map(Rank::index));
        round.finish().unwrap();
        receivers.sort_unstable();
        assert!(receivers.into_iter().eq(0..mesh.members()));
        mesh.first_of(1000)
    });
    for (count, least_gap) in [(4, 140), (8, 80), (firsts.len(), 12)] {
        for mut run in firsts.windows(count).map(<[usize]>::to_vec) {
            run.sort_unstable();
            assert!(run.windows(2).all(|pair| pair[1] - pair[0] >= least_gap), "{run:?}");
        }
    }
}

#[test]
fn two_machines_that_flood_each_other_through_every_hop_do_not_deadlock() {
    const FRAMES: u64 = 48;
    let received = with_trunks(|mesh| {
        let (routes, own, received) = (mesh.routes(), mesh.rank(), AtomicU64::new(0));
        // Each frame first goes to its relay, with its destination's rank as the count of its messages.
        let receive = |_, to: u64, payload: Vec<u8>, forward: Forward| {
            match Rank(to as u32) {
                to if to == own => _ = received.fetch_add(1, Ordering::Relaxed),
                to => forward(to, to.0.into(), payload),
            }
            Ok::<_, Error>(())
        };
        let round = mesh.relaying_round(&receive);
        if let row @ (0 | 1) = routes.row_of(own) {
            for to in Vec::from_iter(routes.row(1 - row)).into_iter().cycle().take(FRAMES as usize) {
                round.send(routes.relay(own, to), to.0.into(), vec![7; 400_000]).unwrap();
            }
        }
        round.finish().unwrap();
        received.load(Ordering::Relaxed)
    });
    assert_eq!(received[..8], [36, 36, 36, 36, 64, 64, 64, 0]);
}

#[test]
fn a_stalled_receiver_stops_its_sender_and_both_gateways() {
    let (megabytes_sent, sender, receiver) = (AtomicU64::new(0), A, Rank(6));
    let held_up_at = with_trunks(|mesh| {
        let first_gateway = mesh.routes().next_hop(sender, receiver);
        assert!(mesh.routes().next_hop(first_gateway, receiver) != receiver && first_gateway != receiver);
        thread::sleep(Duration::from_secs(2) * u32::from(mesh.rank() == receiver));
        let held_up_at = megabytes_sent.load(Ordering::SeqCst);
        let round = mesh.round(&|_, _, _| Ok::<_, Error>(()));
        for _ in (0..100).filter(|_| mesh.rank() == sender) {
            round.send(receiver, 1, vec![0; 1 << 20]).unwrap();
            megabytes_sent.fetch_add(1, Ordering::SeqCst);
        }
        round.finish().unwrap();
        held_up_at
    });
    assert!(held_up_at[receiver.index()] < 32, "{held_up_at:?} MB were taken");
}

#[test]
fn no_member_passes_a_barrier_before_the_last_has_come() {
    let come = AtomicU64::new(0);
    with_trunks(|mesh| {
        for late in 0..8 {
            thread::sleep(Duration::from_millis(50) * u32::from(mesh.rank() == Rank(late)));
            come.fetch_add(1, Ordering::SeqCst);
            mesh.barrier().unwrap();
            assert!(come.load(Ordering::SeqCst) >= u64::from(late + 1) * mesh.members() as u64);
        }
    });
}

#[test]
fn a_slow_member_sees_that_it_is_behind_although_every_machine_has_one() {
    let machines: Arc<[u32]> = (0..12).map(|rank| rank / 4).collect();
    let meshes = Mesh::on_loopback_as(machines, 3, Attempt(1), Duration::from_secs(60)).unwrap();
    assert!(meshes.iter().all(|mesh| !mesh.is_behind()));
    on_all(&meshes, |mesh| {
        let began = Instant::now();
        while mesh.rank().0 % 4 == 0 && !mesh.is_behind() {
            assert!(began.elapsed() < Duration::from_secs(60), "it has not seen that its row waits");
            thread::sleep(Duration::from_millis(1));
        }
        mesh.all_gather(()).unwrap();
    });
}

#[test]
fn one_quick_member_on_its_machine_does_not_put_another_behind() {
    let machines: Arc<[u32]> = (0..6).map(|rank| rank / 2).collect();
    let meshes = Mesh::on_loopback_as(machines, 3, Attempt(1), Duration::from_secs(60)).unwrap();
    let looks = AtomicU64::new(0);
    on_all(&meshes, |mesh| {
        if mesh.rank().0 % 2 == 0 {
            thread::sleep(Duration::from_millis(300));
            let is_behind = mesh.is_behind();
            looks.fetch_add(1, Ordering::Relaxed);
            assert!(!is_behind);
            while looks.load(Ordering::Relaxed) < 3 {
                thread::sleep(Duration::from_millis(1));
            }
        }
        mesh.all_gather(()).unwrap();
    });
}
