//! The programs' parameters and their defaults, read without the engine's help.

use std::collections::BTreeSet;
use std::str::FromStr;

use lockstep_formats::Weights;
use lockstep_protocol::ProgramSpec;

use crate::Error;

#[derive(Clone, Debug)]
pub(crate) enum Program {
    PageRank { iterations: u64, damping: f64, tolerance: Option<f64> },
    Sssp { sources: BTreeSet<u64>, predecessors: bool },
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
            "sssp" => {
                let list = spec
                    .parameters
                    .get("source")
                    .ok_or_else(|| Error::BadProgram("sssp needs --source".into()))?;
                Program::Sssp {
                    sources: list
                        .split(',')
                        .map(|id| parse("source", id.trim()))
                        .collect::<Result<_, _>>()?,
                    predecessors: spec.parameters.contains_key("predecessors"),
                }
            }
            "wcc" => Program::Wcc,
            "checksum" => Program::Checksum { iterations: parameter(spec, "iterations")?.unwrap_or(20) },
            other => return Err(Error::BadProgram(format!("there is no reference for {other:?}"))),
        })
    }

    pub fn has_predecessors(&self) -> bool {
        matches!(self, Program::Sssp { predecessors: true, .. })
    }

    pub fn weights(&self) -> Weights {
        match self {
            Program::Sssp { .. } => Weights::NonNegative,
            _ => Weights::Ignore,
        }
    }
}

fn parameter<T: FromStr>(spec: &ProgramSpec, name: &str) -> Result<Option<T>, Error> {
    spec.parameters.get(name).map(|text| parse(name, text)).transpose()
}

fn parse<T: FromStr>(name: &str, text: &str) -> Result<T, Error> {
    text.parse().map_err(|_| Error::BadProgram(format!("{text:?} is not a valid --{name}")))
}
