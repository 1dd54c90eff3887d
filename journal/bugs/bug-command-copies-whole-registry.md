# Each command copied the whole registry

**Found by.** Timing commands at two sizes (`growth_campaign.py`).

**Symptom.** With 10,000 gateway users, each command held up commits for about a millisecond, and a wiped replica replayed such commands at 1.3 ms each. The time of an import or a replay grew with the square of the count.

**Cause.** The ordering thread, and each engine, published a copy of the registry after each command.

**Fix.** The tables of firms, keys, users, closes, message ids and membership changes are `SharedMap`s, whose copies share chunks of up to 128 elements. A change copies one chunk and the list of chunks.
Nothing shared is ever written, so readers need no lock. The encoding is unchanged. Sharing whole tables was rejected, because an import changes the large one each time. Debian 12 has no library of such maps.
The routes, at most 32,768, are still copied.

**Tests.** `CommandHistoryTest.CommandCopiesOnlyAPartOfTheRegistry`, `SharedMap.*`.
