# On SeaweedFS, a job whose output was named `a\b`, `.uploads` or `a.versions` never ended

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The job computed its answer, and then waited for a listing to show the files that it had written.

**Cause.** That server turns a backslash into a slash, and hides folders whose names it uses itself.

**Fix.** The trial copy that precedes a job goes to a folder with the output's name, inside the staging folder, and a listing must show it.
Otherwise the job fails before it starts. No list of names is built in, since other servers take them.
A tester of the connectors found that such a job left its claim and staging folder under the changed name, so it now deletes them there.

**Test.** `an_output_whose_name_the_bucket_changes_or_hides_is_refused_before_the_job_starts`.

**Cost.** One more listing before each job starts.
