//! How the log's entries and the jobs' histories are encoded in the store.
//!
//! ```text
//! checksum: u64 | "LOCKSTEP" | format: u32 | body       numbers are little-endian
//! ```
//!
//! Invariant: no release changes what comes before the body, so every release can tell an object of another
//! format from a damaged one. The checksum is XXH3 of all that follows it. Its seed says what the object is
//! for, so an object that is whole but misplaced is refused too.
//!
//! The body is CBOR with the names of fields and variants, so a migration can read it without the types that wrote it.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The version of the encoding. The first change to a stored type after a release raises it.
pub const FORMAT: u32 = 6;

/// The formats since this one only add variants, and fields that have defaults. So they need no migration.
pub const OLDEST_READ_FORMAT: u32 = 3;

const MAGIC: &[u8] = b"LOCKSTEP";

/// Why an object cannot be read.
#[derive(Clone, Debug, PartialEq)]
pub enum Unreadable {
    Damaged,
    /// The checksum holds but no format is named, as in the objects of releases that had no formats.
    Unversioned,
    OtherFormat(u32),
    /// The object is intact and of this format, but has a field or a variant that this release lacks.
    Unknown(String),
}

/// Returns the checksum, and the whole object.
pub fn seal(seed: u64, value: &impl Serialize) -> (u64, Vec<u8>) {
    let mut content = [MAGIC, &FORMAT.to_le_bytes()].concat();
    ciborium::into_writer(value, &mut content).expect("what is stored is plain data");
    let checksum = xxh3_64_with_seed(&content, seed);
    (checksum, [&checksum.to_le_bytes(), &content[..]].concat())
}

/// Whether this is the object that was sealed with that checksum, though it may have been damaged since.
pub(crate) fn has_checksum(object: &[u8], checksum: u64) -> bool {
    object.starts_with(&checksum.to_le_bytes())
}

/// Returns the checksum with which an intact object was sealed.
pub fn checksum_of(object: &[u8]) -> u64 {
    u64::from_le_bytes(*object.first_chunk().expect("an intact object begins with its checksum"))
}

/// Returns the checksum, the format and the body of an intact object of any format that has a number.
pub fn open(seed: u64, object: &[u8]) -> Result<(u64, u32, &[u8]), Unreadable> {
    let (checksum, content) = object.split_first_chunk().ok_or(Unreadable::Damaged)?;
    let checksum = u64::from_le_bytes(*checksum);
    if checksum != xxh3_64_with_seed(content, seed) {
        return Err(Unreadable::Damaged);
    }
    let (format, body) =
        content.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or(Unreadable::Unversioned)?;
    Ok((checksum, u32::from_le_bytes(*format), body))
}

/// Returns the checksum and the value. Fields that `T` lacks are skipped.
pub fn unseal<T: DeserializeOwned>(seed: u64, object: &[u8]) -> Result<(u64, T), Unreadable> {
    let (checksum, format, body) = open(seed, object)?;
    if !(OLDEST_READ_FORMAT..=FORMAT).contains(&format) {
        return Err(Unreadable::OtherFormat(format));
    }
    match ciborium::from_reader(body) {
        Ok(value) => Ok((checksum, value)),
        Err(ciborium::de::Error::Semantic(_, what)) => Err(Unreadable::Unknown(what)),
        Err(_) => Err(Unreadable::Damaged),
    }
}

/// Like [`unseal`], but refuses a field that `T` lacks, since acting without it could give a wrong answer.
pub fn unseal_strictly<T: DeserializeOwned>(seed: u64, object: &[u8]) -> Result<(u64, T), Unreadable> {
    let (checksum, Strict { value, unknown_field }) = unseal(seed, object)?;
    match unknown_field {
        Some(field) => Err(Unreadable::Unknown(format!("unknown field `{field}`"))),
        None => Ok((checksum, value)),
    }
}

struct Strict<T> {
    value: T,
    unknown_field: Option<String>,
}

impl<'de, T: serde::Deserialize<'de>> serde::Deserialize<'de> for Strict<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut unknown_field = None;
        let value = serde_ignored::deserialize(deserializer, |path| {
            if let serde_ignored::Path::Map { key, .. } = path {
                unknown_field.get_or_insert(key);
            }
        })?;
        Ok(Strict { value, unknown_field })
    }
}
