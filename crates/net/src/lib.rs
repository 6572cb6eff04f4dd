//! The links between the executors of one attempt.
//!
//! All traffic is in *rounds*. In a round each member sends any frames to any members, and then ends
//! the round with a note. [`Routes`] say which members have links, and who relays for the rest. A
//! [`Barrier`] decides when a member has everything; a [`Mesh`] owns the sockets.
//!
//! A [`Link`] carries the frames between two members. It survives the loss of its connection, which is dialled
//! again within the attempt, and it sends only what the receiver has granted room for. Within a machine, a large
//! payload can lie in [`SharedMemory`] instead. A connection outlives its attempt, and [serves the next](Mesh::start_after).

mod barrier;
mod connect;
mod cost;
mod fair_share;
mod frame;
mod inheritance;
mod interrupt;
mod link;
mod loopback;
mod mesh;
mod mesh_state;
mod receive;
mod round;
mod routes;
mod shared_memory;
mod traffic;
mod transport;

use lockstep_protocol::Rank;

pub use barrier::{Arrival, Barrier};
pub use cost::Cost;
pub use frame::{Frame, Header, Kind, Path};
pub use interrupt::Interrupt;
pub use link::{Budget, Demand, Dialler, Link, Timers, Wire};
pub use mesh::{Mesh, accusations, is_isolated};
pub use mesh_state::MeshOptions;
pub use receive::Forward;
pub use round::{Round, SecondHop};
pub use routes::{Hop, Routes};
pub use shared_memory::{Loan, SharedMemory, Ticket};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    #[error("the attempt was abandoned")]
    Interrupted,
    #[error("the link to member {0} carries nothing, even over new connections")]
    Unreachable(Rank),
    #[error("member {0} {1}")]
    Mismatch(Rank, String),
}

#[cfg(test)]
mod tests;
