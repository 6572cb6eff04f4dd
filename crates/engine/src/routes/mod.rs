//! Shortest routes from many sources, for `--pairs` and `--each-source`.
//!
//! Where the graph fits each member, the members copy it (`replica.rs`) and divide the sources among their threads (`whole.rs`).
//! Otherwise they search the divided graph from one source after another (`divided.rs`). Both ways give the same bits, and leave
//! each answer with its target's shard (`answers.rs`).
//!
//! A job keeps to its way. A partition's snapshot has its answers, followed by the state of any search of the divided graph.

mod answers;
mod dijkstra;
mod divided;
mod findings;
mod query;
mod replica;
mod replicate;
mod sharing;
mod whole;

use std::ops::Range;
use std::sync::Arc;

use lockstep_net::Mesh;
use lockstep_program::{Routes, Rows, VertexId, reserve_memory};
use lockstep_protocol::{Position, Span, Summary};
use serde::{Deserialize, Serialize};

use self::divided::Divided;
pub use self::divided::PairSearch;
use self::findings::Findings;
pub use self::query::{End, Query};
pub use self::replica::{Replica, ReplicaKey};
pub use self::sharing::ReplicaRoom;
use self::whole::Whole;
use crate::barrier::GlobalState;
use crate::snapshot::{Snapshotter, read_shard};
use crate::{Computation, Error, Plan, ReadPieces, Result, Settings, Step, WritePieces, parallel_map};

/// A header begins so. Any other computation's begins with its superstep, which never takes so many bytes.
const MARK: &[u8] = &[0xff; 11];
/// An id of a path takes up to this much while its batch is written.
const WRITTEN_ID_BYTES: usize = 96;

pub struct Routing {
    findings: Findings,
    way: Way,
}

enum Way {
    Whole(Whole),
    Divided(Divided),
    /// It only takes up the snapshot of a finished job.
    Finished(GlobalState<PairSearch>),
}

/// How the job that has taken a snapshot searches.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum SavedWay {
    Whole,
    Divided,
    Finished,
}

/// The header of the way's own state follows this.
#[derive(Serialize, Deserialize)]
struct Header {
    way: SavedWay,
    query_digest: u64,
    /// Only a finished job saves them, since it no longer reads its query.
    sources: Vec<VertexId>,
    is_done: Vec<bool>,
}

impl SavedWay {
    /// Returns `None` if the snapshot with this `header` is not of a [`Routing`].
    pub fn of(header: &[u8]) -> Option<SavedWay> {
        postcard::take_from_bytes(header.strip_prefix(MARK)?).ok().map(|(way, _)| way)
    }
}

impl Routing {
    /// Returns `None` if that does not fit or pay. All members call this together.
    pub fn on_whole_graph(
        mesh: &Mesh,
        plan: Arc<Plan>,
        routes: Routes,
        query: &mut Query,
        room: ReplicaRoom,
    ) -> Result<Option<Routing>> {
        let findings = Findings::new(plan, routes, std::mem::take(query));
        let Some(whole) = sharing::start_whole(mesh, &findings, room)? else {
            *query = findings.query;
            return Ok(None);
        };
        Ok(Some(Routing { findings, way: Way::Whole(whole) }))
    }

    /// The `query` must be of pairs.
    pub fn on_divided_graph(
        plan: Arc<Plan>,
        routes: Routes,
        query: Query,
        settings: Settings,
    ) -> Result<Routing> {
        let findings = Findings::new(plan.clone(), routes, query);
        Ok(Routing { way: Way::Divided(Divided::new(findings.program.clone(), plan, settings)?), findings })
    }

    /// Returns one that can only be restored from a [finished](SavedWay::Finished) snapshot.
    pub fn finished(plan: Arc<Plan>, routes: Routes) -> Routing {
        let way = Way::Finished(GlobalState::new(&plan));
        Routing { findings: Findings::new(plan, routes, Query::default()), way }
    }

    fn global(&self) -> &GlobalState<PairSearch> {
        match &self.way {
            Way::Whole(Whole { global, .. }) | Way::Finished(global) => global,
            Way::Divided(divided) => &divided.supersteps.global,
        }
    }

    fn sort_if_finished(&mut self) -> Result<()> {
        let all = self.position().finished.then_some(&mut self.findings.answers).into_iter().flatten();
        let most_ids = parallel_map(all, |(), answers| {
            answers.get_mut().sort();
            Ok(answers.get_mut().most_path_ids())
        })?;
        reserve_memory(most_ids.into_iter().max().unwrap_or(0) * WRITTEN_ID_BYTES);
        Ok(())
    }
}

impl Computation for Routing {
    fn position(&self) -> Position {
        self.global().position
    }

    fn step(&mut self, mesh: &Mesh, vote: &dyn Fn() -> bool) -> Result<Step> {
        let findings = &mut self.findings;
        let step = match &mut self.way {
            Way::Whole(whole) => whole.step(mesh, findings, vote)?,
            Way::Divided(divided) => {
                let search = findings.is_done.partition_point(|&is_done| is_done);
                let add = |shard: usize, answer, path| findings.answers[shard].lock().add(answer, path);
                let (step, has_ended) = divided.step(mesh, (&findings.query, search), vote, add)?;
                has_ended.then(|| findings.mark_done(search)).transpose()?;
                step
            }
            Way::Finished(_) => unreachable!("a finished job takes no step"),
        };
        self.sort_if_finished().map(|()| step)
    }

    fn latest_costs(&self) -> &[Span] {
        &self.global().latest_costs
    }

    fn aggregators(&self) -> Vec<(String, String)> {
        vec![("sources left".into(), self.findings.pending().count().to_string())]
    }

    fn save(&mut self, mesh: &Mesh, write: &WritePieces) -> Result<Vec<u8>> {
        let (finished, Findings { plan, query, sources, is_done, answers, .. }) =
            (self.position().finished, &self.findings);
        Snapshotter { plan, write, dropped_bits: 0 }.take(Vec::new(), |shard, out| {
            answers[shard].lock().save(out);
            Vec::new()
        })?;
        let (way, rest) = match &mut self.way {
            Way::Divided(divided) if !finished => (SavedWay::Divided, divided.supersteps.save(mesh, write)?),
            Way::Divided(Divided { supersteps: crate::supersteps::Supersteps { global, .. }, .. })
            | Way::Whole(Whole { global, .. })
            | Way::Finished(global) => {
                global.begin();
                (if finished { SavedWay::Finished } else { SavedWay::Whole }, global.header())
            }
        };
        let sources = if finished { sources.to_vec() } else { Vec::new() };
        let header = Header { way, query_digest: query.digest(), sources, is_done: is_done.clone() };
        Ok([MARK, &postcard::to_stdvec(&header).expect("a header is plain data"), &rest].concat())
    }

    fn restore(&mut self, header: &[u8], read: &ReadPieces) -> Result<()> {
        let misfit = || Error::misfit("a checkpoint's header");
        let decoded = header.strip_prefix(MARK).and_then(|it| postcard::take_from_bytes(it).ok());
        let (Header { way, query_digest, sources, is_done }, rest) = decoded.ok_or_else(misfit)?;
        let findings = &mut self.findings;
        match way {
            SavedWay::Finished => findings.sources = sources.into(),
            _ if query_digest != findings.query.digest() => return Err(Error::input_changed()),
            _ => {}
        }
        findings.is_done =
            Some(is_done).filter(|it| it.len() == findings.sources.len()).ok_or_else(misfit)?;
        let plan = &*findings.plan;
        let read_beyond_answers: &ReadPieces = &|partition, take| {
            let shard = plan.shard_index(partition).expect("a member restores its own shards");
            // A restore that finds a segment unreadable is tried again from the start.
            *findings.answers[shard].lock() = Default::default();
            read_shard(
                read,
                &plan.shards[shard],
                |input| findings.take(shard, input),
                |it| take(it).map(Some),
            )
        };
        match (&mut self.way, way) {
            (Way::Divided(divided), SavedWay::Divided) => {
                divided.turn_to(findings.is_done.partition_point(|&is_done| is_done));
                divided.supersteps.restore(rest, read_beyond_answers)?;
            }
            (Way::Whole(Whole { global, .. }), SavedWay::Whole)
            | (Way::Finished(global), SavedWay::Finished) => {
                global.restore(rest)?;
                parallel_map(&plan.shards, |(), shard| {
                    read_beyond_answers(shard.id, &mut |_| Err(misfit()))
                })?;
            }
            _ => return Err(misfit()),
        }
        self.sort_if_finished()
    }

    fn results(&self, shard: usize, vertices: Range<usize>) -> Rows {
        let Findings { answers, routes, sources, .. } = &self.findings;
        answers[shard].lock().results(vertices, routes, sources)
    }

    fn batches(&self, shard: usize, most_rows: usize) -> Box<dyn Iterator<Item = Range<usize>> + '_> {
        let (answers, vertices) =
            (self.findings.answers[shard].lock(), self.findings.plan.shards[shard].ids.len());
        Box::new(Vec::from_iter(answers.batches(vertices, most_rows)).into_iter())
    }

    fn heap_bytes(&self) -> u64 {
        self.findings.answers.iter().map(|answers| answers.lock().heap_bytes()).sum()
    }

    /// The searches to come are taken to be like those so far.
    fn growth(&self, held_bytes: u64) -> Option<u64> {
        let all = self.findings.is_done.len() as u64;
        let done = all - self.findings.pending().count() as u64;
        Some(held_bytes.div_ceil(done.max(1)).saturating_mul(all).max(1))
    }

    fn summary(&self) -> Summary {
        Summary::default()
    }
}
