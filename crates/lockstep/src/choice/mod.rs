//! The programs that a command line can name: a `builtin` one, or one that is `compiled` from a file.

pub mod builtin;
pub mod compiled;

use lockstep_program::Usage;
use lockstep_protocol::ProgramSpec;
use lockstep_store::Bytes;

pub struct ChosenProgram {
    pub spec: ProgramSpec,
    pub usage: Usage,
    /// The bytes whose hash is in the spec, unless the program is built in.
    pub code: Option<Bytes>,
}
