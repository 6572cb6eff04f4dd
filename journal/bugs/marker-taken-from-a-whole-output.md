# A job failed, and could lose `_SUCCESS`, if a reader had worked in its whole output before it was done

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of [the removal of false markers](failed-job-leaves-its-marker-over-a-replaced-part.md), which had caused the loss.

**How it showed.** The leader died just after `_SUCCESS` had appeared, and a reader worked in the folder before the next one came. If it wrote `part-00000.tsv.md5`, the job failed and removed its marker from a whole output.
If it copied the parts back, the job failed and left its marker. So it did if a part was replaced on a disk without extended attributes.

**Cause.** Any further name that begins with `part` counted against the marker, and so did a part that was no longer the job's own file. A true marker did not keep the job from failing. And only a label showed whose a marker was.

**Fix.** Before a committed job fails, it judges its marker by the commit's own parts alone. If each has the checksum that its writer sealed, the job is done. Its fingerprint has only those parts and the marker, so `wait` reports
a further file with a part's name as a change, just as if it had come a moment later.

On a disk, a marker also counts as the job's own if it is a link to its staged source. The final retraction then logs its identity, since the source is deleted first.
[Where nothing shows whose a marker is](failed-job-leaves-a-marker-that-it-cannot-prove.md), it still stays.

**Test.** `a_job_is_done_although_a_reader_has_put_a_checksum_beside_a_part_or_has_copied_a_part_back` and `on_a_disk_without_labels_a_job_that_fails_removes_its_own_marker_and_no_other` (machines).

**Cost.** The leader reads the parts of such a job once. No format changes. A reader that compresses or removes parts in that moment still makes the job fail and remove its marker, since nothing tells that from
a part that was spoilt just before the marker appeared.
And a part that another program adds during the copy of the marker no longer fails the job, although `wait` reports it.

**The tests today.** `on_a_disk_without_labels_a_job_that_fails_removes_its_own_marker_and_no_other` has become `a_marker_over_a_replaced_part_is_removed_under_any_leader_whatever_has_become_of_its_staging_and_label`.
