# One machine on which a user's program crashed failed the job, although others stood by

**Harm:** starting over. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading. A machine with bad memory, or one whose processor lacks an instruction that the program was compiled with, makes a user's
program crash there and nowhere else. The job failed at once, and its checkpoints were deleted.

**Cause.** The guard reported every crash as fatal, since on one machine it looks the same as the program's own.

**Fix.** An error that the memory reports, a bus error in a binary or a library, and an instruction that the processor lacks are now a trouble of their own, which is judged like a refusal by storage. The machine is left out, or the worker changes ranks
with one elsewhere if the job cannot spare it. The job fails, with the vertex and the superstep as before, once the crash has followed it to a second machine and either most machines have had it or three
attempts have. It fails at once if there is no other machine to try. Panics, exceptions, aborts, hangs and excess memory fail it at once too.

The first fix treated every segmentation fault so as well. A program that overflowed its stack then took up to three attempts to fail, against the promise that it takes one.
The second still did so for a read beyond the end of a file that the program had mapped.
So that, a segmentation fault, a signal that the program raises and the compilers' trap instructions are the program's own again. Nothing tells a segmentation fault from bad memory from those, so [every crash is now tried again after all](a-machines-crash-fails-a-young-job.md).

**Test.** `a_crash_fails_the_job_only_if_it_recurs_on_another_machine`, `a_program_that_crashes_on_one_machine_only_costs_that_machines_workers` and
`a_program_that_crashes_wherever_its_vertex_is_fails_its_job_in_three_attempts_at_most`.

**Cost.** On several machines, a program with an instruction that none of them has takes two or three attempts to fail its job instead of one. The protocol has one more kind of trouble.
