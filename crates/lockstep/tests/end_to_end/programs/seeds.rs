//! PageRank from a table of seeds, and from initial values, with numbers or strings for ids.

use crate::support::Storage::Folder;
use crate::support::network_rig::{FAILURE_TIMEOUT, NetworkRig, Target};
use crate::support::scripts::python;
use crate::support::{Cluster, Site, graphs, side_by_side};

#[test]
fn seeds_are_read_with_or_without_weights_or_refused_with_advice() {
    let site = Site::new();
    site.write("edges.txt", "1 2\n2 3\n3 4\n");
    python(
        &site,
        "import polars; polars.DataFrame({'name': ['a', 'b'], 'id': [1, 2], 'weight': polars.Series([3, 1], dtype=polars.Float32)}).write_parquet('seeds.parquet')",
    );
    let cluster = Cluster::start(&site, 2);
    let question = |name: &str, text: &str, options: &str| {
        if !text.is_empty() {
            site.write(name, text);
        }
        format!("pagerank --iterations 0 --input edges.txt --seeds {name} {options}")
    };
    for (name, text, options, first) in [
        ("a.txt", "1\n2\n2\n", "", "0.5"),
        ("b.tsv", "1\t3\n2\t1\n3\t0\n", "", "0.75"),
        ("twice.tsv", "1\t3\n2\t1\n1\t3.0\n", "", "0.75"),
        ("c.csv", "trust,id\n0.75,1\n0.25,2\n", "--seed-columns id,trust", "0.75"),
        ("d.csv", "id,name\n1,a\n2,b\n", "--seed-columns id", "0.5"),
        ("e.csv", "id,a,b\n1,1,1\n2,1,3\n", "--seed-columns id,b", "0.25"),
        ("f.txt", "1\n77\n-5\n2\n", "--missing-seeds skip", "0.5"),
        ("seeds.parquet", "", "", "0.75"),
    ] {
        assert_eq!(super::answer(&cluster, &question(name, text, options))[&1], first, "{name}");
    }
    for (name, text, options, complaint) in [
        ("g.txt", "1\n77\n-5\n", "", r#"2 ids that are not vertices: "-5", "77"; to pass over"#),
        ("h.txt", "77\n", "--missing-seeds skip", "has only 1 id that is not a vertex"),
        ("i.tsv", "1\t3\n1\t2\n", "", "gives 1 two weights"),
        ("j.tsv", "1\t3\n2\t-1\n", "", "0 or more"),
        ("k.tsv", "1\t0\n", "", "sum to 0"),
        ("l.csv", "id,name\n1,a\n", "", "--seed-columns"),
        ("m.csv", "id,a,b\n1,1,1\n", "", "--seed-columns"),
        ("n.csv", "id\n", "", "has no rows"),
        ("o.csv", "trust,id\n0.75,1\n", "", "--seed-columns id,WEIGHT"),
    ] {
        let question = question(name, text, options);
        let outcome = cluster.lockstep(&format!("submit {question} --output out-{name} --job-id job-{name}"));
        let outcome =
            if outcome.stdout.is_empty() { outcome } else { cluster.lockstep(&format!("wait job-{name}")) };
        outcome.exited_with(1, &[name, complaint]);
    }
}

/// There are more seeds than go to every worker, and a tenth of them have left the graph.
#[test]
fn long_tables_of_seeds_and_of_earlier_ranks_reach_their_vertices() {
    side_by_side([("number", "parquet"), ("string", "parquet"), ("string", "csv")], |(ids, format)| {
        let name = |id: u64| {
            if ids == "string" { format!("https://example.org/{id:x}?a,b") } else { id.to_string() }
        };
        let (site, vertices) = (Site::new(), 90_000);
        let edges =
            (0..vertices).flat_map(|id| [(id, (id + 1) % vertices), (id, graphs::scramble(id) % vertices)]);
        site.write(
            "edges.tsv",
            String::from_iter(edges.map(|(from, to)| format!("{}\t{}\t{}\n", name(from), name(to), to % 5))),
        );
        site.write(
            "seeds.tsv",
            String::from_iter((18_000..98_000).map(|id| format!("{}\t{}.5\n", name(id), id % 7))),
        );
        let cluster = Cluster::new(&site, "store").with_processes(3, "--threads 2");
        let question = format!("pagerank --iterations 3 --ids {ids} --input edges.tsv");
        let seeded = format!("{question} --seeds seeds.tsv --missing-seeds skip");
        let missing =
            cluster.check_into("last-night", &seeded, &format!("--output-format {format}")).missing_seeds;
        assert_eq!((missing.count, missing.examples.len()), (8000, 10));
        cluster.check(&format!("{question} --initial last-night"), "--workers 2");
        cluster.check(&format!("{seeded} --weighted --initial last-night"), "");
    });
}

#[test]
fn with_string_ids_errors_name_the_string() {
    let site = Site::new();
    site.write("edges.csv", "source,target\na,b\nb,c\nc,d\n");
    let (cluster, question) = (Cluster::start(&site, 3), "pagerank --ids string --input edges.csv");
    for (rows, complaint) in
        [("c,-1", "at vertex \"c\" in superstep 0"), ("b,1\nb,2", "gives \"b\" two initial values")]
    {
        site.write("initial.csv", format!("id,value\n{rows}\n"));
        let job = cluster.submit(&format!("{question} --initial initial.csv --output out"));
        cluster.lockstep(&format!("wait {job}")).exited_with(1, &[complaint]);
    }
    cluster.check_into("out", question, "");
    site.lockstep(&format!("verify {question} --iterations 1 --output out"))
        .exited_with(1, &["vertex \"a\" has"]);
}

#[test]
fn the_seeds_and_the_count_of_missing_ones_outlive_a_worker() {
    let mut rig = NetworkRig::with_timeout(Folder, 3, FAILURE_TIMEOUT);
    rig.put_edges(graphs::grid(2, 3000).tsv());
    rig.place.site.write("seeds.tsv", "5\t1\n3000\t2\n999999\t3\n");
    let question = "pagerank --iterations 200 --damping 0.99 --seeds seeds.tsv --missing-seeds skip";
    let mut job = rig.submit("job", (question, ""), [2, 3], "--checkpoint-every 10");
    let before = job.advance_past_checkpoint(10);
    rig.kill("w0", Target::Both);
    let report = job.finish();
    assert!(before.superstep < report.superstep && report.supersteps_redone < before.superstep, "{report:?}");
    assert_eq!(report.missing_seeds.examples, ["999999"]);
}
