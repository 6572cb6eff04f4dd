//! Meshes that take over the connections of the last attempt's, on real sockets.

use std::sync::Arc;

use parking_lot::Mutex;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(20);

/// A worker's port, which passes calls on to its present mesh.
struct Worker {
    address: String,
    identity: Identity,
    mesh: Arc<Mutex<Option<Arc<Mesh>>>>,
}

impl Worker {
    fn start(identity: &Identity) -> Worker {
        let (listener, mesh) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<Option<Arc<Mesh>>>>::default());
        let address = listener.local_addr().unwrap().to_string();
        let worker = Worker { address, identity: identity.clone(), mesh: mesh.clone() };
        let identity = identity.clone();
        let take_call = move |socket| -> std::io::Result<()> {
            let (call, socket) =
                Handshake::as_server(&identity, socket)?.complete(TIMEOUT)?.take_call(TIMEOUT)?;
            mesh.lock().as_ref().inspect(|mesh| mesh.accept(call, socket));
            Ok(())
        };
        thread::spawn(move || listener.incoming().flatten().for_each(|socket| drop(take_call(socket))));
        worker
    }

    fn mesh(&self) -> Arc<Mesh> {
        self.mesh.lock().clone().unwrap()
    }
}

/// Lets the member of this `rank` turn to an attempt.
fn begin(attempt: u32, members: &[&Worker], rank: usize, failure_timeout: Duration) {
    let addresses = (0..).map(Rank).zip(members.iter().map(|member| member.address.clone())).collect();
    let options = MeshOptions {
        attempt: Attempt(attempt),
        machines: (0..members.len() as u32).collect(),
        ..pair_options(Rank(rank as u32), addresses, failure_timeout, members[rank].identity.clone())
    };
    let mut mesh = members[rank].mesh.lock();
    *mesh = Some(Arc::new(Mesh::start_after(options, mesh.as_deref()).unwrap()));
}

fn begin_all(attempt: u32, members: &[&Worker]) {
    (0..members.len()).for_each(|rank| begin(attempt, members, rank, TIMEOUT));
}

/// Sends everyone frames that name the attempt and their sender, and checks those that come.
fn run_round(mesh: &Mesh) -> Result<(), Error> {
    let payload_of = |from: Rank| vec![(mesh.attempt().0 * 16 + from.0) as u8; 100_000];
    let count = AtomicU64::new(0);
    let receive = |from, _, payload: Vec<u8>| {
        assert!(payload == payload_of(from));
        count.fetch_add(1, Ordering::Relaxed);
        Ok::<(), Error>(())
    };
    let round = mesh.round(&receive);
    (0..5 * mesh.members() as u32)
        .try_for_each(|nth| round.send(Rank(nth / 5), 1, payload_of(mesh.rank())))?;
    round.finish()?;
    assert_eq!(count.into_inner(), 5 * mesh.members() as u64);
    Ok(())
}

/// Returns how many links each member has inherited, once all have run a round.
fn link_and_run(members: &[&Worker]) -> Vec<usize> {
    let run = |mesh: Arc<Mesh>| {
        mesh.wait_until_linked().and_then(|()| run_round(&mesh)).unwrap();
        mesh.inherited_links()
    };
    let threads = Vec::from_iter(
        members.iter().map(|member| member.mesh()).map(|mesh| thread::spawn(move || run(mesh))),
    );
    threads.into_iter().map(|thread| thread.join().unwrap()).collect()
}

fn with_workers(test: impl Fn([&Worker; 4]) + Sync) {
    clear_and_encrypted(|tls| {
        let identity = Identity::of(&Secret::random(), tls);
        test([(); 4].map(|()| Worker::start(&identity)).each_ref())
    });
}

#[test]
fn survivors_keep_their_connections_under_new_ranks_while_a_zombie_goes_on_sending() {
    with_workers(|[a, zombie, c, d]| {
        begin_all(1, &[a, zombie, c, d]);
        assert_eq!(link_and_run(&[a, zombie, c, d]), [0; 4]);
        let run_on = |mesh: Arc<Mesh>| thread::spawn(move || while run_round(&mesh).is_ok() {});
        let old_rounds = [a, zombie, c, d].map(Worker::mesh).map(run_on);
        for (attempt, members) in [(2, [a, d, c]), (3, [c, a, d])] {
            for rank in 0..3 {
                thread::sleep(Duration::from_millis(7));
                begin(attempt, &members, rank, TIMEOUT);
            }
            assert_eq!(link_and_run(&members), [2; 3]);
        }
        // It comes back as a newcomer, with the connections that the others have closed.
        begin_all(4, &[c, a, d, zombie]);
        assert_eq!(link_and_run(&[c, a, d, zombie]), [2, 2, 2, 0]);
        old_rounds.into_iter().for_each(|thread| thread.join().unwrap());
    });
}

#[test]
fn members_that_have_missed_an_attempt_or_a_link_or_have_lost_their_mesh_are_dialled() {
    with_workers(|[a, b, c, _]| {
        begin_all(1, &[a, b, c]);
        link_and_run(&[a, b, c]);
        (0..2).for_each(|rank| begin(2, &[a, b, c], rank, TIMEOUT));
        while [a, b].iter().any(|member| member.mesh().inherited_links() == 0) {
            thread::sleep(Duration::from_millis(1));
        }
        begin_all(3, &[a, b, c]);
        assert_eq!(link_and_run(&[a, b, c]), [0, 0, 0]);
        *b.mesh.lock() = None;
        begin_all(4, &[a, b, c]);
        assert_eq!(link_and_run(&[a, b, c]), [1, 0, 1]);
    });
}

#[test]
fn a_connection_that_stays_silent_is_replaced() {
    with_workers(|[a, b, ..]| {
        begin_all(1, &[a, b]);
        link_and_run(&[a, b]);
        // The old connection stays open, but no farewell comes.
        let _silent = b.mesh.lock().take();
        (0..2).for_each(|rank| begin(2, &[a, b], rank, Duration::from_secs(8)));
        assert_eq!(link_and_run(&[a, b]), [0, 0]);
    });
}
