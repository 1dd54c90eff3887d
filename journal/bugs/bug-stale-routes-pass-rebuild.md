# A liar and a lagging replica hid a move from a rebuild

**Found by.** An independent test of the code behind the promises, by a model (reproduction `rebuild_gives_key_two_partitions`).

**Symptom.** The rebuilt partition started open with no warning, and two partitions accepted one key.

**Cause.** Any two equal routing answers counted, however old.

**Fix.** A routing answer carries its freshness. A query without a minimum needs two current answers, or three equal ones.

**Tests.** `test_liar_and_lagging_replica_give_no_outdated_answer` in `tests/cluster/test_stale_answers.py`, through `routes`, which uses
the same fetch.
