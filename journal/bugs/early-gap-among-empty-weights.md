# Between spaces, an early row without an id was misread among empty weights

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Below five rows like `1 2 `, pandas wrote `30  4` for a row without a target, and that became an edge from 30 to 4. Below 1,500 such rows it was refused, unless a comment was among the first.

**Cause.** [The earlier fix](empty-weights-hide-a-header-or-a-gap.md) counted a third cell only if all of the first lines ended with a space. So the bad row itself, or a comment, turned the check off. So did two `--columns`.

**Fix.** The third cell counts if each of the first rows has exactly two spaces, and any of them ends with one, whichever columns are read. Comments are skipped, and also when looking for a hidden index.

**Test.** `between_spaces_a_gap_among_empty_weights_is_refused_wherever_it_is`.

**Cost.** A padded list of two columns is refused if each of its first rows has exactly two spaces, and it has both rows like `10 2 ` and rows like `1  20`.
