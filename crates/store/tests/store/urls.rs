//! URLs are made absolute and taken apart without being reinterpreted.

use lockstep_store::{Store, absolute_url, split_url};

use crate::fixtures::assert_fails;

#[test]
fn urls_become_absolute_and_keep_their_odd_characters() {
    let here = std::env::current_dir().unwrap();
    for (url, absolute) in [
        ("./a//b/../*.tsv", here.join("a/*.tsv").to_str().unwrap()),
        ("/a b/%41#?[x]/", "/a b/%41#?[x]"),
        ("/..", "/"),
        ("file:///a/b", "/a/b"),
        ("s3://bucket/", "s3://bucket"),
        ("gs://bucket//a/part-?.csv/", "gs://bucket/a/part-?.csv"),
    ] {
        assert_eq!(absolute_url(url).unwrap(), absolute);
    }
}

#[test]
fn bad_urls_are_refused() {
    for url in ["", "ftp://host/a", "s3://", "s3:///a", "s3://a b/c", "file://host/a"] {
        assert_fails!(Store::open(url), Refused, "give a folder");
    }
}

#[test]
fn only_a_root_has_no_parent() {
    let parts = |parent: &str, name: &str| Some((parent.to_owned(), name.to_owned()));
    assert_eq!(split_url("/a/b/"), parts("/a", "b"));
    assert_eq!(split_url("/a"), parts("/", "a"));
    assert_eq!(split_url("s3://bucket/a"), parts("s3://bucket", "a"));
    for root in ["/", "s3://bucket", "az://bucket/"] {
        assert_eq!(split_url(root), None);
    }
}

#[test]
fn each_provider_opens_with_its_own_settings_and_without_a_server() {
    let settings = [("AZURE_STORAGE_ACCOUNT_NAME".to_owned(), "account".to_owned())];
    for url in ["s3://bucket/a", "gs://bucket/a", "az://container/a"] {
        let store = Store::open_with(url, &settings).unwrap();
        assert_eq!((store.url(), store.is_local()), (url, false));
    }
}

#[test]
fn every_name_of_a_folder_has_the_same_real_url() {
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path().canonicalize().unwrap().display().to_string();
    std::fs::create_dir_all(format!("{root}/a/b")).unwrap();
    let links =
        [("deep", "a/b"), ("dangling", "deep/../new"), ("loop", "loop"), ("far", &format!("{root}/a"))];
    for (link, target) in links {
        std::os::unix::fs::symlink(target, format!("{root}/{link}")).unwrap();
    }
    for name in ["a/new", "a//new/", "deep/../new", "dangling", "far/./new"] {
        for url in [format!("{root}/{name}"), format!("file://{root}/{name}")] {
            assert_eq!(lockstep_store::real_url(&url).unwrap(), format!("{root}/a/new"));
        }
    }
    assert_eq!(lockstep_store::absolute_url(&format!("{root}/deep/../x")).unwrap(), format!("{root}/a/x"));
    let in_other_mounts = format!("/proc/{}/root{root}/a", std::process::id());
    assert_eq!(lockstep_store::real_url(&in_other_mounts).unwrap(), in_other_mounts);
    assert!(lockstep_store::real_url(&format!("{root}/loop/x")).unwrap_err().to_string().contains("loop;"));
}
