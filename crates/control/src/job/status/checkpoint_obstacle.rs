//! Says why a job that computes on is saving no checkpoints, for as long as that lasts.

use std::time::Duration;

use lockstep_protocol::{JobId, Progress};

use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;

const REMINDER_INTERVAL: Duration = Duration::from_secs(60);

/// A store that hangs gives no error to report.
const NOTABLE_SILENCE_TIMEOUTS: u32 = 2;

#[derive(Default)]
pub(crate) struct CheckpointObstacle {
    obstacle: Option<String>,
    warned_at: Option<Tick>,
}

impl CheckpointObstacle {
    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.clone()
    }

    pub fn observe(&mut self, job: &JobId, attempt: &LiveAttempt, other: Option<&String>, context: &Context) {
        let (io, notable_silence) = (context.io, context.config.failure_timeout * NOTABLE_SILENCE_TIMEOUTS);
        let of_member = attempt.reports().find_map(|(rank, work)| {
            Some(format!("worker {}: {}", attempt.name(rank), hindrance(&work.progress, notable_silence)?))
        });
        self.obstacle = of_member.or_else(|| other.cloned());
        match &self.obstacle {
            Some(why) if self.warned_at.is_none_or(|at| io.has_reached(at + REMINDER_INTERVAL)) => {
                tracing::warn!("job {job} is saving no checkpoints, so a failure would cost more: {why}");
                self.warned_at = Some(io.now());
            }
            None if self.warned_at.take().is_some() => {
                tracing::info!("nothing keeps job {job} from saving any more");
            }
            _ => {}
        }
    }
}

fn hindrance(progress: &Progress, notable_silence: Duration) -> Option<&str> {
    let is_unanswered = progress.store_silence > notable_silence;
    let named = progress.cannot_save.as_deref().or(progress.unanswered.as_deref());
    named.or(is_unanswered.then_some("the store does not answer"))
}
