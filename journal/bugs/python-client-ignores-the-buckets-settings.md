# The Python client ignored bucket settings that the command follows

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With `AWS_ENDPOINT_URL_S3` it went to Amazon's own S3, and with a SAS token it tried the machine's identity. A result at
`s3://b/a//x` could not be read.

**Cause.** The client gave Arrow only a few of the variables, and did not tidy a bucket's path as the command does.

**Fix.** It passes on the endpoints, keys, tokens and signatures that Arrow can take, and tidies paths. A setting that decides the server,
the identity or the encryption and that Arrow cannot follow raises `UsageError` before a table is written or a job with a temporary result
starts. A failure to read is an `UnavailableError`.

**Test.** `test_a_setting_of_the_command_reaches_arrow`, `test_a_setting_that_arrow_cannot_follow_is_refused_before_any_job` and
`test_an_output_is_read_from_where_the_command_takes_its_url_to_be`, which also runs on a bucket. No real provider was tried.

**Cost.** With those few settings, a job from Python needs files and `output=`.

**The tests today.** `test_a_setting_of_the_command_reaches_arrow` has become `test_a_table_goes_to_the_commands_server_with_settings_that_only_the_command_knows`.
`test_a_setting_that_arrow_cannot_follow_is_refused_before_any_job` has become `test_a_table_goes_to_the_commands_server_with_settings_that_only_the_command_knows`.
