//! Whom to evict so that no broken link is left between members.

use std::collections::{BTreeMap, BTreeSet};

/// The search for a cover takes twice as long with each further member.
const LARGEST_SEARCHED_COVER: usize = 8;

/// As [`vertex_cover`], unless a search finds a smaller one. A job may be unable to spare the member that makes the difference.
pub(super) fn small_vertex_cover<M: Copy + Ord>(links: Vec<(M, M)>) -> Vec<M> {
    let greedy = vertex_cover(links.clone());
    let mut sizes = (1..greedy.len()).take(LARGEST_SEARCHED_COVER);
    sizes.find_map(|size| cover_of_at_most(size, &links)).unwrap_or(greedy)
}

fn cover_of_at_most<M: Copy + Ord>(size: usize, links: &[(M, M)]) -> Option<Vec<M>> {
    let Some(&(reporter, named)) = links.first() else { return Some(Vec::new()) };
    let others = size.checked_sub(1)?;
    [named, reporter].into_iter().find_map(|member| {
        let rest = Vec::from_iter(links.iter().copied().filter(|&(a, b)| a != member && b != member));
        let mut cover = cover_of_at_most(others, &rest)?;
        cover.push(member);
        Some(cover)
    })
}

/// Greedily takes the member on the most remaining links. Links run from the member that complained to the
/// one that it named, and of equals the one named more often goes first. But before them all goes a member
/// with several partners of whom one has no other, since some smallest cover always holds it.
pub(super) fn vertex_cover<M: Copy + Ord>(mut links: Vec<(M, M)>) -> Vec<M> {
    let mut cover = Vec::new();
    loop {
        let mut blame: BTreeMap<M, Cover<M>> = BTreeMap::new();
        for &(reporter, named) in &links {
            for (member, partner) in [(reporter, named), (named, reporter)] {
                let blame = blame.entry(member).or_insert(Cover {
                    partners: BTreeSet::new(),
                    links: 0,
                    times_named: 0,
                });
                blame.partners.insert(partner);
                blame.links += 1;
                blame.times_named += u32::from(member == named);
            }
        }
        let is_certain = |it: &Cover<M>| {
            it.partners.len() > 1 && it.partners.iter().any(|partner| blame[partner].partners.len() == 1)
        };
        let worst = blame.iter().max_by_key(|(_, it)| (is_certain(it), it.links, it.times_named));
        let Some((&worst, _)) = worst else { return cover };
        links.retain(|&(reporter, named)| reporter != worst && named != worst);
        cover.push(worst);
    }
}

struct Cover<M> {
    partners: BTreeSet<M>,
    links: u32,
    times_named: u32,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sound_member_between_two_that_are_cut_off_stays() {
        let mut cover = vertex_cover(vec![(4, 6), (8, 6), (6, 8), (7, 8), (8, 7), (7, 5)]);
        cover.sort_unstable();
        assert_eq!(cover, [6, 7]);
    }

    #[test]
    fn three_members_go_where_the_greedy_choice_takes_four() {
        let mut links = vec![(3, 5), (3, 7), (4, 5), (4, 6), (4, 8), (5, 3)];
        links.extend([(5, 4), (5, 8), (6, 3), (7, 8), (8, 5), (8, 7)]);
        assert_eq!(vertex_cover(links.clone()).len(), 4);
        let mut cover = small_vertex_cover(links);
        cover.sort_unstable();
        assert_eq!(cover, [3, 4, 8]);
    }
}
