//! The stage of loading that gives vertices new ids, by [`regions`], and cuts the graph by those.
//!
//! Nothing of it is kept but the survey and the partitions' names. To build a lost partition again, all
//! members go through it again, and come to the same ids.

use std::collections::BTreeMap;

use lockstep_engine::Result;
use lockstep_graph::Names;
use lockstep_protocol::{Activity, PartitionId};

use super::progress::{RENUMBERING, Stretch};
use super::regions::{self, Renumbered};
use super::survey::{self, Survey, Surveyor};
use super::{Share, TakeChunk};
use crate::memory::{self, Asker};
use crate::post::{Post, Stop};

/// About how many records are sent in all, for the progress bar.
const RECORDS_AN_EDGE: u64 = 8;
const RECORDS_A_VERTEX: u64 = 4;

pub struct Outcome<'a> {
    pub survey: Survey,
    pub share: Renumbered<'a>,
    /// Of this member's partitions.
    pub names: BTreeMap<PartitionId, Names>,
}

/// All members call this together. All get `None` if any has too little memory, unless that would cost a
/// checkpoint. `earlier` is a survey of the same graph, under any ids.
pub fn run<'a>(surveyor: &Surveyor<'a>, earlier: &Survey) -> Result<Option<Outcome<'a>>> {
    let Surveyor { assignment, budget, .. } = surveyor;
    assignment.begin(Activity::Regions);
    let [edges, vertices] = [earlier.cuts.edges(), earlier.cuts.vertices()].map(|it| it.iter().sum::<u64>());
    let records = edges * RECORDS_AN_EDGE + vertices * RECORDS_A_VERTEX;
    let stretch = Stretch::new(assignment, RENUMBERING, records as usize);
    let asker = Asker::new(budget, assignment);
    let has_room = |bytes| asker.has_room(bytes);
    let on_step = |records| stretch.advance(records as usize);
    let post = Post::new(&assignment.mesh, &assignment.plan.owners, &has_room, &on_step);
    let outcome = renumber(&post, surveyor, earlier);
    memory::free_eagerly();
    match outcome {
        Ok(outcome) => Ok(Some(outcome)),
        Err(Stop::Failed(error)) => Err(error),
        // The checkpoint is of no use under other ids.
        Err(Stop::NoRoom) if earlier.renumbering.is_some() && assignment.plan.restore.is_some() => {
            Err(asker.give_up())
        }
        Err(Stop::NoRoom) => {
            if assignment.mesh.rank().index() == 0 {
                tracing::warn!(
                    "there is too little memory to find regions, so the job may take many more supersteps; \
                     try more workers, or more --memory"
                );
            }
            Ok(None)
        }
    }
}

fn renumber<'a>(post: &Post, surveyor: &Surveyor<'a>, earlier: &Survey) -> Result<Outcome<'a>, Stop> {
    let share = surveyor.share;
    let directory = regions::find(post, share)?;
    let renumbered = directory.renumber(post, share)?;
    let survey = match earlier.renumbering == Some(directory.renumbering) {
        true => earlier.clone(),
        false => {
            let replay = |split, take: TakeChunk| renumbered.replay(split, take);
            surveyor.of_renumbered(Share { replay: &replay, ..share }, directory.renumbering)?
        }
    };
    let names = directory.into_names(post, &survey.cuts)?;
    // The new ids are held until the shuffle is over.
    post.admit_all(survey::own_chunk_bytes(surveyor.assignment, survey.chunk_bytes) / 10 * 11)?;
    Ok(Outcome { survey, share: renumbered, names })
}
