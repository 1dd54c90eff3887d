# An engine that could not reach its replica waited with no message

**Found by.** The audit's repetition of the reproduction scripts, by a model. Two of them give each engine a directory of its own.

**Symptom.** The engine printed `ready` and then nothing. It applied no entry, and `status` showed no engine.

**Cause.** An engine now reads its replica over shared memory, whatever `subscriber_transport` says, so it needs the replica's socket.
`LogFeed` reported a rejected key and a trimmed log, but not a failed connection.

**Fix.** It reports the failure, with the socket's path, once each time that the replica becomes unreachable. A fallback to the network was
rejected: the engine's `retain-from-index` must be in the replica's directory too, or the replica trims entries that the engine needs.

**Test.** `test_engine_names_the_socket_of_a_replica_that_it_cannot_reach`.
