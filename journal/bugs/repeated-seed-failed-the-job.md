# A seed that was repeated with its weight failed the job

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the engine.

**How it showed.** The job said that the id had two weights.

**Cause.** Only the ids of two rows were compared.

**Fix.** Equal rows of seeds count once, in the engine and in `verify`.

**Test.** The table `twice.tsv` in `end_to_end/programs/seeds.rs`.

**Cost.** None.
