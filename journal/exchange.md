# The exchange and the barrier

**Problem.** In the design study a barrier through one master took 2.6 ms on 16 machines and 101 ms on
400. Shortest paths on `road24` has 4,130 of them. The workers have one core, so every thread that
touches a frame is a context switch.

**Choice.** The barrier travels with the data: a member's last frame to each peer carries its counts,
aggregates and hubs' messages, and each member folds the notes in a fixed order. The coordinator is not
involved, and a job computes on while there is none.

There is no network thread. The threads that compute write to non-blocking sockets, and read whenever
they have sent half a megabyte or must wait. Flow control is TCP's window behind one bounded queue,
rather than credits of our own, which would repeat what the kernel does. A link that has ended the round
is simply not read, so no second set of buffers is needed for a peer that is a superstep ahead.

Pings come from a separate thread, so a peer that computes for minutes is slow, not dead. TCP keep-alives
would not do: a proxy or a frozen process's kernel answers them.

The lack of a network thread, of credits and of acknowledgements did not survive a congested network: see [links](links.md).

On large clusters frames and notes are relayed: see `relays.md`.
