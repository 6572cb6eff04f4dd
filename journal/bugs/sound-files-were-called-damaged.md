# Sound files were called damaged

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** zstd with a long window, padded gzip and Dremio's Parquet were called damaged. Hadoop's codecs and Arrow's streams were blamed on line ends or zero bytes.

**Cause.** The decoders kept their libraries' limits, the footer's parser reads a field by its number alone, and formats were known only by magic numbers.

**Fix.** The first three are read. A file that is no text is also named by its ending, and Parquet's LZO and `BIT_PACKED` are refused by name.

**Test.** `a_long_window_and_padding_are_no_damage`, `a_writers_private_field_in_a_footer_is_passed_over`, `a_binary_format_is_named_by_its_start_or_else_by_its_ending`.

**Cost.** As for `gzip` itself, whole last members that have become zeros pass for padding.
