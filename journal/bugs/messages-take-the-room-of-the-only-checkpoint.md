# Messages took the room of the only checkpoint, and never that of another job

**Harm:** starting over, or a failed job. **Status:** fixed. **Found by:** a check of the promises, and a tester of checkpoints.

**How it showed.** When messages filled the scratch disks, the protected checkpoint was deleted although the store had none. And an urgent job failed for lack of room beside the checkpoints of the job that it had paused, although the store had those.

**Cause.** A worker offered only the files of the job that asked, and the leader had it shed whatever was in the way.

**Fix.** A worker lists the checkpoints of all jobs, and `durability/room.rs` gives them one order: incomplete ones, those that the store has, spare ones, and then a job's last safe one.
That one is uploaded at once, and goes when the store has it. If the store does not take it, it goes once executors have waited for as long as its work took, and at least a failure timeout. A wait without end would hang a job whose store is on the full disk.
A checker found two faults in the first version: a preempted job lost its last checkpoint to another job's messages, and the wait for a running job's checkpoint grew as fast as it passed. The stake is now fixed when the wait begins, and after it another job's executor is told that no room will come.

**Test.** The tests of `machines/room.rs`.

**Cost.** A job whose messages and checkpoint do not fit together waits for uploads, in all for about as long as it computes, and for up to a failure timeout for each.
