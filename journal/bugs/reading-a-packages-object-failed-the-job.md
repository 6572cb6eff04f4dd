# Reading a package's object failed the job

**Harm:** a sound program failed. **Status:** fixed for the objects that were tried. **Found by:** 67 short programs that only read objects of NumPy, SciPy, pandas, NetworkX and the standard library.

**How it showed.** Sixteen failed with "it has changed". They took the `sum` or `max` of a sparse matrix, divided in a `decimal.Context`, or used a pandas grouping, a series of dates, a triangulation, a linear operator or `numpy.vectorize`.

**Cause.** [Such an object is compared by its pickle](three-kinds-of-global-changed-unnoticed.md). SciPy sorts a matrix's entries in place, a context sets a flag when it rounds, and the others fill in a private attribute that they already had.

**Fix.** A sparse matrix is compared by its entries in order, a context without its flags, and an index of times by its values. A private attribute counts as a cache if its name says so, or if it is at first `None` or an empty dictionary.

**Test.** `test_a_package_may_tidy_its_object_or_fill_a_cache_as_it_is_read`.

**Cost.** A change went unnoticed if a package kept it only in such an attribute, so [the rule now holds for a few packages](a-change-passed-for-a-cache.md). A package that caches in another way still fails the job, and the error gives the remedy.
Nothing tells such a cache from a change. `test_a_packages_object_may_fill_a_cache_as_it_is_read` passes with the remedy, and is expected to fail without it.
