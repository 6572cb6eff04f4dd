# One part of a list of titles was cut at its spaces

**Harm:** wrong answer, in no release. **Status:** fixed. **Found by:** a tester of the readers.

**How it showed.** With `--without-column 1`, a part that held only `Apollo 11` left out `Apollo`, while the other parts had one id on each line. `--delimiter '\t'` did not help. Release 0.3.0 read the list rightly.

**Cause.** [An earlier fix](a-line-of-several-cells-is-one-id.md) let column 1 split the lines of a file if numbers followed in all of its first rows. That was a guess, which each file made by itself.

**Fix.** The guess is gone. Column 1 is the manual's advice for a list of whole lines, so it cannot also say that lines have cells. A list whose first rows all have a space, a comma or a semicolon is refused with both readings.
A given delimiter decides, and nothing else then splits a line at its spaces. If the first part has one id on each line, so do the others, as they would in one file.

`--delimiter` counts for another table than the edges only if a file's first line has it, so it too could cut some parts and not others, even in 0.3.0. Such a list is now refused.

**Tests.** `a_list_of_whole_lines_is_read_whole_or_refused_however_it_is_divided` and `a_given_delimiter_decides_whether_a_line_is_one_id`.

**Cost.** None in time. `URL 404` needs a header, tabs or `--delimiter ' '`, and a list in which every title has a space needs the header `id` or `--delimiter`.
