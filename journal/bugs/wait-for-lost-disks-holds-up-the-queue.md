# A job that waits for its lost disks holds up the whole queue

**Harm:** other jobs stand still beside idle workers, for as long as one job has computed. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A job had computed for 60 s on four machines, and a slow store had only its first checkpoint. Three machines were lost with their disks, and five new ones joined.
A job for one worker then stayed "waiting behind" it for 67 s, while all six workers were idle. With a higher priority, the same job was done at once.

**Cause.** `Succession::step` gave `Demand::Imminent` while a job waited for the holders of its checkpoint, and the scheduler lets no later job pass such a demand.

**Fix.** The waiting job keeps only the workers of its next attempt, and later jobs may use the others.

**Test.** `test_p416_a_small_job_uses_idle_workers_while_another_waits_for_its_lost_disks`.

**Cost.** None.
