# Checking the promises on separate machines and at 1,000 processes

The results are in [another page](runs-under-faults.md). This is what it took to make the faults hit.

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

## The audit on 16 machines

[The counts](runs-under-faults.md#the-audit) had no violation by the checker of the time; [a stricter one](audit.md#what-it-found) finds seven old statuses. What else went wrong was the apparatus.

**Faults by the clock miss more than aimed ones.** They came at set times to set machines, and a job lasts a few seconds. Most
jobs ran between two faults, so about one in ten was hit, against four in ten on one machine. A fault to one worker often hit a spare.

**The recorder ran out of ports.** It lists every ended job's output again and again, each time on a new connection. With 400 jobs, 16,919
sockets were waiting to close on a machine with 16,384 ports, and a command of ours could not reach the store. Reusing those ports ended it.

**A tap must be shown to see something.** Looking for runs of zeros, as on one machine, found no clear packet among 567 under
`--tls never`: PageRank's frames are all doubles. Their top byte hardly varies, so a packet also counts as clear
if one value takes over 60 of its first 2,000 bytes. That finds 58% of them, and none with TLS.

**That tap then failed a round,** with 5 clear packets of 17,829. It counted all that came to the worker's port, and the record has exactly
five strangers who sent that worker 8 KB of one byte in that time. [Its count](../bench/results/audit/2/wiretap-that-counted-strangers.json) is kept beside the record.
The tap of round 4 left out the recorder's address and nothing else, and found none among 52,205.

**Round 2 was stopped too soon.** All its 600 jobs had ended and their answers had been read, but the recorder's last look had reached only 500
when we stopped the cluster. So that record lacks the store's last listing. One made by hand showed no graph or checkpoint left.

**On a slow disk the second checkpoint was the last.** The three such cuts that were meant for superstep 40 came at
superstep 100, one of them while parts were being staged. It lost an unfinished part, which was written again.

**The checker crashed on the power cuts,** while trying a forgery, since their statuses do not say when they were asked for. It now takes the time of the reply, which is stricter.

**The same commit took 68 s and 36 s** on two sets of 16 machines, hours apart. Against the old figure the final code would have
seemed 1.7 times as quick, when with TLS it is 8% slower. Only [runs in turn](runs-on-separate-machines.md#dense) can be compared.
