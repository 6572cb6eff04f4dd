//! The process that runs one job on one worker.
//!
//! It is the driver of the state machine in `lockstep-recovery`, which decides what comes next: get the partitions,
//! agree on a plan, restore, run supersteps, write. `attempt.rs` performs those tasks. Whatever goes wrong, the
//! executor reports it, keeps what it has, and waits for the coordinator to begin the next attempt.
//!
//! The stages are `load/`, `compute/` and `output.rs`, with `save/` behind them. A job may instead prepare a
//! graph (`prepare.rs`) or be a checkup (`checkup/`). The other modules serve all stages.

mod aggregator_history;
mod aggregators;
mod all_to_all;
mod attempt;
mod checkup;
mod code;
mod compute;
mod core_time;
mod disk_gauge;
mod fragments;
mod id_writer;
mod load;
mod member;
mod memory;
mod output;
mod parameters;
mod plan;
mod prepare;
mod replicas;
mod routes;
mod save;
mod scratch;
mod scratch_room;
mod storage;
mod strings;
mod threads;

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;

pub use lockstep_engine::{AnyProgram, Error as Unbuilt, PairSearch, ProgramInfo};
use lockstep_engine::{CallScope, SCRATCH_USAGE, Watched, erase, erase_component_program};
use lockstep_program::{ComponentProgram, Parameters, Program};
use lockstep_protocol::{CodeKind, JobSetup, ProgramSpec, Resources};
pub use member::log_context::LogContext;
pub use memory::{PoolAllocator, never_keep_freed_memory, return_code_pages};
pub use parameters::with_stand_ins;

use crate::attempt::Executor;
use crate::code::binary::binary_of;
use crate::code::{CodeFile, guard, reexec};
use crate::member::ControlChannel;
use crate::prepare::Preparer;
use crate::storage::probe;

/// Builds program `P` from a job's options.
pub fn build<P: Program>(spec: &ProgramSpec) -> Result<Arc<dyn AnyProgram>, String> {
    Parameters::build::<P>(spec.parameters.clone()).map(erase).map_err(|why| format!("{}: {why}", spec.name))
}

/// Builds the component program `C` from a job's options.
pub fn build_component_program<C: ComponentProgram>(
    spec: &ProgramSpec,
) -> Result<Arc<dyn AnyProgram>, String> {
    let program = Parameters::take_all(spec.parameters.clone(), C::new);
    program.map(erase_component_program).map_err(|why| format!("{}: {why}", spec.name))
}

/// Serves the worker at the other end of standard input, and exits the process when that closes.
/// Returns only if there is no worker there.
///
/// `find_program` is given the job's library or pickle, if it has one, in a file that lasts for the call.
pub fn serve(
    find_program: impl Fn(&ProgramSpec, Option<&Path>) -> Result<Arc<dyn AnyProgram>, Unbuilt>,
) -> io::Result<std::convert::Infallible> {
    let worker = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    memory::decline_huge_pages();
    let reexec = reexec::take()?;
    let is_users_binary = reexec.is_some();
    let (control_channel, job, resources) = ControlChannel::open(worker, reexec)?;
    lockstep_store::own_files::set_store(&resources.store_url);
    SCRATCH_USAGE.set_limit(resources.scratch_bytes);
    if is_users_binary {
        memory::count_own_binary()?;
    }
    // A store that cannot be opened is reported with the first attempt.
    if let Ok(store) = storage::open_store(&resources) {
        probe::start(control_channel.clone(), store, &job)?;
    }
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(memory::threads(&resources) as usize)
        .use_current_thread();
    pool.build_global().map_err(lockstep_store::no_thread)?;

    if let Some(spec) = &job.spec.checkup {
        control_channel.run_attempts(|assignment| {
            memory::lend_to_links(assignment, resources.memory_bytes);
            checkup::run(assignment, &job, spec, &resources.store_url)
        })
    } else if let Some(layout) = job.spec.prepare {
        let mut preparer = Preparer::new(job.clone(), resources, layout);
        control_channel
            .run_attempts(|assignment| preparer.as_mut().map_err(|error| error.clone())?.run(assignment))
    } else if let Some(code) = binary_of(&job).filter(|_| !is_users_binary) {
        reexec::run(&control_channel, &job, &resources, code)
    } else {
        empty_standard_input()?;
        let pager = guard::PagerCell::default();
        if job.spec.program.code.is_some() {
            guard::start(control_channel.clone(), &job, &resources, pager.clone())?;
        }
        run_program(&control_channel, &job, &resources, &pager, find_program)
    }
}

/// A program that read its standard input would otherwise take the worker's orders from the executor.
fn empty_standard_input() -> io::Result<()> {
    let (nothing, _) = io::pipe()?;
    // SAFETY: both descriptors are open, and the channel to the worker has one of its own.
    match unsafe { libc::dup2(nothing.as_raw_fd(), libc::STDIN_FILENO) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

fn run_program(
    control_channel: &Arc<ControlChannel>,
    job: &Arc<JobSetup>,
    resources: &Resources,
    pager: &guard::PagerCell,
    find_program: impl Fn(&ProgramSpec, Option<&Path>) -> Result<Arc<dyn AnyProgram>, Unbuilt>,
) -> ! {
    let mut executor = None;
    control_channel.run_attempts(|assignment| {
        let build = &|spec: &ProgramSpec| {
            let fetch = |code| CodeFile::fetch(assignment, resources, &job.folder, code);
            let library =
                spec.code.filter(|code| code.kind != CodeKind::Executable).map(fetch).transpose()?;
            let path = library.as_ref().map(CodeFile::path);
            CallScope::Building.run(|| find_program(spec, path.as_deref())).map(Watched::new)
        };
        let executor = match &mut executor {
            Some(executor) => executor,
            None => executor.insert(Executor::new(
                job.clone(),
                resources.clone(),
                control_channel.lent_file.as_ref(),
                build,
            )?),
        };
        pager.get_or_init(|| executor.budget.pager.clone());
        executor.run(assignment, build)
    })
}
