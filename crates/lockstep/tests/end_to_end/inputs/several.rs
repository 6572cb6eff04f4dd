//! Edges that are named by several options, or by a list.

use lockstep_testkit::S3Server;

use crate::support::{Cluster, Site};

#[test]
fn files_on_a_disk_and_in_a_bucket_are_one_graph_whether_options_or_a_list_name_them() {
    let server = S3Server::shared();
    let (site, bucket) = (Site::with_env(server.env()), server.new_bucket_url());
    site.write("monday/a.tsv", "1\t2\n");
    site.write("monday/b.tsv", "2\t3\n");
    site.store(&bucket).put("tuesday/a.tsv", "3\t4\n7\t8\n".into()).unwrap();
    let hadoop = bucket.replace("s3://", "s3a://");
    site.write("lists/week.txt", format!("../monday/a.tsv\n\n{hadoop}/tuesday/a.tsv\n"));
    let cluster = Cluster::start(&site, 2);
    for (output, input, edges) in [
        ("options", format!("monday --input {hadoop}/tuesday/*.tsv"), 4),
        ("list", "list:lists/week.txt".to_owned(), 3),
        ("both", "list:lists/week.txt --input monday/b.tsv".to_owned(), 4),
    ] {
        assert_eq!(cluster.check_into(output, &format!("checksum --input {input}"), "").edges, edges);
    }
}

#[test]
fn a_file_that_is_named_twice_or_is_missing_from_a_list_fails_the_job() {
    let site = Site::new();
    site.write("in/a.tsv", "1\t2\n");
    site.write("files.txt", "in/a.tsv\nin/b.tsv\n");
    for (input, phrase) in [
        ("in --input in/a.tsv", "a.tsv is in the input twice"),
        ("list:files.txt", "b.tsv, and there is no such file"),
        ("list:none.txt", "there is no list of files"),
        ("in --input nowhere", "no files found"),
        ("in --input generated:web?scale=8", "must be the only --input"),
        ("generated:web?scale=8 --input in", "must be the only --input"),
    ] {
        site.lockstep(&format!("run wcc --input {input} --output out --workers 1")).exited_with(1, &[phrase]);
    }
}
