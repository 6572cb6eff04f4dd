//! A member's second opinion on a change that the coordinator has found in a job's input.

use lockstep_protocol::InputView;
use lockstep_store::Error;

use crate::io::{Answer, Io, Operation};

/// Compares the input with its listing.
pub(super) async fn view_input(
    io: Io,
    store_url: String,
    listing_path: String,
    ignore_fstab: bool,
) -> InputView {
    let store = io.store(&store_url);
    let Ok(listing) = io.persist(|| store.get(&listing_path)).await else { return InputView::Unknown };
    match io.persist(|| io.start(Operation::CheckInput { listing: listing.clone(), ignore_fstab })).await {
        Ok(Answer::Done) => InputView::AsListed,
        Err(Error::Refused(_)) => InputView::Changed,
        _ => InputView::Unknown,
    }
}
