# A lasting partition of most workers never pauses the job

**Harm:** time. **Status:** open, with no test yet. **Found by:** a tester who cut four of six machines off from their peers, but not from the coordinator.

**How it shows.** The job begins a new attempt every 10 s, and never says `paused`. It once evicted a sound worker. It recovered, with the right answer, when more workers joined.

**Cause.** This was not traced, and `923f5424` was not tried. A silence that most workers share is taken for an outage, which accuses nobody. The brief wants the job to pause and say so.
