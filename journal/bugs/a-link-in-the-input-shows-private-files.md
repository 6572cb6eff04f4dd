# A link in an input folder showed the first line of a private file on the API

**Harm:** security. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A job that followed a link to `.netrc`, or to the store's secret, failed with a reason that quoted the file.
Any user of the machine could read that reason on loopback. With string ids, the first edge in the status showed such a line too.

**Cause.** The API served the same statuses with and without the token.

**Fix.** Without the token, a reason ends before its first quotation, and the first edge and the names of the columns are null. A
quoted line also ends at the first byte that is not UTF-8, so that no key gets into a log. Links are still followed, since inputs
are often made of them.

**Test.** `without_the_token_nothing_is_shown_of_a_file_that_a_job_has_read` and
`a_quote_in_a_files_name_does_not_turn_its_content_into_plain_text`.

**Cost.** The job page on loopback names the file and the line of bad input, but leaves the rest of the reason to `lockstep
status`.
