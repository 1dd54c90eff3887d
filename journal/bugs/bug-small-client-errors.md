# Small errors of sessions and clients

**Found by.** Independent tests of the clients and the core, by a model, from reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `find_recovery()` called every index void for ever, after the client had once met replicas of another generation | The flag was never cleared | Links to two replicas clear it | `ClientTest.ForgetsARefusedGenerationOnceTwoReplicasAcceptIt` |
| A session that was closed while opening ended as `kClosed`, but stayed open in the log | With its acknowledgments lost, it took its own open for another's | It resends the open until it knows | `SessionTest.CloseDuringAnOpenWithLostAcknowledgmentsIsLogged` |
| `wait()` ran to its timeout after a rate limit was removed | The new allowance was no event | It is one | `SessionTest.RemovedRateLimitNotifiesASessionWithoutAllowance` |
| A superseded session counted false acknowledgments against correct replicas | A history has zero digests before its last 64 KiB | It skips them | `SessionTest.ZeroDigestOfAHistoryIsNoFalseAcknowledgment` |
| With `disconnect_timeout_us = 0`, crashed sessions kept their shares of a rate limit | Only a disconnect entry ended a share | An abandoned session has none | `LaneWithoutDisconnectsTest.DeadClientHasNoShareOfTheRateLimit` |
| Firm 0's first session got an acknowledgment of each command and tick | They use its slot | The lane sends none | `ClientResponses.CommandIsNotAcknowledgedToAFirm` |
| A `MarketClient` that polls rarely got less than its share | It did not measure its poll interval | It does, like a `Client` | None |

**Open.** A session whose own links stay closed gets back pressure and no refusal while the client's other links work (`ClientTest.RefusesTheOrdersOfASessionWhoseLinksStayClosed`, expected to fail).
A refusal per link would need a timeout above the second that a link takes to change its key.
