//! Finds the communities of a graph whose ids hide them, such as the sites of a crawl whose ids are hashes of
//! URLs, and gives the vertices new ids, from 0 up, so that each community is a run of them.
//!
//! The method is label propagation (Raghavan, Albert and Kumara, 2007) along a sample of each vertex's
//! out-edges (`links.rs`, `propagation.rs`). Communities follow each other in the order of a hash.
//!
//! The edges then move before they are translated (`moving.rs`), since a name that is repeated within a community needs to
//! ask for its id only once (`section.rs`, `owners.rs`). They end up sorted, and mostly with the member that will keep them.

mod ballots;
mod cost_estimate;
mod fingerprints;
mod grouping;
mod links;
mod lists;
mod moving;
mod owners;
mod popular;
mod propagation;
mod runs;
mod section;
mod waiting;

use std::collections::BTreeMap;

use lockstep_engine::PageBuffer;
use lockstep_graph::{Partitioning, Sample};

use self::cost_estimate::are_scattered;
pub use self::cost_estimate::would_pay;
use self::fingerprints::Fingerprints;
use self::grouping::Grouped;
use self::moving::Moved;
use self::popular::Popular;
use self::runs::CHUNK_EDGES;
use super::found::{Found, Original, Renumbered, digest_of, renumbering_of};
use crate::all_to_all::{AllToAll, Kept, RecordBatches, Stop, reading_ahead};
use crate::load::{Share, TakeChunk};

/// All members call this together.
pub fn find(all_to_all: &AllToAll, original: Original) -> Result<Found<'static>, Stop> {
    let fingerprints = Fingerprints::new(all_to_all, original.edges);
    let moved = reading_ahead(move_to_sections(all_to_all, fingerprints, original)?, Moved::read_ahead);
    let claims = all_to_all.step(all_to_all.own.iter().zip(moved), |(&home, moved), outbox| {
        let (edges, names) = section::number(all_to_all, fingerprints, (home, moved), original.stride)?;
        Ok((edges, owners::claim(all_to_all, home, names, outbox)?))
    })?;
    let (edges, claimants): (Vec<_>, Vec<_>) = claims.results.into_iter().unzip();
    let numbered = owners::settle(all_to_all, claimants, claims.delivered)?;

    let summaries = all_to_all.map(edges.iter().zip(&numbered), |(edges, numbered)| {
        all_to_all.admit(numbered.names.reading_bytes() + numbered.ids.reading_bytes())?;
        let [a, b] = &mut <[PageBuffer; 2]>::default();
        let (names, ids, first) = (numbered.names.read(a)?, numbered.ids.read(b)?, numbered.first_id);
        let vertices = first.next_multiple_of(original.stride)..first + names.len() as u64;
        let sample = Sample {
            edges: edges.sample.iter().map(|ends| ends.map(|end| ids[end as usize]).into()).collect(),
            vertices: vertices.step_by(original.stride as usize).collect(),
        };
        Ok((digest_of(names.iter().copied().zip(first..)), sample))
    })?;
    let (digests, samples): (Vec<_>, Vec<_>) = summaries.into_iter().unzip();
    let (names, ids): (Vec<_>, Vec<_>) =
        numbered.into_iter().map(|it| ((it.first_id, it.names), it.ids)).unzip();
    let sections = BTreeMap::from_iter(all_to_all.own.iter().copied().zip(edges.into_iter().zip(ids)));
    let replay = move |home: usize, take: TakeChunk| sections[&home].0.replay(&sections[&home].1, take);
    Ok(Found {
        renumbering: renumbering_of(all_to_all, digests)?,
        share: Renumbered { splits: all_to_all.own.clone(), has_moved: true, replay: Box::new(replay) },
        sample: Some(Sample::merge(&samples)),
        send_names: Box::new(|all_to_all, partitioning| send_names(all_to_all, partitioning, names)),
    })
}

fn move_to_sections(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    original: Original,
) -> Result<Vec<Moved>, Stop> {
    let (popular, sampled) = Popular::find(all_to_all, fingerprints, original.share, original.edges)?;
    let lots = links::count_lots(all_to_all, original.edges);
    let label_and_move = |share, release: &(dyn Fn(usize) + Sync)| {
        let runs = links::sample(all_to_all, fingerprints, (share, lots), &popular)?;
        let voters = propagation::run(all_to_all, fingerprints, runs, &sampled)?;
        moving::run(all_to_all, fingerprints, (share, lots), release, &popular, voters)
    };
    if !are_scattered(all_to_all.mesh, original.share)? {
        return label_and_move(original.share, original.release);
    }
    let group = if original.has_weights { Grouped::new::<3> } else { Grouped::new::<2> };
    let grouped = group(all_to_all, original.share, original.release, &popular)?;
    let replay = |home, take: TakeChunk| grouped.replay(home, take);
    label_and_move(Share { splits: &all_to_all.own, replay: &replay }, &|home| grouped.release(home))
}

/// Sends the `names` of some runs of ids, each with its first id, to their partitions.
fn send_names(
    all_to_all: &AllToAll,
    partitioning: &Partitioning,
    names: Vec<(u64, Kept<u64>)>,
) -> Result<Vec<RecordBatches<2>>, Stop> {
    let sent = all_to_all.step(names, |(first, names), outbox| {
        all_to_all.admit(2 * names.reading_bytes())?;
        let (names, mut id) = (names.into_vec()?, first);
        while id < first + names.len() as u64 {
            let (partition, rest) = (partitioning.partition_of(id), &names[(id - first) as usize..]);
            let count =
                partitioning.end_of(partition).map_or(u64::MAX, |end| end - id).min(CHUNK_EDGES as u64);
            let batch = &rest[..rest.len().min(count as usize)];
            outbox.send_columns(partition.index(), [&Vec::from_iter((id..).take(batch.len())), batch])?;
            id += batch.len() as u64;
        }
        Ok(())
    })?;
    Ok(sent.delivered)
}
