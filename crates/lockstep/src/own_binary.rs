//! The commands of a user's binary, which has one program and is its own code.
//!
//! It names no built-in program, so none is linked into it.

use std::marker::PhantomData;
use std::process::ExitCode;
use std::{env, fs};

use anyhow::{Context, Result};
use clap::{Args, Parser};
use lockstep_executor::{Unbuilt, with_stand_ins};
use lockstep_node::own_program;
use lockstep_program::{Parameters, Program};
use lockstep_protocol::{Code, CodeKind, Ids, ProgramSpec};

use crate::args::{
    self, CancelArgs, Choice, CoordinatorArgs, ParameterArgs, RunArgs, StatusArgs, SubmitArgs, UsageError,
    WaitArgs, WorkerArgs,
};
use crate::choice::ChosenProgram;
use crate::commands::{exit_code, job, run, serve};
use crate::{display, local, logging, own_build};

/// The whole `main` of a binary that runs program `P`.
///
/// The binary gets the commands `run`, `submit`, `status`, `wait` and `cancel`. They take the options of
/// `lockstep`'s own, but no program's name, and any other option goes to [`Program::new`]. `submit` puts the
/// binary itself in the cluster's store, and each worker runs it for the length of the job.
///
/// ```
/// use lockstep::{Messages, Parameters, Program, Sum, Vertex};
///
/// /// Counts each vertex's in-edges.
/// struct InDegree;
///
/// impl Program for InDegree {
///     type Value = u64;
///     type Message = u64;
///     type Combiner = Sum<u64>;
///     type Aggregator = ();
///
///     fn new(_: &mut Parameters) -> Result<Self, String> {
///         Ok(InDegree)
///     }
///
///     #[inline]
///     fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
///         match vertex.superstep() {
///             0 => vertex.send_to_neighbours(1),
///             _ => *vertex.value = messages.combined(),
///         }
///         vertex.vote_to_halt();
///     }
/// }
///
/// # {
/// fn main() -> std::process::ExitCode {
///     lockstep::main::<InDegree>()
/// }
/// # }
/// # let report = lockstep::Harness::<InDegree>::from_options(&[]).unwrap().edges([(1, 3), (2, 3)]).run().unwrap();
/// # assert_eq!(report.values[&3], 2);
/// ```
pub fn main<P: Program>() -> ExitCode {
    lockstep_node::expect_notice();
    own_program::restore_name();
    own_program::keep_exit_statuses();
    let command: OwnCommand<P> = args::parse();
    logging::start(matches!(
        command,
        OwnCommand::Coordinator(_) | OwnCommand::Worker(_) | OwnCommand::Execute
    ));
    // The answer about the source is given even on a machine that has no thread to spare.
    if !matches!(command, OwnCommand::Protocol)
        && let Err(error) = lockstep_node::watch_hung_calls()
    {
        return exit_code(Err(error.into()));
    }
    exit_code(match command {
        OwnCommand::Run(args) => run::run(args),
        OwnCommand::Submit(args) => job::submit(args),
        OwnCommand::Status(args) => job::status(args),
        OwnCommand::Wait(args) => job::wait(args),
        OwnCommand::Cancel(args) => job::cancel(args),
        OwnCommand::Coordinator(args) => serve::coordinator(args, own_build::of_users_binary()),
        OwnCommand::Worker(args) => serve::worker(args, own_build::of_users_binary()),
        OwnCommand::Execute => execute::<P>(),
        OwnCommand::Sweep => local::sweep(),
        OwnCommand::Inspect => lockstep_node::inspect().map_err(Into::into),
        OwnCommand::Protocol => display::result(own_build::of_users_binary().source),
    })
}

/// Runs one vertex program with Lockstep. Options that are not listed go to the program.
#[derive(Parser)]
enum OwnCommand<P: Program> {
    /// Run one job on a cluster of local processes that lasts for the job
    Run(RunArgs<Itself<P>>),
    /// Give a cluster this program and a job, and print the job's id
    Submit(SubmitArgs<Itself<P>>),
    /// Show a cluster's workers and jobs, or one job
    Status(StatusArgs),
    /// Follow a job to its end; exit 0 only if it is done
    Wait(WaitArgs),
    /// Stop a job and free its output folder
    Cancel(CancelArgs),
    // `run` makes its cluster of these five.
    #[command(hide = true)]
    Coordinator(CoordinatorArgs),
    #[command(hide = true)]
    Worker(WorkerArgs),
    #[command(hide = true)]
    Execute,
    #[command(hide = true)]
    Sweep,
    #[command(hide = true)]
    Inspect,
    /// Print the hash of Lockstep's source, for a worker that is about to run this binary
    #[command(hide = true)]
    Protocol,
}

#[derive(Args)]
struct Itself<P: Program> {
    #[command(flatten)]
    parameters: ParameterArgs,
    #[arg(skip)]
    program: PhantomData<P>,
}

impl<P: Program> Choice for Itself<P> {
    fn choose(&self, ids: Ids) -> Result<ChosenProgram, UsageError> {
        let unreadable = |error| UsageError(format!("this binary cannot read itself: {error}"));
        let path = env::current_exe().map_err(unreadable)?;
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let parameters = self.parameters.to_map(ids);
        let mut spec = ProgramSpec { name, parameters, code: None };
        let usage = Parameters::check(with_stand_ins(ids, &spec.parameters), P::new)
            .and_then(args::refuse_shadowed)
            .map_err(|why| UsageError(format!("{}: {why}", spec.name)))?;
        // Not by its path, where a new build may be by now.
        let bytes = fs::read("/proc/self/exe").map_err(unreadable)?;
        spec.code = Some(Code { kind: CodeKind::Executable, hash: lockstep_store::code::hash(&bytes) });
        Ok(ChosenProgram { spec, usage, code: Some(bytes.into()) })
    }
}

fn execute<P: Program>() -> Result<()> {
    // A job that has an executable gets this far only in that executable.
    let Err(error) = lockstep_executor::serve(|spec, _| match spec.code {
        Some(Code { kind: CodeKind::Executable, .. }) => {
            lockstep_executor::build::<P>(spec).map_err(Unbuilt::fatal)
        }
        _ => Err(Unbuilt::fatal(format!(
            "this worker does not have {}; start it with `lockstep worker`",
            spec.name
        ))),
    });
    Err(error).context("`execute`, which is for a worker to start, has failed")
}
