# Three tests took a slow host for a hang

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. With about 15 threads waiting for each core, three end-to-end tests failed after 180 s.

**Cause.** The test of the doctor's time limit needed the doctor to reach an exchange well within its 10 s, and otherwise dealt its fault too late or never. The test of the Python client on a bucket gave one wait to a whole file of tests. The test of large zstd windows padded its input with 560 MB of comments, each of which the reader searches for names of columns.

**Fix.** The first deals its fault only to a doctor that has half of its time left. If none gets that far, it starts one with twice the limit on a link of half the speed, unless the last has ended early, which fails the test. The second waits for each of the file's tests in turn. The third has as many bytes of blank lines. No assertion has changed.

**Test.** `at_its_time_limit_the_doctor_reports_the_finished_rounds_and_leaves_no_job_whatever_hangs`, `the_python_client_uses_a_cluster_whose_store_is_a_bucket` and `files_with_large_windows_are_read_one_at_a_time_or_refused`.

**Cost.** None.
