# A Parquet page with a forged header can take more than a worker's memory before it is refused

**Harm:** memory. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A page of gzip whose header claims 1 MiB is unpacked to its true 8 MiB, and only then is its file called damaged. A larger one can end an executor or an inspector, but no worker or coordinator. Pages with true headers, as tools write them, are [admitted first](decoders-pass-the-memory-limit.md).

**Cause.** Admission goes by the size at the start of the header. The Parquet library unpacks gzip, Brotli and framed LZ4 to their end, and compares the sizes afterwards. A header whose fields are in an unusual order is admitted by the page's stored size alone.

**Fix.** The library hands over pages as they are stored. They are unpacked here, with every codec, into a buffer of the admitted size, which they must
fill exactly. So a Snappy page that is too short is no longer padded with zeros, and a header that gives its size twice gains nothing. A header
that does not begin with the page's type and size is refused, and so is Brotli's window of up to 1 GiB. Outputs are read back in the same way.

**Test.** `a_page_is_not_unpacked_beyond_the_size_for_which_it_was_admitted`, `each_format_that_is_called_lz4_fills_a_buffer_of_its_size_and_no_other`
and `a_stream_without_an_end_is_not_read_on`.

**Cost.** A page's buffer is zeroed before zstd fills it. That was not measured.
