//! The process that runs one job on one worker.
//!
//! It runs whichever attempt its worker last began: get the partitions, agree on a plan, restore,
//! run supersteps, write. `attempt.rs` has that story in one place. Whatever goes wrong, it reports,
//! keeps what it has, and waits for the next attempt; only the coordinator decides what happens next.

mod attempt;
mod checkup;
mod code;
mod compute;
mod load;
mod member;
mod memory;
mod output;
mod post;
mod prepare;
mod save;
mod storage;
mod strings;

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

pub use lockstep_engine::{AnyProgram, Traits};
use lockstep_engine::{Error, erase};
use lockstep_program::{Parameters, Program};
use lockstep_protocol::{CodeKind, ProgramSpec, ToExecutor, Trouble, channel};
use lockstep_store::Store;
pub use member::whereabouts::Whereabouts;
pub use save::Cadence;

use crate::attempt::Executor;
use crate::code::{CodeFile, guard, handover};
use crate::member::{Assignment, Line, whereabouts};
use crate::prepare::Preparer;
use crate::storage::probe;

/// Builds program `P` from a job's options.
pub fn build<P: Program>(spec: &ProgramSpec) -> Result<Arc<dyn AnyProgram>, String> {
    Parameters::build::<P>(spec.parameters.clone()).map(erase).map_err(|why| format!("{}: {why}", spec.name))
}

/// Serves the worker at the other end of standard input, and exits the process when that closes.
/// Returns only if there is no worker there.
///
/// `find_program` is given the job's library, if it has one, in a file that lasts for the call.
pub fn serve(
    find_program: impl Fn(&ProgramSpec, Option<&Path>) -> Result<Arc<dyn AnyProgram>, String>,
) -> io::Result<std::convert::Infallible> {
    let worker = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    memory::decline_huge_pages();
    let (line, inheritance) = (Arc::new(Line::default()), handover::take()?);
    let is_users_binary = inheritance.is_some();
    let (job, resources) = match inheritance {
        Some(handover) => {
            let setup = (handover.job.clone(), handover.resources.clone());
            line.resume(handover);
            setup
        }
        None => match channel::receive_with_socket(&worker)? {
            (ToExecutor::Setup(job, resources), _) => (job, resources),
            _ => return Err(io::Error::other("the worker did not begin with the job's setup")),
        },
    };
    whereabouts::enter_job(&job, &resources);
    line.open(worker, job.clone())?;
    // A store that cannot be opened is reported below, with the first attempt.
    if let Ok(store) = Store::open(&resources.store_url) {
        probe::start(line.clone(), store, &job)?;
    }
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(memory::threads(&resources) as usize)
        .use_current_thread();
    pool.build_global().map_err(io::Error::other)?;
    if let Some(spec) = &job.spec.checkup {
        run_attempts(&line, |assignment| checkup::run(assignment, &job, spec, &resources.store_url));
    }
    if let Some(layout) = job.spec.prepare {
        let mut preparer = Preparer::new(job.clone(), resources, layout);
        run_attempts(&line, |assignment| preparer.as_mut().map_err(|error| error.clone())?.run(assignment));
    }
    if let Some(code) = handover::binary_of(&job).filter(|_| !is_users_binary) {
        let mut fetched = None;
        run_attempts(&line, |assignment| {
            let binary = match &fetched {
                Some(binary) => binary,
                None => fetched.insert(CodeFile::fetch(assignment, &resources.store_url, &job.folder, code)?),
            };
            match handover::give(binary, &line, assignment, &job, &resources)? {}
        });
    }
    if job.spec.program.code.is_some() {
        guard::start(line.clone(), &job, &resources)?;
    }
    let build_program = |assignment: &Assignment, spec: &ProgramSpec| {
        let fetch = |code| CodeFile::fetch(assignment, &resources.store_url, &job.folder, code);
        let library = spec.code.filter(|code| code.kind == CodeKind::Library).map(fetch).transpose()?;
        find_program(spec, library.as_ref().map(CodeFile::path).as_deref()).map_err(Error::fatal)
    };
    let mut executor = None;
    run_attempts(&line, |assignment| {
        let build = &|spec: &ProgramSpec| build_program(assignment, spec);
        match &mut executor {
            Some(executor) => Executor::run(executor, assignment, build),
            None => {
                executor.insert(Executor::new(job.clone(), resources.clone(), build)?).run(assignment, build)
            }
        }
    })
}

fn run_attempts(line: &Line, mut run: impl FnMut(&Arc<Assignment>) -> Result<(), Error>) -> ! {
    loop {
        let assignment = line.next_assignment();
        whereabouts::enter_attempt(&assignment.plan);
        let panicked = |panic: Box<_>| Err(Error::unwound(&line.place(), &*panic));
        let outcome = catch_unwind(AssertUnwindSafe(|| run(&assignment))).unwrap_or_else(panicked);
        assignment.turn_to(None);
        let trouble = match outcome {
            Ok(()) | Err(Error::Interrupted) => continue,
            Err(Error::Trouble(trouble)) => trouble,
            Err(Error::Unavailable(why)) => Trouble::Broken(why),
        };
        tracing::debug!(?trouble, "gave the attempt up");
        assignment.announce(|progress| progress.trouble = Some(trouble));
    }
}
