//! What only a folder has: directories, links, hidden files and disks that fill.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::process::Command;

use lockstep_store::Store;
use tempfile::TempDir;

use crate::fixtures::{MIB, assert_fails, folder, names_in, paths, pattern, with_tokens};

#[test]
fn nothing_is_created_before_the_first_write() {
    let (folder, parent) = folder();
    let store = Store::open(&format!("{}/new/store", parent.url())).unwrap();
    assert!(paths(&store, "").is_empty());
    assert_fails!(store.publish("staging/gone", "out/part"), NotFound);
    store.delete_folder("staging").unwrap();
    assert!(names_in(folder.path()).is_empty());
    store.put("a/b", "x".into()).unwrap();
    assert_eq!(paths(&parent, ""), ["new/store/a/b"]);
}

#[test]
fn a_write_that_does_not_finish_leaves_no_file() {
    let (folder, store) = folder();
    store.create("taken/object", "x".into()).unwrap();
    assert_fails!(store.create("taken/object", "y".into()), AlreadyExists);
    assert_fails!(store.put("taken", "a folder is in the way".into()), Refused);
    assert_fails!(store.put("taken/object/under", "a file is in the way".into()), Refused);
    store.writer("dropped").unwrap().write(b"x").unwrap();
    assert_eq!(names_in(folder.path()), ["taken"]);
    assert_eq!(names_in(&folder.path().join("taken")), ["object"]);
}

/// A limit on file size fails a write part-way as a full disk does, and needs no privileges. It binds a
/// whole process, so this test runs itself again in a child.
#[test]
fn a_write_that_runs_out_of_room_fails_and_leaves_no_file() {
    if std::env::var_os("LOCKSTEP_FILE_SIZE_IS_LIMITED").is_none() {
        let limited = r#"trap '' XFSZ; ulimit -f 100; LOCKSTEP_FILE_SIZE_IS_LIMITED=1 exec "$0" "$1""#;
        let mut child = Command::new("sh");
        child.args(["-c", limited]).arg(std::env::current_exe().unwrap()).arg("runs_out_of_room");
        let report = String::from_utf8(child.output().unwrap().stdout).unwrap();
        return assert!(report.contains("ok. 1 passed"), "{report}");
    }
    let (folder, store) = folder();
    assert_fails!(store.put("object", pattern(MIB)), Refused, "object");
    let mut writer = store.writer("object").unwrap();
    assert_fails!(writer.write(&pattern(MIB)), Refused);
    assert!(names_in(folder.path()).is_empty());
    assert_fails!(writer.finish(), Refused);
}

#[test]
fn deleting_a_folder_takes_unfinished_files_and_directories_too() {
    let (folder, store) = folder();
    let zombie = store.writer("staging/attempt-1/part").unwrap();
    store.delete_folder("staging/attempt-1").unwrap();
    assert_fails!(zombie.finish(), Unavailable);
    store.remove_folder_if_empty("staging").unwrap();
    assert!(names_in(folder.path()).is_empty());
}

#[test]
fn a_loop_of_links_above_a_store_is_an_outage() {
    let folder = TempDir::new().unwrap();
    symlink("disk", folder.path().join("disk")).unwrap();
    let store = Store::open(&format!("{}/disk/store", folder.path().display())).unwrap();
    assert_fails!(store.list("staging"), Unavailable);
    assert_fails!(store.get("claim"), Unavailable);
    assert_fails!(store.put("claim", "1".into()), Unavailable);
}

#[test]
fn links_are_followed_but_not_round_a_loop() {
    let (folder, store) = folder();
    store.put("elsewhere/edges", "1 2".into()).unwrap();
    let input = folder.path().join("input");
    fs::create_dir(&input).unwrap();
    for (name, target) in [("file", "../elsewhere/edges"), ("folder", "../elsewhere"), ("loop", ".")] {
        symlink(target, input.join(name)).unwrap();
    }
    assert_eq!(paths(&store, "input"), ["input/file", "input/folder/edges"]);
    for object in store.list("input").unwrap() {
        let mut bytes = Vec::new();
        store.read_range(&object, 0..object.bytes, &mut bytes).unwrap();
        assert_eq!(bytes, b"1 2");
    }
}

#[test]
fn a_broken_link_is_not_silently_skipped() {
    let (folder, store) = folder();
    symlink("unmounted/edges", folder.path().join("part-7")).unwrap();
    assert_fails!(store.list(""), Refused, "part-7");
}

#[test]
fn a_copy_with_the_same_time_is_the_same_version() {
    let (folder, store) = folder();
    store.put("original", "1 2".into()).unwrap();
    let (original, copy) = (folder.path().join("original"), folder.path().join("copy"));
    fs::copy(&original, &copy).unwrap();
    File::open(copy).unwrap().set_modified(original.metadata().unwrap().modified().unwrap()).unwrap();
    assert_eq!(store.head("copy").unwrap().version, store.head("original").unwrap().version);
}

#[test]
fn files_have_the_permissions_of_any_other() {
    let (folder, store) = folder();
    store.put("ours", "x".into()).unwrap();
    fs::write(folder.path().join("plain"), "x").unwrap();
    let mode = |name| folder.path().join(name).metadata().unwrap().mode();
    assert_eq!(mode("ours"), mode("plain"));
}

#[test]
fn publishing_to_another_disk_is_refused_and_leaves_no_folder() {
    let (folder, store) = folder();
    let other_disk = TempDir::new_in("/dev/shm").unwrap();
    symlink(other_disk.path(), folder.path().join("out")).unwrap();
    store.put("staged", "x".into()).unwrap();
    assert_fails!(store.publish("staged", "out/new/part"), Refused, "another disk");
    assert!(names_in(other_disk.path()).is_empty());
}

#[test]
fn deleting_the_clusters_files_follows_no_link_and_leaves_no_directory_of_its_own() {
    let (folder, store) = folder();
    let job = lockstep_store::Owned::Job { key: 7 };
    for path in ["mine/graph/1-0", "a/checkpoints/1-5/0", "c/graph/1-0"] {
        store.put(&format!("{path}.0000000000000007"), "x".into()).unwrap();
    }
    std::fs::write(folder.path().join("c/graph/.lockstep-unfinished-abc"), "").unwrap();
    std::os::unix::fs::symlink("../mine/graph", folder.path().join("a/graph")).unwrap();
    std::os::unix::fs::symlink("mine", folder.path().join("b")).unwrap();
    ["a", "b", "c"].into_iter().for_each(|name| store.delete_own(name, job).unwrap());
    assert_eq!(names_in(folder.path()), ["a", "b", "mine"]);
    assert_eq!(names_in(&folder.path().join("a")), ["graph"]);
    assert_eq!(store.get("mine/graph/1-0.0000000000000007").unwrap(), "x");
}

#[test]
fn an_anchored_store_never_makes_its_root() {
    let (folder, parent) = folder();
    let store = Store::open(&format!("{}/mount/staging", parent.url())).unwrap().anchored(&[]);
    assert_fails!(store.put("a/b", "x".into()), Unavailable, "is gone");
    assert_fails!(store.get("a/b"), Unavailable);
    assert!(names_in(folder.path()).is_empty());
    parent.make_private("mount/staging").unwrap();
    store.put("a/b", "x".into()).unwrap();
    assert_fails!(store.get("a/c"), NotFound);
}

#[test]
fn an_anchored_store_that_cannot_be_reached_is_an_outage_and_one_that_cannot_be_written_is_refused() {
    let site = tempfile::tempdir_in("/dev/shm").unwrap();
    let closed = ["in use", "bare", "closed/staging"];
    for name in ["in use/staging", "bare", "closed/staging"] {
        fs::create_dir_all(site.path().join(name)).unwrap();
    }
    let set_modes = |mode| {
        for name in closed {
            fs::set_permissions(site.path().join(name), PermissionsExt::from_mode(mode)).unwrap();
        }
    };
    let put = |name: &str| {
        Store::open(&format!("{}/{name}/staging", site.path().display()))?.anchored(&[]).put("a", "x".into())
    };
    let put_without_privileges = || {
        let mut sets = rustix::thread::capabilities(None).unwrap();
        sets.effective = rustix::thread::CapabilitySet::empty();
        rustix::thread::set_capabilities(None, sets).unwrap();
        ["in use", "bare", "closed"].map(put)
    };
    set_modes(0);
    let [in_use, bare, closed] =
        std::thread::scope(|scope| scope.spawn(put_without_privileges).join().unwrap());
    set_modes(0o700);
    assert_fails!(in_use, Unavailable, "Permission denied");
    assert_fails!(bare, Unavailable, "Permission denied");
    assert_fails!(closed, Refused, "check the rights");
}

#[test]
fn an_empty_mount_point_or_another_store_in_its_place_is_an_outage() {
    let (folder, parent) = folder();
    let (root, aside) = (folder.path().join("store"), folder.path().join("aside"));
    parent.put("store/first", "one".into()).unwrap();
    let store = Store::open(root.to_str().unwrap()).unwrap().anchored(&["first", "second"]);
    store.put("second", "two".into()).unwrap();
    let writer = store.writer("begun").unwrap();

    fs::rename(&root, &aside).unwrap();
    fs::create_dir(&root).unwrap();
    assert_fails!(writer.finish(), Unavailable);
    for names in [&[][..], &["first"]] {
        names.iter().for_each(|name| fs::write(root.join(name), "another store's").unwrap());
        assert_fails!(store.create("log/1", "x".into()), Unavailable, "mounted");
        assert_fails!(store.get("second"), Unavailable);
        assert_fails!(store.list("log"), Unavailable);
        assert_fails!(store.delete("first"), Unavailable);
        assert_eq!(names_in(&root), names);
    }

    fs::remove_dir_all(&root).unwrap();
    fs::rename(&aside, &root).unwrap();
    fs::remove_file(root.join("first")).unwrap();
    store.create("log/1", "x".into()).unwrap();
}

#[test]
fn a_private_folder_is_refused_if_every_user_can_write_to_it() {
    let (folder, store) = folder();
    let set_mode =
        |path, mode| fs::set_permissions(folder.path().join(path), PermissionsExt::from_mode(mode));
    store.make_private("outer/own").unwrap();
    assert_eq!(folder.path().join("outer/own").metadata().unwrap().mode() & 0o007, 0);
    store.put("outer/own/key", "x".into()).unwrap();

    let open = TempDir::new_in("/dev/shm").unwrap();
    symlink(open.path(), folder.path().join("open")).unwrap();
    store.create_private("open/key", "x".into()).unwrap();
    for (path, shared, public) in [("open", 0o2775, 0o1777), ("open/key", 0o640, 0o644)] {
        set_mode(path, shared).unwrap();
        store.check_trusted(path).unwrap();
        set_mode(path, public).unwrap();
        assert_fails!(store.check_trusted(path), Refused, "every user");
    }
    assert_fails!(store.make_private("open"), Refused, "chmod o-rwx");
    // No stranger gets as far as this one.
    set_mode("outer/own/key", 0o666).unwrap();
    store.check_trusted("outer/own/key").unwrap();
}

#[test]
fn a_file_that_has_become_a_pipe_has_changed_and_is_not_waited_for() {
    let (folder, store) = folder();
    store.put("edges", "1 2".into()).unwrap();
    let (listed, path) = (store.head("edges").unwrap(), folder.path().join("edges"));
    fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    assert_fails!(store.read_range(&listed, 0..3, &mut Vec::new()), Changed);
}

#[test]
fn a_disk_that_vanishes_during_a_publication_leaves_nothing_in_its_mount_point() {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    for _ in 0..100 {
        let site = tempfile::tempdir().unwrap();
        let [point, bare] = ["disk", "bare"].map(|name| site.path().join(name));
        fs::create_dir_all(point.join("results/staging")).unwrap();
        fs::write(point.join("results/staging/part"), "1 2").unwrap();
        fs::write(point.join("results/token"), "").unwrap();
        fs::create_dir(&bare).unwrap();
        let store =
            Store::open(point.join("results").to_str().unwrap()).unwrap().proving(&with_tokens(&["token"]));
        let start = std::sync::Barrier::new(9);
        std::thread::scope(|scope| {
            for part in 0..8 {
                let (store, start) = (&store, &start);
                scope.spawn(move || {
                    start.wait();
                    store.publish("staging/part", &format!("out/{part}")).ok();
                });
            }
            start.wait();
            renameat_with(CWD, &point, CWD, &bare, RenameFlags::EXCHANGE).unwrap();
        });
        assert_eq!(fs::read_dir(&point).unwrap().count(), 0);
    }
}

#[test]
fn a_clusters_store_is_listed_past_what_users_keep_there_but_not_past_an_entry_that_is_a_broken_link() {
    use std::os::unix::ffi::OsStrExt;
    let (folder, store) = folder();
    let break_link = |path: &str| std::os::unix::fs::symlink("nowhere", folder.path().join(path)).unwrap();
    store.put("secret", "x".into()).unwrap();
    let store = lockstep_store::cluster::in_use(&store);
    for kind in ["clients", "jobs", "history", "log", "coordinators"] {
        store.put(&format!("{kind}/a/file"), "x".into()).unwrap();
        ["latest", "a/latest"].iter().for_each(|name| break_link(&format!("{kind}/{name}")));
        std::fs::write(folder.path().join(kind).join(std::ffi::OsStr::from_bytes(b"\xff")), "").unwrap();
        assert_eq!(store.list(kind).unwrap().len(), 1);
    }
    break_link("log/000000000007");
    assert_fails!(store.list("log"), Refused, "000000000007");
}

#[test]
fn a_store_whose_marks_cannot_be_read_is_not_called_gone() {
    let (folder, store) = folder();
    std::os::unix::fs::symlink("mark", folder.path().join("mark")).unwrap();
    assert_fails!(store.anchored(&["mark"]).check_in_place(), Unavailable, "cannot be reached (Too many");
}
