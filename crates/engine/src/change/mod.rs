//! Topology mutation: supersteps on a graph that the program changes at barriers.
//!
//! A change decides each vertex's fate (`fates.rs`), and writes the new graph out as a list of edges (`rewrite.rs`). The executor
//! loads and plans that as it does an input, and the values and messages follow their vertices (`records.rs`). Vertices that leave
//! are *retired*. The job's end retires all the rest, and maps the results back to the input's vertices (`history.rs`).
//!
//! Invariant: the changed graph and the retired vertices are state, and every snapshot has them by partition (`saved.rs`). A change
//! is part of its superstep. So recovery, moves and the coordinator need to know nothing of it.

mod fates;
mod history;
mod records;
mod rewrite;
mod saved;

use std::ops::Range;
use std::sync::Arc;

use lockstep_net::Mesh;
use lockstep_program::{Program, Rows, host};
use lockstep_protocol::{Span, Summary};

use self::fates::Fates;
use self::history::Generation;
use self::records::Records;
use self::saved::Restored;
use crate::barrier::GlobalState;
use crate::change_log::ChangeLog;
use crate::snapshot::Rounding;
use crate::strict::Strict;
use crate::supersteps::{Engine, Supersteps};
use crate::{
    Admitted, CallScope, Compression, Computation, Error, GraphLoader, PageBuffer, Plan, Position,
    ProgramInfo, ReadPieces, Result, Settings, Step, Watched, WritePieces, bits, parallel_calls,
};

const NO_ERROR: &str = "a computation is not used after an error";

type Current<P> = Supersteps<P, Strict<P>>;

pub(crate) struct Changing<P: Program> {
    program: Arc<P>,
    program_info: ProgramInfo,
    /// This has only the vertices.
    input: Arc<Plan>,
    loader: Box<dyn GraphLoader>,
    settings: Settings,
    /// These run on the present graph. There are none while it changes.
    current: Option<Current<P>>,
    /// This is `None` while the present graph is the input.
    history: Option<Vec<Generation<P::Value>>>,
    restored: Option<Restored>,
}

/// The values and the messages of each shard, by the ids of their vertices.
type Carried<P> = (Vec<Records<<P as Program>::Value>>, Vec<Records<<P as Program>::Message>>);

impl<P: Program> Changing<P> {
    pub fn new(
        program: Arc<P>,
        program_info: ProgramInfo,
        plan: Arc<Plan>,
        mut settings: Settings,
    ) -> Result<Self> {
        let mut changing = Changing {
            input: Arc::new(plan.only_vertices()?),
            loader: settings.loader.take().expect("a program that changes its graph is given a loader"),
            settings: settings.for_another_graph(),
            current: None,
            history: None,
            restored: None,
            program,
            program_info,
        };
        changing.current = Some(changing.start(GlobalState::new(&plan), plan, settings)?);
        Ok(changing)
    }

    fn current(&self) -> &Current<P> {
        self.current.as_ref().expect(NO_ERROR)
    }

    fn start(&self, mut global: GlobalState<P>, plan: Arc<Plan>, settings: Settings) -> Result<Current<P>> {
        let rounding = CallScope::Building.run(|| Rounding::new(&*self.program, settings.compression));
        let engine = Box::new(Strict::new(self.program.clone(), plan.clone(), settings)?);
        global.vertex_count = plan.vertices;
        let mut current = Supersteps::new(self.program.clone(), plan, engine, rounding);
        current.global = global;
        Ok(current)
    }

    /// Goes on in another graph, whose vertices are awake and have no values yet.
    fn enter(&mut self, global: GlobalState<P>, admitted: Admitted) -> Result<&mut Current<P>> {
        let Admitted { plan, compression, has_memory_for_index } = admitted;
        let current = self.start(
            global,
            plan,
            Settings { compression, has_memory_for_index, ..self.settings.for_another_graph() },
        )?;
        Ok(self.current.insert(current))
    }

    fn retired_bytes(&self) -> u64 {
        let pages = self.history.iter().flatten().flatten().flat_map(|records| &records.pages);
        pages.map(|page| page.len() as u64).sum()
    }

    /// This is no part of a restore, because that must not wait for peers.
    fn plan_if_restored(&mut self, mesh: &Mesh) -> Result<()> {
        let Some(Restored { header, graph, retired, pieces }) = self.restored.take() else { return Ok(()) };
        let (global, ..) = self.leave();
        self.history =
            Some(retired.into_iter().map(|it| it.into_iter().map(Records::of).collect()).collect());
        let (admitted, input) = (self.loader.plan(mesh, graph, self.retired_bytes())?, self.input.clone());
        self.enter(global, admitted)?.restore(&header, &|partition, take| {
            let (shard, mut buffer) =
                (input.shard_index(partition).expect("it was read"), PageBuffer::default());
            pieces[shard].iter().try_for_each(|piece| take(piece.read(&mut buffer)?))
        })
    }

    /// Ends the supersteps on the present graph.
    fn leave(&mut self) -> (GlobalState<P>, Arc<Plan>, Watched<Box<Strict<P>>>) {
        let Supersteps { global, plan, engine, .. } = self.current.take().expect(NO_ERROR);
        // The executor keeps the input's partitions for a recovery.
        plan.shards.iter().for_each(|shard| shard.partition.forget_indexes());
        (global, plan, engine)
    }

    /// Applies the last superstep's changes. If the job has finished, all vertices leave the graph.
    fn change(&mut self, mesh: &Mesh) -> Result<()> {
        let (mut global, plan, engine) = self.leave();
        let (carried, logs) = put_aside(&plan, engine)?;
        let old = { plan }.only_vertices()?;
        let (superstep, ids) = (global.position.superstep - 1, old.signedness);
        let unknown = &|id| Error::fatal(host::unknown_in_change(ids.number(id), superstep));
        let mut fates = Fates::agree(mesh, &old, &logs, self.settings.for_another_graph(), unknown)?;
        if global.position.finished {
            fates.iter_mut().for_each(|fates| fates.removed = bits::all(fates.groups.len()));
        }
        let rewrite =
            || rewrite::rewrite(mesh, &old, &self.program_info, &*self.loader, logs, &fates, unknown);
        let edges = global.has_changes.then(rewrite).transpose()?.unwrap_or_default();
        let ((values, messages), retired) = follow_fates::<P>(&{ old }, carried, fates)?;

        let own = (edges.iter().any(|log| log.items > 0), retired.iter().any(|it| !it.pages.is_empty()));
        let (any_stay, any_retire) = mesh.all_reduce(own, |a, b| (a.0 || b.0, a.1 || b.1))?;
        self.history.get_or_insert_default().extend(any_retire.then_some(retired));
        if !any_stay {
            global.position.finished = true;
            return self.map_back(mesh, global);
        }

        let graph = self.loader.load(mesh, edges, self.retired_bytes())?;
        let admitted = self.loader.plan(mesh, graph, self.retired_bytes())?;
        let plan = admitted.plan.clone();
        let values = Records::deliver(mesh, &plan, &{ values })?;
        let messages = Records::deliver(mesh, &plan, &{ messages })?;
        let engine = &mut self.enter(global, admitted)?.engine;
        parallel_calls(
            plan.shards.iter().zip(values).zip(engine.values_mut()),
            |(), ((shard, moved), values)| {
                moved.for_each(shard, &mut |vertex, value| {
                    values[vertex] = value;
                    Ok(())
                })
            },
        )?;
        engine.fill_inboxes(messages, |shard, messages, push| messages.for_each(shard, push))
    }

    fn map_back(&mut self, mesh: &Mesh, global: GlobalState<P>) -> Result<()> {
        let (program, input, history) = (self.program.clone(), self.input.clone(), self.history.take());
        self.loader.admit_results(&input)?;
        let current = self.enter(
            global,
            Admitted { plan: input.clone(), compression: Compression::NONE, has_memory_for_index: false },
        )?;
        history::expand(mesh, &*program, &input, history.unwrap_or_default(), current.engine.values_mut())
    }
}

/// Moves the state of the vertices to pages, so that the change has its memory.
fn put_aside<P: Program>(
    plan: &Plan,
    mut engine: Watched<Box<Strict<P>>>,
) -> Result<(Carried<P>, Vec<ChangeLog>)> {
    let by_shard = engine.drain(|shard, values, messages, log| {
        let mut carried = (Records::default(), Records::default());
        shard.ids.iter().zip(values).try_for_each(|(id, value)| carried.0.push(id, value, &plan.pager))?;
        for (vertex, message) in messages {
            carried.1.push(shard.ids.get(vertex as usize), &message, &plan.pager)?;
        }
        carried.0.close(&plan.pager)?;
        carried.1.close(&plan.pager).map(|()| (carried, log))
    })?;
    Ok(by_shard.into_iter().unzip())
}

/// Retires the vertices that leave, and readdresses their messages.
fn follow_fates<P: Program>(
    plan: &Plan,
    (values, messages): Carried<P>,
    fates: Vec<Fates>,
) -> Result<(Carried<P>, Generation<P::Value>)> {
    let (shards, pager) = (plan.shards.iter().zip(fates).zip(values.into_iter().zip(messages)), &plan.pager);
    let by_shard = parallel_calls(shards, |(), ((shard, fates), (values, messages))| {
        let (mut staying, mut forwarded, mut retired) =
            (Records::default(), Records::default(), Records::default());
        let vertex_of = |id| shard.ids.find(0, id).expect("the record is the shard's");
        values.for_each(&mut |id, value| match vertex_of(id) {
            vertex if fates.heir(vertex) == Some(id) => staying.push(id, &value, pager),
            vertex => retired.push(id, &(fates.groups[vertex], value), pager),
        })?;
        messages.for_each(&mut |id, message| {
            fates.heir(vertex_of(id)).map_or(Ok(()), |heir| forwarded.push(heir, &message, pager))
        })?;
        staying.close(pager)?;
        forwarded.close(pager)?;
        retired.close(pager).map(|()| ((staying, forwarded), retired))
    })?;
    Ok(by_shard.into_iter().unzip())
}

impl<P: Program> Computation for Changing<P> {
    fn position(&self) -> Position {
        self.current().position()
    }

    fn step(&mut self, mesh: &Mesh, vote: &dyn Fn() -> bool) -> Result<Step> {
        self.plan_if_restored(mesh)?;
        let current = self.current.as_mut().expect(NO_ERROR);
        let step = current.step(mesh, vote)?;
        if current.global.has_changes || (current.position().finished && self.history.is_some()) {
            self.change(mesh)?;
        }
        Ok(step)
    }

    fn latest_costs(&self) -> &[Span] {
        self.current().latest_costs()
    }

    fn aggregators(&self) -> Vec<(String, String)> {
        self.current().aggregators()
    }

    fn save(&mut self, mesh: &Mesh, write: &WritePieces) -> Result<Vec<u8>> {
        self.plan_if_restored(mesh)?;
        let current = self.current.as_mut().expect(NO_ERROR);
        let Some(history) = &self.history else { return current.save(mesh, write) };
        let plan = current.plan.clone();
        let retired = |shard: usize| history.iter().map(|generation| &generation[shard].pages[..]).collect();
        let header = current.save(mesh, &saved::with_graph(&plan, retired, write))?;
        Ok([header, plan.partitioning.to_bytes()].concat())
    }

    fn restore(&mut self, header: &[u8], read: &ReadPieces) -> Result<()> {
        let current = self.current.as_mut().expect(NO_ERROR);
        match current.global.restore(header)? {
            [] => current.restore(header, read),
            partitioning => {
                Restored::read(&self.input, header, partitioning, read).map(|it| self.restored = Some(it))
            }
        }
    }

    fn results(&self, shard: usize, vertices: Range<usize>) -> Rows {
        self.current().results(shard, vertices)
    }

    fn batches(&self, shard: usize, most_rows: usize) -> Box<dyn Iterator<Item = Range<usize>> + '_> {
        self.current().batches(shard, most_rows)
    }

    fn heap_bytes(&self) -> u64 {
        self.current().heap_bytes()
    }

    fn growth(&self, held_bytes: u64) -> Option<u64> {
        self.current().growth(held_bytes)
    }

    fn summary(&self) -> Summary {
        self.current().summary()
    }
}
