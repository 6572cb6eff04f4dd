//! What one pass over the input tells: where to cut it, how large it is, and what type its ids have.

use std::cell::Cell;
use std::sync::Arc;

use lockstep_engine::{Error, Result, parallel_map};
use lockstep_formats::IdType;
use lockstep_graph::{Communicator, Partitioning, Renumbering, Resample, Sample, Sampler};
use lockstep_net::Mesh;
use lockstep_protocol::{InputSpec, JobSetup, Layout, ListedIds, Rank, SubgraphCounts};
use lockstep_recovery::inventory::Inventory;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Share;
use super::read::{SplitCounts, Spools};
use crate::member::Assignment;
use crate::memory::Budget;
use crate::storage::failure;

#[derive(Clone)]
pub struct Survey {
    pub partitioning: Arc<Partitioning>,
    /// Of all edges, as they are spooled. They seldom take as much in the shuffle.
    pub chunk_bytes: u64,
    /// Set if the partitioning, and all partitions, are of other ids than the user's.
    pub renumbering: Option<Renumbering>,
    /// Set along with `renumbering`, so that the same ids can be found again.
    pub method: Option<RenumberingMethod>,
    /// It is saved with the graph, because a later attempt may read none of the input.
    pub ids: IdType,
    /// The digest of all that was read. It is 0 for the survey of a prepared graph, whose files have checksums.
    pub input_digest: u64,
    /// Exactly so many edges go to the builders of all partitions. That is not known of a prepared graph either.
    pub edges: Option<u64>,
    /// It is saved with the graph too. The vertices of `--within` are left to whoever knows the graph's.
    pub subgraph: SubgraphCounts,
    /// About this fraction of the edges lead out of their partitions. It is not saved, and is 1 where it is not known.
    pub leaving_fraction: f64,
    /// The most edges that lead to any member's partitions are about this many times the mean. It is infinite where it is not known.
    pub in_edge_skew: f64,
}

/// What the runs of new ids in a renumbered graph stand for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RenumberingMethod {
    Regions,
    Communities,
}

impl Survey {
    pub fn to_bytes(&self) -> Vec<u8> {
        let head =
            postcard::to_stdvec(&(self.input_digest, self.edges, self.subgraph)).expect("plain numbers");
        [head, self.to_prepared_bytes()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Survey> {
        let ((input_digest, edges, subgraph), rest) = postcard::take_from_bytes(bytes).ok()?;
        Some(Survey { input_digest, edges, subgraph, ..Survey::from_prepared_bytes(rest)? })
    }

    pub fn to_prepared_bytes(&self) -> Vec<u8> {
        let head = postcard::to_stdvec(&(self.chunk_bytes, self.renumbering, self.method, self.ids))
            .expect("plain numbers");
        [head, self.partitioning.to_bytes()].concat()
    }

    pub fn from_prepared_bytes(bytes: &[u8]) -> Option<Survey> {
        let ((chunk_bytes, renumbering, method, ids), partitioning) =
            postcard::take_from_bytes(bytes).ok()?;
        let partitioning = Arc::new(Partitioning::from_bytes(partitioning)?);
        Some(Survey {
            partitioning,
            chunk_bytes,
            renumbering,
            method,
            ids,
            input_digest: 0,
            edges: None,
            leaving_fraction: 1.0,
            in_edge_skew: f64::INFINITY,
            subgraph: SubgraphCounts::default(),
        })
    }

    /// Returns the counts for the report, given the graph's `vertices`.
    pub fn subgraph_of(&self, vertices: u64) -> SubgraphCounts {
        SubgraphCounts {
            within: self.subgraph.within.map(|it| ListedIds { vertices, ..it }),
            ..self.subgraph
        }
    }
}

/// All members make the same surveys together, each from its `share` of the `spools`.
pub struct Surveyor<'a> {
    pub assignment: &'a Assignment,
    pub job: &'a JobSetup,
    pub budget: &'a Budget,
    pub spools: &'a Spools,
    pub share: Share<'a>,
    pub layout: Layout,
    /// The share lacks so many edges of its spools, which are repeats.
    pub repeats: u64,
}

impl Surveyor<'_> {
    /// Also returns this member's sample.
    pub fn of_input(&self) -> Result<(Survey, Sample)> {
        let (all, ids) = self.count()?;
        // All members have read their splits by now. If none has changed since, they are of one version of the input.
        self.spools.input().check_unchanged(self.assignment, self.budget, self.share.splits)?;
        if all.edges + all.listed == 0 {
            let InputSpec { edges, within, without, .. } = &self.job.spec.input;
            return Err(Error::fatal(match (within, without) {
                (None, None) => {
                    format!("{edges} has no edges: its files hold only comments, headers or blank lines")
                }
                (Some(_), None) => format!(
                    "no vertex of {edges} is in the table of --within; check that it has the same ids"
                ),
                (None, Some(_)) => format!("--without leaves no vertex of {edges}"),
                (Some(_), Some(_)) => format!("--within and --without leave no vertex of {edges}"),
            }));
        }
        // Files that compress well, or a long `--vertices`, make the guess far too short, and are sampled again.
        let guessed = self.spools.input().guessed_stride;
        let fitting = Sample::stride(all.edges + all.listed, self.job.partitions);
        let stride = if fitting > 4 * guessed { fitting } else { guessed };
        // A spool's own sample has the repeats, and whether it was kept must not decide the cuts.
        let sample = sample_each(self.share, |split| {
            match self.spools.sample(split, stride).filter(|_| self.repeats == 0) {
                Some(sample) => Ok(sample),
                None => self.replay(self.share, split, Sampler::new(stride, split)),
            }
        })?;
        Ok((self.cut(all, ids, self.share, &sample, stride)?, sample))
    }

    /// The `share` is sampled, unless there is a `sample` of it at [the stride](Self::edges_and_stride).
    pub fn of_renumbered(
        &self,
        share: Share,
        sample: Option<Sample>,
        renumbering: Renumbering,
        method: RenumberingMethod,
    ) -> Result<Survey> {
        let (all, ids) = self.count()?;
        let stride = Sample::stride(all.edges + all.listed, self.job.partitions);
        let sample = match sample {
            Some(sample) => sample,
            None => sample_each(share, |split| self.replay(share, split, Sampler::new(stride, split)))?,
        };
        let survey = self.cut(all, ids, share, &sample, stride)?;
        Ok(Survey { renumbering: Some(renumbering), method: Some(method), ..survey })
    }

    /// Fails unless the members' spools hold what they held for this `earlier` survey.
    pub fn check_same_input(&self, earlier: &Survey) -> Result<()> {
        let own = self.spools.counts(self.share.splits).digest;
        let digest = self.assignment.mesh.all_reduce(own, u64::wrapping_add)?;
        if digest == earlier.input_digest { Ok(()) } else { Err(Error::input_changed()) }
    }

    /// Returns the exact number of edges, which the partitioning only estimates, and the stride for a renumbered graph's sample.
    pub fn edges_and_stride(&self) -> Result<(u64, u64)> {
        let (all, _) = self.count()?;
        Ok((all.edges, Sample::stride(all.edges + all.listed, self.job.partitions)))
    }

    fn replay(&self, share: Share, split: usize, mut sampler: Sampler) -> Result<Sample> {
        (share.replay)(split, &mut |chunk| {
            sampler.observe(chunk);
            self.assignment.check()
        })?;
        Ok(sampler.finish())
    }

    fn count(&self) -> Result<(SplitCounts, IdType)> {
        let (input, splits) = (self.spools.input(), self.share.splits);
        let own = (self.spools.counts(splits), input.ids_seen(), input.edges_in_files(splits));
        let (all, ids, edges_in_files) = self
            .assignment
            .mesh
            .all_reduce(own, |a, b| ([a.0, b.0].into_iter().sum(), a.1.merge(b.1), a.2 + b.2))?;
        if all.splits != SplitCounts::hash_of_splits(0..input.split_costs().len()) {
            return Err(Error::WrongGraph("the workers have not read each split of the input once".into()));
        }
        input.check_edge_count(edges_in_files)?;
        let ids = ids.decide().map_err(failure::of_input)?;
        input.sieve.iter().try_for_each(|sieve| sieve.check_against(ids))?;
        Ok((all, ids))
    }

    fn cut(
        &self,
        all: SplitCounts,
        ids: IdType,
        share: Share,
        sample: &Sample,
        stride: u64,
    ) -> Result<Survey> {
        // A member that has no room for a finer sample goes on without, so that its refusal can tell all that the job needs.
        let sample_need = Cell::new(None);
        let resample: Resample<Error> = &|stride| {
            let own_edges = self.spools.counts(self.share.splits).edges;
            sample_need.set(self.budget.room_for_sample(self.assignment, own_edges / stride).err());
            if sample_need.get().is_some() {
                return Ok(Sample::default());
            }
            sample_each(share, |split| self.replay(share, split, Sampler::of_edges(stride, split)))
        };
        let (communicator, resample) =
            (Members(&self.assignment.mesh), self.layout.split_hubs.then_some(resample));
        let partitioning = match self.budget.contracts {
            true => Partitioning::by_vertices(&communicator, sample, stride, self.job.partitions, all.edges)?,
            false => Partitioning::choose(&communicator, sample, stride, self.job.partitions, resample)?,
        };
        let partitioning = if self.layout.regions { partitioning.interleaved() } else { partitioning };
        let leaving = sample
            .edges
            .iter()
            .filter(|&&(source, target)| partitioning.range_of(source) != partitioning.range_of(target));
        let own = (leaving.count(), sample.edges.len(), sample_need.get().is_some(), self.repeats);
        let (leaving, sampled, is_refused, repeats) =
            communicator.0.all_reduce(own, |a, b| (a.0 + b.0, a.1 + b.1, a.2 || b.2, a.3 + b.3))?;
        let sieve = self.spools.input().sieve.as_ref();
        let survey = Survey {
            in_edge_skew: in_edge_skew(self.assignment, self.budget, &partitioning, sample)?,
            partitioning: Arc::new(partitioning),
            chunk_bytes: all.chunk_bytes,
            renumbering: None,
            method: None,
            ids,
            input_digest: all.digest,
            edges: Some(all.edges - repeats),
            leaving_fraction: (leaving + 1) as f64 / (sampled + 1) as f64,
            subgraph: sieve.map(|it| it.counts(&self.assignment.mesh)).transpose()?.unwrap_or_default(),
        };
        match sample_need.get() {
            Some(need) => Err(self.budget.refuse_sample(self.assignment, &survey, need)),
            // The others wait for the next attempt.
            None if is_refused => Err(Error::Interrupted),
            None => Ok(survey),
        }
    }
}

/// Only a job whose size depends on its in-edges needs to know this. All members call it together.
pub(super) fn in_edge_skew(
    assignment: &Assignment,
    budget: &Budget,
    partitioning: &Partitioning,
    sample: &Sample,
) -> Result<f64> {
    if !budget.grows_with_in_edges() {
        return Ok(1.0);
    }
    let (mesh, owners) = (&assignment.mesh, &assignment.plan.owners);
    let mut by_member = vec![0u64; mesh.members()];
    sample
        .edges
        .iter()
        .for_each(|edge| by_member[owners[partitioning.partition_of(edge.1).index()].index()] += 1);
    let own: u64 = Members(mesh).scatter(by_member)?.iter().sum();
    let each = own as f64 / assignment.partitions().count() as f64;
    let (most, all) = mesh.all_reduce((each, own), |a, b| (a.0.max(b.0), a.1 + b.1))?;
    Ok((most * owners.len() as f64 / all.max(1) as f64).max(1.0))
}

fn sample_each(share: Share, of_split: impl Fn(usize) -> Result<Sample> + Sync) -> Result<Sample> {
    Ok(Sample::merge(&parallel_map(share.splits, |(), &split| of_split(split))?))
}

pub struct Members<'a>(pub &'a Mesh);

impl Communicator for Members<'_> {
    type Error = Error;

    fn own_index(&self) -> usize {
        self.0.rank().index()
    }

    fn gather<T: Serialize + DeserializeOwned>(&self, note: T) -> Result<Vec<T>> {
        Ok(self.0.all_gather(note)?)
    }

    fn scatter<T: Serialize + DeserializeOwned + Send>(&self, batches: Vec<T>) -> Result<Vec<T>> {
        let received = Mutex::new(Vec::new());
        let receive = |_, _, frame: Vec<u8>| -> Result<()> {
            received.lock().push(postcard::from_bytes(&frame).map_err(|_| Error::malformed_frame())?);
            Ok(())
        };
        let round = self.0.round(&receive);
        for (member, batch) in (0..).zip(batches) {
            round.send(Rank(member), 1, postcard::to_stdvec(&batch).expect("batches are plain data"))?;
        }
        round.finish()?;
        Ok(received.into_inner())
    }
}

/// Returns the survey of the member at rank `holder`. It grows with the number of partitions, so it is sent only to the
/// members that lack it, and those that have it take turns at that.
pub fn of_holder(
    mesh: &Mesh,
    inventories: &[Inventory],
    holder: usize,
    own: Option<&Survey>,
) -> Result<Survey> {
    let has_it = |rank: &Rank| inventories[rank.index()].numbering == inventories[holder].numbering;
    let (holders, others): (Vec<Rank>, Vec<Rank>) = (0..inventories.len() as u32).map(Rank).partition(has_it);
    let (own, received) = (own.filter(|_| has_it(&mesh.rank())), Mutex::new(None));
    if others.is_empty() {
        return own.cloned().ok_or_else(Error::malformed_frame);
    }
    let receive = |_, _, frame: Vec<u8>| -> Result<()> {
        *received.lock() = Survey::from_bytes(&frame);
        Ok(())
    };
    let round = mesh.round(&receive);
    for (&from, to) in holders.iter().cycle().zip(others) {
        if let Some(own) = own.filter(|_| from == mesh.rank()) {
            round.send(to, 1, own.to_bytes())?;
        }
    }
    round.finish()?;
    own.cloned().or(received.into_inner()).ok_or_else(Error::malformed_frame)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_graph::Alone;
    use lockstep_protocol::Exchange;

    use super::*;

    #[test]
    fn the_partitioning_does_not_depend_on_who_holds_which_samples() {
        let edges: Vec<(u64, u64)> =
            (0..5000).map(|nth| (if nth % 4 == 0 { 77 } else { nth * nth % 1009 }, nth % 2003)).collect();
        let share = |edges: &[(u64, u64)]| Sample {
            edges: edges.to_vec(),
            vertices: edges.iter().map(|edge| edge.1).collect(),
        };
        let alone = Partitioning::choose(&Alone, &share(&edges), 3, 48, Some(&|_| unreachable!())).unwrap();
        assert_eq!((alone.hubs().ids(), alone.vertices().iter().sum::<u64>()), (&[77][..], 3 * 2003));

        let meshes = Mesh::on_loopback(4, Exchange::Relayed, Duration::from_secs(60)).unwrap();
        std::thread::scope(|scope| {
            for (mesh, held) in meshes.iter().zip([0..0, 0..4000, 4000..4001, 4001..5000]) {
                let (own, alone) = (share(&edges[held]), &alone);
                scope.spawn(move || {
                    assert_eq!(
                        &Partitioning::choose(&Members(mesh), &own, 3, 48, Some(&|_| unreachable!()))
                            .unwrap(),
                        alone
                    )
                });
            }
        });
    }
}
