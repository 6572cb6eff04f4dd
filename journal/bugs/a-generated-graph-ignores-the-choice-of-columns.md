# A generated graph ignored `--columns`

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** On `generated:road`, `--columns 1,2` kept the weights. On `generated:chain`, `--columns 2,1` did not reverse the edges.

**Cause.** Only the readers of files looked at the option.

**Fix.** The listing refuses it for a generated graph and for one in WebGraph's format, as it does for a prepared one.

**Test.** `test_a_generated_graph_has_no_columns_to_choose`.

**Cost.** A command that gave the option without effect must drop it.
