//! The routes over a machine that answers when the test says so.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Instant;

use lockstep_protocol::{ClusterStatus, JobStatus, Usage};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::*;
use crate::answer::Answer;

type Calls = Receiver<(Request, Answer<Reply>)>;

/// It never answers a probe.
struct FakeCoordinator(Sender<(Request, Answer<Reply>)>, parking_lot::Mutex<Vec<Answer<Role>>>);

impl Coordinator for FakeCoordinator {
    fn probe(&self, answer: Answer<Role>) {
        self.1.lock().push(answer);
    }

    fn call(&self, request: Request, answer: Answer<Reply>) -> Box<dyn Send> {
        Box::new(self.0.send((request, answer)).is_ok())
    }

    fn usage(&self) -> Usage {
        Usage::default()
    }
}

fn serve() -> (SocketAddr, Calls) {
    // Both ends of every connection are in this process.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let (listener, (fake, calls)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap();
    serve_coordinator(listener, Token::from_key([0; 32]), FakeCoordinator(fake, Default::default())).unwrap();
    (address, calls)
}

fn send(address: SocketAddr, path: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    stream
}

fn reply(mut stream: TcpStream) -> String {
    let mut reply = String::new();
    stream.read_to_string(&mut reply).unwrap();
    reply
}

fn job(status: JobStatus) -> Reply {
    Reply::Job { status: Box::new(status), in_doubt: false }
}

#[test]
fn more_waiting_readers_than_connections_are_all_answered() {
    let (address, _unanswered) = serve();
    let readers: Vec<_> = (0..300).map(|_| send(address, "/api/cluster")).collect();
    assert!(readers.into_iter().all(|reader| reply(reader).starts_with("HTTP/1.0 503")));
}

#[test]
fn callers_who_keep_every_connection_busy_make_way_for_a_newcomer() {
    let (address, _calls) = serve();
    let mut hogs: Vec<_> = (0..256).map(|_| TcpStream::connect(address).unwrap()).collect();
    let newcomer = thread::spawn(move || reply(send(address, "/nothing")));
    let began = Instant::now();
    while !newcomer.is_finished() {
        assert!(began.elapsed() < Duration::from_secs(60), "the newcomer is kept out");
        hogs.retain_mut(|hog| hog.write_all(b"POST / HTTP/1.1\r\n\r\n").is_ok());
        hogs.retain_mut(|hog| hog.read(&mut [0; 4096]).is_ok_and(|bytes| bytes > 0));
    }
    assert!(newcomer.join().unwrap().starts_with("HTTP/1.0 404"));
}

#[test]
fn a_stuck_machine_is_not_healthy() {
    assert!(reply(send(serve().0, "/healthz")).starts_with("HTTP/1.0 503"));
}

#[test]
fn a_question_that_waits_holds_up_no_other_and_its_answer_is_not_given_to_later_readers() {
    let (address, calls) = serve();
    let (earlier, (_, earlier_answer)) = (send(address, "/api/jobs/one"), calls.recv().unwrap());
    let (later, (_, later_answer)) = (send(address, "/api/jobs/one"), calls.recv().unwrap());
    earlier_answer.give(Reply::NoSuchJob);
    later_answer.give(job(JobStatus::default()));
    assert!(reply(earlier).starts_with("HTTP/1.0 404"));
    assert!(reply(later).starts_with("HTTP/1.0 200"));
}

#[test]
fn any_number_of_readers_put_ten_questions_a_second_about_the_cluster() {
    let (began, (address, calls)) = (Instant::now(), serve());
    let (counter, counted) = mpsc::channel();
    thread::spawn(move || {
        for (_, answer) in calls {
            counter.send(()).ok();
            answer.give(Reply::Cluster { status: ClusterStatus::default(), in_doubt: false });
        }
    });
    for path in ["/api/cluster", "/metrics", "/api/cluster"] {
        let readers: Vec<_> = (0..100).map(|_| send(address, path)).collect();
        assert!(readers.into_iter().all(|reader| reply(reader).starts_with("HTTP/1.0 200")));
    }
    assert!(counted.try_iter().count() as f64 <= 1.0 + 10.0 * began.elapsed().as_secs_f64());
}

#[test]
fn a_coordinator_that_is_reading_the_log_is_alive_but_not_ready() {
    struct InRole(Role);
    impl Coordinator for InRole {
        fn probe(&self, answer: Answer<Role>) {
            answer.give(self.0.clone());
        }

        fn call(&self, _: Request, _: Answer<Reply>) -> Box<dyn Send> {
            unreachable!("a probe asks no question")
        }

        fn usage(&self) -> Usage {
            Usage::default()
        }
    }
    for (role, codes) in
        [(Role::Unready, ["200", "503"]), (Role::Standby { leader_url: None }, ["200", "200"])]
    {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        serve_coordinator(listener, Token::from_key([0; 32]), InRole(role)).unwrap();
        assert_eq!(
            ["/healthz", "/healthz/ready"].map(|path| reply(send(address, path))[9..12].to_owned()),
            codes
        );
    }
}
