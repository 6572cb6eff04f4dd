//! The prepared graphs of every release give the answers of their edge files.

use super::{RELEASES, unpack};
use crate::support::{Cluster, Site, built_nothing, side_by_side};

/// If this fails, a change has made saved graphs unreadable. Raise `FORMAT` in `lockstep_formats::prepared`, and have the module
/// `earlier` beside it read the format before.
#[test]
fn a_graph_that_any_release_prepared_is_read_as_it_is() {
    // `small` has weights, `hub` has a hub whose edges are spread, and `grid` is renumbered.
    let cases = [
        ("small", "", "checksum", true),
        ("small", "", "sssp --source 1", true),
        ("small", "", "wcc", false),
        ("hub", "", "pagerank", true),
        ("hub", "", "sssp --source 0", false),
        ("grid", "--undirected", "sssp --source 7919", true),
        ("grid", "--undirected", "checksum", true),
        ("grid", "--undirected", "wcc", false),
    ];
    side_by_side(RELEASES, |release| {
        let site = Site::new();
        unpack(release, &site.path(""));
        let cluster = Cluster::new(&site, "new-store").with_processes(3, "--threads 1");
        for (number, (graph, options, program, fits)) in cases.into_iter().enumerate() {
            let report =
                cluster.check_into(&format!("out-{number}"), &format!("{program} --input {graph}"), "");
            assert!(built_nothing(&report) || !fits, "{program} has loaded {graph} anew");
            let verify = format!("verify {program} --input {graph}.tsv {options} --output out-{number}");
            assert_eq!(site.lockstep(&verify).json::<serde_json::Value>()["edges"], report.edges);
        }
    });
}
