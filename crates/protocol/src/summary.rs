//! What a finished computation has to say besides its rows.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

/// All members know the same. [`JobStatus`](crate::JobStatus) shows each field under its name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub aggregators: BTreeMap<String, AggregatorValue>,
    #[serde(default)]
    pub string_aggregators: Vec<String>,
    pub converged: Option<bool>,
    pub missing_seeds: MissingIds,
    #[serde(default)]
    pub subgraph: SubgraphCounts,
}

/// How well the tables of `--within` and `--without` fit the graph. Each is `None` unless the job has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SubgraphCounts {
    /// Its vertices are those of the subgraph.
    pub within: Option<ListedIds>,
    /// Its vertices are those of the input.
    pub without: Option<ListedIds>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ListedIds {
    /// A table has so many distinct ids.
    pub ids: u64,
    /// So many of them are vertices.
    pub vertices: u64,
}

/// A column of an output in text. Such a file has no header and no types, so the job's receipt keeps them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TextColumn(pub String, pub Holds);

/// What the cells of a column hold, besides nulls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Holds {
    Integers,
    Floats,
    Strings,
    Bytes,
    /// These are lists, records and their like.
    Other,
}

/// The ids in a table that are no vertices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MissingIds {
    pub count: u64,
    /// A few of them.
    pub examples: Vec<String>,
}

impl MissingIds {
    const MOST_EXAMPLES: usize = 10;
    /// The examples go into the log and into reasons, so a longer one is cut short.
    const MOST_CHARACTERS: usize = 200;

    /// Counts one more. No id may be added twice.
    pub fn add(&mut self, id: impl fmt::Display) {
        self.count += 1;
        if self.examples.len() < Self::MOST_EXAMPLES {
            self.examples.push(id.to_string().chars().take(Self::MOST_CHARACTERS).collect());
        }
    }

    pub fn merge(mut self, other: MissingIds) -> MissingIds {
        self.examples.extend(other.examples);
        self.examples.sort_unstable();
        self.examples.truncate(Self::MOST_EXAMPLES);
        MissingIds { count: self.count + other.count, ..self }
    }
}

impl fmt::Display for MissingIds {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let examples = Vec::from_iter(self.examples.iter().map(|id| format!("{id:?}"))).join(", ");
        match self.count {
            1 => write!(out, "1 id that is not a vertex: {examples}"),
            count if count == self.examples.len() as u64 => {
                write!(out, "{count} ids that are not vertices: {examples}")
            }
            count => write!(out, "{count} ids that are not vertices, such as {examples}"),
        }
    }
}

/// Any JSON value. Binary encodings hold its text, since postcard cannot decode a value of unknown type.
#[derive(Clone, Debug, PartialEq)]
pub struct AggregatorValue(String);

impl AggregatorValue {
    pub(crate) fn text_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn to_json(&self) -> Value {
        serde_json::from_str(&self.0).unwrap_or_default()
    }
}

impl From<Value> for AggregatorValue {
    fn from(value: Value) -> AggregatorValue {
        AggregatorValue(value.to_string())
    }
}

impl Serialize for AggregatorValue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => self.to_json().serialize(serializer),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for AggregatorValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<AggregatorValue, D::Error> {
        match deserializer.is_human_readable() {
            true => Value::deserialize(deserializer).map(Into::into),
            false => String::deserialize(deserializer).map(AggregatorValue),
        }
    }
}
