# A worker was lost if the replacement of its stalled connection stalled too

**Harm:** broken promise. **Status:** fixed. **Found by:** a developer who traced a breach that the audit had reported.

**How it showed.** A sound worker was dropped for its silence, and its job rolled back.

**Cause.** A worker had one replacement under way, however long that took. One that stalls in its handshake fails only after 10 s, which is twice the default failure timeout.

**Fix.** A replacement that has no answer within two fifths of the failure timeout is closed, and a second is dialled. There is no third.

**Test.** `a_replacement_connection_that_stalls_before_its_first_answer_costs_no_attempt`.

**Cost.** [A coordinator that is silent for seconds](../control-connections.md) gets two more calls from each worker instead of one. Keeping both replacements open was tried first, and cost three.
