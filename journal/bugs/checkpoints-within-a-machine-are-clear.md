# Two workers on one host sent each other checkpoints unencrypted

**Harm:** leak. **Status:** fixed. **Found by:** a tester of the guards.

**How it showed.** A vertex's value showed in the packets on loopback, although the manual says that checkpoints between workers are always encrypted.

**Cause.** Any direct connection within one kernel went clear.

**Fix.** Only a worker's own executor gets a clear stream.

**Test.** `files_go_in_clear_only_between_a_worker_and_its_own_executor`.

**Cost.** Workers on one host encrypt their fragments.
