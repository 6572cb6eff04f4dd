//! Meshes on real sockets whose connections stall, break or are damaged while rounds go on.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;

use parking_lot::Mutex;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(10);
const HANDSHAKE_BYTES: usize = 10_000;
/// The faults come one after another. Each strikes one direction of a connection that has carried this much.
const STRIKE_AFTER_BYTES: usize = 700_000;
const FAULTS: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Close,
    Stall,
    FlipABit,
    /// The bytes are held until the connection has been replaced, and then delivered.
    Delay,
    /// Nothing is struck, but a record takes longer to cross than a silent connection is given.
    Crawl,
}

struct Proxy {
    fault: Fault,
    links: usize,
    state: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    /// The connections that have carried more than a handshake.
    used: usize,
    struck: usize,
}

impl Proxy {
    fn start(self: &Arc<Self>, target: SocketAddr) -> SocketAddr {
        let (proxy, front) = (self.clone(), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = front.local_addr().unwrap();
        thread::spawn(move || {
            for caller in front.incoming().flatten() {
                let connection =
                    Arc::new(([caller, TcpStream::connect(target).unwrap()], Mutex::new((0, false))));
                for from in 0..2 {
                    let (proxy, connection) = (proxy.clone(), connection.clone());
                    let (ends, _) = &*connection;
                    ends[from].set_nodelay(true).unwrap();
                    thread::spawn(move || {
                        proxy.carry(&connection.0[from], &connection.0[1 - from], &connection.1)
                    });
                }
            }
        });
        address
    }

    /// Both directions share the count of bytes carried, and the flag that the connection has been struck.
    fn carry(&self, mut from: &TcpStream, mut to: &TcpStream, shared: &Mutex<(usize, bool)>) {
        let crawls = matches!(self.fault, Fault::Crawl);
        let mut buffer = vec![0; if crawls { 250 } else { 1 << 16 }];
        while let Ok(bytes @ 1..) = from.read(&mut buffer) {
            thread::sleep(TIMEOUT / 100 * u32::from(crawls));
            let strikes = {
                let ((carried, is_struck), mut counts) = (&mut *shared.lock(), self.state.lock());
                counts.used += usize::from((*carried..*carried + bytes).contains(&HANDSHAKE_BYTES));
                *carried += bytes;
                let strikes = !*is_struck && *carried > STRIKE_AFTER_BYTES && bytes > 1000;
                let strikes = strikes && counts.struck < FAULTS && self.is_whole(&counts);
                (*is_struck, counts.struck) = (*is_struck || strikes, counts.struck + usize::from(strikes));
                strikes
            };
            match strikes.then_some(self.fault) {
                Some(Fault::Close) => break,
                Some(Fault::Stall) => return drop(std::io::copy(&mut from, &mut std::io::sink())),
                Some(Fault::FlipABit) => buffer[bytes / 2] ^= 4,
                Some(Fault::Delay) => {
                    while !self.is_whole(&self.state.lock()) {
                        thread::sleep(Duration::from_millis(1));
                    }
                }
                Some(Fault::Crawl) | None => {}
            }
            if to.write_all(&buffer[..bytes]).is_err() {
                break;
            }
        }
        to.shutdown(Shutdown::Both).ok();
    }

    /// Returns whether every connection that was struck has been replaced.
    fn is_whole(&self, counts: &Counts) -> bool {
        counts.used >= self.links + counts.struck
    }
}

/// Returns members that are each on a machine of their own, and reach each other only through `proxy`.
fn meshes_behind(proxy: &Arc<Proxy>, tls: Tls, members: u32, exchange: Exchange) -> Arc<Vec<Mesh>> {
    let (identity, listener) =
        (Identity::of(&Secret::random(), tls), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = proxy.start(listener.local_addr().unwrap()).to_string();
    let start = |rank| {
        Mesh::start(MeshOptions {
            machines: (0..members).collect(),
            rows: Routes::choose((0..members).collect(), 0, Some(exchange)).rows() as u32,
            ..pair_options(
                Rank(rank),
                (0..members).map(|peer| (Rank(peer), address.clone())).collect(),
                TIMEOUT,
                identity.clone(),
            )
        })
    };
    let meshes = Arc::new((0..members).map(|rank| start(rank).unwrap()).collect::<Vec<_>>());
    let called = Arc::downgrade(&meshes);
    let take_call = move |socket| {
        let connection = Handshake::as_server(&identity, socket).ok()?.complete(TIMEOUT).ok()?;
        let (call, socket) = connection.take_call(TIMEOUT).ok()?;
        called.upgrade().map(|meshes| meshes[call.hello.to.index()].accept(call, socket))
    };
    thread::spawn(move || listener.incoming().flatten().for_each(|socket| _ = take_call(socket)));
    meshes
}

fn run_rounds(mesh: &Mesh) {
    const FRAMES: u64 = 4;
    let payload = |from: Rank, to: Rank, round: u64, nth: u64| {
        let mut bytes = vec![0; 200_001];
        fastrand::Rng::with_seed(u64::from(from.0 * 10 + to.0) << 32 | round << 8 | nth).fill(&mut bytes);
        bytes
    };
    mesh.wait_until_linked().unwrap();
    for round in 0..5 {
        let arrived: Vec<AtomicU64> = (0..mesh.members()).map(|_| AtomicU64::new(0)).collect();
        let receive = |from: Rank, _, bytes: Vec<u8>| {
            let nth = arrived[from.index()].fetch_add(1, Ordering::Relaxed);
            assert!(bytes == payload(from, mesh.rank(), round, nth));
            Ok::<_, Error>(())
        };
        let exchange = mesh.round(&receive);
        for nth in 0..FRAMES {
            for to in (0..mesh.members() as u32).map(Rank) {
                exchange.send(to, 1, payload(mesh.rank(), to, round, nth)).unwrap();
            }
        }
        exchange.finish().unwrap();
        assert!(arrived.into_iter().all(|count| count.into_inner() == FRAMES));
    }
}

#[test]
fn rounds_go_on_unharmed_when_connections_fail_within_a_frame_again_and_again() {
    let run = |fault, tls, members, exchange| {
        let links = if exchange == Direct { 1 } else { 4 };
        let proxy = Arc::new(Proxy { fault, links, state: Mutex::default() });
        let meshes = meshes_behind(&proxy, tls, members, exchange);
        thread::scope(|scope| meshes.iter().for_each(|mesh| _ = scope.spawn(|| run_rounds(mesh))));
        let counts = proxy.state.lock();
        assert!(counts.struck == FAULTS && proxy.is_whole(&counts), "not every {fault:?} cost a connection");
    };
    thread::scope(|scope| {
        for fault in [Fault::Close, Fault::Stall, Fault::FlipABit, Fault::Delay] {
            scope.spawn(move || run(fault, Tls::Never, 2, Direct));
            scope.spawn(move || run(fault, Tls::Always, 4, Relayed));
        }
    });
}

#[test]
fn a_frame_crosses_a_link_on_which_a_record_takes_longer_than_a_stall() {
    thread::scope(|scope| {
        for tls in [Tls::Never, Tls::Always] {
            scope.spawn(move || {
                let proxy = Arc::new(Proxy { fault: Fault::Crawl, links: 1, state: Mutex::default() });
                let meshes = meshes_behind(&proxy, tls, 2, Direct);
                let swap_notes = |mesh: &Mesh| {
                    mesh.wait_until_linked().unwrap();
                    assert_eq!(mesh.all_gather(vec![7u8; 16_000]).map(|notes| notes.len()), Ok(2));
                };
                thread::scope(|scope| meshes.iter().for_each(|mesh| _ = scope.spawn(|| swap_notes(mesh))));
            });
        }
    });
}

#[test]
fn connections_that_keep_being_replaced_do_not_prolong_the_wait_for_a_missing_link() {
    const MOST_CALLS: usize = 300;
    let (timeout, identity) = (Duration::from_secs(1), Identity::of(&Secret::random(), Tls::Auto));
    let [listener, absent] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = [&listener, &listener, &absent].map(|it| it.local_addr().unwrap().to_string());
    let start = |rank| {
        Mesh::start(MeshOptions {
            machines: [0; 3].into(),
            ..pair_options(
                Rank(rank),
                (0..).map(Rank).zip(addresses.clone()).collect(),
                timeout,
                identity.clone(),
            )
        })
    };
    let meshes = [0, 1].map(|rank| start(rank).unwrap());
    let answer_and_hang_up = |socket| {
        let connection = Handshake::as_server(&identity, socket).ok()?.complete(timeout).ok()?;
        let (call, socket) = connection.take_call(timeout).ok()?;
        meshes[call.hello.to.index()].accept(call, socket.try_clone().ok()?);
        thread::sleep(timeout / 10);
        socket.shutdown(Shutdown::Both).ok()
    };
    thread::scope(|scope| {
        let waiting = scope.spawn(|| meshes[0].wait_until_linked());
        let calls = listener.incoming().flatten().take(MOST_CALLS).take_while(|_| !waiting.is_finished());
        let calls = calls.map(answer_and_hang_up).count();
        assert!(matches!(waiting.join().unwrap(), Err(Error::Unreachable(_))));
        assert!(calls < MOST_CALLS, "the wait outlasted {calls} replacements");
    });
}
