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
