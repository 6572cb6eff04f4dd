# A full bucket made the workers drop their fragments of the graph

**Harm:** starting over. **Status:** fixed for buckets. **Found by:** a tester of recovery, by reading the code.

**How it showed.** It was not run. Once the store had refused a write for lack of room, each executor dropped its spools and then its fragments, although its scratch disk had room. The store could not take the graph then, so the next loss would have renumbered all of it.

**Cause.** The store or the output may be on the scratch disk, which need not look full after a failed write. So `Warden` freed scratch space for any such failure.

**Fix.** Fragments give way only if scratch is tight, or if the store or the output is a folder. A folder on another disk still costs them, since two devices may share one pool of space.

**Test.** None, since the tests' bucket cannot run out of room. `spools_leave_room_on_their_disk_and_go_when_the_output_needs_more` covers the other side.

**Cost.** None.
