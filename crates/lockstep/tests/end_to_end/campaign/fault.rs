//! The faults of a campaign, and how each is undone.

use std::fs;
use std::time::Duration;

use fastrand::Rng;
use lockstep_protocol::JobStatus;
use lockstep_testkit::{Direction, Proxy};
use serde::Serialize;

use crate::support::network_rig::{NetworkRig, Target};
use crate::support::{Signal, Storage};

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Kind {
    KillWorker,
    KillExecutor,
    KillTwoWorkers,
    FreezeWorker,
    FreezeExecutor,
    CutOffWorker,
    BlockPeerOneWay,
    PartPeers,
    /// Only once in a round, so that enough workers can always work together.
    PartPeersForGood,
    BlockLeaderOneWay,
    Disconnect,
    KillLeader,
    FreezeLeader,
    CutOffLeader,
    KillEverything,
    StoreDown,
    StoreSilent,
    StoreSlow,
    StoreLosesReplies,
}

use Kind::*;

impl Kind {
    /// The commonest faults are here twice.
    pub const ANYWHERE: &[Kind] = &[
        KillWorker,
        KillWorker,
        KillExecutor,
        KillTwoWorkers,
        FreezeWorker,
        FreezeWorker,
        FreezeExecutor,
        CutOffWorker,
        BlockPeerOneWay,
        PartPeers,
        PartPeersForGood,
        BlockLeaderOneWay,
        Disconnect,
        KillLeader,
        FreezeLeader,
        CutOffLeader,
        KillEverything,
    ];
    pub const OF_A_BUCKET: &[Kind] = &[StoreDown, StoreSilent, StoreSlow, StoreLosesReplies];
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub kind: Kind,
    pub duration: Duration,
    /// Chooses the victims.
    pub seed: u64,
}

/// A fault that has landed.
pub struct Damage {
    pub victims: String,
    pub repairs: Vec<Repair>,
}

pub enum Repair {
    Restart { name: String, empty_scratch: bool },
    Wake(String),
    Unblock([String; 2]),
    HealStore(String),
}

impl Fault {
    /// Aims at the members of a job, or at the leader. `None` if there is nothing to hit just now.
    pub fn strike(&self, rig: &mut NetworkRig, job: &JobStatus) -> Option<Damage> {
        let mut rng = Rng::with_seed(self.seed);
        let mut members: Vec<String> = job.workers.iter().map(|worker| worker.name.clone()).collect();
        members.retain(|name| rig.is_running(name));
        rng.shuffle(&mut members);
        // With relays most pairs have no link, and a fault between them would hit nothing.
        if let Some((first, others)) = members.split_first_mut() {
            others.sort_by_key(|other| !rig.network().are_linked(first, other));
        }
        let first = |count: usize| members.get(..count).map(<[String]>::to_vec);
        let member_and_leader = || Some(vec![members.first()?.clone(), rig.leader()?]);
        let mut victims = match self.kind {
            KillWorker | KillExecutor | FreezeWorker | FreezeExecutor | CutOffWorker => first(1)?,
            Disconnect if rng.bool() => member_and_leader()?,
            KillTwoWorkers | BlockPeerOneWay | PartPeers | PartPeersForGood | Disconnect => first(2)?,
            BlockLeaderOneWay => member_and_leader()?,
            KillLeader | FreezeLeader | CutOffLeader => vec![rig.leader()?],
            StoreDown | StoreSilent | StoreSlow | StoreLosesReplies if rng.bool() => member_and_leader()?,
            KillEverything | StoreDown | StoreSilent | StoreSlow | StoreLosesReplies => rig.names(),
        };
        rng.shuffle(&mut victims);
        let repairs = self.inflict(rig, &victims, &mut rng)?;
        Some(Damage { victims: victims.join(" "), repairs })
    }

    fn inflict(&self, rig: &mut NetworkRig, victims: &[String], rng: &mut Rng) -> Option<Vec<Repair>> {
        let (victim, target) = (&victims[0], if rng.bool() { Target::Parent } else { Target::Both });
        let route = |from: usize, to: usize| [victims[from].clone(), victims[to].clone()];
        let freeze =
            |target| rig.signal(victim, target, Signal::STOP).then(|| vec![Repair::Wake(victim.clone())]);
        match self.kind {
            KillWorker | KillTwoWorkers | KillLeader | KillEverything => {
                Some(kill(rig, victims, target, rng))
            }
            KillExecutor => rig.signal(victim, Target::Executor, Signal::KILL).then(Vec::new),
            FreezeWorker | FreezeLeader => freeze(target),
            FreezeExecutor => freeze(Target::Executor),
            CutOffWorker | CutOffLeader => {
                let mut repairs = block(rig, rig.routes_of(victim));
                if rig.storage == Storage::Bucket && rng.bool() {
                    repairs.extend(harm_store(rig, victims, |proxy| proxy.black_hole(Direction::Both)));
                }
                Some(repairs)
            }
            BlockPeerOneWay | BlockLeaderOneWay => Some(block(rig, vec![route(0, 1)])),
            PartPeers => Some(block(rig, vec![route(0, 1), route(1, 0)])),
            PartPeersForGood => {
                Some(block(rig, vec![route(0, 1), route(1, 0)])).map(|_never_made| Vec::new())
            }
            Disconnect => (rig.network().disconnect(victim, &victims[1]) > 0).then(Vec::new),
            StoreDown => Some(harm_store(rig, victims, Proxy::refuse)),
            StoreSilent => Some(harm_store(rig, victims, |proxy| proxy.black_hole(Direction::FromTarget))),
            StoreSlow => Some(harm_store(rig, victims, |proxy| proxy.delay(Duration::from_millis(200)))),
            StoreLosesReplies => {
                let is_chosen = |line: &str| !line.starts_with("GET") && !line.contains("/coordinators/");
                Some(harm_store(rig, victims, |proxy| proxy.swallow_replies(5, is_chosen)))
            }
        }
    }
}

fn kill(rig: &mut NetworkRig, victims: &[String], target: Target, rng: &mut Rng) -> Vec<Repair> {
    let living: Vec<&String> = victims.iter().filter(|name| rig.is_running(name)).collect();
    living.iter().for_each(|name| rig.kill(name, target));
    living.into_iter().map(|name| Repair::Restart { name: name.clone(), empty_scratch: rng.bool() }).collect()
}

fn block(rig: &NetworkRig, routes: Vec<[String; 2]>) -> Vec<Repair> {
    routes.iter().for_each(|[from, to]| rig.network().block(from, to));
    routes.into_iter().map(Repair::Unblock).collect()
}

fn harm_store(rig: &NetworkRig, victims: &[String], harm: impl Fn(&Proxy)) -> Vec<Repair> {
    victims.iter().for_each(|name| harm(rig.store_proxy(name)));
    victims.iter().cloned().map(Repair::HealStore).collect()
}

impl Repair {
    pub fn make(self, rig: &mut NetworkRig) {
        match self {
            Repair::Restart { name, empty_scratch } => {
                if empty_scratch {
                    fs::remove_dir_all(rig.scratch(&name)).ok();
                }
                rig.launch(&name);
            }
            Repair::Wake(name) => _ = rig.signal(&name, Target::Both, Signal::CONT),
            Repair::Unblock([from, to]) => rig.network().unblock(&from, &to),
            Repair::HealStore(name) => rig.store_proxy(&name).heal(),
        }
    }
}
