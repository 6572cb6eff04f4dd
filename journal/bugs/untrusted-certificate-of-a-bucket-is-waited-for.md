# An endpoint with an untrusted certificate, or without TLS, was waited for without end and without the reason

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. With `https://` in front of a plain server, `run` and `wait` never ended, and said only "error sending request". Replies of 402, 407 and 451 were waited for too.

**Cause.** The library's message leaves out why a connection has failed, and whatever was not known to last counted as an outage.

**Fix.** The first cause is added to the message. A server that speaks no TLS, a certificate that is not trusted or is another host's, and those three statuses are refusals. An expired certificate is still an outage, since it may be renewed, or be judged by a wrong clock.

**Test.** `an_endpoint_that_speaks_no_tls_or_a_proxy_that_wants_a_login_is_refused_and_a_closed_port_is_named`.

**Cost.** None.
