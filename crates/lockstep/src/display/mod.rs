//! All that the command shows to people. A reader that has gone away is never an error.

mod overview;
mod progress;
mod status;

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use lockstep_node::PageLink;
use lockstep_protocol::{JobStatus, printable};
use tabwriter::TabWriter;
use tracing::Level;

use crate::logging;

pub use overview::cluster_text;
pub use progress::Progress;
pub use status::{job_text, summary};

/// Writes a line to standard output.
pub fn result(line: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{}", printable(&line.to_string())) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome.context("cannot write to standard output"),
    }
}

/// Writes a line to standard error, in one piece, since other processes may share it.
pub fn note(line: impl Display) {
    logging::say(Level::INFO, line.to_string());
}

pub fn warning(what: impl Display) {
    logging::say(Level::WARN, format!("warning: {what}"));
}

/// Returns a time in UTC, such as `2031-05-04T02:00:00Z`.
pub fn moment(unix_seconds: f64) -> impl Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix_seconds as u64))
}

pub fn error(what: impl Display) {
    logging::say(Level::ERROR, format!("error: {what}"));
}

/// Lines up cells that are separated by tabs.
pub fn table(first_row: &str, rows: impl IntoIterator<Item = String>) -> String {
    let text = rows.into_iter().fold(first_row.to_owned(), |text, row| text + "\n" + &row);
    let mut aligned = TabWriter::new(Vec::new());
    aligned.write_all(text.as_bytes()).expect("writing to memory");
    String::from_utf8_lossy(&aligned.into_inner().expect("writing to memory")).into_owned()
}

pub fn link(link: &PageLink) -> String {
    let url = &link.url;
    let Some(machine) = &link.confined_to else { return format!("Watch at {url}") };
    let address = url.split('/').nth(2).unwrap_or_default();
    let port = address.rsplit(':').next().unwrap_or_default();
    format!(
        "Watch at {url} on {machine}. From elsewhere, first run `ssh -N -L {port}:{address} {machine}`, or \
         start the coordinator with `--http 0.0.0.0:7080`."
    )
}

pub fn state_and_reason(status: &JobStatus) -> String {
    let state = status.state.name();
    status.reason.as_ref().map_or_else(|| state.clone(), |reason| format!("{state}: {reason}"))
}

/// A warning to go after the state, or nothing.
fn unsaved(status: &JobStatus) -> String {
    status.saving.obstacle.as_ref().map_or(String::new(), |why| format!("; saving no checkpoints: {why}"))
}

fn superstep(status: &JobStatus) -> String {
    match status.last_superstep {
        Some(last) => format!("{} of {last}", status.superstep),
        None => status.superstep.to_string(),
    }
}
