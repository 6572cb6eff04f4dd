//! The manual quotes the code's reasons as they are, and its nightly script runs as written but for its bucket.

use lockstep_store::{Store, absolute_url};

use crate::support::scripts::shell;
use crate::support::{Cluster, Site, graphs};

const NIGHTLY: &str = include_str!("../../../../../docs/nightly.md");
const TROUBLESHOOTING: &str = include_str!("../../../../../docs/troubleshooting.md");

#[test]
fn the_nightly_script_gives_one_job_however_often_it_is_run_and_retries_a_failed_night() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 1);
    let block = NIGHTLY.split("```").find(|block| block.contains("night=")).unwrap();
    let script = block.replacen("sh\n", "", 1).replace("s3://crawl/cluster", &cluster.store);
    site.write("nightly", script.replace("s3://crawl/", ""));
    let nightly = |words: &str| shell(&site, &format!("sh nightly {words}"));

    nightly("monday").finish().exited_with(1, &["no files found"]);
    site.write("links/monday/edges.tsv", graphs::chain(100).tsv());
    for run in [nightly("monday"), nightly("monday")] {
        run.finish().succeeded();
    }
    nightly("monday").finish().succeeded();
    assert_eq!(site.await_cluster(&cluster.store, |status| Some(status.jobs.len())), 1);
    site.lockstep("verify pagerank --iterations 50 --input links/monday --output ranks/monday").succeeded();
}

#[test]
fn every_reason_that_the_tables_quote_is_in_the_code() {
    let crates = Store::open(&absolute_url(concat!(env!("CARGO_MANIFEST_DIR"), "/..")).unwrap()).unwrap();
    let files = crates.list("").unwrap().into_iter().filter(|file| file.path.contains("/src/"));
    let code: String =
        files.map(|file| String::from_utf8_lossy(&crates.get(&file.path).unwrap()).into_owned()).collect();
    let code: String = code.split("\\\n").map(str::trim_start).collect();

    let (_, tables) = TROUBLESHOOTING.split_once("## When a job stops").unwrap();
    let first_cells = tables.lines().filter_map(|row| row.split('|').nth(1));
    let quoted = first_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2));
    let phrases: Vec<&str> = quoted.flat_map(|words| words.split(" … ")).collect();
    assert!(phrases.len() > 40, "only {phrases:?} were recognised");
    let missing: Vec<_> = phrases.iter().filter(|phrase| !code.contains(**phrase)).collect();
    assert!(missing.is_empty(), "the code never says {missing:?}");
}
