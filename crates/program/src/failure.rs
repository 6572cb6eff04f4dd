//! How a program fails its job on purpose.

/// Fails the job from within [`Program::compute`](crate::Program::compute) or the master step, for data that the
/// program cannot use. The job's error has `why`, the superstep and any vertex. A panic is for a bug, and
/// also leaves a backtrace in a worker's log.
#[cold]
pub fn fail(why: impl Into<String>) -> ! {
    std::panic::resume_unwind(Box::new(Failure(why.into())))
}

/// What [`fail`] unwinds with.
pub struct Failure(pub String);
