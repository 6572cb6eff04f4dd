//! The `lockstep` command, and what each of its commands does once the options are parsed.
//!
//! Standard output carries only results; progress and logs go to standard error. The exit code is 0
//! for success, 1 for a failure or a cancelled job, and 2 for wrong usage.

mod ask;
mod completions;
mod demo;
mod doctor;
mod files;
mod graphs;
pub mod job;
mod prepare;
pub mod run;
pub mod serve;
mod sizing;
mod store;

use std::process::ExitCode;

use lockstep_node::own_program;

use crate::args::{self, Command, UsageError};
use crate::choice::builtin;
use crate::{display, driven, local, logging, own_build};

/// The whole of the `lockstep` binary.
pub fn command() -> ExitCode {
    lockstep_node::expect_notice();
    own_program::restore_name();
    own_program::keep_exit_statuses();
    let command = args::parse();
    logging::start(matches!(command, Command::Coordinator(_) | Command::Worker(_) | Command::Execute));
    if let Err(error) = driven::watch(&command).and_then(|()| lockstep_node::watch_hung_calls()) {
        return exit_code(Err(error.into()));
    }
    let outcome = match command {
        Command::Demo => demo::demo(),
        Command::Run(args) => run::run(args),
        Command::Prepare(args) => prepare::prepare(args),
        Command::Cluster(args) => serve::cluster(args),
        Command::Coordinator(args) => serve::coordinator(args, own_build::of_command()),
        Command::Worker(args) => serve::worker(args, own_build::of_command()),
        Command::Submit(args) => job::submit(args),
        Command::Status(args) => job::status(args),
        Command::Wait(args) => job::wait(args),
        Command::Cancel(args) => job::cancel(args),
        Command::Resume(args) => store::resume(args),
        Command::Store(command) => store::store(command),
        Command::Token(store) => job::token(store),
        Command::Doctor(args) => doctor::doctor(args),
        Command::Generate(args) => graphs::generate(args),
        Command::Verify(args) => graphs::verify(args),
        Command::VerifyShares(args) => graphs::verify_shares(args),
        Command::Completions(args) => completions::print(args),
        Command::Execute => return builtin::execute(),
        Command::Files(args) => files::files(args),
        Command::Ask(args) => ask::ask(args),
        Command::Sweep => local::sweep(),
        Command::Inspect => lockstep_node::inspect().map_err(Into::into),
    };
    exit_code(outcome)
}

/// The last step of every command.
pub fn exit_code(outcome: anyhow::Result<()>) -> ExitCode {
    lockstep_node::end_inspectors();
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    display::error(format_args!("{error:#}"));
    if error.is::<UsageError>() {
        display::note("\nFor more information, try '--help'.");
        return ExitCode::from(2);
    }
    driven::tell_code(&error);
    ExitCode::FAILURE
}
