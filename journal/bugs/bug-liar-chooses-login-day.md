# A liar and a lagging replica can choose a login's trading day

**Found by.** An independent review of the gateway's fixes, by a model, from the code. It has not been shown on a running cluster.

**Symptom.** A login with a blank session that arrives after a close gets the closed day, and its orders are discarded. Or one that waited across the close trades in the next day.

**Cause.** Each replica dates the close by its own commit, and two equal answers decide. A correct replica that commits the close after the request's
arrival answers with the closed day. One that reads the query late, or has restarted since the close, answers with the next day. The liar then has the deciding vote.
It cannot choose a day that no correct replica reports, and a login that names its session does not use the answer.

**Left open in 0.3.** No rule over these answers fixes it: with two answers for one day and one for the other, the single answer may be the liar's or the only accurate one.
Requiring three would stop all logins while a replica is down.

**Tests.** `SessionReportsTest.LiarAndLaggingReplicaDoNotChooseTheClosedDay` was expected to fail. `LiarCannotChooseADayThatNoCorrectReplicaReports` shows the bound.

**Fixed in 0.4.** An open commits only in its day: `TradingDays.OpenCommitsOnlyInItsDay`, `SessionReportsTest.OneLiarEndsNoDay`.
