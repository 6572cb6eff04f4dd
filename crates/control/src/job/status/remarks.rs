//! Joins the remarks of a job's executors.

use std::collections::BTreeMap;

use lockstep_protocol::Remarks;

use crate::job::attempt::LiveAttempt;

/// Every member runs the master step, whose lines begin with this.
const OF_MASTER: &str = "master step ";

/// Each report has all that its executor has printed. For each worker and process, this has how many lines have been taken, and how
/// many it has left out. A new leader lacks it, and so shows those lines again.
#[derive(Default)]
pub(super) struct Listener(BTreeMap<(String, u32), (usize, u64)>);

impl Listener {
    pub fn hear(&mut self, attempt: &LiveAttempt, of_job: &mut Remarks) {
        for (rank, work) in attempt.reports() {
            let Some((process, remarks)) = work.progress.remarks.as_deref() else { continue };
            let told = self.0.entry((attempt.name(rank).to_owned(), *process)).or_default();
            let (taken, left_out) = std::mem::replace(told, (remarks.printed.len(), remarks.lines_left_out));
            if let Some(lines @ [_, ..]) = remarks.printed.get(taken..) {
                let is_new = |line: &&String| !line.starts_with(OF_MASTER) || !of_job.printed.contains(line);
                let lines = Vec::from_iter(lines.iter().filter(is_new).cloned());
                of_job.print(&lines, Remarks::MOST_PRINTED_BYTES);
            }
            of_job.lines_left_out += remarks.lines_left_out.saturating_sub(left_out);
            remarks.slowest_calls.iter().for_each(|call| of_job.note_call(call.clone()));
            if !remarks.aggregator_history.is_empty() {
                of_job.aggregator_history.clone_from(&remarks.aggregator_history);
            }
        }
    }
}
