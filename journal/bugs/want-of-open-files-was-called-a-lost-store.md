# A process without a free descriptor said that its store was gone

**Harm:** a misleading message. **Status:** fixed. **Found by:** a tester of operations.

**How it showed.** A coordinator that could open only 48 files said that the store "is gone, or has been emptied or replaced", sometimes without naming the error.

**Cause.** Each call reads the store's marks first, and any error in that counted as their absence.

**Fix.** Only absence is called so. Any other error is quoted, and a want of descriptors comes with the advice to raise the limit.

**Test.** `a_store_whose_marks_cannot_be_read_is_not_called_gone`.

**Cost.** None.
