# A reader that took `_SUCCESS` away lost the answer, or got it twice

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A reader polled each millisecond, and claimed the output by renaming `_SUCCESS` to `_PROCESSING`. With no fault, five jobs of six failed and removed all of their parts. At `eff07101` they failed too, but kept the parts, so the loss came with the settlement of outputs. When the reader moved the whole folder away, five jobs of six published it again.

**Cause.** `Marker::create` knew that its marker had stood only if the next listing still showed it.

**Fix.** The storage's confirmation counts too. A new leader goes by the number of the staged marker's links on a disk, and by a renamed marker's label in a bucket. It cannot know of a marker that has left no trace, and then publishes again.
A tester of this fix found that a reader could act between the looks of one verdict. A verdict against the output now needs a second listing with the same names. A backup by hard links also passed for a marker that had appeared, so the count is now compared with that of another staged file.

**Test.** `a_reader_that_renames_the_marker_keeps_the_parts` and `an_output_that_a_reader_has_moved_away_is_not_published_again`, and the same on real processes in `audit/aimed/test_marker.py`.

**Cost.** A reader that renames the marker, takes a part and renames the marker back, all before the leader's next look, fails the job, which keeps its parts. The disk then shows the same as if the part had gone first.
