# `generate` removed its marker although a file had gone

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. If a file was deleted while `generate` wrote the others, the command succeeded, and a job read the rest as the whole graph.

**Cause.** The marker was removed once every write had succeeded, without a look at the folder.

**Fix.** `generate` lists the folder after it has written its files. If one is missing, it fails and leaves the marker, or writes it again, so that readers refuse the folder.

**Test.** `a_folder_that_loses_files_while_it_is_filled_is_refused_as_input`.

**Cost.** One more listing of the folder.
