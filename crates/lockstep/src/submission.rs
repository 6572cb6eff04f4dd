//! A job on its way to a cluster.

use lockstep_node::{Client, Error};
use lockstep_protocol::{JobId, JobSpec, ProgramSpec};
use lockstep_store::Bytes;

/// The program that a command line names.
pub struct ChosenProgram {
    pub spec: ProgramSpec,
    /// The bytes whose hash is in the spec, unless the program is built in.
    pub code: Option<Bytes>,
}

pub struct Submission {
    pub id: Option<JobId>,
    pub spec: JobSpec,
    /// As in [`ChosenProgram`].
    pub code: Option<Bytes>,
}

impl Submission {
    pub fn send(self, client: &mut Client) -> Result<JobId, Error> {
        client.submit(self.id, self.spec, self.code.as_ref())
    }
}
