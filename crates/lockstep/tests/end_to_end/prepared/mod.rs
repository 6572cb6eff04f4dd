//! `lockstep prepare`, and jobs that take its output as their input.

mod answers;
mod faults;
mod refusals;
