# Two simultaneous opens that may not supersede both failed

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** In up to 3 of 32 attempts, both sessions ended as `kSuperseded`.

**Cause.** The winner's acknowledgments went to the other link. At its timeout it took its own open for another's.

**Fix.** Such a session resends its open until two acknowledgments show whose open committed.

**Tests.** `SessionTest.OwnOpenDoesNotEndASessionThatMayNotSupersede`.
