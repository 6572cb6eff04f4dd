//! The stage of loading that gives vertices new ids, by [`regions`] or by [`communities`], and cuts the graph
//! by those.
//!
//! Nothing of it is kept in the end but the survey and the partitions' names. To build a lost partition again, all
//! members go through it again, and come to the same ids. A search for communities that is broken off [keeps](Keeping) its finished steps.
//!
//! Invariant: the new ids depend on the edges and the number of partitions alone, not on members, threads,
//! timing, or who has which edges.

mod communities;
mod filter;
mod found;
mod index;
mod link_loan;
mod regions;

use std::collections::BTreeMap;

use lockstep_engine::{Error, Result, Scratch};
use lockstep_graph::{OriginalIds, Packed, Partitioning, Renumbering, Sample};
use lockstep_net::Mesh;
use lockstep_protocol::{Activity, Layout, PartitionId};

pub use self::communities::{Finished, Keeping};
pub use self::found::Renumbered;
use self::found::{Found, Original};
use self::link_loan::LinkLoan;
use super::progress::{FINDING_COMMUNITIES, FINDING_REGIONS, ProgressRange};
use super::share::Share;
use super::survey::{RenumberingMethod, Survey, Surveyor};
use crate::all_to_all::{AllToAll, RecordBatches, Stop};
use crate::memory::{self, Asker, Budget};

/// Finding communities holds less than this much for each edge, in memory and on scratch together.
const EDGE_BYTES: u64 = 24;
/// With pages, it needs about this much scratch for each edge, where the spools give way.
const PAGED_EDGE_BYTES: u64 = 12;

pub struct Outcome<'a> {
    pub survey: Survey,
    pub share: Renumbered<'a>,
    /// Of this member's partitions.
    pub original_ids: BTreeMap<PartitionId, OriginalIds>,
}

/// Which of the groupings that the `layout` allows is worth its cost over so many `supersteps`, if any. All members
/// call this together, each with its memory limit and its `sample` and `share` of the graph, and get the same answer.
pub fn choose_method(
    mesh: &Mesh,
    layout: Layout,
    supersteps: u64,
    memory_bytes: u64,
    partitioning: &Partitioning,
    sample: &Sample,
    share: Share,
) -> Result<Option<RenumberingMethod>> {
    if layout.regions && regions::would_pay(mesh, partitioning, sample, share)? {
        return Ok(Some(RenumberingMethod::Regions));
    }
    let pays = layout.communities
        && communities::would_pay(mesh, supersteps, memory_bytes, partitioning, sample, share)?;
    Ok(pays.then_some(RenumberingMethod::Communities))
}

/// All members call this together. All get `None` if any has too little memory, unless the renumbering
/// `is_needed`. `earlier` is a survey of the same graph, under any ids.
pub fn run<'a>(
    surveyor: &Surveyor<'a>,
    earlier: &Survey,
    method: RenumberingMethod,
    is_needed: bool,
    keeping: Option<Keeping>,
) -> Result<Option<Outcome<'a>>> {
    let Surveyor { assignment, budget, .. } = surveyor;
    assignment.begin(Activity::Regions);
    let [edges, vertices] =
        [earlier.partitioning.edges(), earlier.partitioning.vertices()].map(|it| it.iter().sum::<u64>());
    // About how many records are sent in all, with what the passes over the edges count for, for the progress bar.
    let (fractions, records, sought, cost) = match method {
        RenumberingMethod::Regions => {
            (FINDING_REGIONS, 9 * edges + 4 * vertices, "regions", "take many more supersteps")
        }
        RenumberingMethod::Communities => {
            (FINDING_COMMUNITIES, 11 * edges + 8 * vertices, "communities", "have slower supersteps")
        }
    };
    let progress_range = ProgressRange::new(assignment, fractions, records as usize);
    let budget = if is_needed { **budget } else { budget.with_margin_for_recovery() };
    let asker = Asker::new(&budget, assignment);
    let loan = LinkLoan::new(assignment, &budget);
    // What is kept only for a later attempt is the first to give way.
    let has_room = |bytes| {
        let bytes = bytes + loan.beside(bytes);
        budget.admit_more(assignment, bytes).is_ok() || {
            keeping.inspect(|it| it.finished.clear());
            asker.has_room(bytes)
        }
    };
    let on_step = |records| progress_range.advance(records as usize);
    let all_to_all = AllToAll::new(&assignment.mesh, &assignment.plan.owners, &has_room, &on_step);
    let own_edges = edges * all_to_all.own.len() as u64 / all_to_all.homes() as u64;
    let spool_bytes = surveyor.spools.counts(surveyor.share.splits).chunk_bytes;
    let is_paged = method == RenumberingMethod::Communities && should_page(&budget, own_edges, spool_bytes);
    let page_bytes = budget.page_bytes(all_to_all.own.len());
    let all_to_all = all_to_all.paged_by(is_paged.then_some(budget.pager), page_bytes);
    let keeping = keeping.map(|it| Keeping { is_caching: it.is_caching && !is_paged, ..it });
    surveyor.spools.expect_many_passes();
    // Each step frees about as much as the next takes, and fresh pages would cost a sixth of the time.
    let outcome = memory::reusing_freed_memory(|| renumber(&all_to_all, surveyor, earlier, method, keeping));
    match outcome {
        Ok(outcome) => Ok(Some(outcome)),
        Err(Stop::Failed(error)) => Err(error),
        Err(Stop::NoRoom) if is_needed => Err(asker.give_up()),
        Err(Stop::NoRoom) => {
            if assignment.mesh.rank().index() == 0 {
                tracing::warn!(
                    "there is too little memory to find {sought}, so the job may {cost}; \
                     try more workers, or more --memory"
                );
            }
            Ok(None)
        }
    }
}

/// Pages cost a copy, so they are used only where memory may not hold what so many `edges` need. Scratch must have room for
/// that, or else they could take the room that the shuffle needs.
fn should_page(budget: &Budget, edges: u64, spool_bytes: u64) -> bool {
    budget.free_bytes() < EDGE_BYTES * edges
        && Scratch::disk_bytes(budget.pager.folder())
            .is_ok_and(|(free_bytes, _)| free_bytes + spool_bytes >= PAGED_EDGE_BYTES * edges)
}

fn find<'a>(
    all_to_all: &AllToAll,
    original: Original<'a, '_>,
    method: RenumberingMethod,
) -> Result<Found<'a>, Stop> {
    match method {
        RenumberingMethod::Regions => regions::find(all_to_all, original.share),
        RenumberingMethod::Communities => communities::find(all_to_all, original),
    }
}

fn renumber<'a>(
    all_to_all: &AllToAll,
    surveyor: &Surveyor<'a>,
    earlier: &Survey,
    method: RenumberingMethod,
    keeping: Option<Keeping>,
) -> Result<Outcome<'a>, Stop> {
    let (spools, (edges, stride)) = (surveyor.spools, surveyor.edges_and_stride()?);
    let release = |split| spools.mark_shuffled(split);
    let original = Original {
        share: surveyor.share,
        release: &release,
        edges,
        has_weights: spools.keep_weights(),
        stride,
        keeping,
    };
    let Found { renumbering, share, sample, send_names } = find(all_to_all, original, method)?;
    let survey = match earlier.renumbering == Some(renumbering) {
        true => earlier.clone(),
        false => surveyor.of_renumbered(share.as_share(), sample, renumbering, method)?,
    };
    let original_ids = original_ids(all_to_all, renumbering, send_names(all_to_all, &survey.partitioning)?)?;
    // The new ids are held until the shuffle is over.
    all_to_all.admit_all(Budget::least_shuffle_bytes(surveyor.assignment, &survey.partitioning))?;
    Ok(Outcome { survey, share, original_ids })
}

/// Returns the names of each of this member's partitions, given the ids and `names` that were sent to it.
fn original_ids(
    all_to_all: &AllToAll,
    renumbering: Renumbering,
    names: Vec<RecordBatches<2>>,
) -> Result<BTreeMap<PartitionId, OriginalIds>, Stop> {
    let partitions = all_to_all.map(all_to_all.own.iter().zip(names), |(&partition, entries)| {
        all_to_all.admit(entries.records() * 24)?;
        // A partition's ids have no gaps, so their remainders are distinct, and are its places but for a rotation.
        let (mut names, mut first_id) = (vec![0; entries.records() as usize], u64::MAX);
        entries.for_each(|_, [id, name]| {
            (names[(id % entries.records()) as usize], first_id) = (name, first_id.min(id));
            Ok::<_, Error>(())
        })?;
        names.rotate_left(first_id.checked_rem(entries.records()).unwrap_or(0) as usize);
        Ok((PartitionId(partition as u32), OriginalIds { renumbering, by_vertex: Packed::new(&names) }))
    })?;
    Ok(partitions.into_iter().collect())
}

#[cfg(test)]
mod tests;
