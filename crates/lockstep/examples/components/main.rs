//! Connected components as a plain vertex program, which shows requests and stages. The built-in `wcc` gives the same labels
//! in far less time and memory.

mod program;

fn main() -> std::process::ExitCode {
    lockstep::main::<program::Components>()
}
