//! The message of `--each-source`.

use lockstep_program::{Fold, record};

record! {
    /// A distance from the source of a round. Rounds count from 1.
    #[derive(Clone, Copy, Default)]
    pub struct Found {
        pub distance: f64,
        pub round: u32,
    }
}

/// Only the messages of one round are ever on their way.
impl Fold for Found {
    type Item = Found;

    #[inline]
    fn identity() -> Found {
        Found { distance: f64::INFINITY, round: 0 }
    }

    #[inline]
    fn fold(into: &mut Found, found: Found) {
        *into = if found.distance < into.distance { found } else { *into };
    }
}
