//! Whether an attempt is over, and who is to blame.
//!
//! One failure shows in many ways at slightly different times: a killed worker closes its connection, and
//! its peers find it unreachable. So a verdict waits until the evidence is in, and blames a link only when
//! nothing else explains it. Invariant: every symptom leads to a verdict within a failure timeout, or once the input
//! has been listed again, a pause for it has ended, or a file in the store looked for or read again, and no cause is retried for ever unless the job advances in between.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{Attempt, FailureReason, Phase, Work};
use lockstep_store::Error;

use super::backoff::Backoff;
use super::blame::{Blame, Kind, LEAST_REFUSAL_SECONDS};
use super::evidence::Evidence;
use super::handover::Handover;
use super::input_faults::InputFaults;
use super::links::BrokenLinks;
use super::misreads::Misreads;
use super::newcomers::Newcomers;
use super::silence::Silences;
use super::slow_links::SlowLinks;
use super::verdict::{Eviction, Health, Verdict};
use crate::Tick;
use crate::io::{Io, Task};
use crate::job::attempt::LiveAttempt;
use crate::job::checkpoints::{self, Findings};
use crate::job::context::Context;
use crate::job::placement::{Crowding, Exclusions, Placer};
use crate::job::status::Meter;
use crate::job::{input, lister, preemption};
use crate::ledger::{JobRecord, Tally};
use crate::scheduler::Preemption;

/// Lets workers that were killed together be noticed together.
const SETTLE: Duration = Duration::from_millis(2);

/// The same, when the last verdict proved too hasty, for a broken link's far end to be found dead, and for
/// a refusal to prove general.
const LONG_SETTLE: Duration = Duration::from_millis(100);

/// The more members there are, the more a hasty attempt costs, and the longer a wave of losses takes.
const WAVE_GAP_PER_MEMBER: Duration = Duration::from_micros(500);

/// Traffic stops, and with it the evidence of slowness, up to two failure timeouts before a broken link is judged.
const SUSPICION_TIMEOUTS: u32 = 3;

/// A job has stalled once its members' own failures have ended so many attempts without progress.
const STALLING_ATTEMPTS: u32 = 3;

/// Most losses are none of a job's doing. But one that has lost members in so many attempts without progress may be what kills them.
const DEADLY_ATTEMPTS: u32 = 12;

/// Bad memory can look like a bug of the program or a malformed line. A job that has worked this long tries once more.
const SECONDS_WORTH_A_SECOND_TRY: f64 = 60.0;

#[derive(Default)]
pub(super) struct Diagnosis {
    failing_since: Option<Tick>,
    /// How many members this attempt has lost, and since when it has been that many.
    losses: (usize, Tick),
    verdict: Option<Health>,
    /// The furthest superstep, and that of the furthest checkpoint, in any attempt.
    frontier: (Option<u64>, Option<u64>),
    /// The attempt in which the program or the input was first seen to go wrong, and the superstep, until the job has passed that.
    first_fatal: Option<(Attempt, Option<u64>)>,
    /// This and the next six are since the job last advanced.
    first_failed: Option<Attempt>,
    failed_attempts: u32,
    attempts_with_losses: u32,
    has_failed_to_rebuild: bool,
    input_faults: InputFaults,
    links: BrokenLinks,
    /// Members compute on until an upload is refused, so refusals count from the last checkpoint in the store instead.
    blames: BTreeMap<Kind, Blame>,
    /// The seconds for which the job had computed when a member was last refused.
    computed_at_refusal: f64,
    /// It runs once a member of this attempt has found the list of input files damaged.
    relisting: Option<Task<Result<bool, Error>>>,
    /// It runs once a member of this attempt has missed a file in the store.
    search: Option<Task<Findings>>,
    lacks_checkpoint_files: bool,
    pub misreads: Misreads,
    newcomers: Newcomers,
    /// The names of the members of the first attempt that this leader has seen.
    first_members: BTreeSet<String>,
}

impl Diagnosis {
    pub fn begin_attempt(&mut self, attempt: &LiveAttempt) {
        if self.first_members.is_empty() {
            self.first_members = attempt.workers().map(|worker| worker.name.clone()).collect();
        }
        (self.failing_since, self.losses, self.verdict) = Default::default();
        (self.relisting, self.search, self.lacks_checkpoint_files) = Default::default();
        self.newcomers.begin_attempt();
        self.misreads.begin_attempt();
        self.input_faults.begin_attempt();
    }

    pub fn examine(
        &mut self,
        record: &JobRecord,
        attempt: &LiveAttempt,
        (handover, slow_links, silences): (Handover, &SlowLinks, &Silences),
        (exclusions, backoff): (&mut Exclusions, &mut Backoff),
        context @ &Context { io, .. }: &Context,
        meter: &mut Meter,
    ) -> Health {
        let computed = meter.tally().status.seconds.compute;
        self.note_progress(record, attempt, computed);
        self.newcomers.observe(attempt);
        self.input_faults.observe(io.now(), attempt, context.config.failure_timeout);
        let misreaders = self.misreads.examine(io, &context.config.store_url, attempt);
        let search = self.search_for_missing_files(attempt, context, meter);
        // The input may be needed only because a member is mistaken about the saved graph.
        if search.as_ref().is_ok_and(Vec::is_empty)
            && let Some((rank, FailureReason::Fatal(reason))) =
                attempt.failures().find(|(_, it)| matches!(it, FailureReason::Fatal(_)))
            && !self.deserves_second_try(record, attempt, meter.tally())
        {
            return Health::Hopeless(format!("{reason} (on worker {})", attempt.name(rank)));
        }
        if let Some(verdict) = &self.verdict {
            return verdict.clone();
        }
        if let Some(reason) = record.paused_for() {
            return Health::Over(reason.clone());
        }
        let lack_listing =
            attempt.failures().filter(|(_, it)| matches!(it, FailureReason::ListingDamaged(_)));
        let mut lack_listing = Vec::from_iter(lack_listing.map(|(rank, _)| rank));
        if !lack_listing.is_empty() {
            let restore = |io| input::Original::of(context.config, record).restore_listing(io);
            let relisting = self.relisting.get_or_insert_with(|| Task::start(io, restore));
            match relisting.poll() {
                None => {
                    meter.obstruct(relisting.obstacle());
                    return Health::Failing("the job's list of input files is being made again".to_owned());
                }
                Some(Err(lockstep_store::Error::Changed(doubt))) => return Health::Unproven(doubt.clone()),
                Some(Err(error)) => return Health::Hopeless(error.to_string()),
                Some(Ok(true)) => lack_listing.clear(),
                Some(Ok(false)) => {}
            }
        }
        let mut mistaken = match search {
            Ok(mistaken) => mistaken,
            Err(health) => return health,
        };
        let Some(misreaders) = misreaders else {
            return Health::Failing("a file that a worker calls corrupt is being read again".to_owned());
        };
        mistaken.extend(misreaders);
        let what = "is unfit: it cannot read the job's list of input files, which is sound in the store";
        mistaken.extend(lack_listing.into_iter().map(|rank| (rank, what.to_owned())));
        let mut evidence = Evidence::gather(attempt, handover, &self.links, context.membership);
        evidence.own_failure = mistaken
            .first()
            .map(|(rank, what)| format!("worker {} {what}", attempt.name(*rank)))
            .or(evidence.own_failure);
        if !mistaken.is_empty() {
            // What the members have met in the input on that account tells against none of them, nor against the job.
            evidence
                .failures
                .retain(|kind, _| !matches!(kind, Kind::Refusal | Kind::Breakdown | Kind::Crash));
            (evidence.failed_rebuilds, evidence.has_input_fault) = Default::default();
        }
        evidence.unfit.extend(mistaken);
        evidence.anyone_in_doubt |= silences.has_suspects();
        let Some(reason) = evidence.symptom(attempt) else {
            self.failing_since = None;
            return Health::Sound;
        };
        let timeout = context.config.failure_timeout;
        let links_persist =
            evidence.only_links && self.links.persist(&evidence.links, attempt, timeout, backoff.caution());
        // The job loses nothing with a newcomer, so earlier evictions call for no caution about one.
        let suspects_newcomers = evidence.only_links
            && self.newcomers.are_involved(&evidence.links, attempt)
            && self.links.persist(&evidence.links, attempt, timeout, 1);
        let may_evict = links_persist || suspects_newcomers;
        if !io.has_reached(self.verdict_due(io.now(), &evidence, may_evict, attempt, timeout)) {
            return Health::Failing(reason);
        }
        if evidence.has_input_fault {
            let placer = Placer { record, attempt, exclusions, footprint: meter.footprint(), context };
            let must_yield = self.has_stalled() && context.queue_position.release == Preemption::IfStuck;
            match self.input_faults.judge(io, &placer, must_yield) {
                Ok(verdict) => verdict.impose(exclusions, attempt),
                Err(waiting @ Health::Waiting(_)) => {
                    self.verdict = preemption::reason(context.queue_position.release).map(Health::Over);
                    self.verdict.iter().for_each(|_| meter.note_preemption(attempt));
                    return self.verdict.clone().unwrap_or(waiting);
                }
                Err(health) => return health,
            }
        }
        let crowding = Some(Crowding { members: attempt.members().len(), is_certain: false });
        // No checkpoint may count on the files of a member that could not get those of its peers.
        let has_failed_to_read = |(rank, _): &Eviction| attempt.failed_readers().any(|it| it == *rank);
        let (cut_off, unfit) = evidence.unfit.iter().cloned().partition(has_failed_to_read);
        let mut verdicts = vec![
            Verdict { evictions: unfit, crowding, ..Verdict::default() },
            Verdict { evictions: cut_off, crowding, are_cut_off: true, ..Verdict::default() },
        ];
        let slow_machines = slow_links.recent_suspects(io.now(), timeout * SUSPICION_TIMEOUTS);
        let was_outage = silences.was_shared(io.now(), timeout);
        let placer = Placer { record, attempt, exclusions, footprint: meter.footprint(), context };
        if suspects_newcomers
            && !was_outage
            && let Some(verdict) = self.newcomers.blame(&evidence.links, &placer)
        {
            verdicts.push(verdict);
        } else if links_persist
            && !self.links.are_excused(&evidence.links, &slow_machines, attempt, was_outage)
        {
            verdicts.extend(self.links.blame(&evidence.links, &slow_machines, attempt, exclusions));
            backoff.count_eviction(io.now());
        } else if evidence.only_links {
            backoff.count_relapse();
        }
        verdicts.iter().for_each(|verdict| verdict.impose(exclusions, attempt));
        if evidence.only_links {
            self.links.count(&evidence.links, attempt);
        }

        if evidence.failures.contains_key(&Kind::Refusal) {
            self.computed_at_refusal = computed;
        }
        self.first_failed.get_or_insert(attempt.plan().attempt);
        self.failed_attempts += u32::from(evidence.own_failure.is_some());
        self.attempts_with_losses += u32::from(evidence.has_sudden_losses());
        // A breakdown may take the members' note of a failed rebuild with it, and must not count twice for that.
        self.has_failed_to_rebuild &= !evidence.failures.contains_key(&Kind::Breakdown);
        // The next attempt avoids what a rebuild has failed on, so that is a breakdown only if it recurs.
        if !evidence.failed_rebuilds.is_empty() && std::mem::replace(&mut self.has_failed_to_rebuild, true) {
            evidence.failures.entry(Kind::Breakdown).or_default().append(&mut evidence.failed_rebuilds);
        }
        let has_loaded = record.tally.loaded || self.frontier != (None, None);
        for (&kind, failed) in &evidence.failures {
            let placer = Placer { record, attempt, exclusions, footprint: meter.footprint(), context };
            let blame = self.blames.entry(kind).or_insert_with(|| Blame::new(kind));
            match blame.judge(failed, &placer, (has_loaded, meter.tally()), &self.first_members) {
                Ok(verdict) => verdict.impose(exclusions, attempt),
                Err(attempts) => {
                    let reason = explain_failure(kind, &failed[0], attempts, attempt);
                    return self.verdict.insert(Health::Hopeless(reason)).clone();
                }
            }
        }
        self.verdict.insert(Health::Over(reason)).clone()
    }

    pub fn is_checkpoint_damaged(&self, attempt: &LiveAttempt) -> bool {
        self.lacks_checkpoint_files || self.misreads.believes_a_complaint(attempt)
    }

    pub fn is_sound(&self) -> bool {
        self.verdict.is_none() && self.failing_since.is_none()
    }

    pub fn has_stalled(&self) -> bool {
        self.failed_attempts >= STALLING_ATTEMPTS
    }

    pub fn keeps_losing_members(&self) -> bool {
        self.attempts_with_losses >= DEADLY_ATTEMPTS
    }

    /// Ends an attempt that has no symptom.
    pub fn end_attempt(&mut self, reason: String) {
        self.verdict = Some(Health::Over(reason));
    }

    fn deserves_second_try(&mut self, record: &JobRecord, attempt: &LiveAttempt, tally: &Tally) -> bool {
        let (seconds, now) = (tally.status.seconds, attempt.plan().attempt);
        seconds.work() >= SECONDS_WORTH_A_SECOND_TRY
            && (tally.has_local_checkpoints || !record.checkpoints.is_empty())
            && self.first_fatal.get_or_insert((now, self.frontier.0)).0 == now
    }

    /// A member's view of the store may be out of date, so the coordinator looks for the files that members miss. This gives
    /// those members if the files are there, or else the attempt's health if the search settles that.
    fn search_for_missing_files(
        &mut self,
        attempt: &LiveAttempt,
        context: &Context,
        meter: &mut Meter,
    ) -> Result<Vec<Eviction>, Health> {
        let complaints = Vec::from_iter(attempt.reports().filter_map(|(rank, Work { progress, .. })| {
            match &progress.failure {
                Some(FailureReason::CheckpointMissing(_)) => Some((rank, Missed::Checkpoint)),
                Some(FailureReason::CodeMissing { path, why }) => Some((rank, Missed::Code { path, why })),
                _ => progress
                    .graph_missed_by
                    .filter(|it| progress.phase == Phase::Loading && it.index() < attempt.members().len())
                    .map(|it| (it, Missed::Graph)),
            }
        }));
        if complaints.is_empty() {
            return Ok(Vec::new());
        }
        let checkpoint = || attempt.plan().restore.iter().flat_map(|it| &it.files).map(|file| &file.path);
        let graph = || attempt.plan().graph.iter().map(|file| &file.path);
        let search = self.search.get_or_insert_with(|| {
            let code = complaints.iter().find_map(|(_, missed)| match missed {
                Missed::Code { path, .. } => Some(String::clone(path)),
                _ => None,
            });
            let paths = checkpoint().chain(graph()).cloned().collect();
            Task::start(context.io, |io| look_for(io, context.config.store_url.clone(), paths, code))
        });
        let obstacle = search.obstacle();
        let Some(findings) = search.poll() else {
            meter.obstruct(obstacle);
            return Err(Health::Failing("a worker cannot find a file in the store".to_owned()));
        };
        let gone =
            BTreeSet::from_iter(findings.iter().filter(|(_, is_there)| !is_there).map(|(path, _)| path));
        let is_checkpoint_gone = checkpoint().any(|path| gone.contains(path));
        let is_graph_gone = graph().any(|path| gone.contains(path));
        let mut mistaken = BTreeMap::new();
        for (rank, missed) in complaints {
            let what = match missed {
                Missed::Code { path, why } if gone.contains(path) => {
                    return Err(Health::Hopeless(format!("{why} (on worker {})", attempt.name(rank))));
                }
                Missed::Checkpoint if is_checkpoint_gone => {
                    self.lacks_checkpoint_files = true;
                    continue;
                }
                Missed::Graph if is_graph_gone => continue,
                Missed::Code { .. } => "the program's code",
                Missed::Checkpoint => "the checkpoint",
                Missed::Graph => "the saved graph",
            };
            mistaken.insert(rank, format!("is unfit: it cannot find {what}, which is in the store"));
        }
        Ok(Vec::from_iter(mistaken))
    }

    fn note_progress(&mut self, record: &JobRecord, attempt: &LiveAttempt, computed: f64) {
        let reached = attempt.furthest().map(|progress| progress.superstep);
        let saved = record.newest_checkpoint();
        let frontier = (reached.max(self.frontier.0), saved.map(|id| id.superstep).max(self.frontier.1));
        self.first_fatal.take_if(|(_, superstep)| reached > *superstep);
        // A few more supersteps prove nothing, since it may be the saving of them that is refused.
        let has_passed =
            frontier != self.frontier && computed >= self.computed_at_refusal + LEAST_REFUSAL_SECONDS;
        if has_passed || frontier.1 != self.frontier.1 {
            self.blames.remove(&Kind::Refusal);
        }
        // A report or an upload may end after its attempt has failed, but the work came before that failure.
        let follows_failure = |doer: Attempt| Some(doer) > self.first_failed;
        let has_computed = frontier.0 != self.frontier.0 && follows_failure(attempt.plan().attempt);
        let has_saved = frontier.1 != self.frontier.1 && saved.is_some_and(|id| follows_failure(id.attempt));
        self.frontier = frontier;
        if has_computed || has_saved {
            (self.first_failed, self.failed_attempts, self.attempts_with_losses) = Default::default();
            (self.has_failed_to_rebuild, self.links, self.misreads) = Default::default();
            // A program may save a checkpoint on its way back to the superstep in which it crashes.
            self.blames.retain(|&kind, _| kind == Kind::Refusal || (kind == Kind::Crash && !has_computed));
        }
    }

    /// When the rest of the evidence should be in.
    fn verdict_due(
        &mut self,
        now: Tick,
        evidence: &Evidence,
        links_persist: bool,
        attempt: &LiveAttempt,
        timeout: Duration,
    ) -> Tick {
        let since = *self.failing_since.get_or_insert(now);
        if evidence.lost.len() != self.losses.0 {
            self.losses = (evidence.lost.len(), now);
        }
        let wave_gap = LONG_SETTLE.max(WAVE_GAP_PER_MEMBER * attempt.members().len() as u32);
        let is_aftershock = attempt.plan().attempt.0 > 1 && since - attempt.known_since() < wave_gap;
        let wait = if evidence.anyone_in_doubt {
            timeout
        } else if links_persist {
            timeout / 5
        } else if is_aftershock {
            (self.losses.1 - since + wave_gap).min(timeout)
        } else if evidence.only_links
            || evidence.has_input_fault
            || evidence.failures.contains_key(&Kind::Refusal)
            || evidence.failures.contains_key(&Kind::Crash)
        {
            LONG_SETTLE
        } else {
            SETTLE
        };
        since + wait
    }
}

/// What a member cannot find in the store.
enum Missed<'a> {
    Checkpoint,
    Graph,
    Code { path: &'a String, why: &'a String },
}

/// Code has only one copy, and a member also misses it if it lies on a bad sector. So that is read, and not just looked for.
async fn look_for(io: Io, store_url: String, saved: Vec<String>, code: Option<String>) -> Findings {
    let store = io.store(&store_url);
    let mut findings = checkpoints::look(io.clone(), store_url, saved).await;
    if let Some(path) = code {
        let read = lister::read_or_give_up(&io, || store.checksum(&path)).await;
        findings.push((path, !matches!(read, Err(Error::NotFound(_)))));
    }
    findings
}

fn explain_failure(kind: Kind, (rank, what): &Eviction, attempts: usize, attempt: &LiveAttempt) -> String {
    let reason = format!("worker {} {what}", attempt.name(*rank));
    match kind {
        Kind::Overflow => format!(
            "the job's messages outgrew the scratch disks in {attempts} attempts: {reason}; send fewer or combine them, \
             or give the job more workers, --memory or --scratch"
        ),
        Kind::Breakdown => format!(
            "{attempts} attempts broke down without progress: {reason}; look in that worker's log, and if its \
             machine ran out of memory, lower its --memory"
        ),
        _ => reason,
    }
}
