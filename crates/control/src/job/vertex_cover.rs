//! Whom to evict so that no broken link is left between members.

use std::collections::BTreeMap;

/// Greedily takes the member on the most remaining links. Links run from the member that complained to the
/// one that it named, and of equals the one named more often goes first.
pub(super) fn vertex_cover<Member: Copy + Ord>(mut links: Vec<(Member, Member)>) -> Vec<Member> {
    let mut cover = Vec::new();
    loop {
        let mut blame: BTreeMap<Member, (u32, u32)> = BTreeMap::new();
        for &(reporter, named) in &links {
            blame.entry(reporter).or_default().0 += 1;
            let (degree, times_named) = blame.entry(named).or_default();
            (*degree, *times_named) = (*degree + 1, *times_named + 1);
        }
        let Some((worst, _)) = blame.into_iter().max_by_key(|(_, blame)| *blame) else { return cover };
        links.retain(|&(reporter, named)| reporter != worst && named != worst);
        cover.push(worst);
    }
}
