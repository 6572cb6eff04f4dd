//! The stage of loading that gives vertices new ids, by [`regions`] or by [`communities`], and cuts the graph
//! by those.
//!
//! Nothing of it is kept but the survey and the partitions' names. To build a lost partition again, all
//! members go through it again, and come to the same ids.
//!
//! Invariant: the new ids depend on the edges and the number of partitions alone, not on members, threads,
//! timing, or who has which edges.

mod communities;
mod directory;
mod filter;
mod index;
mod level;
mod recent;
mod regions;

use std::collections::BTreeMap;

use lockstep_engine::{Result, Scratch};
use lockstep_graph::{OriginalIds, Partitioning, Sample};
use lockstep_net::Mesh;
use lockstep_protocol::{Activity, Layout, PartitionId};

pub use self::directory::Renumbered;
use self::directory::{Directory, Questions};
use super::progress::{ProgressRange, RENUMBERING};
use super::survey::{RenumberingMethod, Survey, Surveyor};
use super::{Share, TakeChunk};
use crate::all_to_all::{AllToAll, Stop};
use crate::memory::{self, Asker, Budget};

/// Finding communities holds less than this much for each edge, in memory and on scratch together.
const EDGE_BYTES: u64 = 24;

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
) -> Result<Option<Outcome<'a>>> {
    let Surveyor { assignment, budget, .. } = surveyor;
    assignment.begin(Activity::Regions);
    let [edges, vertices] =
        [earlier.partitioning.edges(), earlier.partitioning.vertices()].map(|it| it.iter().sum::<u64>());
    // About how many records are sent in all, with what the passes over the edges count for, for the progress bar.
    let (records, sought, cost) = match method {
        RenumberingMethod::Regions => (9 * edges + 4 * vertices, "regions", "take many more supersteps"),
        RenumberingMethod::Communities => (6 * edges + 4 * vertices, "communities", "have slower supersteps"),
    };
    let progress_range = ProgressRange::new(assignment, RENUMBERING, records as usize);
    let budget = if is_needed { **budget } else { budget.with_margin_for_recovery() };
    let asker = Asker::new(&budget, assignment);
    let has_room = |bytes| asker.has_room(bytes);
    let on_step = |records| progress_range.advance(records as usize);
    let all_to_all = AllToAll::new(&assignment.mesh, &assignment.plan.owners, &has_room, &on_step);
    let own_bytes = EDGE_BYTES * edges * all_to_all.own.len() as u64 / all_to_all.homes() as u64;
    let is_paged = method == RenumberingMethod::Communities && should_page(&budget, own_bytes);
    let all_to_all = all_to_all.paged_by(is_paged.then_some(budget.pager));
    // Each step frees about as much as the next takes, and fresh pages would cost a sixth of the time.
    memory::keep_freed_memory();
    let outcome = renumber(&all_to_all, surveyor, earlier, method);
    memory::free_eagerly();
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

/// Pages cost a copy, so they are used only where memory may not hold so many `bytes`. Scratch must have room for all of
/// them, or else they could take the room that the shuffle needs.
fn should_page(budget: &Budget, bytes: u64) -> bool {
    budget.free_bytes() < bytes
        && Scratch::disk_bytes(budget.pager.folder()).is_ok_and(|(free_bytes, _)| free_bytes >= bytes)
}

fn find(
    all_to_all: &AllToAll,
    share: Share,
    method: RenumberingMethod,
    edges: u64,
) -> Result<(Directory, Questions), Stop> {
    match method {
        RenumberingMethod::Regions => regions::find(all_to_all, share),
        RenumberingMethod::Communities => communities::find(all_to_all, share, edges),
    }
}

fn renumber<'a>(
    all_to_all: &AllToAll,
    surveyor: &Surveyor<'a>,
    earlier: &Survey,
    method: RenumberingMethod,
) -> Result<Outcome<'a>, Stop> {
    let share = surveyor.share;
    let (directory, questions) = find(all_to_all, share, method, surveyor.edges()?)?;
    let renumbered = directory.renumber(all_to_all, share, questions)?;
    let survey = match earlier.renumbering == Some(directory.renumbering) {
        true => earlier.clone(),
        false => {
            let replay = |split, take: TakeChunk| renumbered.replay(split, take);
            surveyor.of_renumbered(Share { replay: &replay, ..share }, directory.renumbering, method)?
        }
    };
    let original_ids = directory.into_original_ids(all_to_all, &survey.partitioning)?;
    // The new ids are held until the shuffle is over.
    all_to_all.admit_all(Budget::least_shuffle_bytes(surveyor.assignment, &survey.partitioning))?;
    Ok(Outcome { survey, share: renumbered, original_ids })
}

#[cfg(test)]
mod tests;
