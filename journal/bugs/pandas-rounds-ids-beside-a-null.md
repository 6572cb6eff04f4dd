# `to_pandas` rounded the ids of a column that had a null

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of interpreted programs.

**How it showed.** A program kept each vertex's parent as `VertexId | None`. With ids above 2^53, the frame had other parents than the files, and nothing warned.

**Cause.** Arrow's default conversion has no integers with nulls, and makes floats of the whole column. It does so inside lists, records and maps too.

**Fix.** Such a column gets pandas' nullable integers, and nested ones hold Python's. Columns without a null keep NumPy's types. Polars and Spark were exact already.

**Tests.** `test_ids_beside_a_null_are_not_rounded` and `test_any_value_is_the_same_whichever_way_it_travels`.

**Cost.** A column with a null is converted twice. Other columns cost what they did.
