//! What Linux tells of this machine and its processes.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use lockstep_control::io::ProcessName;
use lockstep_protocol::Usage;
use rustix::time::{ClockId, clock_gettime};

/// The kernel needs memory for sockets, page tables and the pages of files on their way to or from the disk. It is left
/// an eighth of the machine's within these bounds, but never more than a quarter.
const LEAST_KERNEL_BYTES: u64 = 640 << 20;
const MOST_KERNEL_BYTES: u64 = 4 << 30;

/// Returns how much memory the workers of this machine may take together, if the user sets no limit.
pub fn default_memory_bytes() -> u64 {
    without_kernel_share(machine_memory_bytes())
}

fn without_kernel_share(bytes: u64) -> u64 {
    bytes - (bytes / 8).clamp(LEAST_KERNEL_BYTES, MOST_KERNEL_BYTES).min(bytes / 4)
}

/// The machine's memory, or the least limit of the cgroups that this process is in if that is lower.
pub(crate) fn machine_memory_bytes() -> u64 {
    let physical = kibibytes_in("/proc/meminfo", "MemTotal:").map(|kibibytes| kibibytes << 10);
    let cgroups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    cgroups.lines().flat_map(cgroup_limits).chain(physical).min().unwrap_or(u64::MAX)
}

/// Returns the size of the disk that holds a folder. A disk that does not tell has no known limit.
pub(crate) fn disk_bytes(folder: &Path) -> u64 {
    let bytes = rustix::fs::statvfs(folder).ok().map(|disk| disk.f_blocks.saturating_mul(disk.f_frsize));
    bytes.filter(|&bytes| bytes > 0).unwrap_or(u64::MAX)
}

/// The limits on the cgroup in one line of `/proc/self/cgroup`, and on those above it.
fn cgroup_limits(line: &str) -> Vec<u64> {
    let (root, file, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
        [_, "", group] => ("/sys/fs/cgroup", "memory.max", group),
        [_, "memory", group] => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", group),
        _ => return Vec::new(),
    };
    let limit =
        |group: &Path| fs::read_to_string(Path::new(root).join(group).join(file)).ok()?.trim().parse().ok();
    Path::new(group.trim_start_matches('/')).ancestors().filter_map(limit).collect()
}

pub(crate) fn own_peak_memory_bytes() -> u64 {
    kibibytes_in("/proc/self/status", "VmHWM:").unwrap_or(0) << 10
}

pub(crate) fn own_usage() -> Usage {
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    Usage { cpu_seconds: cpu_time.as_secs_f64(), peak_memory_bytes: own_peak_memory_bytes() }
}

/// Something in it changes whenever the process gets anywhere.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct ChildUsage {
    pub memory_bytes: u64,
    pub cpu_time: Duration,
    /// How often its first thread has begun to wait.
    waits: u64,
}

pub(crate) fn usage_of(pid: u32) -> Option<ChildUsage> {
    const CLOCK_TICK_MILLIS: u64 = 10;
    let [stat, status] =
        ["stat", "status"].map(|name| fs::read_to_string(format!("/proc/{pid}/{name}")).ok());
    let (stat, status) = stat.zip(status)?;
    // These are the fields 14 and 15, the time in user mode and in the kernel. The third follows the command's name.
    let times = stat.rsplit(')').next()?.split_whitespace().skip(14 - 3).take(2);
    let ticks: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ChildUsage {
        memory_bytes: number_after(&status, "VmRSS:")? << 10,
        cpu_time: Duration::from_millis(ticks * CLOCK_TICK_MILLIS),
        waits: number_after(&status, "voluntary_ctxt_switches:").unwrap_or(0),
    })
}

fn kibibytes_in(path: &str, label: &str) -> Option<u64> {
    number_after(&fs::read_to_string(path).ok()?, label)
}

fn number_after(text: &str, label: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}

/// Differs in every call and every process: the standard library keys its hashers from the kernel's entropy.
pub(crate) fn random() -> u64 {
    RandomState::new().hash_one(std::process::id())
}

pub(crate) fn process_name(pid: u32) -> Option<ProcessName> {
    Some(ProcessName { host: pid_namespace()?, pid, started: start_time(pid).ok()?? })
}

/// False whenever there is doubt.
pub(crate) fn has_ended(process: &ProcessName) -> bool {
    pid_namespace().is_some_and(|here| here == process.host)
        && start_time(process.pid).is_ok_and(|started| started.as_ref() != Some(&process.started))
}

fn pid_namespace() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{} {}", boot.trim(), fs::read_link("/proc/self/ns/pid").ok()?.display()))
}

/// `None` for a process that does not exist, or has died and not been reaped.
fn start_time(pid: u32) -> std::io::Result<Option<String>> {
    let stat = match fs::read_to_string(format!("/proc/{pid}/stat")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        stat => stat?,
    };
    // The fields after the command's name, which may hold anything, start with the third: the state.
    let fields: Vec<&str> = stat.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
    match (fields.first(), fields.get(22 - 3)) {
        (Some(&"Z" | &"X"), _) => Ok(None),
        (_, Some(started)) => Ok(Some((*started).to_owned())),
        _ => Err(ErrorKind::InvalidData.into()),
    }
}

pub(crate) fn name() -> String {
    fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default().trim().to_owned()
}

/// Has the allocator give every large buffer back to the system when it is freed. By default it stops doing so after the first, and
/// then keeps as much as the process has ever needed at once, as for reading a stretch of the log.
pub(crate) fn return_large_buffers() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this only sets the allocator's policy, under its own locks.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_machine_leaves_its_kernel_more_than_an_eighth() {
        let left = [1024, 4096, 16_384, 131_072].map(|size| size - (without_kernel_share(size << 20) >> 20));
        assert_eq!(left, [256, 640, 2048, 4096]);
    }

    #[test]
    fn a_process_has_ended_only_if_it_was_on_this_host_and_its_id_is_free_or_reused() {
        let own = process_name(std::process::id()).unwrap();
        assert!(!has_ended(&own));
        let predecessor = ProcessName { started: "0".to_owned(), ..own };
        assert!(has_ended(&predecessor));
        assert!(!has_ended(&ProcessName { host: "elsewhere".to_owned(), ..predecessor }));
    }
}
