//! A worker's connections to coordinators.
//!
//! A worker that lacks a sure leader dials every coordinator that has a beacon, and stays connected to
//! the standbys, so whichever takes over has it at once. Each is a [`CoordinatorContact`], which outlasts its connections.
//!
//! A backup names the live cluster's leader too. So a worker that sees its leader's beacon stand still, and has never seen it
//! change, is not sure of that leader. It obeys, since its mount may only be caching, but goes over to a leader of its own store.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{
    Beacon, CoordinatorId, Directive, FromCoordinator, Incarnation, KeptFiles, Opinion, Report, ScratchDisk,
    Term, ToCoordinator, Work, WorkerInfo,
};
use lockstep_store::Error;

use super::action::{Action, Outbox};
use super::contact::{CoordinatorContact, Dialler};
use super::lineage::{self, Lineage, LineageVerdict};
use crate::io::{Io, Task};
use crate::periods::{beat_interval, heartbeat_interval, report_gap, search_spread};
use crate::{ConnectionId, Tick};

/// Holds until a coordinator says what the cluster's is.
const DEFAULT_FAILURE_TIMEOUT: Duration = Duration::from_secs(5);

/// A worker that starts together with its coordinator looks for it this often at first.
const FIRST_SEARCH_DELAY: Duration = Duration::from_millis(4);

/// A store that is slow may be so because of all the workers that search it. So the time from one search
/// to the next is up to this many times what the first took.
const SPACING_PER_SEARCH: u32 = 16;

/// Beacons, keyed by their paths in the store. A beacon's coordinator and address never change, so each is read once.
type Beacons = BTreeMap<String, Beacon>;

pub(super) struct Coordinators {
    io: Io,
    store_url: String,
    dialler: Dialler,
    failure_timeout: Duration,
    /// How many the cluster had when a leader last said.
    workers: u32,
    beacons: Beacons,
    lookup: Option<Task<Result<Beacons, Error>>>,
    started_at: Tick,
    lookup_began: Tick,
    /// `None` while there is a sure leader.
    next_search: Option<Tick>,
    contacts: BTreeMap<CoordinatorId, CoordinatorContact>,
    /// The lineage of the last directive that was obeyed.
    lineage: Option<Lineage>,
    leader: Option<KnownLeader>,
    view: StoreView,
    /// Gives whether the leader's beacon has changed since it was first read, unless the store does not answer.
    beat_check: Option<(CoordinatorId, Task<Option<bool>>)>,
    /// Whether the leader should have a report now.
    has_news: bool,
    /// The part of a report that all coordinators get alike.
    common: Report,
    /// Whether the kept files have changed since the leader's last report, and when that may next cause one.
    has_file_news: bool,
    next_file_report: Tick,
    last_complaint: Option<String>,
}

#[derive(Clone, Copy)]
struct KnownLeader {
    coordinator: CoordinatorId,
    in_doubt: bool,
}

/// What is known of whether this worker reads the store that its leaders write to.
#[derive(Clone, Copy, PartialEq)]
enum StoreView {
    Unknown,
    MayBeCopy,
    Live,
}

impl Coordinators {
    pub fn new(io: &Io, store_url: &str, info: WorkerInfo, common: Report) -> Coordinators {
        Coordinators {
            io: io.clone(),
            store_url: store_url.to_owned(),
            dialler: Dialler::new(info),
            failure_timeout: DEFAULT_FAILURE_TIMEOUT,
            workers: 0,
            beacons: Beacons::new(),
            lookup: None,
            started_at: io.now(),
            lookup_began: io.now(),
            next_search: None,
            contacts: BTreeMap::new(),
            lineage: None,
            leader: None,
            view: StoreView::Unknown,
            beat_check: None,
            has_news: false,
            common,
            has_file_news: false,
            next_file_report: io.now(),
            last_complaint: None,
        }
    }

    pub fn failure_timeout(&self) -> Duration {
        self.failure_timeout
    }

    pub fn has_leader(&self) -> bool {
        self.lately_heard_leader().is_some()
    }

    /// Whether a coordinator that is not this worker's leader has lately answered, and so may take over.
    pub fn has_standby(&self) -> bool {
        self.contacts.values().any(|contact| {
            self.leader.is_none_or(|leader| leader.coordinator != contact.coordinator)
                && contact.has_answered
                && !self.io.has_reached(contact.heard_at + self.failure_timeout)
        })
    }

    fn lately_heard_leader(&self) -> Option<KnownLeader> {
        self.leader.filter(|leader| {
            !self.io.has_reached(self.contacts[&leader.coordinator].heard_at + self.failure_timeout / 2)
        })
    }

    fn has_sure_leader(&self) -> bool {
        self.view != StoreView::MayBeCopy && self.lately_heard_leader().is_some_and(|leader| !leader.in_doubt)
    }

    pub fn report_soon(&mut self) {
        self.has_news = true;
    }

    /// A large cluster has many fragments, so the news of several shares one report.
    pub fn report_files(&mut self) {
        self.has_file_news = true;
    }

    /// The next reports tell of this `disk`.
    pub fn note_disk(&mut self, disk: ScratchDisk) {
        self.common.disk = Some(disk);
    }

    pub fn note_input_view(&mut self, view: Option<(u64, Opinion)>) {
        self.has_news |= std::mem::replace(&mut self.common.input_view, view) != view;
    }

    pub fn note_job(&mut self, setup: &lockstep_protocol::JobSetup) {
        self.common.kept_graph = setup.kept_graph(self.common.kept_graph);
    }

    pub fn announce_leaving(&mut self) {
        self.common.is_leaving = true;
        self.report_soon();
    }

    /// Returns a directive only if it is to be obeyed.
    pub fn receive(
        &mut self,
        connection: ConnectionId,
        message: FromCoordinator,
        outbox: &mut Outbox,
    ) -> Option<Directive> {
        let has_sure_leader = self.has_sure_leader();
        let contact = self.contacts.values_mut().find(|contact| contact.has(connection))?;
        contact.hear(self.io.now(), connection, &message, outbox);
        let coordinator = contact.coordinator;
        match message {
            FromCoordinator::Directive(directive) => {
                let sender = Lineage::of(coordinator, &directive);
                if let Some(known) =
                    self.lineage.filter(|known| !known.is_continued_by(coordinator, &directive))
                {
                    if !has_sure_leader && contact.inquiry.is_none() {
                        let (url, pause) = (self.store_url.clone(), self.failure_timeout);
                        contact.inquiry =
                            Some(Task::start(&self.io, |io| lineage::judge(io, url, known, sender, pause)));
                    }
                    return None;
                }
                let leader = KnownLeader { coordinator, in_doubt: directive.in_doubt };
                if self.leader.replace(leader).is_none_or(|before| before.coordinator != coordinator) {
                    tracing::debug!("following the leader of term {}", directive.term);
                    self.report_soon();
                }
                (self.lineage, self.failure_timeout) = (Some(sender), directive.failure_timeout);
                self.workers = directive.workers;
                self.dial_each(&directive.standbys, outbox);
                if directive.build != self.dialler.info.build {
                    self.complain(format!(
                        "this worker has build {}, and the coordinator {}, so it gets no new jobs; run one build \
                         everywhere",
                        self.dialler.info.build, directive.build
                    ));
                }
                return Some(directive);
            }
            FromCoordinator::Standby => {
                self.leader.take_if(|leader| leader.coordinator == coordinator);
            }
            FromCoordinator::NameTaken => {
                self.complain(format!(
                    "another worker is named {}; waiting for it to leave",
                    self.dialler.info.name
                ));
            }
            FromCoordinator::Reply(_) => {}
        }
        None
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        self.contacts.retain(|_, contact| !contact.has(connection) || contact.survives_close(connection));
        self.leader.take_if(|leader| !self.contacts.contains_key(&leader.coordinator));
    }

    /// Acts on what the store has said of other leaders. Returns true if this worker has become a new incarnation,
    /// which must keep nothing of the old one's work.
    pub fn begins_afresh(&mut self, outbox: &mut Outbox) -> bool {
        let mut verdicts =
            self.contacts.values_mut().filter_map(|contact| Task::take_result(&mut contact.inquiry));
        let term = self.lineage.map(|lineage| lineage.term);
        let Some((lineage, is_afresh)) = verdicts.find_map(|verdict| match verdict {
            LineageVerdict::Follow(lineage) if Some(lineage.term) > term => Some((lineage, false)),
            LineageVerdict::BeginAfresh(lineage) => Some((lineage, true)),
            _ => None,
        }) else {
            return false;
        };
        if is_afresh {
            tracing::warn!(
                "the store's log no longer has all that this worker was told, so the store has been emptied or put \
                 back to an earlier copy; this worker joins it afresh"
            );
            self.dialler.info.incarnation = Incarnation(self.io.nonce());
        }
        // A leader sends an assignment once on each connection, and it may have been ignored.
        std::mem::take(&mut self.contacts).values().for_each(|contact| contact.hang_up(outbox));
        (self.lineage, self.leader) = (Some(lineage), None);
        self.dial(|_| true, outbox);
        is_afresh
    }

    /// `details` makes the part of a report that only the leader gets.
    pub fn step(&mut self, details: impl Fn() -> (Option<Work>, KeptFiles), outbox: &mut Outbox) {
        self.contacts.retain(|_, contact| {
            let is_dead = self.io.has_reached(contact.heard_at + 2 * self.failure_timeout);
            match is_dead {
                true => contact.hang_up(outbox),
                false => contact.redial_if_broken(
                    &self.io,
                    self.failure_timeout,
                    self.workers,
                    &mut self.dialler,
                    outbox,
                ),
            }
            !is_dead
        });
        self.leader.take_if(|leader| !self.contacts.contains_key(&leader.coordinator));
        let leader = self.lately_heard_leader();
        self.check_view(leader.map(|leader| leader.coordinator));
        self.search(!self.has_sure_leader(), outbox);
        self.report(leader.and(self.lineage).map(|lineage| lineage.term), details, outbox);
    }

    fn check_view(&mut self, leader: Option<CoordinatorId>) {
        self.beat_check.take_if(|(checked, _)| Some(*checked) != leader);
        let Some(leader) = leader.filter(|_| self.view != StoreView::Live) else { return };
        let (_, check) = self.beat_check.get_or_insert_with(|| {
            let (store, path) = (self.io.store(&self.store_url), Beacon::path(leader));
            let first_beat = self.beacons.get(&path).map(|beacon| beacon.beat);
            let spread = search_spread(self.failure_timeout, self.workers);
            let pause = self.failure_timeout + self.io.jitter(spread);
            let check = |io: Io| async move {
                io.sleep(pause).await;
                match store.get(&path).await {
                    Err(Error::NotFound(_)) => Some(false),
                    content => Some(Some(Beacon::decode(&content.ok()?)?.beat) != first_beat),
                }
            };
            (leader, Task::start(&self.io, check))
        });
        let Some(&has_changed) = check.poll() else { return };
        self.beat_check = None;
        match has_changed {
            Some(true) => self.view = StoreView::Live,
            Some(false) => {
                self.view = StoreView::MayBeCopy;
                self.complain(format!(
                    "the leader's beacon does not change in {}, so this may be a copy of its store; this worker \
                     follows that leader until it finds another there",
                    self.store_url
                ));
            }
            None => {}
        }
    }

    fn search(&mut self, is_wanted: bool, outbox: &mut Outbox) {
        let now = self.io.now();
        if let Some(found) = Task::take_result(&mut self.lookup) {
            let took = now - self.lookup_began;
            let widest = ((now - self.started_at) / 4).min(self.failure_timeout / 2);
            let spacing = (took * SPACING_PER_SEARCH).min(widest);
            self.put_off_search(self.lookup_began + spacing / 2 + self.io.jitter(spacing / 2));
            match found {
                Ok(beacons) => {
                    let before = std::mem::replace(&mut self.beacons, beacons);
                    self.dial(|path| !before.contains_key(path), outbox);
                    // A coordinator that was just found gets the time to answer.
                    if self.beacons.keys().any(|path| !before.contains_key(path)) {
                        self.put_off_search(now + took.min(beat_interval(self.failure_timeout)));
                    }
                }
                Err(error) => self.complain(format!("cannot look for a coordinator: {error}")),
            }
        }
        if !is_wanted {
            self.next_search = None;
            return;
        }
        // All workers lose their leader at the same moment.
        let spread = search_spread(self.failure_timeout, self.workers);
        if self.io.has_reached(*self.next_search.get_or_insert_with(|| now + self.io.jitter(spread))) {
            // The coordinators that we know of do not wait for the store, which may be down.
            self.dial(|_| true, outbox);
            if self.lookup.is_none() {
                let start = |io| look_up(io, self.store_url.clone(), self.beacons.clone());
                (self.lookup, self.lookup_began) = (Some(Task::start(&self.io, start)), now);
            }
            // It grows with the worker's age, and is spread at random so that workers do not list in step.
            let delay = FIRST_SEARCH_DELAY.max((now - self.started_at) / 4);
            let delay = delay.min(beat_interval(self.failure_timeout)) + spread;
            let next_search = now + delay / 2 + self.io.jitter(delay / 2);
            self.next_search = Some(next_search);
            self.io.has_reached(next_search);
        }
    }

    fn put_off_search(&mut self, until: Tick) {
        self.next_search = self.next_search.map(|next| next.max(until));
    }

    fn dial(&mut self, is_wanted: impl Fn(&str) -> bool, outbox: &mut Outbox) {
        let wanted = self.beacons.iter().filter(|(path, _)| is_wanted(path));
        self.dial_each(&Vec::from_iter(wanted.map(|(_, it)| (it.coordinator, it.address.clone()))), outbox);
    }

    fn dial_each(&mut self, coordinators: &[(CoordinatorId, String)], outbox: &mut Outbox) {
        for (id, address) in coordinators {
            let dial = || CoordinatorContact::dial(&self.io, *id, address, &mut self.dialler, outbox);
            self.contacts.entry(*id).or_insert_with(dial);
        }
    }

    fn report(
        &mut self,
        following: Option<Term>,
        details: impl Fn() -> (Option<Work>, KeptFiles),
        outbox: &mut Outbox,
    ) {
        let interval = heartbeat_interval(self.failure_timeout, self.workers);
        let leader = following.and(self.leader).map(|leader| leader.coordinator);
        if self.has_file_news && self.io.has_reached(self.next_file_report) {
            (self.has_news, self.has_file_news) = (true, false);
            self.next_file_report = self.io.now() + report_gap(self.workers);
        }
        let has_news = std::mem::take(&mut self.has_news);
        for contact in self.contacts.values_mut() {
            let Some(connection) = contact.connection else { continue };
            let leads = Some(contact.coordinator) == leader;
            let is_recent = |(at, claimed)| claimed == following && !self.io.has_reached(at + interval);
            if (leads && has_news) || !contact.reported.is_some_and(is_recent) {
                let before = contact.reported.replace((self.io.now(), following));
                let (work, files) = leads.then(&details).unzip();
                let (mut work, files) = (work.flatten().map(Box::new), files.map(Box::new));
                let series = work.as_mut().and_then(|work| work.progress.series.as_mut());
                let spans = series.as_ref().map(|series| series.spans.clone()).unwrap_or_default();
                let told = std::mem::replace(&mut contact.told_spans, spans);
                if let Some(series) =
                    series.filter(|_| before.is_some_and(|(_, claimed)| claimed == following))
                {
                    series.leave_out(&told);
                }
                let hears_you =
                    contact.has_answered && self.io.now() - contact.heard_at < self.failure_timeout;
                let sent_at = self.io.clock().real.0;
                let report = Report { sent_at, following, hears_you, work, files, ..self.common.clone() };
                outbox.push_back(Action::Send(connection, ToCoordinator::Report(report)));
            }
        }
    }

    fn complain(&mut self, complaint: String) {
        if self.last_complaint.as_ref() != Some(&complaint) {
            tracing::warn!("{complaint}");
            self.last_complaint = Some(complaint);
        }
    }
}

async fn look_up(io: Io, store_url: String, mut known: Beacons) -> Result<Beacons, Error> {
    let store = io.store(&store_url);
    let mut beacons = Beacons::new();
    let mut gets = Vec::new();
    for object in store.list(Beacon::FOLDER).await? {
        match known.remove_entry(&object.path) {
            Some(entry) => beacons.extend([entry]),
            None => gets.push((store.get(&object.path), object.path)),
        }
    }
    for (get, path) in gets {
        beacons.extend(get.await.ok().and_then(|bytes| Beacon::decode(&bytes)).map(|beacon| (path, beacon)));
    }
    Ok(beacons)
}
