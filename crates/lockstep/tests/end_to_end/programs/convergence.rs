//! A job reaches its tolerance and halts in time, or says that it has not.

use crate::support::{Cluster, Site};

/// Rank swings between 0 and 1, and dies down only by the damping.
const PERIODIC: &str = "0 1\n1 0\n2 0\n3 0\n";

#[test]
fn a_tolerance_is_reached_or_the_job_says_that_it_was_not() {
    let site = Site::new();
    site.write("edges.txt", PERIODIC);
    let cluster = Cluster::start(&site, 1);
    for kind in ["", "--weighted", "--personalise 2"] {
        let question = format!("pagerank --input edges.txt --tolerance 1e-9 {kind}");
        let report = cluster.check(&format!("{question} --damping 0.99"), "");
        assert!(report.superstep > 1000 && report.converged == Some(true), "{report:?}");
        let change = report.aggregators["change"].to_json().as_f64().unwrap();
        assert!((0.98e-9..1e-9).contains(&change), "{change}");

        let report = cluster.check(&format!("{question} --damping 0.99 --iterations 50"), "");
        assert_eq!((report.superstep, report.converged), (50, Some(false)));
        cluster.lockstep(&format!("wait {}", report.job)).exited_with(0, &["NOT reached"]);

        let job = cluster.submit(&format!("{question} --damping 1 --output never"));
        cluster.lockstep(&format!("wait {job}")).exited_with(1, &["not reached --tolerance 1e-9"]);
    }
    assert_eq!(cluster.check("pagerank --input edges.txt", "").converged, None);
}

#[test]
fn a_job_that_needs_more_than_its_most_supersteps_fails() {
    let site = Site::new();
    site.write("edges.txt", PERIODIC);
    let (cluster, question) = (Cluster::start(&site, 2), "checksum --iterations 7 --input edges.txt");
    assert_eq!(cluster.check(question, "--max-supersteps 8").superstep, 7);
    let job = cluster.submit(&format!("{question} --max-supersteps 7 --output out"));
    cluster.lockstep(&format!("wait {job}")).exited_with(1, &["has not halted after 7 supersteps"]);
    assert!(site.names_in("out").is_empty());
}

#[test]
fn the_change_that_decides_when_to_stop_has_the_same_bits_on_any_workers() {
    let site = Site::new();
    site.lockstep("generate road --side 40 --weights fractional --output edges").succeeded();
    site.write("table.txt", String::from_iter((1..1500).map(|id| format!("{id} {}\n", 1.0 / f64::from(id)))));
    let cluster = Cluster::start(&site, 3);
    for kind in ["", "--weighted", "--seeds table.txt --missing-seeds skip", "--initial table.txt"] {
        let question = format!("pagerank --input edges --tolerance 1e-5 {kind}");
        let [one, others @ ..] = ["--workers 1", "--workers 2 --no-combiner", "--workers 3"]
            .map(|how| cluster.check(&question, how).aggregators);
        assert!(others.iter().all(|other| *other == one), "{kind}: {one:?} and {others:?}");
    }
}
