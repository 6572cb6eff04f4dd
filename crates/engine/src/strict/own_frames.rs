//! Sets aside the frames that a member sends itself, for the next pass of the same superstep (`early.rs`).

use parking_lot::Mutex;

use crate::Result;
use crate::frames::{self, ALONG_IN_EDGES};

/// A member sets no more than this aside. A frontier that sends more is not thin.
const MOST_BYTES: usize = 1 << 20;
/// Another pass pays if one message in this many has stayed within the member, and another hop if it has within the shard.
pub(super) const LEAST_OWN_SHARE: u64 = 4;

/// The frames that a member has sent itself in the present pass, each with its count of messages.
pub(super) struct OwnFrames(Mutex<Option<SetAside>>);

#[derive(Default)]
struct SetAside {
    frames: Vec<(u64, Vec<u8>)>,
    bytes: usize,
}

impl OwnFrames {
    pub fn new(takes_messages_early: bool) -> Self {
        OwnFrames(Mutex::new(takes_messages_early.then(SetAside::default)))
    }

    /// Returns the `frame` unless it is set aside.
    pub fn offer(&self, messages: u64, frame: Vec<u8>) -> Option<Vec<u8>> {
        let mut own = self.0.lock();
        let is_single = frames::is_addressed(&frame) || frame.first() == Some(&ALONG_IN_EDGES);
        let Some(own) = own.as_mut().filter(|_| is_single) else { return Some(frame) };
        own.bytes += frame.len();
        if own.bytes > MOST_BYTES {
            return Some(frame);
        }
        own.frames.push((messages, frame));
        None
    }

    /// Takes the frames if they are worth another pass, after one that has `sent` so many messages.
    pub fn take_if_worth_a_pass(&self, sent: u64) -> Option<Vec<(u64, Vec<u8>)>> {
        let mut own = self.0.lock();
        let own = own.as_mut()?;
        let messages: u64 = own.frames.iter().map(|&(messages, _)| messages).sum();
        let is_worth_it = own.bytes <= MOST_BYTES && messages > 0 && messages * LEAST_OWN_SHARE >= sent;
        is_worth_it.then(|| std::mem::take(own).frames)
    }

    /// Sends the frames again, and sets no more aside.
    pub fn release(&self, send: impl Fn(u64, Vec<u8>) -> Result<()>) -> Result<()> {
        let own = self.0.lock().take().unwrap_or_default();
        own.frames.into_iter().try_for_each(|(messages, frame)| send(messages, frame))
    }
}
