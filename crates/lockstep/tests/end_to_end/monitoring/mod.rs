//! What logs, reports and histories tell of a job.

mod history;
mod logs;
mod timings;
