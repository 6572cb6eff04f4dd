//! Notices that a task waits for a folder which answers none of its calls.
//!
//! A request to a bucket ends in an error, which the task then shows. A call to a dead mount never ends.

use lockstep_protocol::Place;
use std::collections::BTreeMap;
use std::time::Duration;

use super::operation::{Operation, OperationId};
use crate::Tick;

const NOTABLE_SILENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Silence {
    /// The calls that were awaited and unanswered at the last look, each with its folder.
    calls: Vec<(OperationId, String)>,
    since: Tick,
}

impl Silence {
    pub fn begin(
        &mut self,
        now: Tick,
        is_pending: impl Fn(OperationId) -> bool,
        id: OperationId,
        operation: &Operation,
    ) {
        if let Operation::Store { place: Place { url, .. }, .. } = operation
            && url.starts_with('/')
        {
            self.review(now, is_pending);
            self.calls.push((id, url.clone()));
        }
    }

    pub fn complaint(
        &mut self,
        now: Tick,
        is_pending: impl Fn(OperationId) -> bool,
        advanced_at: &BTreeMap<OperationId, Tick>,
    ) -> Option<String> {
        self.review(now, is_pending);
        let (_, url) = self.calls.first()?;
        let since =
            self.calls.iter().filter_map(|(id, _)| advanced_at.get(id).copied()).fold(self.since, Tick::max);
        (now - since > NOTABLE_SILENCE).then(|| format!("{url} does not answer"))
    }

    fn review(&mut self, now: Tick, is_pending: impl Fn(OperationId) -> bool) {
        let before = self.calls.len();
        self.calls.retain(|(id, _)| is_pending(*id));
        if before == 0 || self.calls.len() < before {
            self.since = now;
        }
    }
}
