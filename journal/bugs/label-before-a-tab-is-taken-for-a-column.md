# The label in `# columns:<TAB>a<TAB>b` was taken for a column

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Under that comment, `--columns a,b` took the second and third of three columns.

**Cause.** [The first fix](given-names-are-looked-up-in-prose.md) suspected a comment of being prose only if it had no tab, comma or semicolon.

**Fix.** A word that ends in a colon puts the comment in doubt whatever its delimiter is. The refusal asks for positions.

**Test.** `given_names_are_not_looked_up_in_a_comment_that_may_be_prose` has two more comments.

**Cost.** A header in a comment needs positions if the name of a column that is not chosen ends in a colon.
