# A short file was refused for a zstd window that it would never have filled

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A CSV file of 13 MB that had been piped through `zstd --long` failed its job under `--memory 160MiB`. Before [windows were admitted](decoders-pass-the-memory-limit.md), its workers had peaked at 51 MiB.

**Cause.** A compressor that reads a pipe does not know the size, and so declares its whole window of 128 MiB. The reader asked for all of that once it had decoded 4 MiB.

**Fix.** If the whole window is refused, the reader asks for twice what it has decoded, and asks again when that is used up. A refusal still names the whole window.

**Test.** `a_large_zstd_window_is_admitted_in_any_frame_unless_the_file_is_short`.

**Cost.** A long file is read further before it starts again alone or is refused, and the need that is then reported counts the filled part of the window twice.
