# A client names its files by the leader's alias, which the workers do not see

**Harm:** a job pauses without end. **Status:** fixed. **Found by:** a tester of the store and the outputs.

**How it showed.** The workers saw a store at its first URL, as the manual demands. The leader saw that too, but had been started with an alias. A client on a third mount submitted a job whose input and output lay in the store.
The job paused because its input had "vanished" on the workers. It is done before `09bf4d9a`. A client that has a link to the leader's path fares the same.

**Cause.** `Alias::of` in `crates/node/src/client/places.rs` translates to the leader's URL and no longer to the first, [since a store may have left that](a-client-translates-to-a-url-that-the-store-has-left.md).

**Fix.** A client translates to the first URL again, unless an earlier release has founded the store.

**Test.** `test_a_client_on_a_third_path_names_files_as_the_workers_see_them`.

**Cost.** In such a store, files that are named by a third path go to the leader's URL, so the workers must see that too. That release translated nothing.
