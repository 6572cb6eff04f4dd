//! Which workers fail together, and how many such failures a checkpoint must survive.
//!
//! A *failure domain* is a machine, or a worker if the cluster has one machine. Domains form *groups*, and a segment
//! has one fragment on each domain of one group. Codes must be wide to survive a wave of spot reclamation, so a cluster
//! has as few groups as it can.

use std::collections::BTreeMap;
use std::ops::Range;

use lockstep_protocol::{ErasureCode, KeptFiles, Rank, Tolerance};

pub(crate) const MOST_MACHINES_IN_A_GROUP: usize = 128;

/// The workers of one machine share its disks, so a wide code among them would gain little for its many small files.
const MOST_WORKERS_IN_A_GROUP: usize = 16;

/// A live worker, as the leader knows it.
#[derive(Clone, Copy, Debug)]
pub struct Site<'a> {
    pub address: &'a str,
    pub machine: &'a str,
    pub zone: Option<&'a str>,
    /// A worker that has notice, or takes no files for another reason, is only read from. Its files count for no protection.
    pub is_staying: bool,
    pub files: &'a KeptFiles,
}

/// The failure domains of some live workers. It depends on their labels alone, and not on their order or their files.
pub struct Placement<'a> {
    pub(crate) sites: Vec<Site<'a>>,
    /// The index of each site's domain, if the site is staying.
    pub(crate) domain_of_site: Vec<Option<usize>>,
    /// The domains of a group are consecutive.
    pub(crate) domains: Vec<Domain<'a>>,
    groups: Vec<Group>,
    is_one_machine: bool,
}

pub(crate) struct Domain<'a> {
    pub zone: Option<&'a str>,
    /// These are indices of sites, in the order of their addresses.
    sites: Vec<usize>,
}

pub(crate) struct Group {
    pub domains: Range<usize>,
    /// A segment must survive the loss of any so many domains.
    pub tolerated_machine_losses: usize,
    /// Whether it must also survive the loss of any one zone.
    pub has_zones: bool,
    /// With one fragment on each domain, this code survives both, and in a large group one more loss besides.
    pub code: ErasureCode,
}

impl<'a> Placement<'a> {
    /// A [`crate::Census`] names workers by their positions in `sites`.
    pub fn new(sites: Vec<Site<'a>>) -> Placement<'a> {
        let mut staying = Vec::from_iter((0..sites.len()).filter(|&site| sites[site].is_staying));
        staying.sort_by_key(|&site| sites[site].address);
        let is_one_machine = staying.iter().all(|&site| sites[site].machine == sites[staying[0]].machine);
        let mut by_name = BTreeMap::<&str, Domain>::new();
        for index in staying {
            let Site { address, machine, zone, .. } = sites[index];
            let domain = by_name.entry(if is_one_machine { address } else { machine });
            domain.or_insert(Domain { zone, sites: Vec::new() }).sites.push(index);
        }
        let mut by_zone = Vec::from_iter(by_name.into_values());
        by_zone.sort_by_key(|domain| domain.zone);

        // Assigning the domains round-robin spreads each zone evenly over the groups.
        let widest = widest_group(is_one_machine);
        let mut assigned = Vec::from_iter((0..by_zone.len().div_ceil(widest)).map(|_| Vec::new()));
        for (nth, domain) in by_zone.into_iter().enumerate() {
            let group = nth % assigned.len();
            assigned[group].push(domain);
        }
        let (mut domains, mut groups) = (Vec::new(), Vec::new());
        for group in assigned {
            groups.push(Group::new(domains.len(), &group));
            domains.extend(group);
        }
        let mut domain_of_site = vec![None; sites.len()];
        for (index, domain) in domains.iter().enumerate() {
            domain.sites.iter().for_each(|&site| domain_of_site[site] = Some(index));
        }
        Placement { sites, domain_of_site, domains, groups, is_one_machine }
    }

    /// Returns how many machines may be lost at once, whichever they are. On one machine it counts workers.
    pub fn tolerated_machine_losses(&self) -> usize {
        self.groups.iter().map(|group| group.tolerated_machine_losses).min().unwrap_or(0)
    }

    pub fn tolerance(&self) -> Tolerance {
        let workers = self.tolerated_machine_losses() as u32;
        let zone = workers > 0 && self.groups.iter().all(|group| group.has_zones);
        Tolerance { machines: if self.is_one_machine { 0 } else { workers }, zone, workers }
    }

    pub(crate) fn group_for(&self, rank: Rank, ranks: u32) -> Option<&Group> {
        self.groups.get(rank.index() * self.groups.len() / ranks as usize)
    }

    /// Returns the site that takes a domain's fragment of this rank. The sites take turns, because consecutive ranks
    /// are lost together, and all who restore them would otherwise call the same few sites.
    pub(crate) fn site_for(&self, domain: usize, rank: Rank) -> usize {
        let sites = &self.domains[domain].sites;
        sites[rank.index() % sites.len()]
    }
}

/// Returns the code for one group among so many failure `domains`, which have no zones. There must be at least one.
pub fn code_for_domains(domains: usize, is_one_machine: bool) -> ErasureCode {
    let count = domains.min(widest_group(is_one_machine));
    let parity = tolerated_losses(count);
    ErasureCode { data: (count - parity) as u8, parity: parity as u8 }
}

/// A *wide* code has more fragments than a cluster on one machine ever uses. They are so many and so small that their connections
/// and files cost more than their bytes.
pub(crate) fn is_wide(code: ErasureCode) -> bool {
    code.fragments() > MOST_WORKERS_IN_A_GROUP
}

fn widest_group(is_one_machine: bool) -> usize {
    if is_one_machine { MOST_WORKERS_IN_A_GROUP } else { MOST_MACHINES_IN_A_GROUP }
}

/// Returns how many of a group's `domains` may be lost together.
fn tolerated_losses(domains: usize) -> usize {
    domains.div_ceil(4).max(2).min(domains - 1)
}

impl Group {
    /// `domains` must be sorted by zone.
    fn new(first: usize, domains: &[Domain]) -> Group {
        let count = domains.len();
        let tolerated_machine_losses = tolerated_losses(count);
        let zones =
            domains.chunk_by(|one, other| one.zone == other.zone).filter(|zone| zone[0].zone.is_some());
        let largest_zone = zones.map(<[_]>::len).max().filter(|&largest| largest < count);
        // Without a fragment to spare, any loss would have all segments coded again, while the job recovers over the same links.
        // Among many domains, that fragment costs little.
        let spare = usize::from(count > MOST_WORKERS_IN_A_GROUP);
        let parity = (tolerated_machine_losses.max(largest_zone.unwrap_or(0)) + spare).min(count - 1);
        let code = ErasureCode { data: (count - parity) as u8, parity: parity as u8 };
        Group {
            domains: first..first + count,
            tolerated_machine_losses,
            has_zones: largest_zone.is_some(),
            code,
        }
    }
}
