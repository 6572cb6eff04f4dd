//! One log line, as text or as a flat JSON object. No credentials are in it, and it is written in one piece.

use std::collections::BTreeMap;
use std::fmt::{Debug, Write as _};
use std::time::SystemTime;

use lockstep_executor::LogContext;
use lockstep_store::mask_credentials;
use serde_json::Value;
use tracing::Level;
use tracing::field::{Field, Visit};

use super::outlet::write;

/// Any others follow these, in the order of their names.
const FIRST_FIELDS: [&str; 4] = ["job", "attempt", "superstep", "worker"];

#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    Text,
    Json,
}

/// A later value of a name replaces an earlier.
#[derive(Clone, Default)]
pub struct Fields(pub BTreeMap<&'static str, Value>);

pub struct Line {
    level: Level,
    pub fields: Fields,
}

impl Line {
    /// In an executor, every line is about its job.
    pub fn new(level: Level) -> Line {
        let mut fields = Fields::default();
        if let Some(LogContext { job, attempt, superstep, worker }) = LogContext::now() {
            let values = [job.into(), attempt.into(), superstep.into(), worker.into()];
            fields.0.extend(FIRST_FIELDS.into_iter().zip(values));
        }
        Line { level, fields }
    }

    pub fn with_message(level: Level, message: &str) -> Line {
        let mut line = Line::new(level);
        line.fields.put_text("message", message.trim());
        line
    }

    pub fn write(self, format: Format) {
        let (time, level) = (humantime::format_rfc3339_micros(SystemTime::now()), self.level.as_str());
        let Fields(mut rest) = self.fields;
        let message = rest.remove("message").unwrap_or_else(|| "".into());
        let first: Vec<_> = FIRST_FIELDS.iter().filter_map(|name| rest.remove_entry(name)).collect();
        let mut fields = String::new();
        for (name, value) in first.into_iter().chain(rest) {
            let written = match (format, value.as_str()) {
                (Format::Json, _) => write!(fields, r#","{name}":{value}"#),
                (Format::Text, Some(word)) if word.bytes().all(|it| it.is_ascii_graphic()) => {
                    write!(fields, " {name}={word}")
                }
                (Format::Text, _) => write!(fields, " {name}={value}"),
            };
            written.expect("writing to memory");
        }
        write(&match format {
            Format::Json => format!(r#"{{"time":"{time}","level":"{level}","message":{message}{fields}}}"#),
            // What a program or a stranger has put in a message can neither forge a line nor work a terminal.
            Format::Text => {
                let message = message.as_str().unwrap_or_default().replace(char::is_control, " ");
                format!("{time} {level:>5} {message}{fields}")
            }
        });
    }
}

impl Fields {
    fn put_text(&mut self, name: &'static str, text: &str) {
        self.0.insert(name, mask_credentials(text).into());
    }
}

impl Visit for Fields {
    fn record_u64(&mut self, field: &Field, value: u64) {
        self.0.insert(field.name(), value.into());
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.put_text(field.name(), value);
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.put_text(field.name(), &format!("{value:?}"));
    }
}
