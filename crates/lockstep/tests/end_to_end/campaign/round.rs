//! One round: a cluster with a standby coordinator, clients that each run jobs, and faults that strike as
//! those jobs progress. Nothing in it assumes how the cluster should react, only what it promises.

use std::collections::BTreeMap;
use std::thread;
use std::time::Instant;

use lockstep_protocol::JobStatus;
use serde::Serialize;

use super::client::{self, Errand};
use super::fault::{Fault, Kind, Repair};
use super::plan::{FAILURE_TIMEOUT, Plan, PlannedJob, Suite, Trigger};
use crate::support::StatusRecorder;
use crate::support::network_rig::NetworkRig;
use crate::support::promises::{self, Record};

/// All that happened in a round.
#[derive(Serialize)]
pub struct Round {
    pub storage: String,
    pub is_relayed: bool,
    pub records: Vec<Record>,
    pub strikes: Vec<Strike>,
    pub violations: Vec<String>,
    logs: BTreeMap<String, String>,
}

#[derive(Serialize)]
pub struct Strike {
    /// The job that set it off, as last seen before.
    pub status: JobStatus,
    pub kind: Kind,
    victims: String,
    at: String,
    seconds: f64,
}

/// A job whose progress sets faults off.
struct Quarry {
    statuses: StatusRecorder,
    supersteps: u64,
    faults: Vec<(Trigger, Fault)>,
}

struct Saboteur {
    rig: NetworkRig,
    strikes: Vec<Strike>,
    repairs: Vec<(Instant, Repair)>,
}

pub fn play(suite: Suite, seed: u64) -> Round {
    let plan = Plan::draw(suite, seed);
    let (workers, Plan { storage, is_heavy, is_relayed, most_threads, clients }) = (plan.workers(), plan);
    let mut rig = NetworkRig::with_threads(storage, workers, FAILURE_TIMEOUT, most_threads);
    rig.launch("c1");
    rig.network().set_gate_open(is_heavy);
    let place = rig.place.clone();
    let errands: Vec<Vec<Errand>> =
        clients.iter().map(|jobs| client::rehearse(&place, most_threads, jobs)).collect();
    let ids: Vec<String> = errands.iter().flatten().map(|errand| errand.order.id.clone()).collect();
    let stalk = |(PlannedJob { faults, .. }, Errand { order, clean, .. }): (PlannedJob, &Errand)| Quarry {
        statuses: StatusRecorder::of(place.store("store"), &order.id),
        supersteps: clean.as_ref().map_or(0, |clean| clean.supersteps),
        faults,
    };
    let mut quarries: Vec<Quarry> =
        clients.into_iter().flatten().zip(errands.iter().flatten()).map(stalk).collect();

    let start = |jobs| {
        let place = place.clone();
        thread::Builder::new().name(format!("seed {seed}")).spawn(move || client::run(&place, jobs)).unwrap()
    };
    let clients: Vec<_> = errands.into_iter().map(start).collect();
    let mut saboteur = Saboteur { rig, strikes: Vec::new(), repairs: Vec::new() };
    while !(clients.iter().all(|client| client.is_finished()) && saboteur.repairs.is_empty()) {
        quarries.iter_mut().for_each(|quarry| saboteur.hunt(quarry));
        saboteur.repair();
        place.network.tick(usize::MAX);
        thread::sleep(suite.tick());
    }

    // Every zombie is awake by now, and has had its chance to do harm once it has joined again.
    let mut listed: Vec<_> = place.await_cluster(|status| status.workers.len() == workers).jobs;
    listed.sort_by(|a, b| a.job.cmp(&b.job));
    let (mut records, mut violations) = (Vec::new(), Vec::new());
    if !listed.iter().map(|status| &status.job.0).eq(&ids) {
        violations.push(format!("{ids:?} were submitted, but the cluster lists others"));
    }
    for client in clients {
        match client.join() {
            Ok((mut theirs, watched)) => {
                watched.iter().for_each(|(index, job)| job.update(&mut theirs[*index]));
                records.extend(theirs);
            }
            Err(_) => violations
                .push(format!("a client gave up: {:#?}", Vec::from_iter(listed.iter().map(promises::brief)))),
        }
    }
    for record in &records {
        let describe = |(promise, evidence)| format!("{}: not so that {promise}: {evidence}", record.id);
        violations.extend(promises::check(record).into_iter().map(describe));
    }
    let Saboteur { rig, strikes, .. } = saboteur;
    let storage = format!("{storage:?}").to_lowercase();
    Round { storage, is_relayed, records, strikes, violations, logs: rig.logs() }
}

impl Saboteur {
    /// Sets off one of the job's faults, if any is due and finds its victim.
    fn hunt(&mut self, quarry: &mut Quarry) {
        let Some(status) = quarry.statuses.latest() else { return };
        let is_due = |(trigger, _): &(Trigger, Fault)| trigger.fires(&status, quarry.supersteps);
        let Some(index) = quarry.faults.iter().position(is_due) else { return };
        let mut fault = quarry.faults[index].1;
        if fault.kind == Kind::PartPeersForGood && self.strikes.iter().any(|it| it.kind == fault.kind) {
            fault.kind = Kind::PartPeers;
        }
        let Some(damage) = fault.strike(&mut self.rig, &status) else { return };
        quarry.faults.remove(index);
        self.repairs
            .extend(damage.repairs.into_iter().map(|repair| (Instant::now() + fault.duration, repair)));
        self.strikes.push(Strike {
            status,
            kind: fault.kind,
            victims: damage.victims,
            at: humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string(),
            seconds: fault.duration.as_secs_f64(),
        });
    }

    fn repair(&mut self) {
        for (_, repair) in self.repairs.extract_if(.., |(due, _)| *due <= Instant::now()) {
            repair.make(&mut self.rig);
        }
    }
}
