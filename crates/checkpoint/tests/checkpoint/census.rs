//! Carries out the census's orders in a model of a cluster, and checks by brute force which losses a checkpoint survives.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_checkpoint::keeper::{Event, Keeper};
use lockstep_checkpoint::{Census, Placement, Site};
use lockstep_protocol::{FileName, Fragment, Rank};

use crate::checkpoint;

struct Worker {
    address: String,
    machine: usize,
    zone: Option<String>,
    is_staying: bool,
    keeper: Keeper,
}

struct Cluster {
    workers: Vec<Worker>,
    ranks: u32,
}

impl Cluster {
    /// Each worker has written the segment of one rank.
    fn new(machines: usize, workers_each: usize, zones: usize) -> Cluster {
        let mut cluster = Cluster { workers: Vec::new(), ranks: (machines * workers_each) as u32 };
        for rank in 0..cluster.ranks {
            let machine = rank as usize / workers_each;
            cluster.add(machine, (zones > 0).then(|| format!("zone {}", machine % zones)));
            let name = checkpoint(1).segment(Rank(rank)).into();
            cluster.workers[rank as usize].keeper.handle(Duration::ZERO, Event::Kept(name, 1));
        }
        cluster
    }

    fn add(&mut self, machine: usize, zone: Option<String>) {
        let address = format!("{machine}:{}", self.workers.len());
        self.workers.push(Worker { address, machine, zone, is_staying: true, keeper: Keeper::default() });
    }

    fn look<T>(&self, is_lost: impl Fn(&Worker) -> bool, look: impl FnOnce(&Census) -> T) -> T {
        let live = self.workers.iter().filter(|worker| !is_lost(worker));
        let live = Vec::from_iter(live.map(|it| (it, it.machine.to_string(), it.keeper.report())));
        let sites = live.iter().map(|(Worker { address, zone, is_staying, .. }, machine, files)| Site {
            address,
            machine,
            zone: zone.as_deref(),
            is_staying: *is_staying,
            files,
        });
        look(&Census::take(&Placement::new(sites.collect()), checkpoint(1), self.ranks))
    }

    /// Carries out one round of orders, which must be enough. Returns the fragments' bytes over those of the checkpoint.
    fn protect(&mut self) -> f64 {
        let orders =
            self.look(|_| false, |it| Vec::from_iter(it.ranks().flat_map(|rank| it.protection(rank))));
        let mut traffic = 0.0;
        for (sender, order) in orders {
            self.workers[sender].keeper.handle(Duration::ZERO, Event::Kept(order.segment.into(), 1));
            for (index, address) in order.targets {
                let name =
                    FileName { segment: order.segment, fragment: Some(Fragment { code: order.code, index }) };
                let target =
                    self.workers.iter_mut().find(|it| it.address == address && it.is_staying).unwrap();
                target.keeper.handle(Duration::ZERO, Event::Kept(name, 1));
                traffic += 1.0 / f64::from(order.code.data);
            }
        }
        assert!(self.look(|_| false, |it| it.ranks().all(|rank| it.is_protected(rank))));
        traffic / f64::from(self.ranks)
    }

    fn survives(&self, is_lost: impl Fn(&Worker) -> bool) -> bool {
        self.look(is_lost, |census| census.ranks().all(|rank| census.is_readable(rank)))
    }

    fn assert_survives_any(&self, lost_machines: usize) {
        let mut machines =
            Vec::from_iter(self.workers.iter().filter(|it| it.is_staying).map(|it| it.machine));
        machines.dedup();
        for set in (0..1u32 << machines.len()).filter(|set| set.count_ones() as usize == lost_machines) {
            let lost = Vec::from_iter(
                (0..machines.len()).filter(|nth| set >> nth & 1 == 1).map(|nth| machines[nth]),
            );
            assert!(self.survives(|it| !it.is_staying || lost.contains(&it.machine)), "without {lost:?}");
        }
    }
}

#[test]
fn a_protected_checkpoint_survives_any_two_machines_and_any_quarter() {
    for (machines, lost) in [(2, 1), (3, 2), (4, 2), (8, 2), (9, 3), (16, 4)] {
        let mut cluster = Cluster::new(machines, 2, 0);
        assert!(!cluster.survives(|worker| worker.machine == 0));
        assert!(cluster.protect() <= 2.0);
        cluster.assert_survives_any(lost);
        assert!(!cluster.survives(|worker| worker.machine <= lost));
    }
}

#[test]
fn a_hundred_machines_send_a_third_more_than_their_state_and_report_it_briefly() {
    let mut cluster = Cluster::new(100, 8, 0);
    assert!((1.3..1.34).contains(&cluster.protect()));
    assert!(cluster.survives(|it| it.machine < 25) && cluster.survives(|it| it.machine % 4 == 0));
    assert!(cluster.workers.iter().all(|it| postcard::to_stdvec(&it.keeper.report()).unwrap().len() < 60));
}

#[test]
fn all_workers_that_are_left_serve_a_share_of_a_lost_machines_state() {
    let mut cluster = Cluster::new(16, 8, 0);
    cluster.protect();
    let sources = |census: &Census| {
        let fragments = (0..8).flat_map(|rank| census.sources(Rank(rank)).fragments);
        BTreeSet::from_iter(fragments.map(|(_, address)| address))
    };
    assert_eq!(cluster.look(|worker| worker.machine == 0, sources).len(), 15 * 8);
}

#[test]
fn any_one_zone_may_be_lost_in_one_group_or_several() {
    for (machines, zones) in [(3, 3), (10, 3), (16, 3), (8, 2), (300, 3)] {
        let mut cluster = Cluster::new(machines, 1, zones);
        assert!(cluster.protect() <= 2.0);
        assert!((0..zones).all(|zone| cluster.survives(|worker| worker.machine % zones == zone)));
    }
}

#[test]
fn on_one_machine_workers_stand_for_machines() {
    let mut cluster = Cluster::new(1, 40, 0);
    cluster.protect();
    assert!(cluster.survives(|it| ["0:3", "0:17", "0:18", "0:30"].contains(&&*it.address)));
    assert_eq!(Cluster::new(1, 1, 0).protect(), 0.0);
}

#[test]
fn a_replaced_machine_costs_little_traffic_and_a_joiner_none() {
    let mut cluster = Cluster::new(13, 1, 0);
    let first = cluster.protect();
    cluster.add(100, None);
    assert_eq!(cluster.protect(), 0.0);
    cluster.workers.remove(3);
    assert!(cluster.protect() < first / 8.0);
    cluster.assert_survives_any(4);
}

#[test]
fn among_many_machines_a_checkpoint_needs_no_repair_after_the_loss_of_one() {
    for (machines, zones) in [(17, 0), (30, 0), (100, 0), (31, 3)] {
        let mut cluster = Cluster::new(machines, 2, zones);
        cluster.protect();
        cluster.workers.retain(|worker| worker.machine != 4);
        assert_eq!(cluster.protect(), 0.0, "{machines} machines");
        let quarter = (machines - 1).div_ceil(4);
        assert!(cluster.survives(|worker| worker.machine >= machines - quarter));
        assert!((0..zones).all(|zone| cluster.survives(|worker| worker.machine % zones == zone)));
    }
}

#[test]
fn the_files_of_leavers_move_to_those_that_stay() {
    for staying in [1, 3, 6] {
        let mut cluster = Cluster::new(8, 1, 0);
        cluster.protect();
        cluster.workers.iter_mut().for_each(|worker| worker.is_staying = worker.machine < staying);
        cluster.protect();
        cluster.assert_survives_any(2.min(staying - 1));
    }
}

#[test]
fn one_round_of_orders_restores_protection_after_any_survivable_change() {
    for seed in 0..40 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let mut cluster = Cluster::new(6, dice.usize(1..3), 0);
        cluster.protect();
        for step in 0..8 {
            for _ in 0..dice.usize(..3) {
                let machine = cluster.workers[dice.usize(..cluster.workers.len())].machine;
                cluster.workers.retain(|worker| worker.machine != machine);
            }
            while cluster.workers.chunk_by(|one, other| one.machine == other.machine).count()
                < dice.usize(4..9)
            {
                cluster.add(100 * (step + 1) + cluster.workers.len(), None);
            }
            cluster.protect();
            cluster.assert_survives_any(2);
        }
    }
}
