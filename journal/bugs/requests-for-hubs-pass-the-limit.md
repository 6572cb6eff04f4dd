# The owner of many hubs took more than its memory in `wcc`, because all requests for them waited there at once

**Harm:** memory. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Twenty million records each linked to one of 12,000 groups. On 48 workers with `--memory 100MiB`, the owner of the groups peaked at 127 MiB and the others at 70.

**Cause.** Requests are answered after the barrier, and were all kept in memory until then. The budget allows an id for each of a worker's own vertices, but every shard of the graph may ask for the same ones.

**Fix.** A shard keeps as many bytes of requests as the budget sets aside. The rest share the allowance of addressed messages, and spill to scratch beyond it. Merging the requests of a member's shards would only have lowered the excess.

**Test.** `requests_that_do_not_fit_spill_and_are_all_answered`.

**Cost.** Such a worker now needs scratch space for its excess of requests.
