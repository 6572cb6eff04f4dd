# The doctor overrates a slow link if the workers lack cores

**This is a documented limit, and it costs no answer.** A link's clock leaves out the time for which either end had no core, so that busy cores do not pass for a bad link. Bytes still cross a slow link in that time.

A test throttles one machine to 4 MB/s, which holds its peers up for 3.3 s. With four such tests on four busy cores, the doctor counted 1.3 to 2.1 s. It then reported 6.0 to 6.2 MiB/s, or found no fault, in 4 of 12 runs.
With the whole machine at a load of 86, it was right in 8 of 8.

We could leave out the bytes of that time too, but a sender cannot tell when they crossed. So run the doctor on an idle cluster. Its test is unchanged, and runs after the others.
