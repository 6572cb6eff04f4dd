//! Reads a shard's messages vertex by vertex, each vertex's in their own order, whether they lie in runs or in memory.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use lockstep_program::Datum;

use super::sorter::{Merge, Room, Run, Sorter};
use super::unsorted::{ByVertex, Locate};
use crate::Result;

/// What a sorter has come to.
#[derive(Default)]
pub(crate) struct Sorted<M> {
    runs: Vec<Arc<Run>>,
    /// These have had room to stay as they came, and so are in no run.
    loose: ByVertex<M>,
    _room: Option<Room>,
}

/// It must be asked for every vertex that has messages, in ascending order. It ends early on an error, which
/// [`Self::finish`] gives.
pub(crate) struct SortedReader<M> {
    merge: Merge<M>,
    rest: Sorted<M>,
    /// These are one vertex's messages, apart from those in runs.
    group: Vec<M>,
}

impl<M: Datum> Sorter<M> {
    /// Returns all messages for a reader that takes them at once, so that the buffer need not become a run.
    pub fn into_sorted(self, locate: Locate) -> Result<Sorted<M>> {
        Ok(Sorted { runs: self.runs, loose: self.buffer.group(locate)?, _room: self.room })
    }
}

impl<M: Datum> Sorted<M> {
    pub fn of_runs(runs: Vec<Arc<Run>>) -> Self {
        Sorted { runs, ..Sorted::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.loose.next_vertex().is_none()
    }

    /// The sorter must have been sealed.
    pub fn runs(&self) -> Vec<Arc<Run>> {
        assert!(self.loose.next_vertex().is_none(), "all messages are in runs");
        self.runs.clone()
    }

    pub fn into_reader(mut self) -> SortedReader<M> {
        SortedReader { merge: Merge::new(std::mem::take(&mut self.runs)), rest: self, group: Vec::new() }
    }
}

impl<M: Datum> SortedReader<M> {
    pub fn next_vertex(&self) -> Option<u32> {
        self.merge.next_vertex().into_iter().chain(self.rest.loose.next_vertex()).min()
    }

    /// Hands `read` the messages of a `vertex`, among which are those that `add` appends. Those left unread are dropped.
    #[inline]
    pub fn read<T>(
        &mut self,
        vertex: u32,
        add: impl FnOnce(&mut Vec<M>),
        read: impl FnOnce(&mut dyn Iterator<Item = M>) -> T,
    ) -> T {
        self.rest.loose.take(vertex, &mut self.group);
        add(&mut self.group);
        self.group.sort_unstable_by(M::order);
        let mut group = self.group.drain(..);
        if self.merge.next_vertex() != Some(vertex) {
            return read(&mut group);
        }
        let mut both = std::iter::from_fn(|| match (self.merge.peek_for(vertex), group.as_slice().first()) {
            (Some(in_run), Some(loose)) if loose.order(in_run).is_lt() => group.next(),
            (Some(_), _) => self.merge.next().map(|(_, message)| message),
            (None, _) => group.next(),
        });
        let outcome = read(&mut both);
        both.for_each(drop);
        outcome
    }

    /// Hands itself to `read`, which calls a program. If messages were missing, that is the error, even if the program
    /// has panicked for the lack of them.
    pub fn read_by<T>(mut self, read: impl FnOnce(&mut Self) -> T) -> Result<T> {
        let outcome = catch_unwind(AssertUnwindSafe(|| read(&mut self)));
        self.finish().map(|()| outcome.unwrap_or_else(|panic| resume_unwind(panic)))
    }

    pub fn has_failed(&self) -> bool {
        self.merge.has_failed() || self.rest.loose.check().is_err()
    }

    pub fn finish(self) -> Result<()> {
        self.merge.finish().and(self.rest.loose.check())
    }
}
