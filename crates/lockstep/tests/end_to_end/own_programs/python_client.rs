//! The Python client against a bucket. Its tests are in `python/tests`, but the S3 server is here.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use lockstep_testkit::{S3Server, python};

use crate::support::storage_rig::{BUCKET, Tap, in_each_case};
use crate::support::{Process, Site, eventually};

fn with_lockstep(site: &Site, script: &str) -> Command {
    let mut command = site.program(python());
    command.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../python"));
    let folder = Path::new(env!("CARGO_BIN_EXE_lockstep")).parent().unwrap();
    command.env("PATH", format!("{}:{}", folder.display(), std::env::var("PATH").unwrap()));
    command.args(["-c", script]);
    command
}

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
    let mut command = with_lockstep(&site, script);
    command.arg(S3Server::shared().new_bucket_url() + "/result");
    Process::spawn(command).finish().succeeded();
}

/// Every try at the job's entry is held, so that the client looks for the leader again after it has sent its request.
#[test]
fn a_job_keeps_its_table_if_its_client_is_denied_the_store_while_the_log_is_slow() {
    let script = r#"
import sys, lockstep
lockstep.connect(sys.argv[1]).submit("wcc", [(1, 2)], job_id="night", output=sys.argv[2])
"#;
    in_each_case([false, true].map(|it| (BUCKET, it)), |rig, is_lasting| {
        // The worker comes last, so that the table is still needed once the client has ended.
        rig.start("", 0);
        rig.cluster.lockstep("status").succeeded();
        rig.coordinator_tap.hold_writes("/log/");
        let (tap, output) = (Tap::new(rig.storage), format!("{}/results/out", rig.volume.url()));
        let mut command = with_lockstep(&rig.cluster.site, script);
        command.args([&rig.cluster.store, &output]).envs(tap.bucket_env());
        let client = Process::spawn(command);
        rig.coordinator_tap.await_struck("/log/");
        let has_denied = std::sync::Arc::new(AtomicBool::new(false));
        let flag = has_denied.clone();
        tap.proxy().answer_with(403, "AccessDenied", move |line| {
            line.contains("list-type=2") && (!flag.swap(true, Ordering::Relaxed) || is_lasting)
        });
        eventually(|| has_denied.load(Ordering::Relaxed).then_some(()).ok_or("no listing yet".to_owned()));
        if is_lasting {
            client.finish().exited_with(1, &["may have taken effect"]);
            rig.coordinator_tap.heal();
        } else {
            rig.coordinator_tap.heal();
            client.finish().succeeded();
        }
        rig.add_worker("w0", "");
        assert_eq!(rig.cluster.await_done("night").vertices, 2);
    });
}
