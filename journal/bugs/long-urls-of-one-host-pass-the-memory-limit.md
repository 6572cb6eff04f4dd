# Long URLs of one host take a worker past its memory limit

**Harm:** a worker may be killed by its container's limit. **Status:** open. **Found by:** a tester of the limits.

**How it showed.** A crawl had 20,000 URLs of 8,000 characters from one host, so one partition kept 160 MB of them. Under `--memory 400MiB` its executor peaked at about 490 MiB, and so did the spare that took the share over.

**Likely cause.** A partition's saved form includes its strings. They are cloned and encoded for an upload or a hand-over, and the receiver copies them as often. Neither side asks the budget, and `saving_bytes` counts only edges.

**Test.** `test_long_urls_of_one_host_are_saved_within_the_memory_limit` is expected to fail. It runs only with `--runxfail`.
