//! Says what a job waits for, while a superstep or loading takes far longer than it should.

use std::time::Duration;

use lockstep_protocol::{Phase, Rank};

use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::history::barrier::{self, Awaited};
use crate::job::pace::Pace;

/// A superstep is slow once it has taken this many times the usual, and at least this long.
const SLOWDOWN: u32 = 3;
const NOTABLE_SUPERSTEP: Duration = Duration::from_secs(2);

/// Where nothing is usual yet, the job is held up once it has stood still or waited for a member for this long.
const NOTABLE_WAIT: Duration = Duration::from_secs(5);

/// The explanation is worked out this often, so that it stands long enough to be read.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// A member whose last report is this old may have stopped.
const NOTABLE_SILENCE: Duration = Duration::from_secs(3);

/// Members that run and yet wait for each other for this long have a link that does not deliver.
const NOTABLE_BLOCK: Duration = Duration::from_secs(3);

const MOST_NAMES: usize = 4;

/// Where the members' measurements show traffic to be slow. Machines go by their numbers.
pub(crate) enum Congestion {
    /// The links of these machines hold the job up.
    At(Vec<u32>, LinkState),
    /// Traffic is in transit for most of the time, and for longest between these two.
    Between([u32; 2]),
}

pub(crate) enum LinkState {
    /// It is slower or lossier than the others.
    Bad,
    /// It may only have more to carry.
    Full,
    /// Its machine's cores are slow as well, and a link needs them.
    OfSlowHost,
}

#[derive(Default)]
pub(crate) struct StallExplainer {
    next_review: Tick,
    /// How much the members have loaded together, and since when.
    loaded: Option<(f64, Tick)>,
    explanation: Option<String>,
    /// Whether the supersteps had begun at the last review. What held loading up is no news once they have.
    was_computing: bool,
}

impl StallExplainer {
    pub fn explain(
        &mut self,
        now: Tick,
        attempt: &LiveAttempt,
        pace: &Pace,
        congestion: impl FnOnce() -> Option<Congestion>,
    ) -> Option<String> {
        let is_computing = attempt.furthest().is_some();
        if std::mem::replace(&mut self.was_computing, is_computing) != is_computing || now >= self.next_review
        {
            self.next_review = now + REVIEW_INTERVAL;
            let (awaited, congestion) = (barrier::awaited(attempt, now), congestion());
            let has_long_waited = awaited.as_ref().is_some_and(|it| it.lasted >= NOTABLE_WAIT);
            let has_slow_link =
                matches!(congestion, Some(Congestion::At(_, LinkState::Bad | LinkState::Full)));
            let symptom = match attempt.furthest() {
                None => (self.loading_stands_still(now, attempt) || has_long_waited || has_slow_link)
                    .then(|| "loading".to_owned()),
                Some(progress) => slow_superstep(now, progress.superstep, pace, has_slow_link),
            };
            self.explanation =
                symptom.map(|what| format!("{what} waits for {}", cause(now, attempt, awaited, congestion)));
        }
        self.explanation.clone().filter(|_| attempt.furthest_phase() <= Phase::Running)
    }

    fn loading_stands_still(&mut self, now: Tick, attempt: &LiveAttempt) -> bool {
        let loaded = attempt.progresses().map(|it| it.loaded_fraction).sum();
        self.loaded.take_if(|(before, _)| *before != loaded);
        now - self.loaded.get_or_insert((loaded, now)).1 >= NOTABLE_WAIT
    }
}

/// Returns the subject of a sentence about the superstep, if it is slow.
fn slow_superstep(now: Tick, superstep: u64, pace: &Pace, has_slow_link: bool) -> Option<String> {
    let lasted = now - pace.superstep_began()?;
    let is_unusual = |usual: &Duration| {
        lasted >= NOTABLE_SUPERSTEP.max(*usual * SLOWDOWN)
            || pace.recent().is_some_and(|recent| recent >= *usual * SLOWDOWN)
    };
    match pace.usual().filter(is_unusual) {
        Some(usual) => {
            Some(format!("superstep {superstep} takes far longer than the usual {usual:.1?}, and"))
        }
        None => (has_slow_link || (pace.usual().is_none() && lasted >= NOTABLE_WAIT))
            .then(|| format!("superstep {superstep}")),
    }
}

fn cause(
    now: Tick,
    attempt: &LiveAttempt,
    awaited: Option<Awaited>,
    congestion: Option<Congestion>,
) -> String {
    let workers = |ranks: &[Rank]| list("worker", ranks.iter().map(|&rank| attempt.name(rank)).collect());
    let is_silent = |rank| now - attempt.heard_at(rank).unwrap_or(attempt.known_since()) >= NOTABLE_SILENCE;
    let those = |among: &[Rank], test: &dyn Fn(Rank) -> bool| {
        Some(Vec::from_iter(among.iter().copied().filter(|&rank| test(rank)))).filter(|it| !it.is_empty())
    };
    let is_on = |machine| move |rank: &Rank| attempt.machines()[rank.index()] == machine;
    let machine_name =
        |machine| attempt.ranks().find(is_on(machine)).map_or("", |it| &attempt.worker(it).machine);
    if let Some(Congestion::At(machines, state)) = &congestion {
        let workers =
            workers(&Vec::from_iter(machines.iter().flat_map(|&it| attempt.ranks().filter(is_on(it)))));
        let machines = list("machine", machines.iter().copied().map(machine_name).collect());
        return match state {
            LinkState::Bad => format!("the slow or lossy network link of {machines} ({workers})"),
            LinkState::Full => format!("the full network link of {machines} ({workers})"),
            LinkState::OfSlowHost => format!("the slow cores of {machines} ({workers})"),
        };
    }
    let all = Vec::from_iter(attempt.ranks());
    if let Some(silent) = those(&all, &is_silent) {
        return format!("{}, from which no report has come lately", workers(&silent));
    }
    // While the network is busy, a member that is briefly waited for has most likely just got its own messages.
    let awaited =
        awaited.filter(|it| congestion.is_none() || (!it.is_mutual && it.lasted >= REVIEW_INTERVAL));
    let working = match (awaited, congestion) {
        // A member that was stopped also reports a long wait, until it has read what arrived meanwhile.
        // Only the time for which both ends ran is evidence against the links.
        (Some(Awaited { ranks, lasted_while_running, is_mutual: true, .. }), _)
            if lasted_while_running < NOTABLE_BLOCK =>
        {
            return format!("the exchange of messages with {}", workers(&ranks));
        }
        (Some(Awaited { ranks, is_mutual: true, .. }), _) => {
            return format!("the network links of {}, which deliver too little", workers(&ranks));
        }
        (Some(awaited), _) => awaited.ranks,
        (None, Some(Congestion::Between(ends))) => {
            let [one, other] = ends.map(machine_name);
            return format!("the network, above all the link between machines {one} and {other}");
        }
        (None, _) => match those(&all, &|rank| attempt.wait(rank).is_none()) {
            Some(working) => working,
            // No link has been measured as busy, and one of these members may have stopped since it last reported.
            None => {
                return "its exchange of messages, in which every worker was last seen waiting".to_owned();
            }
        },
    };
    // A member that computes saves in the background, so only one that loads can be waiting for the store.
    let is_loading = attempt.furthest().is_none();
    let uses_store =
        |rank| attempt.progress(rank).is_some_and(|it| it.wants_permit || !it.store_silence.is_zero());
    match those(&working, &uses_store) {
        Some(reading) if is_loading => format!("the store, from which {} must read", workers(&reading)),
        _ if is_loading => format!("{} to read the input and build the graph", workers(&working)),
        _ => format!("the computing of {}", workers(&working)),
    }
}

pub(in crate::job) fn list(noun: &str, names: Vec<&str>) -> String {
    let (named, rest) = names.split_at(names.len().min(MOST_NAMES));
    match (named, rest.len()) {
        ([name], _) => format!("{noun} {name}"),
        (_, 0) => format!("{noun}s {}", named.join(", ")),
        (_, more) => format!("{noun}s {} and {more} more", named.join(", ")),
    }
}
