//! Another user's link leads only to what that user may read. Only root can give a link away, so others test nothing here.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, lchown, symlink};
use std::path::PathBuf;

use lockstep_store::{Result, Store, check_list};

use crate::fixtures::assert_fails;

const NOBODY: u32 = 65534;

struct Disk(tempfile::TempDir);

impl Disk {
    fn new() -> Option<Disk> {
        let disk = Disk(tempfile::tempdir().unwrap());
        for (file, mode) in [
            ("input/plain", 0o600),
            ("open/public", 0o644),
            ("home/private", 0o600),
            ("home/of-group", 0o640),
            ("closed/public", 0o644),
            ("theirs/private", 0o600),
        ] {
            let path = disk.path(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, "1 2\n").unwrap();
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            let mode = if file.starts_with("closed") { 0o700 } else { 0o755 };
            fs::set_permissions(path.parent().unwrap(), Permissions::from_mode(mode)).unwrap();
        }
        lchown(disk.path("theirs/private"), Some(NOBODY), None).ok().map(|()| disk)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn link(&self, name: &str, target: &str, owner: u32) {
        fs::remove_file(self.path(name)).ok();
        symlink(target, self.path(name)).unwrap();
        lchown(self.path(name), Some(owner), None).unwrap();
    }

    fn store(&self, folder: &str) -> Store {
        Store::open(self.path(folder).to_str().unwrap()).unwrap()
    }

    fn count_read(&self, folder: &str) -> Result<usize> {
        let store = self.store(folder);
        let files = store.list_from("", &|_| true)?;
        files.iter().try_for_each(|file| store.read_range(file, 0..4, &mut Vec::new()))?;
        Ok(files.len())
    }
}

#[test]
fn a_link_leads_only_to_what_its_owner_may_read() {
    let Some(disk) = Disk::new() else { return };
    disk.link("own", "home/private", 0);
    for target in
        ["../home/private", "../home/of-group", "../closed/public", "../closed", "../home/", "../own"]
    {
        disk.link("input/link", target, NOBODY);
        assert_fails!(disk.count_read("input"), Refused, "belongs to another user");
        disk.link("input/link", target, 0);
        assert!(disk.count_read("input").unwrap() > 1, "{target}");
    }
    for target in ["../open/public", "../open", "../theirs/private", "../theirs"] {
        disk.link("input/link", target, NOBODY);
        assert_eq!(disk.count_read("input"), Ok(2), "{target}");
    }
}

#[test]
fn a_link_that_comes_after_the_listing_is_refused_by_every_kind_of_read() {
    let Some(disk) = Disk::new() else { return };
    disk.link("input/plain", "../home/private", NOBODY);
    let store = disk.store("input");
    assert_fails!(store.get("plain"), Refused, "another user");
    assert_fails!(store.peek("plain", 4), Refused, "another user");
}

#[test]
fn a_link_above_an_input_answers_for_each_file_behind_it() {
    let Some(disk) = Disk::new() else { return };
    disk.link("data", ".", NOBODY);
    disk.link("own", "data/home", 0);
    for folder in ["data/closed", "data/home", "data/open/../home", "own"] {
        assert_fails!(disk.count_read(folder), Refused, "give its real path");
    }
    assert_eq!(["data/open", "data/theirs", "home"].map(|it| disk.count_read(it)), [Ok(1), Ok(1), Ok(2)]);
}

#[test]
fn a_file_that_is_named_by_itself_is_not_read_through_another_users_link_to_its_folder() {
    let Some(disk) = Disk::new() else { return };
    disk.link("input/day", "../home", NOBODY);
    let store = disk.store("input/day");
    let file = store.head("private").unwrap();
    assert_fails!(store.read_range(&file, 0..4, &mut Vec::new()), Refused, "another user");
}

#[test]
fn a_folder_that_becomes_another_users_link_after_the_listing_is_refused() {
    let Some(disk) = Disk::new() else { return };
    disk.link("input/day", "../closed", NOBODY);
    assert_fails!(disk.store("input").get("day/public"), Refused, "another user");
}

#[test]
fn anybodys_link_may_lead_to_a_clusters_store_but_not_out_of_it() {
    let Some(disk) = Disk::new() else { return };
    disk.link("data", ".", NOBODY);
    disk.link("closed/link", "../home/private", NOBODY);
    let store = lockstep_store::cluster::open(disk.path("data/closed").to_str().unwrap()).unwrap();
    assert_eq!(store.get("public").unwrap(), "1 2\n");
    assert_fails!(store.get("link"), Refused, "another user");
    assert_fails!(disk.count_read("data/home"), Refused, "another user");
}

#[test]
fn a_list_names_only_what_its_author_may_read() {
    let Some(disk) = Disk::new() else { return };
    let list = disk.path("clients/list");
    fs::create_dir(disk.path("clients")).and_then(|()| fs::write(&list, "names")).unwrap();
    let check =
        |name| check_list(&list, b"names", &[disk.path(name).display().to_string(), "s3://a/b".into()]);
    let give = |owner, mode| {
        lchown(&list, Some(owner), None).and(fs::set_permissions(&list, Permissions::from_mode(mode)))
    };
    disk.link("own", "home/private", 0);
    give(NOBODY, 0o644).unwrap();
    for name in ["home/private", "home/of-group", "closed/public", "own"] {
        assert_fails!(check(name), Refused, "belongs to another user");
    }
    ["open/public", "theirs/private", "absent"].into_iter().try_for_each(check).unwrap();
    assert_fails!(check_list(&list, b"other", &[]), Changed);

    give(0, 0o664).unwrap();
    check("home/private").unwrap();

    give(NOBODY, 0o644).unwrap();
    lockstep_store::cluster::open(disk.0.path().to_str().unwrap()).unwrap();
    check("home/private").unwrap();
}
