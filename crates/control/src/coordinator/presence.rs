//! Beacons, by which coordinators are found, and when a standby bids for the lead.
//!
//! Nothing here bears on safety, which is the log's business. A needless bid costs one entry: the new
//! leader carries on the running attempts.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use lockstep_protocol::{Beacon, CoordinatorId, Term};
use lockstep_store::{Error, Owned};

use super::Config;
use crate::io::{Io, Operation, Task};
use crate::ledger::Leadership;
use crate::periods::beat_interval;

/// A beacon that stays the same for this many failure timeouts is deleted. A live owner just writes it again.
const BEACON_LIFE_TIMEOUTS: u32 = 12;

/// However long the failure timeout, a standby learns this soon that the leader has left.
const LONGEST_LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// One coordinator's beacon throughout one term.
pub(super) struct Presence {
    workers: Rc<Cell<u32>>,
    leader_beacon: Rc<RefCell<Option<Beacon>>>,
    /// Ends only for a standby, with its reason for a bid.
    beat: Task<&'static str>,
    sweep: Option<Task<()>>,
}

impl Presence {
    pub fn leading(io: &Io, config: &Config, id: CoordinatorId, term: Term) -> Presence {
        let workers = Rc::default();
        let beacon = OwnBeacon { config: config.clone(), id, term: Some(term), workers: Rc::clone(&workers) };
        let sweep = Task::start(io, |io| sweep_beacons(io, config.clone()));
        let beat = Task::start(io, |io| lead(io, beacon));
        Presence { workers, leader_beacon: Rc::default(), beat, sweep: Some(sweep) }
    }

    pub fn standing_by(
        io: &Io,
        config: &Config,
        id: CoordinatorId,
        leader: Option<Leadership>,
        is_starting: bool,
    ) -> Presence {
        let workers = Rc::default();
        let beacon = OwnBeacon { config: config.clone(), id, term: None, workers: Rc::clone(&workers) };
        let leader_beacon = Rc::default();
        let beat =
            Task::start(io, |io| await_vacancy(io, beacon, leader, Rc::clone(&leader_beacon), is_starting));
        Presence { workers, leader_beacon, beat, sweep: None }
    }

    pub fn leader_beacon(&self) -> Option<Beacon> {
        self.leader_beacon.borrow().clone()
    }

    /// Gives a reason once this standby should bid for the lead.
    pub fn poll(&mut self, workers: u32) -> Option<&'static str> {
        self.workers.set(workers);
        Task::take_result(&mut self.sweep);
        self.beat.poll().copied()
    }
}

/// Writes a coordinator's last beacon. A standby does so too, since it may have a bid on its way to the log.
///
/// A leader's keeps its term, or clients would take a deposed leader's beacon for the newest.
pub(super) async fn say_farewell(io: Io, config: Config, id: CoordinatorId, term: Option<Term>) {
    io.await_puts(&config.store_url, Beacon::FOLDER).await;
    let own = OwnBeacon { config, id, term, workers: Rc::default() };
    io.persist(|| own.put(&io, Beacon { has_left: true, ..own.next(&io) })).await.ok();
}

struct OwnBeacon {
    config: Config,
    id: CoordinatorId,
    term: Option<Term>,
    workers: Rc<Cell<u32>>,
}

impl OwnBeacon {
    async fn write(&self, io: &Io) -> Result<(), Error> {
        self.put(io, self.next(io)).await
    }

    fn next(&self, io: &Io) -> Beacon {
        Beacon {
            coordinator: self.id,
            address: self.config.address.clone(),
            term: self.term,
            beat: io.nonce(),
            workers: self.workers.get(),
            has_left: false,
            version: lockstep_protocol::VERSION,
            url: self.config.url.clone(),
        }
    }

    async fn put(&self, io: &Io, beacon: Beacon) -> Result<(), Error> {
        io.store(&self.config.store_url).put(&Beacon::path(self.id), beacon.encode()).await.map(drop)
    }
}

async fn lead(io: Io, own: OwnBeacon) -> &'static str {
    loop {
        if let Err(error) = own.write(&io).await {
            tracing::warn!("cannot write this coordinator's beacon: {error}");
        }
        io.sleep(beat_interval(own.config.failure_timeout)).await;
    }
}

async fn await_vacancy(
    io: Io,
    own: OwnBeacon,
    leader: Option<Leadership>,
    leader_beacon: Rc<RefCell<Option<Beacon>>>,
    is_starting: bool,
) -> &'static str {
    let Some(leader) = leader else { return "the cluster has no leader" };
    // Only at the start: two coordinators that refuse each other would otherwise take turns for ever.
    if is_starting
        && (leader.address == own.config.address
            || io.is_gone(Operation::ProbeAddress(leader.address.clone())).await)
    {
        return "the last leader's port is closed";
    }
    tracing::info!("standing by for the leader of term {}, at {}", leader.term, leader.address);
    let timeout = own.config.failure_timeout;
    let mut last_beat = None;
    let (mut silent_for, mut outnumbered_for) = (Duration::ZERO, Duration::ZERO);
    let mut looked_at = None;
    loop {
        match look(&io, &own, leader.coordinator).await {
            Ok(Some(Beacon { has_left: true, .. })) => return "the leader has left",
            Ok(beacon) => {
                leader_beacon.replace(beacon.clone());
                // A store that is slow for us is slow for the leader, so a long round counts for little.
                let round = looked_at.replace(io.now()).map_or(Duration::ZERO, |before| io.now() - before);
                let round = round.min(beat_interval(timeout) * 5 / 4);
                let (beat, followers) =
                    beacon.map_or((None, 0), |beacon| (Some(beacon.beat), beacon.workers));
                silent_for = if beat == last_beat { silent_for + round } else { Duration::ZERO };
                outnumbered_for =
                    if own.workers.get() > followers { outnumbered_for + round } else { Duration::ZERO };
                last_beat = beat;
            }
            Err(_) => (silent_for, outnumbered_for, looked_at) = (Duration::ZERO, Duration::ZERO, None),
        }
        if silent_for >= timeout {
            return "the leader's beacon has stopped";
        }
        if outnumbered_for >= timeout {
            return "more workers reach this coordinator than the leader";
        }
        io.sleep(beat_interval(timeout).min(LONGEST_LOOK_INTERVAL)).await;
    }
}

/// Reads the leader's beacon, but only after a write of our own has shown that the leader could write too.
async fn look(io: &Io, own: &OwnBeacon, leader: CoordinatorId) -> Result<Option<Beacon>, Error> {
    own.write(io).await?;
    match io.store(&own.config.store_url).get(&Beacon::path(leader)).await {
        Err(Error::NotFound(_)) => Ok(None),
        content => Ok(Beacon::decode(&content?)),
    }
}

async fn sweep_beacons(io: Io, config: Config) {
    let store = io.store(&config.store_url);
    let mut before = Vec::new();
    loop {
        io.sleep(config.failure_timeout * BEACON_LIFE_TIMEOUTS).await;
        let Ok(mut beacons) = store.list(Beacon::FOLDER).await else { continue };
        beacons.retain(|beacon| Owned::Beacons.has_file(&beacon.path[Beacon::FOLDER.len() + 1..]));
        for unchanged in beacons.iter().filter(|beacon| before.contains(*beacon)) {
            store.delete(&unchanged.path).await.ok();
        }
        before = beacons;
    }
}
