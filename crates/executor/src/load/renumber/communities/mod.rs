//! Finds the communities of a graph whose ids hide them, such as the sites of a crawl whose ids are hashes of
//! URLs, and gives the vertices new ids, from 0 up, so that each community is a run of them.
//!
//! The method is label propagation (Raghavan, Albert and Kumara, 2007) along a sample of each vertex's
//! out-edges (`links.rs`, `propagation.rs`). Communities follow each other in the order of a hash.

mod links;
mod propagation;
mod prospect;

use self::propagation::{Label, first_label};

pub use self::prospect::would_pay;
use super::directory::{Directory, Questions};
use super::index::Index;
use super::level::Level;
use crate::load::Share;
use crate::post::{Post, Stop};

/// All members call this together. `edges` counts those of all members' shares.
pub fn find(post: &Post, share: Share, edges: u64) -> Result<(Directory, Questions), Stop> {
    let links = links::sample(post, share, edges)?;
    let (mut indexes, labels): (Vec<_>, Vec<_>) = propagation::run(post, links)?.into_iter().unzip();
    // This also brings in the vertices that no sampled edge names.
    let questions = Questions::ask(post, share, &mut indexes)?;
    let ids = number(post, &indexes, labels)?;
    Ok((Directory::new(post, indexes, ids)?, questions))
}

/// Gives the new id of each vertex, by home. Vertices beyond the end of their home's `labels` have their first.
///
/// The vertices at one home that have one label are a *group*, which is known by its least name. Only groups
/// travel to their label's home, so that no member is swamped if one label spreads over the whole graph.
fn number(post: &Post, indexes: &[Index], labels: Vec<Vec<Label>>) -> Result<Vec<Vec<u64>>, Stop> {
    type Vertex = (Label, u32);
    let same_label = |a: &Vertex, b: &Vertex| a.0 == b.0;
    let members = post.step(indexes.iter().zip(labels), |(index, labels), outbox| {
        let names = index.ids();
        post.admit((names.len() * size_of::<Vertex>()) as u64)?;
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
    let communities = Level::of_unlinked_cells(post, members.mail)?;
    let first_ids = communities.line_up(post)?;
    let first_ids = communities.hand_down(post, first_ids)?;
    post.map(indexes.iter().zip(members.results).zip(first_ids), |((index, vertices), first_ids)| {
        post.admit(vertices.len() as u64 * 8)?;
        let mut ids = index.by_number(&first_ids)?;
        for group in vertices.chunk_by(same_label) {
            let first = ids[group[0].1 as usize];
            (first..).zip(group).for_each(|(id, &(_, vertex))| ids[vertex as usize] = id);
        }
        Ok(ids)
    })
}
