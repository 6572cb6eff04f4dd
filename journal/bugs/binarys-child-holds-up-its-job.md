# A user's binary that left a child process behind kept its job loading

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. An executor asks the binary for its version before it turns into it. If the binary had started a process that lived on, the executor waited for as long as that did.

**Cause.** It read the binary's pipes to their end, and the child had inherited them.

**Fix.** Once the binary has ended, only what the pipes hold is read.

**Test.** `a_binary_has_answered_although_its_child_keeps_the_pipes_open`.

**Cost.** None.
