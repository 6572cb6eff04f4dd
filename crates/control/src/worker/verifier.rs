//! A worker's second opinion on a segment in the store that another worker has called corrupt.

use lockstep_protocol::SegmentName;

use crate::io::{Io, Task};

#[derive(Default)]
pub(super) struct Verifier {
    reading: Option<(String, Task<Option<bool>>)>,
}

impl Verifier {
    pub fn obey(&mut self, io: &Io, store_url: &str, order: Option<(SegmentName, String)>) {
        self.reading.take_if(|(path, _)| order.as_ref().is_none_or(|(_, ordered)| ordered != path));
        if let Some((segment, path)) = order.filter(|_| self.reading.is_none()) {
            let read =
                |io: Io| io.finds_bundle_sound(store_url.to_owned(), path.clone(), segment.to_string());
            self.reading = Some((path.clone(), Task::start(io, read)));
        }
    }

    /// Returns the path and whether the file is sound, once the reading has ended.
    pub fn verdict(&mut self) -> Option<(String, Option<bool>)> {
        let (path, task) = self.reading.as_mut()?;
        task.poll().map(|&is_sound| (path.clone(), is_sound))
    }
}
