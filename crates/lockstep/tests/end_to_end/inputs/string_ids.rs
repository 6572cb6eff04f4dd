//! A graph whose ids are strings has the answers of the same graph with numbers, whatever is lost on the way.

use lockstep_protocol::{JobState, JobStatus};

use crate::recovery::fragments::advance_past_fragments;
use crate::support::Storage::Folder;
use crate::support::graphs::{self, Graph};
use crate::support::network_rig::{FAILURE_TIMEOUT, NetworkRig, Target};
use crate::support::scripts::python;
use crate::support::{Cluster, Site, built_nothing, side_by_side};

/// Python numbers the strings for itself, and writes the graph both ways.
const WRITE_INPUTS: &str = r##"
import csv, json, random, duckdb, polars, pyarrow, pyarrow.parquet
random.seed(1)
odd = ["a", "A", " a", "a ", '"a"', 'a""b', "#a", "% a", "a,b", "7", "07", "1e3", "é", "e\u0301", "日本", "🦀", "a\0"]
pages = [f"https://example.org/{'deep/' * (n % 90)}page?q=a,b c#{n}" for n in range(3000)]
pool = odd + pages + ["x" * 60_000 + tail for tail in "ab"]
edges = [("a", "a,b", 0.5)] + [(id, random.choice(pool), 1.0) for id in odd]
edges += [(random.choice(pool), random.choice(pool), random.randrange(30) / 10) for _ in range(2500)]
edges += [(random.choice(pages[:500]), "hub", 2.0) for _ in range(10_000)] + [("hub", id, 0.1) for id in pages[:1500]]
listed = ["alone, quite", "hub", "\U0010ffff"]
ids = sorted({id for edge in edges for id in edge[:2]} | set(listed), key=str.encode)
number = {id: place for place, id in enumerate(ids)}
json.dump(ids, open("ids.json", "w"))
open("sources", "w").write(f"{number['a,b']},{number['日本']}")
open("numbers.tsv", "w").writelines(f"{number[a]}\t{number[b]}\t{w}\n" for a, b, w in edges)
open("numbers.txt", "w").writelines(f"{number[id]}\n" for id in listed)
open("listed.txt", "w", encoding="utf-8").writelines(f"{id}\n" for id in listed)
# Text cannot hold a zero byte, so there the id has the next byte, which sorts alike.
open("edges.tsv", "w", encoding="utf-8").writelines(["# a crawl\n"] + [f"{a}\t{b}\t{w}\n".replace("\0", "\1") for a, b, w in edges])
frame = polars.DataFrame(edges, schema=["source", "target", "weight"], orient="row")
open("edges.csv", "wb").write(frame.write_csv(line_terminator="\r\n").replace("\0", "\1").encode())
frame.cast({"target": polars.Categorical}).write_parquet("polars.parquet")
pyarrow.parquet.write_table(frame.to_arrow(), "plain.parquet", use_dictionary=False, row_group_size=5000)
polars.DataFrame({"id": listed}).write_parquet("listed.parquet")
"##;

const COMPARE_OUTPUTS: &str = r#"
import csv, json, pathlib, duckdb, polars, pyarrow.parquet
for case, id_column in enumerate([None, 2, 1, 1]):
    ids = [id.replace("\0", "\1") if case < 2 else id for id in json.load(open("ids.json"))]
    numeric = polars.read_parquet(f"numbers-{case}").rows()
    expected = sorted([ids[it] if column in (0, id_column) else it for column, it in enumerate(row)] for row in numeric)
    parts, found = list(pathlib.Path(f"strings-{case}").glob("part-*")), []
    for part in parts:
        if part.suffix == ".parquet":
            rows = polars.read_parquet(part).rows()
            assert rows == duckdb.sql(f"from '{part}'").fetchall()
            assert rows == list(zip(*pyarrow.parquet.read_table(part).to_pydict().values()))
        else:
            rows = polars.read_csv(part, has_header=False, infer_schema=False, separator=",\t"[part.suffix == ".tsv"]).rows()
        found += [[type(like)(it) for like, it in zip(expected[0], row, strict=True)] for row in rows]
    assert len(expected) == len(ids) and sorted(found) == expected, case
"#;

#[test]
fn strings_in_every_format_give_the_answers_of_their_numbers() {
    let site = Site::new();
    python(&site, WRITE_INPUTS);
    let sources = std::fs::read_to_string(site.path("sources")).unwrap();
    let by_number = format!("sssp --predecessors --source {sources}");
    let by_string = "sssp --predecessors --source a,b --source 日本";
    let cluster = Cluster::start(&site, 3);
    let cases = [
        (
            "checksum",
            "checksum",
            "edges.tsv --no-quotes --vertices listed.txt --vertex-column 1",
            "--output-format csv",
        ),
        (
            &by_number,
            by_string,
            "edges.csv --quotes --vertices listed.txt --vertex-column 1",
            "--output-format tsv --exchange relayed",
        ),
        ("wcc", "wcc", "polars.parquet --vertices listed.parquet", ""),
        (
            "cdlp --undirected",
            "cdlp --undirected",
            "plain.parquet --vertices listed.txt --vertex-column 1",
            "--workers 1",
        ),
    ];
    for (case, (numeric, program, input, how)) in cases.into_iter().enumerate() {
        let job = format!("{numeric} --input numbers.tsv --vertices numbers.txt --output numbers-{case}");
        cluster.await_done(&cluster.submit(&job));
        cluster.check_into(
            &format!("strings-{case}"),
            &format!("{program} --ids string --input {input}"),
            how,
        );
    }
    python(&site, COMPARE_OUTPUTS);
    let other_graph = "verify checksum --ids string --input edges.tsv --no-quotes --output strings-0";
    site.lockstep(other_graph).exited_with(1, &["is not a vertex"]);
}

#[test]
fn what_does_not_go_with_string_ids_is_refused_with_advice() {
    let site = Site::new();
    site.write("words.tsv", "a\tb\nb\tc\n");
    site.write("empty.tsv", "# no edges\n");
    let cluster = Cluster::start(&site, 2);
    for (case, (question, advice)) in [
        ("wcc --input words.tsv", "pass --ids string"),
        ("wcc --ids string --input words.tsv", "pass --no-header"),
        ("sssp --source a,b --ids string --input words.tsv --no-header", "\"a,b\", which is not a vertex"),
        ("wcc --ids string --input empty.tsv", "has no edges"),
        ("wcc --ids string --input generated:web?scale=10", "leave out --ids string"),
    ]
    .into_iter()
    .enumerate()
    {
        let job = cluster.submit(&format!("{question} --output out-{case}"));
        cluster.lockstep(&format!("wait {job}")).exited_with(1, &[advice]);
    }
}

#[test]
fn a_prepared_graph_keeps_its_strings_whether_or_not_its_layout_suits_the_job() {
    let site = Site::new();
    let name = |id: u64| format!("é{:x}", graphs::scramble(id));
    let line = |&(from, to): &(u64, u64)| format!("{}\t{}\t0.{}\n", name(from), name(to), from % 9);
    site.write("edges.tsv", graphs::grid(2, 15_000).0.iter().map(line).collect::<String>());
    site.write("seeds.tsv", format!("{}\t2\n{}\t1\n", name(7), name(20_000)));
    site.write("listed.txt", "alone\n");
    let files = "--ids string --no-header --input edges.tsv --vertices listed.txt --vertex-column 1";
    site.lockstep(&format!("prepare {files} --output first --workers 1 --threads 1")).succeeded();
    site.lockstep("prepare --ids string --input first --for wcc --output second --workers 2").succeeded();
    let paths = format!("sssp --predecessors --source {} --max-distance 20", name(7));
    let cases = [
        (&*paths, "first", 3, true),
        ("pagerank --iterations 5 --seeds seeds.tsv", "first", 2, true),
        ("wcc", "first", 2, false),
        ("checksum --iterations 2", "first", 17, false),
        ("wcc", "second", 3, false),
        ("cdlp", "second", 3, true),
    ];
    for (case, (program, input, workers, is_taken)) in cases.into_iter().enumerate() {
        let (output, prepared) = (format!("--output out-{case}"), format!("--ids string --input {input}"));
        let how = format!("--workers {workers} --threads 1 --report {case}.json");
        site.lockstep(&format!("run {program} {prepared} {output} {how}")).succeeded();
        assert_eq!(built_nothing(&site.report(&format!("{case}.json"))), is_taken, "{program}");
        for input in [files, &prepared] {
            site.lockstep(&format!("verify {program} {input} {output}")).succeeded();
        }
    }
}

#[test]
fn a_job_on_a_prepared_graph_is_told_what_its_ids_are() {
    let site = Site::new();
    site.write("edges.tsv", "10\t9\t-1\n");
    site.write("listed.txt", "8\n");
    site.lockstep("prepare --input edges.tsv --output numbers").succeeded();
    site.lockstep("prepare --input edges.tsv --ids string --output strings").succeeded();
    for (question, advice) in [
        ("wcc --input strings --ids number", "pass --ids string"),
        ("wcc --input numbers --ids string", "leave out --ids string"),
        ("sssp --source 10 --input strings --ids string", "from \"10\" to \"9\""),
    ] {
        site.lockstep(&format!("run {question} --output out")).exited_with(1, &[advice]);
    }
    site.lockstep("run wcc --input strings --vertices listed.txt --output out").succeeded();
    site.lockstep("verify wcc --input edges.tsv --ids string --vertices listed.txt --output out").succeeded();
}

#[test]
fn without_scratch_the_strings_are_read_from_the_input_again() {
    let site = Site::new();
    // Any text is a string, and the order of these is not that of the numbers.
    site.write("edges.tsv", graphs::random(30_000, 600_000).tsv());
    let cluster = Cluster::new(&site, "store").with_processes(2, "--threads 2 --scratch scratch");
    let _may_not_exist_yet = std::fs::remove_dir_all(site.path("scratch"));
    site.write("scratch", "This is no folder.");
    let report = cluster.check("checksum --iterations 2 --ids string --input edges.tsv", "");
    assert!(report.input_bytes_read > 2 * site.path("edges.tsv").metadata().unwrap().len());
}

fn start(graph: Graph, workers: usize) -> NetworkRig {
    let rig = NetworkRig::with_timeout(Folder, workers, FAILURE_TIMEOUT);
    let url = |id: u64| format!("https://example.org/é,{:x}", graphs::scramble(id));
    let line =
        |&(source, target): &(u64, u64)| format!("{}\t{}\t0.{}\n", url(source), url(target), source % 9);
    rig.put_edges(graph.0.iter().map(line).collect::<String>());
    rig
}

/// The order of the strings says nothing of this graph, so it is renumbered by regions as well.
const PATHS: (&str, &str) = ("sssp --predecessors --ids string --source https://example.org/é,0", "");

#[test]
fn a_worker_may_be_lost_while_strings_are_sorted_or_fetched() {
    type Moment = (&'static str, fn(&JobStatus) -> bool);
    let moments: [Moment; 3] = [
        ("sorting", |status| status.phases.survey > 0.0),
        ("shuffling", |status| status.phases.shuffle > 0.0),
        ("fetching", |status| status.state == JobState::Writing),
    ];
    side_by_side(moments.into_iter().zip([3, 4, 3]), |((name, has_come), machines)| {
        let mut rig = start(graphs::random(20_000, 20_000), machines);
        let mut job = rig.submit("job", ("checksum --iterations 2 --ids string", ""), [2, 3], "");
        // At the faster pace, all the strings could be fetched before a status shows that the fetching began.
        let before = job.creep_until(|it| if it.loaded_fraction < 0.9 { 1024 } else { 128 }, has_come);
        assert!(name == "fetching" || before.state == JobState::Loading);
        rig.kill(&before.workers[1].name, Target::Both);
        assert!(job.finish().attempt > before.attempt);
    });
}

#[test]
fn strings_come_back_from_the_saved_graph_or_are_sorted_again_to_fit_a_checkpoint() {
    side_by_side([false, true], |loses_graph| {
        let mut rig = start(graphs::grid(2, 15_000), 3);
        let mut job = rig.submit("job", PATHS, [2, 3], "--checkpoint-every 10");
        let before = advance_past_fragments(&rig, &job, &job.advance_past_checkpoint(10));
        let store = rig.place.site.store("store");
        let lost_files = store.list("jobs/job/graph").unwrap().into_iter().filter(|_| loses_graph);
        lost_files.for_each(|file| store.delete(&file.path).unwrap());
        rig.kill("w1", Target::Both);
        assert!(before.phases.regions > 0.0 && job.await_recovery(&before).superstep >= 10);
        assert_eq!(job.finish().phases.survey > before.phases.survey, loses_graph);
    });
}

fn check_peak_with_long_ids(prefix_bytes: usize, edges: u32) {
    const LIMIT_MIB: u64 = 72;
    let (site, prefix) = (Site::new(), "p".repeat(prefix_bytes));
    // The ids take little memory until they are written, because they share their prefix.
    let edge = |nth: u32| format!("{prefix}{nth}\t{prefix}{}\n", nth + edges);
    site.write("edges.tsv", String::from_iter((0..edges).map(edge)));
    let options = format!("--threads 1 --memory {LIMIT_MIB}MiB");
    let cluster = Cluster::new(&site, "store").with_processes(1, &options);
    let job = cluster.submit("wcc --ids string --input edges.tsv --output out");
    let status = cluster.await_status(&job, |status| status.state.has_ended());
    assert_eq!((status.state, status.workers.len()), (JobState::Done, 1), "{status:?}");
    assert!(status.workers[0].peak_memory_bytes <= LIMIT_MIB << 20, "{status:?}");
}

#[test]
fn long_ids_are_written_within_the_memory_limit() {
    check_peak_with_long_ids(1000, 20_000);
}

#[test]
fn ids_of_many_kibibytes_are_written_within_the_memory_limit() {
    check_peak_with_long_ids(16_000, 4000);
}
