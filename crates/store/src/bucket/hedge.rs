//! Hedged requests: when a reply is late enough to send its request again. See journal/hedged-requests.md.
//!
//! A request is *late* once it has taken several times as long as the same server takes for most requests of its kind and
//! size. Three rules keep duplicates from adding to a server's trouble. They are paid from a budget that only answers fill,
//! none is sent while the server turns requests away, and the pause between two doubles for as long as nothing is answered.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

const LATE_FACTOR: u32 = 3;
/// Below this, a delay is as likely to be this machine's own, and costs a job little.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
const SAMPLES_OF_EACH_CLASS: usize = 64;

/// Until a request of its class has been answered, a request is given the first, and the second for each further unit.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const FIRST_PATIENCE_FOR_A_UNIT: Duration = Duration::from_millis(150);

/// The budget counts answers.
const ANSWERS_FOR_A_DUPLICATE: u32 = 20;
const MOST_BUDGET: u32 = 10 * ANSWERS_FOR_A_DUPLICATE;

/// What a request must get through before it is answered.
#[derive(Clone, Copy)]
pub(super) enum Work {
    /// An object's description, or the start of its content.
    Look,
    List,
    /// The beginning or the abortion of an upload.
    Bookkeeping,
    Delete {
        keys: usize,
    },
    /// The content that follows the start of a reply.
    Download {
        bytes: u64,
    },
    Upload {
        bytes: u64,
    },
    /// A copy, or the completion of an upload.
    OnServer {
        bytes: u64,
    },
}

/// Requests whose times can be compared: their kind, and whether their size matters more than their round trip.
type Class = (&'static str, bool);

impl Work {
    /// A request's time is taken to grow with this, which is 1 for the smallest.
    fn units(self) -> f64 {
        const MIB: f64 = (1 << 20) as f64;
        1.0 + match self {
            Work::Look | Work::List | Work::Bookkeeping => 0.0,
            Work::Delete { keys } => keys.saturating_sub(1) as f64 / 2.0,
            Work::Download { bytes } | Work::Upload { bytes } => bytes as f64 / MIB,
            Work::OnServer { bytes } => bytes as f64 / (16.0 * MIB),
        }
    }

    fn class(self) -> Class {
        let kind = match self {
            Work::Look => "look",
            Work::List => "list",
            Work::Bookkeeping => "bookkeeping",
            Work::Delete { .. } => "delete",
            Work::Download { .. } => "download",
            Work::Upload { .. } => "upload",
            Work::OnServer { .. } => "on server",
        };
        (kind, self.units() > 1.25)
    }

    /// A duplicate may stall as well, so a second one follows, unless each would take a large share of the link.
    pub fn most_duplicates(self) -> usize {
        if matches!(self, Work::Upload { .. }) && self.class().1 { 1 } else { 2 }
    }
}

/// What one client has learnt of its server's pace, and what it may still spend.
#[derive(Debug)]
pub(super) struct Hedger {
    /// The latest times for a unit of work.
    samples: BTreeMap<Class, VecDeque<Duration>>,
    budget: u32,
    /// When the last duplicate was sent and the pause that follows it, if nothing has been answered since.
    backoff: Option<(Instant, Duration)>,
}

impl Default for Hedger {
    fn default() -> Hedger {
        Hedger { samples: BTreeMap::new(), budget: MOST_BUDGET, backoff: None }
    }
}

impl Hedger {
    /// Takes note of how long a request has taken, or at least would have.
    pub fn record(&mut self, work: Work, time: Duration) {
        let samples = self.samples.entry(work.class()).or_default();
        samples.truncate(SAMPLES_OF_EACH_CLASS - 1);
        samples.push_front(time.div_f64(work.units()));
    }

    pub fn handle_answer(&mut self) {
        (self.budget, self.backoff) = (MOST_BUDGET.min(self.budget + 1), None);
    }

    /// Returns how long a request may take before it is late.
    pub fn patience(&self, work: Work) -> Duration {
        self.measured_patience(work).unwrap_or_else(|| {
            let guess = FIRST_PATIENCE + FIRST_PATIENCE_FOR_A_UNIT.mul_f64(work.units() - 1.0);
            // A job reads before it writes, and a link that is slow one way is seldom fast the other.
            let Work::Upload { bytes } = work else { return guess };
            guess.max(self.measured_patience(Work::Download { bytes }).unwrap_or_default())
        })
    }

    fn measured_patience(&self, work: Work) -> Option<Duration> {
        let mut times = Vec::from_iter(self.samples.get(&work.class())?.iter().copied());
        let ninth_decile = times.len() * 9 / 10;
        let usual = times.select_nth_unstable(ninth_decile).1.mul_f64(work.units());
        Some(LEAST_PATIENCE.max(usual * LATE_FACTOR))
    }

    /// Returns whether a request that was last sent at `sent` is to be sent again now, and if so pays for that.
    pub fn grants_duplicate(&mut self, now: Instant, work: Work, sent: Instant) -> bool {
        let is_due = now >= sent + self.patience(work)
            && self.budget >= ANSWERS_FOR_A_DUPLICATE
            && self.backoff.is_none_or(|(last, pause)| now >= last + pause);
        if is_due {
            self.budget -= ANSWERS_FOR_A_DUPLICATE;
            self.backoff = Some((now, self.backoff.map_or(LEAST_PATIENCE, |(_, pause)| pause * 2)));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: Work = Work::Upload { bytes: 8 << 20 };

    fn having_seen(work: Work, millis: impl IntoIterator<Item = u64>) -> Hedger {
        let mut hedger = Hedger::default();
        millis.into_iter().for_each(|it| hedger.record(work, Duration::from_millis(it)));
        hedger
    }

    #[test]
    fn patience_follows_the_servers_usual_pace_for_that_kind_and_size() {
        let millis = |hedger: &Hedger, work| (hedger.patience(work).as_secs_f64() * 1e3).round() as u64;
        let quick = having_seen(Work::Look, [20; 60].into_iter().chain([9000; 3]));
        assert_eq!([Work::Look, Work::List, PIECE].map(|it| millis(&quick, it)), [500, 1000, 2200]);
        assert_eq!(millis(&having_seen(Work::Look, [20; 64].into_iter().chain([900; 8])), Work::Look), 2700);
        assert_eq!(millis(&having_seen(Work::Upload { bytes: 100 }, [20; 64]), PIECE), 2200);
        assert_eq!(millis(&having_seen(Work::Download { bytes: 2 << 20 }, [3000]), PIECE), 27_000);
    }

    #[test]
    fn a_server_that_is_late_with_everything_gets_one_request_in_twenty_again() {
        let (mut hedger, sent) = (Hedger::default(), Instant::now());
        let mut answer_late = || {
            hedger.handle_answer();
            hedger.grants_duplicate(sent + Duration::from_secs(5), Work::Look, sent)
        };
        assert!((100..=110).contains(&(0..2000).filter(|_| answer_late()).count()));
    }

    #[test]
    fn a_silent_server_gets_few_duplicates_however_many_requests_wait() {
        let (mut hedger, sent) = (Hedger::default(), Instant::now());
        let looks = (0..20_000).map(|millis| sent + Duration::from_millis(millis));
        assert_eq!(looks.filter(|&now| hedger.grants_duplicate(now, Work::Look, sent)).count(), 6);
    }
}
