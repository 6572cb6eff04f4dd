use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use lockstep_protocol::{Attempt, Call, CoordinatorId, JobKey, PeerHello, Rank, Tls, VERSION};
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::sign::CertifiedKey;

use crate::terms::Terms;
use crate::*;

const TIMEOUT: Duration = Duration::from_secs(60);
const HELLO: PeerHello = PeerHello {
    job: JobKey(1),
    attempt: Attempt(1),
    author: CoordinatorId(1),
    from: Rank(0),
    to: Rank(1),
    hop: 0,
    is_ready: true,
    number: 1,
};

fn sockets() -> [TcpStream; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    [TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0]
}

fn relayed_sockets() -> [TcpStream; 2] {
    let ([caller, front], [back, callee]) = (sockets(), sockets());
    for (mut from, mut to) in [(front.try_clone().unwrap(), back.try_clone().unwrap()), (back, front)] {
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
    }
    [caller, callee]
}

fn begin(client: &Identity, server: &Identity, [near, far]: [TcpStream; 2]) -> [Handshake; 2] {
    [Handshake::as_client(client, near).unwrap(), Handshake::as_server(server, far).unwrap()]
}

fn complete(ends: [Handshake; 2]) -> [Result<Connection, Error>; 2] {
    ends.map(|end| thread::spawn(|| end.complete(TIMEOUT))).map(|end| end.join().unwrap())
}

fn identity(tls: Tls) -> Identity {
    Identity::of(&Secret::random(), tls)
}

#[test]
fn both_ends_learn_that_their_secrets_differ() {
    for outcome in complete(begin(&identity(Tls::Never), &identity(Tls::Never), sockets())) {
        assert!(matches!(outcome, Err(Error::OtherSecret)));
    }
}

#[test]
fn both_ends_learn_that_their_versions_differ() {
    let ours = identity(Tls::Auto);
    let other = Introduction { version: VERSION ^ 1, worker: None };
    let ends = begin(&ours, &ours, sockets()).map(|end| end.introducing(other.clone()));
    for outcome in complete(ends) {
        assert!(matches!(outcome, Err(Error::OtherVersion(theirs)) if theirs.version == VERSION ^ 1));
    }
}

#[test]
fn a_client_that_trusts_the_server_is_refused_without_the_private_key() {
    let (ours, theirs) = (identity(Tls::Auto), identity(Tls::Auto));
    let key_of = |it: &Identity| it.client.client_auth_cert_resolver.resolve(&[], &[]).unwrap();
    // Anyone who connects is shown the public key.
    let forged = CertifiedKey::new(key_of(&ours).cert.clone(), key_of(&theirs).key.clone());
    for key in [key_of(&theirs), forged.into()] {
        let (mut stranger, mut config) = (ours.clone(), (*ours.client).clone());
        config.client_auth_cert_resolver = std::sync::Arc::new(AlwaysResolvesClientRawPublicKeys::new(key));
        stranger.client = config.into();
        assert!(complete(begin(&stranger, &ours, sockets())).iter().all(Result::is_err));
    }
}

#[test]
fn a_handshake_reads_little_of_an_endless_record() {
    let [mut stranger, socket] = sockets();
    stranger.write_all(&[&[22, 3, 1, 0x3f, 0xff][..], &[0; 8000]].concat()).unwrap();
    let outcome = Handshake::as_server(&identity(Tls::Auto), socket).unwrap().complete(TIMEOUT);
    assert!(matches!(outcome, Err(Error::Garbage(why)) if why.contains("too long")));
}

#[test]
fn a_link_is_clear_only_if_neither_end_objects_and_a_relay_is_an_objection() {
    use Tls::{Always, Auto, Never};
    let secret = Secret::random();
    for (client, server, is_relayed, expected) in [
        (Auto, Auto, false, false),
        (Auto, Auto, true, true),
        (Auto, Always, false, true),
        (Always, Never, false, true),
        (Never, Auto, true, true),
        (Never, Never, true, false),
    ] {
        let sockets = if is_relayed { relayed_sockets() } else { sockets() };
        let ends = complete(begin(&Identity::of(&secret, client), &Identity::of(&secret, server), sockets));
        assert_eq!(ends.map(|end| end.unwrap().needs_encryption), [expected; 2], "{client:?} to {server:?}");
    }
}

#[test]
fn matching_addresses_are_not_enough_between_machines() {
    let [near, far] = sockets().map(|socket| Terms::of(&socket, Tls::Auto).unwrap());
    assert!(!near.need_encryption(&far));
    assert!(near.need_encryption(&Terms { network: Some("another machine".into()), ..far.clone() }));
    let [one, other] = ["10.0.0.1:1", "10.0.0.2:2"].map(|address| address.parse().unwrap());
    assert!(Terms { local: one, remote: other, ..near }.need_encryption(&Terms {
        local: other,
        remote: one,
        ..far
    }));
}

#[test]
fn a_call_that_is_answered_as_another_is_dropped() {
    let ours = identity(Tls::Always);
    for (answered, is_linked) in [(HELLO, true), (PeerHello { from: Rank(2), ..HELLO }, false)] {
        let [caller, worker] = complete(begin(&ours, &ours, sockets())).map(Result::unwrap);
        thread::scope(|scope| {
            let link = scope.spawn(|| caller.call(&ours, HELLO, TIMEOUT));
            let (call, socket) = worker.take_call(TIMEOUT).unwrap();
            let _answer = Stream::answer(&ours, Call { hello: answered, ..call }, socket, TIMEOUT).unwrap();
            assert_eq!(link.join().unwrap().is_ok(), is_linked);
        });
    }
}

/// If it were, a worker with `--tls never` would give a relay, in the clear, the link of a caller that wants TLS.
#[test]
fn an_answer_that_is_reflected_to_its_own_worker_is_not_taken_for_a_call() {
    let (ours, [executor, port]) = (identity(Tls::Never), relayed_sockets());
    thread::scope(|scope| {
        let call = Call { hello: HELLO, needs_session: true };
        let ours = &ours;
        let answer = scope.spawn(move || Stream::answer(ours, call, executor, TIMEOUT));
        let worker = Handshake::as_server(ours, port).unwrap().complete(TIMEOUT).unwrap();
        assert_eq!(worker.take_call(TIMEOUT).unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert!(answer.join().unwrap().is_err());
    });
}

/// The peer that was meant may want TLS, whatever the caller and the worker that it reached think of it.
#[test]
fn a_call_that_is_steered_to_another_worker_gives_no_link() {
    let ours = identity(Tls::Never);
    let [caller, worker] = complete(begin(&ours, &ours, relayed_sockets())).map(Result::unwrap);
    thread::scope(|scope| {
        let link = scope.spawn(|| caller.call(&ours, HELLO, TIMEOUT));
        let (_, mut relay) = worker.take_call(TIMEOUT).unwrap();
        relay.write_all(b"in the clear").unwrap();
        assert!(link.join().unwrap().is_err());
    });
}

#[test]
fn both_ends_can_write_more_than_the_sockets_hold_while_they_read() {
    let ours = identity(Tls::Always);
    let ends = complete(begin(&ours, &ours, sockets())).map(|end| end.unwrap().stream);
    let sent: Vec<u8> = (0..16 << 20).map(|index| (index % 251) as u8).collect();
    thread::scope(|scope| {
        for mut end in &ends {
            let sent = &sent;
            scope.spawn(move || end.write_all(sent).and_then(|()| end.flush()).unwrap());
            scope.spawn(move || {
                let mut received = vec![0; sent.len()];
                end.read_exact(&mut received).unwrap();
                assert!(received == *sent);
            });
        }
    });
}

#[test]
fn files_are_encrypted_even_on_a_direct_connection() {
    for tls in [Tls::Auto, Tls::Never] {
        let ours = identity(tls);
        let [near, far] = complete(begin(&ours, &ours, sockets())).map(Result::unwrap);
        let worker = thread::spawn(|| far.take_caller(TIMEOUT).unwrap());
        let stream = near.ask_for_files("w1", TIMEOUT).unwrap();
        let Caller::Files(_, served) = worker.join().unwrap() else { panic!("files were asked for") };
        (&stream).write_all(b"a value").and_then(|()| (&stream).flush()).unwrap();
        let mut on_the_wire = [0; 7];
        served.socket().read_exact(&mut on_the_wire).unwrap();
        assert_ne!(&on_the_wire, b"a value");
    }
}

#[test]
fn a_revoked_identity_ends_its_links_of_every_kind_and_makes_no_more() {
    let cases = [(Tls::Always, sockets()), (Tls::Auto, sockets()), (Tls::Never, relayed_sockets())];
    for (tls, pair) in cases {
        let secret = Secret::random();
        let [theirs, ours] = [(); 2].map(|()| Identity::of(&secret, tls));
        let [caller, worker] = complete(begin(&theirs, &ours, pair)).map(Result::unwrap);
        let calling = thread::spawn(move || caller.call(&theirs, HELLO, TIMEOUT).unwrap());
        let (call, socket) = worker.take_call(TIMEOUT).unwrap();
        let (own_end, their_end) =
            (Stream::answer(&ours, call, socket, TIMEOUT).unwrap(), calling.join().unwrap());
        ours.clone().revoke();
        assert_eq!(
            [own_end, their_end].each_ref().map(|mut end| end.read(&mut [0]).unwrap()),
            [0, 0],
            "{tls:?}"
        );
        assert!(sockets().into_iter().all(|socket| Handshake::as_server(&ours, socket).is_err()));
    }
}
