# Between spaces, an empty cell in the first line shifted the columns

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. pandas wrote ` src dst weight` above `0 10 20 `, with its index and no weights, and the index became the source. In a list without a header, a first row ` 70 3` with a null source became an edge, and so did later rows like it.

**Cause.** A gap was suspected only in a row that had fewer cells than the first line. Here that line had lost a cell itself.

**Fix.** A header that starts with one space is refused if it and all of the first rows have one space for each of its names, and no such row starts with one. Without a header, a row with a gap is compared with the widest of the first rows.

**Test.** `between_spaces_an_empty_cell_in_the_first_line_does_not_shift_the_columns`.

**Cost.** A list that is padded with spaces is refused if only some of its rows have a weight, whichever comes first.
