//! Callers who mean harm.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use rustix::process::{Resource, Rlimit, getrlimit, prlimit, setrlimit};

use super::{Caller, start_endless};
use crate::support::{Cluster, Site, eventually};

const HELD_CONNECTIONS: usize = 2000;

/// Enough for the server's own limit and a small cluster, but far fewer than are held against it.
const DESCRIPTORS: u64 = 400;

/// Stops the pollers even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn garbage() -> Vec<Vec<u8>> {
    let mut random = fastrand::Rng::with_seed(8);
    let heads = [
        format!("GET /{} HTTP/1.1\r\n\r\n", "a".repeat(1 << 20)),
        format!("GET / HTTP/1.1\r\n{}\r\n", "Name: value\r\n".repeat(10_000)),
        format!("POST /api/jobs/endless/cancel HTTP/1.1\r\nContent-Length: {}\r\n\r\nx", u64::MAX / 2),
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nffffffffffffffffff\r\n".to_owned(),
        "GET /api/jobs/../../secret HTTP/1.1\r\nAuthorization: Basic \u{e9}\r\n\r\n".to_owned(),
        "GET /api/jobs/%00/ HTTP/1.1\r\n\r\nOPTIONS * HTTP/1.1\r\n\r\nCONNECT a:1 HTTP/1.1\r\n\r\n"
            .to_owned(),
        "GET /api/cluster HTTP/1.1\r\n\r\n".repeat(1000),
        "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_owned(),
    ];
    let noise = (0..20).map(|_| (0..random.usize(1..5000)).map(|_| random.u8(..)).collect());
    heads.into_iter().map(String::into_bytes).chain(noise).collect()
}

#[test]
fn garbage_held_connections_and_hot_pollers_harm_no_job_and_keep_nobody_out() {
    let own_limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: own_limit.maximum, ..own_limit }).unwrap();
    let site = Site::new();
    let mut cluster = Cluster::start(&site, 2);
    start_endless(&cluster, "--workers 2 --checkpoint-every 100");
    let (caller, pid) = (Caller::of(&cluster.coordinators[0]), cluster.coordinators[0].pid());
    let limit = Rlimit { current: Some(DESCRIPTORS), maximum: Some(DESCRIPTORS) };
    prlimit(Some(pid), Resource::Nofile, limit).unwrap();

    let hold = |start: &[u8]| {
        let mut stream = TcpStream::connect(&caller.address).unwrap();
        let _may_be_hung_up_on = stream.write_all(start);
        stream
    };
    let starts: [&[u8]; 2] = [b"", b"GET /metrics HTTP/1.1\r\nSlow: "];
    let mut held: Vec<_> = (0..HELD_CONNECTIONS).map(|number| hold(starts[number % 2])).collect();
    held.extend(garbage().iter().map(|bytes| hold(bytes)));

    let mut last_dripping = hold(starts[1]);

    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = Stop(&is_over);
        for path in ["/metrics", "/api/cluster", "/api/jobs/endless", "/api/jobs/unknown", "/healthz"] {
            let (caller, is_over) = (&caller, &is_over);
            scope.spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    assert_eq!(caller.get(path).code, if path.ends_with("unknown") { 404 } else { 200 });
                }
            });
        }
        let before = cluster.status("endless").checkpoint_superstep;
        held.iter_mut().skip(1).step_by(2).for_each(|dripping| drop(dripping.write(b"x")));
        assert!(fs::read_dir(format!("/proc/{pid}/task")).unwrap().count() < 100);
        cluster.add_worker("late", "--threads 1");
        cluster.check("checksum --input edges.tsv", "--workers 1");
        let after = cluster.await_status("endless", |status| status.checkpoint_superstep > before);
        assert_eq!((after.attempt.0, after.workers.len()), (1, 2));
    });
    eventually(|| match last_dripping.write(b"x") {
        Ok(_) => Err("a head that never ends is still being read".to_owned()),
        Err(_hung_up) => Ok(()),
    });
    let log = cluster.coordinators[0].log();
    assert!(!log.contains("panicked") && !log.contains("Too many open files"), "{log}");
}
