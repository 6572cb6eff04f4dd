//! What a program that runs in other processes needs of the present attempt.

use std::sync::Arc;

use lockstep_graph::Strings;
use lockstep_net::Interrupt;
use lockstep_program::VertexId;

use crate::Result;

/// Among string ids, this number stands for the empty string, which is no vertex. A Python program's ids start as that.
pub const EMPTY_STRING_ID: VertexId = i64::MIN.cast_unsigned();

pub struct AttemptContext {
    pub interrupt: Arc<Interrupt>,
    /// There are none unless the ids are strings.
    pub strings: AllStrings,
}

impl AttemptContext {
    /// Fails once a newer attempt has begun.
    pub fn check(&self) -> Result<()> {
        Ok(self.interrupt.check()?)
    }
}

/// All of a graph's string ids, in pieces that follow each other.
#[derive(Default)]
pub struct AllStrings(Vec<Piece>);

struct Piece {
    first_id: VertexId,
    first_string: Box<[u8]>,
    strings: Strings,
}

impl AllStrings {
    /// Each of the `pieces` comes with the id of its first string, and none is empty.
    pub fn new(pieces: impl Iterator<Item = (VertexId, Strings)>) -> AllStrings {
        let mut pieces = Vec::from_iter(pieces.map(|(first_id, strings)| {
            let first_string = strings.cursor().get(0).into();
            Piece { first_id, first_string, strings }
        }));
        pieces.sort_unstable_by_key(|piece| piece.first_id);
        AllStrings(pieces)
    }

    /// Returns how many there are, which is also the least id that has no string.
    pub fn count(&self) -> u64 {
        self.0.last().map_or(0, |last| last.first_id + last.strings.len() as u64)
    }

    /// Returns what `read` makes of the string of a vertex.
    pub fn read<T>(&self, id: VertexId, read: impl FnOnce(&[u8]) -> T) -> T {
        let piece = &self.0[self.0.partition_point(|piece| piece.first_id <= id) - 1];
        read(piece.strings.cursor().get((id - piece.first_id) as usize))
    }

    pub fn find(&self, string: &[u8]) -> Option<VertexId> {
        let piece = &self.0[self.0.partition_point(|piece| *piece.first_string <= *string).checked_sub(1)?];
        piece.strings.search(string).ok().map(|place| piece.first_id + place as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_string_has_its_place_in_whichever_order_the_pieces_come() {
        let all = Vec::from_iter((0..100).map(|nth| format!("é{nth:02}")));
        let piece = |places: std::ops::Range<usize>| {
            (places.start as u64, Strings::from_sorted(all[places].iter().map(String::as_bytes)))
        };
        let strings = AllStrings::new([40..41, 41..100, 0..40].map(piece).into_iter());
        assert_eq!(strings.count(), 100);
        for (id, string) in (0..).zip(&all) {
            assert_eq!(strings.read(id, <[u8]>::to_vec), string.as_bytes());
            assert_eq!(strings.find(string.as_bytes()), Some(id));
            assert_eq!(strings.find(format!("{string}!").as_bytes()), None);
        }
        assert_eq!([strings.find(b""), AllStrings::default().find(b"a")], [None; 2]);
    }
}
