//! A member's second opinion on a change that the coordinator has found in a job's input.

use lockstep_protocol::{InputView, JobSetup};
use lockstep_store::Error;

use crate::io::{Answer, Io, Operation, Task};

#[derive(Default)]
pub(super) struct InputRecheck {
    store_url: String,
    listing_path: String,
    task: Option<Task<InputView>>,
}

impl InputRecheck {
    pub fn new(store_url: &str, setup: &JobSetup) -> InputRecheck {
        InputRecheck { store_url: store_url.to_owned(), listing_path: setup.listing.clone(), task: None }
    }

    /// Compares the input with its listing, unless that has been begun.
    pub fn start(&mut self, io: &Io) {
        let (store, path) = (io.store(&self.store_url), self.listing_path.clone());
        let compare = |io: Io| async move {
            let Ok(listing) = io.persist(|| store.get(&path)).await else { return InputView::Unknown };
            match io.persist(|| io.start(Operation::CheckInput(listing.clone()))).await {
                Ok(Answer::Done) => InputView::AsListed,
                Err(Error::Refused(_)) => InputView::Changed,
                _ => InputView::Unknown,
            }
        };
        self.task.get_or_insert_with(|| Task::start(io, compare));
    }

    pub fn view(&mut self) -> Option<InputView> {
        self.task.as_mut()?.poll().copied()
    }
}
