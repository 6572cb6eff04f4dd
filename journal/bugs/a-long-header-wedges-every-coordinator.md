# A compressed header of 1 KB stopped every coordinator from answering

**Harm:** security. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A column name of 1 MB, made of `a://` over and over, was quoted in the reason for failing the job. The leader
then spent hours masking credentials in it, and so did each successor.

**Cause.** `mask_credentials` sought the end of the word anew for each `://`, and nothing bounded a reason or the name of a
column.

**Fix.** The end of a word is sought once. A reason is cut to 8 KiB in the inspector, in the executor, and where the coordinator
fails a job. A column's name in a status is cut to 200 characters.

**Test.** `a_header_of_a_megabyte_gives_a_short_reason_or_a_short_name`, `a_word_of_a_million_urls_is_masked`, and the fuzz target
`hostile`.

**Cost.** A reason of over 8 KiB loses its middle.
