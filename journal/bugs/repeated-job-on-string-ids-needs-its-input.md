# A job on string ids cannot be repeated once its input is gone

**Harm:** a repeated submission is refused. **Status:** open. **Found by:** a tester of outputs and the queue.

**How it showed.** A job on Parquet with string ids was done, and its input was deleted. The same submission then failed with "exists, with other options". With `--ids string` it succeeds.

**Likely cause.** Without the files the submitter falls back to numbers, and `asks_for_the_same` compares the kind that was inferred.

**Test.** `test_a_job_on_string_ids_can_be_repeated_once_its_input_is_gone` is expected to fail.
