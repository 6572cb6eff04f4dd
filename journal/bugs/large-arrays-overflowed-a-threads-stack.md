# Sixteen lines on large matrices overflowed a thread's stack

**Harm:** crash. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** The job was right with one thread, and its executor died of a segmentation fault with two.

**Cause.** Every intermediate array had its own place on the stack, of up to 64 KiB, and a thread of the pool has 2 MiB.

**Fix.** No array is on the stack, nor is the room in which a message with arrays is put together.

**Test.** `test_many_large_arrays_need_no_large_stack`.

**Cost.** None beyond that of counting references.
