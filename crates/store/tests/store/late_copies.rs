//! Copies from a job's staging into its output, which a server may finish at any later time.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use lockstep_store::{Error, Result, Store};
use lockstep_testkit::{Proxy, S3Server};

use crate::fixtures::{MIB, Proxied, assert_fails, paths, pattern, proxied_bucket};
use crate::replies::{azure, open, serve};

const STAGING: &str = ".out.lockstep/staging-0123456789abcdef";
const SOURCE: &str = ".out.lockstep/staging-0123456789abcdef/1-1-1/part-00000.tsv";
const PART: &str = "out/part-00000.tsv";

/// Whether the request would make or replace the part.
fn creates(line: &str) -> bool {
    let is_completion = line.starts_with("POST") && line.contains("uploadId");
    line.contains(PART) && (is_completion || line.starts_with("PUT") && !line.contains('?'))
}

fn await_held(proxy: &Proxy) {
    while !proxy.requests().iter().any(|line| creates(line)) {
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn on_s3_a_copy_has_its_sources_content_and_origin_and_leaves_nothing_behind() {
    for (folder, bytes) in [("out", 1), ("o t+&%", 9 * MIB)] {
        let Proxied { proxy, store, direct } = proxied_bucket();
        let (source, part) = (SOURCE.replace("out", folder), PART.replace("out", folder));
        direct.put(&source, pattern(bytes)).unwrap();
        let version = store.publish(&source, &part).unwrap();
        assert!(direct.get(&part).unwrap() == pattern(bytes));
        assert_eq!(version, direct.list(folder).unwrap().pop().map(|it| it.version));
        assert_eq!(direct.origin(&part).unwrap(), direct.origin(&source).unwrap());
        assert_eq!(paths(&direct, ""), [source, part]);
        assert_eq!(S3Server::shared().incomplete_uploads(direct.url()), 0);
        assert!(!proxy.requests().iter().any(|line| line.contains("unanswered-")));
    }
}

#[test]
fn on_s3_a_first_part_or_an_eraser_that_comes_after_its_job_has_ended_changes_nothing() {
    type Call = fn(&Store) -> Result<()>;
    let cases: [(Call, Option<&str>); 2] = [
        (|store| store.publish(SOURCE, PART).map(drop), None),
        (|store| store.unpublish(SOURCE, PART), Some("the next job's rows")),
    ];
    for (call, next) in cases {
        let Proxied { proxy, store, direct } = proxied_bucket();
        direct.put(SOURCE, "rows".into()).unwrap();
        proxy.hold_requests(creates);
        let zombie = thread::spawn(move || call(&store));
        await_held(&proxy);
        call(&direct).unwrap();
        [STAGING, "out"].iter().for_each(|folder| direct.delete_folder(folder).unwrap());
        // A server that has begun a copy no longer needs its source. Bringing that back stands for such a server.
        direct.put(SOURCE, "rows".into()).unwrap();
        next.iter().for_each(|&rows| direct.put(PART, rows.into()).unwrap());
        proxy.heal();
        assert!(zombie.join().unwrap().is_err());
        assert_eq!(direct.get(PART).ok(), next.map(Into::into));
    }
}

#[test]
fn on_s3_one_of_many_jobs_wins_the_first_part_even_if_the_server_ignores_the_condition() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    proxy.strip_if_none_match();
    let sources = Vec::from_iter((0..8).map(|job| format!(".out.lockstep/staging-{job:016x}/part")));
    sources.iter().for_each(|source| direct.put(source, source.clone().into()).unwrap());
    let publish = |source: &String| loop {
        match store.publish(source, PART) {
            Ok(_) => break Some(source.clone()),
            Err(Error::AlreadyExists(_)) => break None,
            Err(error) => assert!(matches!(error, Error::Unavailable(_) | Error::Corrupt(_)), "{error}"),
        }
    };
    let winners = thread::scope(|scope| {
        let racers = Vec::from_iter(sources.iter().map(|source| scope.spawn(|| publish(source))));
        Vec::from_iter(racers.into_iter().filter_map(|racer| racer.join().unwrap()))
    });
    assert_eq!(winners, [String::from_utf8(direct.get(PART).unwrap().into()).unwrap()]);
}

#[test]
fn on_s3_a_later_file_of_a_folder_lists_no_uploads() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    direct.put(SOURCE, "rows".into()).unwrap();
    direct.put("out/edges-0.prepared", "first".into()).unwrap();
    store.publish(SOURCE, PART).unwrap();
    assert!(!proxy.requests().iter().any(|line| line.starts_with("GET") && line.contains("uploads")));
}

/// Publishes on a mock of Google or Azure that answers the tries at the copy with these heads. The last makes the copy. Returns
/// the writes in their order.
fn writes_of_a_copy(is_google: bool, heads: &'static [&'static str]) -> Vec<&'static str> {
    let ((sender, writes), tries) = (mpsc::channel(), std::cell::Cell::new(0));
    let endpoint = serve(move |request| {
        let line = request.lines().next().unwrap();
        let object = "200 OK\r\nETag: \"1\"\r\nLast-Modified: Mon, 01 Jan 2001 00:00:00 GMT\r\n\
            x-ms-meta-lockstepwrite: 7\r\nx-goog-meta-lockstepwrite: 7";
        let (write, head) = match line.split(' ').next().unwrap() {
            "put" if line.contains("unanswered") => (Some("announce"), object),
            "put" => (Some("copy"), heads[tries.replace(tries.get() + 1)]),
            "head" if line.contains("staging") || tries.get() == heads.len() => (None, object),
            "head" => (None, "404 Not Found\r\nx-ms-request-id: 1"),
            _ => (Some("withdraw"), "200 OK\r\nContent-Type: multipart/mixed; boundary=b"),
        };
        write.into_iter().for_each(|it| sender.send(it).unwrap());
        let id = if is_google { "<response-b+0>" } else { "0" };
        let deleted = format!(
            "--b\r\nContent-Type: application/http\r\nContent-ID: {id}\r\n\r\n\
             HTTP/1.1 204 No Content\r\nContent-Length: 0\r\n\r\n\r\n--b--\r\n"
        );
        (head.to_owned(), if write == Some("withdraw") { deleted } else { String::new() })
    });
    let google = [("GOOGLE_BASE_URL", endpoint.as_str()), ("GOOGLE_SKIP_SIGNATURE", "true")];
    let store = if is_google { open("gs://bucket", &google).unwrap() } else { azure(&endpoint) };
    store.publish(SOURCE, "out/_SUCCESS").unwrap();
    Vec::from_iter(writes.try_iter())
}

#[test]
fn on_google_and_azure_a_copy_stays_announced_unless_the_provider_has_answered_every_try() {
    for is_google in [true, false] {
        assert_eq!(writes_of_a_copy(is_google, &["200 OK"]), ["announce", "copy", "withdraw"]);
        let answered = &["503 Busy\r\nx-ms-request-id: 1", "200 OK"];
        assert_eq!(writes_of_a_copy(is_google, answered), ["announce", "copy", "copy", "withdraw"]);
        for unanswered in [&["504 Gateway Timeout", "200 OK"], &["503 No Server", "200 OK"]] {
            assert_eq!(writes_of_a_copy(is_google, unanswered), ["announce", "copy", "copy"]);
        }
    }
}

#[test]
fn a_server_that_copies_no_pieces_gets_a_copy_that_is_announced_until_its_answer() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    let announcements =
        || paths(&direct, ".out.lockstep").iter().filter(|it| it.contains("/unanswered-")).count();
    direct.put(SOURCE, "rows".into()).unwrap();
    proxy.answer_with(501, "NotImplemented", |line| line.contains("partNumber"));
    proxy.hold_requests(creates);
    let leader = thread::spawn(move || store.publish(SOURCE, PART));
    await_held(&proxy);
    direct.delete_folder(STAGING).unwrap();
    assert_eq!(announcements(), 1);
    proxy.heal();
    assert_fails!(leader.join().unwrap(), NotFound);
    assert_eq!(announcements(), 0);
}
