//! The identity of this binary's build, as the build script derived it.

use std::hint::black_box;

use lockstep_protocol::Build;

/// Returns the build of the `lockstep` command.
pub fn of_command() -> Build {
    // The text is kept in the binary and read at run time, so that a test can make a second build by editing a copy.
    black_box(env!("LOCKSTEP_BUILD")).parse().expect("the build script writes a build")
}

/// Returns the build of a user's binary. That has a lock file of its own, so its dependencies are not known here.
pub fn of_users_binary() -> Build {
    Build { dependencies: 0, ..of_command() }
}

/// Returns what `lockstep --version` prints after the name.
pub fn version() -> &'static str {
    format!("{} (build {})", env!("CARGO_PKG_VERSION"), of_command()).leak()
}
