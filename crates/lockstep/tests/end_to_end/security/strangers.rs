//! Whoever reaches the ports without the secret, or with another version, gets nothing, and a running job
//! does not notice.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use lockstep_protocol::{
    Attempt, Beacon, Build, Incarnation, JobId, JobKey, PeerHello, Rank, Request, Tls, ToCoordinator,
    VERSION, WorkerInfo, channel,
};
use lockstep_security::{Handshake, Identity, Introduction, Secret};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};

use crate::support::network_rig::{CHECKSUM, Job, NetworkRig};
use crate::support::{Storage, eventually, graphs};

const NODES: [&str; 2] = ["c0", "w0"];
/// A TLS alert: a header, a level and a reason.
const ALERT_BYTES: usize = 7;

/// Its failure timeout is so long that only a stranger could end the job's first attempt.
fn running_job() -> (NetworkRig, Job) {
    let rig = NetworkRig::with_timeout(Storage::Folder, 2, Duration::from_secs(60));
    rig.put_edges(graphs::random(1000, 5000).tsv());
    let job = rig.submit("job", CHECKSUM, [2, 2], "");
    job.advance_until(|status| status.superstep > 0);
    (rig, job)
}

fn leader(rig: &NetworkRig) -> Beacon {
    let store = rig.place.site.store("store");
    Beacon::decode(&store.get(&store.list(Beacon::FOLDER).unwrap()[0].path).unwrap()).unwrap()
}

/// What a worker would say first to each of the [`NODES`].
fn greetings(rig: &NetworkRig) -> [Vec<u8>; 2] {
    let (name, address) = ("stranger".into(), "127.0.0.1:1".into());
    let worker = WorkerInfo {
        is_ephemeral: false,
        machine: "elsewhere".into(),
        incarnation: Incarnation(1),
        name,
        address,
        threads: 1,
        memory_bytes: 1 << 30,
        scratch_bytes: 1 << 30,
        build: Build::default(),
    };
    let peer = PeerHello {
        job: JobKey(1),
        attempt: Attempt(1),
        author: leader(rig).coordinator,
        from: Rank(1),
        to: Rank(0),
        hop: 0,
        is_ready: true,
        number: 1,
    };
    [channel::encode(&ToCoordinator::Hello(leader(rig).coordinator, worker)), channel::encode(&peer)]
}

fn assert_undisturbed(rig: &NetworkRig, mut job: Job) {
    let cluster = rig.place.await_cluster(|_| true);
    assert_eq!((cluster.workers.len(), cluster.jobs.len()), (2, 1));
    assert_eq!(job.finish().attempt, Attempt(1));
}

/// Gives all that comes back before the other end hangs up.
fn answer_to(bytes: &[u8], address: SocketAddr) -> Vec<u8> {
    let (mut socket, mut answer) = (TcpStream::connect(address).unwrap(), Vec::new());
    socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let _it_may_hang_up_first = socket.write_all(bytes);
    if let Err(error) = socket.read_to_end(&mut answer) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
    answer
}

#[test]
fn messages_without_tls_and_garbage_get_no_answer_and_one_line_in_the_log() {
    let (rig, job) = running_job();
    let (coordinator, id) = (leader(&rig).coordinator, JobId("job".into()));
    let request = |request| channel::encode(&ToCoordinator::Request(coordinator, Box::new(request)));
    let [worker_hello, peer_hello] = greetings(&rig);
    let tries = [
        request(Request::Cancel(id.clone().into())),
        request(Request::Status(id.into())),
        worker_hello,
        peer_hello,
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        vec![0xff; 1 << 20],
        // A handshake that says it has 16 MiB, and one that ends after saying 16 KiB.
        [&[22, 3, 1, 0, 4, 1, 0xff, 0xff, 0xff][..], &[0; 1 << 16]].concat(),
        [&[22, 3, 1, 0x3f, 0xff][..], &[0; 8000]].concat(),
    ];
    for node in NODES {
        for bytes in tries.iter().cycle().take(80) {
            assert!(answer_to(bytes, rig.port(node)).len() <= ALERT_BYTES);
        }
        let complaints = rig.logs()[node].matches("does not speak Lockstep's TLS").count();
        assert!((1..8).contains(&complaints), "{complaints} from {node}");
    }
    assert_undisturbed(&rig, job);
}

#[test]
fn another_clusters_processes_cannot_join_submit_cancel_or_look_and_both_sides_say_why() {
    let (rig, job) = running_job();
    let (site, mut beacon) = (&rig.place.site, leader(&rig));
    beacon.address = rig.port("c0").to_string();
    Secret::read_or_create(&site.store("other")).unwrap();
    site.store("other").put(&Beacon::path(beacon.coordinator), beacon.encode().into()).unwrap();

    let [worker, mut cancel, mut submit, status] =
        ["worker", "cancel job", "submit wcc --input edges --output theirs", "status job"]
            .map(|line| site.spawn(&format!("{line} --store other")));
    worker.await_log("another secret");
    rig.await_log("c0", "another secret");
    assert_eq!(status.finish().exited_with(1, &["another secret"]).stdout, "");
    assert!(!cancel.has_exited() && !submit.has_exited(), "they try for longer");
    assert_undisturbed(&rig, job);
}

#[test]
fn a_worker_of_another_version_cannot_join_or_link_though_it_has_the_secret_and_both_sides_say_why() {
    const OTHER: u32 = VERSION ^ 1;
    const TIMEOUT: Duration = Duration::from_secs(120);
    let (rig, job) = running_job();
    let why = format!("it speaks protocol {OTHER}, and this process {VERSION}");
    let [ours, theirs] = ["store", "other"].map(|name| rig.place.store(name));
    let identity = Identity::of(&Secret::read_or_create(&ours).unwrap(), Tls::Auto);
    let other = || Introduction { version: OTHER, worker: None };

    // This one does not give up on learning the cluster's version, as a real one would.
    for (node, greeting) in NODES.into_iter().zip(greetings(&rig)) {
        for _ in 0..20 {
            let knock = Handshake::as_client(&identity, TcpStream::connect(rig.port(node)).unwrap()).unwrap();
            let mut stream = &knock.introducing(other()).complete(TIMEOUT).unwrap().stream;
            stream.socket().set_read_timeout(Some(TIMEOUT)).unwrap();
            let _it_may_have_hung_up = stream.write_all(&greeting).and_then(|()| stream.flush());
            let answer = stream.read(&mut [0]).map_err(|error| error.kind());
            assert!(!matches!(answer, Ok(1) | Err(ErrorKind::WouldBlock)), "{answer:?} from {node}");
        }
        rig.await_log(node, &why);
    }

    // A real worker, to which it is the coordinator that has the other version.
    let front = TcpListener::bind("127.0.0.1:0").unwrap();
    let beacon = Beacon { address: front.local_addr().unwrap().to_string(), version: OTHER, ..leader(&rig) };
    theirs.put(&Beacon::path(beacon.coordinator), beacon.encode().into()).unwrap();
    // A copy keeps the file private, as the secret of a trusted store must be.
    fs::copy(rig.place.site.path("store/secret"), rig.place.site.path("other/secret")).unwrap();
    let worker = rig.place.site.spawn("worker --store other");
    front.set_nonblocking(true).unwrap();
    let (call, _) = eventually(|| front.accept().map_err(|error| error.to_string()));
    let _answered = Handshake::as_server(&identity, call).unwrap().introducing(other()).complete(TIMEOUT);
    worker.await_log(&why);
    assert_undisturbed(&rig, job);
}

fn count(pid: Pid, what: &str) -> usize {
    fs::read_dir(format!("/proc/{}/{what}", pid.as_raw_pid())).unwrap().count()
}

#[test]
fn thousands_of_idle_and_dripping_connections_get_no_thread_keep_nobody_out_and_are_closed() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let crowd = limit.maximum.map_or(3000, |most| (most / 4).min(3000));
    let (rig, job) = running_job();
    let mut strangers = Vec::new();
    for node in NODES {
        for number in 0..crowd {
            let mut socket = TcpStream::connect(rig.port(node)).unwrap();
            // Half begin a record, of which they will drip the rest.
            let _it_may_be_out_already = socket.write(&[22, 3, 1, 8, 0][..number as usize % 2 * 5]);
            strangers.push(socket);
        }
        assert!(count(rig.pid(node), "task") < 100 && count(rig.pid(node), "fd") < 2200);
    }
    assert_undisturbed(&rig, job);
    // Links are made through the crowd, too.
    rig.place.spawn("doctor").finish().succeeded();

    let mut drippers: Vec<_> = strangers.iter().skip(1).step_by(2).collect();
    eventually(|| {
        std::thread::sleep(Duration::from_millis(500));
        drippers.retain_mut(|socket| socket.write(&[0]).is_ok());
        drippers.is_empty().then_some(()).ok_or(format!("{} still drip", drippers.len()))
    });
    for mut socket in strangers.iter().step_by(2) {
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    }
}
