//! Fails the job of a user's program that crashes, never returns from a call, or takes all the memory.
//!
//! Another attempt would end the same way, so each is fatal, except for a crash that the machine may have caused. An interpreter
//! that is frozen only ends its executor.
//! A thread looks at the others forty times a second, and when it finds one of these it says where, as the executor's last words.
//!
//! A library allocates nothing. So memory that none of its calls has taken is the engine's, and only ends the attempt.
//! Pages use whatever memory the budget leaves, so they go to scratch before any program is said to have run out.

mod crash;
mod frozen;
mod timer;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, io, thread};

use lockstep_engine::{Caller, Pager, children};
use lockstep_protocol::{
    CodeKind, FailureReason, Footprint, JobSetup, Phase, Progress, Resources, Share, SlowCall,
};

use self::frozen::FrozenTimers;
use self::timer::CallTimer;
use crate::member::{ControlChannel, Event, remarks};
use crate::memory;

const TICK: Duration = Duration::from_millis(25);
/// The job's status names the vertices whose calls take this long.
const SLOW_CALL: Duration = Duration::from_millis(100);
const DEFAULT_VERTEX_TIMEOUT: Duration = Duration::from_secs(300);

/// An interpreter may be frozen for so many failure timeouts. A busy disk can hold one up for longer than a peer may be silent.
const FROZEN_TIMEOUTS: u32 = 3;

/// What a call scope may take beyond the timeout for each of the worker's edges and vertices: many times what the engine needs.
const CALL_SCOPE_MICROS_AN_EDGE: u64 = 1;

/// The limit is often all that the machine has, and then the kernel would strike first. So a call that has
/// itself taken this part of the limit is stopped that much sooner.
const MARGINS_IN_LIMIT: u64 = 8;

/// Pages give way by this part of the limit more than they must, so that the program has room to go on growing.
const EVICTIONS_IN_LIMIT: u64 = 16;

/// This has the executor's pager, once there is one.
pub type PagerCell = Arc<OnceLock<Arc<Pager>>>;

struct Guard {
    pager: PagerCell,
    control_channel: Arc<ControlChannel>,
    vertex_timeout: Duration,
    frozen_timeout: Duration,
    limit_bytes: u64,
    is_library: bool,
    /// Its threads sleep while their interpreters compute.
    is_interpreted: bool,
    has_string_ids: bool,
    /// The most edges and vertices that this member has had. A new attempt reports none while the last one's are freed.
    most_items: u64,
    /// By thread.
    timers: BTreeMap<i32, CallTimer>,
    frozen_timers: FrozenTimers,
}

pub fn start(
    control_channel: Arc<ControlChannel>,
    job: &JobSetup,
    resources: &Resources,
    pager: PagerCell,
) -> io::Result<()> {
    // If the machine runs out of memory all the same, let it be this process that goes.
    let _not_allowed = fs::write("/proc/self/oom_score_adj", "1000");
    let vertex_timeout = job.spec.vertex_timeout.unwrap_or(DEFAULT_VERTEX_TIMEOUT);
    let is_library = job.spec.program.code.is_some_and(|code| code.kind != CodeKind::Executable);
    let mut guard = Guard {
        pager,
        control_channel,
        vertex_timeout,
        frozen_timeout: job.failure_timeout * FROZEN_TIMEOUTS,
        limit_bytes: resources.memory_bytes,
        is_library,
        is_interpreted: job.spec.program.is_interpreted(),
        has_string_ids: job.spec.input.ids.are_strings(),
        most_items: 0,
        timers: BTreeMap::new(),
        frozen_timers: FrozenTimers::default(),
    };
    lockstep_store::start_thread("guard", move || {
        loop {
            thread::sleep(TICK);
            if let Some(failure) = guard.look() {
                return guard.control_channel.say_last(failure);
            }
        }
    })?;
    // A crash that has wedged the other threads must end as a death, which is not retried for ever, before
    // it is taken for a silence.
    crash::intercept(job.failure_timeout / 2)
}

impl Guard {
    fn look(&mut self) -> Option<FailureReason> {
        if let Some(crash) = crash::first() {
            let failure = if crash.is_exit { FailureReason::Fatal } else { FailureReason::Crashed };
            return Some(failure(self.tell(Some(crash.thread), crash.what)));
        }
        if self.frozen_timers.look(&children::all(), TICK) > self.frozen_timeout {
            let why = format!(
                "its Python has been stopped, or has waited for a disk, for {:?}",
                self.frozen_timeout
            );
            return Some(FailureReason::Broken(why));
        }
        let resident_bytes = memory::private_resident_bytes();
        self.follow_calls(resident_bytes);
        self.overdue_call().or_else(|| self.excess_memory(resident_bytes)).map(FailureReason::Fatal)
    }

    fn follow_calls(&mut self, resident_bytes: u64) {
        for caller in Caller::all() {
            match (caller.call(), self.timers.get_mut(&caller.thread)) {
                (Some(call), Some(timer)) if timer.call == call => {
                    timer.extend(caller, TICK);
                    let vertex = caller
                        .vertex()
                        .filter(|_| timer.length() >= SLOW_CALL && caller.call() == Some(call));
                    if let Some((id, superstep)) = vertex {
                        let vertex = if self.has_string_ids { format!("#{id}") } else { id.to_string() };
                        let seconds = timer.length().as_secs_f64();
                        remarks::change(|it| it.note_call(SlowCall { vertex, superstep, seconds }));
                    }
                }
                (Some(call), _) => {
                    _ = self.timers.insert(caller.thread, CallTimer::new(call, resident_bytes))
                }
                (None, _) => drop(self.timers.remove(&caller.thread)),
            }
        }
    }

    fn overdue_call(&mut self) -> Option<String> {
        let Share { edges, vertices, .. } = self.control_channel.state.lock().member.progress().own;
        self.most_items = self.most_items.max(edges + vertices);
        let call_scope_time = Duration::from_micros(self.most_items * CALL_SCOPE_MICROS_AN_EDGE);
        let call_scope_timeout = self.vertex_timeout.saturating_add(call_scope_time);
        let timeout = |timer: &CallTimer| {
            if timer.call.call_scope.is_some() { call_scope_timeout } else { self.vertex_timeout }
        };
        let (&thread, timer) = self.timers.iter().find(|(_, timer)| timer.length() > timeout(timer))?;
        let whence = timer
            .call
            .call_scope
            .map_or(String::new(), |call_scope| format!(" from {}", call_scope.callees()));
        let deed = format!("did not return{whence} within {:?}", self.vertex_timeout);
        Some(self.tell(Some(thread), &deed) + "; if it needs longer, raise --vertex-timeout")
    }

    fn excess_memory(&self, resident_bytes: u64) -> Option<String> {
        let margin_bytes = self.limit_bytes / MARGINS_IN_LIMIT;
        // A compiled library's calls reserve what they take, and are refused there.
        let is_suspect = |timer: &CallTimer| {
            timer.call.call_scope.is_none()
                && (self.is_interpreted || !self.is_library && timer.has_computed())
                && timer.first_resident_bytes + margin_bytes < resident_bytes
        };
        let suspects = self.timers.iter().filter(|(_, timer)| is_suspect(timer));
        let culprit = suspects.max_by_key(|(_, timer)| timer.length()).map(|(&thread, _)| thread);
        let allowed_bytes = self.limit_bytes - if culprit.is_some() { margin_bytes } else { 0 };
        // Loading is the engine's own work, which keeps to a budget.
        let is_excess = resident_bytes > allowed_bytes
            && self.control_channel.state.lock().member.progress().phase > Phase::Loading;
        if !is_excess {
            return None;
        }
        if culprit.is_none() {
            // The allocator may only be keeping what the engine has freed.
            memory::free_eagerly();
            let resident_bytes = memory::private_resident_bytes();
            if resident_bytes <= allowed_bytes {
                return None;
            }
            let excess_bytes = resident_bytes - allowed_bytes;
            if self
                .pager
                .get()
                .is_some_and(|it| it.give_back(excess_bytes + self.limit_bytes / EVICTIONS_IN_LIMIT))
            {
                return None;
            }
            if self.is_library {
                self.ask_for(resident_bytes + margin_bytes);
                return None;
            }
        }
        let deed = format!("ran out of its worker's {} MiB of memory", self.limit_bytes >> 20);
        Some(self.tell(culprit, &deed) + "; if it needs more, raise --memory or --workers")
    }

    /// Gives the attempt up, so that the coordinator assigns the partitions anew or pauses the job. The checkpoints stay here.
    fn ask_for(&self, bytes: u64) {
        self.control_channel.drive(|member, now| {
            let Progress { attempt, phase, own, failure, .. } = member.progress();
            let (Some(footprint), None, true) = (own.footprint, failure, *phase > Phase::Loading) else {
                return;
            };
            let partition_bytes =
                bytes.saturating_sub(footprint.fixed_bytes).div_ceil(member.owned_partitions().max(1) as u64);
            let failure = FailureReason::OutOfMemory(Footprint { partition_bytes, ..footprint });
            member.handle(now, *attempt, Event::GaveUp(failure));
        });
    }

    fn tell(&self, thread: Option<i32>, deed: &str) -> String {
        let caller = Caller::all().into_iter().find(|caller| Some(caller.thread) == thread);
        caller
            .and_then(|it| it.tell(deed))
            .unwrap_or_else(|| format!("the program {deed} {}", self.control_channel.place()))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::{Attempt, Rank};

    use super::*;
    use crate::member::fixture;

    /// Returns the timer of a call that has been seen to compute, and that began in an empty process.
    fn long_call() -> CallTimer {
        let thread = rustix::thread::gettid().as_raw_pid();
        let mut timer = lockstep_engine::CallScope::Data.run(|| {
            let caller = Caller::all().into_iter().rfind(|caller| caller.thread == thread).unwrap();
            let mut timer = CallTimer::new(caller.call().unwrap(), 0);
            while !timer.has_computed() {
                timer.extend(caller, TICK);
            }
            timer
        });
        timer.call.call_scope = None;
        timer
    }

    /// Looks at a member of two partitions that computes in a process which is far over its limit. Returns the reason for
    /// which the job fails, and the failure that the member reports.
    fn look(is_library: bool, call: Option<CallTimer>) -> (Option<String>, Option<FailureReason>) {
        let (control_channel, plan) = fixture::job_on([Rank(0); 2]);
        control_channel.drive(|member, _| {
            member.handle_begin(plan, Rank(0));
            let progress = member.progress_of(Attempt(1)).unwrap();
            (progress.phase, progress.own.footprint) = (Phase::Running, Some(Footprint::default()));
        });
        let guard = Guard {
            pager: PagerCell::default(),
            control_channel,
            vertex_timeout: Duration::MAX,
            frozen_timeout: Duration::MAX,
            limit_bytes: 1000,
            is_library,
            is_interpreted: false,
            has_string_ids: false,
            most_items: 0,
            timers: call.map(|timer| (0, timer)).into_iter().collect(),
            frozen_timers: FrozenTimers::default(),
        };
        let reason = guard.excess_memory(memory::private_resident_bytes());
        (reason, guard.control_channel.drive(|member, _| member.progress().failure.clone()))
    }

    #[test]
    fn the_engines_excess_memory_ends_only_the_attempt_of_a_library_and_asks_for_more() {
        for call in [|| None, || Some(long_call())] {
            let (reason, failure) = look(true, call());
            assert!(
                matches!(failure, Some(FailureReason::OutOfMemory(need)) if 2 * need.partition_bytes > 1000)
            );
            assert_eq!(reason, None);
            assert!(look(false, call()).0.is_some_and(|reason| reason.contains("ran out of its worker's")));
        }
    }
}
