//! What a process needs in order to connect to others of its cluster.

use std::fmt;

use serde::{Deserialize, Serialize};

/// When a worker wants its links to other workers encrypted. A link is, if either end wants it.
/// All other connections always are.
// `ResourceArgs::tls` in crates/lockstep/src/args/cluster.rs says when to leave the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tls {
    /// Unless the link stays within one machine.
    #[default]
    Auto,
    Always,
    Never,
}

/// These reach an executor over its channel, so they are in no command line, environment or named file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Credentials {
    /// Of the private key that all processes of the cluster hold.
    pub key_seed: [u8; 32],
    pub tls: Tls,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").field("tls", &self.tls).finish_non_exhaustive()
    }
}
