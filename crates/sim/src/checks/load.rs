//! Counts what a wide cluster asks of the store and the coordinator, and holds each count to its bound.

use lockstep_control::io::{Operation, StoreCall};
use lockstep_protocol::{Beacon, Directive, FromCoordinator, Place, Report, ToCoordinator, channel};

use super::judge;
use crate::coverage::Seen;
use crate::facts::Measure::{self, *};
use crate::scenario::{OUTPUTS, Theme};
use crate::world::World;

pub fn store_asked(world: &World, operation: &Operation) {
    let Operation::Store { place: Place { url, .. }, path, call, .. } = operation else { return };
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
    if world.scenario.theme != Theme::Wide
        || world.scenario.has_one_silence
        || world.scenario.links.have_queues
    {
        return;
    }
    let (value, peak) = (value(), &mut world.checks.load.peaks.borrow_mut().0[measure as usize]);
    *peak = value.max(*peak);
    let bound = measure.bound(world.scenario.clusters[0].worker_memory_bytes.len() as u64);
    if value > bound {
        judge(world, Err(format!("{measure:?} reaches {value}, over its bound of {bound}")));
    }
}
