# The audit excused rollbacks, moves and freezes that it should have reported, and never dealt several kinds of fault

**Harm:** test. **Status:** fixed. **Found by:** a second reader of the audit's checks.

**How it showed.** A second reading found three gaps. A freeze that was never noticed passed. Any fault of any worker excused every rollback for 20 s. A fault before a repeatable job's first status excused all of its moves. The audit had also missed that outages, bad mounts and tight memory made jobs start over at `2fdcd74`.

**Cause.** The checks asked whether some fault was near, and not whether it could be the cause. No fault lasted, and nothing judged the age of the store's checkpoint, a job's age or its number of workers.

**Fix.** A freeze counts until it is noticed or over. Each rollback is matched with a fault of a member, and each move of a repeatable job must lose a fault's victim or take a worker in. There are [five more checks and six more themes](../audit.md#closing-the-blind-spots).

**Test.** `the_audits_checker_rejects_a_doctored_record_for_every_promise` has 20 more forgeries. Seven are of the three gaps, and the old checks believe all of those. The new themes report the old bugs at `2fdcd74`.

**Cost.** None.
