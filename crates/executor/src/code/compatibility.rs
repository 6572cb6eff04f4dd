//! Whether code that was built elsewhere can run on this worker. Each error says why not.

use std::env::consts::ARCH;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::thread;
use std::time::Duration;

use lockstep_protocol::{Build, FailureReason};
use rustix::io::Errno;

/// Where an ELF header has its magic number, word size and byte order; and its instruction set.
const ELF_IDENTITY: Range<usize> = 0..6;
const ELF_MACHINE: Range<usize> = 18..20;

/// A minute, counted in polls so that a pause of this machine adds nothing.
const ANSWER_POLLS: u32 = 12_000;
const POLL_GAP: Duration = Duration::from_millis(5);

pub fn machine(code: &[u8]) -> Result<(), String> {
    let mut own = [0; ELF_MACHINE.end];
    let is_known = File::open("/proc/self/exe").and_then(|mut file| file.read_exact(&mut own)).is_ok();
    if is_known && [ELF_IDENTITY, ELF_MACHINE].into_iter().any(|at| code.get(at.clone()) != own.get(at)) {
        return Err(format!(
            "the program was built for another kind of machine; build it for the workers' own: Linux on {ARCH}"
        ));
    }
    Ok(())
}

/// Asks the binary itself, which also shows whether this machine has the libraries that it needs.
///
/// The binary reads what the worker and the coordinator write, so it must have their source. Its dependencies may
/// differ from theirs, because every member of the job runs this same binary.
pub fn source(binary: &Path, build: Build) -> Result<(), FailureReason> {
    let answer = ask(Command::new(binary)).map_err(|error| match Errno::from_io_error(&error) {
        Some(Errno::AGAIN | Errno::NOMEM | Errno::MFILE | Errno::NFILE) => {
            FailureReason::Unfit(format!("cannot start an executor: {error}"))
        }
        _ => FailureReason::Fatal(format!("the program cannot start on a worker: {error}")),
    })?;
    judge(&answer, build).map_err(FailureReason::Fatal)
}

fn judge(answer: &Output, build: Build) -> Result<(), String> {
    match String::from_utf8_lossy(&answer.stdout).lines().last().and_then(|line| line.parse::<u32>().ok()) {
        Some(source) if source == build.source => Ok(()),
        Some(other) => Err(format!(
            "the program has another source of Lockstep ({other:08x}) than the workers' build {build}; build it \
             with the workers' version of Lockstep"
        )),
        None => Err(format!(
            "the program does not start on a worker as `lockstep::main` would ({}): {}",
            answer.status,
            String::from_utf8_lossy(&answer.stderr).trim()
        )),
    }
}

fn ask(mut command: Command) -> io::Result<Output> {
    command.arg("protocol").stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn()?;
    for _ in 0..ANSWER_POLLS {
        if child.try_wait()?.is_some() {
            break;
        }
        thread::sleep(POLL_GAP);
    }
    child.kill()?;
    Ok(Output { status: child.wait()?, stdout: drain(child.stdout)?, stderr: drain(child.stderr)? })
}

/// Reads what the pipe holds now. A process that the binary has started may keep it open for ever.
fn drain(pipe: Option<impl Read + AsFd>) -> io::Result<Vec<u8>> {
    let (pipe, mut bytes) = (pipe.expect("it is a pipe"), Vec::new());
    let held_bytes = rustix::io::ioctl_fionread(&pipe)?;
    pipe.take(held_bytes).read_to_end(&mut bytes).map(|_| bytes)
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_binary_has_answered_although_its_child_keeps_the_pipes_open() {
        // The child ends only when this pipe is closed, after the answer.
        let (gate, _open) = io::pipe().unwrap();
        let gate = format!("/proc/{}/fd/{}", std::process::id(), gate.as_raw_fd());
        let mut command = Command::new("sh");
        command.args(["-c", &format!("exec 3< {gate}; cat <&3 & echo 7")]);
        assert_eq!(ask(command).unwrap().stdout, b"7\n");
    }
}
