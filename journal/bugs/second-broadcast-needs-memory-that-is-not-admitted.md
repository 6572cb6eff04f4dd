# A vertex that sends to its neighbours twice fails a job that has the advised memory

**Harm:** a job fails or pauses midway without any fault (P428, P171, P170, P63). **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A program with a combiner ran on `generated:web?scale=18` and two workers. In superstep 3, fifty vertices called `send_to_neighbours`
a second time. A refusal had advised `--memory 124MiB`. From 94 to 128 MiB the job failed in that superstep with "5 attempts broke down without progress".
From 72 to 88 MiB it paused there and advised 94 MiB, which fails it. Without the second call it was done with 96 MiB.
On `scale=21` it paused with the advised 205 MiB.

**Cause.** There are two.

- `Outbox::send_to_neighbours` gives the attempt up unless the edges are indexed by sender. Admission and its advice treat that index as optional.
- The footprint that `admit_planned` prepares for this case leaves out what `admit` has set aside, such as the slack and the links' share. It can thus be
  below the worker's limit. The leader then takes each refusal for a breakdown, and fails the job after five.

**Fix.** Further messages to all neighbours wait in a batch, and one search of a block finds the edges for all of them. So no program needs the index.

**Test.** `without_room_for_the_index_sparse_supersteps_search_for_their_edges`, and the cases for P171 and P428 in `audit/aimed/test_engine.py`.

**Cost.** None.
