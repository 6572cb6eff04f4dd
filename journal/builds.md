# Keeping builds apart

**Problem.** The only version that processes compared was a hash of `crates/protocol/src`. We built a second binary in which PageRank
sends twice its share and halves what it receives. That changes two lines, and either binary alone computes the same ranks. One worker
of it joined three others, on a graph of 4,096 vertices. The job was `done`, `verify` found all 4,096 ranks wrong, and `doctor` said
"All is well". With the design below, the same job waited 5 s with a reason that named the worker, and then ran on the other three. `verify`
passed, and `doctor` named the worker.

## What a build is

| Option | Why not, or why |
|---|---|
| Widen the protocol's hash to all crates | Nearly every crate depends on `protocol`, so each edit would compile them again. Compiling the workspace's crates took 35 s in the dev profile, on a shared machine. A worker that differs would also be refused at the handshake, and so could not finish an old job under a new coordinator. |
| Hash the executable | It misses nothing, but the wheel and the image are stripped and `cargo build` is not, so they could never work together. A user's binary could not be compared at all. |
| Use the Git commit | It misses edits that are not committed, and the Dockerfile copies no `.git`. |
| **Hash the source in the top crate's build script** | That crate is compiled again after any edit anyway. The edit of PageRank compiled the same two crates before and after. |

The hash has two halves. A user's binary has its own lock file, so only its source half is compared. That is enough, because all members of
its job run the same bytes. The other half includes the compiler's version, because the standard library does not promise that an unstable sort
orders ties alike in every release. We have not seen two compilers disagree; this is caution.

`cargo build` in one folder and `pip install .` in another, both in the dev profile, printed the same build. An outside crate that took Lockstep from
Git through `cargo vendor`, with a lock file of its own, printed the same source half. We did not run the Dockerfile. A test copies what it copies, and gets
the same hash.

## Whose build a job takes

The coordinator lists the input, and the executors decode that listing, so the coordinator's build matters to the answer too. A job therefore
takes the build of the coordinator that starts it, and the log records it. Taking the build of most workers would have needed a rule for ties,
and would have left the listing unprotected.

Workers of other builds count as present but not free. If they were ignored, a job submitted during an upgrade would start on the
first new worker alone, and might fail for lack of memory. The price is that each job which asks for all workers waits 5 s while one differs.

A job that has lost its build's workers pauses rather than fails, because the operator can still start the old binary and keep the checkpoint.

## Children

Workers started executors by the binary's path, where an upgrade may have put another build. They now start `/proc/self/exe`, as does a local
cluster. The kernel names such a process `exe`, so each child gives itself its name again.

## What outlives a build

Prepared graphs and libraries compiled from Python keep versions of their own formats. Tying them to the build would make users prepare every
graph again after each upgrade. Every member of a job reads the same bytes with the same code, so only a forgotten version can do harm. The tests
already kept a prepared graph, and one now fails whenever the libraries' interface is edited.

## Tests

The tests make a second build by copying the binary and editing the identity in it, which needs no option that users could misuse. Two other tests run
the build script's code on a copy of the workspace, and edit each crate in turn.
