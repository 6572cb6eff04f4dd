//! The remarks of this executor's program, over all attempts.

use lockstep_engine::printed;
use lockstep_protocol::Remarks;
use parking_lot::Mutex;

/// However many members there are, each keeps this much of what it prints.
const LEAST_PRINTED_BYTES: usize = 1 << 10;

static REMARKS: Mutex<Option<Remarks>> = Mutex::new(None);

pub fn change(change: impl FnOnce(&mut Remarks)) {
    change(REMARKS.lock().get_or_insert_default());
}

/// Every report has them whole, so each of the `members` keeps only about twice its share of the job's lines.
pub(super) fn for_report(members: usize) -> Option<Box<(u32, Remarks)>> {
    let (lines, left_out) = printed::take();
    if !lines.is_empty() {
        change(|remarks| {
            let share_bytes = 2 * Remarks::MOST_PRINTED_BYTES / members.max(2);
            remarks.print(
                &lines,
                if remarks.lines_left_out > 0 { 0 } else { share_bytes.max(LEAST_PRINTED_BYTES) },
            );
            remarks.lines_left_out += left_out;
        });
    }
    Some(Box::new((std::process::id(), REMARKS.lock().clone()?)))
}
