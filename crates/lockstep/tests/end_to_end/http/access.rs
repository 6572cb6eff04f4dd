//! Who may look, and who may cancel.

use lockstep_protocol::{Audience, JobState};

use super::{Caller, start_endless, token_of};
use crate::support::{Cluster, Site};

const CANCEL: &str = "POST /api/jobs/endless/cancel";

#[test]
fn on_loopback_anyone_may_look_but_only_the_token_cancels() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 1);
    start_endless(&cluster, "");
    let stranger = Caller::of(&cluster.coordinators[0]);
    let owner = stranger.with_token_of(&cluster);

    let status = stranger.get("/api/jobs/endless");
    assert_eq!(status.json(200)["state"], "running");
    assert!(status.head.contains("content-security-policy: default-src 'none'"), "{status:?}");
    assert!(status.head.contains("x-content-type-options: nosniff"), "{status:?}");
    assert_eq!(stranger.with("Host: rebound.example").get("/api/cluster").code, 401);

    let mut neighbour = Cluster::new(&site, "another-store");
    neighbour.add_coordinator("");
    neighbour.await_workers(0);
    assert_eq!(stranger.request(CANCEL).code, 401);
    assert_eq!(stranger.with_token_of(&neighbour).request(CANCEL).code, 401);
    assert_eq!(owner.with("Origin: http://evil.example").request(CANCEL).code, 403);
    assert_eq!(owner.get("/api/jobs/endless/cancel").code, 405);
    assert_eq!(cluster.status("endless").state, JobState::Running);

    for _repeated in 0..2 {
        assert_eq!(owner.request(CANCEL).json(200)["state"], "cancelled");
    }
    assert_eq!(cluster.status("endless").state, JobState::Cancelled);
    assert_eq!(owner.request("POST /api/jobs/unknown/cancel").code, 404);
    cluster.check("wcc --input edges.tsv", "--job-id over");
    assert_eq!(owner.request("POST /api/jobs/over/cancel").code, 409);
}

#[test]
fn off_loopback_all_but_the_probes_need_the_token_which_is_in_no_log() {
    let site = Site::new();
    let mut cluster = Cluster::new(&site, "store");
    cluster.lockstep("token").exited_with(1, &["no coordinator has used the store"]);
    cluster.add_worker("w0", "--threads 1 --http 0.0.0.0:0");
    let worker = Caller::of(&cluster.workers["w0"]);
    assert_eq!(worker.get("/healthz").json(200)["following"], false);
    cluster.add_coordinator("--http 0.0.0.0:0");
    start_endless(&cluster, "");
    let coordinator = Caller::of(&cluster.coordinators[0]);

    assert_eq!(coordinator.get("/healthz").json(200)["leading"], true);
    let paths = [
        "/",
        "/jobs/endless",
        "/jobs/endless/charts?width=800",
        "/api/cluster",
        "/api/jobs/endless",
        "/api/jobs/endless/history",
        "/metrics",
    ];
    let token = token_of(&cluster);
    for (caller, path) in paths.map(|path| (&coordinator, path)).into_iter().chain([(&worker, "/metrics")]) {
        let refusal = caller.with("Host: localhost").get(path);
        assert_eq!(refusal.code, 401, "{path}");
        assert!(refusal.head.contains("www-authenticate: Basic") && !refusal.body.contains("endless"));
        let reply = caller.with(&format!("Authorization: Bearer {token}")).get(path);
        assert!(reply.code == 200 && !reply.body.contains(&token), "{path}: {reply:?}");
    }
    assert!(!(cluster.coordinators[0].log() + &cluster.workers["w0"].log()).contains(&token));
}

#[test]
fn without_the_token_nothing_is_shown_of_a_file_that_a_job_has_read() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 1);
    site.write("private", "source,hunter2\nann,hunter2\n");
    site.write("edges/a.csv", "1,2\n");
    std::os::unix::fs::symlink(site.path("private"), site.path("edges/b.csv")).unwrap();
    site.write("words", "ann\thunter2\n");
    for (job, options) in [("failed", "edges"), ("edge", "words --ids string --no-header")] {
        cluster.submit(&format!("wcc --input {options} --output {job} --job-id {job}"));
        cluster.await_status(job, |status| status.state.has_ended());
    }
    let stranger = Caller::of(&cluster.coordinators[0]);
    let owner = stranger.with_token_of(&cluster);
    for path in ["/api/jobs/failed", "/api/jobs/failed/history", "/api/jobs/edge", "/api/cluster"] {
        assert!(owner.get(path).json(200).to_string().contains("hunter2"), "{path}");
        assert!(!stranger.get(path).json(200).to_string().contains("hunter2"), "{path}");
    }
    assert!(owner.get("/api/jobs/failed").body.contains("edges/b.csv"));
    assert!(stranger.get("/api/jobs/failed").body.contains("give the token at /login"));
    stranger.get("/login").json(401);
    assert!(!stranger.get("/jobs/failed/charts?width=800").json(200).to_string().contains("hunter2"));
}

#[test]
fn without_the_token_neither_a_long_number_nor_a_property_of_a_file_is_shown() {
    const SECRET: &str = "4242424242424242424242424242";
    let site = Site::new();
    let cluster = Cluster::start(&site, 1);
    site.write("number", format!("{SECRET} 1\n"));
    site.write("class/a.properties", format!("graphclass={SECRET}\n"));
    let sound =
        "graphclass=a.BVGraph\nnodes=1\narcs=1\nversion=0\nwindowsize=7\nminintervallength=4\nzetak=3";
    site.write("flags/a.properties", format!("{sound}\ncompressionflags={SECRET}\n"));
    site.write("class/a.graph", "xx");
    site.write("flags/a.graph", "xx");
    let stranger = Caller::of(&cluster.coordinators[0]);
    for job in ["number", "class", "flags"] {
        cluster.submit(&format!("wcc --input {job} --output out-{job} --job-id {job}"));
        assert!(
            cluster.await_status(job, |status| status.state.has_ended()).reason.unwrap().contains(SECRET)
        );
        assert!(!stranger.get(&format!("/api/jobs/{job}")).body.contains(SECRET), "{job}");
    }
}

#[test]
fn a_marker_in_any_cell_of_any_table_reaches_no_reader_without_the_token() {
    const MARKER: &str = "7355608123456";
    let site = Site::new();
    let cluster = Cluster::start(&site, 1);
    for (name, rows) in [
        ("edges.csv", "src,dst,weight\n#,#1,#\n#1,#,#\n"),
        ("negative.csv", "src,dst,weight\n1,#,-#\n"),
        ("twice.csv", "id,value\n#,1\n#,2\n"),
        ("below.csv", "id,value\n#,-#\n"),
        ("absent.csv", "id\n#\n#2\n"),
        ("files.txt", "#.csv\n"),
        ("found.txt", "edges-#.csv\n"),
        ("edges-#.csv", "src,dst\n1,2\n"),
    ] {
        site.write(&name.replace('#', MARKER), rows.replace('#', MARKER));
    }
    let stranger = Caller::of(&cluster.coordinators[0]);
    let owner = stranger.with_token_of(&cluster);
    let questions = [
        "scc --input edges.csv",
        "sssp --source 1 --input negative.csv",
        "wcc --input list:files.txt",
        "wcc --input list:found.txt",
        "pagerank --input edges.csv --initial twice.csv",
        "pagerank --input edges.csv --initial below.csv",
        "pagerank --input edges.csv --seeds twice.csv",
        "pagerank --input edges.csv --seeds below.csv",
        "pagerank --input edges.csv --seeds absent.csv",
        "pagerank --input edges.csv --seeds absent.csv --missing-seeds skip",
    ];
    let cases = questions.into_iter().flat_map(|it| [it.to_owned(), format!("{it} --ids string")]);
    for (number, question) in cases.enumerate() {
        let job = cluster.submit(&format!("{question} --output out-{number}"));
        cluster.await_status(&job, |status| status.state.has_ended());
        let status = format!("/api/jobs/{job}");
        assert!(owner.get(&status).body.contains(MARKER), "{question} has nothing to withhold");
        let (history, charts) = (format!("{status}/history"), format!("/jobs/{job}/charts?width=800"));
        for path in [&status, &history, &charts, "/api/cluster", "/metrics"] {
            let body = stranger.get(path).body;
            assert!(!body.contains(MARKER), "{question}, at {path}: {body}");
        }
    }
}

#[test]
fn the_reasons_of_a_job_with_a_list_need_the_token_although_nothing_has_failed() {
    let site = Site::new();
    site.write("edges.csv", "src,dst\n1,2\n");
    site.write("files.txt", "edges.csv\n");
    let cluster = Cluster::start(&site, 1);
    let status = cluster.await_done(&cluster.submit("wcc --input list:files.txt --output out"));
    assert_eq!(status.reason_audience, Audience::TokenHolders);
}
