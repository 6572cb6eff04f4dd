# A Parquet page with a forged header can take more than a worker's memory before it is refused

**Harm:** memory. **Status:** open.

**How it showed.** Found during the fixes. A page of gzip whose header claims 1 MiB is unpacked to its true 8 MiB, and only then is its file called damaged. A larger one can end an executor or an inspector, but no worker or coordinator. Pages with true headers, as tools write them, are [admitted first](decoders-pass-the-memory-limit.md).

**Cause.** Admission goes by the size at the start of the header. The Parquet library unpacks gzip, Brotli and framed LZ4 to their end, and compares the sizes afterwards. A header whose fields are in an unusual order is admitted by the page's stored size alone.

**Fix.** None has been tried, since the library does not let a caller bound its codecs. What is left to try is to have it hand over pages as they are stored, and to unpack them here into a buffer of the admitted size.

**Test.** `a_page_that_understates_its_size_is_not_unpacked_beyond_it`, which is expected to fail.

**Cost.** None.
