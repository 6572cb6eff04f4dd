//! No stored type changes unnoticed.
//!
//! `recorded/` lists every field and variant of the log's entries and of a job's history. After changing one, run
//!
//! ```sh
//! LOCKSTEP_RECORD=1 cargo test -p lockstep-control --test encoding
//! ```
//!
//! That is refused for a format which a release has written. Raise `FORMAT` then, and keep the samples of the released one
//! as `recorded/*.sealed`. Those must still be read, so a new field needs a default, and any other change needs a migration.

use std::collections::BTreeSet;
use std::{env, fs};

use ciborium::Value;
use lockstep_control::ledger::Entry;
use lockstep_control::log;
use lockstep_control::sealed::{FORMAT, OLDEST_READ_FORMAT, seal, unseal, unseal_strictly};
use lockstep_protocol::JobHistory;
use serde::Serialize;
use serde::de::DeserializeOwned;

const RECORD: &str = "LOCKSTEP_RECORD=1 cargo test -p lockstep-control --test encoding";
const RECORDED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/recorded");
const NEWEST_RELEASED_FORMAT: u32 = 5;
const MOST_VARIANTS: u8 = 32;

#[test]
fn the_encoding_of_the_log_changes_only_with_its_format() {
    let object = log::encode(0, samples::<Entry>());
    assert_eq!(log::decode(0, &object).map(|entries| log::encode(0, entries)).as_ref(), Some(&object));
    compare("log", FORMAT, &object);
}

#[test]
fn the_encoding_of_a_history_changes_only_with_its_format() {
    let histories = samples::<JobHistory>();
    let object = seal(0, &histories).1;
    assert_eq!(unseal_strictly(0, &object).map(|(_, read)| read), Ok(histories));
    compare("history", FORMAT, &object);
}

#[test]
fn whatever_a_release_could_store_in_a_format_that_needs_no_migration_is_still_read() {
    for format in OLDEST_READ_FORMAT..=NEWEST_RELEASED_FORMAT {
        let read = |name| fs::read(format!("{RECORDED}/{name}-{format}.sealed")).unwrap();
        assert!(log::decode(0, &read("log")).is_some(), "an entry of format {format} is no longer read");
        assert_eq!(unseal_strictly::<Vec<JobHistory>>(0, &read("history")).err(), None);
    }
}

fn compare(name: &str, format: u32, object: &[u8]) {
    let path = format!("{RECORDED}/{name}-{format}.txt");
    let present = shape_of(&unseal(0, object).expect("it has just been sealed").1);
    let is_released = format <= NEWEST_RELEASED_FORMAT;
    if env::var_os("LOCKSTEP_RECORD").is_some() && !is_released {
        fs::write(&path, String::from_iter(present.iter().map(|line| format!("{line}\n")))).unwrap();
    }
    let recorded =
        BTreeSet::from_iter(fs::read_to_string(&path).unwrap_or_default().lines().map(str::to_owned));
    let (removed, added) =
        (Vec::from_iter(recorded.difference(&present)), Vec::from_iter(present.difference(&recorded)));
    let first = if is_released { "raise FORMAT, add a migration, and " } else { "" };
    assert!(
        recorded == present,
        "the stored {name} has changed; {first}run `{RECORD}`.\nRemoved: {removed:#?}\nAdded: {added:#?}"
    );
}

/// Returns values that together have every field and variant of the type, so that nobody has to keep a list.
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

/// Returns the path and the kind of each leaf, such as `.Leader.term: integer`.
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
    [format!(": {}", kind.trim_end())].into()
}
