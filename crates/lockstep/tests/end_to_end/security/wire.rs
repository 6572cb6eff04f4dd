//! What somebody on the network between the processes can see, and can change.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use lockstep_protocol::Attempt;
use parking_lot::Mutex;

use crate::support::{Cluster, Site, graphs, private_address, side_by_side};

/// Relays bytes without understanding them.
#[derive(Clone, Default)]
struct Wiretap(Arc<Mutex<Tapped>>);

#[derive(Default)]
struct Tapped {
    seen: Vec<u8>,
    connections: usize,
    /// The first stream to be longer than this has a bit flipped there.
    flip_at: Option<usize>,
    /// The first short TLS record beyond this place in a stream is made to seem 8 KiB longer.
    lengthen_after: Option<usize>,
}

impl Wiretap {
    /// The options of a process that others reach only through the tap.
    fn address_options(&self) -> String {
        let (tap, target, front) =
            (self.clone(), private_address(), TcpListener::bind("127.0.0.1:0").unwrap());
        let options = format!("--listen {target} --advertise {}", front.local_addr().unwrap());
        thread::spawn(move || front.incoming().flatten().for_each(|caller| tap.connect(caller, target)));
        options
    }

    fn connect(&self, caller: TcpStream, target: SocketAddr) {
        let Ok(callee) = TcpStream::connect(target) else { return };
        self.0.lock().connections += 1;
        let ends = Arc::new([caller, callee]);
        for from in 0..2 {
            let (tap, ends) = (self.clone(), ends.clone());
            thread::spawn(move || tap.carry(&ends[from], &ends[1 - from]));
        }
    }

    fn carry(&self, mut from: &TcpStream, mut to: &TcpStream) {
        let (mut buffer, mut carried) = (vec![0; 1 << 16], 0);
        to.set_nodelay(true).ok();
        while let Ok(bytes @ 1..) = from.read(&mut buffer) {
            let mut tapped = self.0.lock();
            tapped.seen.extend(&buffer[..bytes]);
            if let Some(at) = tapped.flip_at.take_if(|at| (carried..carried + bytes).contains(at)) {
                buffer[at - carried] ^= 1;
            }
            let begins_a_short_record = buffer[..bytes].starts_with(&[23, 3, 3, 0]);
            if tapped.lengthen_after.take_if(|after| carried > *after && begins_a_short_record).is_some() {
                buffer[3] ^= 0x20;
            }
            drop(tapped);
            carried += bytes;
            if to.write_all(&buffer[..bytes]).is_err() {
                break;
            }
        }
        to.shutdown(Shutdown::Both).ok();
    }

    fn has_seen(&self, word: &str) -> bool {
        String::from_utf8_lossy(&self.0.lock().seen).contains(word)
    }
}

fn tapped_cluster(site: &Site, control: &Wiretap, links: &Wiretap, worker_options: [&str; 2]) -> Cluster {
    let mut cluster = Cluster::new(site, "store");
    cluster.add_coordinator(&control.address_options());
    for (name, options) in ["w0", "w1"].into_iter().zip(worker_options) {
        cluster.add_worker(name, &format!("--threads 1 {options} {}", links.address_options()));
    }
    cluster.await_workers(2);
    cluster
}

#[test]
fn a_tap_reads_links_only_if_both_workers_turn_tls_off_and_never_reads_control() {
    let cases = [(["", ""], false), (["--tls never", ""], false), (["--tls never", "--tls never"], true)];
    side_by_side(cases, |(worker_options, is_readable)| {
        let (site, control, links) = (Site::new(), Wiretap::default(), Wiretap::default());
        let edge = |(source, target): &(u64, u64)| format!("confidential{source}\tconfidential{target}\n");
        site.write("edges.tsv", graphs::random(500, 2000).0.iter().map(edge).collect::<String>());
        let cluster = tapped_cluster(&site, &control, &links, worker_options);
        let job = "wcc --input edges.tsv --ids string --workers 2 --output out --job-id confidential";
        cluster.await_done(&cluster.submit(job));
        assert_eq!(links.has_seen("confidential"), is_readable);
        assert!(!control.has_seen("confidential"));
        assert!([control, links].iter().all(|tap| tap.0.lock().seen.len() > 2000));
    });
}

#[test]
fn a_bit_that_is_flipped_on_a_link_never_reaches_the_answer() {
    // In either handshake, where it costs a call; and in loading and computing, where it costs a connection.
    side_by_side([(150, false), (900, false), (10_000, true), (300_000, true)], |(flip_at, is_in_use)| {
        let (site, links) = (Site::new(), Wiretap::default());
        site.write("edges.tsv", graphs::random(4000, 20_000).tsv());
        let cluster = tapped_cluster(&site, &Wiretap::default(), &links, ["", ""]);
        links.0.lock().flip_at = Some(flip_at);
        let report =
            cluster.check("checksum --iterations 50 --input edges.tsv", "--workers 2 --min-workers 1");
        assert_eq!(links.0.lock().flip_at, None, "no link carried that much");
        assert_eq!((report.attempt, report.workers.len()), (Attempt(1), 2));
        assert!(links.0.lock().connections > 1, "the damaged connection was not replaced");
        assert!(!is_in_use || has_replaced_a_connection(&cluster), "the damage went unnoticed");
    });
}

/// Runs a job whose links are damaged as `damage` says, and asserts that this costs a connection and nothing more.
fn assert_damage_costs_a_connection(worker_options: &str, damage: impl FnOnce(&mut Tapped)) {
    let (site, links) = (Site::new(), Wiretap::default());
    site.write("edges.tsv", graphs::random(4000, 20_000).tsv());
    let cluster = tapped_cluster(&site, &Wiretap::default(), &links, [worker_options; 2]);
    damage(&mut links.0.lock());
    let report = cluster.check("checksum --iterations 50 --input edges.tsv", "--workers 2 --min-workers 1");
    assert_eq!((report.attempt, report.workers.len()), (Attempt(1), 2));
    assert!(has_replaced_a_connection(&cluster), "the damage went unnoticed");
}

fn has_replaced_a_connection(cluster: &Cluster) -> bool {
    cluster.workers.values().all(|worker| worker.log().contains("replaced the connection"))
}

#[test]
fn a_bit_that_is_flipped_on_a_link_without_tls_costs_only_the_connection() {
    side_by_side([10_000, 300_000], |flip_at| {
        assert_damage_costs_a_connection("--tls never", |tapped| tapped.flip_at = Some(flip_at));
    });
}

/// The receiver sees no error at first, but waits for the rest of a record that never comes.
#[test]
fn a_tls_record_whose_length_is_damaged_costs_only_the_connection() {
    assert_damage_costs_a_connection("", |tapped| tapped.lengthen_after = Some(10_000));
}
