//! Divides the sources among the members' threads, each of which searches the whole graph.
//!
//! A superstep is a slice of time, and a search may span many, so no thread waits at a barrier for a longer search than its
//! own. The sources are dealt out at each barrier, by guided self-scheduling.
//!
//! Invariant: a search counts as done from the barrier of the superstep in which all its answers were sent. A snapshot has
//! nothing of the others, which begin again.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use lockstep_graph::bytes::{take_bytes, take_count};
use lockstep_net::Mesh;
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::answers::Answer;
use super::dijkstra::Dijkstra;
use super::divided::PairSearch;
use super::findings::Findings;
use super::replica::Replica;
use crate::barrier::{GlobalState, StepReport};
use crate::{Error, Frames, Result, Step, parallel_map};

/// A thread that runs out of sources idles for the rest of a slice, and a checkpoint or a move waits for its end.
const SLICE: Duration = Duration::from_millis(100);
/// What scanning a vertex costs, in edges of a dense superstep.
const WORK: u64 = 64;

pub(super) struct Whole {
    pub global: GlobalState<PairSearch>,
    /// A member that has no searchers may have none.
    replica: Option<Replica>,
    searchers: Vec<Searcher>,
    /// How many searchers each member has.
    threads: Vec<u32>,
    /// What each member asked for at the last barrier.
    requests: Vec<Request>,
    /// All members know alike which searches have yet to be dealt out. This is filled in the first superstep.
    undealt: Option<VecDeque<u32>>,
    dealt: Mutex<VecDeque<u32>>,
}

struct Searcher {
    dijkstra: Dijkstra,
    search: Option<u32>,
}

/// How many further searches a member needs in order to start all its threads, and how many it could get through in a slice.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Request {
    least: usize,
    most: usize,
}

/// A member's request, and the searches that it has ended.
type Note = (Rank, Request, Vec<u32>);

impl Whole {
    pub fn new(
        mesh: &Mesh,
        findings: &Findings,
        replica: Option<Replica>,
        threads: Vec<u32>,
    ) -> Result<Whole> {
        let new_searcher = |_| {
            let dijkstra = Dijkstra::new(findings.plan.vertices as usize, findings.routes.has_paths)?;
            Ok(Searcher { dijkstra, search: None })
        };
        Ok(Whole {
            global: GlobalState::new(&findings.plan),
            replica,
            searchers: (0..threads[mesh.rank().index()]).map(new_searcher).collect::<Result<_>>()?,
            requests: threads.iter().map(|&it| Request { least: it as usize, most: it as usize }).collect(),
            threads,
            undealt: None,
            dealt: Mutex::default(),
        })
    }

    pub fn step(&mut self, mesh: &Mesh, findings: &mut Findings, vote: &dyn Fn() -> bool) -> Result<Step> {
        self.global.begin();
        self.deal(mesh.rank(), findings);
        let receive =
            |_, _, frame: Vec<u8>| take_answers(findings, &frame).ok_or_else(Error::malformed_frame);
        let (round, deadline) = (mesh.round(&receive), Instant::now() + SLICE);
        let (replica, dealt) = (&self.replica, &self.dealt);
        let ended = parallel_map(&mut self.searchers, |(), searcher| {
            let (replica, mut frames) =
                (replica.as_ref().expect("a searcher has one"), Frames::new(&round, mesh.members()));
            let ended = searcher.run(replica, findings, dealt, deadline, &mut frames)?;
            frames.finish().map(|_| ended)
        })?
        .concat();
        let scans = self.searchers.iter_mut().map(|it| std::mem::take(&mut it.dijkstra.scans)).sum();
        let (idle, waiting) =
            (self.searchers.iter().filter(|it| it.search.is_none()).count(), self.dealt.get_mut().len());
        let request = Request {
            least: idle.saturating_sub(waiting),
            most: idle.max(2 * ended.len()).saturating_sub(waiting),
        };
        let report = StepReport { calls: scans, ..self.global.report(vote()) };
        let (second_hop, row) = round.turn((report, (mesh.rank(), request, ended)))?;
        let (reports, notes): (_, Vec<Note>) = row.into_iter().unzip();
        let (rows, cost) = second_hop.finish((StepReport::fold::<()>(reports)?.0, notes))?;
        let (mut reports, notes): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        for (rank, request, ended) in notes.into_iter().flatten() {
            *self.requests.get_mut(rank.index()).ok_or_else(Error::malformed_frame)? = request;
            ended.into_iter().try_for_each(|search| findings.mark_done(search as usize))?;
        }
        reports[0].any_awake = findings.pending().next().is_some();
        let (_, step) = self.global.advance(&findings.program, reports, cost, scans * WORK)?;
        if self.global.position.finished {
            // The output needs their memory.
            self.searchers.clear();
            self.global.close(mesh, 0)?;
        }
        Ok(step)
    }

    /// Beyond what starts its threads, a member gets no more than half of its share of the rest, so that all end together.
    fn deal(&mut self, own: Rank, findings: &Findings) {
        let undealt = self.undealt.get_or_insert_with(|| findings.pending().map(|it| it as u32).collect());
        let (left, all_threads) = (undealt.len(), self.threads.iter().sum::<u32>().max(1) as usize);
        let mut take = |rank: usize, count: usize| {
            let searches = undealt.drain(..count.min(undealt.len()));
            self.dealt.get_mut().extend(searches.filter(|_| rank == own.index()));
        };
        self.requests.iter().enumerate().for_each(|(rank, request)| take(rank, request.least));
        for (rank, (request, &threads)) in self.requests.iter().zip(&self.threads).enumerate() {
            take(
                rank,
                request.most.min(left * threads as usize / all_threads / 2).saturating_sub(request.least),
            );
        }
    }
}

impl Searcher {
    /// Returns the searches that it has ended by the `deadline`.
    fn run(
        &mut self,
        graph: &Replica,
        findings: &Findings,
        dealt: &Mutex<VecDeque<u32>>,
        deadline: Instant,
        frames: &mut Frames,
    ) -> Result<Vec<u32>> {
        let mut ended = Vec::new();
        while ended.is_empty() || Instant::now() < deadline {
            let Some(search) = self.search.or_else(|| dealt.lock().pop_front()) else { break };
            if self.search.replace(search).is_none() {
                let source = graph.number_of(findings.query.sources[search as usize]);
                self.dijkstra.begin(source, findings.routes.metric.max_distance);
            }
            let targets = findings.query.targets_of(search as usize);
            if !self.dijkstra.run(graph, targets, findings.plan.signedness, deadline) {
                break;
            }
            self.send_answers(graph, findings, search, frames)?;
            ended.extend(self.search.take());
        }
        Ok(ended)
    }

    fn send_answers(
        &self,
        graph: &Replica,
        findings: &Findings,
        search: u32,
        frames: &mut Frames,
    ) -> Result<()> {
        let (firsts, max_distance) = (graph.first_vertices(), findings.routes.metric.max_distance);
        let (mut path, mut bytes) = (Vec::new(), Vec::new());
        let mut send = |number: u32| {
            let distance = self.dijkstra.distance(number);
            if distance > max_distance {
                return Ok(());
            }
            let partition = firsts.partition_point(|&first| first <= number.into()) - 1;
            self.dijkstra.trace(graph, number, &mut path);
            bytes.clear();
            Answer { vertex: number - firsts[partition] as u32, search, distance }.put(&path, &mut bytes);
            frames.add(findings.plan.owners[partition], &[partition as u64], &bytes, 1)
        };
        match (findings.query.targets_of(search as usize), self.dijkstra.noted()) {
            (Some(targets), _) => targets.iter().try_for_each(|&target| send(graph.number_of(target))),
            (None, Some(reached)) if max_distance.is_finite() => reached.iter().copied().try_for_each(send),
            (None, _) => (0..graph.head.vertices as u32).try_for_each(send),
        }
    }
}

fn take_answers(findings: &Findings, mut frame: &[u8]) -> Option<()> {
    while !frame.is_empty() {
        let shard = findings.plan.shard_index(PartitionId(take_count(&mut frame)?.try_into().ok()?))?;
        let length = take_count(&mut frame)? as usize;
        findings.take(shard, take_bytes(&mut frame, length)?)?;
    }
    Some(())
}
