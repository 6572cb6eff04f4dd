//! Finds members that cannot reach the job's files, or whose calls do not return, when the fault is their own.
//!
//! That others do not complain proves nothing, as they may have finished before an outage began. So the
//! coordinator tries the same storage and the same reads itself, and blames only those that still wait long after it got through.

use lockstep_protocol::{FileRange, Phase, Rank, StorageFault, Why};
use lockstep_store::Error;

use super::case::MEMBERS_FOR_EACH_SUSPECT;
use super::table::{Cause, Finding};
use crate::Tick;
use crate::io::Task;
use crate::job::attempt::LiveAttempt;
use crate::job::input;
use crate::job::placement::Placer;
use crate::output::commit;
use crate::output::tenure::Tenure;

#[derive(Default)]
pub(super) struct UnreachableFiles {
    inquiry: Option<StorageProbe>,
    /// The furthest phase, and the superstep of the furthest checkpoint in the store, in any attempt.
    frontier: (Phase, Option<u64>),
    /// How often members have been evicted since the frontier last moved.
    evictions: usize,
}

struct StorageProbe {
    /// The members that have waited ever since the probe began.
    suspects: Vec<Rank>,
    trial: Task<Result<(), Error>>,
    repeats_reads: bool,
    got_through_at: Option<Tick>,
}

impl UnreachableFiles {
    pub fn begin_attempt(&mut self) {
        self.inquiry = None;
    }

    pub fn count_eviction(&mut self) {
        self.evictions += 1;
    }

    pub fn examine(&mut self, placer: &Placer) -> Vec<Finding> {
        let Placer { record, attempt, context, .. } = *placer;
        let saved = record.newest_checkpoint().map(|id| id.superstep);
        let frontier = (attempt.furthest_phase().max(self.frontier.0), saved.max(self.frontier.1));
        if std::mem::replace(&mut self.frontier, frontier) != frontier {
            self.evictions = 0;
        }
        // If the replacements get stuck too, the fault is in a file that they take over.
        let is_general = self.evictions >= Cause::Stall.rule().least_attempts;
        let waiting: Vec<Rank> = attempt.ranks().filter(|&rank| obstacle(attempt, rank).is_some()).collect();
        self.inquiry.take_if(|inquiry| {
            inquiry.suspects.retain(|rank| waiting.contains(rank));
            inquiry.suspects.is_empty()
        });
        let members = attempt.members().len();
        // Up to half may be suspects if spares can take their places, since a mistake then leaves the job no smaller.
        let are_few = || {
            waiting.len() <= members.div_ceil(MEMBERS_FOR_EACH_SUSPECT)
                || waiting.len() <= placer.spares(members / 2)
        };
        let routes = attempt.routes();
        let share_a_machine =
            !routes.is_one_machine() && waiting.iter().all(|&it| routes.share_a_machine(waiting[0], it));
        if waiting.is_empty() || (!share_a_machine && !are_few()) || is_general {
            self.inquiry = None;
            return Vec::new();
        }
        // The leader may share a bad mount with the suspects. So its own reads do not excuse them if spares can try instead.
        let repeats_reads = placer.spares(waiting.len()) < waiting.len();
        self.inquiry.take_if(|it| it.got_through_at.is_none() && it.repeats_reads && !repeats_reads);
        let inquiry = self.inquiry.get_or_insert_with(|| StorageProbe {
            trial: try_storage(placer, if repeats_reads { &waiting } else { &[] }),
            repeats_reads,
            suspects: waiting,
            got_through_at: None,
        });
        let Some(Ok(())) = inquiry.trial.poll() else { return Vec::new() };
        let now = context.io.now();
        let since = now.before(context.store_contact).max(*inquiry.got_through_at.get_or_insert(now));
        let finding = |&rank| {
            let why = format!(
                "alone cannot reach the job's files: {}",
                obstacle(attempt, rank).unwrap_or_default()
            );
            Finding { since, ..Cause::Stall.of(rank, why) }
        };
        inquiry.suspects.iter().map(finding).collect()
    }
}

/// Returns what keeps a member from storage, if that could be its own fault.
///
/// Want of room is not: the coordinator's small write may fit where a part does not, and a rollback would need more room
/// still. But a quota may be one worker's, if all others have finished writing. Nor is throttling, which goes by the key and not by
/// who asks.
fn obstacle(attempt: &LiveAttempt, rank: Rank) -> Option<&str> {
    let progress = attempt.progress(rank).filter(|it| it.phase < Phase::Finished)?;
    let is_last = || attempt.ranks().all(|other| other == rank || attempt.phase(other) == Phase::Finished);
    let may_be_own = |why: &&Why| match why.fault {
        StorageFault::NoSpace | StorageFault::Throttled => false,
        StorageFault::Quota => is_last(),
        _ => true,
    };
    let [essential, saving] = [&progress.waiting_for, &progress.cannot_save]
        .map(|why| why.as_ref().filter(may_be_own).map(|it| it.text.as_str()));
    essential.or(progress.unanswered.as_deref()).or(saving)
}

/// Ends once the coordinator has reached what the members need in their present phase, and what the `suspects` wait to read.
fn try_storage(
    Placer { record, attempt, context, .. }: &Placer,
    suspects: &[Rank],
) -> Task<Result<(), Error>> {
    let reports = suspects.iter().filter_map(|&rank| attempt.progress(rank));
    let reads = Vec::from_iter(reports.flat_map(|it| it.unserved_reads.clone()));
    let (input, tenure) = (input::Original::of(context.config, record), Tenure::of(context.config, record));
    let is_loading = attempt.furthest_phase() == Phase::Loading;
    Task::start(context.io, |io| async move {
        for FileRange { store_url, path, bytes } in reads {
            let store = io.store(&store_url);
            let _only_an_outage_excuses = io.persist(|| store.try_range(&path, bytes.clone())).await;
        }
        if is_loading {
            return input.check_unchanged(io).await;
        }
        commit::stage_marker(&io, &tenure, None).await?;
        commit::check_still_free(io, tenure).await.map(drop)
    })
}
