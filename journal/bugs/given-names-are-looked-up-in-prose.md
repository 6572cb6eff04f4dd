# Names in `--columns` were looked up in a comment that was prose

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. Under the comment `# a cites b`, `--columns a,b` took the first and third of three columns.

**Cause.** A comment counted as a header if it had the given names and one word for each column. It was suspected of being prose only if no names were given.

**Fix.** A comment between spaces is refused as a header if an unknown word stands between the ids' names, or a word ends in a colon. The refusal asks for positions.

**Test.** `given_names_are_not_looked_up_in_a_comment_that_may_be_prose`.

**Cost.** A true header such as `# a year b` needs positions too.
