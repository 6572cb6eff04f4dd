//! The loop that runs a machine. It blocks on nothing but its inbox.

use std::ops::ControlFlow;
use std::sync::mpsc::Receiver;
use std::time::Instant;
use std::{io, thread};

use lockstep_control::{Machine, Tick};

use crate::Error;

/// A flood of events must not keep the machine from its heartbeats.
const MOST_INPUTS_BETWEEN_STEPS: usize = 4096;

/// Helper threads only move bytes, and a coordinator has two for each worker.
const HELPER_STACK_BYTES: usize = 256 << 10;

/// Turns what other threads have heard into a machine's events, and carries out its actions. Neither method may block.
pub(crate) trait Driver<M: Machine> {
    type Input;

    /// Returns the event that the machine should hear of, if there is one.
    fn receive(&mut self, input: Self::Input, machine: &M) -> Option<M::Event>;
    /// Breaks with how the process is to end.
    fn perform(&mut self, action: M::Action) -> ControlFlow<Result<(), Error>>;
}

/// The machine must have been made at `Tick::default()`.
pub(crate) fn run<M: Machine, D: Driver<M>>(
    mut machine: M,
    mut driver: D,
    inbox: Receiver<D::Input>,
) -> Result<(), Error> {
    let origin = Instant::now();
    let now = || Tick(origin.elapsed());
    loop {
        // If time went on meanwhile, a machine whose steps are slow would always have another due, and never hear anything.
        let turn = now();
        while let Some(action) = machine.poll_action(turn) {
            if let ControlFlow::Break(end) = driver.perform(action) {
                return end;
            }
        }
        let first = inbox.recv_timeout(machine.wake_at() - now()).ok();
        for input in first.into_iter().chain(inbox.try_iter().take(MOST_INPUTS_BETWEEN_STEPS)) {
            if let Some(event) = driver.receive(input, &machine) {
                machine.handle(now(), event);
            }
        }
    }
}

pub(crate) fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new()
        .name(name.to_owned())
        .stack_size(HELPER_STACK_BYTES)
        .spawn(body)
        .map(drop)
        .map_err(lockstep_store::no_thread)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(1);

    /// Each of its steps gives a heartbeat, which says whether it has heard anything.
    #[derive(Default)]
    struct Beater {
        alarm: Tick,
        has_heard: bool,
    }

    impl Machine for Beater {
        type Event = ();
        type Action = bool;

        fn handle(&mut self, _: Tick, (): ()) {
            self.has_heard = true;
        }

        fn poll_action(&mut self, now: Tick) -> Option<bool> {
            (now >= self.alarm).then(|| self.alarm = now + INTERVAL).map(|()| self.has_heard)
        }

        fn wake_at(&self) -> Tick {
            self.alarm
        }
    }

    /// It counts the heartbeats, and takes longer for each than their interval.
    struct Slow(u32);

    impl Driver<Beater> for Slow {
        type Input = ();

        fn receive(&mut self, (): (), _: &Beater) -> Option<()> {
            Some(())
        }

        fn perform(&mut self, has_heard: bool) -> ControlFlow<Result<(), Error>> {
            self.0 += 1;
            assert!(has_heard || self.0 == 1, "the machine has stepped again without its input");
            thread::sleep(2 * INTERVAL);
            if has_heard { ControlFlow::Break(Ok(())) } else { ControlFlow::Continue(()) }
        }
    }

    #[test]
    fn a_machine_that_cannot_keep_up_with_its_steps_still_hears_between_them() {
        let (sender, inbox) = mpsc::channel();
        sender.send(()).unwrap();
        run(Beater::default(), Slow(0), inbox).unwrap();
    }
}
