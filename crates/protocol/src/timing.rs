//! Where a member's time goes in one attempt, and what that adds up to for a job.

use serde::{Deserialize, Serialize};

/// What a member does in an attempt, in this order. It skips those that it has no need of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Activity {
    Link,
    ReadSaved,
    Read,
    Survey,
    Regions,
    Shuffle,
    Build,
    Plan,
    Restore,
    Supersteps,
    FinalCheckpoint,
    StageParts,
}

const ACTIVITIES: usize = Activity::StageParts as usize + 1;

/// One member's, in one attempt. Whole microseconds keep a report short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// By [`Activity`], waits for peers included.
    pub activity_micros: [u64; ACTIVITIES],
    /// How many supersteps the next two cover.
    pub supersteps: u64,
    pub superstep_micros: u64,
    pub computing_micros: u64,
    /// Spent reading and writing pages on scratch.
    pub disk_micros: u64,
}

/// Seconds, over all attempts. Within an attempt a phase ends when its last member ends it, so waiting
/// for a slow member counts towards the phase that it was slow in, and the phases add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Phases {
    pub link: f64,
    /// Partitions from the saved graph.
    pub read_saved: f64,
    /// The input.
    pub read: f64,
    pub survey: f64,
    /// Finding them, or communities, and renumbering the vertices, if the ids have no locality.
    pub regions: f64,
    pub shuffle: f64,
    pub build: f64,
    pub plan: f64,
    pub restore: f64,
    /// The time of the supersteps, with the snapshots between them.
    pub supersteps: f64,
    pub final_checkpoint: f64,
    pub stage_parts: f64,
    /// The time from the last part being durable to `_SUCCESS`.
    pub publish: f64,
}

impl Phases {
    pub fn with_attempt<'a>(mut self, members: impl Iterator<Item = &'a Timing>) -> Phases {
        // Members begin at different times but are linked together, so the rest is counted from then.
        let (mut link_micros, mut last_ends) = (0, [0; ACTIVITIES - 1]);
        for Timing { activity_micros: [link, rest @ ..], .. } in members {
            link_micros = link_micros.max(*link);
            let mut end = 0;
            for (last_end, micros) in last_ends.iter_mut().zip(rest) {
                end += micros;
                *last_end = end.max(*last_end);
            }
        }
        self.link += seconds(link_micros);
        let mut start = 0;
        for (phase, end) in self.after_link().into_iter().zip(last_ends) {
            *phase += seconds(end - std::mem::replace(&mut start, end));
        }
        self
    }

    fn after_link(&mut self) -> [&mut f64; ACTIVITIES - 1] {
        [
            &mut self.read_saved,
            &mut self.read,
            &mut self.survey,
            &mut self.regions,
            &mut self.shuffle,
            &mut self.build,
            &mut self.plan,
            &mut self.restore,
            &mut self.supersteps,
            &mut self.final_checkpoint,
            &mut self.stage_parts,
        ]
    }
}

pub fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(spent: &[(Activity, u64)]) -> Timing {
        let mut timing = Timing::default();
        for &(activity, seconds) in spent {
            timing.activity_micros[activity as usize] = seconds * 1_000_000;
        }
        timing
    }

    #[test]
    fn waiting_for_a_slow_reader_counts_as_reading_and_attempts_add_up() {
        let quick = member(&[(Activity::Link, 3), (Activity::Read, 2), (Activity::Survey, 9)]);
        let slow = member(&[(Activity::Link, 1), (Activity::Read, 10), (Activity::Survey, 1)]);
        let first = Phases::default().with_attempt([quick, slow].iter());
        assert_eq!(first, Phases { link: 3.0, read: 10.0, survey: 1.0, ..Phases::default() });
        let second = first.with_attempt([member(&[(Activity::Link, 1), (Activity::StageParts, 4)])].iter());
        assert_eq!(second, Phases { link: 4.0, stage_parts: 4.0, ..first });
    }
}
