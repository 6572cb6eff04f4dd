//! A program's own options, which only the program knows.

use std::collections::BTreeMap;
use std::ffi::OsString;

use clap::{Args, Parser};
use lockstep_program::{Parameters, Usage};
use lockstep_protocol::Ids;

use super::{BuiltinOptions, UsageError, values};
use crate::display;

#[derive(Args)]
#[command(next_help_heading = "Program")]
pub struct ParameterArgs {
    /// Start from these values, such as an earlier job's output, if the program takes any, as pagerank and wcc do: a
    /// file, folder or glob of ids and values, in Parquet or text
    // Give this, with `--tolerance`, to start PageRank from an earlier result. The updates that this saves
    // were not measured. It is off because it needs such a result. Reading 16.8 million values from Parquet
    // took 0.27 and 0.29 s (4 workers on a busy machine, two runs). See journal/program-trait.md.
    #[arg(long, value_name = "URL", value_parser = values::files_url)]
    initial: Option<String>,
    /// An option of the program's own. --NAME VALUE does the same, unless Lockstep has an option of that name
    #[arg(long = "param", value_name = "NAME=VALUE", value_parser = name_and_value)]
    given: Vec<(String, String)>,
    /// An argument that the Python package has taken for Lockstep's own, and may not have passed on.
    /// [`refuse_shadowed`] finds it among the words.
    #[arg(long, hide = true, value_name = "NAME")]
    taken_by_caller: Vec<String>,
}

impl ParameterArgs {
    /// The values of a name that is repeated make a list.
    pub fn to_map(&self, ids: Ids) -> BTreeMap<String, String> {
        let mut lists: BTreeMap<&str, Vec<&str>> = BTreeMap::new();
        self.given.iter().for_each(|(name, value)| lists.entry(name).or_default().push(value));
        lists.extend(self.initial.as_deref().map(|url| ("initial", vec![url])));
        lists.into_iter().map(|(name, list)| (name.into(), list.join(ids.separator()))).collect()
    }
}

fn name_and_value(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected a name and a value, such as alpha=0.5")?;
    if name == "initial" {
        return Err("that name is kept for the files of --initial");
    }
    if name == Parameters::SIGNED_IDS {
        return Err("Lockstep finds out from the input whether ids are signed; leave this option out");
    }
    Ok((name.into(), value.into()))
}

/// Parses the command line, taking the options that its command does not know for the program's.
pub fn parse<C: Parser>() -> C {
    C::try_parse_from(spell_out(&C::command(), std::env::args_os().collect())).unwrap_or_else(|error| {
        // It quotes the value that it refuses.
        let complaint = error.to_string();
        if error.use_stderr() && lockstep_store::mask_credentials(&complaint) != complaint {
            display::note(complaint.trim_end());
            std::process::exit(error.exit_code());
        }
        error.exit()
    })
}

/// An option of ours that is named like one of the program's may have been meant for the program, which would
/// then quietly answer another question.
pub fn refuse_shadowed(usage: Usage) -> Result<Usage, String> {
    let options = given_options();
    let given =
        || options.iter().filter_map(|it| it.trim_start_matches("taken-by-caller=").split('=').next());
    match usage.defaulted.iter().find(|name| given().any(|option| option == *name)) {
        Some(name) => Err(format!(
            "--{name} is an option of both Lockstep and the program; give the program's as --param {name}=VALUE"
        )),
        None => Ok(usage),
    }
}

/// A table has one URL. The values of a repeated option make a list, which would be taken for a single path.
pub(super) fn refuse_repeated_tables(usage: &Usage) -> Result<(), UsageError> {
    let of_program = [("seeds", usage.seeds), ("targets", usage.targets), ("pairs", usage.pairs)];
    let of_subgraph = ["within", "without"].map(|name| (name, usage.of_subgraph.iter().any(|it| it == name)));
    let options = given_options();
    let is_repeated = |name| options.iter().filter(|it| it.split('=').next() == Some(name)).count() > 1;
    match of_program.into_iter().chain(of_subgraph).find(|&(name, is_table)| is_table && is_repeated(name)) {
        Some((name, _)) => Err(UsageError(format!(
            "--{name} can be given only once; for the rows of several files, give their folder or a glob such as '{{a.csv,b.csv}}'"
        ))),
        None => Ok(()),
    }
}

/// Returns the command line's long options, without their dashes.
fn given_options() -> Vec<String> {
    std::env::args_os()
        .filter_map(|word| Some(word.to_string_lossy().strip_prefix("--")?.to_owned()))
        .collect()
}

/// Turns each unknown `--name value` into `--param=name=value`. One without a value is `true`.
fn spell_out(commands: &clap::Command, words: Vec<OsString>) -> Vec<OsString> {
    let command = words.get(1).and_then(|name| commands.find_subcommand(name));
    let knows = |name: &str| {
        command.is_some_and(|it| it.get_arguments().any(|it| it.get_long() == Some(name)))
            && !BuiltinOptions::has(name)
            && !Parameters::OF_SUBGRAPH.contains(&name)
    };
    if !knows("param") {
        return words;
    }
    let is_unknown = |option: &&str| {
        let name = option.split('=').next().unwrap_or(option);
        !matches!(name, "" | "help") && !knows(name)
    };
    let (mut words, mut spelt) = (words.into_iter().peekable(), Vec::new());
    while let Some(word) = words.next() {
        let Some(option) = word.to_str().and_then(|word| word.strip_prefix("--")).filter(is_unknown) else {
            spelt.push(word);
            continue;
        };
        let parameter = spelt.push_mut(OsString::from(format!("--param={option}")));
        if !option.contains('=') {
            let value = words.next_if(|next| !next.as_encoded_bytes().starts_with(b"--"));
            parameter.extend(["=".into(), value.unwrap_or_else(|| "true".into())]);
        }
    }
    spelt
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;
    use crate::args::Command;

    #[test]
    fn only_unknown_options_of_a_command_with_a_program_become_parameters() {
        let spelt = |line: &str| {
            let words = spell_out(&Command::command(), line.split(' ').map(Into::into).collect());
            words.join(" ".as_ref()).into_string().unwrap()
        };
        assert_eq!(
            spelt("lockstep run it --shift -1 --strict --fast --input=in --key=a=b --last"),
            "lockstep run it --param=shift=-1 --strict --param=fast=true --input=in --param=key=a=b --param=last=true"
        );
        assert_eq!(spelt("lockstep worker --shift 1"), "lockstep worker --shift 1");
    }
}
