//! A job for unit tests, which no worker serves.

use std::sync::Arc;
use std::time::Duration;

use lockstep_net::Mesh;
use lockstep_protocol::{
    Attempt, AttemptPlan, Exchange, InputSpec, JobId, JobKey, JobSetup, JobSpec, ProgramSpec, Rank, Resources,
};

use super::Assignment;
use super::control_channel::ControlChannel;
use crate::memory::Budget;

pub fn job() -> JobSetup {
    JobSetup {
        id: JobId("job".into()),
        key: JobKey(1),
        spec: JobSpec::new(ProgramSpec::named("wcc"), InputSpec::default(), "out".into()),
        folder: String::new(),
        listing: String::new(),
        prepared: None,
        staging: Default::default(),
        partitions: 2,
        failure_timeout: Duration::from_secs(1),
    }
}

pub fn resources() -> Resources {
    Resources {
        local_address: String::new(),
        worker: String::new(),
        store_url: String::new(),
        threads: 1,
        memory_bytes: 1 << 40,
        scratch_bytes: 1 << 40,
        scratch: std::env::temp_dir(),
        build: Default::default(),
    }
}

/// Returns one member's control channel and the first attempt's plan, for two partitions whose `owners` ascend from rank 0.
pub fn job_on(owners: [Rank; 2]) -> (Arc<ControlChannel>, Arc<AttemptPlan>) {
    let members = owners[1].0 + 1;
    let plan = AttemptPlan {
        attempt: Attempt(1),
        members,
        machines: (0..members).collect(),
        rows: 1,
        owners: owners.into(),
        ..AttemptPlan::default()
    };
    (Arc::new(ControlChannel::new(Arc::new(job()))), Arc::new(plan))
}

/// Runs an attempt with one member on each of the `machines`. All do the same `work`, given their own assignment and all of them.
pub fn attempt<T: Send>(
    attempt: Attempt,
    (machines, owners): (&[u32], &[Rank]),
    work: impl Fn(&Assignment, &Budget, &[Assignment]) -> T + Sync,
) -> Vec<T> {
    let plan = Arc::new(AttemptPlan {
        attempt,
        members: machines.len() as u32,
        machines: machines.iter().copied().collect(),
        owners: owners.into(),
        ..AttemptPlan::default()
    });
    let meshes = Mesh::on_loopback(machines.len(), Exchange::Direct, Duration::from_secs(60)).unwrap();
    let assign = |mesh| Assignment::new(plan.clone(), mesh, job_on([Rank(0); 2]).0);
    let all = Vec::from_iter(meshes.into_iter().map(assign));
    let member = |own| work(own, &Budget::for_preparing(&resources(), false), &all);
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(all.iter().map(|own| scope.spawn(move || member(own))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}
