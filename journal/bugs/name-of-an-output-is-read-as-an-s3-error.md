# An output whose name held one of S3's error codes made its job hang after the commit

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Every "not found" under `logs/NoSuchBucket-errors/` was taken for a missing bucket.

**Cause.** Errors were sorted by searching their text, which holds the object's name.

**Fix.** They are sorted by the reply's status and by the `Code` element of its body.

**Test.** `an_error_code_in_an_objects_name_means_nothing`.

**Cost.** None.
