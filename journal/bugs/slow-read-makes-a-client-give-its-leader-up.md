# One slow read of the beacon made a command give its own leader up

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. The leader paused for two seconds as `wait` began, and the client's next read of the store took six. `wait` then never ended, although the job was done.

**Cause.** [The guard against a copy of the store](command-on-a-copy-reaches-the-live-cluster.md) judged an old beacon by when its read ended, and applied to every request.

**Fix.** Only a read that begins three seconds after the leader has disowned the beacon counts, and only against a submission or a cancellation.

**Test.** `an_old_beacon_counts_only_against_changes_and_only_if_its_read_began_late`.

**Cost.** On a mount that caches the beacon for over three seconds, `submit` or `cancel` can give up, and must be run again.
