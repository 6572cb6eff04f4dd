# The first row of an output passes for a header

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the fixes to inputs.

**How it showed.** `wcc` ran on 40 string ids with two workers, and wrote CSV. Its first part began with `node,ah`, and the vertex `ah` was in the second part.
The next `wcc` took that output as `--initial`, lacked the vertex `node`, and gave no warning. Release `eff07101` has the same bug.

**Cause.** This is what remains of [an earlier bug](own-output-was-guessed-at.md). If the first row has a well-known name, `width_as_output` in `crates/formats/src/text/written.rs` knows an output only by a label that occurs again in the first part.
Otherwise each part is guessed at by itself. The first then has a header, and the others are read by position.

**Fix.** An output that matches its job's receipt is read as it was written, whatever its first rows are. That holds for a glob or one part of it too, and whatever other files lie beside the parts.
A copy without the receipt is refused until its columns are chosen. Judging it by its first rows failed, since `node,ah` or `id,value` is also the start of an ordinary table.

**Test.** `a_receipt_shows_that_a_first_line_is_a_row`, `string_ids_in_parts_without_a_receipt_need_their_columns_chosen` and `test_an_output_keeps_its_first_row_if_that_rows_label_is_in_another_part`.

**Cost.** The listing reads the receipt, and lists the folder again if there is one.
