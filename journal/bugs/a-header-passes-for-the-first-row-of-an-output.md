# A table's header passes for the first row of a job's output

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** A table of string vertices lay in `part-00000.csv` beside `_SUCCESS`. Its header `name,2023,2024` added the vertex `name`. So did `url,clicks`, if a second part had no header. Release `eff07101` refused both.

**Cause.** Such a folder is [taken for a job's output](own-output-was-guessed-at.md), which has no header, if its first line has a number or differs from that of the next part.

**Fix.** Such a file is byte for byte the output of a program that gives the vertex `name` two values. So only a receipt makes text a job's output. Without one, string ids in files that are named like a job's parts need their columns chosen.

**Test.** `string_ids_in_parts_without_a_receipt_need_their_columns_chosen`.

**Cost.** A copy of an output without its receipt needs `position:1`, or Parquet.
