//! Where this process is in its job, for the log lines of any of its threads.
//!
//! Reading it takes no lock, since whoever logs may hold any.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use lockstep_protocol::{AttemptPlan, JobSetup, Resources};

static JOB_AND_WORKER: OnceLock<(String, String)> = OnceLock::new();
static ATTEMPT: AtomicU32 = AtomicU32::new(0);
static SUPERSTEP: AtomicU64 = AtomicU64::new(0);

pub struct LogContext {
    pub job: &'static str,
    pub worker: &'static str,
    pub attempt: u32,
    pub superstep: u64,
}

impl LogContext {
    /// `None` in a process that is no executor.
    pub fn now() -> Option<LogContext> {
        let (job, worker) = JOB_AND_WORKER.get()?;
        Some(LogContext { job, worker, attempt: ATTEMPT.load(Relaxed), superstep: SUPERSTEP.load(Relaxed) })
    }
}

pub fn enter_job(job: &JobSetup, resources: &Resources) {
    JOB_AND_WORKER.get_or_init(|| (job.id.to_string(), resources.worker.clone()));
}

pub fn enter_attempt(plan: &AttemptPlan) {
    ATTEMPT.store(plan.attempt.0, Relaxed);
    enter_superstep(plan.resume_from.as_ref().map_or(0, |from| from.checkpoint.superstep));
}

pub fn enter_superstep(superstep: u64) {
    SUPERSTEP.store(superstep, Relaxed);
}
