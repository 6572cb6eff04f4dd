# The first row of an output passes for a header

**Harm:** lost data. **Status:** open. **Found by:** a tester of the fixes to inputs.

**How it showed.** `wcc` ran on 40 string ids with two workers, and wrote CSV. Its first part began with `node,ah`, and the vertex `ah` was in the second part.
The next `wcc` took that output as `--initial`, lacked the vertex `node`, and gave no warning. Release `eff07101` has the same bug.

**Cause.** This is what remains of [an earlier bug](own-output-was-guessed-at.md). If the first row has a well-known name, `width_as_output` in `crates/formats/src/text/written.rs` knows an output only by a label that occurs again in the first part.
Otherwise each part is guessed at by itself. The first then has a header, and the others are read by position.

**Fix.** An output that matches its job's receipt is read as it was written, whatever its first rows are. That holds for a glob or one part of it too, and whatever other files lie beside the parts.
A copy may lack the receipt. It is known by a label that labels itself in the next part. Otherwise it is refused if only its first part begins with a well-known name.

Some copies remain, whose first lines are byte for byte those of an ordinary table with a header: a single part that begins with `node,ah` and does not show `ah` again, a first row such as `id,value`, and two parts that both begin with such a vertex.

**Test.** `a_receipt_shows_that_a_first_line_is_a_row`, `a_copied_output_does_not_lose_a_first_row_that_has_a_well_known_name` and `test_an_output_keeps_its_first_row_if_that_rows_label_is_in_another_part`. `the_first_row_of_a_copied_output_of_one_part_is_kept` is expected to fail.

**Cost.** Labels in parts that are named like a job's are refused if only the first has a header, and its second name is not well known, as in `id,component`. Where the first rows do not show an output, the listing reads the receipt, and lists the folder again if there is one.
