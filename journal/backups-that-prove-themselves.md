# Backups that prove themselves, and know what they are

**Problem.** A backup ended only after a round in which the log had not grown, and never read what it had copied. Its copy was the store byte for byte, so a restored cluster could not know that its past may have been longer.

**The cut.** A round copies all but the checkpoints, reads the ledger, and then copies what the open jobs need at that length of the log. Beacons and histories are copied only before the cut, since they vouch for the log's length.
A job that was confirmed before the round is then whole, but for a checkpoint that was deleted before it could be copied. Five rounds try for that, and the command then names the job and succeeds. Failing would leave a busy cluster without any backup, for the sake of data that can be computed again.

**The proof** is the coordinator's own start and its deep scrub, run on the copy. So a backup also repairs in its copy what the store has lost one file of, and never writes to the store.

**The mark.** The copy has a file `backup.lockstep`, with the dates of its entries and the store's owner. The first coordinator or an adoption turns it into the entry `Restored`. The jobs that are open then count as shared with the original, like resumed ones: their cancellation leaves the token, and waits for the output without a time limit.

| Option | Judgement |
|---|---|
| Refuse a marked copy until a command has restored or adopted it | A restore by `cp` or `aws s3 sync`, as the manual allowed, would need an adoption. And a drill that is restored by the command to a former path would still pass for the store |
| Append `Restored` to the backup's own log | The backup would then have a foreign entry for whoever mends the live log from it |
| Mark the secret for replacement | Two coordinators would race to replace it, and a running worker could take the old one in between. Creating a missing secret has no race |
| Date jobs by the times in their entries | Those are a coordinator's clock, which retention must not trust |

**Cost.** A restore changes the token. A job that is cancelled after a restore leaves its empty token file beside its output. A backup reads the log three times, once in the store and twice in the copy.

**What is left.** A copy that other tools have made, and that is put back by hand, cannot be told from the store.
