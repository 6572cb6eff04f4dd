//! What people who deduplicate need of `wcc`: sizes, earlier labels, binary ids, and nights without pairs.

use std::fs;

use crate::support::{Cluster, Site, graphs};

/// Returns the sorted rows of an output in TSV, with spaces between their fields.
fn rows(site: &Site, output: &str) -> Vec<String> {
    let part = |name: &String| fs::read_to_string(site.path(output).join(name)).unwrap();
    let text = String::from_iter(site.names_in(output).iter().map(part)).replace('\t', " ");
    let mut rows = Vec::from_iter(text.lines().map(String::from));
    rows.sort();
    rows
}

#[test]
fn a_wrong_size_is_noticed() {
    let site = Site::new();
    site.write("edges.tsv", "5\t-3\n5\t4\n9\t9\n");
    Cluster::start(&site, 2).check_into("out", "wcc --sizes --input edges.tsv", "--output-format tsv");
    assert_eq!(rows(&site, "out"), ["-3 -3 3", "4 -3 3", "5 -3 3", "9 9 1"]);
    site.write("forged/part-00000.tsv", "-3\t-3\t3\n4\t-3\t2\n5\t-3\t3\n9\t9\t1\n");
    site.write("forged/_SUCCESS", "");
    site.lockstep("verify wcc --sizes --input edges.tsv --output forged")
        .exited_with(1, &["vertex 4 has the size 2 instead of 3"]);
}

#[test]
fn last_nights_labels_and_the_new_pairs_give_the_labels_of_all_pairs() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 2);
    let cases = [
        ("number", "parquet"),
        ("number", "csv"),
        ("string", "tsv"),
        ("string", "parquet"),
        ("binary", "parquet"),
        ("binary", "csv"),
    ];
    for (ids, format) in cases {
        let name = |id: u64| match ids {
            "number" => (id as i64 - 1000).to_string(),
            _ => format!("{:016x}", graphs::scramble(id)),
        };
        let (edges, folder) = (graphs::random(3000, 1800).0, format!("{ids}-{format}"));
        for (night, edges) in edges.chunks(1000).enumerate() {
            let line = |&(source, target): &(u64, u64)| format!("{}\t{}\t2\n", name(source), name(target));
            site.write(&format!("{folder}/{night}.tsv"), String::from_iter(edges.iter().map(line)));
        }
        // A label weighs nothing, and counts all the same.
        let wcc = format!("wcc --sizes --ids {ids} --no-header --min-weight 1.5 --input {folder}");
        cluster.check_into(
            &format!("{folder}-0"),
            &format!("{wcc}/0.tsv"),
            &format!("--output-format {format}"),
        );
        cluster.check_into(&format!("{folder}-1"), &format!("{wcc}/1.tsv --initial {folder}-0"), "");
        site.lockstep(&format!("verify {wcc} --output {folder}-1")).succeeded();
    }
}

#[test]
fn a_night_without_pairs_keeps_the_labels_and_adds_the_new_records() {
    let site = Site::new();
    site.write("clusters.csv", "size,cluster,record\n2,7,8\n2,7,7\n");
    site.write("records.txt", "3\n8\n");
    site.write("header.csv", "src,dst\n");
    site.write("nothing.csv", "");
    let cluster = Cluster::start(&site, 2);
    for pairs in ["header", "nothing"] {
        let tables = "--vertices records.txt --initial clusters.csv --initial-columns record,cluster";
        cluster.check_into(pairs, &format!("wcc --input {pairs}.csv {tables}"), "--output-format tsv");
        assert_eq!(rows(&site, pairs), ["3 3", "7 7", "8 7"]);
    }
}

#[test]
fn binary_ids_in_text_are_hexadecimal_in_either_case() {
    let site = Site::new();
    site.write("pairs.csv", "src,dst\nFF-00,0a\nff00,00ff\n");
    let cluster = Cluster::start(&site, 2);
    cluster.check_into("out", "wcc --ids binary --input pairs.csv", "--output-format tsv");
    assert_eq!(rows(&site, "out"), ["00ff 00ff", "0a 00ff", "ff00 00ff"]);
}

#[test]
fn labels_and_ids_that_cannot_be_meant_are_refused() {
    let site = Site::new();
    site.write("pairs.csv", "src,dst\n10,123\n");
    site.write("unclear.csv", "size,cluster,record\n2,7,8\n");
    site.write("ranks.csv", "id,value\n10,0.5\n");
    site.write("unfinished/part-00000.tsv", "8\t7\n");
    let cluster = Cluster::start(&site, 1);
    for (nth, (options, reason)) in [
        ("pairs.csv --ids binary", "\"123\" is not bytes in hexadecimal"),
        ("pairs.csv --initial unclear.csv", "--initial-columns"),
        ("pairs.csv --initial ranks.csv", "\"0.5\" is not a vertex id"),
        ("pairs.csv --initial unfinished", "has no _SUCCESS"),
        ("generated:chain?length=9 --initial ranks.csv", "is a whole graph"),
    ]
    .into_iter()
    .enumerate()
    {
        let job = cluster.submit(&format!("wcc --output out-{nth} --input {options}"));
        cluster.lockstep(&format!("wait {job}")).exited_with(1, &[reason]);
    }
}
