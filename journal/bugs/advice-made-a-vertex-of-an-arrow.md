# A refusal advised options that give another graph

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** For `1 -> 2` the advice was `--ids string`, which makes `->` every target. For NetworkX's `1 2 {'weight': 2.5}` it was a colon as the delimiter.

**Cause.** Any options under which the first rows parsed were advised.

**Fix.** One word between two ids leads to `--columns 1,3`, and a reading that cuts inside brackets is not advised. Arrows and Cytoscape's kinds are refused among string ids too.

**Test.** `advice_makes_no_vertex_of_what_stands_between_the_ids`.

**Cost.** None.
