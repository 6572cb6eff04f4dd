# What the ending waits for

## The trace

One host published 800 parts to SeaweedFS behind 20 ms a request, as `bench/commit` does, but with the main job's 16,448 input files. These are the seconds from the last staged part.

| Step | Seconds | Requests |
|---|--:|---|
| Check that the input has not changed | 0.9 | 17 pages of a listing, one after another |
| Log the commit | 0.15 | 7 in a row |
| The first part | 0.3 | 12 in a row |
| The other parts | 1.95 | 6 each, as fast as the server's index allows |
| Verify, log, create the marker, verify, and log | 0.7 | About 25 in a row |
| Delete the staging, and release the claim | 0.8 | A listing, 50 deletions at once, and 4 in a row |

After a loss while writing, the last step also met the records of all uploads that the lost attempt had begun. It read each, looked at its key, aborted it and deleted it. On 32 machines, clearing up took 1.1 s of the leader's 4.2.

## Changes

| Change | Gain |
|---|---|
| The input's pages are listed at once, each from a file that the job knows. If any file does not show, the input is listed as before | The check ended after 0.29, 0.37 and 0.30 s, against 0.83, 0.94 and 0.97. The whole commit took 4.3, 4.6 and 5.1 s in a debug build, against 5.7, 5.7 and 4.9 in turns on a busy host |
| A member that gives an upload up deletes its record, and the leader [frees the rest](bugs/lost-attempts-parts-fill-the-outputs-disk.md) while the next attempt writes | Three requests and one deleted key less for each worker, between the marker and `done`. It was not timed |

## What is left

- **Writing the parts is the store's work.** On 32 machines SeaweedFS had 35% of the cores meanwhile, its traffic 15%, and Lockstep 26%. A worker took 0.3 s of processor time for its part, of which half was returning and touching pages.
- **The last checkpoint's fragments share the links with the parts,** and are no safer sooner. Holding them back might save 0.5 s, but would make a loss in a long writing dearer.
- **A part's six requests** could be five if its witness were begun before its record is read. But a leader that publishes again would then write into a finished output, for 7% of one step.
- The 45 requests in a row each rest on the one before, and a commit is safe by that order.
