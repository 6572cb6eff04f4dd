//! Which checkpoint the workers are to erasure-code across their machines, and when.
//!
//! One checkpoint is protected at a time. The work is finished even if newer ones arrive meanwhile, unless a worker outside the
//! attempt fails at it. Repair after a loss is the same work, since the orders name only the fragments that are missing.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{CheckpointName, Incarnation, Protect, TransferFailure};

use super::catalogue::Catalogue;
use super::levels::{Levels, Urgency};
use crate::Tick;
use crate::io::Io;

/// A small job takes checkpoints faster than their files are worth spreading, so a protection is followed by a rest this many
/// times as long.
const REST_FACTOR: u32 = 3;

/// A large job's members space their checkpoints by the cost of protection. A longer rest would only let those grow stale.
const LONGEST_REST: Duration = Duration::from_secs(1);

/// A worker that its peers fail to deliver to for this many failure timeouts gets no fragments. By then a sender that is
/// itself cut off has been evicted.
const UNDELIVERED_TIMEOUTS: u32 = 2;

/// Such a worker is tried again after this many failure timeouts.
const AVOIDED_TIMEOUTS: u32 = 12;

#[derive(Default)]
pub(super) struct Protection {
    /// The checkpoint that is being protected, and since when.
    target: Option<(CheckpointName, Tick)>,
    rest_ends: Tick,
    /// How long the last protection took.
    pub last_took: Option<Duration>,
    /// By address, since when deliveries have failed.
    failing_since: BTreeMap<String, Tick>,
    /// By address, until when a worker gets no fragments.
    avoided_until: BTreeMap<String, Tick>,
}

impl Protection {
    pub fn target(&self) -> Option<CheckpointName> {
        self.target.map(|(name, _)| name)
    }

    pub fn avoids(&self, address: &str) -> bool {
        self.avoided_until.contains_key(address)
    }

    /// Returns each order with the worker that is to get it.
    pub fn step(
        &mut self,
        io: &Io,
        catalogue: &Catalogue,
        levels: Levels,
        urgency: Urgency,
        longest_rest: Duration,
    ) -> Vec<(Incarnation, Protect)> {
        if let Some((_, began)) = self.target.take_if(|(name, _)| Some(*name) <= levels.protected) {
            let took = *self.last_took.insert(io.now() - began);
            self.rest_ends = io.now() + (took * REST_FACTOR).min(longest_rest).min(LONGEST_REST);
        }
        let is_overtaken = |name| urgency == Urgency::Final && Some(name) < levels.local;
        self.target.take_if(|&mut (name, _)| is_overtaken(name) || !catalogue.is_readable(name));
        if self.target.is_none()
            && levels.local > levels.protected
            && (urgency != Urgency::Routine || levels.protected.is_none() || io.has_reached(self.rest_ends))
        {
            self.target = levels.local.map(|name| (name, io.now()));
        }
        self.target().map(|name| catalogue.protection(name, |_| true)).unwrap_or_default()
    }

    /// The members reach each other, but any other worker may be cut off from all. So its failures are held against nobody
    /// while the job computes, and make the target yield to a newer checkpoint, of which the members have every segment.
    pub fn note_failures(
        &mut self,
        now: Tick,
        catalogue: &Catalogue,
        (levels, urgency): (Levels, Urgency),
        failure_timeout: Duration,
    ) {
        let (target, mut undelivered) = (self.target(), Vec::new());
        for (worker, files) in catalogue.reports() {
            for (_, failure) in files.failures.iter().filter(|(it, _)| Some(it.checkpoint) == target) {
                let is_member = catalogue.record.members().iter().any(|it| it.worker == *worker);
                if !is_member && target < levels.local {
                    self.target = None;
                } else if let TransferFailure::Undelivered(addresses) = failure
                    && (is_member || urgency != Urgency::Routine)
                {
                    undelivered.extend(addresses);
                }
            }
        }
        let since = |address: &String| (address.clone(), *self.failing_since.get(address).unwrap_or(&now));
        self.failing_since = undelivered.into_iter().map(since).collect();
        self.avoided_until.retain(|_, until| now < *until);
        let has_lasted =
            |_: &String, since: &mut Tick| now - *since >= UNDELIVERED_TIMEOUTS * failure_timeout;
        for (address, _) in self.failing_since.extract_if(.., has_lasted) {
            tracing::warn!(
                "the worker at {address} gets no fragments for now, since its peers cannot deliver them"
            );
            self.avoided_until.insert(address, now + AVOIDED_TIMEOUTS * failure_timeout);
        }
    }
}
