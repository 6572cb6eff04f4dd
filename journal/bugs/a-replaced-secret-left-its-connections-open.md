# A replaced secret left its connections open

**Harm:** security. **Status:** fixed. **Found by:** a review of the code and the manual.

**How it showed.** Whoever had connected to a worker with a leaked secret could go on reading checkpoints after the secret had been replaced. The manual said to restart all workers.

**Cause.** A new secret applied only to new handshakes.

**Fix.** An identity knows its sockets. A process that takes a new secret shuts all those of the old one down, and the job's links are dialled again.

**Test.** `a_new_secret_ends_the_connections_of_the_old_and_costs_no_rollback`, and `a_revoked_identity_ends_its_links_of_every_kind_and_makes_no_more`.

**Cost.** A running job stalls until all of its workers have read the new secret, and a checkpoint that is on its way may be lost.

**What is left.** A worker that has `--http` keeps the old token for its own metrics until it restarts.
