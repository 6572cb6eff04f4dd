# A restore wrote the messages of a snapshot to scratch a second time

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; the guarantees already admitted it.

**How it showed.** The guarantees admitted it. Without room for that, the member gave its snapshot up, and the job went back to the store's checkpoint.

**Cause.** A member read its own snapshot as it would read the store's, and sorted the messages anew.

**Fix.** The restored inbox shares the snapshot's runs. States that come from a peer are still sorted anew, and take no more than half of the free scratch space.

**Test.** `a_restore_without_memory_for_messages_spills_them_and_loses_none`.

**Cost.** None.
