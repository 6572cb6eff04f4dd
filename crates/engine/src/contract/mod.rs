//! Finds connected components by contraction, and folds a program's items over each.
//!
//! This is a distributed union-find with randomised linking. As in the local contractions of Łącki, Mirrokni and Włodarczyk (2018),
//! whatever is at hand is contracted before anything is sent. No edge is kept: loading turns the input into [links](links), and
//! each vertex has one parent. The supersteps go through the [stages](Stage) in order.
//!
//! Invariant: the forest and the links that wait connect exactly the vertices that the input's edges connect. A snapshot
//! has both, so a job that resumes needs neither the input nor any record of who read it.

pub(crate) mod exchange;
mod folding;
mod forest;
mod index;
mod links;
mod program;
mod requests;
mod union_find;

use std::sync::Arc;

use self::folding::Folding;
use lockstep_net::Mesh;
use lockstep_program::{ComponentProgram, Datum, Fold};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::exchange::Exchange;
use self::exchange::{Batches, Delivery};
use self::forest::{Forest, Role};
use self::links::LinkSender;
pub use self::links::Links;
pub use self::program::erase_component_program;
use self::requests::{ParentRequests, request};
use self::union_find::UnionFind;
use crate::barrier::{GlobalState, StepReport};
use crate::snapshot::{self, Snapshotter};
use crate::supersteps::Engine;
use crate::{Error, Plan, ReadPieces, Result, Step, parallel_map};

/// What a link or a request costs, in edges of a dense superstep.
const WORK: u64 = 32;
/// The links get fewer by about the same share in each superstep, so the last few would take most supersteps. Every member
/// unites them itself once they are no more than this, and no more than one for so many vertices.
const MOST_JOINED_LINKS: u64 = 1 << 15;
const VERTICES_A_JOINED_LINK: u64 = 256;

/// What a vertex takes besides its id and its item: its parent and flags, and its part of the index.
pub const CONTRACTION_VERTEX_BYTES: u64 = 12;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stage {
    /// Links give vertices their parents. Where a vertex has two candidates, a new link connects those.
    Hook,
    /// Labels find their roots by pointer jumping, while the last few links wait.
    Jump,
    /// Every member gets those links, and unites the trees that they connect.
    Join,
    /// The items go up to the roots, and their folds come down. This is the last superstep.
    Fold,
}

type Item<C> = <<C as ComponentProgram>::Fold as Fold>::Item;

/// Each list has an entry for each of the plan's shards.
struct Contracting<C: ComponentProgram> {
    program: Arc<Folding<C>>,
    plan: Arc<Plan>,
    stage: Stage,
    forests: Vec<Forest>,
    links: Vec<Batches>,
    /// This many of those links have not been counted as received yet.
    uncounted: u64,
    /// This is empty until the last superstep.
    items: Vec<Vec<Item<C>>>,
}

/// Each stage returns what its last round has brought, and how many links or vertices it has worked on.
type Outcome = Result<(Delivery, u64)>;

impl<C: ComponentProgram> Engine<Folding<C>> for Contracting<C> {
    fn step(
        &mut self,
        mesh: &Mesh,
        global: &mut GlobalState<Folding<C>>,
        vote: &dyn Fn() -> bool,
    ) -> Result<Step> {
        let (plan, received, stage) = (self.plan.clone(), self.take_in()?, self.stage);
        let exchange = Exchange::on(mesh, &plan);
        let report = &|calls| {
            let mut report = StepReport { calls, any_awake: stage != Stage::Fold, ..global.report(vote()) };
            report.late.received = received;
            report
        };
        let (mut delivery, calls) = match stage {
            Stage::Hook => self.hook(exchange, report),
            Stage::Jump => self.jump(exchange, report),
            Stage::Join => self.join(exchange, report),
            Stage::Fold => self.fold(exchange, report),
        }?;
        let greatest = match self.program.0.ranking().filter(|_| stage == Stage::Fold) {
            Some(rank) => mesh.all_reduce(self.items.iter().flatten().map(rank).max(), Ord::max)?,
            None => None,
        };
        delivery.reports.iter_mut().for_each(|it| greatest.unwrap_or_default().encode(&mut it.aggregate));
        let (all, step) = global.advance(&self.program, delivery.reports, delivery.cost, calls * WORK)?;
        self.stage = match stage {
            Stage::Hook if all.sent > MOST_JOINED_LINKS.min(plan.vertices / VERTICES_A_JOINED_LINK) => {
                Stage::Hook
            }
            Stage::Hook => Stage::Jump,
            Stage::Jump if all.any_requests => Stage::Jump,
            Stage::Jump => Stage::Join,
            Stage::Join | Stage::Fold => Stage::Fold,
        };
        Ok(step)
    }

    fn take_in(&mut self) -> Result<u64> {
        Ok(std::mem::take(&mut self.uncounted))
    }

    fn snapshot(&self, snapshotter: &Snapshotter, global_header: Vec<u8>) -> Result<Vec<u8>> {
        let stage = postcard::to_stdvec(&self.stage).expect("a stage is plain data");
        snapshotter.take([global_header, stage].concat(), |shard, out| {
            self.forests[shard].put_state(out);
            out.put_pages(&self.links[shard].pages);
            Vec::new()
        })
    }

    fn restore(&mut self, header: &[u8], read: &ReadPieces) -> Result<()> {
        self.stage = postcard::from_bytes(header).map_err(|_| Error::misfit("a checkpoint's header"))?;
        let pager = &self.plan.pager;
        self.links = parallel_map(self.plan.shards.iter().zip(&mut self.forests), |(), (shard, forest)| {
            let mut links = Batches::default();
            let take_page = |page: &[u8]| links.add_page(pager, page.to_vec()).map(Some);
            snapshot::read_shard(read, shard, |state| forest.take_state(state), take_page).map(|()| links)
        })?;
        Ok(())
    }

    fn values(&self, shard: usize) -> &[Item<C>] {
        &self.items[shard]
    }

    fn values_mut(&mut self) -> Vec<&mut [Item<C>]> {
        self.forests.clear();
        self.items =
            self.plan.shards.iter().map(|shard| vec![C::Fold::identity(); shard.ids.len()]).collect();
        self.items.iter_mut().map(Vec::as_mut_slice).collect()
    }
}

impl<C: ComponentProgram> Contracting<C> {
    fn new(program: Arc<Folding<C>>, plan: Arc<Plan>, Links(links): Links) -> Result<Self> {
        let forests = parallel_map(&plan.shards, |(), shard| Ok(Forest::new(shard.ids.clone())))?;
        Ok(Contracting { program, plan, stage: Stage::Hook, forests, links, uncounted: 0, items: Vec::new() })
    }

    fn hook(&mut self, exchange: Exchange, report: &dyn Fn(u64) -> StepReport) -> Outcome {
        assert_eq!(self.links.len(), self.forests.len(), "links come from loading or from a checkpoint");
        let mut applied = 0;
        let mut delivery = exchange.round(|round| {
            let queue = Mutex::new(self.forests.iter_mut().zip(self.links.drain(..)));
            let next = || queue.lock().next();
            let counts = parallel_map(0..rayon::current_num_threads(), |(), _| {
                let (mut sender, mut applied) = (LinkSender::new(exchange, round), 0);
                while let Some((forest, links)) = next() {
                    exchange.mesh.interrupt().check()?;
                    applied += forest.hook(&links, &mut sender)?;
                }
                Ok((applied, sender.finish()?))
            })?;
            applied = counts.iter().map(|&(applied, _)| applied).sum();
            Ok(StepReport { sent: counts.iter().map(|&(_, sent)| sent).sum(), ..report(applied) })
        })?;
        (self.links, self.uncounted) = (std::mem::take(&mut delivery.batches), delivery.records);
        Ok((delivery, applied))
    }

    fn jump(&mut self, exchange: Exchange, report: &dyn Fn(u64) -> StepReport) -> Outcome {
        let (shards, role) = (&self.plan.shards, Role::Climbing);
        let mut nothing = Vec::from_iter(shards.iter().map(|shard| vec![(); shard.ids.len()]));
        let (requests, cost) = request::<()>(exchange, shards, &self.forests, &mut nothing, role)?;
        let climbers = requests.iter().map(ParentRequests::count).sum();
        let mut delivery = exchange.round(|round| {
            let all_are_roots =
                parallel_map(requests.iter().zip(&self.forests), |(), (requests, forest)| {
                    let mut all_are_roots = true;
                    requests.respond(exchange, round, |place| {
                        let (parent, is_root) = forest.parent_of(place);
                        all_are_roots &= is_root;
                        (parent, is_root)
                    })?;
                    Ok(all_are_roots)
                })?;
            Ok(StepReport { any_requests: all_are_roots.contains(&false), ..report(climbers) })
        })?;
        let by_shard = requests.into_iter().zip(delivery.batches.drain(..)).zip(&mut self.forests);
        parallel_map(by_shard, |(), ((requests, batches), forest)| {
            requests.take_responses(&batches, (forest, role), Forest::climb)
        })?;
        Ok((Delivery { cost: cost + delivery.cost, ..delivery }, climbers))
    }

    fn join(&mut self, exchange: Exchange, report: &dyn Fn(u64) -> StepReport) -> Outcome {
        let mut own = <[Vec<u64>; 2]>::default();
        for batches in self.links.iter_mut().map(std::mem::take) {
            batches.for_each(|batch| links::decode(batch, &mut own))?;
        }
        let own_links = own[0].len() as u64;
        let mut pairs = exchange.mesh.all_gather(own)?;
        let (mut ends, mut roots, mut places) = (Vec::new(), Vec::new(), Vec::new());
        for &end in pairs.iter().flatten().flatten() {
            if let Some(shard) = self.plan.shard_index(exchange.partitioning.partition_of(end)) {
                self.forests[shard].index.find_all(&[end], &mut places)?;
                roots.extend(places.drain(..).map(|place| self.forests[shard].parents[place as usize]));
                ends.push(end);
            }
        }
        pairs.extend(exchange.mesh.all_gather([ends, roots])?);
        if pairs.iter().any(|[ones, others]| ones.len() != others.len()) {
            return Err(Error::malformed_frame());
        }
        let ids: usize = pairs.iter().flatten().map(Vec::len).sum();
        if ids > 0 {
            let mut sets = UnionFind::with_room_for(ids);
            pairs.iter().for_each(|[ones, others]| sets.unite(ones, others));
            parallel_map(&mut self.forests, |(), forest| {
                forest.join(&sets);
                Ok(())
            })?;
        }
        Ok((exchange.round(|_| Ok(report(own_links)))?, own_links))
    }

    /// A leaf's parent is a label, and a label's is the root. So two rounds lead up, and two lead down.
    fn fold(&mut self, exchange: Exchange, report: &dyn Fn(u64) -> StepReport) -> Outcome {
        let (shards, mut forests) = (&self.plan.shards, std::mem::take(&mut self.forests));
        let program = &self.program.0;
        self.items =
            parallel_map(shards, |(), shard| Ok(shard.ids.iter().map(|id| program.item(id)).collect()))?;
        let items = &mut self.items;
        let (of_leaves, first) = request::<C::Fold>(exchange, shards, &forests, items, Role::Leaf)?;
        let (of_labels, second) = request::<C::Fold>(exchange, shards, &forests, items, Role::BelowRoot)?;
        let mut hand_down = |requests: Vec<ParentRequests>,
                             role,
                             report: &dyn Fn() -> StepReport|
         -> Result<Delivery> {
            let mut delivery = exchange.round(|round| {
                parallel_map(requests.iter().zip(&*items), |(), (requests, items)| {
                    requests.respond(exchange, round, |place| items[place].clone())
                })?;
                Ok(report())
            })?;
            let by_shard =
                requests.into_iter().zip(delivery.batches.drain(..)).zip(forests.iter_mut().zip(&mut *items));
            parallel_map(by_shard, |(), ((requests, batches), (forest, items))| {
                requests.take_responses(&batches, (forest, role), |_, place, fold| items[place] = fold)
            })?;
            Ok(delivery)
        };
        let vertices = self.plan.own_vertices();
        let third = hand_down(of_labels, Role::BelowRoot, &StepReport::default)?.cost;
        let last = hand_down(of_leaves, Role::Leaf, &|| report(vertices))?;
        Ok((Delivery { cost: first + second + third + last.cost, ..last }, vertices))
    }
}
