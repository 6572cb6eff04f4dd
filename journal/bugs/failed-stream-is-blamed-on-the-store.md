# A stream that failed was reported as a store that does not answer, and Ctrl-C in one as a wrong call

**Harm:** other promise. **Status:** fixed. **Found by:** reading the client.

**How it showed.** Found during the fixes. A DuckDB query that failed part of the way, or a data set that had lost a file, raised `UnavailableError: cannot write the table`. That error advises trying
again, which would read only the rest of a stream. Ctrl-C in the generator behind a reader raised `UsageError`. No job was started in either case, and an `ArrowInvalid` was reported rightly.

**Cause.** One handler of `OSError` covered both reading and writing. Arrow's C interface turns every exception of Python's into text.

**Fix.** An `OSError` of the stream is a `UsageError` that names the argument. A reader of Arrow's own is read directly, so `KeyboardInterrupt` passes.

**Test.** `test_a_stream_that_fails_part_of_the_way_is_blamed` and `test_ctrl_c_in_a_stream_is_no_error`.

**Cost.** An exception such as `RuntimeError` in the generator now reaches the caller as it is. Ctrl-C in Python code behind any other kind of stream, such as a `Result`, still ends the call with `UsageError`.
