//! A procedure that advances only when its owner polls it, and stops for good when dropped.

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use super::Io;

pub(crate) struct Task<T> {
    io: Io,
    state: State<T>,
}

enum State<T> {
    Running(Pin<Box<dyn Future<Output = T>>>),
    Finished(T),
}

impl<T> Task<T> {
    /// Runs the procedure up to its first wait.
    pub fn start<F: Future<Output = T> + 'static>(io: &Io, procedure: impl FnOnce(Io) -> F) -> Task<T> {
        let io = Io { shared: io.shared.clone(), obstacle: Rc::default(), silence: Rc::default() };
        let mut task = Task { state: State::Running(Box::pin(procedure(io.clone()))), io };
        task.poll();
        task
    }

    /// Goes as far as the answers so far allow. Once there is a result, every call gives it.
    pub fn poll(&mut self) -> Option<&T> {
        if let State::Running(future) = &mut self.state
            && let Poll::Ready(result) = future.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            self.state = State::Finished(result);
        }
        match &self.state {
            State::Running(_) => None,
            State::Finished(result) => Some(result),
        }
    }

    /// Polls the task in `slot`, and takes it out if it has a result.
    pub fn take_result(slot: &mut Option<Task<T>>) -> Option<T> {
        match slot.take_if(|task| task.poll().is_some())?.state {
            State::Running(_) => None,
            State::Finished(result) => Some(result),
        }
    }

    /// The error that the procedure is now retrying past, or the folder that has long left it without an answer.
    pub fn obstacle(&self) -> Option<String> {
        let shared = self.io.shared.borrow();
        let silence = self.io.silence.borrow_mut().complaint(
            shared.clock.awake,
            |it| shared.is_pending(it),
            &shared.advanced_at,
        );
        silence.or_else(|| self.io.obstacle.borrow().clone())
    }
}
