//! A store in a bucket is backed up while a job has its input or its result in that store, as Python's jobs do.

use lockstep_testkit::S3Server;

use crate::support::storage_rig::Tap;
use crate::support::{Cluster, Storage, eventually, side_by_side};

const RESULT: &str = "clients/lockstep-0123456789abcdef/result";

#[test]
fn a_job_that_claims_or_publishes_its_result_in_the_store_is_finished_by_a_backup() {
    let moments = ["/claim-", ".parquet?uploadId", "/_SUCCESS"];
    let cases = [false, true].into_iter().flat_map(|to_bucket| moments.map(|it| (to_bucket, it)));
    side_by_side(cases, |(to_bucket, moment)| {
        let ((site, bucket), tap) = (Storage::Bucket.site(), Tap::new(Storage::Bucket));
        let mut cluster = Cluster::new(&site, &format!("{}/store", bucket.unwrap()));
        cluster.add_coordinator_in("c0", "", &tap.bucket_env());
        ["w0", "w1"].into_iter().for_each(|name| cluster.add_worker(name, "--threads 1"));
        let is_held = move |line: &str| {
            line.starts_with("POST") && line.contains(moment) && !line.contains("part-00000")
        };
        tap.proxy().hold_requests(is_held);
        let question = "wcc --input generated:chain?length=1000";
        let job = cluster.submit(&format!("{question} --output store:{RESULT} --workers 2"));
        eventually(|| {
            tap.proxy().requests().iter().any(|it| is_held(it)).then_some(()).ok_or(format!("no {moment}"))
        });
        let copy = match to_bucket {
            true => format!("{}/copy", S3Server::shared().new_bucket_url()),
            false => site.path("copy").display().to_string(),
        };
        cluster.lockstep(&format!("store backup {copy}")).succeeded();
        tap.heal();
        cluster.await_done(&job);
        let original = cluster.store.clone();
        drop(cluster);

        let restored = Cluster::new(&site, &copy);
        restored.lockstep("store adopt").succeeded();
        let restored = restored.with_processes(2, "--threads 1");
        restored.lockstep(&format!("resume {job}")).succeeded();
        restored.await_done(&job);
        for store in [original, copy] {
            site.lockstep(&format!("verify {question} --output {store}/{RESULT}")).succeeded();
        }
    });
}

#[test]
fn a_restore_that_gives_an_input_in_a_bucket_another_version_holds_its_job() {
    let (site, bucket) = Storage::Bucket.site();
    let [url, backup] = ["store", "backup"].map(|name| format!("{}/{name}", bucket.as_ref().unwrap()));
    let (cluster, store) = (Cluster::new(&site, &url).with_processes(0, ""), site.store(&url));
    store.put("edges.tsv", "1 2\n".into()).unwrap();
    let job = cluster.submit(&format!("wcc --input {url}/edges.tsv --output out"));
    cluster.lockstep(&format!("store backup {backup}")).succeeded();
    drop(cluster);
    // Some servers give the same content another version too.
    site.store(&backup).put("edges.tsv", "1 3\n".into()).unwrap();
    store.delete_folder("").unwrap();
    site.lockstep(&format!("store backup {url} --store {backup}")).succeeded();

    let cluster = Cluster::new(&site, &url).with_processes(1, "--threads 1");
    assert!(cluster.status(&job).reason.unwrap().contains("its input lies in the store"));
    cluster.lockstep(&format!("resume {job}")).succeeded();
    cluster.await_done(&job);
}
