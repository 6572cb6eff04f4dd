//! Folders whose files, taken together, are not the graph that the user means.

use std::fs;
use std::os::unix::fs::symlink;

use lockstep_formats::Listing;
use lockstep_protocol::InputSpec;

use crate::support::{Folder, assert_bad_input, edges, gzip, with_columns};

fn folder_of(names: &[&str]) -> Folder {
    let folder = Folder::new();
    for name in names {
        folder.write(name, if name.ends_with(".gz") { gzip(b"1 2\n") } else { "1 2\n".into() });
    }
    folder
}

#[test]
fn a_table_with_a_log_is_refused_however_its_files_are_selected() {
    for (log, kind) in [
        ("_delta_log/00000000000000000007.json", "Delta"),
        ("metadata/00001-5f1c.metadata.json", "Iceberg"),
        ("metadata/v3.gz.metadata.json", "Iceberg"),
        ("metadata/5f1c-m0.avro", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("_spark_metadata/0", "Structured Streaming"),
    ] {
        let folder = folder_of(&["lake/links/data/day=1/old.tsv", "lake/links-2/a.tsv", "plain.tsv"]);
        folder.write(&format!("lake/links/{log}"), "{}");
        fs::create_dir(folder.input("view").edges).unwrap();
        symlink("../lake/links/data/day=1", folder.input("view/latest").edges).unwrap();
        for url in [
            "lake/links",
            "lake/links/data",
            "lake/links/data/day=1/",
            "lake/links/data/day=1/*.tsv",
            "lake/links/**/*.tsv",
            "lake/*/data",
            "lake",
            "view",
            "view/latest",
        ] {
            let (inside, plain) = (folder.input(url), folder.input("plain.tsv"));
            let vertices = InputSpec { vertices: Some(inside.edges.clone()), ..plain.clone() };
            let initial = InputSpec { initial: Some(inside.edges.clone()), ..plain };
            for input in [inside, vertices, initial] {
                assert_bad_input(Listing::list(&input), &[kind, "lake/links", "Parquet"]);
            }
        }
        for url in ["lake/links-2", "lake/*/a.tsv", "*.tsv", "lake/links/data/day=1/old.tsv"] {
            assert_eq!(edges(&folder.input(url)).len(), 1, "{url}");
        }
    }
    for other in ["notes.json", "links.metadata.json", "2024-01.metadata.json", "schema.avro"] {
        let folder = folder_of(&["data/a.tsv", &format!("metadata/{other}")]);
        assert_eq!(edges(&folder.input("data")).len(), 1, "{other}");
    }
}

#[test]
fn the_parts_of_a_spark_job_that_has_not_committed_are_refused() {
    let folder = folder_of(&["out/part-0.tsv", "out/_temporary/0/_temporary/attempt_1/part-1.tsv"]);
    for url in ["", "out", "out/part-*"] {
        assert_bad_input(Listing::list(&folder.input(url)), &["out/_temporary", "_SUCCESS"]);
    }
    folder.write("out/_SUCCESS", "");
    assert_eq!(edges(&folder.input("out")).len(), 1);
}

#[test]
fn files_that_databricks_has_not_committed_or_has_replaced_are_refused() {
    let (old, new) = ("part-00000-tid-11-ab-c000.csv", "part-00000-tid-22-cd-c000.csv");
    let folder = folder_of(&[old, new, "_started_11", "_started_22"]);
    let commit = |marker: &str, added: &str, removed: &[&str]| {
        folder.write(marker, format!(r#"{{"added":[{added:?}],"removed":{removed:?}}}"#));
    };
    commit("_committed_11", old, &[]);
    assert_bad_input(Listing::list(&folder.input("")), &[new, "_committed_22"]);
    commit("_committed_22", new, &[]);
    assert_eq!(edges(&folder.input("")).len(), 2);
    commit("_committed_22", new, &[old]);
    assert_bad_input(Listing::list(&folder.input("")), &[old, "VACUUM"]);
    assert_eq!(edges(&folder.input("*-tid-22-*")).len(), 1);
}

#[test]
fn a_column_of_the_graph_that_is_only_in_the_path_is_refused() {
    let folder = folder_of(&["headless/src=5/day=1/part-0.csv", "ids/id=5/part-0.csv"]);
    folder.python(
        r#"
table = pa.table({"src": [1], "dst": [2], "weight": [3], "day": [4]})
for key in table.column_names: pq.write_to_dataset(table, key, partition_cols=[key])
pq.write_to_dataset(table.append_column("source", [["web"]]), "source", partition_cols=["source"])
pq.write_to_dataset(table.rename_columns({"weight": "cost"}), "cost", partition_cols=["cost"])
pq.write_table(table, "kept.parquet")
"#,
    );
    for (url, key) in [
        ("src", "src=1"),
        ("dst/*", "dst=2"),
        ("weight/weight=3", "weight=3"),
        ("headless", "src=5"),
        ("cost", "cost=3"),
    ] {
        assert_bad_input(Listing::list(&folder.input(url)), &[key, "only in the folder's name"]);
    }
    let vertices = InputSpec { vertices: Some(folder.input("ids").edges), ..folder.input("day") };
    assert_bad_input(Listing::list(&vertices), &["id=5"]);

    folder.write("kept/src=1/a.parquet", fs::read(folder.input("kept.parquet").edges).unwrap());
    folder.write("kept-text/src=1/a.csv", "src,dst,weight\n1,2,3\n");
    for url in ["day", "source", "kept", "kept-text"] {
        assert_eq!(edges(&folder.input(url)), [(1, 2, 3.0)], "{url}");
    }
    assert_eq!(edges(&with_columns(folder.input("weight"), &["src", "dst"])), [(1, 2, 1.0)]);
}

#[test]
fn a_file_that_is_a_copy_or_holds_no_edges_is_refused_among_edge_files() {
    for (other, phrase) in [
        ("links.csv.gz", "twice"),
        ("links.snappy.parquet", "twice"),
        ("links.csv~", "twice"),
        ("links.csv.bak", "twice"),
        ("more.csv._COPYING_", "unfinished"),
        ("more.csv.gz.part", "unfinished"),
        ("more.crdownload", "unfinished"),
        ("more.csv.5d1e07a2.partial", "unfinished"),
        ("more.csv_.gstmp", "unfinished"),
        ("more.csv.6eF5b5da", "unfinished"),
        ("more.csv.gz.0a1b2c3d", "unfinished"),
        ("more.Cc03fE91", "unfinished"),
        ("README", "documentation"),
        ("SHA256SUMS", "documentation"),
        ("md5sum.txt", "documentation"),
        ("CHECKSUMS", "documentation"),
        ("more.csv.sha512", "documentation"),
        ("SHASUMS256.txt", "documentation"),
        ("SHA256SUMS.asc", "documentation"),
        ("B2SUMS", "documentation"),
        ("manifest-sha256.txt", "documentation"),
        ("tagmanifest-md5.txt", "documentation"),
        ("crawl_1.2_checksums.txt", "documentation"),
        ("notes.md", "documentation"),
        ("nodes.csv", "--vertices"),
        ("vertices/part-0.csv", "--vertices"),
        ("more.csv.40917352", "unfinished"),
        ("links.v", "--vertices"),
    ] {
        let folder = folder_of(&["links.csv", other]);
        assert_bad_input(Listing::list(&folder.input("")), &[other, phrase]);
        assert_eq!(edges(&folder.input("l*.csv")).len(), 1);
    }
    for names in [
        ["links.1", "links.2"],
        ["0.part", "1.part"],
        ["links.csv.20240101", "links.csv.20240102"],
        ["links.0a1b2c3d", "sums.csv"],
        ["links-sha256.txt", "md5_links.txt"],
        ["a/links.csv", "b/links.csv.gz"],
        ["nodes-1.csv", "nodes-2.csv"],
        ["links.csv", "edges-of-new-nodes.csv"],
    ] {
        assert_eq!(edges(&folder_of(&names).input("")).len(), 2, "{names:?}");
    }

    let folder = folder_of(&["links.csv", "people.csv"]);
    let people = Some(folder.input("people.csv").edges);
    let vertices = InputSpec { vertices: people.clone(), ..folder.input("") };
    assert_bad_input(Listing::list(&vertices), &["people.csv", "--vertices"]);
    assert_bad_input(Listing::list(&InputSpec { initial: people, ..folder.input("") }), &["--initial"]);
}

#[test]
fn a_file_that_a_link_would_add_a_second_time_is_refused() {
    for target in ["2024", "2024/a.tsv"] {
        let folder = folder_of(&["2024/a.tsv"]);
        symlink(target, folder.input("latest").edges).unwrap();
        assert_bad_input(Listing::list(&folder.input("")), &["2024/a.tsv", "latest", "same file"]);
        assert_eq!(edges(&folder.input("latest")).len(), 1);
    }
}

#[test]
fn a_column_in_the_path_is_found_above_plain_folders_and_despite_positions() {
    let folder = folder_of(&["links/src=5/2024/a.csv"]);
    for url in ["links", "links/src=5", "links/src=5/2024", "links/*/*/*.csv"] {
        assert_bad_input(Listing::list(&folder.input(url)), &["src=5", "only in the folder's name"]);
    }
    let links = |names| with_columns(folder.input("links"), names);
    assert_bad_input(Listing::list(&links(&["1", "2"])), &["src=5", "position:1"]);
    assert_eq!(edges(&links(&["position:1", "position:2"])).len(), 1);
}

#[test]
fn a_transactional_hive_table_is_refused() {
    for write in ["base_0000005", "delta_0000006_0000006_0000"] {
        let folder = folder_of(&[&format!("day=1/{write}/000000_0")]);
        assert_bad_input(Listing::list(&folder.input("")), &[write, "Hive"]);
    }
    assert_eq!(edges(&folder_of(&["base_20240101/a", "delta_20240101_20240102/a"]).input("")).len(), 2);
}

#[test]
fn unfinished_output_of_spark_is_refused_between_its_tasks_and_from_its_partitions() {
    let folder = folder_of(&["out/year=1/day=1/part-0.tsv", "out/other/a.tsv"]);
    fs::create_dir_all(folder.input("out/_temporary/0").edges).unwrap();
    let urls = ["", "out", "out/year=1", "out/year=1/day=1/*.tsv"];
    for url in urls {
        assert_bad_input(Listing::list(&folder.input(url)), &["out/_temporary", "_SUCCESS"]);
    }
    assert!(Listing::list(&folder.input("out/other")).is_ok());
    folder.write("out/_SUCCESS", "");
    assert!(urls.iter().all(|url| Listing::list(&folder.input(url)).is_ok()));
}

#[test]
fn shards_that_are_fewer_than_their_names_say_are_refused() {
    let folder = Folder::new();
    folder.write("links/edges-00000-of-00003.csv", "5,6\n");
    folder.write("links/edges-00002-of-00003.csv", "7,8\n");
    for url in ["links", "links/*.csv"] {
        assert_bad_input(Listing::list(&folder.input(url)), &["one of 3 files", "only 2"]);
    }
    folder.write("links/edges-00001-of-00003.csv", "6,7\n");
    assert_eq!(edges(&folder.input("links")).len(), 3);
    assert_eq!(edges(&folder.input("links/edges-00001-*")).len(), 1);
}

#[test]
fn shards_are_refused_only_if_one_that_the_input_stands_for_is_missing() {
    let folder = Folder::new();
    for (at, name) in [
        "hashed/train-00000-of-00002-2a1df75c6bce91ab.csv",
        "hashed/train-00001-of-00002-0b7e11c40d95f3e2.csv",
        "spread/east/edges-00001-of-00002.csv",
        "spread/west/edges-00002-of-00002.csv",
        "samples/top-100-of-500.csv",
        "samples/run-001-of-2024.csv",
        "some/edges-00000-of-00016.csv",
        "some/edges-00001-of-00016.csv",
        "days/1/edges-00000-of-00002.csv",
        "days/2/edges-00000-of-00002.csv",
        "days/3/edges-00000-of-00002.csv",
        "days/3/edges-00001-of-00002.csv",
    ]
    .into_iter()
    .enumerate()
    {
        folder.write(name, format!("5,{at}\n"));
    }
    for url in ["hashed", "spread", "samples", "some/edges-0000[01]-*", "days/[3]/*"] {
        assert_eq!(edges(&folder.input(url)).len(), 2, "{url}");
    }
    for url in ["some/edges-*-of-00016.csv", "some/edges-0000[0-2]-*", "days", "days/[12]/*"] {
        assert_bad_input(Listing::list(&folder.input(url)), &["files by its name"]);
    }
}

#[test]
fn the_marker_of_an_earlier_write_does_not_vouch_for_an_append() {
    let folder = folder_of(&["day=1/part-0.tsv", "day=2/part-0.tsv", "_temporary/0/part-1.tsv", "_SUCCESS"]);
    for name in ["day=1/part-0.tsv", "_SUCCESS"] {
        fs::File::open(folder.input(name).edges).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    for url in ["", "day=2"] {
        assert_bad_input(Listing::list(&folder.input(url)), &["_temporary"]);
    }
    assert_eq!(edges(&folder.input("day=1")).len(), 1);
}
