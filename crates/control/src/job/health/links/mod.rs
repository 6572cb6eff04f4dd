//! Who is to blame when broken links, and nothing else, end an attempt.
//!
//! The `newcomers` are suspected first. Otherwise `broken` says whether the links have had their chance, and which of their ends
//! are at fault. Evictions that do not help become rarer by `backoff`.

mod backoff;
pub(super) mod broken;
mod newcomers;

use lockstep_protocol::Rank;

use self::backoff::Backoff;
use self::broken::{BrokenLinks, Complaint};
use self::newcomers::Newcomers;
use super::bad_links::BadLinks;
use super::case::{Case, memory};
use super::silence::Silences;
use super::table::{Cause, Finding};
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::job::placement::{Exclusions, Placer};

/// Traffic stops, and with it the evidence of slowness, up to two failure timeouts before a broken link is judged.
const SUSPICION_TIMEOUTS: u32 = 3;

/// Only another attempt can show that an outage is over, so the job makes one after so many failure timeouts.
const OUTAGE_PAUSE_TIMEOUTS: u32 = 3;

#[derive(Default)]
pub(super) struct Links {
    pub broken: BrokenLinks,
    newcomers: Newcomers,
    backoff: Backoff,
}

impl Links {
    pub fn begin_attempt(&mut self) {
        self.newcomers.begin_attempt();
    }

    pub fn observe(&mut self, attempt: &LiveAttempt) {
        self.newcomers.observe(attempt);
    }

    pub fn forget_breaks(&mut self) {
        self.broken = BrokenLinks::default();
    }

    /// This is called while an attempt is sound.
    pub fn review(&mut self, context: &Context) {
        self.backoff.review(context.io.now(), memory(context));
    }

    /// Whether these complaints may cost a member its place.
    pub fn may_blame(&self, complaints: &[Complaint], case: &Case) -> bool {
        self.broken.persist(complaints, case, self.backoff.caution())
            || self.suspects_newcomers(complaints, case)
    }

    /// Judges an outage that has kept most members from all others in attempt after attempt, if that is what has ended this one
    /// `since` then. Their complaints all name the same few peers, and tell nothing. The job goes on without those members if it
    /// can, and otherwise pauses before it tries them again. The error is the reason for the pause.
    pub fn judge_outage(
        &self,
        since: Tick,
        placer: &Placer,
        silences: &Silences,
    ) -> Option<Result<Vec<Finding>, String>> {
        let Placer { attempt, context, .. } = *placer;
        let isolated = silences.isolated_majority(attempt).filter(|_| self.broken.have_lasted())?;
        let (count, members) = (isolated.len(), attempt.members().len());
        Some(if count < members && placer.can_spare(&isolated) {
            Ok(isolated
                .into_iter()
                .map(|rank| Cause::CutOff.of(rank, "cannot reach any of its peers"))
                .collect())
        } else if context.io.has_reached(since + context.config.failure_timeout * OUTAGE_PAUSE_TIMEOUTS) {
            // A few broken links can leave most of a few members alone. The ends are blamed if other workers can show that, or if
            // the job can do without any of these links.
            let needs_a_link = !placer.can_spare(&ends_of_all_links(attempt));
            return (needs_a_link && placer.newcomers(1, &|_| true).is_empty()).then(|| Ok(Vec::new()));
        } else {
            Err(format!(
                "{count} of {members} workers cannot reach their peers; the job waits for the network, or for other workers"
            ))
        })
    }

    /// This is called once for each attempt that the complaints have ended.
    pub fn blame(
        &mut self,
        complaints: &[Complaint],
        case @ &Case { attempt, context, .. }: &Case,
        (bad_links, silences): (&BadLinks, &Silences),
        exclusions: &mut Exclusions,
    ) -> Vec<Finding> {
        let (now, timeout) = (context.io.now(), context.config.failure_timeout);
        let slow_machines = bad_links.recent_suspects(now, timeout * SUSPICION_TIMEOUTS);
        let was_outage = silences.was_shared(now, timeout) || silences.isolated_majority(attempt).is_some();
        let findings = if self.suspects_newcomers(complaints, case)
            && !was_outage
            && let Some(findings) = self.newcomers.blame(complaints, &case.placer(exclusions))
        {
            findings
        } else if self.broken.persist(complaints, case, self.backoff.caution())
            && !self.broken.are_excused(complaints, &slow_machines, attempt, was_outage)
        {
            self.backoff.count_eviction(now);
            self.broken.blame(complaints, &slow_machines, attempt, exclusions)
        } else {
            self.backoff.count_relapse();
            Vec::new()
        };
        self.broken.count(complaints, attempt);
        findings
    }

    /// The job loses nothing with a newcomer, so earlier evictions call for no caution about one.
    fn suspects_newcomers(&self, complaints: &[Complaint], case: &Case) -> bool {
        self.newcomers.are_involved(complaints, case.attempt) && self.broken.persist(complaints, case, 1)
    }
}

/// Returns members without which none of the attempt's links leaves a site. Members that speak only through relays have no link, so
/// nothing is known against keeping them together.
fn ends_of_all_links(attempt: &LiveAttempt) -> Vec<Rank> {
    let (routes, mut kept) = (attempt.routes(), Vec::new());
    let crosses = |a: Rank, b: Rank| {
        (routes.is_one_machine() || !routes.share_a_machine(a, b))
            && (routes.has_trunks() || routes.hop(a, b).is_some())
    };
    let is_an_end = |&rank: &Rank| {
        let is_linked = kept.iter().any(|&other| crosses(other, rank));
        kept.extend((!is_linked).then_some(rank));
        is_linked
    };
    attempt.ranks().filter(is_an_end).collect()
}
