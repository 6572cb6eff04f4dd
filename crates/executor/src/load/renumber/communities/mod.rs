//! Finds the communities of a graph whose ids hide them, such as the sites of a crawl whose ids are hashes of
//! URLs, and gives the vertices new ids, from 0 up, so that each community is a run of them.
//!
//! The method is label propagation (Raghavan, Albert and Kumara, 2007) along a sample of each vertex's
//! out-edges (`links.rs`, `propagation.rs`). Communities follow each other in the order of a hash.

mod cost_estimate;
mod links;
mod propagation;

use self::propagation::{Label, first_label};

pub use self::cost_estimate::would_pay;
use super::directory::{Directory, Questions};
use super::index::Index;
use super::level::Level;
use crate::all_to_all::{AllToAll, Stop};
use crate::load::Share;

/// All members call this together. `edges` counts those of all members' shares.
pub fn find(all_to_all: &AllToAll, share: Share, edges: u64) -> Result<(Directory, Questions), Stop> {
    let links = links::sample(all_to_all, share, edges)?;
    let (mut indexes, labels): (Vec<_>, Vec<_>) = propagation::run(all_to_all, links)?.into_iter().unzip();
    // This also brings in the vertices that no sampled edge names.
    let questions = Questions::ask(all_to_all, share, &mut indexes)?;
    let ids = number(all_to_all, &indexes, labels)?;
    Ok((Directory::new(all_to_all, indexes, ids)?, questions))
}

/// Returns the new id of each vertex, by home. Vertices beyond the end of their home's `labels` have their first.
///
/// The vertices at one home that have one label are a *group*, which is known by its least name. Only groups
/// travel to their label's home, so that no member is swamped if one label spreads over the whole graph.
fn number(all_to_all: &AllToAll, indexes: &[Index], labels: Vec<Vec<Label>>) -> Result<Vec<Vec<u64>>, Stop> {
    type Vertex = (Label, u32);
    let same_label = |a: &Vertex, b: &Vertex| a.0 == b.0;
    let members = all_to_all.step(indexes.iter().zip(labels), |(index, labels), outbox| {
        let names = index.ids();
        all_to_all.admit((names.len() * size_of::<Vertex>()) as u64)?;
        let unlabelled = names[labels.len()..].iter().map(|&name| first_label(name));
        let mut vertices: Vec<Vertex> = labels.into_iter().chain(unlabelled).zip(0..).collect();
        vertices.sort_unstable_by_key(|&(label, _)| label);
        for group in vertices.chunk_by_mut(same_label) {
            group.sort_unstable_by_key(|&(_, vertex)| names[vertex as usize]);
            let (label, least) = group[0];
            outbox.send([label.into(), 0, names[least as usize], group.len() as u64])?;
        }
        Ok(vertices)
    })?;
    let communities = Level::of_unlinked_cells(all_to_all, members.delivered)?;
    let first_ids = communities.line_up(all_to_all)?;
    let first_ids = communities.hand_down(all_to_all, first_ids)?;
    all_to_all.map(indexes.iter().zip(members.results).zip(first_ids), |((index, vertices), first_ids)| {
        all_to_all.admit(vertices.len() as u64 * 8)?;
        let mut ids = index.by_number(&first_ids)?;
        for group in vertices.chunk_by(same_label) {
            let first = ids[group[0].1 as usize];
            (first..).zip(group).for_each(|(id, &(_, vertex))| ids[vertex as usize] = id);
        }
        Ok(ids)
    })
}
