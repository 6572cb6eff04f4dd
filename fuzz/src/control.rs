//! Control messages in each direction, histories, beacons and the log.
//! What decodes must encode, and decode to the same.

use lockstep_control::ledger::Entry;
use lockstep_protocol::{
    Beacon, FromCoordinator, JobHistory, PeerHello, Progress, Reexec, ToCoordinator, ToExecutor, channel,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Seeds;
use crate::pieces::{choose, tagged};

/// Decodes a stream's first message, and encodes it again.
type Recode = fn(&[u8]) -> Option<Vec<u8>>;

const MESSAGES: [Recode; 8] = [
    recode::<ToCoordinator>,
    recode::<FromCoordinator>,
    recode::<ToExecutor>,
    recode::<Progress>,
    recode::<Reexec>,
    recode::<PeerHello>,
    recode::<JobHistory>,
    |stream| Beacon::decode(stream.get(4..)?).map(|beacon| with_length(&beacon.encode())),
];
const POSITION: u64 = 7;

fn recode<T: Serialize + DeserializeOwned>(stream: &[u8]) -> Option<Vec<u8>> {
    channel::receive::<T>(stream).ok().map(|message| channel::encode(&message))
}

fn with_length(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

/// Bytes that decode to each variant of a message, with every option absent or every option present. The
/// seeds that are encoded from them need no change when a message gains a field.
fn outlines(prefix: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let variants = (0..8).flat_map(|outer| (0..8).map(move |inner| [outer, inner]));
    variants.flat_map(move |variant| [0, 1].map(|filling| [prefix, &variant, &[filling; 2000]].concat()))
}

pub fn message_seeds() -> Seeds {
    let of_kind = |(kind, recode): (usize, Recode)| {
        outlines(&[]).filter_map(move |body| Some(tagged(kind, &recode(&with_length(&body))?[4..])))
    };
    // A beacon is CBOR, so no outline decodes as one.
    let beacons = outlines(&[]).filter_map(|bytes| postcard::from_bytes::<Beacon>(&bytes).ok());
    let beacons = beacons.map(|beacon| tagged(MESSAGES.len() - 1, &beacon.encode()));
    MESSAGES.into_iter().enumerate().flat_map(of_kind).chain(beacons).collect()
}

pub fn message(input: &[u8]) -> Option<()> {
    let (recode, body) = choose(&MESSAGES, input)?;
    recode(body);
    let encoded = recode(&with_length(body))?;
    assert_eq!(recode(&encoded), Some(encoded));
    Some(())
}

pub fn log_seeds() -> Seeds {
    outlines(&[1]).filter_map(|bytes| postcard::from_bytes(&bytes).ok()).map(log_body).collect()
}

pub fn log(input: &[u8]) -> Option<()> {
    assert!(lockstep_control::log::decode(POSITION, input).is_none(), "it has no checksum");
    let encoded = log_body(decode_sealed(input)?);
    assert_eq!(decode_sealed(&encoded).map(log_body), Some(encoded));
    Some(())
}

/// An object of the log, without its checksum.
fn log_body(entries: Vec<Entry>) -> Vec<u8> {
    lockstep_control::log::encode(POSITION, entries)[8..].to_vec()
}

fn decode_sealed(body: &[u8]) -> Option<Vec<Entry>> {
    let object = [&xxh3_64_with_seed(body, POSITION).to_le_bytes(), body].concat();
    lockstep_control::log::foreign::skim(POSITION, &object);
    lockstep_control::log::decode(POSITION, &object)
}
