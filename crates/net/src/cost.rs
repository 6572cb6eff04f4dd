//! What a round has cost this member.

use std::time::Duration;

/// What a round took of one member.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// The bytes that this member sent, including those that it relayed for others.
    pub sent_bytes: u64,
    /// The part of those that went to other machines.
    pub bytes_between_machines: u64,
    /// The time spent with nothing to do but wait for peers.
    pub waited: Duration,
    /// The time spent writing and reading while there was more to send, added up over the threads.
    pub sending: Duration,
    /// The time spent writing and reading to end the hops, which one thread does.
    pub ending: Duration,
}

impl std::ops::Add for Cost {
    type Output = Cost;

    fn add(self, other: Cost) -> Cost {
        Cost {
            sent_bytes: self.sent_bytes + other.sent_bytes,
            bytes_between_machines: self.bytes_between_machines + other.bytes_between_machines,
            waited: self.waited + other.waited,
            sending: self.sending + other.sending,
            ending: self.ending + other.ending,
        }
    }
}
