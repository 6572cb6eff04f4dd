# One weight that was no number stopped `generate --base`

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A base with a NaN or a label far down in its third column could no longer be written, and no option leaves the weights out.

**Cause.** [The fix that writes the weights of a base](generate-writes-another-graph-than-its-base.md) stopped its search at the first weight, and the writing then failed at the bad one.

**Fix.** The search reads the whole base. If any weight is unreadable, the files have none and the command warns, as it did for a column of labels. All shares decide alike.

**Test.** `a_base_with_one_weight_that_is_no_number_is_written_without_weights`.

**Cost.** Each run or share reads a base with weights once more.
