# The status did not say which losses its checkpoint survives

**Harm:** a misleading status. **Status:** fixed. **Found by:** a review of the design.

**How it showed.** A cluster that had shrunk to one machine showed a checkpoint on the peers, which the loss of that machine took.

**Cause.** The code follows the workers that stay, and the status gave only the superstep.

**Fix.** `saving.survives` gives the machines, the zone and the workers. A greater loss may still take a job back to the store, or to its start, since files that are gone cannot be read.

**Test.** `the_reported_checkpoint_survives_the_losses_that_the_status_names`.

**Cost.** One more field in the status. It is not stored.
