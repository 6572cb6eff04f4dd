# Some reasons showed a file's content without the token

**Harm:** security. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A number too large for an id, and a WebGraph's class or flags, were served to anyone on loopback.

**Cause.** A reason is withheld from its first quotation on, and these messages had no quotes.

**Fix.** They quote what they take from the file.

**Test.** `without_the_token_neither_a_long_number_nor_a_property_of_a_file_is_shown`.

**Cost.** None.
