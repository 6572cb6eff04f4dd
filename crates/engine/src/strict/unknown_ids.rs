//! What happens to a message or a request for an id that is not a vertex.

/// What becomes of a message or a request for an id that is no vertex.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum UnknownIds {
    Drop,
    Fail { superstep: u64 },
}
