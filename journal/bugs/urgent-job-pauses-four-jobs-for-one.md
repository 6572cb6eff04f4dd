# An urgent job pauses four jobs where one would do

**Harm:** time. **Status:** open. **Found by:** a tester of outputs and the queue.

**How it showed.** On eight workers, one job had four, and four later jobs had one each. An urgent job for four workers paused the four small ones, each of which had to load its graph again.

**Likely cause.** `Pool::victims` spares the candidates one by one in the order of the queue. That gives a set from which no job can be left out, but not the smallest.

**Test.** `test_an_urgent_job_pauses_one_large_job_and_not_four_small_ones` is expected to fail. It runs only with `--runxfail`.
