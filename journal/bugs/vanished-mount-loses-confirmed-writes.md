# When the store's mount vanished on one machine, what that machine wrote was confirmed and then lost

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs, starting from a limit that the documents admitted.

**How it showed.** After `umount -l`, a leader confirmed submissions and cancellations that it had written under the mount point. A worker saved checkpoints there, the real ones were deleted, and the job later started over.

**Cause.** A write made every missing directory, the store's root included, and an empty folder answered the executor's probe.

**Fix.** Coordinators, executors and clients that upload code know a folder store by the content of its first log entry and of its secret. Unless one of the two is as they first read it, every write, listing and miss is an outage, and no directory is made. The probe then goes unanswered, so a worker is left out as one that cannot reach the store.

**Test.** `a_leader_whose_mount_has_vanished_confirms_nothing_until_it_is_back`, `a_worker_whose_mount_has_vanished_saves_nothing_there_and_is_left_out`, `an_empty_mount_point_or_another_store_in_its_place_is_an_outage`, and `an_anchored_store_never_makes_its_root`. The audit's `store` theme deals this fault too.

**Cost.** Two small files are read before and after each write to a folder store, and after each listing or miss. A leader whose folder is emptied now waits for it, and says so, where it used to exit.
