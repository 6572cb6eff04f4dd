# The words of libraries and servers decided what an error meant

**Harm:** a wrong remedy. **Status:** fixed. **Found by:** a developer who checked the fixes to leaks.

**How it showed.** By reading. Any failure to publish under a name that held `InvalidPart` counted as a lost upload. A proxy's 400 that mentioned HTTPS was a refusal, and one from a real HTTPS port without that word was an outage.

**Cause.** The library for buckets gives some failures no public type, so their messages were searched. So were those of rustls, and those of Python when it could not start the compiler.

**Fix.** `bucket/rejection.rs` recognises such failures in the reply itself, and errors of TLS are told by their types. After a 400 without a code over plain HTTP, the client tries a handshake with the same port. Python is asked for its version and for the package.
Two places still take a message apart, but only to word another: the report of an error of Numba, and that of a changed file.

**Test.** `a_bare_400_is_a_refusal_only_from_a_port_that_speaks_tls_whatever_its_words`.

**Cost.** Such a 400 takes up to a second longer.
