//! Finds the communities of a graph whose ids hide them, such as the sites of a crawl whose ids are hashes of
//! URLs, and gives the vertices new ids, from 0 up, so that each community is a run of them.
//!
//! The method is label propagation (Raghavan, Albert and Kumara, 2007) along a sample of each vertex's
//! out-edges (`links.rs`, `propagation.rs`). Communities follow each other in the order of a hash.
//!
//! The edges then move before they are translated (`moving.rs`), since a name that is repeated within a community needs to
//! ask for its id only once (`section.rs`, `owners.rs`). They end up sorted, and mostly with the member that will keep them.
//!
//! After a loss, the search goes on from the last labels that were marked (`marks.rs`), and only the lost homes' links and edges
//! are sent again (`finished.rs`).

mod ballots;
mod cost_estimate;
mod fingerprints;
mod finished;
mod grouping;
mod links;
mod lists;
mod marks;
mod moving;
mod owners;
mod popular;
mod propagation;
mod runs;
mod section;
mod waiting;

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_engine::PageBuffer;
use lockstep_graph::{Chunk, Partitioning, Sample};

use self::cost_estimate::are_scattered;
pub use self::cost_estimate::would_pay;
use self::fingerprints::Fingerprints;
pub use self::finished::Finished;
use self::finished::{Section, Stock};
use self::grouping::Grouped;
use self::links::Runs;
pub use self::marks::Keeping;
use self::marks::{FINAL, Marks};
use self::popular::Popular;
use self::runs::{CHUNK_EDGES, runs};
use super::found::{Found, Original, Renumbered, digest_of, renumbering_of};
use crate::all_to_all::{AllToAll, Kept, RecordBatches, Stop, reading_ahead};
use crate::load::{Share, TakeChunk};

/// All members call this together.
pub fn find(all_to_all: &AllToAll, original: Original) -> Result<Found<'static>, Stop> {
    let fingerprints = Fingerprints::new(all_to_all, original.edges);
    let (labels, sections) = move_to_sections(all_to_all, fingerprints, original)?;
    let sections = reading_ahead(all_to_all.own.iter().zip(sections), |(_, section)| {
        if let Section::Moved(moved) = section {
            moved.read_ahead();
        }
    });
    let claims = all_to_all.step(sections, |(&home, section), outbox| {
        original.keeping.inspect(|it| it.finished.sections.remove(home));
        let (edges, names) = match section {
            Section::Numbered(edges, names) => (edges, names),
            Section::Moved(moved) => {
                let moved = Arc::into_inner(moved).expect("only the cache has shared it");
                let (edges, names) =
                    section::number(all_to_all, fingerprints, (home, moved), original.stride)?;
                (Arc::new(edges), Arc::new(names))
            }
        };
        if let Some(finished) = original.keeping.and_then(|it| it.cache(all_to_all)) {
            all_to_all.admit(names.all.len() as u64 * 9)?;
            finished.sections.put(home, labels, Section::Numbered(edges.clone(), names.clone()));
        }
        Ok((edges, owners::claim(all_to_all, home, Arc::unwrap_or_clone(names), outbox)?))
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

/// Returns a hash of the labels, and this member's sections.
fn move_to_sections(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    original: Original,
) -> Result<(u64, Vec<Section>), Stop> {
    let (popular, sampled) = Popular::find(all_to_all, fingerprints, original.share, original.edges)?;
    let (lots, keeping) = (links::count_lots(all_to_all, original.edges), original.keeping);
    let label_and_move = |share, release: &(dyn Fn(usize) + Sync)| {
        let marks = Marks::recover(all_to_all, keeping)?;
        let runs = sample_links(all_to_all, fingerprints, (share, lots), &popular, (keeping, &marks))?;
        let voters = propagation::run(all_to_all, fingerprints, runs, &sampled, &marks)?;
        let labels = marks.finish(all_to_all, &Vec::from_iter(voters.iter().map(|it| &it.0)))?;
        let Stock { origin, is_missing, own } = match keeping {
            Some(it) => it.finished.sections.take_stock(all_to_all, labels, "sections")?,
            None => Stock::empty(all_to_all, true),
        };
        // That round has shown that all members have kept the final labels.
        keeping.inspect(|it| it.finished.runs.clear());
        let moved =
            moving::run(all_to_all, fingerprints, (share, lots), release, &popular, voters, &is_missing)?;
        let sections =
            own.into_iter().zip(moved).map(|(kept, it)| kept.unwrap_or_else(|| Section::Moved(it.into())));
        let sections = Vec::from_iter(sections);
        if let Some(finished) = keeping.and_then(|it| it.cache(all_to_all)) {
            all_to_all
                .own
                .iter()
                .zip(&sections)
                .for_each(|(&home, it)| finished.sections.put(home, origin, it.clone()));
        }
        if all_to_all.mesh.rank().index() == 0 {
            tracing::info!("the edges have moved to their communities");
        }
        Ok((origin, sections))
    };
    if !are_scattered(all_to_all.mesh, original.share)? {
        return label_and_move(original.share, original.release);
    }
    let group = if original.has_weights { Grouped::new::<3> } else { Grouped::new::<2> };
    let grouped = group(all_to_all, original.share, original.release, &popular)?;
    let replay = |home, take: TakeChunk| grouped.replay(home, take);
    label_and_move(Share { splits: &all_to_all.own, replay: &replay }, &|home| grouped.release(home))
}

/// As [`links::sample`]. No links are sent to a home that has kept its own, nor any if the labels are final.
fn sample_links(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    (share, lots): (Share, usize),
    popular: &Popular,
    (keeping, marks): (Option<Keeping>, &Marks),
) -> Result<Vec<Runs>, Stop> {
    let is_needed = marks.sweeps_done != FINAL;
    let Stock { origin, is_missing, own } = match keeping.filter(|_| is_needed) {
        Some(it) => {
            let input = if all_to_all.mesh.rank().index() == 0 { it.input } else { 0 };
            it.finished.runs.take_stock(all_to_all, input, "sampled links")?
        }
        None => Stock::empty(all_to_all, is_needed),
    };
    let is_sent = |source| is_missing[fingerprints.home_of(fingerprints.of(source))];
    let thinned =
        |split, take: TakeChunk| (share.replay)(split, &mut |chunk| take(&thin_out(chunk, is_sent)));
    let share = if is_missing.contains(&false) { Share { replay: &thinned, ..share } } else { share };
    let sampled = links::sample(all_to_all, fingerprints, (share, lots), popular)?;
    let runs =
        Vec::from_iter(sampled.into_iter().zip(own).map(|(it, earlier)| Runs { asking: it.into(), earlier }));
    if let Some(finished) = keeping.and_then(|it| it.cache(all_to_all)) {
        let fresh = all_to_all.own.iter().zip(&runs).filter(|it| is_missing[*it.0]);
        fresh.for_each(|(&home, it)| finished.runs.put(home, origin, it.asking.clone()));
    }
    Ok(runs)
}

/// Returns a chunk with the same runs, since each asks for its source's label. Unless that source's run `is_sent`, it becomes one
/// loop, which no label travels along.
fn thin_out(chunk: &Chunk, is_sent: impl Fn(u64) -> bool) -> Chunk {
    let mut thin = Chunk::default();
    for (source, run) in runs(chunk) {
        let targets = if is_sent(source) { &chunk.targets[run] } else { std::slice::from_ref(&source) };
        thin.targets.extend_from_slice(targets);
        thin.sources.resize(thin.targets.len(), source);
    }
    thin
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
