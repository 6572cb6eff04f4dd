//! An item as it travels and as a holder keeps it: a sequence of frames, each with a checksum.
//!
//! A frame has some of the item's bytes, and then a trailer: its label, the label's length, and the checksum of all before
//! it. The owner computes the checksum, and a holder passes the frame on unchanged.

use lockstep_engine::Result;
use lockstep_recovery::Item;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const FRAME_BYTES: usize = 512 << 10;
const MOST_TRAILER_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub item: Item,
    pub is_last: bool,
}

/// Hands `send` the frames of an item.
pub fn encode(item: Item, mut bytes: &[u8], send: &mut dyn FnMut(Vec<u8>) -> Result<()>) -> Result<()> {
    while bytes.len() > FRAME_BYTES {
        send(frame(
            bytes.split_off(..FRAME_BYTES).expect("the item is longer"),
            Label { item, is_last: false },
        ))?;
    }
    send(frame(bytes, Label { item, is_last: true }))
}

fn frame(bytes: &[u8], label: Label) -> Vec<u8> {
    let mut frame = Vec::with_capacity(bytes.len() + MOST_TRAILER_BYTES);
    frame.extend_from_slice(bytes);
    let mut frame = postcard::to_extend(&label, frame).expect("a label is plain data");
    frame.push((frame.len() - bytes.len()) as u8);
    frame.extend(xxh3_64(&frame).to_le_bytes());
    frame
}

/// Returns a frame's bytes and its label, without looking at the checksum.
pub fn split(frame: &[u8]) -> Option<(&[u8], Label)> {
    let (&label_bytes, rest) = frame.split_last_chunk::<8>()?.0.split_last()?;
    let (bytes, label) = rest.split_at(rest.len().checked_sub(label_bytes.into())?);
    Some((bytes, postcard::from_bytes(label).ok()?))
}

pub fn is_sound(frame: &[u8]) -> bool {
    frame.split_last_chunk().is_some_and(|(rest, checksum)| xxh3_64(rest) == u64::from_le_bytes(*checksum))
}
