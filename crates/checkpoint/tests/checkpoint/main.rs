//! Tests of the files that workers keep. Those of disks and transfers use real folders and sockets.

mod census;
mod connections;
mod disks;
mod keeper;
mod transfers;
mod wide_codes;
mod workers;

use lockstep_protocol::{Attempt, CheckpointName, CoordinatorId, JobKey};

fn checkpoint(superstep: u64) -> CheckpointName {
    CheckpointName { job: JobKey(u64::MAX), attempt: Attempt(2), author: CoordinatorId(u64::MAX), superstep }
}
