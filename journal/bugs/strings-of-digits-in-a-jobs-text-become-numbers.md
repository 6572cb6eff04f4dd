# Strings of digits in a job's text were read as numbers

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the readers.

**How it showed.** A job on the string ids `007` and `7` wrote TSV. Given that as edges without `--ids`, the next job made one vertex of the two, and `verify` then failed it.

**Cause.** A client asks for the declared kind of ids only after a listing as numbers is refused. Parquet's strings are always refused so, but digits in text were not.

**Fix.** Where no kind was given, edges whose receipt has other ids than numbers are refused as numbers, so the client asks. `--ids number` still reads them as numbers.

**Test.** `test_strings_of_digits_stay_strings_in_one_output_or_two`.

**Cost.** Such a job lists its input twice, as it does for Parquet.
