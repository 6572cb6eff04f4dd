//! Finds the communities of a graph whose ids hide them, such as the sites of a crawl whose ids are hashes of
//! URLs, and gives the vertices new ids, from 0 up, so that each community is a run of them.
//!
//! The method is label propagation (Raghavan, Albert and Kumara, 2007) along a sample of each vertex's
//! out-edges (`links.rs`, `propagation.rs`). Communities follow each other in the order of a hash.

mod ballots;
mod cost_estimate;
mod fingerprints;
mod links;
mod lists;
mod propagation;

use lockstep_engine::PageBuffer;
use lockstep_graph::{Packed, radix_sort_by_key};

use self::ballots::label_from;
pub use self::cost_estimate::would_pay;
use self::fingerprints::Fingerprints;
use self::propagation::Labelled;
use super::directory::{Directory, Questions};
use super::index::Index;
use super::level::Level;
use crate::all_to_all::{AllToAll, Kept, Stop};
use crate::load::Share;

/// A label, and the number of a vertex at its home.
type Vertex = [u32; 2];

/// All members call this together. `edges` counts those of all members' shares.
pub fn find(all_to_all: &AllToAll, share: Share, edges: u64) -> Result<(Directory, Questions), Stop> {
    let fingerprints = Fingerprints::new(all_to_all, edges);
    let links = links::sample(all_to_all, fingerprints, share, edges)?;
    let labelled = propagation::run(all_to_all, fingerprints, links)?;
    let indexes = all_to_all.own.iter().map(|_| Index::default()).collect();
    let (names, questions) = Questions::ask(all_to_all, share, indexes)?;
    let ids = number(all_to_all, fingerprints, &names, labelled)?;
    Ok((Directory::new(all_to_all, names, ids)?, questions))
}

/// Returns the new ids of the `names`, by home.
///
/// The vertices at one home that have one label are a *group*, which is known by its least name. Only groups
/// travel to their label's home, so that no member is swamped if one label spreads over the whole graph.
fn number(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    names: &[Kept<u64>],
    labelled: Vec<Labelled>,
) -> Result<Vec<Packed>, Stop> {
    let same_label = |a: &Vertex, b: &Vertex| a[0] == b[0];
    let members = all_to_all.step(names.iter().zip(labelled), |(names, labelled), outbox| {
        all_to_all.admit(names.reading_bytes())?;
        let mut buffer = PageBuffer::default();
        let names = names.read(&mut buffer)?;
        let (mut vertices, mut groups) = (by_label(all_to_all, fingerprints, names, labelled)?, Vec::new());
        for group in vertices.chunk_by_mut(same_label) {
            group.sort_unstable_by_key(|&[_, vertex]| names[vertex as usize]);
            let [label, least] = group[0];
            groups.push(names[least as usize]);
            outbox.send([label.into(), 0, names[least as usize], group.len() as u64])?;
        }
        Ok((all_to_all.keep(vertices), all_to_all.keep(groups)))
    })?;
    let communities = Level::of_unlinked_cells(all_to_all, members.delivered)?;
    let first_ids = communities.line_up(all_to_all)?;
    let first_ids = communities.hand_down(all_to_all, first_ids)?;
    all_to_all.map(members.results.into_iter().zip(first_ids), |((vertices, groups), first_ids)| {
        let first_ids = Index::of_distinct(all_to_all, &groups.into_vec()?)?.by_number(&first_ids)?;
        let vertices = vertices.into_vec()?;
        all_to_all.admit(vertices.len() as u64 * 16)?;
        let mut ids = vec![0; vertices.len()];
        for (group, first) in vertices.chunk_by(same_label).zip(first_ids) {
            (first..).zip(group).for_each(|(id, &[_, vertex])| ids[vertex as usize] = id);
        }
        Ok(Packed::new(&ids))
    })
}

/// Sorts the vertices that have these `names` by label. One that no sampled edge names gets a label at random.
fn by_label(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    names: &[u64],
    labelled: Labelled,
) -> Result<Vec<Vertex>, Stop> {
    all_to_all.admit(names.len() as u64 * 28)?;
    let index = Index::of_distinct(all_to_all, &labelled.fingerprints.into_vec()?)?;
    let labels = labelled.labels.into_vec()?;
    let label = |name| index.find(fingerprints.of(name)).map_or_else(|| label_from(name), |nth| labels[nth]);
    let mut vertices = Vec::from_iter(names.iter().zip(0..).map(|(&name, vertex)| [label(name), vertex]));
    drop(index);
    radix_sort_by_key(&mut vertices, &mut vec![[0; 2]; names.len()], |[label, _]| label.into());
    Ok(vertices)
}
