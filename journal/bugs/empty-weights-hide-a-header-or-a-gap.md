# Between spaces, empty weights hid pandas' numbered header, or a later empty cell

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. pandas wrote ` 0 1 2` above `0 10 20 `, and the header and the index were read as edges. And below 1,000 rows like `1 2 `, the row `30  4` became an edge from 30 to 4.

**Cause.** [The first fix](spaces-hide-an-empty-cell-in-the-first-line.md) looked for a hidden index only under a line that had been taken for a header. It learnt of a third column only from a weight in the first rows.

**Fix.** A hidden index also makes a line of numbers a possible header. If all of the first rows have two cells with one space after each, the third cell counts as empty.

**Test.** `between_spaces_empty_weights_hide_neither_a_numbered_header_nor_a_later_gap`.

**Cost.** A list of two columns is refused if its first rows are all like `1 2 `, and later ones are padded.
