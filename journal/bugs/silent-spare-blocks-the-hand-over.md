# A job waited for a silent spare that had never held anything, while its donors' time ran out

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Both members of a job got SIGTERM, and one of the spares that were to take their states fell silent. The job waited for it, although other spares were idle, and went from superstep 3,327 to 0.

**Cause.** Until the members of an attempt have resumed, any silent one counted as a possible holder of the only copies.

**Fix.** In an attempt with donors that have yet to hand their states on, an owner that is new in it is not waited for, as long as all the earlier members are there.

**Test.** `leavers_hand_on_although_a_spare_that_has_only_just_come_falls_silent`

**Cost.** None.
