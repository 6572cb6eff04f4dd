//! Logs go to standard error, filtered by `LOCKSTEP_LOG`: `debug`, say, or `warn,lockstep_node=debug`.
//!
//! With `LOCKSTEP_LOG_FORMAT=json` each line is an object, and so is whatever else the command has to say there.

mod line;
mod outlet;
mod recorder;

use std::sync::LazyLock;
use std::{env, panic};

use tracing::Level;
use tracing_subscriber::filter::{Targets, filter_fn};
use tracing_subscriber::prelude::*;

use self::line::{Format, Line};
pub use self::outlet::outlast_stalled_reader;
use self::recorder::Recorder;
use crate::driven;

// Debug lines are off so that a command says nothing while all is well. Set this variable to `debug` to trace
// a fault. Neither gain nor cost was measured. journal/logs.md covers the logs, and docs/monitoring.md the
// filter.
pub const FILTER_VARIABLE: &str = "LOCKSTEP_LOG";
// JSON gives each line the job, attempt and superstep as fields, a gain that was not measured. No reason for
// the default of text is recorded. Turn JSON on where a collector reads the logs, as deploy/kubernetes does.
// See journal/logs.md.
const FORMAT_VARIABLE: &str = "LOCKSTEP_LOG_FORMAT";
/// Says nothing while all is well.
pub const QUIET: &str = "warn";
const HTTP_LIBRARIES: [&str; 6] = ["h2", "hyper", "object_store", "reqwest", "rustls", "tower"];
const SERVING: &str = "warn,lockstep=info";

static FORMAT: LazyLock<Format> = LazyLock::new(|| match env::var(FORMAT_VARIABLE).as_deref() {
    Ok("json") => Format::Json,
    Ok("text" | "") | Err(_) => Format::Text,
    Ok(other) => {
        outlet::write(&format!("ignoring {FORMAT_VARIABLE}={other}; try text or json"));
        Format::Text
    }
});

pub fn start(is_server: bool) {
    let ignore = |error: &_| say(Level::WARN, format!("ignoring {FILTER_VARIABLE}: {error}"));
    let chosen = env::var(FILTER_VARIABLE).ok().and_then(|text| text.parse().inspect_err(ignore).ok());
    let filter: Targets =
        chosen.unwrap_or_else(|| if is_server { SERVING } else { QUIET }.parse().expect("a valid filter"));
    // The libraries for HTTP trace their requests, with logins and headers in forms that no masking could foresee.
    let is_safe = filter_fn(|line| {
        *line.level() <= Level::INFO || !HTTP_LIBRARIES.iter().any(|it| line.target().starts_with(it))
    });
    tracing_subscriber::registry().with(Recorder(*FORMAT)).with(filter).with(is_safe).init();
    if *FORMAT == Format::Json {
        panic::set_hook(Box::new(|panic| say(Level::ERROR, panic.to_string())));
    }
}

/// Writes what is meant for a person, and so passes no filter. A driver reads it as it is, in any format.
pub fn say(level: Level, message: String) {
    match *FORMAT {
        Format::Json if !driven::is_on() => Line::with_message(level, &message).write(Format::Json),
        _ => outlet::write(&lockstep_store::mask_credentials(&message)),
    }
}
