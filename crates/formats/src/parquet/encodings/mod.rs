//! These decoders read the encodings of numbers, which also hold levels, dictionary indices and the lengths of strings.
//!
//! A decoder goes through its page a part at a time, and allocates nothing by the counts that it finds there.
//! It returns `None` if the page is too short or impossible, and must then be dropped.

mod alp;
mod deltas;
mod packed;
mod runs;

use bytes::{Buf, Bytes};

pub(super) use self::alp::Alp;
pub(super) use self::deltas::{Deltas, take_zigzag};
pub(super) use self::runs::Runs;

/// Takes the first `count` bytes of `input`.
pub(super) fn take(input: &mut Bytes, count: usize) -> Option<Bytes> {
    (count <= input.len()).then(|| input.split_to(count))
}

fn take_varint(input: &mut Bytes) -> Option<u64> {
    let mut rest = &input[..];
    let number = lockstep_graph::bytes::take_count(&mut rest)?;
    input.advance(input.len() - rest.len());
    Some(number)
}
