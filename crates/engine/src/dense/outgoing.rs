//! The value that each vertex sends to all its neighbours in one superstep.

use crate::bits::Set;

/// The messages to all neighbours of one superstep, by sender.
pub struct OutgoingValues<M> {
    pub messages: Vec<M>,
    /// Which of them were sent; empty for none. Not kept up in a superstep in which all were.
    pub mask: Vec<bool>,
    /// A shard's vertices, or the hubs' numbers.
    pub senders: Set,
}

impl<M: Clone + Default> OutgoingValues<M> {
    pub fn new(vertices: usize, places: usize) -> Self {
        OutgoingValues {
            messages: vec![M::default(); places],
            mask: Vec::new(),
            senders: Set::none(vertices),
        }
    }
}
