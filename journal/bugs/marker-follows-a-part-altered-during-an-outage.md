# A part that was altered while the marker waited for its disk was published as sound

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the fixes for vanishing mounts.

**How it showed.** The output's mount went and came back during the publication, and a part was altered meanwhile. Of 187 jobs, 3 were done with the altered part.

**Cause.** The seals were checked once, and the copy of `_SUCCESS` was then retried on its own for as long as the outage lasted. The listing after it compared only sizes.

**Fix.** Each try of the marker follows a listing and a check of its own. If the listing after the marker shows that a part has changed since, the seals are checked once more, and the commit is taken back if one is broken.
In that last case `_SUCCESS` is there for a moment, since no store can make a copy depend on other files, but the job is not done.
If another program has replaced the part with a file of its own, the job fails instead, and [removes its marker](failed-job-leaves-its-marker-over-a-replaced-part.md).

**Test.** `a_part_that_is_altered_while_the_markers_copy_waits_gets_no_marker` and `a_part_that_is_altered_at_any_point_before_the_marker_is_there_is_written_again` (machines).

**Cost.** None unless the marker's copy fails. Each retry then lists the output again, and in a bucket asks about every part.

**The tests today.** `a_part_that_is_altered_at_any_point_before_the_marker_is_there_is_written_again` has become `a_part_that_is_altered_at_any_point_before_the_markers_copy_is_written_again`.
