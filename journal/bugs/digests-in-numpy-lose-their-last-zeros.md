# Digests in a NumPy array of type `S` lost their last zeros

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** One digest in 256 came back shorter, and was another vertex than the same bytes in `vertices=`.

**Cause.** NumPy takes final zeros for padding, as they are in text.

**Fix.** Such an array is refused if some items are short and its bytes are no text. The type `V`, which keeps all bytes, is read.

**Test.** `test_a_digest_does_not_lose_its_last_zeros`.

**Cost.** Raw bytes of several lengths need `astype(object)`.
