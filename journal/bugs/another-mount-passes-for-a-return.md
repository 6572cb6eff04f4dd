# A coordinator on another machine's mount takes the store for one that has returned

**Harm:** jobs never end, and finished outputs count as gone. **Status:** fixed. **Found by:** a tester of the store and the outputs.

**How it showed.** A store had an alias for the path at which a standby's machine mounts it. It was moved once on its server, by the manual's steps, and the other machine mounted it at the same path as before.
At a later start of the cluster, that machine's coordinator came up first, and rewrote the paths of all files in the store to its own. When the server's coordinator had taken over, a queued job waited for its token without end, and `wait` called a finished output gone.
Neither happens without the move, or before `09bf4d9a`.

**Cause.** `store alias` on the server retires the other machine's path too, since it cannot see it. `urls_in_use` in `crates/node/src/identity.rs` takes a store that is served by any former URL to have gone back there.
A coordinator follows the files again only if it starts while no other runs.

**Fix.** That rule is undone, so [a return needs its alias](a-store-that-returns-loses-track-of-its-urls.md) again.

**Test.** `test_a_coordinator_on_another_mount_leaves_the_jobs_files_where_they_are`.

**Cost.** None.
