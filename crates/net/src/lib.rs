//! The links between the executors of one attempt.
//!
//! All traffic is in *rounds*. In a round each member sends any frames to any members, and then ends
//! the round with a note. [`Routes`] say which members have links, and who relays for the rest. A
//! [`Barrier`] decides when a member has everything; a [`Mesh`] owns the sockets.
//!
//! There is no network thread on the data path: whoever sends also reads, so a member that waits for
//! room to send keeps draining its peers, and none can deadlock another.

mod barrier;
mod connect;
mod frame;
mod interrupt;
mod link;
mod loopback;
mod mesh;
mod quic;
mod round;
mod routes;
mod traffic;

use lockstep_protocol::Rank;

pub use barrier::{Arrival, Barrier};
pub use frame::{Header, Kind};
pub use interrupt::Interrupt;
pub use mesh::{Mesh, MeshOptions};
pub use round::{Cost, Crossing, Round};
pub use routes::{Leg, Routes};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    #[error("the attempt was abandoned")]
    Interrupted,
    #[error("the link to member {0} broke or fell silent")]
    Unreachable(Rank),
    #[error("member {0} {1}")]
    Mismatch(Rank, String),
}

#[cfg(test)]
mod tests;
