# A publisher with a scoped IPv6 destination did not resume

**Found by.** An independent test of the connectors, by a model (reproduction `publisher_keeps_ipv6_scope`).

**Symptom.** With `--to [ff02::1234%feed0]:16000`, no packet was sent after the interface was created again.

**Cause.** The address kept the former interface's index.

**Fix.** The scope is resolved again with each new socket. By reading, a request socket that is bound to a link-local address still keeps the former index.

**Tests.** `test_feed_resumes_on_an_interface_that_is_created_again`.
