# A part that was replaced in a bucket just after it was written was published, and the job was done

**Harm:** lost data. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. On an overloaded machine, a test overwrote the staged manifest of a prepared graph with as many zeros. The job was done, and the first job that read the graph failed.

**Cause.** A writer asked the bucket for its part's version after the write, and so could seal the version of a replacement. The request for the part's [origin](retraction-removes-an-equal-jobs-parts.md) had widened that window.

**Fix.** A write's id now begins with a random number of its process. The writer looks at the version and then at the origin, and reads the part back, as on a disk, unless that origin is its own.

**Test.** `a_part_that_is_replaced_in_a_bucket_before_its_writer_has_looked_at_it_is_written_again`.

**Cost.** On a server that drops metadata, each part is read back once.
