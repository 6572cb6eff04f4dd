# Two workers on one host sent each other checkpoints unencrypted

**Harm:** leak. **Status:** fixed. **Found by:** a tester of the guards.

**How it showed.** A vertex's value showed in the packets on loopback, although the manual says that checkpoints between workers are always encrypted.

**Cause.** Any direct connection within one kernel went clear.

**Fix.** Files never leave their TLS session, even between a worker and its own executor.

**Test.** `files_are_encrypted_even_on_a_direct_connection`.

**Cost.** Each checkpoint is encrypted and decrypted once more.
