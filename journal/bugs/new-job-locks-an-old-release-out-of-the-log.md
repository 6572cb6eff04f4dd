# After an upgrade, the first new job takes away the way to resume a paused job of the old build

**Harm:** starting over. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A job ran on `f97c0a9`, and paused when a newer coordinator took over. Its reason said to start the old build again. Once any new job had run,
the old coordinator refused the store, so the paused job could only be submitted anew.

**Cause.** A release refuses a log that has a field which it does not know, lest it misread the entry. A newer leader logs such fields whether or not a job of an older protocol is open.

**Fix.** None has been made. The releases that exist cannot be taught the fields. The newer leader could refuse submissions while such a job is open, but that job would then hold up all others.
[The steps for an upgrade](../../docs/operations.md#upgrading) avoid the case.

**Test.** There is none, because it takes the binary of an earlier release.

**Cost.** None.
