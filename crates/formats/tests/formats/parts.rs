//! A folder is refused if what its writer has left shows that a part is missing, cut short or there twice.

use lockstep_formats::Listing;

use crate::support::{Folder, assert_bad_input, edges};

fn folder_of(names: &str) -> Folder {
    let folder = Folder::new();
    names.split('|').for_each(|name| drop(folder.write(name, "5,6\n")));
    folder
}

fn assert_only_a_glob_is_read(folder: &Folder, phrase: &str) {
    assert_bad_input(Listing::list(&folder.input("")), &[phrase, "/*'"]);
    assert!(!edges(&folder.input("*")).is_empty());
}

#[test]
fn a_gap_is_refused_if_the_writer_leaves_no_number_out() {
    assert_only_a_glob_is_read(&folder_of("part-00000|part-00002"), "no part number 1");
    assert_only_a_glob_is_read(&folder_of("part-00001|part-00002|part-00004"), "no part number 3");
    for names in ["part-00000-a.csv|part-00002-a.csv", "part-r-00000|part-r-00002", "part-00001|part-00002"] {
        assert_eq!(edges(&folder_of(names).input("")).len(), 2);
    }
}

#[test]
fn a_part_that_a_checksum_or_the_marker_names_must_be_there() {
    assert_only_a_glob_is_read(
        &folder_of("part-00000-a.csv|.part-00001-a.csv.crc"),
        "part-00001-a.csv is missing",
    );
    let folder = folder_of("part-00000-a.csv|.part-00001-earlier.csv.crc");
    assert_eq!(edges(&folder.input("")).len(), 1);
    folder.write("_SUCCESS", r#"{"filenames": ["/out/part-00000-a.csv", "/out/part-00007-a.csv"]}"#);
    assert_only_a_glob_is_read(&folder, "part-00007-a.csv is missing");
}

#[test]
fn hadoops_checksums_tell_a_file_that_is_cut_from_one_that_is_edited() {
    let (folder, text) = (Folder::new(), String::from_iter((100..900).map(|id| format!("{id},999\n"))));
    let sums = text.as_bytes().chunks(512).flat_map(|block| {
        let mut sum = flate2::Crc::new();
        sum.update(block);
        sum.sum().to_be_bytes()
    });
    folder.write(".edges.csv.crc", Vec::from_iter(b"crc\0\0\0\x02\0".iter().copied().chain(sums)));
    for (kept, rows) in [(&text[..], 800), (&text[1600..], 600)] {
        folder.write("edges.csv", kept);
        assert_eq!(edges(&folder.input("")).len(), rows);
    }
    folder.write("edges.csv", &text[..1600]);
    assert_only_a_glob_is_read(&folder, "cut short");
}

#[test]
fn a_file_managers_copy_is_refused_beside_its_original() {
    for copy in ["links (1).csv", "links - Copy.csv", "links copy.csv", "links-Copy1.csv"] {
        let folder = folder_of(&format!("links.csv|{copy}"));
        assert_bad_input(Listing::list(&folder.input("")), &["seems to be a copy"]);
        for other_rows in ["15,16\n", "7,8\n"] {
            folder.write(copy, other_rows);
            assert_eq!(edges(&folder.input("")).len(), 2);
        }
    }
}

#[test]
fn a_list_of_vertices_is_refused_in_a_folder_that_is_named_for_its_format() {
    let folder = folder_of("edgelist/nodes.csv|edgelist/roads.csv");
    assert_bad_input(Listing::list(&folder.input("")), &["seems to list vertices"]);
}

#[test]
fn a_files_name_does_not_hide_that_its_folder_holds_vertices() {
    let folder = folder_of("nodes/node_0.csv|roads/road_0.csv");
    assert_bad_input(Listing::list(&folder.input("")), &["seems to list vertices"]);
    assert_eq!(edges(&folder_of("node1/a.csv|gateway/a.csv").input("")).len(), 2);
}
