//! A job's options, as the words that a library reads.

use std::fmt::Display;
use std::str::FromStr;

use lockstep_program::{Parameters, Signedness, VertexId};
use serde::Deserialize;

use crate::abi::Word;

#[derive(Deserialize)]
pub struct Parameter {
    pub name: String,
    #[serde(rename = "type")]
    kind: ParameterKind,
    /// As it would be written on the command line. Without one, the option is required.
    default: Option<String>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum ParameterKind {
    F64,
    I64,
    U64,
    Bool,
    Vertex,
    /// Two words: the address of ids that ascend, and their number.
    Vertices,
}

#[derive(Default)]
pub struct Arguments {
    pub words: Vec<Word>,
    pub has_initial_values: bool,
    /// What the program allows with these arguments. It is 0 if the results must be exact.
    pub relative_error: f64,
    pub teleport: f64,
    pub lumps_sinks_until: i64,
    /// The ids that each option names. Some of the words point into these, so they never change.
    vertices: Vec<Vec<VertexId>>,
}

impl Arguments {
    pub fn take(declared: &[Parameter], options: &mut Parameters) -> Result<Arguments, String> {
        let mut arguments = Arguments::default();
        for Parameter { name, kind, default } in declared {
            let name = &name.replace('_', "-");
            let text: String = match default {
                Some(default) => options.optional(name)?.unwrap_or_else(|| default.clone()),
                None => options.required(name)?,
            };
            match kind {
                ParameterKind::Vertex => arguments.push_vertex(options.vertex_id(name, &text)?),
                ParameterKind::Vertices => {
                    arguments.push_vertices(options.vertex_ids(name, &text)?, options.signedness())
                }
                ParameterKind::F64 => arguments.words.push(parse::<f64>(name, &text)?.to_bits()),
                ParameterKind::I64 => arguments.words.push(parse::<i64>(name, &text)? as Word),
                ParameterKind::U64 => arguments.words.push(parse(name, &text)?),
                ParameterKind::Bool => arguments.words.push(parse::<bool>(name, &text)?.into()),
            }
        }
        Ok(arguments)
    }

    pub fn vertices(&self) -> Vec<VertexId> {
        self.vertices.concat()
    }

    fn push_vertex(&mut self, id: VertexId) {
        self.words.push(id);
        self.vertices.push(vec![id]);
    }

    fn push_vertices(&mut self, mut ids: Vec<VertexId>, signedness: Signedness) {
        ids.sort_unstable_by_key(|&id| signedness.sort_key(id));
        ids.dedup();
        self.words.extend([ids.as_ptr().expose_provenance() as Word, ids.len() as Word]);
        self.vertices.push(ids);
    }
}

fn parse<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T, String> {
    text.trim().parse().map_err(|why: T::Err| format!("--{name} {text}: {why}"))
}
