//! Beacons, by which coordinators are found, and when a standby bids for the lead.
//!
//! Nothing here bears on safety, which is the log's business. A needless bid costs one entry: the new
//! leader carries on the running attempts.
//!
//! A leader that lacks workers looks for standbys that have workers without a leader, and has its own connect to those. A standby
//! bids only if it reaches more workers than follow the leader, so the lead stops moving once the network stops changing. The exception
//! is a worker that hears standbys and follows no leader, for whose sake each coordinator tries again at long intervals.
//!
//! A leader that storage holds up may have a bad mount of its own. Only a try can tell, so a standby takes a turn. Each
//! coordinator waits twice as long for its next turn at the same job, so an outage for all costs few elections, and a call
//! that is only slow gets its time in the end. A turn must cost other jobs nothing, so such a leader has its workers connect to every
//! standby, and one waits for as long as other jobs run and it reaches fewer workers.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use lockstep_protocol::{Beacon, CoordinatorId, JobKey, Term};
use lockstep_store::{Error, Owned};

use crate::Tick;
use crate::config::Config;
use crate::io::{Io, Operation, Pending, Task};
use crate::ledger::Leadership;
use crate::log::read_beacons;
use crate::periods::beat_interval;

/// A beacon that stays the same for this many failure timeouts is deleted. A live owner just writes it again.
const BEACON_LIFE_TIMEOUTS: u32 = 12;

const BEACONS_SWEPT_AT_ONCE: usize = 64;

/// However long the failure timeout, a coordinator writes its beacon this often. So a standby soon learns that the leader has
/// left, and an operator's command that the store is in use.
const LONGEST_BEAT_INTERVAL: Duration = Duration::from_secs(1);

/// A standby that reaches only a few more workers waits this long, in which the last of them find a leader that is new.
const COMPARISON_TIMEOUTS: u32 = 2;

/// A standby takes its first turn once storage has held the leader up for this long.
const STUCK_TIMEOUTS: u32 = 8;

/// What changes within a term.
pub(super) struct Figures {
    /// This coordinator's next beacon, but for its beat.
    pub beacon: Beacon,
    /// The workers that would follow a standby, whether or not they have a leader.
    pub reach: u32,
    /// The job at which this coordinator was last stuck when it lost the lead, and how often in a row.
    pub turns: (JobKey, u32),
}

/// Each comes with its address.
type Standbys = Vec<(CoordinatorId, String)>;

/// The beats of a leader's last write of its beacon and of the write under way. After a write has failed, the first is
/// `None`, since the store may then have any.
type Beats = (Option<u64>, u64);

/// One coordinator's beacon throughout one term.
pub(super) struct Election {
    shared: Rc<ElectionState>,
    /// Ends only for a standby, with its reason for a bid.
    beat: Task<&'static str>,
    tasks: Vec<Task<()>>,
}

/// What an [`Election`] shares with its tasks.
struct ElectionState {
    config: Config,
    figures: RefCell<Figures>,
    leader_beacon: RefCell<Option<Beacon>>,
    beats: Cell<Beats>,
    rivals: RefCell<Standbys>,
    /// When the store last took this standby's beacon, or else when the term began.
    written_at: Cell<Tick>,
}

impl Election {
    /// The coordinator leads if its beacon has a term, and otherwise stands by for the `leader`.
    pub fn start(
        io: &Io,
        config: &Config,
        figures: Figures,
        leader: Option<Leadership>,
        is_starting: bool,
    ) -> Election {
        let Beacon { coordinator, term, .. } = figures.beacon;
        let (leader_beacon, beats, rivals) = Default::default();
        let shared = Rc::new(ElectionState {
            config: config.clone(),
            figures: figures.into(),
            leader_beacon,
            beats,
            rivals,
            written_at: io.now().into(),
        });
        let Some(term) = term else {
            let beat = Task::start(io, |io| await_vacancy(io, shared.clone(), leader, is_starting));
            return Election { shared, beat, tasks: Vec::new() };
        };
        let beat = Task::start(io, |io| lead(io, shared.clone()));
        let sweep = Task::start(io, |io| sweep_beacons(io, config.clone(), coordinator, term));
        let watch = Task::start(io, |io| watch_rivals(io, shared.clone()));
        Election { shared, beat, tasks: vec![sweep, watch] }
    }

    pub fn leader_beacon(&self) -> Option<Beacon> {
        self.shared.leader_beacon.borrow().clone()
    }

    /// Whether this leader's beacon in the store may now have this beat.
    pub fn is_current(&self, beat: u64) -> bool {
        let (written, writing) = self.shared.beats.get();
        written.is_none_or(|it| it == beat) || writing == beat
    }

    /// Whether this standby has written to the store within the failure timeout, as it must in order to take over.
    pub fn reaches_store(&self, now: Tick) -> bool {
        now <= self.shared.written_at.get() + self.shared.config.failure_timeout
    }

    /// The standbys that may do better than this leader.
    pub fn rivals(&self) -> Standbys {
        self.shared.rivals.borrow().clone()
    }

    /// Returns a reason once this standby should bid for the lead.
    pub fn poll(&mut self, figures: Figures) -> Option<&'static str> {
        self.shared.figures.replace(figures);
        self.tasks.retain_mut(|task| task.poll().is_none());
        self.beat.poll().copied()
    }
}

/// Writes a coordinator's last beacon. A standby does so too, since it may have a bid on its way to the log.
///
/// A leader's keeps its term, or clients would take a deposed leader's beacon for the newest.
pub(super) async fn say_farewell(io: Io, config: Config, beacon: Beacon) {
    io.await_puts(&config.store_url, Beacon::FOLDER).await;
    io.persist(|| put(&io, &config, Beacon { beat: io.nonce(), has_left: true, ..beacon.clone() }))
        .await
        .ok();
}

impl ElectionState {
    fn next_beacon(&self, io: &Io) -> Beacon {
        Beacon { beat: io.nonce(), ..self.figures.borrow().beacon.clone() }
    }
}

fn put(io: &Io, config: &Config, beacon: Beacon) -> Pending {
    io.store(&config.store_url).put(&Beacon::path(beacon.coordinator), beacon.encode())
}

/// Writes the beacon at intervals, and as soon as the log has grown.
async fn lead(io: Io, own: Rc<ElectionState>) -> &'static str {
    loop {
        let beacon = own.next_beacon(&io);
        let (announced, beat) = (beacon.log_length, beacon.beat);
        own.beats.set((own.beats.get().0, beat));
        let outcome = put(&io, &own.config, beacon).await;
        own.beats.set((outcome.is_ok().then_some(beat), beat));
        if let Err(error) = outcome {
            tracing::warn!("cannot write this coordinator's beacon: {error}");
        }
        let has_grown = || own.figures.borrow().beacon.log_length > announced;
        io.sleep_unless(beat_interval(own.config.failure_timeout).min(LONGEST_BEAT_INTERVAL), has_grown)
            .await;
    }
}

async fn await_vacancy(
    io: Io,
    own: Rc<ElectionState>,
    leader: Option<Leadership>,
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
    let [mut silent_for, mut outnumbered_for, mut outreached_for, mut stuck_for] = [Duration::ZERO; 4];
    let mut looked_at = None;
    loop {
        match look(&io, &own, leader.coordinator).await {
            Ok(Some(Beacon { has_left: true, .. })) => return "the leader has left",
            Ok(beacon) => {
                own.written_at.set(io.now());
                own.leader_beacon.replace(beacon.clone());
                // A store that is slow for us is slow for the leader, so a long round counts for little.
                let round = looked_at.replace(io.now()).map_or(Duration::ZERO, |before| io.now() - before);
                let round = round.min(beat_interval(timeout) * 5 / 4);
                let (stuck_on, runs_others) =
                    beacon.as_ref().map_or((None, false), |it| (it.stuck_on, it.runs_others));
                // A job's members could not follow a coordinator of another protocol, however many other workers would.
                let would_stop_a_job =
                    runs_others && beacon.as_ref().is_some_and(|it| it.version != own.config.protocol);
                let (beat, followers, lacks_workers) =
                    beacon.map_or((None, 0, false), |it| (Some(it.beat), it.workers, it.lacks_workers));
                let Figures { beacon: Beacon { workers, .. }, reach, turns: (job, turns) } =
                    *own.figures.borrow();
                let prolong = |lasted, holds| if holds { lasted + round } else { Duration::ZERO };
                silent_for = prolong(silent_for, beat == last_beat);
                let may_compare = workers > 0 && !would_stop_a_job;
                outnumbered_for = prolong(outnumbered_for, may_compare && workers > followers);
                outreached_for = prolong(outreached_for, may_compare && lacks_workers && reach > followers);
                stuck_for = prolong(stuck_for, stuck_on.is_some());
                let turns = if stuck_on == Some(job) { turns } else { 0 };
                let is_harmless = !runs_others || (reach >= followers && !would_stop_a_job);
                if stuck_for / 2u32.saturating_pow(turns) >= timeout * STUCK_TIMEOUTS && is_harmless {
                    return "storage has long held the leader up";
                }
                last_beat = beat;
            }
            Err(_) => {
                (silent_for, outnumbered_for, outreached_for, stuck_for, looked_at) = Default::default()
            }
        }
        if silent_for >= timeout {
            return "the leader's beacon has stopped";
        }
        if outnumbered_for >= timeout || outreached_for >= timeout * COMPARISON_TIMEOUTS {
            return "more workers reach this coordinator than the leader";
        }
        io.sleep(beat_interval(timeout).min(LONGEST_BEAT_INTERVAL)).await;
    }
}

/// Reads the leader's beacon, but only after a write of our own has shown that the leader could write too.
async fn look(io: &Io, own: &ElectionState, leader: CoordinatorId) -> Result<Option<Beacon>, Error> {
    put(io, &own.config, own.next_beacon(io)).await?;
    match io.store(&own.config.store_url).get(&Beacon::path(leader)).await {
        Err(Error::NotFound(_)) => Ok(None),
        content => Ok(Beacon::decode(&content?)),
    }
}

/// While the leader lacks workers, this lists the live standbys that have workers without a leader. While it is stuck, this
/// lists all live ones.
async fn watch_rivals(io: Io, own: Rc<ElectionState>) {
    let mut last_beats = Vec::new();
    loop {
        io.sleep(own.config.failure_timeout).await;
        let mut beacons = Vec::new();
        let Beacon { lacks_workers, stuck_on, .. } = own.figures.borrow().beacon;
        if lacks_workers || stuck_on.is_some() {
            beacons = read_beacons(&io, &own.config.store_url).await.unwrap_or_default();
        }
        beacons.retain(|it| it.term.is_none() && !it.has_left && (it.workers > 0 || stuck_on.is_some()));
        let beats = std::mem::replace(&mut last_beats, beacons.iter().map(|beacon| beacon.beat).collect());
        let live = beacons.into_iter().filter(|beacon| !beats.contains(&beacon.beat));
        own.rivals.replace(live.map(|beacon| (beacon.coordinator, beacon.address)).collect());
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
