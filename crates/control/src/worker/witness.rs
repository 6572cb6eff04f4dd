//! A worker's second opinion on something that the leader doubts.

use lockstep_protocol::Opinion;

use crate::io::{Io, Task};
use crate::opinion::{Subject, inspect};

/// It has the leader's latest question, by the key that its answer is to carry, and the look that answers it.
#[derive(Default)]
pub(super) struct Witness<Key>(Option<(Key, Task<Opinion>)>);

impl<Key: Clone + PartialEq> Witness<Key> {
    pub fn obey(&mut self, io: &Io, store_url: &str, question: Option<(Key, Subject)>) {
        self.0.take_if(|(key, _)| question.as_ref().is_none_or(|(asked, _)| asked != key));
        if let Some((key, subject)) = question.filter(|_| self.0.is_none()) {
            self.0 = Some((key, Task::start(io, |io| inspect(io, store_url.to_owned(), subject))));
        }
    }

    pub fn answer(&mut self) -> Option<(Key, Opinion)> {
        let (key, look) = self.0.as_mut()?;
        Some((key.clone(), *look.poll()?))
    }
}
