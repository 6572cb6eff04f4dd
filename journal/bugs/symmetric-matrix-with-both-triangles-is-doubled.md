# A symmetric matrix that stores both triangles is doubled

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of other tools' files.

**How it showed.** Each edge of such a file, which the format forbids, counted twice.

**Cause.** Each entry is mirrored, whichever triangle it is in, as SciPy does too.

**Fix.** The file is refused if one batch of entries has a pair of mirror images. A search of the whole file would need all of its entries in memory, and a ban on the upper triangle would refuse published files. Fortran's `1.5D+01` is now read as well.

**Test.** `a_symmetric_matrix_may_use_either_triangle_for_an_entry_but_not_both`. `mirror_images_that_lie_far_apart_are_refused` is expected to fail.

**Cost.** None.
