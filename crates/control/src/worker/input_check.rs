//! A worker's second opinion on a change that the coordinator has found in a job's input.

use lockstep_protocol::{InputQuestion, InputView};
use lockstep_store::Error;

use crate::io::{Answer, Io, Operation, Task};

/// It has the id of the leader's latest question, and the look that answers it.
#[derive(Default)]
pub(super) struct InputViewer(Option<(u64, Task<InputView>)>);

impl InputViewer {
    pub fn obey(&mut self, io: &Io, store_url: &str, question: Option<InputQuestion>) {
        let earlier = self.0.take();
        self.0 = question.map(|InputQuestion { id, listing, ignore_fstab }| {
            let look = |io| view_input(io, store_url.to_owned(), listing, ignore_fstab);
            earlier.filter(|it| it.0 == id).unwrap_or_else(|| (id, Task::start(io, look)))
        });
    }

    pub fn answer(&mut self) -> Option<(u64, InputView)> {
        let (id, look) = self.0.as_mut()?;
        Some((*id, *look.poll()?))
    }
}

/// Compares the input with its listing.
async fn view_input(io: Io, store_url: String, listing_path: String, ignore_fstab: bool) -> InputView {
    let store = io.store(&store_url);
    let Ok(listing) = io.persist(|| store.get(&listing_path)).await else { return InputView::Unknown };
    match io.persist(|| io.start(Operation::CheckInput { listing: listing.clone(), ignore_fstab })).await {
        Ok(Answer::Done) => InputView::AsListed,
        Err(Error::Refused(_)) => InputView::Changed,
        _ => InputView::Unknown,
    }
}
