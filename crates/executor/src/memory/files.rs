//! Files in memory. They count towards a worker's limit, although they are resident in no process.

use std::fs::File;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lockstep_engine::SCRATCH_USAGE;

static CHECKPOINT_BYTES: AtomicU64 = AtomicU64::new(0);
static BINARY_BYTES: AtomicU64 = AtomicU64::new(0);
static BINARY_MEMORY_BYTES: AtomicU64 = AtomicU64::new(0);

/// Notes the size of the checkpoints that the worker keeps in memory, because its disk has refused them.
pub fn set_checkpoint_bytes(bytes: u64) {
    CHECKPOINT_BYTES.store(bytes, Relaxed);
}

/// Counts the user's binary that this process runs against the memory or the scratch space in which it lies.
pub fn count_own_binary() -> std::io::Result<()> {
    let binary = File::open("/proc/self/exe")?;
    let bytes = binary.metadata()?.len();
    BINARY_BYTES.store(bytes, Relaxed);
    match rustix::fs::fstatfs(&binary)?.f_type == libc::TMPFS_MAGIC as rustix::fs::FsWord {
        true => BINARY_MEMORY_BYTES.store(bytes, Relaxed),
        false => SCRATCH_USAGE.charge(bytes)?,
    }
    Ok(())
}

/// Returns the size of a user's binary, wherever it lies.
pub(super) fn binary_bytes() -> u64 {
    BINARY_BYTES.load(Relaxed)
}

pub(super) fn checkpoint_bytes() -> u64 {
    CHECKPOINT_BYTES.load(Relaxed)
}

pub(super) fn bytes_in_memory() -> u64 {
    checkpoint_bytes() + BINARY_MEMORY_BYTES.load(Relaxed)
}
