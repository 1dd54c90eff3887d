# An endless metrics request exhausted memory

**Found by.** An independent test of links, by a model.

**Symptom.** One request line without an end grew a replica by 1 GiB in 10 s. It needed no key.

**Cause.** cpp-httplib 0.11 buffers a whole line before it checks its length.

**Fix.** The server uses Boost.Beast, with a buffer of 16 KiB per connection. A standby uses the same server.
cpp-httplib is no longer a dependency, and responses are no longer compressed.

**Tests.** `test_metrics_server_closes_a_connection_with_an_endless_request` in
`tests/cluster/test_exhaustion.py`.
