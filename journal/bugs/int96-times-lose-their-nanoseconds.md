# A time in Parquet's `INT96` loses its nanoseconds

**Harm:** a wrong answer. **Status:** open. **Found by:** a tester of the fixes to the readers of inputs.

**How it showed.** Two edges whose times differed by 788 ns gave a program the same property, although properties are promised to be exactly the cells of the input. The last release refused such a column. Spark writes only whole microseconds, but PyArrow keeps nanoseconds in this type.

**Cause.** `crates/formats/src/parquet/properties.rs` converts each cell with `to_micros`, which drops the rest without a word.

**Test.** `test_the_nanoseconds_of_an_int96_time_are_read_or_refused` is expected to fail.
