//! A job's options, as the words that a library reads.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::str::FromStr;

use lockstep_program::{Parameters, VertexId};
use serde::Deserialize;

use crate::abi::Word;

#[derive(Deserialize)]
pub struct Parameter {
    name: String,
    #[serde(rename = "type")]
    kind: Kind,
    /// As it would be written on the command line. Without one, the option is required.
    default: Option<String>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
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
            arguments.push(*kind, &text).map_err(|why| format!("--{name} {text}: {why}"))?;
        }
        Ok(arguments)
    }

    pub fn vertices(&self) -> Vec<VertexId> {
        self.vertices.concat()
    }

    fn push(&mut self, kind: Kind, text: &str) -> Result<(), String> {
        match kind {
            Kind::F64 => self.words.push(parse::<f64>(text)?.to_bits()),
            Kind::I64 => self.words.push(parse::<i64>(text)? as Word),
            Kind::U64 => self.words.push(parse(text)?),
            Kind::Bool => self.words.push(parse::<bool>(text)?.into()),
            Kind::Vertex => {
                let id = parse(text)?;
                self.words.push(id);
                self.vertices.push(vec![id]);
            }
            Kind::Vertices => {
                let ids = text.split_terminator(',').map(parse).collect::<Result<BTreeSet<VertexId>, _>>()?;
                let ids = Vec::from_iter(ids);
                self.words.extend([ids.as_ptr().expose_provenance() as Word, ids.len() as Word]);
                self.vertices.push(ids);
            }
        }
        Ok(())
    }
}

fn parse<T: FromStr<Err: Display>>(text: &str) -> Result<T, String> {
    text.trim().parse().map_err(|error: T::Err| error.to_string())
}
