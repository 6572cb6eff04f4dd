//! What strict and settling supersteps have in common: how one begins and ends, and what a snapshot must wait for.
//!
//! Invariant: a computation is neither saved nor finished until all members have taken in all that was sent.

use std::ops::Range;
use std::sync::Arc;

use lockstep_net::Mesh;
use lockstep_program::{NamedColumn, Output, Program};
use lockstep_protocol::Span;

use crate::barrier::Tally;
use crate::{Computation, Plan, Position, ReadPieces, Result, Snapshot, Step, Survivor};

/// One way to call a program and to deliver its messages. It holds this member's vertices and their mail.
pub(crate) trait Engine<P: Program>: Send + Sync {
    /// Runs one round of the mesh, with `vote` in its note, and advances `tally` by the notes of all.
    fn step(&mut self, mesh: &Mesh, tally: &mut Tally<P>, vote: &dyn Fn() -> bool) -> Result<Step>;

    /// Takes in what crossed the last barrier, as the next step would, and counts the last superstep's messages
    /// to this member.
    fn take_in(&mut self) -> Result<u64>;

    /// The snapshot's header ends with the tally's.
    fn snapshot(&self, tally_header: Vec<u8>) -> Result<Snapshot>;

    /// Gives the tally's part of the `header`.
    fn restore<'a>(&mut self, header: &'a [u8], read: &ReadPieces) -> Result<&'a [u8]>;

    /// This and the next two are as in [`Computation`]. An engine that keeps no log has nothing to do for them.
    fn suspend(&mut self) -> Option<Survivor> {
        None
    }

    /// `first` is the superstep that all shards stand at. Returns `None` if the engine keeps no log.
    fn resume(&mut self, _: &Mesh, _first: u64, _: &mut Option<Survivor>) -> Result<Option<usize>> {
        Ok(None)
    }

    fn prune_log(&mut self, _first: u64) {}

    /// Of one of the plan's shards.
    fn values(&self, shard: usize) -> &[P::Value];
}

pub(crate) struct Supersteps<P: Program> {
    program: Arc<P>,
    tally: Tally<P>,
    engine: Box<dyn Engine<P>>,
}

impl<P: Program> Supersteps<P> {
    pub fn new(program: Arc<P>, plan: &Plan, engine: Box<dyn Engine<P>>) -> Self {
        Supersteps { program, tally: Tally::new(plan), engine }
    }

    /// For when no next barrier will check what the last superstep delivered.
    fn reconcile(&mut self, mesh: &Mesh) -> Result<()> {
        self.tally.close(mesh, self.engine.take_in()?)
    }
}

impl<P: Program> Computation for Supersteps<P> {
    fn position(&self) -> Position {
        self.tally.position
    }

    fn step(&mut self, mesh: &Mesh, vote: &dyn Fn() -> bool) -> Result<Step> {
        self.tally.begin();
        let step = self.engine.step(mesh, &mut self.tally, vote)?;
        if self.tally.position.finished {
            self.reconcile(mesh)?;
        }
        Ok(step)
    }

    fn latest_costs(&self) -> &[Span] {
        &self.tally.latest_costs
    }

    fn aggregators(&self) -> Vec<(String, String)> {
        self.tally.aggregators(&self.program)
    }

    fn snapshot(&mut self, mesh: &Mesh) -> Result<Snapshot> {
        self.tally.begin();
        // The last superstep has seen to it.
        if !self.tally.position.finished {
            self.reconcile(mesh)?;
        }
        self.engine.snapshot(self.tally.header())
    }

    fn restore(&mut self, header: &[u8], read: &ReadPieces) -> Result<()> {
        self.tally.restore(self.engine.restore(header, read)?)
    }

    fn suspend(mut self: Box<Self>) -> Option<Survivor> {
        self.engine.suspend()
    }

    fn resume(&mut self, mesh: &Mesh, survivor: &mut Option<Survivor>) -> Result<Option<usize>> {
        let behind = self.engine.resume(mesh, self.tally.position.superstep, survivor)?;
        *survivor = None;
        Ok(behind)
    }

    fn prune_log(&mut self, first: u64) {
        self.engine.prune_log(first);
    }

    fn results(&self, shard: usize, vertices: Range<usize>) -> Vec<NamedColumn> {
        P::Value::columns(&self.engine.values(shard)[vertices])
    }
}
