# One loss made a renumbered job start over, because the survivors were dealt more of the input than at first

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. `checksum` on scrambled `web20` found communities on three workers of 115 to 120 MiB. One was replaced before the graph was saved, and the survivors had no room to find them again. [The first fix](one-loss-pauses-a-renumbered-job-for-good.md) ended the hang, but gave up the checkpoint.

**Cause.** The build that should have been like the first load kept the deal of a recovery, in which each member answers for the splits that it has spooled and for an even share of the others. Each survivor had 4/9 of the input, and the new worker 1/9. Renumbering takes memory for each split, so the survivors peaked at 81 MiB and the new worker at 51, where all had taken 71. What a survivor still holds after it has dropped its partitions and spilled its states was only 1 MiB, but the first load left no margin for that either.

**Fix.** That build deals the input as the first load did, which also evens out the sorting of string ids. A renumbering that is optional leaves 4 MiB for each thread's arena and 1/32 of `--memory` free, unless the job takes no checkpoints. One that a checkpoint needs may use all.

**Test.** `a_rebuild_that_has_run_out_of_memory_assigns_the_input_as_the_first_load_did` and `optional_work_that_only_just_fits_is_refused_if_a_checkpoint_would_make_it_necessary`. The case above was run again by hand from 95 to 130 MiB, and resumed from its checkpoint wherever it loaded.

**Cost.** A job that only just had room to renumber now goes without, and has slower or more supersteps: the case above needs 120 MiB for it, not 115. If such a job fits only once it is renumbered, it now fails as it loads and says what it needs, as this one does from 115 to 117 MiB. In that build a member reads a split again, even if another has it spooled.
