//! Running a test's cases at the same time, within the budget that all tests share.
//!
//! Each case has a cluster, and too many of those keep each other's processes from running for a failure timeout, which
//! is a fault that no case means to inject. `scripts/runner/schedule.py` hands out the slots.

use std::env;
use std::fmt::Debug;
use std::io::Read;
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

/// Runs cases at the same time, since they mostly wait. A failure names its case.
///
/// One runs in the test's own slot, and each further one in a slot from the budget. At most one runs for each core.
pub fn side_by_side<Case: Debug + Send>(cases: impl IntoIterator<Item = Case>, run: impl Fn(Case) + Sync) {
    let waiting = Mutex::new(Vec::from_iter(cases).into_iter());
    let cases_left = || waiting.lock().len();
    let run_in_turn = || {
        let next = || waiting.lock().next();
        while let Some(case) = next() {
            thread::scope(|scope| {
                thread::Builder::new().name(format!("{case:?}")).spawn_scoped(scope, || run(case)).unwrap();
            });
        }
    };
    let at_once = cases_left().min(thread::available_parallelism().unwrap().get());
    thread::scope(|scope| {
        scope.spawn(run_in_turn);
        for _ in 1..at_once {
            scope.spawn(|| in_a_further_slot(|| cases_left() > 0, run_in_turn));
        }
    });
}

/// Calls `work` once the budget has a slot for it, unless it is no longer wanted by then. Plain `cargo test` has no budget.
fn in_a_further_slot(is_wanted: impl Fn() -> bool, work: impl FnOnce()) {
    let Some(budget) = env::var_os("LOCKSTEP_TEST_BUDGET") else { return work() };
    let mut slot = UnixStream::connect(budget).unwrap();
    slot.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    while is_wanted() {
        if slot.read(&mut [0]).is_ok() {
            return work();
        }
    }
}
