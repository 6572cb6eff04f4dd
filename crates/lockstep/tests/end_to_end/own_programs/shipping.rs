//! The example in `examples/rust` travels through the store, and recovers as a built-in program does.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{fs, thread};

use lockstep_node::{Client, Submission};
use lockstep_protocol::{
    Attempt, Beacon, Code, CodeKind, CoordinatorId, InputSpec, JobId, JobSpec, JobState, JobStatus,
    OutputFormat, ProgramSpec, Term, VERSION,
};
use lockstep_store::code;

use crate::support::Storage::Bucket;
use crate::support::graphs::{self, Graph};
use crate::support::network_rig::{FAILURE_TIMEOUT, NetworkRig, Target};
use crate::support::own_programs::{binary, spawn};
use crate::support::scripts::shell;
use crate::support::{Cluster, Limits, Site, StatusRecorder, eventually, names};

/// So near to diverging on [`graph`] that one lost message still shows at the end.
const ALPHA: f64 = 0.2;

fn graph() -> Graph {
    graphs::random(1000, 5000)
}

#[track_caller]
fn assert_katz(site: &Site, output_url: &str, iterations: u64) {
    let Graph(edges) = graph();
    let ones: BTreeMap<u64, f64> = edges.iter().flat_map(|&(from, to)| [(from, 1.0), (to, 1.0)]).collect();
    let expected = (0..iterations).fold(ones.clone(), |old, _| {
        let mut new = ones.clone();
        edges.iter().for_each(|(from, to)| *new.get_mut(to).unwrap() += ALPHA * old[from]);
        new
    });
    let folder = site.store(output_url);
    let text = |path: &str| String::from_utf8(folder.get(path).unwrap().into()).unwrap();
    let rows: String = folder.list("").unwrap().iter().map(|file| text(&file.path)).collect();
    assert_eq!(rows.lines().count(), expected.len());
    for (id, value) in rows.lines().map(|row| row.split_once('\t').unwrap()) {
        let (found, expected) = (value.parse::<f64>().unwrap(), expected[&id.parse().unwrap()]);
        assert!((found / expected - 1.0).abs() < 1e-11, "vertex {id} has {found}, not {expected}");
    }
}

fn submit_katz(rig: &NetworkRig, iterations: u64, how: &str) -> StatusRecorder {
    let (site, [store, input, output]) =
        (&rig.place.site, ["store", "in", "out"].map(|it| rig.place.url(it)));
    site.store(&input).put("edges.tsv", graph().tsv().into()).unwrap();
    let line = format!(
        "submit --store {store} --input {input} --output {output} --output-format tsv --job-id job \
         --alpha {ALPHA} --iterations {iterations} {how}"
    );
    assert_eq!(spawn(site, &binary("katz"), &line).finish().succeeded().stdout, "job\n");
    StatusRecorder::of(site.store(&store), "job")
}

#[test]
fn a_users_binary_counts_as_memory_where_scratch_has_no_room_for_it() {
    let site = Site::new();
    site.write("edges.tsv", graph().tsv());
    // Symbols for a debugger make a binary as large.
    let padded = site.path("katz");
    let mut pad = site.program("sh");
    pad.args(["-c", "cp \"$0\" katz && truncate --size=+64M katz"]).arg(binary("katz"));
    assert!(pad.status().unwrap().success());
    let binary_mebibytes = padded.metadata().unwrap().len() >> 20;
    let ending = |name: &str, limits: Limits| {
        let cluster = limits.start(&site, name, 1);
        let line = format!(
            "submit --store {name} --input edges.tsv --output {name}-out --job-id job --alpha {ALPHA}"
        );
        spawn(&site, &padded, &line).finish().succeeded();
        cluster.await_status("job", |status| status.state.has_ended())
    };
    let cramped = |memory_mebibytes| Limits { memory_mebibytes, scratch_mebibytes: Some(64) };
    assert!(Limits::advised_by(&ending("unfetched", cramped(72))).memory_mebibytes > binary_mebibytes);
    let advised = Limits::advised_by(&ending("fetched", cramped(binary_mebibytes + 42)));
    assert_eq!(ending("advised", cramped(advised.memory_mebibytes)).state, JobState::Done);
}

#[test]
fn a_users_binary_runs_its_program_with_its_own_options() {
    let site = Site::new();
    site.write("edges.tsv", graph().tsv());
    let run = |options: &str| {
        let line = format!("run --input edges.tsv --output out --output-format tsv --workers 2 {options}");
        spawn(&site, &binary("katz"), &line).finish()
    };
    run("").exited_with(2, &["katz: this program needs --alpha"]);
    run("--alpha 1 --beta 2").exited_with(2, &["does not take --beta"]);
    run(&format!("--alpha {ALPHA} --param iterations=7")).succeeded();
    assert_katz(&site, "out", 7);
}

#[test]
fn the_guide_has_the_example_as_it_is_and_its_commands_work() {
    let guide = include_str!("../../../../../docs/programs.md");
    let section = guide.split("\n## ").find(|section| section.starts_with("In Rust")).unwrap();
    let block = |language| section.split("```").find_map(|block| block.strip_prefix(language)).unwrap();
    assert_eq!(block("rust\n"), include_str!("../../../../../examples/rust/src/main.rs"));
    let (site, katz) = (Site::new(), binary("katz").display().to_string());
    shell(&site, &block("sh\n").replace("cargo run --release --", &katz)).finish().succeeded();
    assert!(["trial", "scores"].iter().all(|output| site.names_in(output).contains(&"_SUCCESS".into())));
}

#[test]
fn a_spare_that_is_slow_to_fetch_a_users_binary_resumes_from_the_checkpoint() {
    let mut rig = NetworkRig::start(Bucket, 4);
    rig.network().set_gate_open(false);
    let statuses = submit_katz(&rig, 300, "--workers 3 --checkpoint-every 10");
    let tick = |_: Option<&JobStatus>| {
        rig.network().tick(4096);
        thread::sleep(Duration::from_millis(10));
    };
    let before = statuses.until_while(tick, |status| status.checkpoint_superstep >= Some(10));
    let members = names(&before);
    let spare = ["w0", "w1", "w2", "w3"].into_iter().find(|name| !members.contains(name)).unwrap();
    rig.store_proxy(spare).hold_requests(|line| line.contains("/code/"));
    rig.kill(members[1], Target::Both);
    rig.network().set_gate_open(true);

    let has_asked = || rig.store_proxy(spare).requests().iter().any(|line| line.contains("/code/"));
    eventually(|| has_asked().then_some(()).ok_or("the spare has not asked for the code".into()));
    thread::sleep(FAILURE_TIMEOUT * 2);
    rig.store_proxy(spare).heal();

    let report = statuses.until(|status| status.state == JobState::Done);
    assert_eq!(report.attempt, Attempt(before.attempt.0 + 1), "{report:?}");
    assert!(names(&report).contains(&spare), "{report:?}");
    assert!(report.supersteps_redone < before.superstep, "{report:?} started over after {before:?}");
    assert_katz(&rig.place.site, &rig.place.url("out"), 300);
}

#[test]
fn a_store_that_is_down_while_code_is_fetched_is_waited_for() {
    let rig = NetworkRig::start(Bucket, 2);
    rig.network().set_gate_open(true);
    let proxies = ["w0", "w1"].map(|name| rig.store_proxy(name));
    proxies.iter().for_each(|proxy| proxy.refuse());
    let statuses = submit_katz(&rig, 3, "");
    statuses.until(|status| status.reason.as_ref().is_some_and(|reason| reason.contains("/code/")));
    proxies.iter().for_each(|proxy| proxy.heal());
    assert_eq!(statuses.until(|status| status.state == JobState::Done).attempt, Attempt(1));
    assert_katz(&rig.place.site, &rig.place.url("out"), 3);
}

fn job_of(site: &Site, bytes: &[u8]) -> JobSpec {
    let code = Some(Code { kind: CodeKind::Executable, hash: code::hash(bytes) });
    let input = InputSpec { edges: site.path("edges.tsv").display().to_string(), ..InputSpec::default() };
    let output = site.path("out").display().to_string();
    JobSpec {
        output_format: OutputFormat::Tsv,
        ..JobSpec::new(ProgramSpec { code, ..ProgramSpec::named("stranger") }, input, output)
    }
}

/// A binary of this machine that prints a version that is not ours.
fn of_another_version(site: &Site) -> Vec<u8> {
    site.write("other.c", format!("int puts(const char *); int main() {{ puts(\"{}\"); }}", VERSION ^ 1));
    assert!(site.program("cc").args(["other.c", "-o", "other"]).status().unwrap().success());
    fs::read(site.path("other")).unwrap()
}

#[test]
fn code_that_is_missing_damaged_or_foreign_fails_its_job_at_once() {
    let site = Site::new();
    site.write("edges.tsv", graph().tsv());
    let (cluster, store) = (Cluster::start(&site, 2), site.store("store"));
    let (other, stranger) = (of_another_version(&site), fs::read("/bin/false").unwrap());
    let mut foreign = other.clone();
    foreign[18] ^= 1;
    let cases = [
        (&other, None, "does not exist; submit the job again"),
        (&other, Some(&stranger), "is damaged; submit the job again"),
        (&other, Some(&other), "build it with the workers' version"),
        (&foreign, Some(&foreign), "another kind of machine"),
        (&stranger, Some(&stranger), "does not start on a worker as `lockstep::main` would"),
    ];
    for (number, (named, stored, phrase)) in cases.into_iter().enumerate() {
        let job = JobId(format!("case-{number}"));
        if let Some(stored) = stored {
            store
                .put(&format!("jobs/{job}/code/lockstep-{:032x}", code::hash(named)), stored.clone().into())
                .unwrap();
        }
        let submission = Submission::new(Some(job.clone()), job_of(&site, named));
        Client::of(store.clone()).submit(submission).unwrap();
        cluster.lockstep(&format!("wait {job}")).exited_with(1, &[phrase]);
        assert_eq!(cluster.status(&job.0).attempt, Attempt(1));
    }
    cluster.check("wcc --input edges.tsv", "");
}

#[test]
fn a_job_id_is_refused_to_other_code() {
    let site = Site::new();
    site.write("edges.tsv", graph().tsv());
    let _cluster = Cluster::start(&site, 1);
    fs::create_dir(site.path("rebuilt")).unwrap();
    let rebuild = format!("cp {} rebuilt/katz && echo >> rebuilt/katz", binary("katz").display());
    assert!(site.program("sh").args(["-c", &rebuild]).status().unwrap().success());
    let line = "submit --store store --input edges.tsv --output out --alpha 0.1 --job-id nightly";
    for _ in 0..2 {
        assert_eq!(spawn(&site, &binary("katz"), line).finish().succeeded().stdout, "nightly\n");
    }
    spawn(&site, &site.path("rebuilt/katz"), line).finish().exited_with(1, &["exists, with other code"]);
}

#[test]
fn a_users_binary_does_not_submit_to_a_cluster_of_another_version() {
    let (site, coordinator) = (Site::new(), CoordinatorId(1));
    let (address, term) = ("127.0.0.1:1".into(), Some(Term(1)));
    let beacon = Beacon {
        coordinator,
        address,
        term,
        beat: 0,
        workers: 0,
        version: VERSION ^ 1,
        url: String::new(),
        has_left: false,
        lacks_workers: false,
        stuck_on: None,
        runs_others: false,
        most_workers: 0,
        store_url: None,
        log_length: 0,
    };
    site.store("store").put(&Beacon::path(coordinator), beacon.encode().into()).unwrap();
    spawn(&site, &binary("katz"), "submit --store store --input in --output out --alpha 0.1")
        .finish()
        .exited_with(1, &["build it with the cluster's version"]);
}
