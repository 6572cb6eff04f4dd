//! The Python client against a bucket. Its tests are in `python/tests`, but the S3 server is here.

use std::path::Path;

use lockstep_testkit::{S3Server, python};

use crate::support::{Process, Site};

#[test]
fn the_python_client_uses_a_cluster_whose_store_is_a_bucket() {
    let site = Site::with_env(S3Server::shared().env());
    let mut pytest = site.program(python());
    pytest.env("LOCKSTEP_TEST_STORE", S3Server::shared().new_bucket_url() + "/cluster");
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/tests");
    pytest.args(["-m", "pytest", "--quiet"]);
    pytest.args(["test_cluster.py", "test_storage.py"].map(|name| format!("{tests}/{name}")));
    Process::spawn(pytest).finish_in_steps().succeeded();
}

#[test]
fn a_result_in_a_bucket_is_not_read_from_a_later_part_of_the_same_size() {
    let script = r#"
import sys, pyarrow as pa, pyarrow.parquet as pq, pytest, lockstep
from lockstep.storage import creating, versions

def write(value):
    with creating(f"{sys.argv[1]}/part-00000.parquet") as file:
        pq.write_table(pa.table({"id": [1], "value": [value]}), file)
    return versions(sys.argv[1])["part-00000.parquet"].bytes

size = write(7)
with creating(f"{sys.argv[1]}/_SUCCESS"):
    pass
result = lockstep.Result(sys.argv[1], {"vertices": 1, "options": {}}, None)
assert result.to_dict() == {1: 7}
assert write(8) == size
with pytest.raises(lockstep.UsageError, match="removed or replaced"):
    result.to_dict()
"#;
    let site = Site::with_env(S3Server::shared().env());
    let mut command = site.program(python());
    command.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../python"));
    let folder = Path::new(env!("CARGO_BIN_EXE_lockstep")).parent().unwrap();
    command.env("PATH", format!("{}:{}", folder.display(), std::env::var("PATH").unwrap()));
    command.args(["-c", script, &(S3Server::shared().new_bucket_url() + "/result")]);
    Process::spawn(command).finish().succeeded();
}
