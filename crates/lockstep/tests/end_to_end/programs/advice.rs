//! Whatever the program, its ids and its tables, a job that follows a refusal's advice once survives a loss within those limits.
//!
//! `LOCKSTEP_TEST_SCALE` multiplies the size of the graph.

use crate::support::own_programs::compile_example;
use crate::support::storage_rig::{STAGING, Tap};
use crate::support::{Cluster, Limits, Site, Storage, graphs, side_by_side};

use self::Ids::{Binary, Dense, Hashed, PreparedNumbers, PreparedStrings, Signed, Strings};

#[derive(Clone, Copy, Debug)]
enum Ids {
    Dense,
    Hashed,
    Signed,
    Strings,
    Binary,
    PreparedNumbers,
    PreparedStrings,
}

impl Ids {
    fn spell(self, vertex: u64) -> String {
        let hash = graphs::scramble(vertex);
        match self {
            Dense => vertex.to_string(),
            Hashed | PreparedNumbers => hash.to_string(),
            Signed => hash.cast_signed().to_string(),
            // The long ones sort together.
            Strings | PreparedStrings => {
                format!("{}/{hash:x}/{}", vertex % 8, "path/".repeat(vertex as usize % 8 * 8))
            }
            Binary => format!("{hash:016x}{vertex:016x}"),
        }
    }

    fn option(self) -> &'static str {
        match self {
            Strings | PreparedStrings => "--ids string",
            Binary => "--ids binary",
            _ => "",
        }
    }
}

/// Writes a crawl with a hub that links to half of all pages, and the tables. Only `few` does not have all vertices.
fn site_with(ids: Ids) -> Site {
    let scale: u64 = std::env::var("LOCKSTEP_TEST_SCALE").map_or(1, |scale| scale.parse().unwrap());
    let (site, pages) = (Site::new(), 50_000 * scale);
    let graph = graphs::crawl(pages).and(graphs::star(pages / 2 - 1).renamed(|leaf| 2 * leaf + 1));
    let edge = |&(from, to): &(u64, u64)| {
        format!("{}\t{}\t{}\n", ids.spell(from), ids.spell(to), 1 + (from + to) % 9)
    };
    site.write("edges.tsv", "src\tdst\tweight\n".to_owned() + &String::from_iter(graph.0.iter().map(edge)));
    for (name, header, step, rest) in
        [("weights", "id\tweight", 1, "\t0.5"), ("all", "id", 1, ""), ("few", "id", pages as usize / 4, "")]
    {
        let rows = (0..pages).step_by(step).map(|vertex| format!("{}{rest}\n", ids.spell(vertex)));
        site.write(&format!("{name}.tsv"), format!("{header}\n{}", String::from_iter(rows)));
    }
    let label = |vertex: u64| format!("{}\t{}\n", ids.spell(vertex), ids.spell(vertex / 2));
    site.write("labels.tsv", "id\tvalue\n".to_owned() + &String::from_iter((0..pages).map(label)));
    site
}

#[test]
fn the_advice_is_enough_to_survive_a_loss_with_every_program_and_every_kind_of_id_and_table() {
    let cases = [
        ("pagerank --initial weights.tsv", Hashed),
        ("pagerank --weighted --seeds weights.tsv", Strings),
        ("pagerank --seeds weights.tsv --initial weights.tsv", PreparedStrings),
        ("pagerank.so", Binary),
        ("sssp --source 0", Dense),
        ("sssp --seeds few.tsv --nearest --targets all.tsv", Signed),
        ("sssp --seeds few.tsv --nearest --predecessors", Strings),
        ("bfs --seeds few.tsv --each-source --targets all.tsv", Binary),
        ("wcc --sizes --initial labels.tsv", Strings),
        ("wcc", PreparedStrings),
        ("cdlp --iterations 4", Strings),
        ("louvain --weighted", Hashed),
        ("scc", Signed),
        ("kcore", PreparedNumbers),
        ("triangles", Binary),
        ("lcc", Dense),
        ("harmonic", Hashed),
        ("checksum", Signed),
    ];
    side_by_side(cases, |(program, ids)| {
        let (site, name) = (site_with(ids), program.split(' ').next().unwrap());
        let mut input = format!("{} --input edges.tsv", ids.option());
        if matches!(ids, PreparedNumbers | PreparedStrings) {
            site.lockstep(&format!("prepare {input} --output prepared --for {name} --workers 2 --threads 1"))
                .succeeded();
            input = input.replace("edges.tsv", "prepared");
        }
        name.strip_suffix(".so").inspect(|example| compile_example(&site, example));
        let question = format!("{program} {input}");
        let limits = Limits::TINY.advice_for(&site, &question, 2);
        eprintln!("{question} on {ids:?} is advised {limits}");
        lose_a_worker_within(limits, &site, &question);
        site.lockstep(&format!("verify {} --output volume/out", question.replace(".so", ""))).succeeded();
    });
}

/// The job cannot end before the loss, because the worker that will be lost cannot write its part of `volume/out`.
fn lose_a_worker_within(limits: Limits, site: &Site, question: &str) {
    let (mut cluster, tap) = (Cluster::new(site, "store"), Tap::new(Storage::Folder));
    tap.hold_writes(STAGING);
    cluster.add_coordinator("");
    cluster.add_worker_in("w0", &format!("--threads 1 --machine m0 {limits}"), &tap.env());
    limits.add_worker(&mut cluster, 1);
    cluster.await_workers(2);
    let job = cluster
        .submit(&format!("{question} --output volume/out --workers 2 --min-workers 2 --checkpoint-every 2"));
    // One program runs until it is held, which shows that the hold works.
    let superstep = if question.starts_with("triangles") { u64::MAX } else { 2 };
    let before = cluster.await_status(&job, |it| it.superstep > superstep || !tap.struck(STAGING).is_empty());
    assert_eq!(before.attempt.0, 1, "{before:?}");
    limits.assert_kept(&before);
    limits.add_worker(&mut cluster, 0);
    let report = cluster.await_done(&job);
    assert!(report.attempt > before.attempt, "{report:?}");
    limits.assert_kept(&report);
}
