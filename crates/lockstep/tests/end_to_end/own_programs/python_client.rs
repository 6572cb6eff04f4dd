//! The Python client against a bucket. Its tests are in `python/tests`, but the S3 server is here.

use lockstep_testkit::{S3Server, python};

use crate::support::{Process, Site};

#[test]
fn the_python_client_uses_a_cluster_whose_store_is_a_bucket() {
    let site = Site::with_env(S3Server::shared().env());
    let mut pytest = site.program(python());
    pytest.env("LOCKSTEP_TEST_STORE", S3Server::shared().new_bucket_url() + "/cluster");
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/tests/test_cluster.py");
    pytest.args(["-m", "pytest", "--quiet", tests]);
    Process::spawn(pytest).finish().succeeded();
}
