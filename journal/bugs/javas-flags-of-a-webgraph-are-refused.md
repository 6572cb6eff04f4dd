# A graph from Java's WebGraph was refused for the spelling of its flags

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** A graph with two `compressionflags`, or with `BLOCK_COUNT_GAMMA`, was refused although its codes can be read.

**Cause.** Java puts spaces around the bar between flags, and has a code of its own for the number of blocks. The library knows neither.

**Fix.** The flags are respelled for the library. A graph whose blocks and their number have different codes is refused by name, since the listing that later builds must read has room for only one.

**Test.** `javas_flags_are_read_unless_blocks_have_two_codes`.

**Cost.** None.
