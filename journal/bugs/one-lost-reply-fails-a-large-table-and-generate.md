# One lost reply from Azure fails `generate` and a call with a large table

**Harm:** a needless failure. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** A connection closed before the reply to a Put Block List had come. The blob was whole, yet `lockstep generate` failed with `InvalidBlockList`. So did a Python call whose table had more than 8 MiB.

**Likely cause.** The library sends the completion again by itself, and Azure denies that. `Multipart::complete` looks whether its object is in place only after a duplicate of its own. Workers then write the object again, but these two try only once.

**Test.** `test_generate_outlasts_the_loss_of_azures_reply_to_a_list_of_blocks` is expected to fail. It runs only with `--runxfail`.
