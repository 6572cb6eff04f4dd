//! Crawls whose ids have no locality are renumbered by communities, which changes no answer whatever is lost.

use lockstep_protocol::{JobState, JobStatus};

use super::fragments::{advance_past_fragments, has_decoded};
use super::regions::{delete_saved_graph, start};
use crate::support::graphs::{self, Graph, scramble};
use crate::support::network_rig::{OFTEN, Target};
use crate::support::{Cluster, Limits, Site, built_nothing, side_by_side};

const PAGES: u64 = 40_000;
const CHECKSUM: (&str, &str) = ("checksum --iterations 60", "");

fn hashed_crawl() -> Graph {
    graphs::crawl(PAGES).renamed(scramble)
}

fn on_three_machines(site: &Site) -> Cluster {
    let mut cluster = Cluster::new(site, "store");
    cluster.add_coordinator("");
    ["a", "b", "c"]
        .into_iter()
        .for_each(|name| cluster.add_worker(name, &format!("--machine {name} --threads 1")));
    cluster.await_workers(3);
    cluster
}

#[test]
fn only_a_long_job_on_ids_that_hide_communities_is_renumbered() {
    let site = Site::new();
    site.write("hashed.tsv", hashed_crawl().tsv());
    site.write("ordered.tsv", graphs::crawl(PAGES).tsv());
    site.write("random.tsv", graphs::random(PAGES, 5 * PAGES).tsv());
    let cluster = on_three_machines(&site);
    let [long, short, ordered, random, ..] = [
        ("checksum --iterations 40 --input hashed.tsv", "", true),
        ("checksum --iterations 5 --input hashed.tsv", "", false),
        ("checksum --iterations 40 --input ordered.tsv", "", false),
        ("checksum --iterations 40 --input random.tsv", "", false),
        ("checksum --iterations 40 --input hashed.tsv", "--repeatable", false),
        ("checksum --iterations 40 --input hashed.tsv", "--workers 1", false),
        ("wcc --input hashed.tsv", "", false),
    ]
    .map(|(question, how, is_renumbered)| {
        let report = cluster.check(question, how);
        assert_eq!(report.phases.regions > 0.0, is_renumbered, "{question} {how}");
        report.network_bytes / report.superstep
    });
    assert!(2 * long < short && long < 2 * ordered && 2 * long < random, "{long} {short} {ordered} {random}");
}

#[test]
fn renumbered_vertices_keep_their_ids_in_options_and_in_the_output() {
    let site = Site::new();
    let lines = |spell: fn(u64) -> String| {
        String::from_iter(
            hashed_crawl().0.iter().map(|&(from, to)| format!("{}\t{}\n", spell(from), spell(to))),
        )
    };
    site.write("hashed.tsv", hashed_crawl().tsv());
    site.write("signed.tsv", lines(|id| id.cast_signed().to_string()));
    site.write("strings.tsv", lines(|id| format!("page-{id:x}")));
    site.write("listed.txt", format!("5\n{}\n{}\n", u64::MAX, scramble(5)));
    site.write(
        "ranks.txt",
        String::from_iter((100..PAGES).map(|id| format!("{} {}\n", scramble(id), id % 17))),
    );
    let (cluster, seed) = (on_three_machines(&site), scramble(1));
    assert!(seed.cast_signed() < 0);
    // With this damping, the start still shows at the end.
    let pagerank = "pagerank --iterations 40 --damping 0.99";
    for (question, how) in [
        (format!("{pagerank} --input hashed.tsv --initial ranks.txt --vertices listed.txt"), ""),
        (format!("{pagerank} --input hashed.tsv --personalise {seed}"), "--exchange relayed"),
        (format!("{pagerank} --input signed.tsv --personalise={}", seed.cast_signed()), "--workers 2"),
        (format!("{pagerank} --input strings.tsv --ids string --personalise page-{seed:x}"), ""),
        ("checksum --iterations 40 --input signed.tsv --undirected".into(), "--no-combiner"),
        ("checksum --iterations 60 --input hashed.tsv".into(), "--workers 1"),
        ("cdlp --iterations 40 --input signed.tsv".into(), ""),
    ] {
        assert!(cluster.check(&question, how).phases.regions > 0.0, "{question}");
    }
}

#[test]
fn workers_that_are_short_of_memory_find_the_same_communities_within_their_limits() {
    let [tight, ample] = [88, 1024].map(|memory_mebibytes| {
        let (site, limits) = (Site::new(), Limits { memory_mebibytes, scratch_mebibytes: None });
        let question = "checksum --iterations 40 --input generated:web?scale=18&ids=random";
        let report = limits.start(&site, "store", 2).check(question, "--compress never");
        limits.assert_kept(&report);
        assert!(report.phases.regions > 0.0);
        report.network_bytes
    });
    assert!(tight.abs_diff(ample) < ample / 100, "{tight} {ample}");
}

#[test]
fn a_prepared_crawl_is_renumbered_once_and_serves_every_program() {
    let site = Site::new();
    site.write("edges.tsv", hashed_crawl().tsv());
    let cluster = Cluster::start(&site, 3);
    cluster.lockstep("prepare --input edges.tsv --output prepared --report report.json").succeeded();
    assert!(site.report("report.json").phases.regions > 0.0);
    for program in graphs::programs(scramble(1)) {
        let report = cluster.check(&format!("{program} --input prepared"), "");
        assert_eq!((built_nothing(&report), report.phases.regions), (program != "wcc", 0.0));
    }
}

#[test]
fn a_worker_may_be_lost_at_any_stage_of_finding_communities() {
    type Moment = (&'static str, fn(&JobStatus) -> bool);
    let moments: [Moment; 4] = [
        ("sampling links", |status| status.phases.regions > 0.0),
        ("propagating labels", |status| status.loaded_fraction > 0.49),
        ("numbering", |status| status.loaded_fraction > 0.6),
        ("shuffling", |status| status.phases.shuffle > 0.0),
    ];
    side_by_side(moments.into_iter().zip([3, 4].into_iter().cycle()), |((name, has_come), machines)| {
        let mut rig = start(&hashed_crawl(), machines);
        let mut job = rig.submit("job", CHECKSUM, [2, 3], "");
        let before = job.creep_until(|_| 4096, has_come);
        assert_eq!(before.state, JobState::Loading);
        rig.kill(&before.workers[1].name, Target::Both);
        let is_renumbered = job.finish().phases.regions > before.phases.regions;
        // The fragments follow the shuffle at once, so they may be on their way by the time of that loss.
        assert!(is_renumbered || (name == "shuffling" && has_decoded(&rig)));
    });
}

#[test]
fn communities_are_found_again_to_fit_a_checkpoint_and_pagerank_keeps_its_bits() {
    let cases = [(0, false), (usize::MAX, false), (0, true), (usize::MAX, true)];
    side_by_side(cases, |(lost_files, loses_copies)| {
        let mut rig = start(&hashed_crawl(), 4);
        let mut job = rig.submit("job", ("pagerank --iterations 60 --damping 0.99", ""), [3, 3], OFTEN);
        let before = advance_past_fragments(&rig, &job, &job.advance_past_checkpoint(10));
        delete_saved_graph(&rig, &job, lost_files);
        rig.kill(&before.workers[1].name, Target::Both);
        if loses_copies {
            rig.kill(&before.workers[2].name, Target::Executor);
        }
        assert!(before.phases.regions > 0.0 && job.await_recovery(&before).superstep >= 10);
        let report = job.finish_with_the_same_bits();
        // Where the lost partitions have copies, nothing is renumbered again.
        let is_renumbered = report.phases.regions > before.phases.regions;
        assert!(is_renumbered == (lost_files > 0) || (!loses_copies && !is_renumbered), "{report:?}");
    });
}
