//! One request stalls, and takes effect only when the test lets it.

use std::thread;
use std::time::{Duration, Instant};

use lockstep_store::{Error, Result, Store};
use lockstep_testkit::{Direction, Proxy, S3Server, Stall};

use crate::fixtures::{MIB, Proxied, assert_fails, paths, pattern, proxied_bucket};

const STAGING: &str = ".out.lockstep/staging-0123456789abcdef";
const MARKER: &str = ".out.lockstep/staging-0123456789abcdef/success-1";
const SEGMENT: &str = "jobs/a/checkpoints/1-2/3.0123456789abcdef";

/// Without a duplicate, a stalled request is given up after this long at the earliest.
const SILENCE_LIMIT: Duration = Duration::from_secs(20);

/// Ends the stall, and waits until the server has answered what was held.
fn let_it_land(proxy: &Proxy) {
    assert!(proxy.has_stalled(), "no such request was sent: {:?}", proxy.requests());
    let (before, began) = (proxy.bytes_carried(Direction::FromTarget), Instant::now());
    proxy.heal();
    while proxy.bytes_carried(Direction::FromTarget) == before && began.elapsed() < Duration::from_secs(1) {
        thread::sleep(Duration::from_millis(10));
    }
}

/// The loser of an upload's start is aborted in the background.
fn await_uploads(store: &Store, count: usize, case: &str) {
    let began = Instant::now();
    while S3Server::shared().incomplete_uploads(store.url()) != count {
        assert!(began.elapsed() < SILENCE_LIMIT, "{case}: {:?}", store.list_uploads(""));
        thread::sleep(Duration::from_millis(50));
    }
}

/// Makes every kind of request that a job does, and checks each answer.
fn act_as_a_job(store: &Store) -> Result<()> {
    let content = pattern(9 * MIB);
    match store.create("log/000000000001", "entry".into()) {
        Ok(()) | Err(Error::AlreadyExists(_)) => assert_eq!(store.get("log/000000000001")?, "entry"),
        Err(error) => return Err(error),
    }
    let mut writer = store.writer(SEGMENT)?;
    writer.write(&content)?;
    writer.finish()?;
    let (segment, mut read) = (store.head(SEGMENT)?, b"kept".to_vec());
    store.read_range(&segment, 5..segment.bytes, &mut read)?;
    assert!(read == [b"kept", &content[5..]].concat());
    store.put(".out.lockstep/claim-0123456789abcdef", "claim".into())?;
    let (staged, mut writer) = store.stage(STAGING, &format!("{}/out/part", store.url()))?;
    writer.write(b"rows")?;
    writer.finish()?;
    store.publish("log/000000000001", &format!("{STAGING}/trial"))?;
    store.publish(&staged, "out/part")?;
    store.put_labelled(MARKER, "receipt")?;
    store.publish(MARKER, "out/_SUCCESS")?;
    assert_eq!(store.label("out/_SUCCESS")?, "receipt");
    assert_eq!(store.list("out")?.len(), 2);
    store.delete_folder(STAGING)?;
    store.delete(".out.lockstep/claim-0123456789abcdef")
}

#[test]
fn a_stalled_request_of_any_kind_is_sent_again_and_changes_nothing_that_counts_when_it_lands() {
    let kinds = [
        ("PUT", "/log/"),
        ("GET", "/log/"),
        ("HEAD", SEGMENT),
        ("GET", "list-type"),
        ("PUT", "cdef?partNumber=1"),
        ("POST", "cdef?uploadId"),
        ("PUT", "part.lockstep-upload-"),
        ("PUT", "part?partNumber"),
        ("POST", "part?uploadId"),
        ("PUT", "/trial"),
        ("POST", "?delete"),
        ("POST", "part?uploads"),
        ("POST", "_SUCCESS?uploads"),
        ("PUT", "_SUCCESS?partNumber"),
        ("POST", "_SUCCESS?uploadId"),
        ("POST", "claim-0123456789abcdef?uploads"),
        ("PUT", "claim-0123456789abcdef?partNumber"),
        ("POST", "claim-0123456789abcdef?uploadId"),
    ];
    let check = |stall, (method, fragment): (&'static str, &'static str)| {
        let Proxied { proxy, store, direct } = proxied_bucket();
        let case = format!("{stall:?} of {method} {fragment}");
        proxy.stall_next(stall, move |line| line.starts_with(method) && line.contains(fragment));
        act_as_a_job(&store).expect(&case);
        let_it_land(&proxy);
        assert_eq!(paths(&direct, "out"), ["out/_SUCCESS", "out/part"], "{case}");
        assert_eq!(direct.get("out/part").unwrap(), "rows", "{case}");
        assert!(direct.get(SEGMENT).unwrap() == pattern(9 * MIB), "{case}");
        assert_eq!(paths(&direct, ".out.lockstep").iter().find(|it| it.contains("claim-")), None, "{case}");
        await_uploads(&direct, 0, &case);
    };
    thread::scope(|scope| {
        for stall in [Stall::Request, Stall::Reply] {
            for kinds in kinds.chunks(4) {
                scope.spawn(move || kinds.iter().for_each(|&kind| check(stall, kind)));
            }
        }
    });
}

#[test]
fn a_late_completion_changes_nothing_in_a_folder_that_the_next_job_uses() {
    for is_place_taken in [false, true] {
        let Proxied { proxy, store, direct } = proxied_bucket();
        proxy.stall_next(Stall::Request, |line| line.starts_with("POST") && line.contains("part?uploadId"));
        act_as_a_job(&store).unwrap();
        direct.delete_folder("out").unwrap();
        let (staged, mut writer) = direct.stage(STAGING, &format!("{}/out/part", direct.url())).unwrap();
        writer.write(b"the next job's rows").unwrap();
        writer.finish().unwrap();
        if is_place_taken {
            direct.publish(&staged, "out/part").unwrap();
        }
        let_it_land(&proxy);
        assert_eq!(paths(&direct, "out").len(), usize::from(is_place_taken));
        direct.publish(&staged, "out/part").unwrap();
        assert_eq!(direct.get("out/part").unwrap(), "the next job's rows");
    }
}

/// A server keeps the first leader's requests for as long as it likes, and another leader ends the job.
#[test]
fn a_marker_or_a_claim_that_reaches_the_server_after_its_job_has_ended_is_not_made() {
    const CLAIM: &str = ".out.lockstep/claim-0123456789abcdef";
    type Call = fn(&Store) -> Result<()>;
    let calls: [(&str, Call); 2] = [
        ("_SUCCESS", |store| store.publish(MARKER, "out/_SUCCESS").map(drop)),
        ("/claim-", |store| store.put(CLAIM, "claim".into())),
    ];
    for (name, call) in calls {
        let Proxied { proxy, store, direct } = proxied_bucket();
        direct.put_labelled(MARKER, "receipt").unwrap();
        let creates = move |line: &str| {
            line.contains(name)
                && (line.starts_with("POST") && line.contains("uploadId")
                    || line.starts_with("PUT") && !line.contains('?'))
        };
        proxy.hold_requests(creates);
        let zombie = thread::spawn(move || call(&store));
        while !proxy.requests().iter().any(|line| creates(line)) {
            thread::sleep(Duration::from_millis(10));
        }
        call(&direct).unwrap();
        direct.delete_folder(STAGING).unwrap();
        direct.delete(CLAIM).unwrap();
        direct.delete_folder("out").unwrap();
        // A server that has begun a copy no longer needs its source. Bringing that back stands for such a server.
        direct.put_labelled(MARKER, "receipt").unwrap();
        direct.put("out/part-00000.tsv", "the next job's first part".into()).unwrap();
        proxy.heal();
        assert!(zombie.join().unwrap().is_err(), "{name}");
        assert_eq!(paths(&direct, ""), [MARKER, "out/part-00000.tsv"]);
    }
}

#[test]
fn the_twin_of_a_lost_workers_upload_is_aborted_and_another_programs_data_is_not() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    let stage = |store: &Store, folder: &str, rows: &[u8]| {
        let (staged, mut writer) = store.stage(folder, &format!("{}/out/part", store.url())).unwrap();
        writer.write(rows).unwrap();
        writer.finish().map(|_| staged).unwrap()
    };
    stage(&direct, "another", b"another program's rows");
    let others = direct.list_uploads("out").unwrap();
    proxy.stall_next(Stall::Reply, |line| line.contains("part?uploads"));
    let staged = stage(&store, STAGING, b"rows");
    proxy.refuse();
    await_uploads(&direct, 3, "before the commit");
    direct.publish(&staged, "out/part").unwrap();
    await_uploads(&direct, 1, "after the commit");
    thread::sleep(Duration::from_secs(1));
    assert_eq!(
        (direct.list_uploads("out").unwrap(), direct.get("out/part").unwrap()),
        (others, "rows".into())
    );
}

#[test]
fn each_step_of_a_large_first_part_is_sent_again_and_what_the_loser_begins_goes_with_the_staging() {
    let source = &format!("{STAGING}/1-1-1/part-00000.tsv");
    let steps =
        ["1-1-1/part-00000.tsv?uploads", "out/part-00000.tsv?partNumber", "out/part-00000.tsv?uploadId"];
    for step in steps {
        let Proxied { proxy, store, direct } = proxied_bucket();
        proxy.stall_next(Stall::Reply, move |line| line.contains(step));
        let mut writer = store.writer(source).unwrap();
        writer.write(&pattern(9 * MIB)).and_then(|()| writer.finish()).expect(step);
        store.publish(source, "out/part-00000.tsv").expect(step);
        assert!(proxy.has_stalled(), "{step}");
        proxy.refuse();
        direct.delete_folder(STAGING).unwrap();
        assert!(direct.get("out/part-00000.tsv").unwrap() == pattern(9 * MIB), "{step}");
        await_uploads(&direct, 0, step);
    }
}

#[test]
fn a_download_that_stalls_goes_on_from_where_it_was_unless_the_object_has_changed() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    let content = pattern(3 * MIB);
    direct.put("object", content.clone()).unwrap();
    let (object, mut read) = (direct.head("object").unwrap(), b"kept".to_vec());
    proxy.stall_next(Stall::Content, |line| line.starts_with("GET"));
    store.read_range(&object, 7..object.bytes - 1, &mut read).unwrap();
    assert!(proxy.has_stalled() && read == [b"kept", &content[7..content.len() - 1]].concat());

    let Proxied { proxy, store, direct } = proxied_bucket();
    direct.put("object", content.clone()).unwrap();
    proxy.stall_next(Stall::Content, |line| line.starts_with("GET"));
    thread::scope(|scope| {
        let reader = scope.spawn(|| store.get("object").unwrap());
        let await_requests = |count| {
            while proxy.requests().len() < count && !reader.is_finished() {
                thread::sleep(Duration::from_millis(1));
            }
        };
        await_requests(1);
        proxy.hold_requests(|_| true);
        while proxy.bytes_carried(Direction::FromTarget) == 0 {
            thread::sleep(Duration::from_millis(1));
        }
        direct.put("object", vec![1; content.len()].into()).unwrap();
        proxy.hold_requests(|_| false);
        await_requests(2);
        thread::sleep(Duration::from_millis(500));
        proxy.heal();
        let read = reader.join().unwrap();
        assert!(read == content || read == vec![1; content.len()], "two versions are mixed");
    });
}

#[test]
fn a_write_or_a_deletion_that_would_do_harm_if_it_came_late_is_never_sent_twice() {
    type Call = fn(&Store) -> Result<()>;
    let calls: [Call; 6] = [
        |store| store.writer(SEGMENT)?.write(&pattern(9 * MIB)),
        |store| store.put("history/a/0000000001", "older".into()),
        |store| store.create("graph/marker", "unfinished".into()),
        |store| store.delete("secret"),
        |store| store.publish("source", "out/part-00000.tsv").map(drop),
        |store| store.publish("source", "out/_SUCCESS").map(drop),
    ];
    thread::scope(|scope| {
        for call in calls {
            scope.spawn(move || {
                let Proxied { proxy, store, direct } = proxied_bucket();
                direct.put("source", "rows".into()).unwrap();
                let is_change = |line: &str| !line.starts_with("HEAD");
                proxy.stall_next(Stall::Request, is_change);
                let call = thread::spawn(move || call(&store));
                thread::sleep(Duration::from_secs(3));
                let changes = Vec::from_iter(proxy.requests().into_iter().filter(|line| is_change(line)));
                assert!(!call.is_finished() && changes.len() <= 1, "{changes:?}");
                proxy.heal();
                call.join().unwrap().unwrap();
            });
        }
    });
}

#[test]
fn the_source_of_a_copy_is_given_up_soon_and_never_sent_twice() {
    let (Proxied { proxy, store, .. }, began) = (proxied_bucket(), Instant::now());
    proxy.stall_next(Stall::Request, |_| true);
    assert_fails!(store.put_labelled(&format!("{STAGING}/success-1"), ""), Unavailable, "no answer");
    assert!(began.elapsed() < SILENCE_LIMIT && proxy.requests().len() <= 1, "{:?}", proxy.requests());
}

#[test]
fn nothing_is_sent_twice_while_the_server_asks_for_a_pause() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    direct.put("stalled", "content".into()).unwrap();
    let count = |name: &str| proxy.requests().iter().filter(|line| line.contains(name)).count();
    proxy.answer_with(503, "SlowDown", |line| line.contains("throttled"));
    proxy.stall_next(Stall::Request, |line| line.contains("stalled"));
    thread::scope(|scope| {
        scope.spawn(|| store.get("throttled"));
        while !store.is_throttling() {
            thread::sleep(Duration::from_millis(1));
        }
        let reader = scope.spawn(|| store.get("stalled"));
        thread::sleep(Duration::from_secs(3));
        assert!(count("stalled") <= 1);
        proxy.turn_away(|_| false);
        assert_eq!(reader.join().unwrap().unwrap(), "content");
    });
}
