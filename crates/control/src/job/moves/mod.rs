//! Moves partitions between live workers at a barrier, with no rollback.
//!
//! The leader orders a stop. The members take a checkpoint at one barrier, report that, and wait. The
//! leader then logs the next attempt as a move, and its members find that checkpoint as they would after a loss.
//!
//! Invariant: no answer depends on what is decided here. A move is an attempt like any other, so the worst that a fault
//! can do is to make it resume from an older checkpoint. Members wait for [`STOP_TIMEOUT`] at most, and an order that
//! cannot be followed up is withdrawn. While the move is being appended to the log, the job leaves the order as it is.
//!
//! | Module | Subject |
//! |---|---|
//! | `speeds`, `relief` | Members that stay slow, or recover |
//! | `joiners` | Workers that join or return |
//! | `balance` | Which partitions move for those two purposes |
//! | `restart` | Workers that join before there is a barrier to move at |
//!
//! The job's monitor decides which members leave. Their partitions are assigned as those of lost members are.

mod balance;
mod joiners;
mod relief;
mod restart;
mod speeds;

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::{Phase, Phases, Rank, STOP_TIMEOUT, WorkerInfo};

use self::balance::MoveCandidate;
use self::joiners::Joiners;
use self::relief::{Relief, StragglerAction};
use self::restart::Restart;
use super::attempt::{StopOrder, number_machines};
use super::health::cost::{RESTART_PER_MEMBER, STOP_SUPERSTEPS};
use super::health::{Departure, Proposal, describe_workers};
use super::pace::Pace;
use super::placement::Placer;
use crate::Tick;
use crate::io::Io;
use crate::job::attempt::LiveAttempt;
use crate::ledger::{Assignment, JobRecord};
use crate::scheduler::Demand;

/// Until a move has been measured, it is taken to cost this many times what the attempt took to link, plan and restore.
const UNMEASURED_COST_FACTOR: f64 = 1.5;

/// What the job should do about moves in this step.
pub(super) enum Step {
    Nothing,
    /// These members are so slow that they should leave.
    Evict(Proposal),
    /// The attempt is to end for this reason, so that the next one has more workers.
    Restart(String),
    /// The members are to stop, and the workers of this assignment are spoken for. Once all have stopped at one
    /// superstep, the move is to be logged.
    Stop {
        assignment: Assignment,
        reason: String,
        stopped_at: Option<u64>,
    },
}

#[derive(Default)]
pub(super) struct Mover {
    relief: Relief,
    joiners: Joiners,
    restart: Restart,
    order: Option<Order>,
    /// The time of the last barrier before a move, until the members compute again.
    last_barrier_at: Option<Tick>,
    /// How long the job stood still for its last move.
    measured_cost: Option<Duration>,
    /// No order for relief or for joiners is given before this, because the last one failed.
    next_order: Tick,
    failed_orders: u32,
}

struct Order {
    id: u64,
    purpose: Purpose,
    reason: String,
    is_followed_up: bool,
}

enum Purpose {
    /// These members leave, in ascending order. The monitor sets the deadline.
    Departure(Vec<Rank>),
    /// The members take a checkpoint, because the job is about to pause. No move follows. The order is renewed at the
    /// deadline, since the members may have computed on.
    Snapshot { deadline: Tick },
    /// Nobody leaves. Either there are joiners, or there are new slownesses by rank.
    Balance { assignment: Assignment, joiners: Vec<WorkerInfo>, slownesses: Option<Vec<f64>>, deadline: Tick },
}

impl Mover {
    pub fn begin_attempt(&mut self, attempt: &LiveAttempt, is_move: bool) {
        self.relief.begin_attempt(attempt);
        self.joiners.begin_attempt();
        self.order = None;
        self.last_barrier_at.take_if(|_| !is_move);
    }

    /// Returns what the members are to be told.
    pub fn stop_order(&self) -> Option<StopOrder> {
        let Order { id, purpose, reason, .. } = self.order.as_ref()?;
        let leavers = match purpose {
            Purpose::Departure(leavers) => leavers.clone(),
            Purpose::Snapshot { .. } | Purpose::Balance { .. } => Vec::new(),
        };
        Some(StopOrder { id: *id, leavers, reason: reason.clone() })
    }

    /// Returns what a sound attempt asks of the scheduler.
    pub fn demand(&self, record: &JobRecord, attempt: &LiveAttempt) -> Demand {
        let missing = (record.started().workers as usize).saturating_sub(attempt.members().len());
        let would_pay = self.joiners.would_pay();
        match missing > 0 && attempt.furthest_phase() <= Phase::Running && would_pay != Some(false) {
            true => Demand::MoreWorkers { missing, may_preempt: would_pay.is_some() },
            false => Demand::Nothing,
        }
    }

    /// Whether any of the placer's free workers may join the members.
    pub fn would_take_any(&self, placer: &Placer) -> bool {
        !placer.newcomers(1, &|worker| self.joiners.is_welcome(worker, placer)).is_empty()
    }

    /// This is called while the attempt is not sound, or no move could be logged.
    pub fn withdraw(&mut self) -> Step {
        self.order = None;
        Step::Nothing
    }

    /// This is called while the attempt is sound.
    pub fn step(
        &mut self,
        placer: &Placer,
        pace: &Pace,
        departure: Option<Departure>,
        snapshot_reason: Option<String>,
        may_evict: bool,
    ) -> Step {
        let Placer { record, attempt, context, .. } = *placer;
        let io = context.io;
        if !attempt.all_compute() {
            self.withdraw();
            return self.restart_for_joiners(io, placer).map_or(Step::Nothing, Step::Restart);
        }
        self.restart.observe(attempt, pace);
        if self.order.is_none() {
            self.measured_cost = self.last_barrier_at.take().map(|it| io.now() - it).or(self.measured_cost);
        }
        // The members stop only once for each order, and a worker that has notice cannot wait for a later one.
        if attempt.leavers(context.membership).next().is_some() {
            self.order.take_if(|order| attempt.progresses().any(|it| it.spent_stop == Some(order.id)));
        }
        match departure {
            Some(departure) => self.order_departure(io, departure),
            None => drop(self.order.take_if(|order| matches!(order.purpose, Purpose::Departure(_)))),
        }
        let ordered_until = match self.order {
            Some(Order { purpose: Purpose::Snapshot { deadline }, .. }) => Some(deadline),
            _ => None,
        };
        match snapshot_reason {
            Some(reason) if ordered_until.is_none_or(|deadline| io.has_reached(deadline)) => {
                self.failed_orders = ordered_until.map_or(0, |_| self.failed_orders + 1);
                let deadline = deadline(io, pace, STOP_TIMEOUT * (4 << self.failed_orders.min(8)));
                self.give_order(io, Purpose::Snapshot { deadline }, reason);
            }
            None if ordered_until.is_some() => self.order = None,
            _ => {}
        }
        let anyone_leaves = attempt.leavers(context.membership).next().is_some();
        let may_order = self.order.is_none() && io.now() >= self.next_order && !anyone_leaves;
        if may_order && !self.order_intake(io, placer, pace) && !record.spec.repeatable {
            let (members, cost) = (|| candidates(placer, &[], |_| 1.0), self.cost(attempt));
            match self.relief.examine(placer, pace, members, cost, may_evict) {
                Some(StragglerAction::Evict(proposal)) => return Step::Evict(proposal),
                Some(StragglerAction::Rebalance { slownesses, quotas }) => {
                    self.order_relief(placer, pace, slownesses, &quotas)
                }
                None => {}
            }
        }
        self.follow_up(io, placer, pace).unwrap_or(Step::Nothing)
    }

    fn cost(&self, attempt: &LiveAttempt) -> Duration {
        self.measured_cost.unwrap_or_else(|| {
            let phases = Phases::default().with_attempt(attempt.progresses().map(|it| &it.own.timing));
            let known = Duration::from_secs_f64(phases.link + phases.plan + phases.restore);
            known.mul_f64(UNMEASURED_COST_FACTOR).max(RESTART_PER_MEMBER * attempt.members().len() as u32)
        })
    }

    fn give_order(&mut self, io: &Io, purpose: Purpose, reason: String) {
        tracing::debug!("the members are to stop for a move, because {reason}");
        self.order = Some(Order { id: io.nonce(), purpose, reason, is_followed_up: false });
    }

    /// A further leaver makes a new order, since it has not handed its partitions over under the old one.
    fn order_departure(&mut self, io: &Io, Departure { leavers, reason }: Departure) {
        if !matches!(&self.order, Some(Order { purpose: Purpose::Departure(ordered), .. }) if *ordered == leavers)
        {
            self.give_order(io, Purpose::Departure(leavers), reason);
        }
    }

    /// Returns the reason for a restart, if there are joiners that are worth one.
    fn restart_for_joiners(&mut self, io: &Io, placer: &Placer) -> Option<String> {
        let is_untried = |worker: &WorkerInfo| self.joiners.setbacks(worker, placer.exclusions) == 0;
        let joiners = self.restart.examine(placer, io.now() - placer.attempt.known_since(), &is_untried)?;
        self.joiners.count_admissions(&joiners);
        describe_workers(joiners.iter(), ["joins", "join"])
    }

    /// Says whether there were joiners that are worth a move.
    fn order_intake(&mut self, io: &Io, placer: &Placer, pace: &Pace) -> bool {
        let (relief, cost) = (&self.relief, self.cost(placer.attempt));
        let with = |joiners: &[WorkerInfo]| {
            candidates(placer, joiners, |it| relief.assumed_slowness(it.incarnation))
        };
        let Some((joiners, quotas)) = self.joiners.examine(placer, with, cost) else {
            return false;
        };
        let reason = describe_workers(joiners.iter(), ["joins", "join"]).expect("there are joiners");
        let (assignment, deadline) = (assignment(placer, &joiners, &quotas), deadline(io, pace, cost));
        self.give_order(io, Purpose::Balance { assignment, joiners, slownesses: None, deadline }, reason);
        true
    }

    fn order_relief(&mut self, placer: &Placer, pace: &Pace, slownesses: Vec<f64>, quotas: &[u32]) {
        let (io, attempt) = (placer.context.io, placer.attempt);
        let held = attempt.partition_counts();
        let change = |rank: &Rank| quotas[rank.index()].abs_diff(held[rank.index()]);
        let rank = attempt.ranks().max_by_key(change).expect("an attempt has members");
        let (name, slowness) = (attempt.name(rank), slownesses[rank.index()]);
        let reason = match slowness.total_cmp(&1.0) {
            std::cmp::Ordering::Greater => {
                format!("worker {name} is {slowness:.1} times as slow as the others")
            }
            std::cmp::Ordering::Equal => format!("worker {name} is as fast as most, but has another share"),
            std::cmp::Ordering::Less => {
                format!("worker {name} is {:.1} times as fast as the others", slowness.recip())
            }
        };
        let (assignment, deadline) =
            (assignment(placer, &[], quotas), deadline(io, pace, self.cost(attempt)));
        let purpose =
            Purpose::Balance { assignment, joiners: Vec::new(), slownesses: Some(slownesses), deadline };
        self.give_order(io, purpose, reason);
    }

    fn follow_up(&mut self, io: &Io, placer: &Placer, pace: &Pace) -> Option<Step> {
        let (order, attempt) = (self.order.as_mut()?, placer.attempt);
        let assignment = match &order.purpose {
            Purpose::Departure(leavers) => placer.assignment_without(leavers),
            Purpose::Snapshot { .. } => return None,
            Purpose::Balance { assignment, joiners, deadline, .. } => {
                let are_free = joiners.iter().all(|joiner| placer.context.free.contains(&joiner));
                (are_free && !io.has_reached(*deadline)).then(|| assignment.clone())
            }
        };
        let Some(assignment) = assignment else {
            tracing::info!(
                event = "move_withdrawn",
                "a move is called off; it was ordered because {}",
                order.reason
            );
            self.next_order = io.now() + STOP_TIMEOUT * ((1 << self.failed_orders.min(8)) - 1);
            (self.order, self.last_barrier_at, self.failed_orders) = (None, None, self.failed_orders + 1);
            return None;
        };
        // A member that has been given notice since the order, or has lost its connection, has handed nothing over.
        // The move waits until a new order names it, or it is back, or it is lost.
        let assigned = BTreeSet::from_iter(assignment.members.iter().map(|member| member.worker.incarnation));
        let left_out = attempt.ranks().filter(|&rank| !assigned.contains(&attempt.worker(rank).incarnation));
        let is_named =
            |rank| matches!(&order.purpose, Purpose::Departure(leavers) if leavers.contains(&rank));
        let names_all_that_go = left_out.chain(attempt.leavers(placer.context.membership)).all(is_named);
        let stopped_at = attempt.stopped_at(order.id).filter(|_| names_all_that_go);
        // The entry is proposed in every step until it is logged.
        if stopped_at.is_some() && !std::mem::replace(&mut order.is_followed_up, true) {
            (self.last_barrier_at, self.failed_orders) = (pace.superstep_began(), 0);
            if let Purpose::Balance { joiners, slownesses, .. } = &order.purpose {
                self.joiners.count_admissions(joiners);
                slownesses.iter().for_each(|slownesses| self.relief.assume(attempt, slownesses));
            }
        }
        Some(Step::Stop { assignment, reason: order.reason.clone(), stopped_at })
    }
}

/// Returns when an order for relief or for joiners is withdrawn if the members have not stopped.
fn deadline(io: &Io, pace: &Pace, cost: Duration) -> Tick {
    let superstep = pace.usual().max(pace.recent()).unwrap_or_default();
    io.now() + superstep * STOP_SUPERSTEPS + cost + STOP_TIMEOUT
}

/// Returns the attempt's members, by rank, followed by the joiners.
fn candidates(
    placer: &Placer,
    joiners: &[WorkerInfo],
    slowness: impl Fn(&WorkerInfo) -> f64,
) -> Vec<MoveCandidate> {
    let workers = placer.attempt.workers().chain(joiners);
    let held = placer.attempt.partition_counts().into_iter().chain(std::iter::repeat(0));
    let machines = number_machines(workers.clone());
    let candidate = |((worker, held), &machine): ((&WorkerInfo, u32), &u32)| MoveCandidate {
        machine: machine as usize,
        held,
        capacity: placer.room_of(worker).max(held),
        slowness: slowness(worker),
    };
    workers.zip(held).zip(&*machines).map(candidate).collect()
}

/// Members keep their ranks, and the joiners follow them.
fn assignment(placer: &Placer, joiners: &[WorkerInfo], quotas: &[u32]) -> Assignment {
    let attempt = placer.attempt;
    let owners = Vec::from_iter(attempt.plan().owners.iter().map(|owner| owner.index()));
    let owners = balance::assign(&owners, &candidates(placer, joiners, |_| 1.0), quotas);
    let workers = attempt.workers().chain(joiners);
    Assignment {
        members: workers.map(|worker| placer.next_member(worker)).collect(),
        owners: owners.into_iter().map(|owner| Rank(owner as u32)).collect(),
    }
}
