# One loss made a job start over if its string ids had only just fitted

**Harm:** starting over. **Status:** fixed. **Found by:** a reading of the code.

**How it showed.** Found during the fixes. A job with half a million URLs loaded on three workers of 124 MiB that had little scratch space. One was replaced before the graph was saved. The survivors had no room to sort the strings again, so the job gave its checkpoint up. In another run a worker of 125 MiB reached 126 in the first load.

**Cause.** A rebuild reads and sorts the strings again, in executors that hold a little more than they did. [Renumbering leaves a margin for that](survivors-are-dealt-more-input-than-in-the-first-load.md), but these stages did not. The sort also kept the pages of the code that had read the input.

**Fix.** Both stages leave the same margin, unless the attempt resumes from a checkpoint or the job takes none. The margin counts in the need that a refused worker reports. The sort returns the pages of code first.

**Test.** `string_ids_that_only_just_fit_are_refused_before_there_is_a_checkpoint_to_lose`. The case above was run again by hand from 124 to 136 MiB, and resumed from its checkpoint wherever it loaded.

**Cost.** Those stages need 4 MiB for each thread and 1/32 of `--memory` more. A job that lacks it fails as it loads, and says what it needs.
