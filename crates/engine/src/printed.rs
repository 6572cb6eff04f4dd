//! What a user's program has printed in this executor, until the next report takes it.

use parking_lot::Mutex;

/// Further lines are only counted.
const MOST_LINES: usize = 1 << 10;

static PRINTED: Mutex<(Vec<String>, u64)> = Mutex::new((Vec::new(), 0));

pub fn add(line: &str) {
    let (lines, left_out) = &mut *PRINTED.lock();
    if lines.len() < MOST_LINES { lines.push(line.to_owned()) } else { *left_out += 1 }
}

/// Returns the lines since the last call, and how many more there were.
pub fn take() -> (Vec<String>, u64) {
    std::mem::take(&mut PRINTED.lock())
}
