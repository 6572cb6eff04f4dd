//! What a folder and a bucket must both do.

use std::sync::Barrier;
use std::thread;

use lockstep_store::{Bytes, Error, Owned, Result, Store};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::fixtures::{MIB, assert_fails, paths, pattern};

on_every_backend!(
    put_replaces_and_create_does_not,
    what_is_absent_is_not_found,
    one_of_32_racing_creates_wins,
    one_of_32_racing_publishes_wins,
    the_atomicity_check_passes_and_leaves_nothing,
    a_listing_is_recursive_sorted_and_agrees_with_head,
    a_sample_of_names_is_bounded_and_does_not_descend,
    a_listing_can_begin_at_a_name,
    odd_names_survive,
    a_range_is_appended,
    a_range_of_a_rewritten_object_is_not_read,
    a_streamed_object_appears_only_when_finished,
    a_dropped_writer_leaves_the_old_object,
    a_published_object_outlives_its_source,
    publishing_never_replaces,
    publishing_again_succeeds_only_for_the_same_object,
    only_the_clusters_own_files_are_deleted,
    a_deleted_source_publishes_nothing,
    deleting_a_folder_spares_its_neighbours,
    paths_cannot_leave_the_store,
);

fn put_replaces_and_create_does_not(store: &Store) {
    store.create("a/b", "first".into()).unwrap();
    assert_fails!(store.create("a/b", "second".into()), AlreadyExists, "a/b");
    assert_eq!(store.get("a/b").unwrap(), "first");
    store.put("a/b", Bytes::new()).unwrap();
    assert_fails!(store.create("a/b", "third".into()), AlreadyExists);
    assert_eq!(store.get("a/b").unwrap(), "");
}

fn a_listing_can_begin_at_a_name(store: &Store) {
    for path in ["log/009", "log/010", "log/011", "log/012", "log/100", "logs/200"] {
        store.put(path, "entry".into()).unwrap();
    }
    assert_eq!(store.list_since("log", "011").unwrap(), store.list("log").unwrap()[2..]);
    assert_eq!((store.list_since("log", "101"), store.list_since("none", "0")), (Ok(vec![]), Ok(vec![])));
}

fn what_is_absent_is_not_found(store: &Store) {
    store.put("folder/object", "x".into()).unwrap();
    for path in ["missing", "missing/too", "folder", "folder/object/under"] {
        assert_fails!(store.get(path), NotFound, path);
        assert_fails!(store.head(path), NotFound, path);
    }
    assert!(paths(store, "missing").is_empty());
    assert!(paths(store, "folder/object").is_empty());
    store.delete("missing/too").unwrap();
    store.delete_folder("missing").unwrap();
    store.remove_folder_if_empty("missing").unwrap();
}

/// Races `write(racer, path)`, which must write the racer's number, for each of ten paths. On a folder
/// the rounds take turns, which makes for closer races. On SeaweedFS they overlap, because it takes over
/// 20 s to answer the losers of one.
fn assert_one_winner(store: &Store, write: impl Fn(usize, &str) -> Result<()> + Sync) {
    // Each racer has a connection or two, which is more than many systems allow by default.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();

    let round = &|path: String| {
        let start = Barrier::new(32);
        let wins = &|racer| {
            start.wait();
            match write(racer, &path) {
                Err(Error::AlreadyExists(_)) => false,
                outcome => outcome.map(|()| true).unwrap(),
            }
        };
        let winners: Vec<usize> = thread::scope(|scope| {
            let racers: Vec<_> = (0..32).map(|i| scope.spawn(move || wins(i).then_some(i))).collect();
            racers.into_iter().filter_map(|racer| racer.join().unwrap()).collect()
        });
        assert_eq!(winners.len(), 1, "{path} was won by {winners:?}");
        assert_eq!(store.get(&path).unwrap(), winners[0].to_string());
    };
    thread::scope(|scope| {
        for number in 0..10 {
            let play = move || round(format!("round-{number}/prize"));
            if store.is_local() { play() } else { drop(scope.spawn(play)) }
        }
    });
}

fn one_of_32_racing_creates_wins(store: &Store) {
    assert_one_winner(store, |racer, path| store.create(path, racer.to_string().into()));
}

fn one_of_32_racing_publishes_wins(store: &Store) {
    for racer in 0..32 {
        store.put(&format!("staged/{racer}"), racer.to_string().into()).unwrap();
    }
    assert_one_winner(store, |racer, path| store.publish(&format!("staged/{racer}"), path).map(drop));
}

fn the_atomicity_check_passes_and_leaves_nothing(store: &Store) {
    store.check_atomic_create().unwrap();
    assert!(paths(store, "").is_empty());
}

fn a_listing_is_recursive_sorted_and_agrees_with_head(store: &Store) {
    for path in ["in/z", "in/deep/er/y", "in/a", "in/deep.tsv", "inn/other", "top"] {
        store.put(path, path.into()).unwrap();
    }
    assert_eq!(paths(store, "in"), ["in/a", "in/deep.tsv", "in/deep/er/y", "in/z"]);
    assert_eq!(paths(store, "in/"), paths(store, "in"));
    assert_eq!(paths(store, "").len(), 6);
    for object in store.list("").unwrap() {
        assert_eq!(object.bytes, object.path.len() as u64);
        assert_eq!(store.head(&object.path).unwrap(), object);
    }
}

fn a_sample_of_names_is_bounded_and_does_not_descend(store: &Store) {
    for path in ["top/a", "top/b", "top/c/1", "top/c/2", "topping"] {
        store.put(path, "x".into()).unwrap();
    }
    assert_eq!(store.sample_names("top", 10).unwrap(), ["a", "b", "c"]);
    assert_eq!(store.sample_names("top/", 2).unwrap().len(), 2);
    assert_eq!(store.sample_names("", 10).unwrap(), ["top", "topping"]);
    for folder in ["missing", "topping"] {
        assert!(store.sample_names(folder, 10).unwrap().is_empty());
    }
}

fn odd_names_survive(store: &Store) {
    for name in ["a b", "#1", "100%", "%41", "[x]{y}", "q?a=b&c", "a+b", "*", "größe", "<&>"] {
        let (staged, published) = (format!("{name}/{name}"), format!("{name}/out {name}"));
        store.put(&staged, name.into()).unwrap();
        store.publish(&staged, &published).unwrap();
        store.delete(&staged).unwrap();
        assert_eq!(paths(store, name), [published.as_str()]);
        assert_eq!(store.get(&published).unwrap(), name);
    }
}

fn a_range_is_appended(store: &Store) {
    store.put("digits", "0123456789".into()).unwrap();
    let object = store.head("digits").unwrap();
    let mut bytes = Vec::with_capacity(100);
    for range in [7..10, 4..4, 0..2] {
        store.read_range(&object, range, &mut bytes).unwrap();
    }
    assert_fails!(store.read_range(&object, 5..11, &mut bytes), Refused);
    assert_eq!(bytes, b"78901");
}

fn a_range_of_a_rewritten_object_is_not_read(store: &Store) {
    store.put("input", "0123456789".into()).unwrap();
    let object = store.head("input").unwrap();
    // A file's time is only as fine as the kernel's tick.
    thread::sleep(std::time::Duration::from_millis(20));
    let mut bytes = b"kept".to_vec();
    for rewritten in ["9876543210", "longer than before", "tiny", ""] {
        store.put("input", rewritten.into()).unwrap();
        assert_fails!(store.read_range(&object, 6..9, &mut bytes), Changed, "input");
        assert_fails!(store.read_range(&object, 0..0, &mut bytes), Changed, "input");
    }
    store.delete("input").unwrap();
    assert_fails!(store.read_range(&object, 6..9, &mut bytes), NotFound);
    assert_eq!(bytes, b"kept");
}

fn a_streamed_object_appears_only_when_finished(store: &Store) {
    for bytes in [0, 1, 8 * MIB, 16 * MIB, 25 * MIB + 3] {
        let (path, content) = (format!("{bytes}/object"), pattern(bytes));
        let mut writer = store.writer(&path).unwrap();
        content.chunks(3 * MIB + 1).for_each(|chunk| writer.write(chunk).unwrap());
        assert_fails!(store.head(&path), NotFound);
        assert!(paths(store, &bytes.to_string()).is_empty());
        assert_eq!(writer.finish().unwrap(), bytes as u64);

        assert!(store.get(&path).unwrap() == content, "{bytes} bytes came back wrong");
        let (object, mut tail) = (store.list(&bytes.to_string()).unwrap().remove(0), Vec::new());
        store.read_range(&object, object.bytes / 2..object.bytes, &mut tail).unwrap();
        assert!(tail == content[bytes / 2..]);
    }
}

fn a_dropped_writer_leaves_the_old_object(store: &Store) {
    store.put("object", "old".into()).unwrap();
    store.writer("object").unwrap().write(&pattern(9 * MIB)).unwrap();
    assert_eq!(paths(store, ""), ["object"]);
    assert_eq!(store.get("object").unwrap(), "old");
}

fn a_published_object_outlives_its_source(store: &Store) {
    for bytes in [0, 10, 9 * MIB] {
        let (path, content) = (format!("out/{bytes}"), pattern(bytes));
        let mut writer = store.writer("staging/part").unwrap();
        writer.write(&content).unwrap();
        writer.finish().unwrap();
        store.publish("staging/part", &path).unwrap();
        store.delete_folder("staging").unwrap();
        assert!(store.get(&path).unwrap() == content, "{bytes} bytes came back wrong");
    }
}

fn publishing_again_succeeds_only_for_the_same_object(store: &Store) {
    for bytes in [1, 9 * MIB] {
        for (path, last_byte) in [("ours", 1), ("theirs", 2)] {
            let mut writer = store.writer(path).unwrap();
            writer.write(&pattern(bytes - 1)).unwrap();
            writer.write(&[last_byte]).unwrap();
            writer.finish().unwrap();
        }
        let path = format!("out/{bytes}");
        store.publish("ours", &path).unwrap();
        store.publish("ours", &path).unwrap();
        assert_fails!(store.publish("theirs", &path), AlreadyExists);
    }
}

fn only_the_clusters_own_files_are_deleted(store: &Store) {
    let theirs = [
        "job/graph/1-0",
        "job/graph/2024-11",
        "job/in/edges.tsv",
        "job/notes",
        "job2/graph/1-0.0000000000000007",
    ];
    for path in
        theirs.iter().chain(&["job/graph/1-0.0000000000000007", "job/checkpoints/1-5/0.0000000000000007"])
    {
        store.put(path, "x".into()).unwrap();
    }
    for folder in ["job", "missing", "job/notes"] {
        store.delete_own(folder, Owned::Job { key: 7 }).unwrap();
    }
    assert_eq!(paths(store, ""), theirs);
}

fn publishing_never_replaces(store: &Store) {
    store.put("staged", "new".into()).unwrap();
    for content in ["old", ""] {
        store.put("out", content.into()).unwrap();
        assert_fails!(store.publish("staged", "out"), AlreadyExists);
        assert_eq!(store.get("out").unwrap(), content);
    }
}

fn a_deleted_source_publishes_nothing(store: &Store) {
    store.put("out/there", "x".into()).unwrap();
    assert_fails!(store.publish("staging/gone", "out/new"), NotFound, "staging/gone");
    assert_fails!(store.publish("staging/gone", "out/there"), NotFound, "staging/gone");
    assert_eq!(paths(store, ""), ["out/there"]);
}

fn deleting_a_folder_spares_its_neighbours(store: &Store) {
    for path in ["job-1/a", "job-1/deep/b", "job-10/a", "job-1.claim"] {
        store.put(path, "x".into()).unwrap();
    }
    store.delete_folder("job-1").unwrap();
    store.remove_folder_if_empty("job-10").unwrap();
    assert_eq!(paths(store, ""), ["job-1.claim", "job-10/a"]);
}

fn paths_cannot_leave_the_store(store: &Store) {
    assert_fails!(store.put("a/../../b", "x".into()), Refused);
    assert_fails!(store.get("/etc/passwd"), Refused);
}

#[test]
fn the_work_of_sending_to_a_bucket_is_counted() {
    let store = crate::fixtures::bucket();
    let before = store.background_time();
    store.put("object", pattern(9 * MIB)).unwrap();
    assert!(store.background_time() > before);
}
