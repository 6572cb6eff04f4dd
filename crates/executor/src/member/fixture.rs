//! A job for unit tests, which no worker serves.

use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{
    Attempt, AttemptPlan, InputSpec, JobId, JobKey, JobSetup, JobSpec, ProgramSpec, Rank,
};

use super::control_channel::ControlChannel;

/// Returns one member's control channel and the first attempt's plan, for two partitions whose `owners` ascend from rank 0.
pub fn job_on(owners: [Rank; 2]) -> (Arc<ControlChannel>, Arc<AttemptPlan>) {
    let job = JobSetup {
        id: JobId("job".into()),
        key: JobKey(1),
        spec: JobSpec::new(ProgramSpec::named("wcc"), InputSpec::default(), "out".into()),
        folder: String::new(),
        listing: String::new(),
        prepared: None,
        staging: Default::default(),
        partitions: 2,
        failure_timeout: Duration::from_secs(1),
    };
    let members = owners[1].0 + 1;
    let plan = AttemptPlan {
        attempt: Attempt(1),
        members,
        machines: (0..members).collect(),
        rows: 1,
        owners: owners.into(),
        ..AttemptPlan::default()
    };
    (Arc::new(ControlChannel::new(Arc::new(job))), Arc::new(plan))
}
