# A job's fourth hung mount, or two at once, held it for ever while spares stood by

**Harm:** hang. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading, and then shown in the state machines. Three members in turn lose their mounts and are replaced, with hours of progress in between.
The fourth was never replaced. Nor were two of a few members whose mounts hung together, unless they were all on one of several machines.

**Cause.** A job gives three such verdicts at most, since the fault may lie in a file that the replacements take over, but the count never began again. And if more than one member in eight
waited, the storage was blamed, however long the coordinator had been able to reach it.

**Fix.** The count begins again when the job reaches a new phase or has a newer checkpoint in the store. Up to half of the members may be blamed together, if spares can take their places.

**Test.** `any_number_of_hung_mounts_are_left_out_in_turn_if_the_job_advances_in_between` and `several_members_whose_mounts_hang_are_left_out_together_if_spares_can_take_their_places`.

**Cost.** Storage that fails many members for a minute, while it serves the coordinator and the rest, can cost a rollback.
