//! What a library says of itself. One that parses fits the widest shape, and declares nothing that the
//! engine cannot give.

use std::num::NonZero;
use std::ops::Range;

use lockstep_program::{
    Declarations, Delivery, Edges, InEdges, NumberKind, ParallelEdges, Properties, Property, Weights,
};
use serde::Deserialize;

use crate::abi::{VERSION, Word};
use crate::parameters::Parameter;

#[derive(Deserialize)]
pub struct Manifest {
    #[serde(flatten)]
    pub declared: Declared,
    /// The output's columns.
    pub value: Vec<Field>,
    pub message: Vec<Field>,
    /// These two follow from the fields. They leave out the items of a list.
    #[serde(skip)]
    pub value_words: usize,
    #[serde(skip)]
    pub message_words: usize,
    #[serde(default)]
    pub message_identity: Vec<Word>,
    /// A word for each field of each aggregator.
    #[serde(default)]
    pub aggregate_identity: Vec<Word>,
    /// What those words are called, and their types.
    #[serde(default)]
    pub aggregate: Vec<Field>,
    /// Which of those words keep their value from one superstep to the next, for the master step to change.
    #[serde(default)]
    pub lasting: Vec<usize>,
    #[serde(default)]
    pub parameters: Vec<Parameter>,
    /// Whether it draws random numbers.
    #[serde(default)]
    pub random: bool,
    /// Why it cannot run on a graph with this kind of ids.
    pub refusal: Option<String>,
}

/// What a program says of itself, whether it is compiled or interpreted.
#[derive(Deserialize)]
pub struct Declared {
    pub name: String,
    pub combiner: Option<Combiner>,
    #[serde(default = "out", with = "EdgesName")]
    edges: Edges,
    #[serde(default = "no_in_edges", with = "InEdgesName")]
    in_edges: InEdges,
    #[serde(default = "ignored", with = "WeightsName")]
    weights: Weights,
    #[serde(default = "next_superstep", with = "DeliveryName")]
    delivery: Delivery,
    #[serde(default)]
    sends_by_id: bool,
    #[serde(default)]
    requests: bool,
    #[serde(default)]
    changes_graph: bool,
    #[serde(default, with = "ParallelEdgesName")]
    pub parallel_edges: ParallelEdges,
    #[serde(default)]
    pub drops_unknown_ids: bool,
    #[serde(default)]
    vertex_properties: Vec<Field>,
    #[serde(default)]
    edge_properties: Vec<Field>,
    /// Whether it reads initial values.
    #[serde(default)]
    pub initial: bool,
}

#[derive(Deserialize)]
pub struct Field {
    pub name: String,
    #[serde(rename = "type")]
    pub number: Number,
    #[serde(default)]
    pub is_vertex: bool,
    #[serde(default)]
    pub is_bool: bool,
    length: Option<Length>,
    /// Without it, the field follows the one before it.
    first_word: Option<usize>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Length {
    /// A worker from before lists cannot read this, and so refuses the library.
    Any,
    #[serde(untagged)]
    Fixed(NonZero<usize>),
}

impl Field {
    /// If there is one, the field is an array of so many numbers.
    pub fn length(&self) -> Option<usize> {
        match self.length {
            Some(Length::Fixed(length)) => Some(length.get()),
            _ => None,
        }
    }

    pub fn is_list(&self) -> bool {
        matches!(self.length, Some(Length::Any))
    }

    /// Returns the last of a record's `fields`, if that is a list.
    #[inline]
    pub fn list_of(fields: &[Field]) -> Option<&Field> {
        fields.last().filter(|field| field.is_list())
    }

    pub fn names_of_ids(fields: &[Field]) -> Vec<&str> {
        fields.iter().filter(|field| field.is_vertex).map(|field| field.name.as_str()).collect()
    }

    /// Returns each of a record's `fields` with the place of its words.
    pub fn places(fields: &[Field]) -> impl Iterator<Item = (&Field, Range<usize>)> {
        fields.iter().scan(0usize, |end, field| {
            let start = field.first_word.unwrap_or(*end);
            *end = start.saturating_add(field.length().unwrap_or(1));
            Some((field, start..*end))
        })
    }

    fn words(fields: &[Field]) -> usize {
        Field::places(fields).map(|(_, place)| place.end).max().unwrap_or(0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Number {
    F64,
    I64,
    U64,
}

impl Number {
    pub fn kind(self) -> NumberKind {
        match self {
            Number::F64 => NumberKind::F64,
            Number::I64 => NumberKind::I64,
            Number::U64 => NumberKind::U64,
        }
    }
}

/// What the library's `combine` does, so that for a message of one field the engine can do it without a call.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Combiner {
    Sum,
    Min,
    Max,
    Custom,
}

impl Declared {
    pub fn declarations(&self) -> Declarations {
        Declarations {
            edges: self.edges,
            in_edges: self.in_edges,
            weights: self.weights,
            delivery: self.delivery,
            combines: self.combiner.is_some(),
            sends_by_id: self.sends_by_id,
            requests: self.requests,
            views_neighbours: false,
            changes_graph: self.changes_graph,
        }
    }

    pub fn properties(&self) -> Properties {
        let property = |field: &Field| Property {
            name: field.name.clone(),
            kind: if field.is_bool { NumberKind::Bool } else { field.number.kind() },
            length: field.length(),
        };
        let [vertex, edge] = [&self.vertex_properties, &self.edge_properties]
            .map(|fields| fields.iter().map(property).collect());
        Properties { vertex, edge }
    }
}

impl Manifest {
    pub fn parse(json: &[u8]) -> Result<Manifest, String> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u64,
        }
        let unreadable = |error| format!("its manifest cannot be read: {error}");
        let Versioned { version } = serde_json::from_slice(json).map_err(unreadable)?;
        if version != VERSION {
            return Err(format!(
                "it was compiled for interface {version}, and this lockstep has {VERSION}; \
                 use the same version of lockstep for the client and the workers"
            ));
        }
        let manifest: Manifest = serde_json::from_slice(json).map_err(unreadable)?;
        let (value_words, message_words) = (Field::words(&manifest.value), Field::words(&manifest.message));
        let manifest = Manifest { value_words, message_words, ..manifest };
        manifest.check().map(|()| manifest)
    }

    fn check(&self) -> Result<(), String> {
        let (values, messages) = (self.value_words, self.message_words);
        if values.min(messages) == 0
            || values.max(messages).max(self.aggregate_identity.len()) > MOST_WIDE_WORDS
        {
            return Err(format!(
                "a value and a message have 1 to {MOST_WIDE_WORDS} numbers, and all aggregators as many at most"
            ));
        }
        if self.declared.combiner.is_some() && self.message_identity.len() != messages {
            return Err("its combiner's identity is not a message".into());
        }
        let mut fixed = (self.value.iter().rev().skip(1).chain(&self.aggregate))
            .chain(self.message.iter().rev().skip(self.declared.combiner.is_none().into()));
        if fixed.any(Field::is_list) {
            return Err("a list is the last field of a value, or of a message that has no combiner".into());
        }
        if Field::words(&self.aggregate) > self.aggregate_identity.len() {
            return Err("an aggregator has no identity".into());
        }
        if self.lasting.iter().any(|&word| word >= self.aggregate_identity.len()) {
            return Err("a word that lasts is no aggregator's".into());
        }
        if !self.declared.declarations().agree() {
            return Err("to take messages in any order, a program has a combiner, and sends only to all \
                        neighbours"
                .into());
        }
        Ok(())
    }
}

#[derive(Deserialize)]
#[serde(remote = "Edges", rename_all = "snake_case")]
enum EdgesName {
    Out,
    Both,
    Own,
}

#[derive(Deserialize)]
#[serde(remote = "InEdges", rename_all = "snake_case")]
enum InEdgesName {
    Ignored,
    Followed,
    Listed,
    FollowedAndListed,
}

#[derive(Deserialize)]
#[serde(remote = "ParallelEdges", rename_all = "snake_case")]
enum ParallelEdgesName {
    Keep,
    Sum,
    Min,
    Max,
}

#[derive(Deserialize)]
#[serde(remote = "Weights", rename_all = "snake_case")]
enum WeightsName {
    Ignored,
    Any,
    NonNegative,
}

#[derive(Deserialize)]
#[serde(remote = "Delivery", rename_all = "snake_case")]
enum DeliveryName {
    NextSuperstep,
    AnyOrder,
}

fn out() -> Edges {
    Edges::Out
}

fn no_in_edges() -> InEdges {
    InEdges::Ignored
}

fn ignored() -> Weights {
    Weights::Ignored
}

fn next_superstep() -> Delivery {
    Delivery::NextSuperstep
}

/// In a value, in a message, and in all aggregators together.
pub const MOST_WIDE_WORDS: usize = 4096;

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(version: u64, more: &str) -> Option<String> {
        let field = r#"[{"name": "value", "type": "f64"}]"#;
        let json =
            format!(r#"{{"version": {version}, "name": "p", "value": {field}, "message": {field}{more}}}"#);
        Manifest::parse(json.as_bytes()).err()
    }

    #[test]
    fn a_library_of_another_version_or_with_declarations_that_clash_is_refused() {
        assert_eq!(refusal(VERSION, ""), None);
        assert!(refusal(VERSION + 1, r#", "edges": "novel""#).unwrap().contains("same version"));
        assert!(refusal(VERSION, r#", "delivery": "any_order""#).unwrap().contains("has a combiner"));
        assert!(refusal(VERSION, r#", "combiner": "sum""#).unwrap().contains("identity"));
        let list = r#", "aggregate": [{"name": "all", "type": "f64", "length": "any"}]"#;
        assert!(refusal(VERSION, list).unwrap().contains("last field"));
        let too_many = format!(r#", "aggregate_identity": {:?}"#, [0; MOST_WIDE_WORDS + 1]);
        assert!(refusal(VERSION, &too_many).unwrap().contains("at most"));
    }
}
