//! Temporary switches and timers for comparing variants.
use std::cell::Cell;
use std::sync::Arc;
pub const PHASES: usize = 8;
pub const NAMES: [&str; PHASES] = ["inflow", "hubs", "call", "bin", "unbin", "direct", "frame", "hubmsg"];
thread_local! {
    static KNOBS: Cell<[i64; 26]> = const { Cell::new([-1; 26]) };
    static TIMES: Cell<[f64; PHASES]> = const { Cell::new([0.0; PHASES]) };
}
pub fn set(variant: &str) {
    let mut knobs = [-1; 26];
    for part in variant.split(',').filter(|part| part.len() > 1) {
        knobs[(part.as_bytes()[0] - b'a') as usize] = part[1..].parse().unwrap();
    }
    KNOBS.set(knobs);
}
#[inline]
pub fn knob(name: char, default: i64) -> i64 {
    let value = KNOBS.with(|k| unsafe { (*k.as_ptr())[name as usize - 'a' as usize] });
    if value < 0 { default } else { value }
}
pub fn cpu() -> f64 {
    let t = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    t.tv_sec as f64 * 1e3 + t.tv_nsec as f64 / 1e6
}
pub fn take() -> [f64; PHASES] { TIMES.take() }
pub struct Timer(usize, f64);
pub fn time(phase: usize) -> Timer { Timer(phase, cpu()) }
impl Drop for Timer {
    fn drop(&mut self) { let mut t = TIMES.get(); t[self.0] += cpu() - self.1; TIMES.set(t); }
}
pub fn settings(spill: Arc<crate::Spill>) -> crate::Settings {
    crate::Settings { settle: false, combine: true, index: Ok(()), spill, initial: Default::default() }
}
impl crate::Plan {
    pub fn describe(&self) -> String {
        format!("stripes {} slots {} binned {} pieces {}", self.stripes.len(), self.slots, self.binned.iter().map(|b| b.rows).sum::<usize>(), self.stripes.iter().map(|s| s.rows.iter().count()).sum::<usize>())
    }
}
