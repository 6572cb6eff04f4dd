//! The programs' parameters and their defaults, read without the engine's help.

use std::str::FromStr;

use lockstep_formats::Weights;
use lockstep_protocol::ProgramSpec;

use crate::Error;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Program {
    PageRank { iterations: u64, damping: f64, tolerance: Option<f64> },
    Sssp { source: u64 },
    Wcc,
    Checksum { iterations: u64 },
}

impl Program {
    pub fn parse(spec: &ProgramSpec) -> Result<Program, Error> {
        Ok(match spec.name.as_str() {
            "pagerank" => {
                let tolerance = parameter(spec, "tolerance")?;
                let default_iterations = if tolerance.is_some() { 1000 } else { 20 };
                Program::PageRank {
                    iterations: parameter(spec, "iterations")?.unwrap_or(default_iterations),
                    damping: parameter(spec, "damping")?.unwrap_or(0.85),
                    tolerance,
                }
            }
            "sssp" => Program::Sssp {
                source: parameter(spec, "source")?
                    .ok_or_else(|| Error::BadProgram("sssp needs --source".into()))?,
            },
            "wcc" => Program::Wcc,
            "checksum" => Program::Checksum { iterations: parameter(spec, "iterations")?.unwrap_or(20) },
            other => return Err(Error::BadProgram(format!("there is no reference for {other:?}"))),
        })
    }

    pub fn weights(&self) -> Weights {
        match self {
            Program::Sssp { .. } => Weights::NonNegative,
            _ => Weights::Ignore,
        }
    }
}

fn parameter<T: FromStr>(spec: &ProgramSpec, name: &str) -> Result<Option<T>, Error> {
    let bad = |text| Error::BadProgram(format!("{text:?} is not a valid --{name}"));
    spec.parameters.get(name).map(|text| text.parse().map_err(|_| bad(text))).transpose()
}
