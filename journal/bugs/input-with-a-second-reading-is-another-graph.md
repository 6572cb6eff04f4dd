# A header of numbers, an index or a narrow matrix is read as edges

**Harm:** wrong answer. **Status:** open. **Found by:** a review of the documented limits.

**How it showed.** The header `1,2` became an edge, and a matrix of three vertices became three weighted edges.

**Cause.** Columns without names are taken in order.

**Fix.** A likely matrix is refused, and so is a file manager's copy, such as `links (1).csv`, beside an original with its size, start and end. The job reports a first line `1,2` that is unlike the others, and a first column that counts from 1. No whole fix is possible: `1,2` above `2,3` is also the commonest list of two edges.

**Test.** `a_matrix_of_three_vertices_is_refused` and `a_file_managers_copy_is_refused_beside_its_original`. `a_header_of_numbers_above_small_ids_is_noticed` is expected to fail.

**Cost.** Three edges that look like a matrix need `--columns 1,2,3`.
