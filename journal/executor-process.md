# A process for each job

**Problem.** A user's program may panic, crash or never return, and must not take its worker down. It
must also reach a running cluster, and workers have one port each.

**Options.**

1. *Threads in the worker.* Simplest, but a crash kills the worker, a stuck vertex cannot be stopped,
   and after a job the allocator keeps much of what it took.
2. *A child, with the worker relaying its traffic.* One more copy and two more context switches for
   every frame, on a machine that has one core.
3. *A child that is handed its peers' sockets.* Chosen. The worker reads the one greeting on a new
   connection and passes the socket down a Unix channel. From then on it is not on the data path.

Only the third was built; the others were set aside on the arguments above, not on measurements.

**Consequences.** Cancelling is killing. The executor's sign of life passes through the worker, so
freezing either shows. An executor is compiled once for all programs (`Computation` erases their types
behind one call a superstep), so a user's binary will be `serve` plus one line.

Links belong to an attempt and are made again for the next. That costs a connection for each pair in
each recovery, but no socket ever carries two attempts, so the attempt number on each frame is a second
fence rather than the only one.
