//! The processes in which a program runs beside its executor. Their memory counts towards the worker's limit.

use parking_lot::Mutex;

static CHILDREN: Mutex<Vec<u32>> = Mutex::new(Vec::new());

/// Notes a process that lasts as long as this one.
pub fn add(process: u32) {
    CHILDREN.lock().push(process);
}

pub fn all() -> Vec<u32> {
    CHILDREN.lock().clone()
}

/// Reads the `stat` file of a process or a thread. Returns whether that is asleep, and its processor time in the kernel's ticks.
/// One that waits for a core or a disk, or is stopped, is not asleep.
pub fn state_in(stat_file: &str) -> Option<(bool, u64)> {
    let stat = std::fs::read_to_string(stat_file).ok()?;
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
    let (state, user, system) = (fields.next()?, fields.nth(10)?, fields.next()?);
    Some((state == "S", user.parse::<u64>().ok()? + system.parse::<u64>().ok()?))
}
