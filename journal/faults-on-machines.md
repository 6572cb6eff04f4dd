# Checking the promises on separate machines and at 1,000 processes

The results are in [the guarantees](../docs/guarantees.md). This is what it took to make the faults hit.

**Record first, judge later.** Faults on other machines are dealt by whatever runs those machines, so the
recorder knows nothing of them, and the checker fails a record whose fault missed the job.

**A power cut must be shown to lose something.** A machine saves its cache within a minute, and a cut after
that proves nothing. Each of 12 cuts lost 20 to 74 unsynced files beside the store. Four more
jobs ran with `fsync` replaced by a function that does nothing; all four vanished, log and output alike.

**A slow disk hides behind the page cache.** With one worker's disk held to 2 MiB/s, loading took 3.7 s as
without. With that machine's write cache cut to 8 MB, the job was still loading after 20 s.

**The third loss at 1,000 processes.** A kill when the status says `writing` came too late in 4 runs of 4: the
victim's part was durable, and the job ended on 998 workers. A kill at the first file in staging cost 73 to 80
supersteps in 8 runs of 10, which looked like too little patience for the final checkpoint. That guess was
wrong, and more patience changed nothing. The first file there is the coordinator's marker, staged at the halt,
so the kill fell within the final checkpoint. A kill at the first *part* costs no superstep. It missed the
first rank in one run of two, and hit the last rank in three of three.
