# A failed job leaves `_SUCCESS` if it cannot prove that the marker is its own, recent and false

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of [the removal of false markers](failed-job-leaves-its-marker-over-a-replaced-part.md).

**How it showed.** Another program replaces a part at about the time that `_SUCCESS` appears. The job fails and names that part, but the marker stays, so a reader that goes by it alone would take the wrong part.
That takes a bucket that drops an object's metadata, a marker that has been copied back without its label, or a staged marker that is gone, as after a restore of the store.

**Cause.** A job removes only what it can prove to be its own, and one empty file is like another. Without its source, a marker may also have been there for long, and the output's owner may have changed the parts since.
A job that has begun to take its commit back cannot be done any more, so it too leaves the marker if it must fail while the parts are intact.

**Fix.** [The parts are verified before the marker and never after it](../output-token.md#the-marker), so a job whose marker exists is done, and no marker is removed. `wait` reports the replaced part.

**Test.** `a_marker_over_a_replaced_part_is_removed_under_any_leader_whatever_has_become_of_its_staging_and_label` (machines).

**Cost.** One more entry in the log for each job.

**Since then.** This fix [called jobs done over wrong parts](job-is-done-over-a-lost-or-replaced-part.md), and has been replaced.
