//! An item as it travels and as a holder keeps it: a sequence of frames, each with a checksum.
//!
//! A frame has some bytes of one of the item's pieces, and then a trailer: its label, the label's length, and the
//! checksum of all before it. The owner computes the checksum, and a holder passes the frame on unchanged.
//!
//! A block of a snapshot has a frame of its own. On the way to a holder that has the previous checkpoint, that frame may
//! only refer to a block of that checkpoint. The holder [resolves](resolve) it at once, so every copy stands alone.

use std::sync::Arc;

use lockstep_engine::{BlockHash, Change, Error, Result, apply_difference};
use lockstep_recovery::Item;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const FRAME_BYTES: usize = 512 << 10;
const MOST_TRAILER_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub item: Item,
    pub ends: Ends,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ends {
    Nothing,
    Piece,
    /// This frame is a whole piece, and that is a block.
    Block,
    /// This frame has the hash of a block that the holder has already.
    UnchangedBlock,
    /// This frame has the hash of a block that the holder has already, and then the difference from it.
    ChangedBlock,
    /// This frame is empty, and follows the item's last piece.
    Item,
}

pub type TakeChange<'a> = &'a mut dyn FnMut(Change) -> Result<()>;
pub type TakePiece<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

/// Hands `send` the frames of the pieces that `pieces` gives.
pub fn encode(
    item: Item,
    pieces: impl FnOnce(TakeChange) -> Result<()>,
    send: &mut dyn FnMut(Vec<u8>) -> Result<()>,
) -> Result<()> {
    let mut send = |parts: &[&[u8]], ends| send(frame(parts, Label { item, ends }));
    pieces(&mut |change| match change {
        Change::Piece(mut piece) => {
            while piece.len() > FRAME_BYTES {
                send(&[piece.split_off(..FRAME_BYTES).expect("the piece is longer")], Ends::Nothing)?;
            }
            send(&[piece], Ends::Piece)
        }
        Change::Block(block) => send(&[block], Ends::Block),
        Change::Unchanged(hash) => send(&[&hash.0], Ends::UnchangedBlock),
        Change::Difference(base, difference) => send(&[&base.0, difference], Ends::ChangedBlock),
    })?;
    send(&[], Ends::Item)
}

/// Returns a frame that stands alone in place of one that may not. `base` gives the frame of a block that the holder has.
/// Returns `None` if the block that is needed is missing or damaged.
pub fn resolve(arrived: Vec<u8>, base: impl FnOnce(BlockHash) -> Option<Arc<Vec<u8>>>) -> Option<Vec<u8>> {
    let (bytes, Label { item, ends }) = split(&arrived)?;
    if !matches!(ends, Ends::UnchangedBlock | Ends::ChangedBlock) {
        return Some(arrived);
    }
    let (hash, difference) = bytes.split_first_chunk()?;
    let base = base(BlockHash(*hash)).filter(|base| is_sound(base))?;
    let (block, label) = (split(&base)?.0, Label { item, ends: Ends::Block });
    match ends {
        Ends::UnchangedBlock => Some(frame(&[block], label)),
        _ => Some(frame(&[&apply_difference(difference, block)?], label)),
    }
}

fn frame(parts: &[&[u8]], label: Label) -> Vec<u8> {
    let bytes: usize = parts.iter().map(|part| part.len()).sum();
    let mut frame = Vec::with_capacity(bytes + MOST_TRAILER_BYTES);
    parts.iter().for_each(|part| frame.extend_from_slice(part));
    let mut frame = postcard::to_extend(&label, frame).expect("a label is plain data");
    frame.push((frame.len() - bytes) as u8);
    frame.extend(xxh3_64(&frame).to_le_bytes());
    frame
}

/// Gives a frame's bytes and its label, without looking at the checksum.
pub fn split(frame: &[u8]) -> Option<(&[u8], Label)> {
    let (&label_bytes, rest) = frame.split_last_chunk::<8>()?.0.split_last()?;
    let (bytes, label) = rest.split_at(rest.len().checked_sub(label_bytes.into())?);
    Some((bytes, postcard::from_bytes(label).ok()?))
}

pub fn is_sound(frame: &[u8]) -> bool {
    frame.split_last_chunk().is_some_and(|(rest, checksum)| xxh3_64(rest) == u64::from_le_bytes(*checksum))
}

/// Hands `take` the pieces of an item whose `frames` are sound.
pub fn decode(frames: impl Iterator<Item = Result<Arc<Vec<u8>>>>, take: TakePiece) -> Result<()> {
    let mut piece = Vec::new();
    for frame in frames {
        let frame = frame?;
        let (bytes, Label { ends, .. }) = split(&frame).ok_or_else(Error::malformed_frame)?;
        match ends {
            Ends::Block => take(bytes)?,
            Ends::UnchangedBlock | Ends::ChangedBlock => unreachable!("it was resolved when it arrived"),
            Ends::Piece if piece.is_empty() => take(bytes)?,
            Ends::Piece => {
                piece.extend_from_slice(bytes);
                take(&piece)?;
                piece.clear();
            }
            Ends::Nothing | Ends::Item => piece.extend_from_slice(bytes),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::PartitionId;

    use super::*;

    #[test]
    fn a_reference_is_resolved_only_by_a_sound_frame_of_the_block_that_it_names() {
        let label = |partition, ends| Label { item: Item::Graph(PartitionId(partition)), ends };
        let (hash, block) = (BlockHash([7; 16]), [7; 100]);
        let resolved_by = |base: Option<Vec<u8>>| {
            let reference = frame(&[&hash.0], label(2, Ends::UnchangedBlock));
            resolve(reference, |wanted| base.filter(|_| wanted == hash).map(Arc::new))
        };
        let mut base = frame(&[&block], label(1, Ends::Block));
        assert_eq!(resolved_by(Some(base.clone())), Some(frame(&[&block], label(2, Ends::Block))));
        base[50] ^= 1;
        assert_eq!((resolved_by(Some(base)), resolved_by(None)), (None, None));
    }
}
