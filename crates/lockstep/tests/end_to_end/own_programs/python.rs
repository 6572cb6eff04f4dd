//! Programs written in Python, on clusters whose workers have no Python of ours.

use std::fs;

use lockstep_protocol::{Attempt, ClusterStatus, JobState};

use crate::recovery::writing::{finish_without_loading, hold_while_writing};
use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{NetworkRig, Target};
use crate::support::own_programs::{compile, compile_example, with_package};
use crate::support::{Cluster, ENDLESS, Process, Site, graphs, names, side_by_side};

#[test]
fn a_python_program_reaches_a_running_cluster_and_survives_a_killed_worker() {
    let cases = [
        (Bucket, "pagerank", ("pagerank.so --iterations 300 --damping 0.99", "")),
        (Folder, "sssp", ("sssp.so --source 0", "--strict")),
    ];
    side_by_side(cases, |(storage, example, program)| {
        let mut rig = NetworkRig::start(storage, 3);
        compile_example(&rig.place.site, example);
        let mut job = rig.submit("job", program, [2, 3], "--checkpoint-every 10");
        let before = job.advance_past_checkpoint(10);
        rig.kill("w1", Target::Both);
        let report = job.finish();
        assert!(before.superstep < report.superstep, "the kill came too late");
        assert_eq!(names(&report), ["w0", "w2"]);
        assert_eq!(report.input_bytes_read, before.input_bytes_read);
    });
}

/// Every item depends on all earlier messages and random numbers.
const STIRRED: &str = "
from lockstep import Array, Messages, Vertex, program

Items = Array[int, 12]

@program(combiner=sum)
def stirred(vertex: Vertex[Items, Items], messages: Messages[Items]):
    items = vertex.value
    for message in messages:
        items += message
    place = vertex.randrange(12)
    items[place] += vertex.randrange(1000)
    vertex.value = [item % 1_000_003 for item in items]
    if vertex.superstep < 40:
        vertex.send_to_neighbours(vertex.value)
    else:
        vertex.vote_to_halt()
";

#[test]
fn arrays_and_random_numbers_are_the_same_after_a_worker_is_killed() {
    side_by_side([(Bucket, ""), (Folder, "--no-combiner")], |(storage, how)| {
        let mut rig = NetworkRig::start(storage, 3);
        rig.place.site.write("stirred.py", STIRRED);
        compile(&rig.place.site, &rig.place.site.path("stirred.py"), "stirred");
        let mut job =
            rig.submit("job", ("stirred.so", how), [2, 3], "--checkpoint-every 10 --output-format tsv");
        let before = job.advance_past_checkpoint(10);
        rig.kill("w1", Target::Both);
        assert!(before.superstep < job.finish_with_the_same_rows().superstep, "the kill came too late");
        assert!(job.resumed_supersteps()[0] >= 10);
    });
}

const WAYS: [&str; 3] = ["", "--strict", "--no-combiner"];

/// The star's centre, 20000, is a hub, whose edges are spread over the workers.
fn start_with_a_hub(site: &Site) -> Cluster {
    site.write("edges.tsv", graphs::random(3_000, 9_000).and(graphs::star(40_000)).tsv());
    Cluster::start(site, 3)
}

#[test]
fn the_examples_give_the_reference_answers_however_their_messages_travel() {
    let site = Site::new();
    let cases = [("pagerank", "--tolerance 1e-6"), ("sssp", "--source 20000,7"), ("wcc", "")];
    side_by_side(cases, |(name, _)| compile_example(&site, name));
    let cluster = start_with_a_hub(&site);
    for ((name, options), how) in cases.into_iter().flat_map(|case| WAYS.map(|how| (case, how))) {
        let job = format!("{options} --input edges.tsv --output {name}{how}");
        let id = cluster.submit(&format!("{name}.so {job} {how}"));
        cluster.await_done(&id);
        site.lockstep(&format!("verify {name} {job}")).succeeded();
        if name == "pagerank" {
            let history = cluster.history(&id);
            assert_eq!(history.aggregator_names, ["change", "dangling"]);
            // Ranks start at zero, and are then a distribution.
            let first_change: f64 = history.supersteps[0].aggregators[0].parse().unwrap();
            assert!((first_change - 1.0).abs() < 1e-9, "{first_change}");
        }
    }
}

/// Shortest paths in records, whose fields beyond the distance each count hops in steps of their own.
fn paths_with_counters(counters: usize) -> String {
    let each = |part: &dyn Fn(usize) -> String| (1..=counters).map(part).collect::<String>();
    let fields = each(&|nth| format!("    hops{nth}: int\n"));
    let (zeros, stepped) = (", 0".repeat(counters), each(&|nth| format!(", path.hops{nth} - {nth}")));
    format!(
        "
from math import inf
from typing import NamedTuple

from lockstep import Vertex, VertexId, program

class Path(NamedTuple):
    value: float
{fields}
@program(
    combiner=min,
    along_edge=lambda path, weight: Path(path.value + weight{stepped}),
    priority=lambda path: path.value,
)
def paths(vertex: Vertex[Path, Path], messages, source: VertexId):
    path = min(messages, default=Path(inf{zeros}))
    if vertex.superstep == 0:
        vertex.value = path
        if vertex.id == source:
            path = Path(0.0{zeros})
    if path.value < vertex.value.value:
        vertex.value = path
        vertex.send_to_neighbours(path)
    vertex.vote_to_halt()
"
    )
}

#[test]
fn records_narrow_and_wide_travel_whole_and_are_written_as_columns() {
    let site = Site::new();
    side_by_side([1, 7], |counters| {
        site.write(&format!("paths{counters}.py"), paths_with_counters(counters));
        compile(&site, &site.path(&format!("paths{counters}.py")), &format!("paths{counters}"));
    });
    let cluster = start_with_a_hub(&site);
    for (counters, how) in [1, 7].into_iter().flat_map(|counters| WAYS.map(|how| (counters, how))) {
        let (question, output) = ("--source 20000 --input edges.tsv", format!("out{counters}{how}"));
        let job = format!("paths{counters}.so {question} {how} --output {output} --output-format tsv");
        cluster.await_done(&cluster.submit(&job));
        for part in site.names_in(&output).iter().filter(|name| name.starts_with("part")) {
            let (path, mut distances) = (format!("{output}/{part}"), String::new());
            for line in fs::read_to_string(site.path(&path)).unwrap().lines() {
                let row = Vec::from_iter(line.split('\t'));
                let steps = Vec::from_iter(row[2..].iter().map(|field| field.parse::<i64>().unwrap()));
                assert_eq!(steps, Vec::from_iter((1..=counters).map(|nth| steps[0] * nth)), "{line}");
                assert_eq!(steps[0] < 0, row[0] != "20000", "{line}");
                distances += &format!("{}\t{}\n", row[0], row[1]);
            }
            site.write(&path, distances);
        }
        site.lockstep(&format!("verify sssp {question} --output {output}")).succeeded();
    }
}

const RAISES: &str = "
from lockstep import Vertex, program


@program()
def picky(vertex: Vertex[int, int], messages, limit=0):
    if vertex.id == 77 and vertex.superstep == limit:
        raise ValueError('not this one')
";

#[test]
fn an_exception_fails_its_own_job_at_once_and_says_where() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(500).tsv());
    site.write("picky.py", RAISES);
    let cluster = Cluster::start(&site, 3);
    let other = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output other --workers 1"));
    cluster.await_status(&other, |status| status.superstep > 0);

    let line =
        "submit picky.py --limit 3 --input edges.tsv --output out --workers 2 --job-id picky --store store";
    with_package(site.command(line)).succeeded();
    let said = ["ValueError: not this one", "picky.py", "line 8", "vertex 77", "superstep 3"];
    cluster.lockstep("wait picky").exited_with(1, &said);
    let failed = cluster.status("picky");
    assert_eq!((failed.state, failed.attempt), (JobState::Failed, Attempt(1)));

    let since = cluster.status(&other).superstep;
    assert_eq!(cluster.await_status(&other, |status| status.superstep > since).attempt, Attempt(1));
    assert_eq!(cluster.lockstep("status --json").json::<ClusterStatus>().workers.len(), 3);
}

const RAISES_ON_AN_EDGE: &str = "
from lockstep import Vertex, program


@program(combiner=sum, along_edge=lambda message, weight: message / weight)
def divides(vertex: Vertex[float, float], messages):
    if vertex.superstep == 2:
        vertex.send_to_neighbours(1.0)
";

#[test]
fn an_exception_on_an_edge_is_reported_with_its_superstep() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(500).tsv());
    site.write("divides.py", RAISES_ON_AN_EDGE);
    let run = site.command("run divides.py --input edges.tsv --output out --workers 2 --threads 1");
    with_package(run).exited_with(1, &["the program failed in superstep 2", "ZeroDivisionError"]);
}

const STUCK_ON_AN_EDGE: &str = "
from lockstep import Vertex, program


def along(message, weight):
    while message >= 2:
        message += weight
    return message


@program(combiner=min, along_edge=along)
def stuck(vertex: Vertex[float, float], messages):
    vertex.send_to_neighbours(float(vertex.superstep))
";

#[test]
fn a_python_program_that_never_returns_fails_its_job_and_says_where() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(500).tsv());
    site.write(
        "stuck.py",
        RAISES.replace("raise ValueError('not this one')", "while limit > 0:\n            vertex.value += 1"),
    );
    let line = "run stuck.py --limit 3 --input edges.tsv --output out --workers 2 --vertex-timeout 300ms";
    with_package(site.command(line))
        .exited_with(1, &["did not return within 300ms at vertex 77 in superstep 3"]);

    site.write("edge.py", STUCK_ON_AN_EDGE);
    let line = "run edge.py --input edges.tsv --output out --workers 2 --vertex-timeout 300ms";
    with_package(site.command(line))
        .exited_with(1, &["a combiner or along_edge within 300ms in superstep 2"]);
}

#[test]
fn an_option_that_may_be_meant_for_the_program_is_not_quietly_kept_from_it() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    let source = "import lockstep
@lockstep.program()
def told(vertex: lockstep.Vertex[int, int], messages, workers: int = 5):
    vertex.value = workers
    vertex.vote_to_halt()
";
    site.write("told.py", source);
    compile(&site, &site.path("told.py"), "told");
    let line = "run told.so --input edges.tsv --output out --output-format tsv --workers 1";
    site.lockstep(line).exited_with(2, &["--param workers=VALUE"]);
    site.lockstep(&format!("{line} --param workers=7")).succeeded();
    let part = |name: &String| fs::read_to_string(site.path("out").join(name)).unwrap();
    assert_eq!(site.names_in("out").iter().map(part).collect::<String>(), "1\t7\n2\t7\n");
}

#[test]
fn a_program_that_cannot_run_is_refused_before_any_store_is_touched() {
    let site = Site::new();
    site.write("wrong.py", RAISES.replace("raise ValueError('not this one')", "open('notes').read()"));
    site.write("text.so", "no library");
    compile_example(&site, "sssp");
    let submit =
        |program: &str| site.command(&format!("submit {program} --input in --output out --store store"));
    let cases: [(&str, &[&str]); 6] = [
        ("wrong.py --compile always", &["wrong.py", "line 8"]),
        ("absent.py", &["absent.py cannot be read"]),
        ("text.so", &["text.so is no program"]),
        ("sssp.so", &["needs --source"]),
        ("sssp.so --source 1,x", &["--source 1,x", "invalid digit"]),
        ("sssp.so --source 1 --damping 0.5", &["does not take --damping"]),
    ];
    for (program, said) in cases {
        with_package(submit(program)).exited_with(2, said);
    }
    let mut without_package = submit("wrong.py");
    without_package.env("LOCKSTEP_PYTHON", lockstep_testkit::python()).env_remove("PYTHONPATH");
    Process::spawn(without_package).finish().exited_with(2, &["no lockstep package", "LOCKSTEP_PYTHON"]);
    let mut broken = submit("wrong.py");
    broken.env("LOCKSTEP_PYTHON", lockstep_testkit::python()).env("PYTHONHOME", site.path("gone"));
    Process::spawn(broken).finish().exited_with(2, &["compiling", "PYTHONHOME"]);
    assert!(!site.path("store").exists());
}

#[test]
fn a_program_whose_edges_lead_both_ways_gets_each_edge_of_a_symmetric_matrix_once() {
    let site = Site::new();
    site.write("triangle", "%%MatrixMarket matrix coordinate pattern symmetric\n3 3 3\n2 1\n3 1\n3 2\n");
    compile_example(&site, "kcore");
    let cluster = Cluster::start(&site, 1);
    for options in ["--output plain", "--for wcc --output for-wcc", "--undirected --output undirected"] {
        cluster.lockstep(&format!("prepare --input triangle {options}")).succeeded();
    }
    let submit = |input: &str, output: &str| {
        cluster.submit(&format!("kcore.so --input {input} --output {output} --output-format tsv"))
    };
    for (input, output) in [("triangle", "a"), ("triangle --undirected", "b"), ("undirected", "c")] {
        cluster.await_done(&submit(input, output));
        let part = |name: &String| fs::read_to_string(site.path(output).join(name)).unwrap();
        let rows = String::from_iter(site.names_in(output).iter().map(part));
        let cores = Vec::from_iter(rows.lines().map(|row| row.split('\t').nth(1).unwrap()));
        assert_eq!(cores, ["2"; 3], "{input}");
    }
    for prepared in ["plain", "for-wcc"] {
        let job = submit(prepared, "refused");
        cluster.lockstep(&format!("wait {job}")).exited_with(1, &["symmetric matrix", "--undirected"]);
        cluster
            .await_done(&cluster.submit(&format!("wcc --input {prepared} --output components-{prepared}")));
    }
}

/// Every value depends on all earlier messages, and on properties that are read in every superstep.
const TOLLED: &str = "
from typing import NamedTuple
from lockstep import Vertex, VertexId, program

class Road(NamedTuple):
    target: VertexId
    toll: int

@program(combiner=sum, edge_properties=Road)
def tolled(vertex: Vertex[int, int], messages):
    vertex.value = (vertex.value + sum(messages) + 1) % 1_000_003
    if vertex.superstep == 100:
        return vertex.vote_to_halt()
    for road in vertex.edge_properties:
        vertex.send(road.target, vertex.value * road.toll)
    vertex.send_to_in_neighbours(sum(edge.source for edge in vertex.in_edges) + vertex.value)
";

fn rig_with_tolls(workers: usize) -> NetworkRig {
    let rig = NetworkRig::start(Bucket, workers);
    let row = |((source, target), toll): ((u64, u64), u64)| format!("{source}\t{target}\t1\t{toll}\n");
    let rows: String = graphs::random(1000, 3000).0.into_iter().zip(1..).map(row).collect();
    rig.put_edges(format!("source\ttarget\tweight\ttoll\n{rows}"));
    rig.place.site.write("tolled.py", TOLLED);
    compile(&rig.place.site, &rig.place.site.path("tolled.py"), "tolled");
    rig
}

#[test]
fn a_loss_while_writing_reads_no_properties() {
    let mut rig = rig_with_tolls(4);
    let (job, before) = hold_while_writing(&rig, ("tolled.so", ""), "--output-format tsv");
    rig.lose_with_disks(&["w0"]);
    finish_without_loading(&rig, job, &before);
}

#[test]
fn properties_and_in_edges_are_the_same_after_a_worker_is_killed() {
    let mut rig = rig_with_tolls(3);
    let mut job = rig.submit("job", ("tolled.so", ""), [2, 3], "--checkpoint-every 10 --output-format tsv");
    let before = job.advance_past_checkpoint(10);
    rig.kill("w1", Target::Both);
    assert!(before.superstep < job.finish_with_the_same_rows().superstep, "the kill came too late");
    assert!(job.resumed_supersteps()[0] >= 10);
}
