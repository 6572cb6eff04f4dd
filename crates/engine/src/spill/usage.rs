//! Counts what this process has on scratch, and keeps that within the worker's `--scratch-limit`.
//!
//! The limit acts as a disk of that size would: a write beyond it fails as on a full disk, and the free space that
//! callers see is no more than it leaves. So whatever gives way on a full disk gives way at the limit too.
//! The worker's checkpoints count against the same limit.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// An executor serves one job, so this is that job's use.
pub static SCRATCH_USAGE: ScratchUsage = ScratchUsage::new();

pub struct ScratchUsage {
    limit_bytes: AtomicU64,
    kept_bytes: AtomicU64,
    reserved_bytes: AtomicU64,
    bytes: AtomicU64,
    peak_bytes: AtomicU64,
    refusals: AtomicU64,
    waited_nanos: AtomicU64,
}

impl ScratchUsage {
    const fn new() -> ScratchUsage {
        let limit_bytes = AtomicU64::new(u64::MAX);
        ScratchUsage {
            limit_bytes,
            kept_bytes: AtomicU64::new(0),
            reserved_bytes: AtomicU64::new(0),
            bytes: AtomicU64::new(0),
            peak_bytes: AtomicU64::new(0),
            refusals: AtomicU64::new(0),
            waited_nanos: AtomicU64::new(0),
        }
    }

    pub fn set_limit(&self, bytes: u64) {
        self.limit_bytes.store(bytes, Relaxed);
    }

    /// Sets how much of the limit the worker's checkpoints take.
    pub fn set_kept(&self, bytes: u64) {
        self.kept_bytes.store(bytes, Relaxed);
    }

    /// Sets how much of the limit the worker is asked to leave to this process, even while it uses less.
    pub fn reserve(&self, bytes: u64) {
        self.reserved_bytes.store(bytes, Relaxed);
    }

    pub fn reserved_bytes(&self) -> u64 {
        self.reserved_bytes.load(Relaxed)
    }

    fn own_limit_bytes(&self) -> u64 {
        self.limit_bytes.load(Relaxed).saturating_sub(self.kept_bytes.load(Relaxed))
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Returns what this process and the worker's checkpoints have on scratch together.
    pub fn bytes_with_kept(&self) -> u64 {
        self.bytes() + self.kept_bytes.load(Relaxed)
    }

    pub fn peak_bytes(&self) -> u64 {
        self.peak_bytes.load(Relaxed)
    }

    /// Returns how many writes the limit has refused.
    pub fn refusals(&self) -> u64 {
        self.refusals.load(Relaxed)
    }

    /// Returns the time that all threads together have spent reading and writing [pages](crate::Page).
    pub fn waited(&self) -> Duration {
        Duration::from_nanos(self.waited_nanos.load(Relaxed))
    }

    /// Counts `bytes` that are about to be written, unless they would exceed the limit.
    pub fn charge(&self, bytes: u64) -> io::Result<()> {
        let limit_bytes = self.limit_bytes.load(Relaxed);
        let add = |used: u64| Some(used + bytes).filter(|&used| used <= self.own_limit_bytes());
        let before = self.bytes.fetch_update(Relaxed, Relaxed, add).map_err(|_| {
            self.refusals.fetch_add(1, Relaxed);
            let why = format!("its --scratch-limit of {} MiB is used up", limit_bytes >> 20);
            io::Error::new(io::ErrorKind::QuotaExceeded, why)
        })?;
        self.peak_bytes.fetch_max(before + bytes, Relaxed);
        Ok(())
    }

    pub fn refund(&self, bytes: u64) {
        self.bytes.fetch_sub(bytes, Relaxed);
    }

    /// Lowers what is free on a disk, and its size, to what the limit allows.
    pub(super) fn within_limit(&self, (free_bytes, all_bytes): (u64, u64)) -> (u64, u64) {
        let limit_bytes = self.limit_bytes.load(Relaxed);
        (free_bytes.min(self.own_limit_bytes().saturating_sub(self.bytes())), all_bytes.min(limit_bytes))
    }

    pub(super) fn wait_for<T>(&self, call: impl FnOnce() -> T) -> T {
        let (begun, outcome) = (Instant::now(), call());
        self.waited_nanos.fetch_add(begun.elapsed().as_nanos() as u64, Relaxed);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_acts_as_a_disk_of_that_size() {
        let usage = ScratchUsage::new();
        usage.set_limit(100);
        usage.charge(70).unwrap();
        assert_eq!(usage.charge(31).unwrap_err().kind(), io::ErrorKind::QuotaExceeded);
        assert_eq!([(1000, 2000), (10, 90)].map(|disk| usage.within_limit(disk)), [(30, 100), (10, 90)]);
        usage.refund(50);
        usage.charge(31).unwrap();
        assert_eq!((usage.bytes(), usage.peak_bytes()), (51, 70));
        usage.set_kept(40);
        assert!(usage.within_limit((1000, 2000)) == (9, 100) && usage.charge(10).is_err());
    }
}
