//! What a finished computation has to say besides its rows.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

/// All members know the same. [`JobStatus`](crate::JobStatus) shows each field under its name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub aggregators: BTreeMap<String, AggregatorValue>,
    pub converged: Option<bool>,
    pub missing_seeds: MissingIds,
}

/// The ids in a table that are no vertices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MissingIds {
    pub count: u64,
    /// The first few of them, as the table has them.
    pub examples: Vec<String>,
}

/// Any JSON value. Binary encodings hold its text, since postcard cannot decode a value of unknown type.
#[derive(Clone, Debug, PartialEq)]
pub struct AggregatorValue(String);

impl AggregatorValue {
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
