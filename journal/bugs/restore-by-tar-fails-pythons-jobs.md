# A restore by `tar` fails Python's jobs and disowns their results

**Harm:** an accepted job fails, and a sound result is refused. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A store was packed by GNU `tar` and unpacked at its own URL. A queued job from Python failed, because its table "has changed". For a finished job, `wait` and `Result` said that the result had been replaced. All bytes were the same. Any output within the store is disowned likewise.

**Cause.** The default format of `tar` keeps whole seconds, and `version` in `crates/store/src/folder/listing.rs` has nanoseconds. Nothing compares the content when only the time differs.

**Fix.** A coordinator [follows the files in its store](store-is-known-by-its-paths.md) before it serves. A table is the same if its path in the store, its size and its sample are. A result is the same if its parts have the checksums of its commit.

**Test.** `test_a_job_from_python_outlives_a_backup_by_tar`.

**Cost.** The first coordinator after such a restore reads the results in the store once.
