//! The README's known issues that need a bucket. Each test is expected to fail at its last assertion.

use lockstep_testkit::S3Server;

use crate::support::storage_rig::Tap;
use crate::support::{Cluster, Storage};

/// See journal/bugs/a-lost-reply-leaves-an-incomplete-upload.md.
#[test]
#[should_panic(expected = "an upload is left after 1 lost replies")]
fn a_lost_reply_to_the_start_of_an_upload_leaves_none_behind() {
    for lost in [0, 1] {
        let ((site, bucket), tap) = (Storage::Bucket.site(), Tap::new(Storage::Bucket));
        let bucket = bucket.unwrap();
        tap.proxy().swallow_replies(lost, |line| line.starts_with("POST") && line.contains("/out/part-"));
        let mut cluster = Cluster::new(&site, "store");
        cluster.add_coordinator("");
        // A job's first part is staged without an upload, so it takes two workers.
        ["w0", "w1"]
            .into_iter()
            .for_each(|name| cluster.add_worker_in(name, "--threads 1", &tap.bucket_env()));
        let question = format!("wcc --input generated:chain?length=1000 --output {bucket}/out");
        cluster.await_done(&cluster.submit(&format!("{question} --workers 2 --min-workers 2")));
        site.lockstep(&format!("verify {question}")).succeeded();
        assert_eq!(tap.proxy().replies_left_to_swallow(), 0);
        assert_eq!(
            S3Server::shared().incomplete_uploads(&bucket),
            0,
            "an upload is left after {lost} lost replies"
        );
    }
}
