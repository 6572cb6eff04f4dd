//! Logs go to standard error, filtered by `LOCKSTEP_LOG`: `debug`, say, or `warn,lockstep_node=debug`.

use std::io::{self, IsTerminal};

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::display;

pub const FILTER_VARIABLE: &str = "LOCKSTEP_LOG";
/// Says nothing while all is well.
pub const QUIET: &str = "warn";
const SERVING: &str = "warn,lockstep=info";

pub fn start(is_server: bool) {
    let chosen = std::env::var(FILTER_VARIABLE).ok().and_then(|text| {
        text.parse().inspect_err(|error| display::note(format!("ignoring {FILTER_VARIABLE}: {error}"))).ok()
    });
    let filter: Targets =
        chosen.unwrap_or_else(|| if is_server { SERVING } else { QUIET }.parse().expect("a valid filter"));
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        // Its complaint about a closed pipe would go to that same pipe, and panic.
        .log_internal_errors(false);
    tracing_subscriber::registry().with(lines).with(filter).init();
}
