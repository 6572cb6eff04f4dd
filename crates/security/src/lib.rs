//! A cluster's secret, and the connections that it authenticates.
//!
//! Whoever can read the [`Secret`] from the store is part of the cluster, and nobody else is. It gives
//! all processes one [`Identity`]. Every connection begins with a [`Handshake`], in which each end proves
//! that it has that identity, and goes on as a [`Stream`]. `docs/security.md` has the threat model.

mod call;
mod entropy;
mod error;
mod handshake;
mod identity;
mod introduction;
mod secret;
mod sockets;
mod stream;
mod terms;

pub use call::Caller;
pub use error::Error;
pub use handshake::{Connection, Handshake};
pub use identity::Identity;
pub use introduction::Introduction;
pub use secret::Secret;
pub use stream::Stream;

#[cfg(test)]
mod tests;
