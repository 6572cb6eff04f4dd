//! The folders around an output: who may have made them, and what may be written once they are gone.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};

use lockstep_store::Store;
use lockstep_store::outputs::{self, check_folder, make_staging, while_staging_lasts};
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::fixtures::{assert_fails, bucket, folder, names_in, paths};

const STAGING: &str = ".out.lockstep/staging-1";

on_every_backend!(a_peek_reads_no_more_than_it_asks_for);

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
    let staging = outputs::open(&format!("{}/{STAGING}", parent.url())).unwrap();
    make_staging(&staging, &format!("{}/out", parent.url())).unwrap();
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
fn in_a_bucket_a_part_that_is_staged_too_late_is_taken_back_and_the_next_is_not_begun() {
    let staging = bucket();
    make_staging(&staging, "").unwrap();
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
    assert_fails!(
        check_folder(&Store::open(&format!("{}/out", parent.url())).unwrap()),
        Refused,
        "is a link"
    );
}
