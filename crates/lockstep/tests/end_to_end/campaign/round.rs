//! One round: a cluster with a standby coordinator, clients that each run jobs, and faults that strike as
//! those jobs progress. Nothing in it assumes how the cluster should react, only what it promises.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::JobState;
use serde::Serialize;

use super::fault::{Fault, Kind, Repair};
use super::plan::{FAILURE_TIMEOUT, Plan, PlannedJob, Trigger};
use crate::rig::promises::{self, CleanRun, Record};
use crate::rig::{Job, Order, Place, Rig};
use crate::support::StatusRecorder;

const TICK: Duration = Duration::from_millis(10);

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
    pub job: String,
    /// As last seen before the fault.
    pub state: JobState,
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
    rig: Rig,
    strikes: Vec<Strike>,
    repairs: Vec<(Instant, Repair)>,
}

pub fn play(seed: u64) -> Round {
    let plan = Plan::draw(seed);
    let (workers, Plan { storage, is_heavy, is_relayed, clients }) = (plan.workers(), plan);
    let mut rig = Rig::with_timeout(storage, workers, FAILURE_TIMEOUT);
    rig.launch("c1");
    rig.network().set_gate_open(is_heavy);
    let (place, mut quarries) = (rig.place.clone(), Vec::new());
    let mut prepare_all =
        |jobs: Vec<_>| jobs.into_iter().map(|job| prepare(&place, job, &mut quarries)).collect();
    let clients: Vec<Vec<_>> = clients.into_iter().map(&mut prepare_all).collect();
    let ids: Vec<String> = clients.iter().flatten().map(|(order, _)| order.id.clone()).collect();

    let start = |jobs| {
        let place = place.clone();
        thread::Builder::new().name(format!("seed {seed}")).spawn(move || run_client(&place, jobs)).unwrap()
    };
    let clients: Vec<_> = clients.into_iter().map(start).collect();
    let mut saboteur = Saboteur { rig, strikes: Vec::new(), repairs: Vec::new() };
    while !(clients.iter().all(|client| client.is_finished()) && saboteur.repairs.is_empty()) {
        quarries.iter_mut().for_each(|quarry| saboteur.hunt(quarry));
        saboteur.repair();
        place.network.tick(usize::MAX);
        thread::sleep(TICK);
    }

    // Every sleeper is awake by now, and has had its chance to do harm once it has joined again.
    let mut listed: Vec<_> = place.await_cluster(|status| status.workers.len() == workers).jobs;
    listed.sort_by(|a, b| a.job.cmp(&b.job));
    let (mut records, mut violations) = (Vec::new(), Vec::new());
    if !listed.iter().map(|status| &status.job.0).eq(&ids) {
        violations.push(format!("{ids:?} were submitted, but the cluster lists others"));
    }
    for client in clients {
        match client.join() {
            Ok((mut theirs, last_job)) => {
                last_job.update(theirs.last_mut().unwrap());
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

/// Makes a job's graph, and runs the job once without faults.
fn prepare(place: &Place, job: PlannedJob, quarries: &mut Vec<Quarry>) -> (Order, CleanRun) {
    let PlannedJob { graph, mut order, faults } = job;
    let input = place.url(&format!("edges-{}", order.id));
    let made: serde_json::Value = place.site.lockstep(&format!("generate {graph} --output {input}")).json();
    if order.question == "sssp" {
        order.question += &format!(" --source {}", made["source"]);
    }
    order.question += &format!(" --input {input}");
    let clean = order.run_clean(place);
    let statuses = StatusRecorder::of(place.site.store(&place.url("store")), &order.id);
    quarries.push(Quarry { statuses, supersteps: clean.supersteps, faults });
    (order, clean)
}

/// Gives the last job too, whose output is still being watched.
fn run_client(place: &Arc<Place>, jobs: Vec<(Order, CleanRun)>) -> (Vec<Record>, Job) {
    let (mut records, mut last_job) = (Vec::new(), None::<Job>);
    for (order, clean) in jobs {
        if let Some(job) = last_job.take() {
            job.update(records.last_mut().unwrap());
            job.empty_output();
        }
        let must_keep_bits = order.min_workers == order.workers;
        let job = last_job.insert(Job::submit(place, order));
        records.push(Record { clean: Some(clean), must_keep_bits, ..job.record() });
    }
    (records, last_job.unwrap())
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
            job: status.job.0,
            state: status.state,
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
