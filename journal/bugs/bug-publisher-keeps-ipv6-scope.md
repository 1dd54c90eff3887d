# A publisher with a scoped IPv6 destination did not resume

**Found by.** An independent test of the connectors, by a model (reproduction `publisher_keeps_ipv6_scope`).

**Symptom.** With `--to [ff02::1234%feed0]:16000`, no packet was sent after the interface was created again.

**Cause.** The address kept the former interface's index.

**Fix.** The scope is resolved again with each new socket. An idle request server with a link-local address resolves it every 100 ms, and binds a new socket if the index has changed.

**Tests.** `test_feed_resumes_on_an_interface_that_is_created_again`, `test_link_local_request_server_follows_its_interface`.
