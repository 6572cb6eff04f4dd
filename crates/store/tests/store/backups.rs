//! A backup holds a store as its cluster could have left it, in a folder or in a bucket.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use lockstep_protocol::JobId;
use lockstep_store::backup::{self, Cut, Destination, Log, Patience, Totals};
use lockstep_store::{Bytes, Object, Result, Store};

use crate::fixtures::{MIB, assert_fails, bucket, folder, pattern};

/// A log whose entry N names checkpoint N of one job.
struct Checkpoints<'a> {
    store: &'a Store,
    /// What the cluster does just before and just after each cut.
    around_cut: &'a dyn Fn(u64),
}

impl Checkpoints<'_> {
    fn length(&self) -> u64 {
        (0..).take_while(|nth| self.store.head(&format!("log/{nth:012}")).is_ok()).count() as u64
    }
}

impl Log for Checkpoints<'_> {
    fn cut(&self) -> Result<Cut> {
        (self.around_cut)(self.length());
        let length = self.length();
        (self.around_cut)(length);
        let needs = vec![(JobId("a".into()), checkpoint(length - 1).filter(|_| length > 1).collect())];
        Ok(Cut { base: 0, length: Some(length), needs })
    }

    fn mark(&self, _: &Cut, entries: &[Object]) -> Bytes {
        entries.len().to_string().into()
    }

    fn prove(&self, copy: &Store) -> Result<()> {
        copy.head("log/000000000000").map(drop)
    }
}

fn checkpoint(nth: u64) -> impl Iterator<Item = String> {
    (0..4).map(move |part| format!("jobs/a/checkpoints/{nth}/{part}"))
}

/// Saves a checkpoint, logs it, and then deletes the one before, as a cluster does.
fn save_checkpoint(store: &Store, nth: u64) {
    checkpoint(nth).for_each(|path| store.put(&path, pattern(64 << 10)).unwrap());
    store.create(&format!("log/{nth:012}"), "entry".into()).unwrap();
    checkpoint(nth - 1).for_each(|path| store.delete(&path).unwrap());
}

fn back_up_while(store: &Store, copy: &Store, is_restore: bool, around_cut: &dyn Fn(u64)) -> Result<Totals> {
    let to = Destination { store: copy, is_restore, former_owner: None };
    backup::back_up(
        store,
        &to,
        &Checkpoints { store, around_cut },
        &Patience::new(Duration::from_secs(60), &|_| ()),
    )
}

fn back_up(store: &Store, copy: &Store) -> Result<Totals> {
    back_up_while(store, copy, false, &|_| ())
}

fn within(place: &Store, name: &str) -> Store {
    Store::open(&format!("{}/{name}", place.url())).unwrap()
}

fn found(store: &Store) {
    ["identity", "log/000000000000"].iter().for_each(|&it| store.put(it, it.into()).unwrap());
    store.create_private("secret", "key".into()).unwrap();
}

/// A backup has a mark in the place of the secret.
fn content_files(store: &Store) -> Vec<Object> {
    let mut files = store.list("").unwrap();
    files.retain(|file| !["secret", "backup.lockstep"].contains(&&*file.path));
    files
}

fn contents(store: &Store) -> BTreeMap<String, Bytes> {
    content_files(store).into_iter().map(|it| (it.path.clone(), store.get(&it.path).unwrap())).collect()
}

#[test]
fn a_backup_passes_between_folders_and_buckets_with_its_large_files_and_labels() {
    let ((_first, first), second, third, (_last, last)) = (folder(), bucket(), bucket(), folder());
    found(&first);
    first.put("jobs/a/graph/0-1", pattern(17 * MIB + 5)).unwrap();
    first.put_labelled("clients/a/result/_SUCCESS", "a receipt").unwrap();
    for (store, copy) in [(&first, &second), (&second, &third), (&third, &last)] {
        assert_eq!(back_up(store, copy).unwrap().files, 5);
    }
    assert!(contents(&last) == contents(&first));
    assert_eq!(last.label("clients/a/result/_SUCCESS").unwrap(), "a receipt");
    assert_eq!(fs::metadata(format!("{}/identity", last.url())).unwrap().mode() & 0o077, 0);
    assert!(last.head("secret").is_err() && last.head("backup.lockstep").is_ok());
}

#[test]
fn a_backup_on_a_disk_keeps_versions_and_rights_and_passes_over_a_pipe() {
    let (_site, site) = folder();
    let (store, copy) = (within(&site, "store"), within(&site, "copy"));
    found(&store);
    fs::set_permissions(format!("{}/identity", store.url()), Permissions::from_mode(0o640)).unwrap();
    let files = content_files(&store);
    assert!(Command::new("mkfifo").arg(format!("{}/pipe", store.url())).status().unwrap().success());
    back_up(&store, &copy).unwrap();
    assert_eq!(content_files(&copy), files);
    assert!(!fs::exists(format!("{}/pipe", copy.url())).unwrap());
    let mode = |path| fs::metadata(format!("{}/{path}", copy.url())).unwrap().mode() & 0o777;
    assert_eq!(["", "identity"].map(mode), [0o700, 0o640]);
}

#[test]
fn a_backup_replaces_nothing_and_does_not_leave_out_a_folder_whose_disk_is_away() {
    let (_site, site) = folder();
    let store = within(&site, "store");
    found(&store);
    site.put("used/file", "mine".into()).unwrap();
    for (name, why) in [("used", "not empty"), ("used/file", "not empty"), ("store/copy", "outside it")] {
        let error = back_up(&store, &within(&site, name)).unwrap_err();
        assert!(error.to_string().contains(why), "{error}");
    }
    symlink("/nowhere/jobs", format!("{}/jobs", store.url())).unwrap();
    assert_fails!(back_up(&store, &within(&site, "copy")), Refused, "no whole backup");
}

#[test]
fn the_top_of_a_disk_can_be_backed_up_and_restored_and_keeps_its_mode() {
    let (_site, site) = folder();
    let [store, copy, disk] = ["store", "copy", "disk"].map(|name| within(&site, name));
    found(&store);
    store.put("lost+found/#12", "root's".into()).unwrap();
    fs::create_dir_all(format!("{}/lost+found", disk.url())).unwrap();
    fs::set_permissions(disk.url(), Permissions::from_mode(0o2770)).unwrap();
    back_up(&store, &copy).unwrap();
    assert_eq!(back_up_while(&copy, &disk, true, &|_| ()).unwrap().files, 3);
    assert_eq!(fs::metadata(disk.url()).unwrap().mode() & 0o7777, 0o2770);
}

#[test]
fn a_backup_that_every_checkpoint_outruns_ends_says_so_and_never_holds_more_than_the_store() {
    let (_site, site) = folder();
    let [store, copy] = ["store", "copy"].map(|name| within(&site, name));
    found(&store);
    store.put("jobs/a/code/program", "code".into()).unwrap();
    save_checkpoint(&store, 1);
    let outrun = |length| {
        assert!(copy.list("jobs").unwrap().len() <= store.list("jobs").unwrap().len());
        save_checkpoint(&store, length);
    };
    assert_eq!(back_up_while(&store, &copy, false, &outrun).unwrap().outrunners, [JobId("a".into())]);
    assert_eq!(copy.list("jobs").unwrap().len(), store.list("jobs").unwrap().len());
    assert_eq!(copy.list("log").unwrap().len(), store.list("log").unwrap().len() - 1);
}

#[test]
fn a_backup_that_is_outrun_four_times_has_the_checkpoint_after_its_fifth_round() {
    let (_site, site) = folder();
    let [store, copy] = ["store", "copy"].map(|name| within(&site, name));
    found(&store);
    save_checkpoint(&store, 1);
    let outrun = |length| _ = (length <= 9).then(|| save_checkpoint(&store, length));
    assert_eq!(back_up_while(&store, &copy, false, &outrun).unwrap().outrunners, []);
    assert!(checkpoint(9).all(|path| copy.head(&path).is_ok()));
    assert_eq!(copy.list("log").unwrap().len(), 10);
}

#[test]
fn the_log_of_a_backup_names_only_files_that_it_has_unless_it_says_so() {
    let (_site, site) = folder();
    let (store, logged) = (within(&site, "store"), AtomicU64::new(0));
    found(&store);
    store.put("log/coordinator.log", "a user's file".into()).unwrap();
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for nth in 1..=60 {
                save_checkpoint(&store, nth);
                logged.store(nth, Ordering::SeqCst);
            }
        });
        for round in 0.. {
            let (is_last, before) = (writer.is_finished(), logged.load(Ordering::SeqCst));
            let copy = within(&site, &format!("copy-{round}"));
            let totals = back_up(&store, &copy).unwrap();
            let newest = copy.list("log").unwrap().len() as u64 - 2;
            assert!(newest >= before && copy.head(&format!("log/{newest:012}")).is_ok());
            let is_whole = newest == 0 || checkpoint(newest).all(|path| copy.head(&path).is_ok());
            assert_eq!((is_whole, is_whole || !is_last), (totals.outrunners.is_empty(), true), "{newest}");
            if is_last {
                break;
            }
        }
    });
}
