//! Jobs that start from an earlier job's values. They take few iterations, so that the start still shows.

use std::fs;

use lockstep_protocol::JobState;

use crate::support::Storage::Folder;
use crate::support::graphs::{self, scramble};
use crate::support::network_rig::{NetworkRig, Target};
use crate::support::{Cluster, Site, built_nothing, side_by_side};

#[test]
fn pagerank_starts_from_an_output_in_any_format_though_vertices_have_come_and_gone() {
    let site = Site::new();
    site.write("old.tsv", graphs::random(3_000, 9_000).tsv());
    site.write(
        "new.tsv",
        graphs::random(3_000, 9_000).renamed(|id| id + 1_000).and(graphs::star(4_000)).tsv(),
    );
    let cluster = Cluster::start(&site, 3);
    for (format, bias) in [("parquet", ""), ("tsv", "--weighted"), ("csv", "--personalise 1500")] {
        cluster.check_into(
            format,
            "pagerank --input old.tsv",
            &format!("--output-format {format} --workers 2"),
        );
        let (question, output) =
            (format!("pagerank --iterations 2 {bias} --input new.tsv"), format!("{format}-2"));
        cluster.check_into(&output, &format!("{question} --initial {format}"), "");
        site.lockstep(&format!("verify {question} --output {output}")).exited_with(1, &[]);
    }
    let converge = |start| cluster.check(&format!("pagerank --tolerance 1e-4 --input old.tsv {start}"), "");
    assert!(converge("--initial tsv").superstep <= 2 && converge("").superstep > 8);
}

#[test]
fn initial_values_find_the_vertices_of_a_prepared_and_renumbered_graph() {
    let site = Site::new();
    site.write("edges.tsv", graphs::grid(150, 150).renamed(scramble).tsv());
    let rows = (100..23_000).map(|id| format!("{} {}\n", scramble(id), id % 17));
    site.write("ranks.txt", String::from_iter(rows));
    let cluster = Cluster::start(&site, 3);
    cluster.lockstep("prepare --input edges.tsv --output prepared --report report.json").succeeded();
    assert!(site.report("report.json").phases.regions > 0.0);
    let question = "pagerank --iterations 1 --input prepared --initial ranks.txt";
    assert!(built_nothing(&cluster.check(question, "--exchange relayed")));
}

#[test]
fn initial_values_that_make_no_sense_are_refused() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(2).tsv());
    let cluster = Cluster::start(&site, 2);
    for (name, [first, second], phrase) in [
        ("twice", ["1 0.5\n", "2 0.5\n1 0.5\n"], "gives 1 two initial values"),
        ("negative", ["1 0.5\n", "2 -0.5\n"], "vertex 2 in superstep 0: its initial value -0.5 is no rank"),
        ("nothing", ["0 0\n", "1 0\n2 0\n"], "the initial ranks sum to 0"),
    ] {
        site.write(&format!("{name}/a"), first);
        site.write(&format!("{name}/b"), second);
        let job = cluster.submit(&format!("pagerank --input edges.tsv --initial {name} --output {name}-out"));
        cluster.lockstep(&format!("wait {job}")).exited_with(1, &[phrase]);
    }
    let outcome = cluster.lockstep("submit cdlp --input edges.tsv --initial twice --output out");
    outcome.exited_with(2, &["does not take --initial"]);
}

/// Without damping, the ranks never forget how they started.
const WARM: (&str, &str) = ("pagerank --iterations 200 --damping 1 --initial ranks.tsv", "");

fn write_ranks(rig: &NetworkRig, salt: u64) {
    let rows = (0..6_000).map(|id| format!("{id}\t{}\n", scramble(id + salt) % 10));
    rig.place.site.write("ranks.tsv", String::from_iter(rows));
}

fn start() -> NetworkRig {
    let rig = NetworkRig::start(Folder, 3);
    let rings = graphs::random(5_000, 3_000).and(graphs::self_loops(5_000));
    rig.put_edges(rings.tsv());
    write_ranks(&rig, 0);
    rig
}

#[test]
fn a_job_that_loses_a_worker_reads_them_again_only_if_it_has_no_checkpoint() {
    side_by_side(["while reading them", "before a checkpoint", "after a checkpoint"], |when| {
        let mut rig = start();
        let every = if when == "after a checkpoint" { 10 } else { 0 };
        let mut job = rig.submit("job", WARM, [2, 3], &format!("--checkpoint-every {every}"));
        let before = match when {
            "while reading them" => job.creep_until(|_| 512, |status| status.phases.restore > 0.0),
            "before a checkpoint" => job.advance_until(|status| status.superstep > 2),
            _ => job.advance_past_checkpoint(10),
        };
        assert_eq!(before.state == JobState::Loading, when == "while reading them");
        let [ranks, aside] = ["ranks.tsv", "aside.tsv"].map(|name| rig.place.site.path(name));
        if every > 0 {
            fs::rename(&ranks, &aside).unwrap();
        }
        rig.kill("w1", Target::Both);
        job.await_recovery(&before);
        if every > 0 {
            fs::rename(&aside, &ranks).unwrap();
        }
        assert_eq!(job.finish().workers.len(), 2);
    });
}

#[test]
fn initial_values_that_change_fail_the_job_whether_or_not_they_are_read_again() {
    side_by_side([true, false], |loses_a_worker| {
        let mut rig = start();
        let job = rig.submit("job", WARM, [2, 3], "--checkpoint-every 0");
        job.advance_until(|status| status.superstep > 2);
        write_ranks(&rig, 1);
        if loses_a_worker {
            rig.kill("w1", Target::Both);
        }
        rig.network().set_gate_open(true);
        rig.place.spawn("wait job").finish().exited_with(1, &["ranks.tsv has changed"]);
        assert_eq!(job.until(|status| status.state.has_ended()).superstep < 200, loses_a_worker);
        assert!(!rig.place.site.path("out/_SUCCESS").exists());
    });
}
