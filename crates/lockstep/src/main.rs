//! The `lockstep` command. Its body is in the library, as users' own binaries share most of it.

fn main() -> std::process::ExitCode {
    lockstep::command()
}
