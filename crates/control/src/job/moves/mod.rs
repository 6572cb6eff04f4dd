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
//! | `shares` | Members that stay slow, or recover |
//! | `change`, `payoff` | The shares that would suit them, and whether a move is worth its cost |
//! | `joiners` | Workers that join or return |
//! | `loading` | Both of those, before there is a barrier to move at |
//! | `balance` | Which partitions move |
//!
//! The job's monitor decides which members leave for a notice or a fault. Their partitions are assigned as those of lost members are.

mod balance;
mod change;
mod joiners;
mod loading;
mod payoff;
mod shares;

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::{Phase, Rank, STOP_TIMEOUT, WorkerInfo};

pub(super) use self::change::Change;
use self::joiners::Joiners;
use self::loading::Restart;
use self::payoff::is_sooner_loaded;
use self::shares::Shares;
use super::attempt::StopOrder;
use super::health::cost::{RESTART_PER_MEMBER, STOP_SUPERSTEPS};
use super::health::{Departure, Finding, describe_workers};
use super::pace::Pace;
use super::placement::Placer;
use crate::Tick;
use crate::io::Io;
use crate::job::attempt::LiveAttempt;
use crate::ledger::{Assignment, JobRecord, SlownessBudget};
use crate::scheduler::Demand;

/// A move's checkpoint, and the first supersteps after it with their fresh pages and uncompressed values, cost about so many more.
const SUPERSTEPS_LOST: u32 = 2;

/// What the job should do about moves in this step.
pub(super) enum Step {
    Nothing,
    /// The load is to go on with these shares.
    Reshare(Change),
    /// The attempt is to end for this reason, so that the next one has more workers.
    Restart(String),
    /// The members are to stop, and the workers of this assignment are spoken for. Once all have stopped at one
    /// superstep, the move is to be logged. The members that it leaves out for their slowness are then named.
    Stop {
        left_out: Vec<Finding>,
        assignment: Assignment,
        reason: String,
        stopped_at: Option<u64>,
    },
}

#[derive(Default)]
pub(super) struct Mover {
    shares: Shares,
    joiners: Joiners,
    restart: Restart,
    /// Whether the log has said what this attempt's reading means for the shares.
    has_explained_load: bool,
    order: Option<Order>,
    /// The time of the last barrier before a move, until the members compute again.
    last_barrier_at: Option<Tick>,
    /// How long the job stood still for its last move.
    measured_cost: Option<Duration>,
    /// No order for shares or for joiners is given before this, because the last one failed.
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
    /// The job would be faster with this change. It does without, if the members have not stopped by the deadline.
    Balance { change: Change, hands_over: bool, deadline: Tick },
}

impl Purpose {
    fn leavers(&self) -> Vec<Rank> {
        match self {
            Purpose::Departure(leavers) => leavers.clone(),
            Purpose::Snapshot { .. } => Vec::new(),
            Purpose::Balance { change, .. } => change.leavers.iter().map(|it| it.rank).collect(),
        }
    }
}

impl Mover {
    pub fn begin_attempt(&mut self, is_move: bool) {
        self.shares.begin_attempt();
        self.joiners.begin_attempt();
        (self.order, self.has_explained_load) = (None, false);
        self.last_barrier_at.take_if(|_| !is_move);
    }

    /// Returns what the members are to be told.
    pub fn stop_order(&self) -> Option<StopOrder> {
        let Order { id, purpose, reason, .. } = self.order.as_ref()?;
        let hands_over = !matches!(purpose, Purpose::Balance { hands_over: false, .. });
        let leavers = if hands_over { purpose.leavers() } else { Vec::new() };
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
        budget: &mut SlownessBudget,
    ) -> Step {
        let Placer { record, attempt, context, .. } = *placer;
        let io = context.io;
        if !attempt.all_compute() {
            self.withdraw();
            return self
                .restart_for_joiners(io, placer)
                .map(Step::Restart)
                .or_else(|| loading::reshare(placer, &mut self.has_explained_load).map(Step::Reshare))
                .unwrap_or(Step::Nothing);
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
        if self.order.is_none() && io.now() >= self.next_order && !anyone_leaves {
            let cost = self.cost(attempt);
            let with_start = cost + pace.usual().unwrap_or_default() * SUPERSTEPS_LOST;
            let intake = self.joiners.examine(placer, cost, with_start).and_then(|assignment| {
                let reason = describe_workers(newcomers(attempt, &assignment), ["joins", "join"])?;
                Some(Change { assignment, leavers: Vec::new(), reason })
            });
            let by_speed =
                || (!record.spec.repeatable).then(|| self.shares.examine(placer, with_start, budget))?;
            if let Some(change) = intake.or_else(by_speed) {
                let (reason, hands_over) = (change.reason.clone(), !is_sooner_loaded(record, attempt));
                self.give_order(
                    io,
                    Purpose::Balance { change, hands_over, deadline: deadline(io, pace, cost) },
                    reason,
                );
            }
        }
        self.follow_up(io, placer, pace).unwrap_or(Step::Nothing)
    }

    /// Until a move has been measured, it is taken to cost what the attempt took to link, plan and restore.
    fn cost(&self, attempt: &LiveAttempt) -> Duration {
        self.measured_cost.unwrap_or_else(|| {
            let phases = attempt.phases();
            let known = Duration::from_secs_f64(phases.link + phases.plan + phases.restore);
            known.max(RESTART_PER_MEMBER * attempt.members().len() as u32)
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
        self.joiners.count_admissions(joiners.iter());
        describe_workers(joiners.iter(), ["joins", "join"])
    }

    fn follow_up(&mut self, io: &Io, placer: &Placer, pace: &Pace) -> Option<Step> {
        let (order, attempt) = (self.order.as_mut()?, placer.attempt);
        let assignment = match &order.purpose {
            Purpose::Departure(leavers) => placer.assignment_without(leavers),
            Purpose::Snapshot { .. } => return None,
            Purpose::Balance { change: Change { assignment, .. }, deadline, .. } => {
                let are_free = newcomers(attempt, assignment).all(|it| placer.context.free.contains(&it));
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
        let named = order.purpose.leavers();
        let names_all_that_go =
            left_out.chain(attempt.leavers(placer.context.membership)).all(|it| named.contains(&it));
        let stopped_at = attempt.stopped_at(order.id).filter(|_| names_all_that_go);
        // The entry is proposed in every step until it is logged.
        if stopped_at.is_some() && !std::mem::replace(&mut order.is_followed_up, true) {
            (self.last_barrier_at, self.failed_orders) = (pace.superstep_began(), 0);
            if matches!(order.purpose, Purpose::Balance { .. }) {
                self.joiners.count_admissions(newcomers(attempt, &assignment));
            }
        }
        let left_out = match (&order.purpose, stopped_at) {
            (Purpose::Balance { change, .. }, Some(_)) => change.leavers.clone(),
            _ => Vec::new(),
        };
        Some(Step::Stop { left_out, assignment, reason: order.reason.clone(), stopped_at })
    }
}

/// Returns when an order for shares or for joiners is withdrawn if the members have not stopped.
fn deadline(io: &Io, pace: &Pace, cost: Duration) -> Tick {
    let superstep = pace.usual().max(pace.recent()).unwrap_or_default();
    io.now() + superstep * STOP_SUPERSTEPS + cost + STOP_TIMEOUT
}

fn newcomers<'a>(attempt: &LiveAttempt, assignment: &'a Assignment) -> impl Iterator<Item = &'a WorkerInfo> {
    assignment.members.iter().map(|it| &it.worker).filter(|it| attempt.rank_of(it.incarnation).is_none())
}
