//! The value of one of a job's options, as its status shows it.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// In JSON it is a bare value. Binary encodings tag it, since postcard cannot decode a value of unknown type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum OptionValue {
    Flag(bool),
    Count(u64),
    Text(String),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "OptionValue", untagged)]
enum Bare {
    Flag(bool),
    Count(u64),
    Text(String),
}

impl Serialize for OptionValue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => Bare::serialize(self, serializer),
            false => OptionValue::serialize(self, serializer),
        }
    }
}

impl<'de> Deserialize<'de> for OptionValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<OptionValue, D::Error> {
        match deserializer.is_human_readable() {
            true => Bare::deserialize(deserializer),
            false => OptionValue::deserialize(deserializer),
        }
    }
}

impl fmt::Display for OptionValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            OptionValue::Flag(flag) => flag.fmt(f),
            OptionValue::Count(count) => count.fmt(f),
            OptionValue::Text(text) => text.fmt(f),
        }
    }
}
