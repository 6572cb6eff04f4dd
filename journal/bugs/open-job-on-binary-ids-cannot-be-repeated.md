# An open job on a prepared graph of binary ids cannot be repeated

**Harm:** a repeated submission is refused. **Status:** open. **Found by:** a tester of outputs and the queue.

**How it showed.** A job ran on a graph that was prepared with `--ids binary`. The same submission failed with "exists, with other options".

**Likely cause.** For an open job the submitter reads no file, and infers the kind of the ids only if that job's are strings. So it asks for numbers.

**Test.** `test_an_open_job_on_a_prepared_graph_of_binary_ids_can_be_repeated` is expected to fail.
