# A superseded market client superseded its successor

**Found by.** An independent test of connectors, by a model (reproduction `connectors_superseded_market_client_takes_partition_back`).

**Symptom.** When its link to one partition returned, its delayed open ended the successor there, and it traded.

**Cause.** The client did not relate one handle's sessions.

**Fix.** Once one of them is superseded, it closes those that are still opening.

**Tests.** `test_superseded_session_opens_in_no_further_partition` in `tests/cluster/test_market_client.py`.
