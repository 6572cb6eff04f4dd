//! The state of a mesh that its rounds, its diallers and its background thread share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use lockstep_protocol::{Attempt, CoordinatorId, JobKey, Rank};
use lockstep_security::Identity;
use parking_lot::{Condvar, Mutex};

use crate::transport::Transport;
use crate::{Hop, Interrupt, Routes};

pub struct MeshOptions {
    pub job: JobKey,
    pub attempt: Attempt,
    /// See [`lockstep_protocol::AttemptPlan::author`].
    pub author: CoordinatorId,
    pub rank: Rank,
    /// The number of each member's machine, by rank.
    pub machines: Arc<[u32]>,
    /// The address of each neighbour's worker.
    pub addresses: BTreeMap<Rank, String>,
    /// How many rows the members stand in. See [`Routes::choose`].
    pub rows: u32,
    pub failure_timeout: Duration,
    pub identity: Identity,
    /// A mesh that is not ready makes no links, and keeps its neighbours waiting for one that is.
    pub is_ready: bool,
    /// A checkup turns this off, because it is to name a connection that fails instead of getting round it.
    pub replaces_connections: bool,
}

pub(crate) struct Shared {
    pub options: MeshOptions,
    /// This is the identity in the options until the cluster's secret is replaced.
    pub(crate) identity: Mutex<Identity>,
    pub interrupt: Arc<Interrupt>,
    pub routes: Routes,
    /// There is one for each link, in ascending order of rank and hop.
    pub neighbours: Vec<Neighbour>,
    /// It has a peer for each neighbour, at the same index.
    pub transport: Transport,
    /// How many threads are dialling to replace a connection.
    pub redials: AtomicUsize,
    /// So many links have begun on a connection of an earlier attempt.
    pub inherited: AtomicUsize,
    pub(crate) background: OnceLock<Thread>,
    /// Whether the background thread is in a pause that is too long for bulk data.
    pub(crate) is_background_idle: AtomicBool,
    /// Held to wait for, or announce, a new link, a neighbour that is not ready, or the interrupt.
    pub(crate) changing: Mutex<()>,
    pub(crate) changed: Condvar,
    pub rounds: AtomicU32,
    pub sent_bytes: AtomicU64,
    pub waited_micros: AtomicU64,
    /// Set while this member can do nothing more in a round without its neighbours.
    pub waiting_since: Mutex<Option<Instant>>,
}

pub(crate) struct Neighbour {
    pub rank: Rank,
    pub hop: Hop,
    /// Whether this member needed something of it when it last looked at its links.
    pub is_awaited: AtomicBool,
    /// See [`lockstep_protocol::LinkUse::awaited`].
    pub awaited_micros: AtomicU64,
    /// Whether its connection of the last attempt is expected to serve, so that there is no need to dial yet.
    pub is_inheriting: AtomicBool,
}
