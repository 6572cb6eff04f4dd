# Large jobs shared no memory within a machine

**Harm:** time. **Status:** fixed. **Found by:** a profile of the main job on separate machines.

**How it showed.** Sending, receiving and encrypting took as long in late supersteps as in early ones, although the bytes between machines had fallen to a tenth. All 70 MB that a worker sends its siblings in a superstep
took loopback, with `--tls always` through TLS. That was about a quarter of the supersteps' processor time. Only a line at the level of debugging told of it.

**Cause.** [Shared memory](../shared-memory.md) could have a quarter of the memory for messages, of which the replay's log had left little. Each member mapped its own arenas first, and these used that allowance up. So it refused every peer's arena, and they refused its own.

**Fix.** A member's own arenas shrink to half of the allowance if need be. Their memory is also set aside before the log's and before the pages' slack, from up to half of what the pages leave.

A first fix only gave them more of the memory for messages. On eight separate machines, together with other changes, that took the mean worker's time on its links from 11.5 s to 6.6. But after a loss each worker had a third more edges, no such memory was left, and loopback was used again.
With `web22` on eight workers of 330 MiB, a machine's loopback carried 142 MB with the first fix and 33 with the second. With 300 MiB it carried 183 and 125, and with 260 MiB neither shares. The second has not run on separate machines.

Two emulated machines of eight workers, with 84 million edges and 3,500 MiB each, ran 16 updates with the first fix and without, in turns. A machine's loopback carried 562 MB instead of 8,025. Eleven supersteps took 33.8 and 39.6 processor seconds instead of 43.1 and 47.3, of which the kernel had
5.2 and 6.0 instead of 10.1 and 10.6. The newer build also had the pool of pages and a quicker plan.

**Test.** `members_that_lack_the_memory_for_whole_arenas_all_share_smaller_ones`.

**Cost.** The workers' peaks added up to 18.4 GiB instead of 17.0, since a shared page counts at both ends. Each attempt touches its arenas afresh, and the replay's log has less room by about a third of their size.
