# `weighted=false` turned weights on

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** `pagerank --param weighted=false`, and `lockstep.run("pagerank", edges, weighted=False)`, gave the weighted
ranks, and `verify` agreed. `predecessors=false` wrote predecessors. `--param source=2` also silently replaced `--source 1`.

**Cause.** The command and the reference each asked only whether the option was present.

**Fix.** Both read it with `ProgramSpec::flag`, which takes `true` or `false` and refuses anything else. An option that is given
both by name and with `--param`, with different values, is refused.

**Test.** `an_option_that_is_set_to_false_is_off_for_the_job_and_for_verify`, and four cases in
`wrong_usage_exits_with_2_and_names_the_mistake`.

**Cost.** None.
