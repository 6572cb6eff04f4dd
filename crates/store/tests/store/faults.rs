//! A bucket behind a bad network, and servers that must be refused.

use std::collections::HashMap;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_store::{Error, Store};
use lockstep_testkit::{Direction, S3Server};
use parking_lot::Mutex;

use crate::fixtures::{MIB, Proxied, assert_fails, paths, pattern, proxied_bucket};

fn is_put(request_line: &str) -> bool {
    request_line.starts_with("PUT")
}

#[test]
fn a_server_that_ignores_the_condition_is_refused() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    proxy.strip_if_none_match();
    assert_fails!(store.check_atomic_create(), Refused, "is not atomic: two racing creates");
    assert!(paths(&direct, "").is_empty());
}

#[test]
fn publishing_does_not_replace_even_if_the_condition_is_ignored() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    direct.put("staged", "new".into()).unwrap();
    direct.put("out", "old".into()).unwrap();
    proxy.strip_if_none_match();
    assert_fails!(store.publish("staged", "out"), AlreadyExists);
    assert_eq!(direct.get("out").unwrap(), "old");
}

/// Publishes `staged` as `out`, with `meanwhile` between its last look and its copy.
fn publish_with_a_pause(content: &'static str, meanwhile: impl FnOnce(&Store)) -> (Error, Store) {
    let Proxied { proxy, store, direct } = proxied_bucket();
    direct.put("staged", content.into()).unwrap();
    proxy.hold_requests(is_put);
    let zombie = thread::spawn(move || store.publish("staged", "out"));
    while !proxy.requests().iter().any(|line| is_put(line)) {
        assert!(!zombie.is_finished(), "the copy was never sent");
        thread::sleep(Duration::from_millis(1));
    }
    meanwhile(&direct);
    proxy.heal();
    (zombie.join().unwrap().unwrap_err(), direct)
}

#[test]
fn a_copy_that_arrives_after_its_source_was_deleted_publishes_nothing() {
    for content in ["part", ""] {
        let (error, store) = publish_with_a_pause(content, |store| store.delete("staged").unwrap());
        assert_fails!(Err::<(), _>(error), NotFound, "staged");
        assert!(paths(&store, "").is_empty());
    }
}

#[test]
fn a_copy_that_arrives_after_its_target_was_written_replaces_nothing() {
    for (content, rival) in [("part", "rival"), ("", "rival"), ("part", "")] {
        let (error, store) = publish_with_a_pause(content, |store| store.put("out", rival.into()).unwrap());
        assert_fails!(Err::<(), _>(error), AlreadyExists);
        assert_eq!(store.get("out").unwrap(), rival);
    }
}

#[test]
fn publishing_writes_with_one_request() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    direct.put("staged", pattern(9 * MIB)).unwrap();
    store.publish("staged", "out").unwrap();
    let writes: Vec<_> = proxy.requests().into_iter().filter(|line| !line.starts_with("HEAD")).collect();
    assert!(matches!(&writes[..], [copy] if is_put(copy) && copy.ends_with("/out HTTP/1.1")), "{writes:?}");
}

#[test]
fn a_create_whose_reply_is_lost_can_be_read_back() {
    let Proxied { proxy, store, .. } = proxied_bucket();
    proxy.swallow_replies(1, is_put);
    let outcome = store.create("log/1", "nonce".into());
    assert!(matches!(outcome, Err(Error::Unavailable(_) | Error::AlreadyExists(_))), "{outcome:?}");
    assert_eq!(proxy.replies_left_to_swallow(), 0);
    assert_eq!(store.get("log/1").unwrap(), "nonce");
}

#[test]
fn lost_replies_do_not_get_a_good_server_refused() {
    let Proxied { proxy, store, .. } = proxied_bucket();
    proxy.swallow_replies(16, is_put);
    let outcome = store.check_atomic_create();
    assert!(matches!(outcome, Ok(()) | Err(Error::Unavailable(_))), "{outcome:?}");
}

/// Makes every kind of call at once during an outage, and one after it.
fn assert_outage_is_reported(begin_outage: impl FnOnce(&Proxied)) {
    let bucket = proxied_bucket();
    let store = &bucket.store;
    store.put("object", "content".into()).unwrap();
    let object = store.head("object").unwrap();
    let mut writer = store.writer("streamed").unwrap();
    writer.write(&pattern(9 * MIB)).unwrap();

    begin_outage(&bucket);
    let start = Instant::now();
    thread::scope(|scope| {
        scope.spawn(|| assert_fails!(store.get("object"), Unavailable, "object"));
        scope.spawn(|| assert_fails!(store.read_range(&object, 0..1, &mut Vec::new()), Unavailable));
        scope.spawn(|| assert_fails!(store.list(""), Unavailable));
        scope.spawn(|| assert_fails!(store.create("new", "x".into()), Unavailable));
        scope.spawn(|| assert_fails!(store.put("large", pattern(8 * MIB)), Unavailable));
        scope.spawn(|| assert_fails!(store.publish("object", "out"), Unavailable));
        scope.spawn(|| assert_fails!(store.delete("other"), Unavailable));
        scope.spawn(|| assert_fails!(store.check_atomic_create(), Unavailable));
        scope.spawn(|| assert_fails!(writer.finish(), Unavailable));
    });
    assert!(start.elapsed() < Duration::from_secs(40), "callers were kept for {:?}", start.elapsed());

    bucket.proxy.heal();
    assert_eq!(store.get("object").unwrap(), "content");
    assert_fails!(store.head("streamed"), NotFound);
}

#[test]
fn a_dead_server_is_unavailable() {
    assert_outage_is_reported(|bucket| bucket.proxy.refuse());
}

#[test]
fn a_silent_server_is_unavailable() {
    assert_outage_is_reported(|bucket| bucket.proxy.black_hole(Direction::Both));
}

#[test]
fn a_transfer_may_take_longer_than_a_silent_server_is_given() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    let content = pattern(27 * (128 << 10));
    direct.put("down", content.clone()).unwrap();
    proxy.throttle(128 << 10);
    thread::scope(|scope| {
        scope.spawn(|| store.put("up", content.clone()).unwrap());
        scope.spawn(|| assert!(store.get("down").unwrap() == content));
    });
    assert!(direct.get("up").unwrap() == content);
}

#[test]
fn a_busy_server_is_asked_again_for_only_what_it_turned_away() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    let tries = Mutex::new(HashMap::<String, u32>::new());
    proxy.turn_away(move |line| {
        *tries.lock().entry(line.to_owned()).and_modify(|it| *it += 1).or_default() < 3
    });
    let content = pattern(9 * MIB);
    let mut writer = store.writer("object").unwrap();
    writer.write(&content).unwrap();
    writer.finish().unwrap();
    assert_eq!(proxy.requests().iter().filter(|line| is_put(line)).count(), 2 * 4);
    assert!(direct.get("object").unwrap() == content);
}

#[test]
fn a_server_that_stays_busy_is_asked_seldom_and_keeps_the_uploads_that_it_has_taken() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    proxy.turn_away(|line| !is_put(line));
    proxy.hold_requests(is_put);
    let began = Instant::now();
    thread::scope(|scope| {
        let upload = scope.spawn(|| store.put("slow", "content".into()));
        assert_fails!(store.get("other"), Unavailable, "503");
        // Long enough for a question on the side to be turned away for good.
        assert_fails!(store.get("other"), Unavailable, "503");
        proxy.heal();
        upload.join().unwrap().unwrap();
    });
    assert_eq!(direct.get("slow").unwrap(), "content");
    let tries = proxy.requests().iter().filter(|line| line.contains("other")).count();
    assert!(tries <= 2 * 13, "{tries} tries");
    assert!(began.elapsed() >= Duration::from_secs(2 * 10), "both gave up within {:?}", began.elapsed());
}

/// The upload outlasts two questions on the side, after which a silent server is given up.
#[test]
fn a_server_that_turns_questions_away_is_not_taken_for_silent() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    let content = pattern(40 * (128 << 10));
    proxy.turn_away(|line| !is_put(line));
    proxy.throttle(128 << 10);
    store.put("slow", content.clone()).unwrap();
    assert!(proxy.requests().iter().any(|line| line.starts_with("HEAD")));
    assert!(direct.get("slow").unwrap() == content);
}

#[test]
fn a_writer_that_lost_a_part_cannot_finish() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    let mut writer = store.writer("object").unwrap();
    writer.write(&pattern(9 * MIB)).unwrap();
    proxy.refuse();
    assert_fails!(writer.write(&pattern(32 * MIB)), Unavailable);
    proxy.heal();
    assert_fails!(writer.finish(), Unavailable);
    assert!(paths(&direct, "").is_empty());
}

#[test]
fn a_missing_bucket_is_refused() {
    let store = Store::open_with("s3://never-made/store", &S3Server::shared().env()).unwrap();
    assert_fails!(store.check_atomic_create(), Refused, "bucket does not exist");
    assert_fails!(store.get("object"), Refused, "bucket does not exist");
    assert_fails!(store.list(""), Refused, "bucket does not exist");
}

#[test]
fn wrong_credentials_are_refused() {
    let server = S3Server::shared();
    let settings = [server.env(), vec![("AWS_SECRET_ACCESS_KEY".into(), "wrong".into())]].concat();
    let store = Store::open_with(&server.new_bucket_url(), &settings).unwrap();
    assert_fails!(store.put("object", "x".into()), Refused, "credentials");
    assert_fails!(store.head("object"), Refused, "credentials");
    assert_fails!(store.list(""), Refused, "credentials");
}

#[test]
fn a_copy_is_recognised_without_reading_it() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    for bytes in [10, 9 * MIB] {
        for path in ["ours", "theirs"] {
            let mut writer = direct.writer(path).unwrap();
            writer.write(&pattern(bytes)).unwrap();
            writer.finish().unwrap();
        }
        let path = format!("out/{bytes}");
        direct.publish("ours", &path).unwrap();
        store.publish("ours", &path).unwrap();
        assert_fails!(store.publish("theirs", &path), AlreadyExists);
    }
    assert_eq!(proxy.requests().into_iter().find(|line| !line.starts_with("HEAD")), None);
}
