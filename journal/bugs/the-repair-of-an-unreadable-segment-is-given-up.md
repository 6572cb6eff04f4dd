# The repair of an unreadable segment was given up each time, which ended all protection

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator, in seed 42 of `--bad-disks`.

**How it showed.** A member's disk stopped giving its files back, and the job protected no further checkpoint.

**Cause.** Since `046ec93f`, the news that a file is unreadable fails the transfers of its segment, lest one hang on it. The transfer that was to decode the segment from its fragments first looked at the bad file, repeated that news, and so failed itself.

**Fix.** Only the first such news of a file fails transfers.

**Test.** `a_job_neither_goes_back_nor_stops_saving_for_bad_disks_or_workers_that_return_late`, unchanged.

**Cost.** None.
