//! What strict and settling supersteps have in common: how one begins and ends, and what a snapshot must wait for.
//!
//! Invariant: no inbox is saved, and no computation finished, until all members have taken in all that was sent. A
//! *light* snapshot has no inbox. Its totals count the last superstep's messages as sent but not yet received, which is
//! how a computation that is restored from it knows to send them again. The snapshot of a finished computation has
//! only its values, so either engine can take it up, on a plan that has only the vertices.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use lockstep_net::Mesh;
use lockstep_program::host::report_aggregators;
use lockstep_program::{Datum, Program, Rows};
use lockstep_protocol::{CheckpointId, Span, Summary};

use crate::barrier::GlobalState;
use crate::replay::Barrier;
use crate::snapshot::{Rounding, Snapshotter};
use crate::{
    CallScope, Computation, Error, Plan, Position, ReadPieces, ReplayLog, Result, Step, Watched, WritePieces,
    parallel_map, snapshot,
};

/// One way to call a program and to deliver its messages. It holds this member's vertices and their messages.
pub(crate) trait Engine<P: Program>: Send + Sync {
    /// Runs one round of the mesh, with `vote` in its report, and advances `global` by the reports of all.
    fn step(&mut self, mesh: &Mesh, global: &mut GlobalState<P>, vote: &dyn Fn() -> bool) -> Result<Step>;

    /// Takes in what crossed the last barrier, as the next step would, and counts the last superstep's messages
    /// to this member.
    fn take_in(&mut self) -> Result<u64>;

    /// Writes a snapshot and returns its header, which begins with the global state's.
    fn snapshot(&self, snapshotter: &Snapshotter, global_header: Vec<u8>) -> Result<Vec<u8>>;

    /// Writes a snapshot without inboxes, if all members can regenerate all that they sent in the last superstep.
    fn light_snapshot(
        &self,
        _snapshotter: &Snapshotter,
        _mesh: &Mesh,
        _global_state: &mut GlobalState<P>,
    ) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    /// Sends the messages of `superstep` that were regenerated from a light snapshot, and returns how many all members
    /// sent.
    fn resend(&mut self, _mesh: &Mesh, _superstep: u64) -> Result<u64> {
        Ok(0)
    }

    /// Agrees with all members on a replay, and logs from then on. Returns the barriers of the supersteps to replay.
    fn begin_logging(
        &mut self,
        _: &Mesh,
        _: &Arc<ReplayLog>,
        _resumed: Option<CheckpointId>,
    ) -> Result<Vec<Barrier>> {
        Ok(Vec::new())
    }

    /// Lets a later replay begin at the superstep `first`, which is about to be saved.
    fn begin_stretch(&self, _first: u64) {}

    /// Runs the next superstep for the shards that have yet to, and returns whether it has come to the same `barrier` as before.
    fn replay(&mut self, _: &Mesh, _: &GlobalState<P>, _barrier: &Barrier) -> Result<bool> {
        Ok(false)
    }

    /// `header` is what follows the global state's part.
    fn restore(&mut self, header: &[u8], read: &ReadPieces) -> Result<()>;

    /// Returns the vertices' values in one of the plan's shards.
    fn values(&self, shard: usize) -> &[P::Value];

    /// Returns those of each shard.
    fn values_mut(&mut self) -> Vec<&mut [P::Value]>;
}

pub(crate) struct Supersteps<P: Program, E: Engine<P> + ?Sized> {
    program: Arc<P>,
    pub plan: Arc<Plan>,
    pub global: GlobalState<P>,
    pub engine: Watched<Box<E>>,
    rounding: Rounding,
    /// Whether it was restored from a light snapshot, and its inboxes are still empty.
    must_resend: bool,
}

impl<P: Program, E: Engine<P> + ?Sized> Supersteps<P, E> {
    pub fn new(program: Arc<P>, plan: Arc<Plan>, engine: Box<E>, rounding: Rounding) -> Self {
        let engine = Watched::new(engine);
        Supersteps { program, global: GlobalState::new(&plan), plan, engine, rounding, must_resend: false }
    }

    /// This is no part of a restore, because that may hold a permit of the store, and so must not wait for peers.
    fn resend_if_restored(&mut self, mesh: &Mesh) -> Result<()> {
        if std::mem::take(&mut self.must_resend)
            && self.engine.resend(mesh, self.global.position.superstep - 1)? != self.global.in_flight()
        {
            return Err(Error::misfit("a checkpoint's count of messages"));
        }
        Ok(())
    }

    fn take_snapshot(&mut self, mesh: &Mesh, snapshotter: &Snapshotter) -> Result<Vec<u8>> {
        self.resend_if_restored(mesh)?;
        self.global.begin();
        self.engine.begin_stretch(self.global.position.superstep);
        if self.global.position.finished {
            return snapshotter.take(self.global.header(), |shard, out| {
                out.put_values(self.engine.values(shard));
                Vec::new()
            });
        }
        if self.global.in_flight() > 0
            && let Some(header) = self.engine.light_snapshot(snapshotter, mesh, &mut self.global)?
        {
            return Ok(header);
        }
        self.reconcile(mesh)?;
        self.engine.snapshot(snapshotter, self.global.header())
    }

    /// For when no next barrier will check what the last superstep delivered.
    fn reconcile(&mut self, mesh: &Mesh) -> Result<()> {
        self.global.close(mesh, self.engine.take_in()?)
    }
}

impl<P: Program, E: Engine<P> + ?Sized> Computation for Supersteps<P, E> {
    fn position(&self) -> Position {
        self.global.position
    }

    fn step(&mut self, mesh: &Mesh, vote: &dyn Fn() -> bool) -> Result<Step> {
        self.resend_if_restored(mesh)?;
        self.global.begin();
        let step = self.engine.step(mesh, &mut self.global, vote)?;
        if self.global.position.finished || self.global.has_changes {
            self.reconcile(mesh)?;
        }
        Ok(step)
    }

    fn latest_costs(&self) -> &[Span] {
        &self.global.latest_costs
    }

    fn aggregators(&self) -> Vec<(String, String)> {
        self.global.aggregators(&self.program)
    }

    fn save(&mut self, mesh: &Mesh, write: &WritePieces) -> Result<Vec<u8>> {
        self.take_snapshot(
            mesh,
            &Snapshotter {
                plan: &self.plan.clone(),
                write,
                dropped_bits: self.rounding.dropped_bits(mesh, self.plan.vertices),
            },
        )
    }

    fn restore(&mut self, header: &[u8], read: &ReadPieces) -> Result<()> {
        let header = self.global.restore(header)?;
        if !self.global.position.finished {
            self.must_resend = self.global.in_flight() > 0;
            return self.engine.restore(header, read);
        }
        parallel_map(self.plan.shards.iter().zip(self.engine.values_mut()), |(), (shard, values)| {
            let take =
                |mut piece: &[u8]| snapshot::take_values(&mut piece, values).filter(|()| piece.is_empty());
            snapshot::read_shard(read, shard, take, |_| Ok(None))
        })
        .map(drop)
    }

    fn replay(
        &mut self,
        mesh: &Mesh,
        log: &Arc<ReplayLog>,
        resumed: Option<CheckpointId>,
    ) -> Result<Option<Vec<Span>>> {
        let mut spans = Vec::<Span>::new();
        for barrier in self.engine.begin_logging(mesh, log, resumed)? {
            let (began, before) = (Instant::now(), self.global.position);
            self.resend_if_restored(mesh)?;
            if !self.engine.replay(mesh, &self.global, &barrier)? {
                // The plan's histories stay equal at both ends only if every batch is read.
                return self.engine.take_in().map(|_| None);
            }
            self.global.restore(&barrier.header)?;
            let totals = self.global.position.totals;
            // A superstep's bytes are told at the next barrier.
            if let Some(last) = spans.last_mut() {
                last.network_bytes = totals.network_bytes - before.totals.network_bytes;
            }
            spans.push(Span {
                attempt: mesh.attempt(),
                first: before.superstep,
                count: 1,
                computing_seconds: began.elapsed().as_secs_f64(),
                slowest_computing_seconds: began.elapsed().as_secs_f64(),
                active_vertices: barrier.calls,
                messages: totals.messages_sent - before.totals.messages_sent,
                aggregators: self.aggregators().into_iter().map(|(_, value)| value).collect(),
                ..Span::default()
            });
            if self.global.position.finished {
                self.reconcile(mesh)?;
            }
        }
        Ok(Some(spans))
    }

    fn results(&self, shard: usize, vertices: Range<usize>) -> Rows {
        CallScope::Writing
            .run(|| self.program.rows(&self.engine.values(shard)[vertices], self.global.aggregated()))
    }

    fn batches(&self, shard: usize, most_rows: usize) -> Box<dyn Iterator<Item = Range<usize>> + '_> {
        let (values, mut end) = (self.engine.values(shard), 0);
        Box::new(std::iter::from_fn(move || {
            let (first, mut rows) = (end, 0);
            let fits = |value: &&P::Value| {
                rows += self.program.most_rows(value, self.global.aggregated());
                rows <= most_rows
            };
            let count = CallScope::Writing.run(|| values[first..].iter().take_while(fits).count());
            end = values.len().min(first + count.max(1));
            (first < end).then_some(first..end)
        }))
    }

    fn heap_bytes(&self) -> u64 {
        let values = (0..self.plan.shards.len()).flat_map(|shard| self.engine.values(shard));
        CallScope::Data.run(|| values.map(|value| value.heap_bytes() as u64).sum())
    }

    fn growth(&self, held_bytes: u64) -> Option<u64> {
        let (aggregated, vertices) = (self.global.aggregated(), self.plan.own_vertices());
        CallScope::Aggregating.run(|| self.program.growth(aggregated, vertices, held_bytes))
    }

    fn summary(&self) -> Summary {
        let (program, aggregated) = (&*self.program, self.global.aggregated());
        CallScope::Aggregating.run(|| Summary {
            aggregators: report_aggregators(program, aggregated)
                .into_iter()
                .map(|(name, value)| (name, value.into()))
                .collect(),
            converged: program.has_converged(aggregated),
            ..Summary::default()
        })
    }
}
