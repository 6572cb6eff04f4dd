# A worker that waited for a listed file named it to readers without the token

**Harm:** a leak. **Status:** fixed. **Found by:** a developer who checked the fixes to leaks.

**How it showed.** By reading. While a file of a `list:` did not answer, the public reason had its name, which is a line of that list.

**Cause.** Only failures narrowed the audience of a job's reasons, and waiting is none. Besides, the cluster's status and the structs within a job's were passed on whole, so a new field in them was public.

**Fix.** The reasons of a job with a list need the token from its first attempt on. Public replies name the fields of those structs too, and the obstacle to saving has the audience of the reasons.

**Test.** `the_reasons_of_a_job_with_a_list_need_the_token_although_nothing_has_failed`.

**Cost.** Without the token, the page does not say why a job with a list has rolled back.
