# Sessions that opened together each took the firm's whole limit

**Found by.** An independent test of the clients, by a model.

**Symptom.** Eight sessions with a limit of 100 per second had latencies of 9 to 18 s.

**Cause.** A session learned its share only with its next heartbeat, and [never repaid](bug-rate-limit-delays-correct-client.md)
the excess.

**Fix.** A lane sends all sessions of a limited firm their state when it commits an open, close or disconnect of that firm.

**Tests.** `OpenChangesTheOtherSessionsShareAtOnce` in `tests/simulation/scenarios/rate_limit_test.cpp`.
