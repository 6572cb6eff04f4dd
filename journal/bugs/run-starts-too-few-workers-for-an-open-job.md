# `run` started too few workers for an open job with a small input

**Harm:** a refusal to resume. **Status:** fixed before any release had it. **Found by:** a tester, who upgraded between two runs of one command.

**How it showed.** `run --store --job-id` of `923f5424` gave a small graph eight workers, and was stopped by SIGTERM. The same command of the new version said "job n has 8 workers, and this machine fits 1; to resume it, add --workers 8".

**Cause.** `run` starts only as many workers as its input can use, and applied that limit to an open job too. Such a job needs half of the workers that it began with.

**Fix.** An open job's number of workers takes the place of the input's.

**Test.** `run_gives_an_open_job_its_workers_although_its_input_is_small`.

**Cost.** None.
