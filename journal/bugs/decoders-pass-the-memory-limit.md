# Workers took several times their memory while they decoded ordinary inputs

**Harm:** memory. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Under `--memory 256MiB`, a Parquet file from DuckDB with a large `ROW_GROUP_SIZE` made each thread hold pages of 100 MB. A Parquet file of 50 KB for `--initial` took over 800 MiB. Text that was compressed with `zstd --long` took a window of 128 MiB on each thread.

**Cause.** The budget allows a thread 8 MiB for reading, and no decoder asked for more. Initial values were decoded whole, and admitted by their stored size.

**Fix.** A page is admitted by the sizes in its header before it is read, and a zstd window before it fills. A decoder is admitted only if every thread could take as much. A read that is refused starts again alone, and if it is refused then, the worker reports the memory that it needs. The coordinator's look at the first rows passes over a page of more than 32 MiB, since it took as much as a worker did. Initial values are read a batch at a time, by the decoders that read edges.

**Test.** `the_look_at_an_input_finds_its_columns_without_decoding_a_large_page`, `a_large_page_or_dictionary_is_admitted_by_its_decompressed_size`, `a_large_zstd_window_is_admitted_in_any_frame_unless_the_file_is_short`, `files_with_large_windows_are_read_one_at_a_time_or_refused` and `initial_values_that_are_far_larger_than_their_file_are_read_within_the_limit`.

**Cost.** A job whose pages do not fit in `--memory` now fails, where it went on if the machine had more. Such files are read on one thread when memory is short. The need that is reported covers the columns read so far, so it may rise once more. The status of a job with such pages shows no first edge.
