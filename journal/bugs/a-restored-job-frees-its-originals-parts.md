# A restored job frees the parts that its original is writing

**Found by** a reviewer of the freeing of lost attempts' parts, by reading. No release has the bug.

**Cause.** The freeing spared copied jobs, but not those of a backup that was restored at a former URL. Such a cluster's next attempt would have deleted what the original's present attempt had staged, and the original would have written it again.

**Fix.** Nothing is freed of a job that another cluster may run. No test reaches this condition.
