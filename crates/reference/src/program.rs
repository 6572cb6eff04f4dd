//! The programs' parameters and their defaults, read without the engine's help.

use std::collections::BTreeSet;
use std::str::FromStr;

use lockstep_formats::Weights;
use lockstep_protocol::ProgramSpec;

use crate::Error;

/// The iterations of a PageRank that must reach its tolerance.
pub(crate) const UNTIL_CONVERGED: u64 = u64::MAX;

#[derive(Clone, Debug)]
pub(crate) enum Program {
    PageRank { iterations: u64, damping: f64, tolerance: Option<f64>, bias: Bias },
    Sssp { sources: BTreeSet<i128>, predecessors: bool },
    Wcc { sizes: bool, largest: bool },
    Scc { largest: bool },
    Checksum { iterations: u64 },
    Bfs { sources: BTreeSet<i128> },
    Cdlp { iterations: u64 },
    Louvain { resolution: f64, is_weighted: bool },
    Lcc,
    Triangles,
    Kcore,
    Harmonic { registers: usize, seed: u64 },
    Search(Search),
}

/// `sssp` or `bfs` with an option that changes the rows or adds a column, but for the predecessors of a whole `sssp`.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Search {
    pub sources: BTreeSet<i128>,
    pub counts_hops: bool,
    pub max_distance: Option<f64>,
    pub stop_at: Option<BTreeSet<i128>>,
    pub nearest: bool,
    pub each_source: bool,
    pub predecessors: bool,
    pub has_pairs: bool,
    pub has_paths: bool,
}

impl Search {
    fn parse(spec: &ProgramSpec) -> Result<Option<Search>, Error> {
        let flag = |name| spec.flag(name).map_err(Error::BadProgram);
        let search = Search {
            sources: sources(spec)?,
            counts_hops: spec.name == "bfs",
            max_distance: parameter(spec, "max-distance")?,
            stop_at: ids(spec, "stop-at")?,
            nearest: flag("nearest")?,
            each_source: flag("each-source")?,
            predecessors: flag("predecessors")?,
            has_pairs: spec.parameters.contains_key("pairs"),
            has_paths: flag("paths")?,
        };
        let leaves_rows_out =
            ["max-distance", "stop-at", "targets"].iter().any(|&name| spec.parameters.contains_key(name));
        let adds_a_column = search.has_sources() || search.predecessors && search.counts_hops;
        Ok((leaves_rows_out || adds_a_column).then_some(search))
    }

    pub fn has_sources(&self) -> bool {
        self.nearest || self.each_source || self.has_pairs
    }
}

/// How PageRank departs from the plain kind, which is the default.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Bias {
    pub is_weighted: bool,
    pub seeds: Option<BTreeSet<i128>>,
}

impl Program {
    pub fn parse(spec: &ProgramSpec) -> Result<Program, Error> {
        let largest = || spec.flag("largest").map_err(Error::BadProgram);
        Ok(match spec.name.as_str() {
            "pagerank" => {
                let tolerance = parameter(spec, "tolerance")?;
                let default_iterations = match tolerance {
                    None => 20,
                    Some(0.0) => 1000,
                    Some(_) => UNTIL_CONVERGED,
                };
                Program::PageRank {
                    iterations: parameter(spec, "iterations")?.unwrap_or(default_iterations),
                    damping: parameter(spec, "damping")?.unwrap_or(0.85),
                    tolerance,
                    bias: Bias {
                        is_weighted: spec.flag("weighted").map_err(Error::BadProgram)?,
                        seeds: ids(spec, "personalise")?,
                    },
                }
            }
            "sssp" | "bfs" if let Some(search) = Search::parse(spec)? => Program::Search(search),
            "sssp" => Program::Sssp {
                sources: sources(spec)?,
                predecessors: spec.flag("predecessors").map_err(Error::BadProgram)?,
            },
            "bfs" => Program::Bfs { sources: sources(spec)? },
            "cdlp" => Program::Cdlp { iterations: parameter(spec, "iterations")?.unwrap_or(10) },
            "louvain" => Program::Louvain {
                resolution: parameter(spec, "resolution")?.unwrap_or(1.0),
                is_weighted: spec.flag("weighted").map_err(Error::BadProgram)?,
            },
            "lcc" => Program::Lcc,
            "triangles" => Program::Triangles,
            "kcore" => Program::Kcore,
            "harmonic" => Program::Harmonic {
                registers: parameter(spec, "registers")?.unwrap_or(64),
                seed: parameter(spec, "seed")?.unwrap_or(0),
            },
            "wcc" => {
                Program::Wcc { sizes: spec.flag("sizes").map_err(Error::BadProgram)?, largest: largest()? }
            }
            "scc" => Program::Scc { largest: largest()? },
            "checksum" => Program::Checksum { iterations: parameter(spec, "iterations")?.unwrap_or(20) },
            other => return Err(Error::BadProgram(format!("there is no reference for {other:?}"))),
        })
    }

    pub fn has_predecessors(&self) -> bool {
        matches!(self, Program::Sssp { predecessors: true, .. })
    }

    pub fn has_sizes(&self) -> bool {
        matches!(self, Program::Wcc { sizes: true, .. })
    }

    /// Among those after `id`.
    pub fn id_columns(&self) -> &'static [usize] {
        match self {
            Program::Wcc { .. } | Program::Scc { .. } | Program::Louvain { .. } | Program::Cdlp { .. } => {
                &[0]
            }
            Program::Search(Search { has_pairs: true, .. }) => &[1],
            Program::Sssp { .. } | Program::Search(_) => &[1, 2],
            _ => &[],
        }
    }

    pub fn weights(&self) -> Weights {
        match self {
            Program::Search(Search { counts_hops: false, .. })
            | Program::Sssp { .. }
            | Program::Louvain { is_weighted: true, .. }
            | Program::PageRank { bias: Bias { is_weighted: true, .. }, .. } => Weights::NonNegative,
            _ => Weights::Ignored,
        }
    }
}

fn sources(spec: &ProgramSpec) -> Result<BTreeSet<i128>, Error> {
    let has_table = ["seeds", "pairs"].iter().any(|&name| spec.parameters.contains_key(name));
    let named = ids(spec, "source")?.or_else(|| has_table.then(BTreeSet::new));
    named.ok_or_else(|| Error::BadProgram(format!("{} needs --source", spec.name)))
}

fn ids(spec: &ProgramSpec, name: &str) -> Result<Option<BTreeSet<i128>>, Error> {
    let parse_all = |list: &String| list.split(',').map(|id| parse(name, id.trim())).collect();
    spec.parameters.get(name).map(parse_all).transpose()
}

fn parameter<T: FromStr>(spec: &ProgramSpec, name: &str) -> Result<Option<T>, Error> {
    spec.parameters.get(name).map(|text| parse(name, text)).transpose()
}

fn parse<T: FromStr>(name: &str, text: &str) -> Result<T, Error> {
    text.parse().map_err(|_| Error::BadProgram(format!("{text:?} is not a valid --{name}")))
}
