//! Reads what any earlier format holds as CBOR with named fields, and fits that to the present types.

use ciborium::Value;
use lockstep_control::sealed::{self, OLDEST_READ_FORMAT, Unreadable};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The error says what could not be decoded.
pub(crate) type Decoding<T> = Result<T, String>;

/// What a sealed object turns out to be.
pub(crate) enum Decoded {
    /// It holds the number of the format, and the body.
    Earlier(u32, Value),
    /// It is in a format that needs no migration.
    Current,
}

/// `Postcard` is the type that format 0 has for such an object. A damaged object gives `None`.
pub(crate) fn open<Postcard: DeserializeOwned + Serialize>(seed: u64, object: &[u8]) -> Option<Decoded> {
    match sealed::open(seed, object) {
        Ok((_, OLDEST_READ_FORMAT.., _)) => Some(Decoded::Current),
        Ok((_, format, body)) => Some(Decoded::Earlier(format, ciborium::from_reader(body).ok()?)),
        Err(Unreadable::Unversioned) => {
            let value: Postcard = postcard::from_bytes(&object[size_of::<u64>()..]).ok()?;
            Some(Decoded::Earlier(0, recode(&value).ok()?))
        }
        Err(_) => None,
    }
}

/// Reads `old` as a `T`. A field that `old` lacks is taken from `defaults`, so a new field needs no migration of its own.
/// The first item of a list in `defaults` holds the defaults for each item of that list in `old`.
pub(crate) fn with_defaults<T: Serialize + DeserializeOwned>(old: &Value, defaults: &T) -> Decoding<T> {
    recode(&overlay(old, &recode(defaults)?))
}

fn overlay(old: &Value, defaults: &Value) -> Value {
    match (old, defaults) {
        (Value::Map(old), Value::Map(defaults)) => {
            let mut fields = defaults.clone();
            for (name, value) in old {
                match fields.iter_mut().find(|(other, _)| other == name) {
                    Some((_, default)) => *default = overlay(value, default),
                    None => fields.push((name.clone(), value.clone())),
                }
            }
            Value::Map(fields)
        }
        (Value::Array(items), Value::Array(defaults)) if !defaults.is_empty() => {
            Value::Array(items.iter().map(|item| overlay(item, &defaults[0])).collect())
        }
        _ => old.clone(),
    }
}

/// Converts between two types that have the same CBOR.
pub(crate) fn recode<T: DeserializeOwned>(value: &impl Serialize) -> Decoding<T> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).map_err(|error| error.to_string())?;
    ciborium::from_reader(&bytes[..]).map_err(|error| error.to_string())
}
