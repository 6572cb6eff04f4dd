# A table's header passes for the first row of a job's output

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** A table of string vertices lay in `part-00000.csv` beside `_SUCCESS`. Its header `name,2023,2024` added the vertex `name`. So did `url,clicks`, if a second part had no header. Release `eff07101` refused both.

**Cause.** Such a folder is [taken for a job's output](own-output-was-guessed-at.md), which has no header, if its first line has a number or differs from that of the next part.

**Fix.** A word above nothing but numbers is in doubt again, so the second case is refused.
The first is byte for byte the output of a program that gives the vertex `name` two values, as is a header of unknown words above words. A copy of an output may lack the job's receipt, so to refuse these would refuse every such copy as the next job's table.

**Test.** `a_word_above_numbers_in_the_first_part_is_no_row_of_an_output`. `a_header_of_years_in_a_folder_like_an_output_is_noticed` is expected to fail.

**Cost.** A copy without the receipt needs `--vertex-column 1` as a list of vertices if its first value is a word, and all others in that part are numbers.
