//! The `lockstep` command. Its body is in the library, as users' own binaries share most of it.

/// It is not in the library, since a user's binary may have an allocator of its own.
#[global_allocator]
static ALLOCATOR: lockstep_executor::PoolAllocator = lockstep_executor::PoolAllocator;

fn main() -> std::process::ExitCode {
    lockstep::command()
}
