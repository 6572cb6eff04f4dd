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
    Process::spawn(pytest).finish_in_steps().succeeded();
}

#[test]
fn a_result_in_a_bucket_is_not_read_from_a_later_part_of_the_same_size_and_time() {
    let script = r#"
import sys, pyarrow as pa, pyarrow.parquet as pq, pytest, lockstep
from lockstep.storage import locate

files, path = locate(sys.argv[1])
write = lambda value: pq.write_table(pa.table({"id": [1], "value": [value]}), f"{path}/part-00000.parquet", filesystem=files)
write(7)
files.open_output_stream(f"{path}/_SUCCESS").close()
result = lockstep.Result(sys.argv[1], {"vertices": 1}, None)
assert result.to_dict() == {1: 7}
write(8)
# No test can choose the bucket's times, so the result is given the new one.
result._stamps = lockstep.Result(sys.argv[1], result.report, None)._stamps
with pytest.raises(lockstep.UsageError, match="removed or replaced"):
    result.to_dict()
"#;
    let site = Site::with_env(S3Server::shared().env());
    let mut command = site.program(python());
    command.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../python"));
    command.args(["-c", script, &(S3Server::shared().new_bucket_url() + "/result")]);
    Process::spawn(command).finish().succeeded();
}
