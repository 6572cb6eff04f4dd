//! What a wide cluster asks of the store and the coordinator, as counts, and the bound on each.

use std::cell::RefCell;
use std::fmt;

use lockstep_control::io::{Operation, StoreCall};
use lockstep_protocol::{Beacon, Directive, FromCoordinator, Report, ToCoordinator, channel};

use super::judge;
use crate::coverage::Seen;
use crate::scenario::{OUTPUTS, Theme};
use crate::world::World;

/// Deleting a folder counts as one request, although a bucket is sent one for every 32 files.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Measure {
    /// To find a coordinator, when all workers start at the same moment.
    SearchRequestsAtStart,
    /// From then on.
    SearchesASecond,
    ProbesASecond,
    /// For the graph and checkpoints.
    SavedStateRequestsASecond,
    /// For the log, the list of input files and saved state.
    OtherRequestsAnAttempt,
    /// To claim and stage the output.
    OutputRequestsAnAttempt,
    /// To publish it. A new leader must ask for every copy again, so its count starts anew.
    CopiesALeader,
    TransfersAtOnce,
    /// In the message that begins an attempt.
    BytesToAWorker,
    BytesInAReport,
    /// What either of those says about the files on the workers' disks, which is not counted there.
    BytesAboutFiles,
    /// All that a coordinator sends and gets, added up over the coordinators.
    MessagesASecond,
    LinksOfAWorker,
}

use Measure::*;

impl Measure {
    pub const ALL: [Measure; 13] = [
        SearchRequestsAtStart,
        SearchesASecond,
        ProbesASecond,
        SavedStateRequestsASecond,
        OtherRequestsAnAttempt,
        OutputRequestsAnAttempt,
        CopiesALeader,
        TransfersAtOnce,
        BytesToAWorker,
        BytesInAReport,
        BytesAboutFiles,
        MessagesASecond,
        LinksOfAWorker,
    ];

    fn bound(self, workers: u64) -> u64 {
        match self {
            // A listing, a read of each beacon, and now and then a second listing.
            SearchRequestsAtStart => 4 * workers,
            SearchesASecond => 700,
            ProbesASecond => workers / 3 + 50,
            // Set by the permits and the store's delay, whatever the size.
            SavedStateRequestsASecond => 2500,
            OtherRequestsAnAttempt => 12 * workers + 500,
            OutputRequestsAnAttempt | CopiesALeader => workers + 50,
            TransfersAtOnce => 32,
            // A run of partitions for each member, and the addresses of a few.
            BytesToAWorker => 4 * workers + 3000,
            BytesInAReport => 400,
            // A few segments, each with an address on every machine of its group, which has 128 at most.
            BytesAboutFiles => 16_000,
            MessagesASecond => 10 * workers + 12_000,
            LinksOfAWorker => 4 * workers.isqrt(),
        }
    }
}

/// The peak of each measure.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Load([u64; Measure::ALL.len()]);

impl Load {
    pub fn peak(&self, measure: Measure) -> u64 {
        self.0[measure as usize]
    }

    pub(crate) fn add(&mut self, other: &Load) {
        self.0.iter_mut().zip(other.0).for_each(|(peak, other)| *peak = other.max(*peak));
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut seen = Measure::ALL.into_iter().filter(|&measure| self.peak(measure) > 0);
        seen.try_for_each(|measure| writeln!(f, "{:>12}  {measure:?}, at most", self.peak(measure)))
    }
}

#[derive(Default)]
pub struct Meter {
    pub peaks: RefCell<Load>,
    /// For each measure: the second or the attempt that is being counted, and the count so far.
    counts: RefCell<[(u64, u64); Measure::ALL.len()]>,
}

pub fn store_asked(world: &World, operation: &Operation) {
    let Operation::Store { url, path, call, .. } = operation else { return };
    let (second, attempt) = (world.now().as_secs(), world.times_seen(Seen::Rollback));
    if path.starts_with(Beacon::FOLDER) {
        match call {
            _ if world.times_seen(Seen::Started) == 0 => count(world, SearchRequestsAtStart, 0),
            StoreCall::List => count(world, SearchesASecond, second),
            _ => {}
        }
    } else if path == "absent" {
        count(world, ProbesASecond, second);
    } else if url.starts_with(OUTPUTS) {
        match call {
            StoreCall::Publish { .. } => count(world, CopiesALeader, world.times_seen(Seen::Takeover)),
            _ => count(world, OutputRequestsAnAttempt, attempt),
        }
    } else {
        count(world, OtherRequestsAnAttempt, attempt);
        if path.contains("/graph/") || path.contains("/checkpoints") {
            count(world, SavedStateRequestsASecond, second);
        }
    }
}

pub fn coordinator_hears(world: &World, message: &ToCoordinator) {
    count(world, MessagesASecond, world.now().as_secs());
    if let ToCoordinator::Report(report @ Report { work: Some(_), .. }) = message {
        let about_files = || channel::encode(&report.files).len() as u64;
        note(world, BytesInAReport, || channel::encode(message).len() as u64 - about_files());
        note(world, BytesAboutFiles, about_files);
    }
}

pub fn coordinator_says(world: &World, message: &FromCoordinator) {
    count(world, MessagesASecond, world.now().as_secs());
    if let FromCoordinator::Directive(Directive { assignment: Some(assignment), files, .. }) = message {
        let about_files = || channel::encode(&(files, &assignment.plan.resume_from)).len() as u64;
        note(world, BytesToAWorker, || channel::encode(message).len() as u64 - about_files());
        note(world, BytesAboutFiles, about_files);
    }
}

pub fn linked(world: &World, links: usize) {
    note(world, LinksOfAWorker, || links as u64);
}

pub(super) fn transferring(world: &World, members: usize) {
    note(world, TransfersAtOnce, || members as u64);
}

fn count(world: &World, measure: Measure, period: u64) {
    note(world, measure, || {
        let counted = &mut world.checks.load.counts.borrow_mut()[measure as usize];
        *counted = (period, if counted.0 == period { counted.1 + 1 } else { 1 });
        counted.1
    });
}

fn note(world: &World, measure: Measure, value: impl FnOnce() -> u64) {
    if world.scenario.theme != Theme::Wide || world.scenario.has_one_silence {
        return;
    }
    let (value, peak) = (value(), &mut world.checks.load.peaks.borrow_mut().0[measure as usize]);
    *peak = value.max(*peak);
    let bound = measure.bound(world.scenario.clusters[0].worker_memory_bytes.len() as u64);
    if value > bound {
        judge(world, Err(format!("{measure:?} reaches {value}, over its bound of {bound}")));
    }
}
