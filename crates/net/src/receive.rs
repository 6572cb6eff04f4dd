//! The callbacks to which a round delivers its frames.

use lockstep_protocol::Rank;

/// Queues a payload that stands for so many messages, for a member in another row whose relay this one is. It never
/// waits. The queue stays bounded because a relay stops reading its row while the queue is full.
pub type Forward<'a> = &'a dyn Fn(Rank, u64, Vec<u8>);

pub(crate) type RelayingReceive<'a, E> = &'a (dyn Fn(Rank, u64, Vec<u8>, Forward) -> Result<(), E> + Sync);

/// What is called with each frame's first sender, message count and payload.
pub(crate) enum Receive<'a, E> {
    Plain(&'a (dyn Fn(Rank, u64, Vec<u8>) -> Result<(), E> + Sync)),
    Relaying(RelayingReceive<'a, E>),
}
