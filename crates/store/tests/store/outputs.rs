//! The folders around an output: who may have made them, and what may be written once they are gone.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::sync::mpsc;
use std::thread;

use lockstep_store::Store;
use lockstep_store::outputs::while_staging_lasts;
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::fixtures::{Proxied, assert_fails, bucket, folder, names_in, paths, proxied_bucket, with_tokens};

const STAGING: &str = ".out.lockstep/staging-1";

on_every_backend!(
    a_peek_reads_no_more_than_it_asks_for,
    a_published_file_is_removed_only_while_the_eraser_exists,
    a_label_is_published_with_its_empty_object
);

fn a_published_file_is_removed_only_while_the_eraser_exists(store: &Store) {
    store.put("staging/7/eraser", "only this has a 7".into()).unwrap();
    for name in ["out/first", "out/second"] {
        store.put(name, "part".into()).unwrap();
    }
    (0..2).for_each(|_| store.unpublish("staging/7/eraser", "out/first").unwrap());
    store.delete_folder("staging/7").unwrap();
    assert_fails!(store.unpublish("staging/7/eraser", "out/second"), NotFound);
    assert_eq!(paths(store, ""), ["out/second"]);
    assert_eq!(store.get("out/second").unwrap(), "part");
}

#[test]
fn a_deletion_that_reaches_the_bucket_late_spares_the_part_that_has_been_published_since() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    direct.put("staging/7/eraser", "only this has a 7".into()).unwrap();
    direct.put("out/part", "part".into()).unwrap();
    let (sender, held) = mpsc::channel();
    proxy.hold_requests(move |line| {
        line.starts_with("DELETE") && line.contains("/out/part") && sender.send(()).is_ok()
    });
    let zombie = thread::spawn(move || store.unpublish("staging/7/eraser", "out/part"));
    held.recv().unwrap();
    direct.put("out/part", "part".into()).unwrap();
    proxy.heal();
    assert_fails!(zombie.join().unwrap(), AlreadyExists);
    assert_eq!(direct.get("out/part").unwrap(), "part");
}

fn a_label_is_published_with_its_empty_object(store: &Store) {
    store.put_labelled("staged", r#"["a",{"b":1}]"#).unwrap();
    store.put("plain", "".into()).unwrap();
    store.publish("staged", "published").unwrap();
    assert_eq!(store.get("published").unwrap(), "");
    assert_eq!(["published", "plain"].map(|path| store.label(path).unwrap()), [r#"["a",{"b":1}]"#, ""]);
    assert_fails!(store.label("absent"), NotFound);
}

#[test]
fn without_its_token_every_call_to_a_folder_is_an_outage_that_names_the_token() {
    let (folder, site) = folder();
    let open = |path: &str| Store::open(&format!("{}/{path}", site.url())).unwrap();
    site.put("file", "".into()).unwrap();
    site.put("bare/staged", "".into()).unwrap();
    for path in ["missing", "file", "bare", &"x".repeat(300)] {
        let parent = open(path).proving(&with_tokens(&["token", "claims/claim"]));
        let calls = [
            parent.put("claims/claim", "".into()),
            parent.publish("staged", "out/part").map(drop),
            parent.list("out").map(drop),
            parent.head("staged").map(drop),
            parent.check_output("out"),
            parent.make_staging("staging", "out"),
            parent.delete("staged"),
        ];
        for error in calls.map(Result::unwrap_err) {
            assert!(error.lacks_token() && error.to_string().ends_with(&format!("{path}/token")), "{error}");
        }
    }
    assert_eq!(names_in(folder.path()), ["bare", "file"]);
    assert_eq!(names_in(&folder.path().join("bare")), ["staged"]);

    site.put("bare/claims/claim", "".into()).unwrap();
    let parent = open("bare").proving(&with_tokens(&["token", "claims/claim"]));
    parent.publish("staged", "out/part").unwrap();
    assert_fails!(parent.head("absent"), NotFound, &format!("{}/bare/absent", site.url()));
}

#[test]
fn under_a_mount_that_keeps_coming_and_going_no_call_acts_on_the_bare_point() {
    let (folder, site) = folder();
    let [point, disk, bare, next] = ["point", "disk", "bare", "next"].map(|name| folder.path().join(name));
    for path in ["disk/token", "disk/staged", "bare/staged"] {
        site.put(path, "".into()).unwrap();
    }
    let parent = Store::open(point.to_str().unwrap()).unwrap().proving(&with_tokens(&["token"]));
    let (mut successes, mut outages) = (0, 0);
    let is_over = std::sync::atomic::AtomicBool::new(false);
    let is_running = |_: &_| !is_over.load(std::sync::atomic::Ordering::Relaxed);
    let mut wrong = Vec::new();
    thread::scope(|scope| {
        // A link that is turned back and forth stands for the mount, which a test may not make.
        scope.spawn(|| {
            for target in [&disk, &bare].into_iter().cycle().take_while(is_running) {
                symlink(target, &next).unwrap();
                fs::rename(&next, &point).unwrap();
            }
        });
        while (successes < 100 || outages < 100) && wrong.is_empty() {
            let name = successes + outages;
            let calls = [
                parent.put(&format!("claims/{name}"), "".into()),
                parent.publish("staged", &format!("out/{name}")).map(drop),
                parent.head("token").map(drop),
            ];
            for outcome in calls {
                match outcome {
                    Ok(()) => successes += 1,
                    Err(error) if error.lacks_token() => outages += 1,
                    Err(error) => wrong.push(error),
                }
            }
        }
        is_over.store(true, std::sync::atomic::Ordering::Relaxed);
    });
    assert_eq!((wrong, names_in(&bare)), (vec![], vec!["staged".to_owned()]));
}

fn a_peek_reads_no_more_than_it_asks_for(store: &Store) {
    store.put("claim", "content".into()).unwrap();
    assert_eq!([0, 4, 100].map(|most| store.peek("claim", most).unwrap()), ["", "cont", "content"]);
    assert_fails!(store.peek("absent", 1), NotFound);
}

#[test]
fn a_peek_neither_waits_for_a_pipe_nor_reads_a_device() {
    let (folder, store) = folder();
    mkfifoat(CWD, folder.path().join("pipe"), Mode::RWXU).unwrap();
    symlink("/dev/zero", folder.path().join("device")).unwrap();
    assert_fails!(store.peek("pipe", 1), NotFound);
    assert_fails!(store.peek("device", 1), NotFound);
}

fn staging_in(parent: &Store) -> Store {
    parent.put(".out.lockstep/claim-1", "".into()).unwrap();
    let staging = Store::at(&format!("{}/{STAGING}", parent.url()).into()).unwrap();
    parent.make_staging(STAGING, "out").unwrap();
    staging
}

#[test]
fn a_staging_folder_is_no_more_open_than_its_output_and_no_write_makes_it_again() {
    let (folder, parent) = folder();
    fs::create_dir(folder.path().join("out")).unwrap();
    fs::set_permissions(folder.path().join("out"), Permissions::from_mode(0o700)).unwrap();
    let staging = staging_in(&parent);
    assert_eq!(fs::metadata(staging.url()).unwrap().mode() & 0o777, 0o700);
    staging.put("1-1/part", "rows".into()).unwrap();
    parent.delete_folder(".out.lockstep").unwrap();
    assert_fails!(staging.put("1-1/part", "rows".into()), Unavailable, "is gone");
    assert_eq!(names_in(folder.path()), ["out"]);
}

#[test]
fn a_write_that_races_with_the_deletion_of_its_staging_folder_never_makes_that_again() {
    for _ in 0..100 {
        let (folder, parent) = folder();
        let staging = staging_in(&parent);
        thread::scope(|scope| {
            scope.spawn(|| (0..).find(|nth| staging.put(&format!("{nth}/a/part"), "".into()).is_err()));
            while names_in(staging.url().as_ref()).is_empty() {}
            // Unlike a deletion, a rename cannot be held up by new files.
            fs::rename(staging.url(), folder.path().join("deleted")).unwrap();
        });
        assert_eq!(names_in(&folder.path().join(".out.lockstep")), ["claim-1"]);
    }
}

#[test]
fn in_a_bucket_a_part_that_is_staged_too_late_is_taken_back_and_the_next_is_not_begun() {
    let staging = bucket();
    staging.make_staging("", "").unwrap();
    let write = || staging.put("1-1/part", "rows".into()).unwrap();
    while_staging_lasts(&staging, "1-1", write).unwrap();
    let overtaken = || {
        staging.delete_folder("").unwrap();
        write();
    };
    assert_fails!(while_staging_lasts(&staging, "1-1", overtaken), Unavailable, "is gone");
    assert_fails!(while_staging_lasts(&staging, "1-2", || panic!("it is begun")), Unavailable, "is gone");
    assert_eq!(paths(&staging, ""), [""; 0]);
}

#[test]
fn a_link_in_place_of_the_folder_of_claims_is_refused() {
    let (folder, parent) = folder();
    symlink(".", folder.path().join(".out.lockstep")).unwrap();
    assert_fails!(parent.check_output("out"), Refused, "is a link");
}

#[test]
fn each_look_at_an_outputs_folder_counts_as_a_call() {
    let looks: [fn(&Store) -> bool; 3] = [
        |folder| folder.check_output("out").is_ok(),
        |folder| folder.proving(&with_tokens(&["token"])).check_in_place().is_ok(),
        |folder| folder.make_staging(STAGING, "out").is_ok(),
    ];
    for (nth, look) in looks.into_iter().enumerate() {
        let (_site, store) = folder();
        let (url, began) = (store.url().to_owned(), std::time::Instant::now());
        let is_under_way =
            move || lockstep_store::calls::FOLDER_CALLS.places().values().any(|it| **it == url);
        let watcher = thread::spawn(move || while !is_under_way() {});
        while !watcher.is_finished() {
            look(&store);
            assert!(began.elapsed().as_secs() < 60, "look {nth} is not timed");
        }
    }
}

#[test]
fn an_editors_lock_does_not_fail_the_listing_of_an_output() {
    let (root, store) = folder();
    store.put("out/part", "".into()).unwrap();
    symlink("user@host.123", root.path().join("out/.#notes")).unwrap();
    assert_eq!(paths(&store, "out"), ["out/part"]);
    symlink("nowhere", root.path().join("out/other")).unwrap();
    assert_fails!(store.list("out"), Refused);
}
