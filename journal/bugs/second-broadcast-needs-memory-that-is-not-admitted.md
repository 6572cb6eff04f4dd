# A vertex that sends to its neighbours twice fails a job that has the advised memory

**Harm:** a job fails or pauses midway without any fault (P428, P171, P170, P63). **Status:** open. **Found by:** a tester of the core.

**How it showed.** A program with a combiner ran on `generated:web?scale=18` and two workers. In superstep 3, fifty vertices called `send_to_neighbours`
a second time. A refusal had advised `--memory 124MiB`. From 94 to 128 MiB the job failed in that superstep with "5 attempts broke down without progress".
From 72 to 88 MiB it paused there and advised 94 MiB, which fails it. Without the second call it was done with 96 MiB.
On `scale=21` it paused with the advised 205 MiB.

**Cause.** There are two.

- `Outbox::send_to_neighbours` gives the attempt up unless the edges are indexed by sender. Admission and its advice treat that index as optional.
- The footprint that `admit_planned` prepares for this case leaves out what `admit` has set aside, such as the slack and the links' share. It can thus be
  below the worker's limit. The leader then takes each refusal for a breakdown, and fails the job after five.

**Test.** `test_p171_advised_memory_is_enough_for_a_vertex_that_sends_to_its_neighbours_twice` and
`test_p428_a_job_that_lacks_memory_for_its_index_is_not_failed_once_it_has_loaded` in `audit/aimed/known_issues/test_known_engine.py` are expected to fail.
