# Large jobs shared no memory within a machine

**Harm:** time. **Status:** fixed. **Found by:** a profile of the main job on separate machines.

**How it showed.** Sending, receiving and encrypting took as long in late supersteps as in early ones, although the bytes between machines had fallen to a tenth. All 70 MB that a worker sends its siblings in a superstep
took loopback, with `--tls always` through TLS. That was about a quarter of the supersteps' processor time. Only a line at the level of debugging told of it.

**Cause.** [Shared memory](../shared-memory.md) could have a quarter of the memory for messages, of which the replay's log had left little. Each member mapped its own arenas first, and these used that allowance up. So it refused every peer's arena, and they refused its own.

**Fix.** A member's own arenas shrink to half of the allowance if need be. A program that neither addresses messages nor makes requests has no other use for that memory, and may share three quarters of it.

Two emulated machines of eight workers, with 84 million edges and 3,500 MiB each, ran 16 updates in turns. A machine's loopback carried 562 MB instead of 8,025. Eleven supersteps took 33.8 and 39.6 processor seconds instead of 43.1 and 47.3, of which the kernel had
5.2 and 6.0 instead of 10.1 and 10.6. The newer build also had the pool of pages and a quicker plan.

**Test.** `members_that_lack_the_memory_for_whole_arenas_all_share_smaller_ones`.

**Cost.** The workers' peaks added up to 18.4 GiB instead of 17.0, since a shared page counts at both ends. Each attempt touches its arenas afresh.
