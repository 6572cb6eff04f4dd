//! What a job's searches are to find, and what they have found so far.

use std::sync::Arc;

use lockstep_program::{Routes, VertexId};
use parking_lot::Mutex;

use super::answers::Answers;
use super::divided::PairSearch;
use super::query::Query;
use crate::{Error, Plan, Result};

pub(super) struct Findings {
    pub plan: Arc<Plan>,
    pub routes: Routes,
    pub program: Arc<PairSearch>,
    /// It is empty in an attempt that only writes.
    pub query: Query,
    /// The id of each search's source.
    pub sources: Arc<[VertexId]>,
    /// All members know this alike of each search.
    pub is_done: Vec<bool>,
    /// These are for each of the plan's shards.
    pub answers: Vec<Mutex<Answers>>,
}

impl Findings {
    pub fn new(plan: Arc<Plan>, routes: Routes, query: Query) -> Findings {
        let sources: Arc<[_]> = query.sources.iter().map(|source| source.id).collect();
        Findings {
            program: Arc::new(PairSearch::from_sources(routes.clone(), plan.signedness, sources.clone())),
            is_done: vec![false; sources.len()],
            answers: plan.shards.iter().map(|_| Mutex::default()).collect(),
            plan,
            routes,
            query,
            sources,
        }
    }

    pub fn pending(&self) -> impl Iterator<Item = usize> {
        (0..self.is_done.len()).filter(|&search| !self.is_done[search])
    }

    pub fn mark_done(&mut self, search: usize) -> Result<()> {
        let is_done = self.is_done.get_mut(search).filter(|is_done| !**is_done);
        is_done.map(|is_done| *is_done = true).ok_or_else(Error::malformed_frame)
    }

    /// Adds encoded answers to one of the plan's shards.
    pub fn take(&self, shard: usize, input: &[u8]) -> Option<()> {
        self.answers[shard].lock().take(input, self.plan.shards[shard].ids.len(), self.sources.len())
    }
}
