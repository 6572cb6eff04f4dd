//! A backup holds a store as its cluster could have left it, in a folder or in a bucket.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use lockstep_store::backup::back_up;
use lockstep_store::{Bytes, Store};

use crate::fixtures::{MIB, assert_fails, bucket, folder, pattern};

fn within(place: &Store, name: &str) -> Store {
    Store::open(&format!("{}/{name}", place.url())).unwrap()
}

fn found(store: &Store) {
    ["identity", "log/000000000000"].iter().for_each(|&it| store.put(it, it.into()).unwrap());
    store.create_private("secret", "key".into()).unwrap();
}

fn contents(store: &Store) -> BTreeMap<String, Bytes> {
    store.list("").unwrap().into_iter().map(|it| (it.path.clone(), store.get(&it.path).unwrap())).collect()
}

#[test]
fn a_backup_passes_between_folders_and_buckets_with_its_large_files_and_labels() {
    let ((_first, first), second, third, (_last, last)) = (folder(), bucket(), bucket(), folder());
    found(&first);
    first.put("jobs/a/graph/0-1", pattern(17 * MIB + 5)).unwrap();
    first.put_labelled("clients/a/result/_SUCCESS", "a receipt").unwrap();
    for (store, copy) in [(&first, &second), (&second, &third), (&third, &last)] {
        assert_eq!(back_up(store, copy, &|why| panic!("{why}")).unwrap().files, 5);
    }
    assert!(contents(&last) == contents(&first));
    assert_eq!(last.label("clients/a/result/_SUCCESS").unwrap(), "a receipt");
    assert_eq!(fs::metadata(format!("{}/secret", last.url())).unwrap().mode() & 0o077, 0);
}

#[test]
fn a_backup_on_a_disk_keeps_versions_and_rights_and_passes_over_a_pipe() {
    let (_site, site) = folder();
    let (store, copy) = (within(&site, "store"), within(&site, "copy"));
    found(&store);
    fs::set_permissions(format!("{}/identity", store.url()), Permissions::from_mode(0o640)).unwrap();
    let files = store.list("").unwrap();
    assert!(Command::new("mkfifo").arg(format!("{}/pipe", store.url())).status().unwrap().success());
    back_up(&store, &copy, &|_| ()).unwrap();
    assert_eq!(copy.list("").unwrap(), files);
    let mode = |path| fs::metadata(format!("{}/{path}", copy.url())).unwrap().mode() & 0o777;
    assert_eq!(["", "identity", "secret"].map(mode), [0o700, 0o640, 0o600]);
}

#[test]
fn a_backup_replaces_nothing_and_does_not_leave_out_a_folder_whose_disk_is_away() {
    let (_site, site) = folder();
    let store = within(&site, "store");
    found(&store);
    site.put("used/file", "mine".into()).unwrap();
    for (name, why) in [("used", "not empty"), ("used/file", "not empty"), ("store/copy", "outside it")] {
        let error = back_up(&store, &within(&site, name), &|_| ()).unwrap_err();
        assert!(error.to_string().contains(why), "{error}");
    }
    symlink("/nowhere/jobs", format!("{}/jobs", store.url())).unwrap();
    assert_fails!(back_up(&store, &within(&site, "copy"), &|_| ()), Refused, "no whole backup");
}

/// The writer saves a checkpoint, logs it, and then deletes the one before, as a cluster does.
#[test]
fn the_log_of_a_backup_names_only_files_that_it_has_however_the_store_changes() {
    let (_site, site) = folder();
    let (store, logged) = (within(&site, "store"), AtomicU64::new(0));
    found(&store);
    store.put("log/coordinator.log", "a user's file".into()).unwrap();
    let checkpoint = |nth: u64| (0..4).map(move |part| format!("jobs/a/checkpoints/{nth}/{part}"));
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for nth in 1..=60 {
                checkpoint(nth).for_each(|path| store.put(&path, pattern(64 << 10)).unwrap());
                store.create(&format!("log/{nth:012}"), "entry".into()).unwrap();
                logged.store(nth, Ordering::SeqCst);
                checkpoint(nth - 1).for_each(|path| store.delete(&path).unwrap());
            }
        });
        for round in 0.. {
            let (is_last, before) = (writer.is_finished(), logged.load(Ordering::SeqCst));
            let copy = within(&site, &format!("copy-{round}"));
            back_up(&store, &copy, &|_| ()).unwrap();
            let newest = copy.list("log").unwrap().len() as u64 - 2;
            assert!(newest >= before && copy.head(&format!("log/{newest:012}")).is_ok());
            assert!(newest == 0 || checkpoint(newest).all(|path| copy.head(&path).is_ok()), "{newest}");
            if is_last {
                break;
            }
        }
    });
}
