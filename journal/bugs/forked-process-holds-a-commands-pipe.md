# Beside a process pool, an upload never ended and Ctrl-C stopped nothing

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** A table whose batches came from a process pool never reached a bucket. Ctrl-C did not stop a local job if a pool had
replaced a process meanwhile.

**Cause.** Both commands take the end of their standard input as a signal, and a forked process held that pipe open.

**Fix.** One function starts every such command, and a forked process lets go of their pipes at once.

**Test.** `test_an_upload_ends_although_a_process_was_forked_meanwhile` and
`test_a_command_sees_its_input_end_although_a_process_was_forked_meanwhile`.

**Cost.** A fork waits while another thread starts a command.
