//! Lists of files and several inputs: each file is read once, and none is left out.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::process::Command;

use lockstep_formats::{Listing, find_files};
use lockstep_protocol::InputSpec;

use crate::support::{Folder, assert_bad_input, edges, gzip};

fn beside_monday(folder: &Folder, name: &str) -> InputSpec {
    let url = match name.strip_prefix("list:") {
        Some(list) => format!("list:{}", folder.input(list).edges),
        None => folder.input(name).edges,
    };
    InputSpec { more_edges: vec![url], ..folder.input("monday/a.tsv") }
}

fn with_monday() -> Folder {
    let folder = Folder::new();
    folder.write("monday/a.tsv", "1 2\n");
    folder
}

#[test]
fn a_file_that_comes_under_a_second_name_is_refused_however_it_is_named() {
    let folder = with_monday();
    let path = |name| folder.input(name).edges;
    symlink("monday", path("latest")).unwrap();
    fs::hard_link(path("monday/a.tsv"), path("hard.tsv")).unwrap();
    folder.write("names", "latest/a.tsv\n");
    for name in ["latest", "hard.tsv", "list:names"] {
        assert_bad_input(Listing::list(&beside_monday(&folder, name)), &["is the same file as"]);
    }
    folder.write("monday/a.tsv.gz", gzip(b"1 2\n"));
    assert_bad_input(Listing::list(&beside_monday(&folder, "monday/a.tsv.gz")), &["seems to be a copy"]);

    folder.write("b.tsv", "3 4\n");
    let input = InputSpec { vertices: Some(path("hard.tsv")), ..beside_monday(&folder, "b.tsv") };
    assert_bad_input(Listing::list(&input), &["would also be read as edges"]);
}

#[test]
fn a_list_that_is_a_pipe_or_empty_or_too_long_is_refused_beside_another_input() {
    let folder = with_monday();
    assert!(Command::new("mkfifo").arg(folder.input("pipe").edges).status().unwrap().success());
    folder.write("empty", "");
    folder.write("many", "a\n".repeat(4_000_001));
    File::create(folder.input("huge").edges).unwrap().set_len(1 << 40).unwrap();
    for (list, why) in
        [("pipe", "no regular file"), ("empty", "names no files"), ("many", "too long"), ("huge", "too long")]
    {
        assert_bad_input(Listing::list(&beside_monday(&folder, &format!("list:{list}"))), &[why]);
    }
}

#[test]
fn a_list_may_begin_with_a_byte_order_mark() {
    let folder = with_monday();
    folder.write("b.tsv", "3 4\n");
    folder.write("names", "\u{feff}b.tsv\r\n");
    assert_eq!(edges(&beside_monday(&folder, "list:names")).len(), 2);
}

#[test]
fn a_list_has_no_files_only_if_all_that_it_names_are_gone() {
    let folder = with_monday();
    let list = folder.write("names", "monday/a.tsv\nlate.tsv\n");
    let input = InputSpec { edges: format!("list:{}", list.edges), ..list };
    assert_eq!(find_files(&input).unwrap().len(), 2);
    fs::remove_file(folder.input("monday/a.tsv").edges).unwrap();
    assert_eq!(find_files(&input), Ok(Vec::new()));
}
