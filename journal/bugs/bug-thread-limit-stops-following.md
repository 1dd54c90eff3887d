# A brief thread limit stopped a process from following the membership

- **Found by:** an independent test of the clients, by a model (reproduction `thread_limit_stops_following`).
- **Symptom:** A client never reached a replaced replica.
- **Cause:** The follower stored its request before its thread's start, which threw. Every later call saw a pending
  request.
- **Fix:** It stores the request only once the thread runs.
- **Test:** `MembershipFollowerTest.ChecksOnceAThreadCanStartAgain`.
