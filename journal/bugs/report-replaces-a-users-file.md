# `--report` replaced any file that began with `{`, and any file under `/dev/shm`

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** `run --report /dev/shm/edges.tsv` replaced the job's own input. A notebook would have been replaced anywhere.

**Cause.** The check passed over every path under `/dev`, and took a file's first byte as proof of a report.

**Fix.** Only open descriptors are passed over. Any other file must be empty, or be a JSON object with the fields of a report.

**Test.** `a_report_replaces_no_other_json_and_no_file_in_shared_memory`.

**Cost.** None.
