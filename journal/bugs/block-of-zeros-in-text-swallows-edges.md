# A block of zero bytes in a text file swallowed the edges that it had replaced

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** 4 KiB of zeros that began in an ignored column, or in a string id, joined two lines into one valid
row.

**Cause.** No parser looked for zeros in text that it did not convert to a number.

**Fix.** A zero byte in any line is an error, in all the parsers.

**Test.** `a_zero_byte_is_refused_wherever_it_falls`

**Cost.** An id that holds a zero byte needs Parquet.
