# A reader that takes `_SUCCESS` away loses the answer, or gets it twice

**Harm:** an answer is deleted after `_SUCCESS` had appeared, or is published twice. **Status:** open. **Found by:** a tester of the core.

**How it showed.** A reader polled each millisecond, and claimed the output by renaming `_SUCCESS` to `_PROCESSING`. With no fault, five jobs of six failed and removed all of their parts. At `eff07101` they failed too, but kept the parts.
When the reader moved the whole folder away, five jobs of six published their parts and their marker again. When it moved the folder above, the job stayed paused and could not be cancelled.
A leader that is paused at the marker gives a slow reader the same outcomes.

**Cause.** `Marker::create` knows that its marker has stood only if the next listing still shows it. Otherwise it takes the reader's file for an intrusion before the marker, and a missing part for one that has yet to be published.

**Test.** `test_p29_a_reader_that_renames_the_marker_keeps_the_parts` and `test_p29_an_output_that_a_reader_has_moved_away_is_not_published_again` are expected to fail.
