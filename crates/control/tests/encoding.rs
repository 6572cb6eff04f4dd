//! What this release writes to the store stays readable until the format's number changes.
//!
//! `recorded/` holds a log object and a history for each format, with every field and variant in them. To record
//! those of the present format again, run
//!
//! ```sh
//! LOCKSTEP_RECORD=1 cargo test --workspace --test encoding
//! ```
//!
//! Do so after raising `FORMAT`, when this test says that a change is compatible, or while no release has the
//! present format.

use std::collections::BTreeSet;
use std::{env, fs};

use ciborium::Value;
use lockstep_control::ledger::Entry;
use lockstep_control::log;
use lockstep_control::sealed::{FORMAT, seal, unseal, unseal_strictly};
use lockstep_protocol::JobHistory;
use serde::Serialize;
use serde::de::DeserializeOwned;

const RECORD: &str = "LOCKSTEP_RECORD=1 cargo test --workspace --test encoding";
const MOST_VARIANTS: u8 = 24;

#[test]
fn the_encoding_of_the_log_changes_only_with_its_format() {
    let object = log::encode(0, samples::<Entry>());
    compare("log", object.to_vec(), |recorded| Some(log::encode(0, log::decode(0, recorded)?).to_vec()));
}

#[test]
fn the_encoding_of_a_history_changes_only_with_its_format() {
    let recode = |recorded: &[u8]| Some(seal(0, &unseal_strictly::<Vec<JobHistory>>(0, recorded).ok()?.1).1);
    compare("history", seal(0, &samples::<JobHistory>()).1, recode);
}

/// Earlier releases of this format did not log the protocol, although the recorded log now has it.
#[test]
fn a_start_that_was_logged_without_a_protocol_is_read_as_of_protocol_zero() {
    fn with_protocol(value: Value, protocol: Option<u32>) -> Value {
        let field = |(key, value): (Value, Value)| match key.as_text() {
            Some("protocol") => Some((key, protocol?.into())),
            _ => Some((key, with_protocol(value, protocol))),
        };
        match value {
            Value::Map(fields) => Value::Map(fields.into_iter().filter_map(field).collect()),
            Value::Array(items) => {
                Value::Array(items.into_iter().map(|it| with_protocol(it, protocol)).collect())
            }
            leaf => leaf,
        }
    }
    let present: Value = unseal(0, &log::encode(0, samples::<Entry>())).unwrap().1;
    let (earlier, expected) = (with_protocol(present.clone(), None), with_protocol(present, Some(0)));
    assert_ne!(earlier, expected, "no sample has a protocol");
    let entries = log::decode(0, &seal(0, &earlier).1).expect("the log is readable");
    assert_eq!(unseal(0, &log::encode(0, entries)).ok().map(|it| it.1), Some(expected));
}

/// `recode` reads an object as this release does, and writes it again.
fn compare(name: &str, present: Vec<u8>, recode: impl Fn(&[u8]) -> Option<Vec<u8>>) {
    let path = format!("{}/tests/recorded/{name}-{FORMAT}", env!("CARGO_MANIFEST_DIR"));
    if env::var_os("LOCKSTEP_RECORD").is_some() {
        fs::write(&path, &present).unwrap();
    }
    let recorded = fs::read(&path).unwrap_or_else(|_| panic!("{path} is missing; run `{RECORD}`"));
    let shape = |object: &[u8]| shape_of(&unseal(0, object).expect("the frame never changes").1);
    let (old, new) = (shape(&recorded), shape(&present));
    let (removed, added) = (Vec::from_iter(old.difference(&new)), Vec::from_iter(new.difference(&old)));
    let is_compatible =
        removed.is_empty() && recode(&recorded).is_some_and(|again| shape(&again).is_superset(&old));
    assert!(
        is_compatible,
        "a {name} of format {FORMAT} can no longer be read. Give new fields a default, or raise FORMAT and run \
         `{RECORD}`.\nRemoved: {removed:#?}\nAdded: {added:#?}"
    );
    assert!(added.is_empty(), "the change is compatible; run `{RECORD}` to cover it.\nAdded: {added:#?}");
}

/// Gives values that together have every field and variant of the type, so that nobody has to keep a list.
///
/// In postcard a run of ones is a value in which each option is present and each list has one item. Changing
/// one byte at a time selects the other variants, and a value is kept if it adds to the shape.
fn samples<T: Serialize + DeserializeOwned>() -> Vec<T> {
    let decode = |bytes: &[u8]| {
        postcard::take_from_bytes::<T>(bytes).ok().map(|(value, rest)| (value, bytes.len() - rest.len()))
    };
    let (mut samples, mut shape) = (Vec::new(), BTreeSet::new());
    let mut unexplored = vec![(vec![1; 4096], 0)];
    while let Some((bytes, from)) = unexplored.pop() {
        let length = decode(&bytes).expect("ones are a valid value").1;
        for index in from..length {
            let with = |byte| [&bytes[..index], &[byte], &bytes[index + 1..]].concat();
            let is_a_number_or_length = decode(&with(100)).is_some();
            for bytes in (0..MOST_VARIANTS).filter(|_| !is_a_number_or_length).map(with) {
                let Some((value, _)) = decode(&bytes) else { continue };
                let known = shape.len();
                shape.extend(shape_of(&Value::serialized(&value).unwrap()));
                if shape.len() > known {
                    samples.push(value);
                    unexplored.push((bytes, index + 1));
                }
            }
        }
    }
    samples
}

/// Gives the path and the kind of each leaf, such as `.Leader.term: integer`.
fn shape_of(value: &Value) -> BTreeSet<String> {
    // The samples' own strings have no letters, so a text that has some names a field or a variant.
    let name = |text: &str| String::from_iter(text.chars().filter(char::is_ascii_graphic));
    let under = |step: String, value| shape_of(value).into_iter().map(move |rest| format!("{step}{rest}"));
    let kind = match value {
        Value::Map(fields) => {
            let step = |key: &Value| format!(".{}", name(key.as_text().unwrap_or_default()));
            return fields.iter().flat_map(|(key, value)| under(step(key), value)).collect();
        }
        Value::Array(items) => return items.iter().flat_map(|item| under("[]".to_owned(), item)).collect(),
        Value::Text(text) => format!("text {}", name(text)),
        Value::Integer(_) => "integer".to_owned(),
        Value::Float(_) => "float".to_owned(),
        Value::Bool(_) => "bool".to_owned(),
        Value::Null => "null".to_owned(),
        _ => "bytes".to_owned(),
    };
    [format!(": {kind}")].into()
}
