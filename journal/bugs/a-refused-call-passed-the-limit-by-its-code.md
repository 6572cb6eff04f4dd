# A call that was refused its list passed `--memory` by the binary's code

**Harm:** memory. **Status:** fixed. **Found by:** three tests that failed when they were run with a copy of the debug binary.

**How it showed.** A compiled call asked for a list that did not fit in 128 MiB, and was refused. Its worker peaked at 130 to 135 MiB with a binary that `cp` had just written, and at 120 to 121 MiB with the linker's own file.

**Cause.** Memory is granted by what the process holds apart from files, with a fixed allowance for its code. The kernel maps more of a file that came into its cache in large pieces, and unwinding the call reads more of it still.

**Fix.** Near the limit, a call's request of 12 MiB or more first unmaps the binary's code, as other stages do. The same job then peaked at 100 to 105 MiB with a copy, and at 88 to 95 MiB without, in four runs each.

**Test.** `test_the_list_of_a_master_step_stays_within_the_memory_limit`, with a copied binary.

**Cost.** The code is mapped again after such a request. That was not measured.
