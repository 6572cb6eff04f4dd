//! What an operator can learn from standard error, and what nobody can.

use serde_json::Value;

use crate::support::Storage::Folder;
use crate::support::network_rig::{CHECKSUM, NetworkRig, SUPERSTEPS, Target};
use crate::support::{Process, Site, eventually, graphs, private_address};

const JSON: (&str, &str) = ("LOCKSTEP_LOG_FORMAT", "json");

#[track_caller]
fn objects(log: &str) -> Vec<Value> {
    let parse = |line| serde_json::from_str(line).unwrap_or_else(|_| panic!("not JSON: {line}"));
    log.lines().map(parse).collect()
}

fn spawn(site: &Site, env: &[(&str, &str)], line: &str) -> Process {
    let mut command = site.command(line);
    command.envs(env.iter().copied());
    Process::spawn(command)
}

#[test]
fn a_job_that_loses_a_worker_can_be_followed_in_a_few_lines_of_json() {
    let mut rig = NetworkRig::start(Folder, 0);
    rig.kill("c0", Target::Parent);
    for node in ["c1", "w0", "w1", "w2"] {
        rig.launch_in(node, "", &[JSON]);
    }
    rig.await_workers(3);
    let mut job = rig.submit("nightly", CHECKSUM, [2, 3], "--checkpoint-every 1");
    let before = job.advance_past_checkpoint(10);
    rig.kill("w1", Target::Both);
    job.finish();
    rig.await_log("c1", "the job is done");

    let mut story = objects(&rig.logs()["c1"]);
    story.retain(|line| line["job"] == "nightly");
    assert!(story.len() < 30, "{story:#?}");
    assert!(story.iter().all(|line| line["attempt"].is_u64() && line["superstep"].is_u64()), "{story:#?}");
    let mut rest = story.iter();
    let mut next = |event: &str, attempt: u64| {
        let line = rest.find(|line| line["event"] == event && line["attempt"] == attempt);
        line.unwrap_or_else(|| panic!("no {event} in its place: {story:#?}"))
    };
    for event in ["submitted", "attempt", "checkpoint"] {
        next(event, 1);
    }
    assert_eq!(next("worker_lost", 1)["worker"], "w1");
    assert!(next("rollback", 1)["message"].as_str().unwrap().contains("worker w1 was lost"));
    assert!(next("attempt", 2)["superstep"].as_u64() >= before.checkpoint_superstep);
    assert_eq!(next("done", 2)["superstep"], SUPERSTEPS);

    let survivor = objects(&rig.logs()["w0"]);
    let is_own_part =
        |line: &Value| line["job"] == "nightly" && line["attempt"] == 2 && line["worker"] == "w0";
    assert!(survivor.iter().any(is_own_part), "{survivor:#?}");
}

#[test]
fn the_executors_of_a_local_cluster_say_where_they_are_in_either_format() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(10).tsv());
    let run = |format: &str| {
        let env = [(JSON.0, format), ("LOCKSTEP_LOG", "warn,lockstep_executor=debug")];
        let job = "checksum --iterations 7 --input edges.tsv --workers 1 --job-id nightly";
        spawn(&site, &env, &format!("run {job} --output {format}")).finish().succeeded().stderr
    };
    let lines = objects(&run("json"));
    let line = lines.iter().find(|line| line["message"] == "StageParts begins").unwrap();
    assert_eq!(
        (&line["job"], &line["attempt"], &line["superstep"]),
        (&"nightly".into(), &1.into(), &7.into())
    );
    assert!(line["worker"].as_str().unwrap().starts_with("local"));
    let text = run("text");
    assert!(text.contains("StageParts begins job=nightly attempt=1 superstep=7 worker=local"), "{text}");
}

#[test]
fn credentials_in_a_url_reach_no_log() {
    let site = Site::new();
    let refused =
        site.lockstep("worker --store s3://ann:hunter2@bucket/store").exited_with(2, &["@bucket/store"]);
    assert!(!refused.stderr.contains("hunter2"), "{}", refused.stderr);

    let nowhere = private_address();
    let endpoint = format!("http://ann:hunter2@{nowhere}");
    let env = [
        ("AWS_ENDPOINT", &*endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("LOCKSTEP_LOG", "trace"),
        ("AWS_ACCESS_KEY_ID", "ann"),
        ("AWS_SECRET_ACCESS_KEY", "hunter2"),
    ];
    let coordinator = spawn(&site, &env, "coordinator --store s3://bucket/store");
    let has_complained =
        |log: &String| log.lines().any(|line| line.contains("WARN") && line.contains(&nowhere.to_string()));
    let log = eventually(|| Some(coordinator.log()).filter(has_complained).ok_or(coordinator.log()));
    assert!(!log.contains("hunter2"), "{log}");
}
