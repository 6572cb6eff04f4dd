# A batch of small calls did not fit the memory

**Harm:** a needless failure. **Status:** fixed. **Found by:** a tester of the interpreter.

**How it showed.** Each of 1,000 vertices sent a list of 30,000 floats. The interpreted job did not fit 256 MiB, and the compiled one took half of that.

**Cause.** Python kept all that the 256 calls of a batch had sent, and the engine kept its replies until the batch was over. The engine also held each vertex's message to all neighbours for the whole superstep.

**Fix.** A batch ends once its calls have 1 MiB. Python replies once its actions have as much, and is sent the rest again after the engine has carried those out.
A message of over 1 KiB for each neighbour goes along each edge, since such messages can spill.

**Test.** `test_calls_that_fit_the_memory_one_by_one_need_not_fit_together`, in which both the requests and the replies are large.

**Cost.** Python writes the actions of a program with objects or arrays after each call. Large messages take scratch space for each edge.
