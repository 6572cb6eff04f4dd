# A batch that differed from the schema of its Arrow reader was read as other edges

**Harm:** wrong answer. **Status:** fixed. **Found by:** a developer, while trying streams that fail.

**How it showed.** Found during the fixes. The edges came from `RecordBatchReader.from_batches` over a generator, as they do when a large file is read in chunks. One batch had
whole weights, and so a column of integers. Its weight of 2 became nearly 0, and `sssp` gave short distances without a word. Ids that were floats became huge integers, and columns in another order reversed the edges.

**Cause.** Such a reader does not check its batches. The client passed it through Arrow's C interface, which sends the schema once and then bare buffers.

**Fix.** A reader of Arrow's own is read directly. A batch whose wanted columns differ from the schema in name, order or type is refused, with both lists.

**Test.** `test_a_batch_that_differs_from_the_schema_of_its_stream_is_refused` and `test_a_batch_may_differ_in_what_is_not_read`.

**Cost.** Batches whose columns have other names than the schema's were read by position, and are now refused. A reader that another library has already passed through the C interface cannot be checked.
