//! `docs/api.md` names the fields that are served and no others, and its examples run.

use std::collections::BTreeSet;

use serde_json::Value;

use super::{Caller, start_endless};
use crate::support::scripts::shell;
use crate::support::{Cluster, Signal, Site, eventually};

const PAGE: &str = include_str!("../../../../../docs/api.md");
/// The names in these objects depend on the program.
const NAMED_BY_THE_PROGRAM: [&str; 3] = ["options", "aggregators", "remarks.aggregator_history"];

/// What is quoted in the first column of a section's table with this header.
fn documented(heading: &str, header: &str) -> BTreeSet<String> {
    let section = PAGE.split("\n## ").find(|section| section.lines().next() == Some(heading)).unwrap();
    let rows = section.split_once(&format!("\n| {header} |")).unwrap().1.lines().skip(1);
    let cells = rows.map_while(|row| row.split('|').nth(1));
    cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).map(Into::into).collect()
}

/// Spelled as the page does: `seconds.total`, `workers[].name`.
fn fields(value: &Value, path: &str) -> BTreeSet<String> {
    match value {
        Value::Object(_) if NAMED_BY_THE_PROGRAM.contains(&path.trim_start_matches("jobs[].")) => {
            [path.to_owned()].into()
        }
        Value::Object(object) => (object.iter())
            .flat_map(|(name, value)| fields(value, format!("{path}.{name}").trim_start_matches('.')))
            .collect(),
        Value::Array(items) if items.first().is_some_and(Value::is_object) => {
            items.iter().flat_map(|item| fields(item, &format!("{path}[]"))).collect()
        }
        _ => [path.to_owned()].into(),
    }
}

#[track_caller]
fn assert_same(served: BTreeSet<String>, documented: BTreeSet<String>) {
    let differences: Vec<_> = served.symmetric_difference(&documented).collect();
    assert!(differences.is_empty(), "served or in docs/api.md, but not both: {differences:?}");
}

#[test]
fn every_field_is_documented_and_every_route_and_example_works() {
    let site = Site::new();
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--http 0.0.0.0:0 --failure-timeout 10m");
    for name in ["kept", "frozen", "killed"] {
        cluster.add_worker(name, &format!("--threads 1 --machine {name} --http 127.0.0.1:0"));
    }
    cluster.await_workers(3);
    cluster.add_coordinator("--failure-timeout 10m");
    let [leader, standby] =
        [0, 1].map(|index| Caller::of(&cluster.coordinators[index]).with_token_of(&cluster));

    let await_history = |pointer| {
        eventually(|| {
            let history = leader.get("/api/jobs/endless/history").json(200);
            if history.pointer(pointer).is_some() { Ok(history) } else { Err(history.to_string()) }
        })
    };

    // A job that has lost one worker and is waiting for another has no null object and no empty list of them.
    start_endless(&cluster, "--workers 3");
    await_history("/supersteps/0");
    cluster.workers.remove("killed");
    cluster.await_status("endless", |status| status.attempt.0 == 2 && status.reason.is_none());
    cluster.workers["frozen"].signal_group(Signal::STOP);
    let history = await_history("/barrier/seconds");
    cluster.workers["frozen"].signal_group(Signal::CONT);

    let served = |caller: &Caller, path, code| fields(&caller.get(path).json(code), "");
    assert_same(fields(&history, ""), documented("History", "Field"));
    assert_same(served(&leader, "/api/jobs/endless", 200), documented("Job", "Field"));
    let of_jobs = documented("Job", "Field").into_iter().filter(|field| !field.starts_with("workers"));
    let mut of_cluster = documented("Cluster", "Field");
    of_cluster.remove("jobs[]");
    of_cluster.extend(of_jobs.map(|field| format!("jobs[].{field}")));
    assert_same(served(&leader, "/api/cluster", 200), of_cluster);
    assert_same(served(&standby, "/api/cluster", 503), documented("Errors", "Field"));
    let health =
        [&leader, &Caller::of(&cluster.workers["kept"])].map(|caller| served(caller, "/healthz", 200));
    assert_same(&health[0] | &health[1], documented("Health", "Field"));

    let example = PAGE.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();
    let settings = format!("export no_proxy='*' STORE=store URL=http://{} JOB=endless", leader.address);
    let outcome = shell(&site, &(settings + example)).finish().succeeded();
    assert!(outcome.stdout.contains(r#""state":"cancelled""#), "{}", outcome.stdout);
    for route in documented("Routes", "Route") {
        let line = route.replace("ID", "endless").replace("NAME", "job.js").replace("PIXELS", "800");
        assert_eq!(leader.request(&line).code, 200, "{route}");
    }
}
