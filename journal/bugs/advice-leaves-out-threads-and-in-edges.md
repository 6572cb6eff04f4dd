# The advice of a refusal left out threads and in-edges

**Harm:** refusals in a row, or a needless one. **Status:** fixed. **Found by:** testers of the engine and of users' programs.

**How it showed.** With 16 threads, `harmonic --registers 1024` was advised 760, 4,736 and 6,705 MiB in turn. `kcore` on users and items filled the
advised scratch space. Four vertices with messages of 4,096 floats did not fit in 1 GiB.

**Cause.** More memory brings more threads, and the leader allowed each only 8 MiB. A member was taken to have as many in-edges as out-edges. Each
thread was charged for a whole block of 65,536 senders.

**Fix.** The executor finds the advice with the functions that admit a job, and repeats that until the threads stop growing. It also allows for
joining a table with every vertex, and for the strings of the output. The survey tells how unevenly in-edges fall. A block is charged only for the
senders that there are. [Other advice was still too low](advice-is-too-low-for-strings-and-prepared-graphs.md).

**Test.** `the_advice_allows_for_the_threads_that_more_memory_brings`, `the_advice_allows_for_in_edges_that_all_lead_to_one_worker`,
`a_few_vertices_with_wide_messages_and_in_edges_need_little_memory` and `the_advice_is_enough_to_survive_a_loss_with_every_kind_of_id_and_table`.

**Cost.** The advice is higher than need be for a short table. Fewer `--threads` may do with far less memory.
