# An integer in text was rounded

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** The property `1700000000123456789.0` arrived as `1700000000123456768`, and `9007199254740993.5` as a whole number.

**Cause.** Any cell but a bare integer became a float, and every float from 2^52 on counted as whole.

**Fix.** `text/numbers.rs` takes the integer from the digits. A float of that size no longer converts to an integer, and the readers give one that is exact as an integer.

**Test.** `an_integer_in_text_is_exact_or_refused`.

**Cost.** A Rust program may get an initial value from 2^52 to 2^64 as an integer where it got a float. An initial value whose fraction lies beyond the 16th digit still counts as whole.
