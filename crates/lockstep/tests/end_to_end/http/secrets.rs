//! No secret that a cluster is given reaches a reply, a log or its store.

use lockstep_protocol::JobState::{Done, Failed};
use lockstep_testkit::S3Server;

use super::{Caller, token_of};
use crate::support::{Cluster, Process, Site};

#[test]
fn no_secret_reaches_a_reply_a_log_or_the_store_whether_jobs_succeed_or_fail() {
    const MARKER: &str = "7355608123456";
    let server = S3Server::shared();
    let mut env = server.env();
    let key = env.iter().find(|(name, _)| name == "AWS_SECRET_ACCESS_KEY").unwrap().1.clone();
    env.push(("LOCKSTEP_LOG".into(), "trace".into()));
    // These are malformed, so no client is ever made of them.
    env.push(("GOOGLE_APPLICATION_CREDENTIALS".into(), format!(r#"{{"private_key": "{MARKER}"}}"#)));
    env.push(("AZURE_STORAGE_ACCOUNT_NAME".into(), "tests".into()));
    env.push(("AZURE_STORAGE_ENDPOINT".into(), format!("http://{}", server.address())));
    env.push(("AZURE_STORAGE_ACCOUNT_KEY".into(), format!("!{MARKER}")));
    let (site, bucket) = (Site::with_env(env), server.new_bucket_url());
    site.store(&bucket).put("sound.tsv", "1\t2\n".into()).unwrap();
    site.store(&bucket).put("bad.tsv", "1\t2\n3\n".into()).unwrap();
    let cluster = Cluster::start(&site, 1);
    let owner = Caller::of(&cluster.coordinators[0]).with_token_of(&cluster);

    let mut shown = String::new();
    for (input, state) in [("sound", Done), ("bad", Failed)] {
        let job = cluster.submit(&format!("wcc --input {bucket}/{input}.tsv --output {bucket}/{input}"));
        assert_eq!(cluster.await_status(&job, |status| status.state.has_ended()).state, state);
        for path in
            [&format!("/api/jobs/{job}"), &format!("/api/jobs/{job}/history"), "/api/cluster", "/metrics"]
        {
            shown += &owner.get(path).body;
        }
    }
    for scheme in ["gs", "az"] {
        let refusal = site.lockstep(&format!("status --store {scheme}://bucket/store")).stderr;
        assert!(refusal.contains("cannot open"), "{refusal}");
        shown += &refusal;
    }
    shown.extend(cluster.coordinators.iter().chain(cluster.workers.values()).map(Process::log));
    let store = site.store("store");
    // The retention may delete a file after the listing.
    for content in store.list("").unwrap().iter().filter_map(|file| store.get(&file.path).ok()) {
        shown += &String::from_utf8_lossy(&content);
    }
    assert!(shown.contains("TRACE") || shown.contains("DEBUG"));
    for secret in [MARKER, &key, &token_of(&cluster)] {
        assert_eq!(shown.lines().find(|line| line.contains(secret)), None);
    }
}
