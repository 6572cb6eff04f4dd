//! The workers that a job cannot use because they have another build.
//!
//! One that speaks this coordinator's protocol joins as usual, and may still serve a job that began with its build.
//! One that does not is refused in the handshake, and is remembered here only so that it can be named.

use std::time::Duration;

use lockstep_protocol::{Build, WorkerBuild, describe_builds};

use super::Membership;

/// A refused worker that is alive calls again much sooner than this.
const REFUSAL_MEMORY: Duration = Duration::from_secs(30);

impl Membership {
    pub fn note_refusal(&mut self, WorkerBuild { name, build }: WorkerBuild) {
        let now = self.io.now();
        if self.refused.insert(name.clone(), (build, now)).is_none() {
            self.register.warn(
                now,
                &name,
                format_args!("was refused: its build {build} has another protocol"),
            );
        }
    }

    pub(super) fn forget_old_refusals(&mut self) {
        let now = self.io.now();
        self.refused.retain(|name, (_, at)| now - *at < REFUSAL_MEMORY && !self.by_name.contains_key(name));
    }

    /// The workers that have lately been refused for their protocol, in the order of their names.
    pub fn refused(&self) -> impl Iterator<Item = (&str, Build)> {
        self.refused.iter().map(|(name, (build, _))| (name.as_str(), *build))
    }

    /// Names the workers in sight that do not have this build, and says which they have.
    pub fn describe_others(&self, build: Build) -> Option<String> {
        let joined = self.joined().map(|worker| (worker.name.as_str(), worker.build));
        describe_builds(joined.chain(self.refused()).filter(|(_, other)| *other != build))
    }
}
