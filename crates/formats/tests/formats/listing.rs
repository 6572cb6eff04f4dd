//! Which files make up an input, and what happens when they change.

use std::ffi::OsStr;
use std::ops::ControlFlow;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, lchown, symlink};
use std::path::PathBuf;
use std::process::Command;
use std::{fs, thread};

use lockstep_formats::{Listing, Reader, Weights};
use lockstep_protocol::{InputSpec, OutputFormat};

use crate::support::{
    Folder, assert_bad_input, edges, encode, gzip, read_splits, sample_edges, with_columns,
};

#[test]
fn files_folders_and_globs_select_visible_files_in_order() {
    let folder = Folder::new();
    let names = [
        "a.tsv",
        "b.csv",
        "day=1/c.tsv",
        "day=2/deep/d.tsv",
        "odd[1]/e.tsv",
        "_f.tsv",
        "_temporary/g.tsv",
        "day=1/.h.tsv",
    ];
    for (index, name) in names.iter().enumerate() {
        folder.write(name, format!("{index} 0\n"));
    }
    for (url, expected) in [
        ("", &[0, 1, 2, 3, 4][..]),
        ("day=2/", &[3]),
        ("b.csv", &[1]),
        ("*.tsv", &[0]),
        ("?.{tsv,csv}", &[0, 1]),
        ("**/*.tsv", &[0, 2, 3, 4]),
        ("day=[12]", &[2, 3]),
        ("day=*/*.tsv", &[2]),
        ("odd[1]", &[4]),
        ("odd[1]/e.tsv", &[4]),
        ("_f.tsv", &[5]),
        ("_*.tsv", &[5]),
        ("_temporary", &[6]),
    ] {
        let found: Vec<u64> =
            edges(&with_columns(folder.input(url), &["1", "2"])).iter().map(|edge| edge.0).collect();
        assert_eq!(found, expected, "{url:?}");
    }
}

#[test]
fn a_missing_or_empty_input_is_refused() {
    let folder = Folder::new();
    folder.write("marker/_SUCCESS", "");
    for url in ["missing", "missing/*.tsv", "*.tsv", "marker"] {
        assert_bad_input(Listing::list(&folder.input(url)), &["no files found", url]);
    }
    assert_bad_input(Listing::list(&folder.input("[")), &["not a valid glob"]);
    assert_bad_input(Listing::list(&folder.write("empty", "")), &["is empty"]);

    let input = folder.write("parts/a.tsv", "1 2\n");
    let missing_vertices = InputSpec { vertices: Some(folder.input("missing").edges), ..input };
    assert_bad_input(Listing::list(&missing_vertices), &["no files found", "missing"]);
    folder.write("parts/b.tsv.gz", "");
    assert_bad_input(Listing::list(&folder.input("parts")), &["b.tsv.gz", "truncated"]);
}

#[test]
fn a_changed_file_fails_the_check_and_a_vanished_one_only_a_read() {
    let folder = Folder::new();
    let file = folder.write("a", "1 2\n");
    let input = folder.input("");
    let listing = Listing::list(&input).unwrap();
    let reader = Reader::new(&listing, &input, Weights::Any).unwrap();
    folder.write("newer", "3 4\n");
    assert_eq!(listing.check_unchanged(), Ok(()));

    folder.write("a", "1 22\n");
    assert_bad_input(listing.check_unchanged(), &["/a has changed"]);
    let outcome = read_splits(&reader, &listing.splits(1));
    assert!(
        matches!(outcome, Err(lockstep_formats::Error::Inaccessible { .. })),
        "only this reader may see a change"
    );
    assert_bad_input(outcome, &["/a has changed"]);

    fs::remove_file(file.edges).unwrap();
    assert_eq!(listing.check_unchanged(), Ok(()));
    assert_bad_input(read_splits(&reader, &listing.splits(1)), &["/a has vanished"]);
}

#[test]
fn a_change_in_the_middle_of_a_read_is_not_mistaken_for_damage() {
    let folder = Folder::new();
    let written = sample_edges(200_000);
    let text = encode(OutputFormat::Tsv, &written);
    for content in [gzip(&text), text, encode(OutputFormat::Parquet, &written)] {
        let input = folder.write("edges", content);
        let listing = Listing::list(&input).unwrap();
        let reader = Reader::new(&listing, &input, Weights::Any).unwrap();
        let outcome = reader.read(&listing.splits(1)[0], &mut |_| {
            folder.write("edges", "1 2\n");
            ControlFlow::Continue(())
        });
        assert_bad_input(outcome, &["has changed"]);
    }
}

#[test]
fn a_gzip_input_that_fails_its_checksum_for_one_reader_is_left_to_a_second_opinion() {
    let mut content = gzip(&encode(OutputFormat::Tsv, &sample_edges(50_000)));
    // A reader cannot tell a bit that has flipped on its own machine from one that has in the file.
    let checksum = content.len() - 8;
    content[checksum] ^= 1;
    let folder = Folder::new();
    let input = folder.write("edges.gz", content);
    let listing = Listing::list(&input).unwrap();
    let outcome = read_splits(&Reader::new(&listing, &input, Weights::Any).unwrap(), &listing.splits(1));
    let fault = lockstep_protocol::InputFault::Damaged;
    assert!(matches!(outcome, Err(lockstep_formats::Error::Inaccessible { fault: it, .. }) if it == fault));
    assert_bad_input(outcome, &["damaged"]);
}

#[test]
fn a_glob_matches_what_it_would_in_a_shell() {
    let folder = Folder::new();
    let names =
        ["a.csv", "b.csv.1", "day/c.csv", "run1/d.csv", "run[1]/e.csv", "to-a.tsv", "to-é.tsv", "to-éé.tsv"];
    for (index, name) in names.iter().enumerate() {
        folder.write(name, format!("{index} 0\n"));
    }
    for (url, expected) in [
        ("*.csv{,.1}", &[0, 1][..]),
        ("to-?.tsv", &[5, 6]),
        ("to-??.tsv", &[7]),
        ("to-[à-ü].tsv", &[6]),
        ("to-[!a].tsv", &[6]),
        ("*/", &[2, 3, 4]),
        ("run[1]/*.csv", &[4]),
        ("run[12]/*.csv", &[3]),
    ] {
        let found: Vec<u64> = edges(&folder.input(url)).iter().map(|edge| edge.0).collect();
        assert_eq!(found, expected, "{url:?}");
    }
}

#[test]
fn a_named_pipe_among_the_files_is_refused() {
    let folder = Folder::new();
    folder.write("a.csv", "1 2\n");
    assert!(Command::new("mkfifo").arg(folder.input("b.pipe").edges).status().unwrap().success());
    assert_bad_input(Listing::list(&folder.input("")), &["b.pipe", "named pipe"]);
    assert_eq!(edges(&folder.input("*.csv")).len(), 1);
}

#[test]
fn a_loop_of_links_is_bad_input_and_no_outage() {
    let folder = Folder::new();
    symlink("loop", folder.input("loop").edges).unwrap();
    assert_bad_input(Listing::list(&folder.input("loop")), &["loop", "link"]);
}

#[test]
fn a_loop_of_links_above_the_input_is_bad_input_once_it_has_lasted() {
    let folder = Folder::new();
    symlink("loop", folder.input("loop").edges).unwrap();
    thread::scope(|scope| {
        for input in ["loop/a.csv", "loop/*.csv"].map(|url| folder.input(url)) {
            scope.spawn(move || assert_bad_input(Listing::list(&input), &["loop", "link"]));
        }
    });
}

#[test]
fn a_glob_with_a_slash_between_braces_reaches_only_where_an_alternative_does() {
    let site = tempfile::tempdir().unwrap();
    let root = site.path().canonicalize().unwrap().display().to_string();
    let reaches = |glob: &str, folder: &str| {
        lockstep_formats::reaches_into(&format!("{root}/{glob}"), &format!("{root}/{folder}"))
    };
    for glob in ["{a/x,b/y}/*.tsv", "{a/x/e,b/y/e}.tsv", "{a/x,b/y}/**/*.tsv", "{a,b}{/x,/y}/e.tsv"] {
        for (folder, expected) in
            [("a", true), ("b", true), ("b/y", true), ("usb", false), ("b/z", false), (".usb", false)]
        {
            assert_eq!(reaches(glob, folder), expected, "{glob} and {folder}");
        }
    }
    for (glob, folder) in [
        ("{a/x,*/y}/e.tsv", "usb"),
        ("{a/**,b}/e.tsv", "a/far/down/usb"),
        ("{,a/}usb/e.tsv", "usb"),
        ("{a/x,{b,usb}/y}/e.tsv", "usb"),
        ("{a/x,u[s,]b/y}/e.tsv", "usb"),
        (r"{a/x,u\,b/y}/e.tsv", "u,b"),
        ("u{**/x/y,a/y}/e.tsv", "usb/deep"),
        ("{a/_x/y,b/*/y}/e.tsv", "b/_usb"),
    ] {
        assert!(reaches(glob, folder), "{glob} and {folder}");
    }
}

#[test]
fn a_glob_with_a_slash_and_a_class_between_braces_reaches_only_where_an_alternative_does() {
    let site = tempfile::tempdir().unwrap();
    let root = site.path().canonicalize().unwrap().display().to_string();
    let glob = format!("{root}/{{a/x,b/[yz]}}/e.tsv");
    let reaches = |folder: &str| lockstep_formats::reaches_into(&glob, &format!("{root}/{folder}"));
    assert!(reaches("b"));
    assert!(!reaches("usb"));
}

/// Changes the last edge of a file with so many lines, and keeps its size and its time.
fn assert_a_disguised_change_is_found(lines: usize) {
    let (folder, start) = (Folder::new(), "1 2\n".repeat(lines - 1));
    let input = folder.write("a", format!("{start}3 4\n"));
    let (listing, modified) =
        (Listing::list(&input).unwrap(), fs::metadata(&input.edges).unwrap().modified());
    folder.write("a", format!("{start}3 5\n"));
    fs::File::open(&input.edges).unwrap().set_modified(modified.unwrap()).unwrap();
    assert!(listing.check_unchanged().is_err(), "the change has gone unnoticed");
}

#[test]
fn a_small_file_that_is_rewritten_with_its_size_and_time_has_changed() {
    assert_a_disguised_change_is_found(100_000);
}

#[test]
fn a_large_file_that_is_rewritten_with_its_size_time_and_start_has_changed() {
    assert_a_disguised_change_is_found(5_000_000);
}

#[test]
fn a_name_that_cannot_be_followed_matters_only_if_it_would_be_read() {
    let folder = Folder::new();
    let path = |name: &str| folder.input(name).edges;
    folder.write("data/edges.csv", "1 2\n");
    symlink("gone", path("data/.#edges.csv")).unwrap();
    assert_eq!(edges(&folder.input("data")).len(), 1);
    symlink("gone", path("data/latest")).unwrap();
    assert_bad_input(Listing::list(&folder.input("data")), &["latest"]);
    fs::write(OsStr::from_bytes(&[path("data/caf").as_bytes(), b"\xe9"].concat()), "").unwrap();
    assert_eq!(edges(&folder.input("data/e*.csv")).len(), 1);
    assert_bad_input(Listing::list(&folder.input("data/[ce]*")), &["not UTF-8"]);
    for name in ["e2.csv", "_delta_log"] {
        symlink("gone", path(&format!("data/{name}"))).unwrap();
        assert_bad_input(Listing::list(&folder.input("data/e*.csv")), &[name]);
        fs::remove_file(path(&format!("data/{name}"))).unwrap();
    }
}

#[test]
fn a_log_that_cannot_be_followed_matters_only_if_its_table_has_a_file_that_is_read() {
    for log in ["_delta_log", "metadata", "metadata/v1.metadata.json"] {
        let folder = Folder::new();
        for file in ["data/edges.csv", "data/day/edges.csv", "data/other/0.txt", "data/other-day/edges.csv"] {
            folder.write(file, format!("1 {}\n", file.len()));
        }
        let link = PathBuf::from(folder.input(&format!("data/other/{log}")).edges);
        fs::create_dir_all(link.parent().unwrap()).unwrap();
        symlink("gone", link).unwrap();
        assert_eq!(edges(&folder.input("data/*.csv")).len(), 1);
        assert_eq!(edges(&folder.input("data/*day/*.csv")).len(), 2);
        assert_bad_input(Listing::list(&folder.input("data/*/0.txt")), &[log]);
    }
}

#[test]
fn another_users_link_to_a_private_table_matters_only_if_a_file_behind_it_is_read() {
    const NOBODY: u32 = 65534;
    let folder = Folder::new();
    let path = |name: &str| folder.input(name).edges;
    for file in ["data/edges.csv", "data/day/edges.csv", "private/0.txt", "private/_delta_log/0.json"] {
        folder.write(file, "1 2\n");
    }
    fs::set_permissions(path("private"), fs::Permissions::from_mode(0o700)).unwrap();
    symlink("../private", path("data/other")).unwrap();
    // Only root can give a link away.
    if lchown(path("data/other"), Some(NOBODY), None).is_err() {
        return;
    }
    for glob in ["data/*.csv", "data/*/*.csv"] {
        assert_eq!(edges(&folder.input(glob)).len(), 1);
    }
    for input in ["data", "data/*/*.txt"] {
        assert_bad_input(Listing::list(&folder.input(input)), &["belongs to another user"]);
    }
}

#[test]
fn a_glob_leaves_out_no_file_in_silence_that_it_may_mean() {
    let folder = Folder::new();
    folder.write("p1.csv", "1 2\n");
    assert_eq!(edges(&folder.input("**.csv")).len(), 1);
    folder.write("day/p2.csv", "3 4\n");
    assert_bad_input(Listing::list(&folder.input("**.csv")), &["write **/*.csv"]);
    let warnings = |glob| Listing::list(&folder.input(glob)).unwrap().reading().warnings.concat();
    assert!(warnings("p{1,3}.csv").contains("p3.csv"));
    assert_eq!(warnings("{p1,day/p2}.{csv,tsv}") + &warnings("*.{csv,tsv}") + &warnings("*.csv{,.gz}"), "");
}

#[test]
fn an_input_that_is_listed_again_has_the_files_of_the_earlier_listing_and_no_others() {
    let folder = Folder::new();
    for name in ["edges/a.tsv", "edges/b.tsv", "ids/a.tsv"] {
        folder.write(name, if name.starts_with("ids") { "7\n" } else { "1 2\n" });
    }
    let input = InputSpec { vertices: Some(folder.input("ids").edges), ..folder.input("edges") };
    let earlier = Listing::list(&input).unwrap();
    let list_again = || Listing::list_again(&input, &earlier.to_bytes());
    folder.write("edges/c.tsv", "3 4\n");
    folder.write("ids/b.tsv", "8\n");
    assert_eq!(list_again().unwrap().files(), earlier.files());
    assert_eq!(Listing::list_again(&input, b"a damaged listing").unwrap().files().len(), 5);
    fs::remove_file(folder.input("edges/b.tsv").edges).unwrap();
    assert!(list_again().unwrap_err().to_string().contains("b.tsv has vanished"));
    let moved = folder.write("moved.tsv", "1 2\n");
    assert_eq!(Listing::list_again(&moved, &earlier.to_bytes()).unwrap().files().len(), 1);
}
