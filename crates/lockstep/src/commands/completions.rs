//! `completions`: a shell's script, made from the same description of the command line as `--help`.

use anyhow::Result;
use clap::CommandFactory;
use clap::builder::PossibleValuesParser;

use crate::args::{Command, CompletionsArgs, Shell};
use crate::choice::builtin;
use crate::display;

pub fn print(args: CompletionsArgs) -> Result<()> {
    let shell = match args.shell {
        Shell::Bash => clap_complete::Shell::Bash,
        Shell::Zsh => clap_complete::Shell::Zsh,
        Shell::Fish => clap_complete::Shell::Fish,
    };
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut as_offered(), "lockstep", &mut script);
    display::result(String::from_utf8(script)?)
}

/// Without the hidden commands, which the library would offer, and with the names of the built-in programs.
fn as_offered() -> clap::Command {
    let name_programs = |option: clap::Arg| match option.get_id() == "program" {
        true => option.value_parser(PossibleValuesParser::new(builtin::NAMES)),
        false => option,
    };
    let whole = Command::command();
    let visible = whole.get_subcommands().filter(|command| !command.is_hide_set());
    clap::Command::new("lockstep")
        .version(env!("CARGO_PKG_VERSION"))
        .subcommands(visible.map(|command| command.clone().mut_args(name_programs)))
}
