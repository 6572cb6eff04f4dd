# A list whose weights began late was told to leave out `--min-weight`

**Harm:** a needless refusal with harmful advice, in no release. **Status:** the advice is fixed, and the refusal stays. **Found by:** a tester of the readers.

**How it showed.** A list without a header left out its first 100,000 weights, which were 1. `--min-weight` was refused because "no weights are read", and the advice would have kept the light edges.

**Cause.** [The check that there are weights](the-least-weight-depends-on-the-file.md) sees only the first batch of each file, but spoke of the whole.

**Fix.** The message says that the first rows have none, and to give the first row its weight if later rows have some. To know more, the client would have to read the whole of a list that has no weights.

**Test.** `weights_that_begin_late_are_told_how_to_be_read`, which follows the advice.

**Cost.** Such a list needs that edit, which it did not in 0.3.0.
