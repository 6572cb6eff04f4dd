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

const BEACONS_SWEPT_AT_ONCE: usize = 64;

/// However long the failure timeout, a standby learns this soon that the leader has left.
const LONGEST_LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// The fields of a [`Beacon`] that change within a term.
#[derive(Clone, Copy, Default)]
pub(super) struct Figures {
    pub workers: u32,
    pub log_length: u64,
}

/// One coordinator's beacon throughout one term.
pub(super) struct Presence {
    figures: Rc<Cell<Figures>>,
    leader_beacon: Rc<RefCell<Option<Beacon>>>,
    /// Ends only for a standby, with its reason for a bid.
    beat: Task<&'static str>,
    sweep: Option<Task<()>>,
}

impl Presence {
    pub fn leading(io: &Io, config: &Config, id: CoordinatorId, term: Term, log_length: u64) -> Presence {
        let figures = Rc::new(Cell::new(Figures { workers: 0, log_length }));
        let beacon = OwnBeacon { config: config.clone(), id, term: Some(term), figures: Rc::clone(&figures) };
        let beat = Task::start(io, |io| lead(io, beacon));
        let sweep = Task::start(io, |io| sweep_beacons(io, config.clone(), id, term));
        Presence { figures, leader_beacon: Rc::default(), beat, sweep: Some(sweep) }
    }

    pub fn standing_by(
        io: &Io,
        config: &Config,
        id: CoordinatorId,
        leader: Option<Leadership>,
        is_starting: bool,
    ) -> Presence {
        let figures = Rc::default();
        let beacon = OwnBeacon { config: config.clone(), id, term: None, figures: Rc::clone(&figures) };
        let leader_beacon = Rc::default();
        let beat =
            Task::start(io, |io| await_vacancy(io, beacon, leader, Rc::clone(&leader_beacon), is_starting));
        Presence { figures, leader_beacon, beat, sweep: None }
    }

    pub fn leader_beacon(&self) -> Option<Beacon> {
        self.leader_beacon.borrow().clone()
    }

    /// Gives a reason once this standby should bid for the lead.
    pub fn poll(&mut self, figures: Figures) -> Option<&'static str> {
        self.figures.set(figures);
        Task::take_result(&mut self.sweep);
        self.beat.poll().copied()
    }
}

/// Writes a coordinator's last beacon. A standby does so too, since it may have a bid on its way to the log.
///
/// A leader's keeps its term, or clients would take a deposed leader's beacon for the newest.
pub(super) async fn say_farewell(
    io: Io,
    config: Config,
    id: CoordinatorId,
    term: Option<Term>,
    log_length: u64,
) {
    io.await_puts(&config.store_url, Beacon::FOLDER).await;
    let own = OwnBeacon { config, id, term, figures: Rc::new(Cell::new(Figures { workers: 0, log_length })) };
    io.persist(|| own.put(&io, Beacon { has_left: true, ..own.next(&io) })).await.ok();
}

struct OwnBeacon {
    config: Config,
    id: CoordinatorId,
    term: Option<Term>,
    figures: Rc<Cell<Figures>>,
}

impl OwnBeacon {
    async fn write(&self, io: &Io) -> Result<(), Error> {
        self.put(io, self.next(io)).await
    }

    fn next(&self, io: &Io) -> Beacon {
        let Figures { workers, log_length } = self.figures.get();
        Beacon {
            coordinator: self.id,
            address: self.config.address.clone(),
            term: self.term,
            beat: io.nonce(),
            workers,
            log_length: if self.term.is_some() { log_length } else { 0 },
            has_left: false,
            version: lockstep_protocol::VERSION,
            url: self.config.url.clone(),
        }
    }

    async fn put(&self, io: &Io, beacon: Beacon) -> Result<(), Error> {
        io.store(&self.config.store_url).put(&Beacon::path(self.id), beacon.encode()).await.map(drop)
    }
}

/// Writes the beacon at intervals, and as soon as the log has grown.
async fn lead(io: Io, own: OwnBeacon) -> &'static str {
    loop {
        let announced = own.figures.get().log_length;
        if let Err(error) = own.write(&io).await {
            tracing::warn!("cannot write this coordinator's beacon: {error}");
        }
        let has_grown = || own.figures.get().log_length > announced;
        io.sleep_unless(beat_interval(own.config.failure_timeout), has_grown).await;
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
                outnumbered_for = if own.figures.get().workers > followers {
                    outnumbered_for + round
                } else {
                    Duration::ZERO
                };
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

/// The first sweep comes at once, since a cluster may last for a single short job.
async fn sweep_beacons(io: Io, config: Config, id: CoordinatorId, term: Term) {
    io.await_puts(&config.store_url, Beacon::FOLDER).await;
    loop {
        let pause = match delete_dead_beacons(&io, &config, id, term).await {
            Some(()) => config.failure_timeout * BEACON_LIFE_TIMEOUTS,
            None => config.failure_timeout,
        };
        io.sleep(pause).await;
    }
}

/// Deletes the beacons of earlier leaders, of standbys that have left, and all that are old by the store's clock.
///
/// An earlier leader's beacon vouches for the log's length, so nothing goes until ours is there to take its place.
async fn delete_dead_beacons(io: &Io, config: &Config, id: CoordinatorId, term: Term) -> Option<()> {
    let store = io.store(&config.store_url);
    let mut others = store.list(Beacon::FOLDER).await.ok()?;
    let own = others.remove(others.iter().position(|it| it.path == Beacon::path(id))?);
    others.retain(|other| Owned::Beacons.has_file(&other.path[Beacon::FOLDER.len() + 1..]));
    if !others.is_empty() {
        Beacon::decode(&store.get(&own.path).await.ok()?).filter(|own| own.term == Some(term))?;
    }
    // The store's clock has whole seconds.
    let life = config.failure_timeout * BEACON_LIFE_TIMEOUTS + Duration::from_secs(1);
    for batch in others.chunks(BEACONS_SWEPT_AT_ONCE) {
        let mut deletions = Vec::new();
        for (other, get) in Vec::from_iter(batch.iter().map(|other| (other, store.get(&other.path)))) {
            let age = own.modified_unix_seconds.saturating_sub(other.modified_unix_seconds);
            let is_dead = match get.await.map(|bytes| Beacon::decode(&bytes)) {
                Err(_) => false,
                Ok(Some(Beacon { term: Some(theirs), .. })) => theirs < term,
                Ok(Some(Beacon { has_left: true, .. })) => true,
                Ok(_) => Duration::from_secs(age) > life,
            };
            deletions.extend(is_dead.then(|| store.delete(&other.path)));
        }
        for deletion in deletions {
            deletion.await.ok();
        }
    }
    Some(())
}
