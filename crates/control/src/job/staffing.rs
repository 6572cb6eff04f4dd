//! Who the members of the next attempt are, or what the job lacks.
//!
//! Invariant: when there is a spare with the memory for each vacant rank, every rank has the same
//! partitions as before. Sums are then taken in the same order, and results keep their bits. A rank
//! that stays vacant goes to the last member, so that all others keep their ranks, and so their neighbours.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lockstep_protocol::{Attempt, Footprint, Incarnation, PartitionId, Rank, Trouble, WorkerInfo};

use super::diagnosis::Bar;
use super::placement::{self, Holder, capacity, have_room, needed_bytes};
use super::{Context, LiveAttempt};
use crate::Tick;
use crate::coordinator::membership::Standing;
use crate::io::Io;
use crate::ledger::{JobRecord, Roster, Seat, Start};
use crate::time::beat_interval;

/// When workers trickle back, a job that could go on short-handed waits until none has come for this long.
const TRICKLE_GAP: Duration = Duration::from_secs(2);

/// How long a job that is too large for the workers in sight waits for others that the cluster has had.
const ABSENTEE_PATIENCE: Duration = Duration::from_secs(60);

pub(super) enum Staffing {
    Ready(Roster),
    /// With what the job needs.
    Pause(String),
    Impossible(String),
}

pub(super) fn first_roster(start: &Start, free: &[&WorkerInfo]) -> Roster {
    let Ok(team) = assemble(start, None, &[], free.to_vec(), |_| true) else {
        unreachable!("admission has counted the workers, and nothing is known of the job's memory")
    };
    roster(start, &team, |worker| Seat { worker: worker.clone(), since: Attempt(1), input_bytes_before: 0 })
}

/// The search for the members that will replace one attempt's.
#[derive(Default)]
pub(super) struct Vacancies {
    paused_since: Option<Tick>,
}

impl Vacancies {
    pub fn have_lasted(&self, io: &Io, duration: Duration) -> bool {
        self.paused_since.is_some_and(|since| io.has_reached(since + duration))
    }

    pub fn fill(
        &mut self,
        io: &Io,
        record: &JobRecord,
        attempt: &LiveAttempt,
        bars: &BTreeMap<Incarnation, Bar>,
        footprint: Option<Footprint>,
        context: &Context,
    ) -> Staffing {
        let start = record.start.as_ref().expect("a job with an attempt has started");
        let posts = posts(record, attempt, context);
        let assemble = |with_parole: bool| {
            let is_eligible = |worker: &WorkerInfo| {
                bars.get(&worker.incarnation).is_none_or(|bar| with_parole && io.has_reached(bar.until))
            };
            assemble(start, footprint, &posts, context.free.clone(), is_eligible)
        };
        let team = match assemble(false).or_else(|_| assemble(true)) {
            Ok(team) => team,
            Err(shortage) => {
                self.paused_since.get_or_insert(io.now());
                let is_patient = !self.have_lasted(io, ABSENTEE_PATIENCE);
                return explain(shortage, start, attempt, bars, context, is_patient);
            }
        };

        let is_trickling = (self.paused_since.is_some() || attempt.is_being_taken_over())
            && !context.membership.arrivals_have_stopped(TRICKLE_GAP);
        if team.len() < start.workers as usize && is_trickling {
            let (have, want) = (team.len(), start.workers);
            return Staffing::Pause(format!(
                "{have} of {want} workers are back; waiting a moment for the rest"
            ));
        }
        Staffing::Ready(roster(start, &team, |worker| next_seat(attempt, record.next_attempt(), worker)))
    }
}

/// Whether a next attempt could begin now without the members at `ranks`.
pub(super) fn can_do_without(
    ranks: &[Rank],
    record: &JobRecord,
    attempt: &LiveAttempt,
    bars: &BTreeMap<Incarnation, Bar>,
    footprint: Option<Footprint>,
    context: &Context,
) -> bool {
    let start = record.start.as_ref().expect("a job with an attempt has started");
    let unwanted: Vec<_> =
        ranks.iter().map(|rank| attempt.seats()[rank.index()].worker.incarnation).collect();
    let is_eligible = |worker: &WorkerInfo| {
        !unwanted.contains(&worker.incarnation) && !bars.contains_key(&worker.incarnation)
    };
    assemble(start, footprint, &posts(record, attempt, context), context.free.clone(), is_eligible).is_ok()
}

/// A rank of the attempt that is over.
struct Post<'a> {
    worker: &'a WorkerInfo,
    /// Whether that worker is alive, and the job has not let it go.
    is_kept: bool,
    partitions: Vec<PartitionId>,
    /// Whether these partitions fitted this worker, whatever the job's largest footprint says.
    did_fit: bool,
}

fn posts<'a>(record: &JobRecord, attempt: &'a LiveAttempt, context: &Context) -> Vec<Post<'a>> {
    let all_did_fit = !ran_out_of_memory(attempt);
    let post = |(rank, seat): (_, &'a Seat)| Post {
        worker: &seat.worker,
        is_kept: !record.seats().is_empty()
            && matches!(context.membership.standing(&seat.worker), Standing::Present | Standing::Quiet),
        partitions: Vec::new(),
        did_fit: all_did_fit
            || attempt
                .progress(rank)
                .is_some_and(|progress| progress.own.footprint.is_some() && progress.trouble.is_none()),
    };
    let mut posts: Vec<Post> = attempt.ranks().zip(attempt.seats()).map(post).collect();
    for (owner, partition) in attempt.plan().owners.iter().zip((0..).map(PartitionId)) {
        posts[owner.index()].partitions.push(partition);
    }
    posts
}

fn ran_out_of_memory(attempt: &LiveAttempt) -> bool {
    attempt.troubles().any(|(_, trouble)| matches!(trouble, Trouble::OutOfMemory(_)))
}

/// In the order of the new ranks.
type Team<'a> = Vec<(&'a WorkerInfo, Holder)>;

enum Shortage {
    Workers { have: usize },
    Memory { footprint: Footprint, room: u64 },
}

fn assemble<'a>(
    start: &Start,
    footprint: Option<Footprint>,
    posts: &[Post<'a>],
    mut spares: Vec<&'a WorkerInfo>,
    is_eligible: impl Fn(&WorkerInfo) -> bool,
) -> Result<Team<'a>, Shortage> {
    let holder = |worker: &WorkerInfo, post: Option<&Post>| {
        let held = post.map_or(Vec::new(), |post| post.partitions.clone());
        let is_proven =
            post.is_some_and(|post| post.did_fit && worker.memory_bytes >= post.worker.memory_bytes);
        let proven = if is_proven { held.len() as u32 } else { 0 };
        Holder { held, capacity: capacity(footprint, worker.memory_bytes).max(proven) }
    };
    spares.retain(|spare| is_eligible(spare));
    let mut namesakes: BTreeMap<&str, &WorkerInfo> =
        spares.iter().map(|spare| (&*spare.name, *spare)).collect();
    let keeper = |post: &Post<'a>| {
        (post.is_kept && is_eligible(post.worker))
            .then_some(post.worker)
            .or(namesakes.remove(&*post.worker.name))
    };
    let keepers: Vec<Option<&WorkerInfo>> = posts.iter().map(keeper).collect();
    spares.retain(|spare| namesakes.contains_key(&*spare.name));
    spares.sort_by_key(|spare| Reverse(spare.memory_bytes));
    let mut spares = VecDeque::from(spares);

    let staff = |(post, keeper): (_, Option<_>)| {
        keeper.or_else(|| spares.pop_front()).map(|worker| (worker, holder(worker, Some(post))))
    };
    let mut team = close_ranks(posts.iter().zip(keepers).map(staff));
    let newcomers = spares.len().min(start.workers as usize - team.len());
    team.extend(spares.drain(..newcomers).map(|worker| (worker, holder(worker, None))));
    if team.len() < start.min_workers as usize {
        return Err(Shortage::Workers { have: team.len() });
    }

    while !are_enough(start, team.iter().map(|(_, holder)| holder.capacity)) {
        let (worker, smallest) =
            team.iter_mut().min_by_key(|(_, holder)| holder.capacity).expect("not empty");
        match spares.pop_front().map(|spare| (spare, capacity(footprint, spare.memory_bytes))) {
            Some((spare, capacity)) if capacity > smallest.capacity => {
                (*worker, smallest.capacity) = (spare, capacity)
            }
            _ => {
                let room = team.iter().map(|(_, holder)| u64::from(holder.capacity)).sum();
                return Err(Shortage::Memory { footprint: footprint.unwrap_or_default(), room });
            }
        }
    }
    let mut team = close_ranks(team.into_iter().map(|member| (member.1.capacity > 0).then_some(member)));
    if team.len() == start.workers as usize {
        placement::restore_first_layout(start.partitions, &mut team);
    }
    Ok(team)
}

/// Fills each vacancy with the last member.
fn close_ranks<T>(ranks: impl Iterator<Item = Option<T>>) -> Vec<T> {
    let mut ranks = Vec::from_iter(ranks);
    for rank in (0..ranks.len()).rev() {
        if ranks[rank].is_none() {
            ranks.swap_remove(rank);
        }
    }
    ranks.into_iter().flatten().collect()
}

/// A worker that has room for no partition is no member.
fn are_enough(start: &Start, capacities: impl Iterator<Item = u32> + Clone) -> bool {
    have_room(start.partitions, capacities.clone())
        && capacities.filter(|capacity| *capacity > 0).count() >= start.min_workers as usize
}

fn roster(start: &Start, team: &Team, seat: impl Fn(&WorkerInfo) -> Seat) -> Roster {
    let (seats, holders): (_, Vec<_>) =
        team.iter().map(|(worker, holder)| (seat(worker), holder.clone())).unzip();
    Roster { seats, owners: placement::deal(start.partitions, &holders).into() }
}

fn next_seat(attempt: &LiveAttempt, next: Attempt, worker: &WorkerInfo) -> Seat {
    let Some(rank) = attempt.rank_of(worker.incarnation) else {
        return Seat { worker: worker.clone(), since: next, input_bytes_before: 0 };
    };
    let seat = attempt.seats()[rank.index()].clone();
    let read = attempt.progress(rank).map_or(0, |progress| progress.own.input_bytes_read);
    Seat { input_bytes_before: read.max(seat.input_bytes_before), ..seat }
}

fn explain(
    shortage: Shortage,
    start: &Start,
    attempt: &LiveAttempt,
    bars: &BTreeMap<Incarnation, Bar>,
    context: &Context,
    is_patient: bool,
) -> Staffing {
    let need = match shortage {
        Shortage::Workers { have } => {
            format!(
                "the job needs at least {} workers, and has {have}; it will resume when more join",
                start.min_workers
            )
        }
        Shortage::Memory { footprint, room } => {
            let mut memories = known_memories(attempt, context);
            // One that is restarting, or has yet to find a new leader, may be larger than all of these.
            let membership = context.membership;
            let awaits_absentees = is_patient
                && (memories.len() < membership.most_workers() as usize
                    || !membership.arrivals_have_stopped(beat_interval(context.config.failure_timeout)));
            // The best team that the job could hope for, if those that it lacks are as large as the largest.
            memories.resize(start.workers as usize, memories[0]);
            let need = memory_need(start, footprint, memories[0]);
            let capacities = memories.iter().map(|bytes| capacity(Some(footprint), *bytes));
            if ran_out_of_memory(attempt) && !are_enough(start, capacities) && !awaits_absentees {
                // Each stage of loading knows more than the last, and the first to find no room ends it.
                return Staffing::Impossible(format!(
                    "the graph does not fit in memory: it needs {need}; that is the least, so allow half as much again"
                ));
            }
            let partitions = u64::from(start.partitions);
            match room < partitions {
                true => format!(
                    "the workers left have memory for {room} of {partitions} partitions; the job needs {need}"
                ),
                false => format!("too few workers have memory for any partition; the job needs {need}"),
            }
        }
    };
    let barred = context.membership.joined().find_map(|worker| bars.get(&worker.incarnation));
    Staffing::Pause(match barred {
        Some(bar) => format!("{need} ({}, and will be tried again)", bar.reason),
        None => need,
    })
}

/// Largest first. Busy workers and lost members count.
fn known_memories(attempt: &LiveAttempt, context: &Context) -> Vec<u64> {
    let known = attempt.seats().iter().map(|seat| &seat.worker).chain(context.membership.joined());
    let by_name: BTreeMap<_, _> = known.map(|worker| (&worker.name, worker.memory_bytes)).collect();
    let mut memories: Vec<u64> = by_name.into_values().collect();
    memories.sort_by_key(|bytes| Reverse(*bytes));
    memories
}

fn memory_need(start: &Start, footprint: Footprint, memory_bytes: u64) -> String {
    let mebibytes = |bytes: u64| bytes.div_ceil(1 << 20);
    let each = mebibytes(needed_bytes(footprint, start.partitions.div_ceil(start.workers)));
    let more_memory = format!("{} workers with --memory {each}MiB", start.workers);
    let capacity = capacity(Some(footprint), memory_bytes);
    match start.partitions.div_ceil(capacity.max(1)).max(start.min_workers) {
        workers if capacity == 0 || workers == start.workers => more_memory,
        workers => format!("{more_memory}, or about {workers} with {}MiB", mebibytes(memory_bytes)),
    }
}
