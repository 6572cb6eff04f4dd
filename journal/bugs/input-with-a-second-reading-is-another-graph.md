# A header of numbers, an index or a narrow matrix is read as edges

**Harm:** wrong answer. **Status:** [a documented limit](../../docs/input.md#what-lockstep-cannot-notice). **Found by:** a review of the documented limits.

**How it showed.** The header `1,2` became an edge, and a matrix of three vertices became three weighted edges.

**Cause.** Columns without names are taken in order.

**Fix.** A likely matrix is refused, and so is a file manager's copy, such as `links (1).csv`, beside an original with its size, start and end. The job reports a first line `1,2` that is unlike the others, and a first column that counts from 1. No whole fix is possible: `1,2` above `2,3` is also the commonest list of two edges.

**Test.** `a_matrix_of_three_vertices_is_refused`, `a_file_managers_copy_is_refused_beside_its_original` and `a_valid_list_of_edges_is_read_whatever_its_writer_meant`.

**Cost.** Three edges that look like a matrix need `--columns 1,2,3`.
