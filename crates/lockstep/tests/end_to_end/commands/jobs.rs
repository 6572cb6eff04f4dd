//! Submitting, watching and cancelling jobs on a lasting cluster.

use lockstep_protocol::{ClusterStatus, JobState};
use serde_json::Value;

use crate::support::{Cluster, ENDLESS, Site, graphs};

fn start(site: &Site, workers: usize) -> Cluster {
    site.write("edges.tsv", graphs::random(500, 4_000).tsv());
    Cluster::start(site, workers)
}

#[test]
fn the_same_job_under_the_same_id_is_one_job() {
    let site = Site::new();
    let cluster = start(&site, 2);
    let job = "checksum --input edges.tsv --output out --job-id nightly";
    assert_eq!([cluster.submit(job), cluster.submit(job)], ["nightly"; 2]);
    let report = cluster.await_done("nightly");
    assert_eq!(cluster.submit(job), "nightly");
    assert_eq!(cluster.await_done("nightly"), report);

    cluster.lockstep(&format!("submit {job} --iterations 3")).exited_with(1, &["nightly"]);
    assert_eq!(cluster.lockstep("status --json").json::<ClusterStatus>().jobs.len(), 1);
}

#[test]
fn the_status_has_its_public_fields_and_true_figures() {
    let site = Site::new();
    let cluster = start(&site, 3);
    let job = cluster.check("checksum --input edges.tsv", "--workers 2 --checkpoint-every 0").job.0;
    let status: Value = cluster.lockstep(&format!("status {job} --json")).json();
    let expected = serde_json::json!({
        "job": job, "state": "done", "reason": null, "attempt": 1,
        "superstep": 20, "checkpoint_superstep": null, "supersteps_redone": 0,
        "vertices": 500, "edges": 4_000,
        "messages_sent": 80_000, "messages_received": 80_000, "spilled_bytes": 0,
    });
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(status.get(field), Some(value), "{field}");
    }
    assert!(status["network_bytes"].as_u64() > Some(0));
    let seconds = |phase: &str| status["seconds"][phase].as_f64().unwrap();
    let phases: f64 = ["load", "compute", "recovery", "write"].map(seconds).iter().sum();
    assert!(phases > 0.0 && (phases - seconds("total")).abs() < 0.002, "{status}");

    let members = status["workers"].as_array().unwrap();
    assert_eq!(members.iter().map(|member| member["edges"].as_u64().unwrap()).sum::<u64>(), 4_000);
    assert_eq!(members.len(), 2);
    for member in members {
        assert!(cluster.workers.contains_key(member["name"].as_str().unwrap()));
        assert!(member["peak_memory_bytes"].as_u64() > Some(1 << 20));
    }

    let page = cluster.lockstep("status").succeeded().stdout;
    assert!(["w0", "w1", "w2", &job, "done"].iter().all(|word| page.contains(word)), "{page}");
    let page = cluster.lockstep(&format!("status {job}")).succeeded().stdout;
    assert!(page.contains("is done") && page.contains("4,000 edges"), "{page}");
}

#[test]
fn a_queued_job_starts_when_the_one_before_it_is_cancelled() {
    let site = Site::new();
    let cluster = start(&site, 2);
    let first = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output first"));
    cluster.await_status(&first, |status| status.superstep > 0);
    let second = cluster.submit("wcc --input edges.tsv --output second --workers 2");
    cluster.await_status(&second, |status| status.state == JobState::Queued && status.reason.is_some());

    let waiting = cluster.spawn(&format!("wait {first} --report cancelled.json"));
    cluster.lockstep(&format!("cancel {first}")).succeeded();
    waiting.finish().exited_with(1, &["cancelled"]);
    assert_eq!(site.report("cancelled.json").state, JobState::Cancelled);
    assert_eq!(site.names_in("first"), [""; 0]);

    cluster.await_done(&second);
    cluster.lockstep(&format!("cancel {second}")).exited_with(1, &[&second]);
    site.lockstep("verify wcc --input edges.tsv --output second").succeeded();
}

#[test]
fn a_job_that_does_not_exist_is_an_error() {
    let site = Site::new();
    let cluster = start(&site, 1);
    for command in ["status", "wait", "cancel"] {
        cluster.lockstep(&format!("{command} unheard-of")).exited_with(1, &["unheard-of"]);
    }
}
