//! Objects that are staged for one destination, which on S3 are uploads that publishing completes.

use std::thread;
use std::time::Duration;

use lockstep_store::outputs::published_name;
use lockstep_store::{Owned, Result, Store};
use lockstep_testkit::S3Server;

use crate::fixtures::{MIB, Proxied, assert_fails, bucket, paths, pattern, proxied_bucket};

on_every_backend!(
    a_staged_object_shows_only_once_published_and_outlives_its_staging,
    only_the_object_that_was_published_may_be_published_again,
    deleted_staging_publishes_nothing,
    leaders_that_publish_one_object_at_once_all_succeed,
);

fn stage(store: &Store, folder: &str, destination: &str, content: &[u8]) -> String {
    let (path, mut writer) = store.stage(folder, &format!("{}/{destination}", store.url())).unwrap();
    writer.write(content).unwrap();
    writer.finish().unwrap();
    path
}

fn incomplete_uploads(store: &Store) -> usize {
    S3Server::shared().incomplete_uploads(store.url())
}

fn is_completion(request_line: &str) -> bool {
    request_line.starts_with("POST") && request_line.contains("uploadId=")
}

fn a_staged_object_shows_only_once_published_and_outlives_its_staging(store: &Store) {
    for bytes in [0, 10, 17 * MIB] {
        let (folder, content) = (format!("out-{bytes}"), pattern(bytes));
        let part = format!("{folder}/part");
        stage(store, "staging/abandoned", &part, b"other");
        let staged = stage(store, "staging/chosen", &part, &content);
        assert!(staged.starts_with("staging/chosen/") && published_name(&staged) == "part", "{staged}");
        assert!(paths(store, &folder).is_empty());
        store.publish(&staged, &part).unwrap();
        store.delete_folder("staging").unwrap();
        assert!(store.get(&part).unwrap() == content, "{bytes} bytes came back wrong");
        assert_eq!((paths(store, &folder), paths(store, "staging")), (vec![part], vec![]));
    }
}

fn only_the_object_that_was_published_may_be_published_again(store: &Store) {
    let [ours, theirs] = ["ours", "else"].map(|name| stage(store, name, "out/part", name.as_bytes()));
    store.publish(&ours, "out/part").unwrap();
    store.publish(&ours, "out/part").unwrap();
    assert_fails!(store.publish(&theirs, "out/part"), AlreadyExists);
    assert_eq!(store.get("out/part").unwrap(), "ours");
}

#[test]
fn staged_uploads_share_their_folder_and_a_publication_tells_the_version_that_is_listed() {
    let store = bucket();
    store.put("staging/1/a", "copied".into()).unwrap();
    for (staged, name) in
        [("staging/1/a".into(), "out/a"), (stage(&store, "staging/1", "out/b", b"b"), "out/b")]
    {
        let versions = [(); 2].map(|()| store.publish(&staged, name).unwrap());
        assert_eq!(versions, [(); 2].map(|()| store.list("out").unwrap().pop().map(|it| it.version)));
    }
    assert!(paths(&store, "staging").iter().all(|path| path.matches('/').count() == 2));
}

fn deleted_staging_publishes_nothing(store: &Store) {
    let staged = stage(store, "staging", "out/part", b"part");
    store.delete_folder("staging").unwrap();
    assert_fails!(store.publish(&staged, "out/part"), NotFound, "staging");
    assert!(paths(store, "").is_empty());
}

fn leaders_that_publish_one_object_at_once_all_succeed(store: &Store) {
    let content = pattern(9 * MIB);
    let staged = stage(store, "staging", "out/part", &content);
    thread::scope(|scope| {
        (0..4).for_each(|_| drop(scope.spawn(|| store.publish(&staged, "out/part").unwrap())))
    });
    store.delete_folder("staging").unwrap();
    assert!(store.get("out/part").unwrap() == content);
}

/// Stages `out/part` and publishes it, with `meanwhile` between the last look and the completion.
fn publish_with_a_pause(meanwhile: impl FnOnce(&Store, &str)) -> (Result<()>, Store) {
    let Proxied { proxy, store, direct } = proxied_bucket();
    let staged = stage(&direct, "staging", "out/part", b"part");
    proxy.hold_requests(is_completion);
    let outcome = thread::scope(|scope| {
        let zombie = scope.spawn(|| store.publish(&staged, "out/part").map(drop));
        while !proxy.requests().iter().any(|line| is_completion(line)) {
            assert!(!zombie.is_finished(), "the completion was never sent");
            thread::sleep(Duration::from_millis(1));
        }
        meanwhile(&direct, &staged);
        proxy.heal();
        zombie.join().unwrap()
    });
    (outcome, direct)
}

#[test]
fn a_completion_that_arrives_after_the_staging_was_deleted_publishes_nothing() {
    let (outcome, store) = publish_with_a_pause(|store, _| store.delete_folder("staging").unwrap());
    assert_fails!(outcome, NotFound, "staging");
    assert!(paths(&store, "").is_empty());
}

#[test]
fn a_completion_that_arrives_after_the_output_was_published_and_emptied_publishes_nothing() {
    let (outcome, store) = publish_with_a_pause(|store, staged| {
        store.publish(staged, "out/part").unwrap();
        ["staging", "out"].iter().for_each(|folder| store.delete_folder(folder).unwrap());
    });
    assert_fails!(outcome, NotFound, "staging");
    assert!(paths(&store, "").is_empty());
}

#[test]
fn a_completion_that_arrives_after_its_target_was_written_replaces_nothing() {
    for rival in ["rival", ""] {
        let (outcome, store) = publish_with_a_pause(|store, _| store.put("out/part", rival.into()).unwrap());
        assert_fails!(outcome, AlreadyExists);
        store.delete_folder("staging").unwrap();
        assert_eq!(store.get("out/part").unwrap(), rival);
        assert_eq!(incomplete_uploads(&store), 0);
    }
}

#[test]
fn an_upload_has_a_witness_while_its_completion_is_on_its_way_and_none_afterwards() {
    let (outcome, store) = publish_with_a_pause(|store, staged| {
        let mut uploads = store.list_uploads("out").unwrap();
        uploads.sort_by(|a, b| a.path.cmp(&b.path));
        let [witness, upload] = &uploads[..] else { panic!("{uploads:?}") };
        assert_eq!(witness.path, format!("out/{}{}", lockstep_store::outputs::WITNESS_PREFIX, upload.tag));
        assert!(staged.contains(&upload.tag));
    });
    outcome.unwrap();
    assert_eq!(incomplete_uploads(&store), 0);
}

#[test]
fn a_completion_that_another_leader_overtakes_succeeds_too() {
    let (outcome, store) =
        publish_with_a_pause(|store, staged| _ = store.publish(staged, "out/part").unwrap());
    outcome.unwrap();
    assert_eq!(store.get("out/part").unwrap(), "part");
}

#[test]
fn a_completion_whose_reply_is_lost_is_recognised_and_moves_no_data() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    let staged = stage(&direct, "staging", "out/part", b"part");
    proxy.swallow_replies(1, is_completion);
    store.publish(&staged, "out/part").or_else(|_| store.publish(&staged, "out/part")).unwrap();
    assert_eq!(proxy.replies_left_to_swallow(), 0);
    assert_eq!(direct.get("out/part").unwrap(), "part");
    assert_eq!(proxy.requests().into_iter().find(|line| line.starts_with("PUT")), None);
}

#[test]
fn a_completion_does_not_replace_even_if_the_condition_is_ignored() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    let staged = stage(&direct, "staging", "out/part", b"new");
    direct.put("out/part", "old".into()).unwrap();
    proxy.strip_if_none_match();
    assert_fails!(store.publish(&staged, "out/part"), AlreadyExists);
    assert_eq!(direct.get("out/part").unwrap(), "old");
}

#[test]
fn an_upload_is_published_only_once_and_only_at_its_destination() {
    let store = bucket();
    let staged = stage(&store, "staging", "out/part", b"part");
    assert_fails!(store.publish(&staged, "out/other"), Corrupt, "was not staged to become");
    store.publish(&staged, "out/part").unwrap();
    store.delete("out/part").unwrap();
    assert_fails!(store.publish(&staged, "out/part"), Corrupt, "is gone");
    assert!(paths(&store, "out").is_empty());
}

#[test]
fn deleting_the_staging_frees_finished_uploads_and_those_of_writers_that_died() {
    let store = bucket();
    stage(&store, "staging/1", "out/finished", b"part");
    let (_, mut writer) = store.stage("staging/1", &format!("{}/out/halfway", store.url())).unwrap();
    writer.write(&pattern(9 * MIB)).unwrap();
    std::mem::forget(writer);
    assert_eq!(incomplete_uploads(&store), 2);
    store.delete_folder("staging").unwrap();
    assert_eq!((incomplete_uploads(&store), paths(&store, "")), (0, vec![]));
}

#[test]
fn sweeping_a_clients_folder_frees_the_uploads_of_its_result() {
    let store = bucket();
    let folder = "clients/a/.result.lockstep/staging-0123456789abcdef/1-7-1";
    stage(&store, folder, "clients/a/result/part-00001.parquet", b"part");
    let halfway = format!("{}/clients/a/result/part-00002.parquet", store.url());
    std::mem::forget(store.stage(folder, &halfway).unwrap());
    assert_eq!(incomplete_uploads(&store), 2);
    store.delete_own("clients/a", Owned::Client).unwrap();
    assert_eq!((incomplete_uploads(&store), paths(&store, "")), (0, vec![]));
}

#[test]
fn uploads_are_listed_by_their_folder_and_can_be_aborted_without_their_records() {
    let store = bucket();
    let staged = ["o t&/part", "o t&/inner/part", "o t&2/part"]
        .map(|to| stage(&store, &format!("staging/{to}"), to, b"part"));
    let uploads = store.list_uploads("o t&").unwrap();
    let mut listed = Vec::from_iter(uploads.iter().map(|upload| upload.path.as_str()));
    listed.sort_unstable();
    assert_eq!(listed, ["o t&/inner/part", "o t&/part"]);
    for upload in uploads.iter().chain(&uploads) {
        store.abort_upload(&upload.path, &upload.id).unwrap();
    }
    assert_eq!((store.list_uploads("o t&").unwrap(), incomplete_uploads(&store)), (vec![], 1));
    store.publish(&staged[2], "o t&2/part").unwrap();
}
