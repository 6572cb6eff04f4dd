//! What the live workers have of one checkpoint: whether it can be read, whether it is safe, and what would make it so.
//!
//! A segment is *protected* if it can still be read after any loss that its group must survive. That is judged from where
//! its files are, and not from where they would be put today, so a machine that joins or leaves causes little traffic.
//!
//! Nearly all fragments of a job on a few machines lie with other jobs. So each of its segments also gets a *partner copy* on
//! another of its own machines, and the job survives the loss of one of those whatever becomes of the rest of the cluster.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{CheckpointName, ErasureCode, Fragment, Persistence, Protect, Rank, Sources};

use crate::placement::{Group, Placement};

/// A job has partner copies if its segments are on at most this many failure domains, and on at most half of all.
const MOST_PARTNERED_DOMAINS: usize = 4;

/// The one data fragment of this code is a plain copy.
const COPY: ErasureCode = ErasureCode { data: 1, parity: 0 };

/// The reports of all workers on one checkpoint, indexed by rank.
pub struct Census<'a> {
    placement: &'a Placement<'a>,
    checkpoint: CheckpointName,
    segments: Vec<Copies>,
    /// The domains that have or are to decode whole segments, if they are few enough for partner copies.
    partners: BTreeSet<usize>,
}

/// The sites that have each file of one segment.
#[derive(Clone, Default)]
struct Copies {
    whole: Vec<usize>,
    fragments: BTreeMap<ErasureCode, Vec<(u8, usize)>>,
}

/// The failure domains that have a segment whole, and those that have distinct fragments of one code.
struct Spread {
    code: ErasureCode,
    whole: BTreeSet<usize>,
    index_by_domain: BTreeMap<usize, u8>,
}

impl<'a> Census<'a> {
    /// `ranks` is the number of segments, which is that of the members in the checkpoint's attempt.
    pub fn take(placement: &'a Placement<'a>, checkpoint: CheckpointName, ranks: u32) -> Census<'a> {
        let mut segments = vec![Copies::default(); ranks as usize];
        for (site, kept) in placement.sites.iter().enumerate() {
            let Some(kept) = kept.files.of(checkpoint) else { continue };
            kept.segments.below(ranks).for_each(|rank| segments[rank.index()].whole.push(site));
            for (Fragment { code, index }, set) in &kept.fragments {
                for rank in set.below(ranks) {
                    segments[rank.index()].fragments.entry(*code).or_default().push((*index, site));
                }
            }
        }
        let census = Census { placement, checkpoint, segments, partners: BTreeSet::new() };
        let homes = BTreeSet::from_iter(
            census.ranks().filter_map(|rank| placement.domain_of_site[census.sender(rank)?]),
        );
        match (2..=MOST_PARTNERED_DOMAINS.min(placement.domains.len() / 2)).contains(&homes.len()) {
            true => Census { partners: homes, ..census },
            false => census,
        }
    }

    pub fn ranks(&self) -> impl Iterator<Item = Rank> + use<> {
        (0..self.segments.len() as u32).map(Rank)
    }

    /// Returns the sites that have the whole segment.
    pub fn holders(&self, rank: Rank) -> &[usize] {
        &self.segments[rank.index()].whole
    }

    /// Returns whether the live workers, leavers included, have the segment or enough fragments of it.
    pub fn is_readable(&self, rank: Rank) -> bool {
        !self.holders(rank).is_empty() || self.decodable_codes(rank).next().is_some()
    }

    /// Returns whether the segment would still be readable after a restart of all workers, or a loss of power.
    pub fn is_synced(&self, rank: Rank) -> bool {
        let is_synced = |site: usize| {
            self.placement.sites[site]
                .files
                .of(self.checkpoint)
                .is_some_and(|it| it.persistence == Persistence::Synced)
        };
        self.holders(rank).iter().any(|&site| is_synced(site))
            || self.decodable_codes(rank).any(|(code, held)| {
                let indices = held.iter().filter(|&&(_, site)| is_synced(site)).map(|&(index, _)| index);
                BTreeSet::from_iter(indices).len() >= code.data.into()
            })
    }

    /// Returns where the live workers have the segment. The caller adds its path in the store.
    pub fn sources(&self, rank: Rank) -> Sources {
        let address = |site: usize| self.placement.sites[site].address.to_owned();
        let fragments = self.decodable_codes(rank).flat_map(|(&code, held)| {
            held.iter().map(move |&(index, site)| (Fragment { code, index }, address(site)))
        });
        let holders = self.holders(rank).iter().map(|&site| address(site));
        Sources { holders: holders.collect(), fragments: fragments.collect(), stored: None }
    }

    fn decodable_codes(&self, rank: Rank) -> impl Iterator<Item = (&ErasureCode, &Vec<(u8, usize)>)> {
        self.segments[rank.index()].fragments.iter().filter(|(code, held)| {
            BTreeSet::from_iter(held.iter().map(|&(index, _)| index)).len() >= code.data.into()
        })
    }

    /// Returns whether the workers that stay would still have the segment after any loss that it must survive.
    pub fn is_protected(&self, rank: Rank) -> bool {
        self.is_coded(rank) && (self.holders(rank).is_empty() || self.partner_copy(rank).is_none())
    }

    fn is_coded(&self, rank: Rank) -> bool {
        self.group(rank).is_some_and(|group| {
            self.codes(rank, group).any(|code| self.survives(&self.spread(rank, code), group))
        })
    }

    /// Returns the orders that would protect the segment, each with the site that should get it. There are none if the segment is
    /// protected or unreadable, or if no worker stays.
    pub fn protection(&self, rank: Rank) -> Vec<(usize, Protect)> {
        let sender = self.sender(rank).filter(|_| self.is_readable(rank) && !self.is_protected(rank));
        let Some(sender) = sender else { return Vec::new() };
        let orders = [self.coding(rank, sender), self.partner_copy(rank)];
        orders.into_iter().flatten().map(|order| (sender, order)).collect()
    }

    /// Returns a site that has the segment, or else the one that is to decode it.
    fn sender(&self, rank: Rank) -> Option<usize> {
        let is_staying = |site: &&usize| self.placement.sites[**site].is_staying;
        let holder = self.holders(rank).iter().find(is_staying).or(self.holders(rank).first()).copied();
        let decoder = |group: &Group| {
            self.placement.site_for(group.domains.start + rank.index() % group.domains.len(), rank)
        };
        holder.or_else(|| self.group(rank).map(decoder))
    }

    fn coding(&self, rank: Rank, sender: usize) -> Option<Protect> {
        let group = self.group(rank).filter(|_| self.partners.is_empty() || !self.is_coded(rank))?;
        let complete = |code| {
            let mut spread = self.spread(rank, code);
            spread.whole.extend(self.placement.domain_of_site[sender]);
            let added = spread.fill(group);
            self.survives(&spread, group).then_some((code, added))
        };
        // A fragment is a `data`th of its segment, so this chooses the code that leaves the fewest bytes to send.
        let cost =
            |(code, added): &(ErasureCode, Vec<_>)| (added.len() << 16) / usize::from(code.data.max(1));
        let (code, added) = self.codes(rank, group).filter_map(complete).min_by_key(cost)?;
        let address = |domain| self.placement.sites[self.placement.site_for(domain, rank)].address.to_owned();
        Some(Protect {
            segment: self.checkpoint.segment(rank),
            sources: if self.holders(rank).is_empty() { self.sources(rank) } else { Sources::default() },
            code,
            targets: added.into_iter().map(|(index, domain)| (index, address(domain))).collect(),
            bytes_per_second: None,
        })
    }

    /// Returns the order for a partner copy, if the segment is whole on just one of the partners.
    fn partner_copy(&self, rank: Rank) -> Option<Protect> {
        let partner_of =
            |site: usize| self.placement.domain_of_site[site].filter(|it| self.partners.contains(it));
        let home = partner_of(self.sender(rank)?)?;
        let copies = self.segments[rank.index()].fragments.iter().filter(|(code, _)| code.data == 1);
        let sites = copies.flat_map(|(_, held)| held).map(|(_, site)| site).chain(self.holders(rank));
        sites.filter_map(|&site| partner_of(site)).all(|it| it == home).then_some(())?;
        let partner = *self.partners.range(home + 1..).chain(&self.partners).next()?;
        Some(Protect {
            segment: self.checkpoint.segment(rank),
            sources: Sources::default(),
            code: COPY,
            targets: vec![(
                0,
                self.placement.sites[self.placement.site_for(partner, rank)].address.to_owned(),
            )],
            bytes_per_second: None,
        })
    }

    fn group(&self, rank: Rank) -> Option<&Group> {
        self.placement.group_for(rank, self.segments.len() as u32)
    }

    /// Lists the codes that the segment has fragments of, and then the one that suits its group today.
    fn codes(&self, rank: Rank, group: &Group) -> impl Iterator<Item = ErasureCode> {
        let used = &self.segments[rank.index()].fragments;
        used.keys().copied().chain((!used.contains_key(&group.code)).then_some(group.code))
    }

    fn spread(&self, rank: Rank, code: ErasureCode) -> Spread {
        let (copies, domain_of) = (&self.segments[rank.index()], &self.placement.domain_of_site);
        let whole = BTreeSet::from_iter(copies.whole.iter().filter_map(|&site| domain_of[site]));
        let (mut index_by_domain, mut is_counted) = (BTreeMap::new(), [false; 256]);
        for &(index, site) in copies.fragments.get(&code).into_iter().flatten() {
            let domain =
                domain_of[site].filter(|it| !whole.contains(it) && !index_by_domain.contains_key(it));
            if let Some(domain) = domain
                && !std::mem::replace(&mut is_counted[usize::from(index)], true)
            {
                index_by_domain.insert(domain, index);
            }
        }
        Spread { code, whole, index_by_domain }
    }

    fn survives(&self, Spread { code, whole, index_by_domain }: &Spread, group: &Group) -> bool {
        let fragments = || index_by_domain.keys().filter(|domain| !whole.contains(domain));
        let spare_fragments = (fragments().count() + 1).saturating_sub(code.data.into());
        let zone_of = |domain: &usize| self.placement.domains[*domain].zone;
        let survives_without = |zone: &str| {
            let is_outside = |domain: &&usize| zone_of(domain) != Some(zone);
            whole.iter().any(|it| is_outside(&it))
                || fragments().filter(is_outside).count() >= code.data.into()
        };
        let zones = || BTreeSet::from_iter(whole.iter().chain(fragments()).filter_map(zone_of));
        whole.len() + spare_fragments > group.tolerated_machine_losses
            && (!group.has_zones || zones().into_iter().all(survives_without))
    }
}

impl Spread {
    /// Returns the missing fragments to the group's domains that have nothing, and returns each index with its domain.
    fn fill(&mut self, group: &Group) -> Vec<(u8, usize)> {
        self.index_by_domain.retain(|domain, _| !self.whole.contains(domain));
        let mut free = BTreeSet::from_iter((0..=u8::MAX).take(self.code.fragments()));
        self.index_by_domain.values().for_each(|index| _ = free.remove(index));
        let is_empty = |it: &usize| !self.whole.contains(it) && !self.index_by_domain.contains_key(it);
        // A domain gets the index of its position if it can, so that it has the same one for all ranks.
        let position = |domain: usize| (domain - group.domains.start) as u8;
        let (placed, others): (Vec<_>, Vec<_>) =
            group.domains.clone().filter(is_empty).partition(|&domain| free.remove(&position(domain)));
        let placed = placed.into_iter().map(|domain| (position(domain), domain));
        let added = Vec::from_iter(placed.chain(free.into_iter().zip(others)));
        self.index_by_domain.extend(added.iter().map(|&(index, domain)| (domain, index)));
        added
    }
}
