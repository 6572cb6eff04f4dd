# A symmetric matrix that stores both triangles is doubled

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** Each edge of such a file, which the format forbids, counted twice.

**Cause.** Each entry is mirrored, whichever triangle it is in, as SciPy does too.

**Fix.** The split that counts a file's entries also counts those of each triangle. If both have some, it sorts the entries of the sparser one, in as many shares as
memory demands, and looks the others up. A ban on the upper triangle would have refused published files. Fortran's `1.5D+01` is now read as well.

**Test.** `a_symmetric_matrix_may_use_either_triangle_for_an_entry_but_not_both`, `mirror_images_that_lie_far_apart_are_refused` and
`a_symmetric_matrix_of_mixed_triangles_is_searched_whole_in_little_memory`.

**Cost.** One thread parses the indices of a whole symmetric file, whose lines it only counted before. A file that mixes the triangles is read twice more for each share.
